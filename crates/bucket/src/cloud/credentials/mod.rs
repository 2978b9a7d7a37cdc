//! AWS's chain of credentials. A handle chooses one source as it opens, and never falls to the next:
//! a profile that fails must not turn into the machine's role. See journal/credentials.md.

mod fetch;
mod files;
mod renewal;

use std::sync::{Arc, Weak};

use aws_config::profile::{self, Profile};
use ledgerline_format::Result;
use object_store::ClientConfigKey;
use object_store::aws::{AmazonS3ConfigKey as S3Key, AwsCredentialProvider};
use parking_lot::Mutex;

use super::settings::{Key, invalid, settings};
use crate::open::{is_switched_on, switch};
use files::ProfilePaths;
use renewal::Renewed;

const REGION: &str = "us-east-1";
/// A profile with any of these means to give credentials.
const PROFILE_CREDENTIALS: [&str; 8] = [
    "aws_access_key_id",
    "aws_secret_access_key",
    "credential_process",
    "login_session",
    "role_arn",
    "sso_session",
    "sso_start_url",
    "web_identity_token_file",
];

#[derive(Clone, PartialEq)]
enum Source {
    Profile(String, ProfilePaths),
    WebIdentity { token_file: String, role: String, session: String, endpoint: Option<String> },
    Container,
    Instance { endpoint: Option<String> },
    Nothing,
}

/// A source and the way to it. Handles whose origins are equal share their credentials.
#[derive(Clone, PartialEq)]
struct Origin {
    source: Source,
    region: String,
    client: Vec<(ClientConfigKey, String)>,
    /// The variables that the library reads for itself.
    variables: Vec<(std::ffi::OsString, std::ffi::OsString)>,
    /// A forked child lacks the thread that renews its parent's credentials.
    process: u32,
}

type Settings = Vec<(S3Key, String)>;

/// S3's settings, and its credentials unless `object_store` has all that it needs, as with keys.
/// Takes `profile` from among the options, and adds a chosen profile's region and endpoint to them.
pub fn with_settings(
    options: &mut Vec<(String, String)>,
) -> Result<(Settings, Option<AwsCredentialProvider>)> {
    let named = options.extract_if(.., |(key, _)| key == "profile" || key == "aws_profile").last();
    let so_far = settings(options)?;
    Ok(match choose(named.map(|(_, name)| name), &so_far, options)? {
        Some(origin) => (settings(options)?, Some(shared(origin))),
        None => (so_far, None),
    })
}

