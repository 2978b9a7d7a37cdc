//! From an address to a bucket.

use std::sync::Arc;

use ledgerline_format::{Error, Result};

use crate::address::Place;
use crate::{Bucket, Env, Folder, Memory, Surroundings, is_plain_key};

/// The bucket at `uri`: `s3://`, `gs://`, `az://`, `file://`, `memory://`, or a folder's path.
///
/// Makes no request and creates nothing. `storage_options` are those of the `object_store` crate,
/// and override the `AWS_*`, `GOOGLE_*` and `AZURE_*` variables. Credentials among them replace all
/// of the environment's. An S3 endpoint may be a comma-separated list.
/// Each `memory://` is a new, empty bucket.
pub fn open<K: AsRef<str>, V: AsRef<str>>(
    uri: &str,
    storage_options: impl IntoIterator<Item = (K, V)>,
) -> Result<Arc<dyn Bucket>> {
    open_in(&Surroundings::now(), uri, storage_options)
}

/// The same as [`open`], by the variables of an earlier moment.
pub fn open_in<K: AsRef<str>, V: AsRef<str>>(
    surroundings: &Surroundings,
    uri: &str,
    storage_options: impl IntoIterator<Item = (K, V)>,
) -> Result<Arc<dyn Bucket>> {
    refuse_credentials(uri)?;
    let options: Vec<_> = storage_options
        .into_iter()
        .map(|(key, value)| (key.as_ref().to_ascii_lowercase(), value.as_ref().to_owned()))
        .collect();
    match Place::of(uri)? {
        Place::Memory => Ok(Arc::new(Memory::new(Env::system()))),
        Place::Folder(root) => Ok(Arc::new(Folder::remembered(root)?)),
        _ if uri.contains('?') => Err(misplaced_credentials()),
        // Engines are given the address as a URL, and would go to what comes before it.
        _ if uri.contains('#') => Err(not_a_lake(uri, "other programs take a # for its end")),
        Place::Cloud { bucket, path } => {
            let folder = path.strip_suffix('/').unwrap_or(&path);
            if !path.is_empty() && !is_plain_key(folder) {
                return Err(not_a_lake(uri, "its path has an empty name, or a control character"));
            }
            let root = if path.is_empty() { String::new() } else { format!("{folder}/") };
            cloud(&bucket, root, &options, surroundings)
        }
    }
}

/// Refuses a URL with a password, without repeating it. Addresses are shown, logged and stored.
pub fn refuse_credentials(address: &str) -> Result<()> {
    // Not left to a URL parser, which takes a slash in a password for the start of the path.
    let rest = address.split_once("://").map_or("", |(_, rest)| rest);
    let user = rest.split_once('@').and_then(|(before, _)| before.split('/').next());
    if user.is_some_and(|user| user.contains(':')) { Err(misplaced_credentials()) } else { Ok(()) }
}

/// What an option or a variable that is on or off says, in any spelling that `object_store` takes.
pub fn switch(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "1" | "true" | "on" | "yes" | "y" => Some(true),
        "0" | "false" | "off" | "no" | "n" => Some(false),
        _ => None,
    }
}

/// Whether this variable of the environment is on.
pub fn is_switched_on(variable: &str) -> bool {
    std::env::var(variable).is_ok_and(|text| switch(&text) == Some(true))
}

fn misplaced_credentials() -> Error {
    let advice = "give credentials in the environment or as storage options";
    Error::InvalidInput(format!("an address may hold no password or query: {advice}"))
}

#[cfg(feature = "cloud")]
use crate::cloud::open as cloud;

#[cfg(not(feature = "cloud"))]
fn cloud(
    url: &url::Url,
    _: String,
    _: &[(String, String)],
    _: &Surroundings,
) -> Result<Arc<dyn Bucket>> {
    Err(Error::Unsupported(format!("build with the `cloud` feature to open {}://", url.scheme())))
}

pub(crate) fn not_a_lake(uri: &str, why: impl std::fmt::Display) -> Error {
    // What follows may be a signature.
    let uri = uri.split_inclusive('?').next().unwrap_or_default();
    Error::InvalidInput(format!("{uri:?} is not the address of a lake: {why}"))
}
