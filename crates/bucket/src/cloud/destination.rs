//! The settings that choose among the stores which may each have a bucket of one name.

use std::collections::BTreeSet;

use ledgerline_format::Result;
use object_store::aws::AmazonS3ConfigKey as S3;
use object_store::azure::AzureConfigKey as Azure;
use object_store::gcp::GoogleConfigKey as Google;
use url::Url;
use xxhash_rust::xxh3::xxh3_64;

use super::amazon;
use super::settings::{Key, parse, settings};
use crate::Surroundings;
use crate::open::switch;

/// Besides Amazon's.
const CLOUDS: [&str; 5] = [
    ".googleapis.com",
    ".core.windows.net",
    ".core.chinacloudapi.cn",
    ".core.usgovcloudapi.net",
    ".fabric.microsoft.com",
];

pub struct Destination {
    /// Of each endpoint, or of the account.
    pub hashes: BTreeSet<u64>,
    /// Whether it is Amazon's, Google's or Azure's own store.
    pub is_a_cloud: bool,
}

/// The options must include what a profile or a connection string adds.
pub fn of(url: &Url, options: &[(String, String)], then: &Surroundings) -> Result<Destination> {
    let choice = match url.scheme() {
        "s3" | "s3a" => first_set(S3::ENDPOINTS, options, then)?,
        "gs" => first_set(&[Google::BaseUrl], options, then)?,
        _ => {
            let is_in_address = url.host_str().is_some_and(|host| host.contains('.'));
            let get = |key| first_set(&[key], options, then);
            let account = get(Azure::AccountName)?.filter(|_| !is_in_address);
            get(Azure::UseEmulator)?.or(get(Azure::Endpoint)?).or(account)
        }
    };
    let choice = choice.unwrap_or_default();
    let parts = || choice.split(',').map(|it| it.trim().trim_end_matches('/'));
    let is_a_cloud = |part: &str| match Url::parse(part) {
        Ok(url) => {
            amazon::is_s3(&url)
                || CLOUDS.iter().any(|it| url.domain().is_some_and(|host| host.ends_with(it)))
        }
        // An account, or nothing, unless it turns on Azure's emulator.
        Err(_) => switch(part).is_none(),
    };
    let hashes = parts().map(|it| xxh3_64(it.as_bytes())).collect();
    Ok(Destination { hashes, is_a_cloud: parts().all(is_a_cloud) })
}

/// Any of these keys among the options comes before all of them in the environment.
fn first_set<K: Key>(
    keys: &[K],
    options: &[(String, String)],
    then: &Surroundings,
) -> Result<Option<String>> {
    let find = |among: Vec<(K, String)>| {
        let mut set = keys.iter().filter_map(|key| among.iter().rfind(|(its, _)| its == key));
        set.find(|(_, it)| !it.is_empty() && switch(it) != Some(false)).map(|(_, it)| it.clone())
    };
    Ok(find(parse(options)?).or(find(settings(options, then)?)))
}