fn choose(
    named: Option<String>,
    settings: &Settings,
    options: &mut Vec<(String, String)>,
) -> Result<Option<Origin>> {
    let is_credential = |name: &str| name.parse().is_ok_and(|key: S3Key| key.is_credential());
    let is_given = options.iter().any(|(name, value)| is_credential(name) && !value.is_empty());
    let get = |key| {
        let last = settings.iter().rfind(|(its, _)| *its == key);
        last.map(|(_, value)| value.clone()).filter(|value| !value.is_empty())
    };
    let is_on = |key| get(key).is_some_and(|value| switch(&value) == Some(true));
    let has_keys = get(S3Key::AccessKeyId).or_else(|| get(S3Key::SecretAccessKey)).is_some();
    let profile = match named {
        Some(_) if is_given => return Err(invalid("give a profile or credentials, not both")),
        Some(name) => {
            let lacking = invalid(format!("the AWS profile {name:?} has no credentials"));
            Some(profile_with_credentials(Some(name))?.ok_or(lacking)?)
        }
        None if has_keys || is_on(S3Key::SkipSignature) => return Ok(None),
        None if is_given => None,
        None => profile_with_credentials(std::env::var("AWS_PROFILE").ok())?,
    };
    let mut region = get(S3Key::Region).or_else(|| get(S3Key::DefaultRegion));
    let container =
        get(S3Key::ContainerCredentialsRelativeUri).or(get(S3Key::ContainerCredentialsFullUri));
    let source = if let Some(profile) = profile {
        let mut add = |key: &str, value: &str| options.push((key.to_owned(), value.to_owned()));
        add("skip_signature", "false");
        if let (None, Some(its)) = (&region, profile.get("region")) {
            add("region", region.insert(its.to_owned()));
        }
        let endpoint = get(S3Key::Endpoint).or(get(S3Key::S3Endpoint));
        if let (None, Some(its)) = (endpoint, profile.get("endpoint_url")) {
            add("endpoint", its);
        }
        Source::Profile(profile.name().to_owned(), ProfilePaths::now())
    } else if let Some(token_file) = get(S3Key::WebIdentityTokenFile) {
        let lacking = || invalid("AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN beside it");
        let role = get(S3Key::RoleArn).ok_or_else(lacking)?;
        let session = get(S3Key::RoleSessionName).unwrap_or("WebIdentitySession".to_owned());
        // The library would take AWS_ENDPOINT_URL, which here names only a store, for STS too.
        let amazon = format!("https://sts.{}.amazonaws.com", region.as_deref().unwrap_or(REGION));
        let endpoint = get(S3Key::StsEndpoint).or(get(S3Key::Endpoint).map(|_| amazon));
        Source::WebIdentity { token_file, role, session, endpoint }
    } else if is_given {
        // The library takes a container's address only from the environment.
        return Ok(None);
    } else if container.is_some() {
        Source::Container
    } else if is_switched_on("AWS_EC2_METADATA_DISABLED") {
        Source::Nothing
    } else if is_on(S3Key::ImdsV1Fallback) {
        // Nor does it speak the first version of the metadata service.
        return Ok(None);
    } else {
        let usual = std::env::var("AWS_EC2_METADATA_SERVICE_ENDPOINT").ok();
        Source::Instance { endpoint: get(S3Key::MetadataEndpoint).or(usual) }
    };
    let client = settings.iter().filter_map(|(key, value)| match key {
        S3Key::Client(key) => Some((*key, value.clone())),
        _ => None,
    });
    let variables = std::env::vars_os()
        .filter(|(name, _)| name.to_str().is_some_and(|it| S3Key::reads(it) || it == "HOME"));
    Ok(Some(Origin {
        source,
        region: region.unwrap_or(REGION.to_owned()),
        client: client.collect(),
        variables: variables.collect(),
        process: std::process::id(),
    }))
}

/// The profile of this name, which must exist, or else the default one.
fn profile_with_credentials(name: Option<String>) -> Result<Option<Profile>> {
    let name = name.filter(|name| !name.is_empty()).unwrap_or("default".to_owned());
    let (disk, variables, files) = Default::default();
    // It reads two small files, and waits for nothing.
    let load = profile::load(&disk, &variables, &files, Some(name.clone().into()));
    let profiles = fetch::unlogged(|| futures::executor::block_on(load)).map_err(|error| {
        invalid(format!("AWS's profiles cannot be read: {}", fetch::with_causes(&error)))
    })?;
    let gives = |it: &&Profile| PROFILE_CREDENTIALS.iter().any(|key| it.get(key).is_some());
    match profiles.get_profile(&name) {
        None if name != "default" => Err(invalid(format!("there is no AWS profile {name:?}"))),
        profile => Ok(profile.filter(gives).cloned()),
    }
}

/// So that a thousand handles ask a token service once.
fn shared(origin: Origin) -> Arc<Renewed> {
    static LIVE: Mutex<Vec<(Origin, Weak<Renewed>)>> = Mutex::new(Vec::new());

    let make = |origin: Origin| Arc::new(Renewed::new(move || fetch::fetch(&origin)));
    // Never waited for, as a forked child may have inherited it locked.
    let Some(mut live) = LIVE.try_lock() else { return make(origin) };
    live.retain(|(_, it)| it.strong_count() > 0);
    let found = live.iter().filter(|(its, _)| *its == origin).find_map(|(_, it)| it.upgrade());
    found.unwrap_or_else(|| {
        let made = make(origin.clone());
        live.push((origin, Arc::downgrade(&made)));
        made
    })
}
