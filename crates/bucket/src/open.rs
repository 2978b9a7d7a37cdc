//! From an address to a bucket.

use std::path::Path;
use std::sync::Arc;

use ledgerline_format::{Error, Result};
use url::Url;

use crate::{Bucket, Env, Folder, Memory};

/// The bucket at `uri`: `s3://`, `gs://`, `az://`, `file://`, `memory://`, or a folder's path.
///
/// Makes no request and creates nothing. `storage_options` are those of the `object_store` crate,
/// and override the `AWS_*`, `GOOGLE_*` and `AZURE_*` variables. An S3 endpoint may be a
/// comma-separated list. Each `memory://` is a new, empty bucket.
pub fn open<K: AsRef<str>, V: AsRef<str>>(
    uri: &str,
    storage_options: impl IntoIterator<Item = (K, V)>,
) -> Result<Arc<dyn Bucket>> {
    refuse_credentials(uri)?;
    let options: Vec<_> = storage_options
        .into_iter()
        .map(|(key, value)| (key.as_ref().to_ascii_lowercase(), value.as_ref().to_owned()))
        .collect();
    let Some((scheme, _)) = uri.split_once("://") else { return folder(uri, Path::new(uri)) };
    let url = || Url::parse(uri).map_err(|error| not_a_lake(uri, error));
    match scheme {
        "memory" => Ok(Arc::new(Memory::new(Env::system()))),
        "file" => {
            let path = url()?.to_file_path();
            folder(uri, &path.map_err(|()| not_a_lake(uri, "write file:///absolute/path"))?)
        }
        _ if uri.contains('?') => Err(misplaced_credentials()),
        _ => cloud(&url()?, &options),
    }
}

/// Refuses a URL with a password, without repeating it. Addresses are shown, logged and stored.
pub fn refuse_credentials(address: &str) -> Result<()> {
    // Not left to a URL parser, which takes a slash in a password for the start of the path.
    let rest = address.split_once("://").map_or("", |(_, rest)| rest);
    let user = rest.split_once('@').and_then(|(before, _)| before.split('/').next());
    if user.is_some_and(|user| user.contains(':')) { Err(misplaced_credentials()) } else { Ok(()) }
}

fn misplaced_credentials() -> Error {
    let advice = "give credentials in the environment or as storage options";
    Error::InvalidInput(format!("an address may hold no password or query: {advice}"))
}

fn folder(uri: &str, path: &Path) -> Result<Arc<dyn Bucket>> {
    // Absolute, so that the lake stays where it is when the process changes its directory.
    let root = std::path::absolute(path).map_err(|error| not_a_lake(uri, error))?;
    Ok(Arc::new(Folder::new(root)))
}

#[cfg(feature = "cloud")]
use crate::cloud::open as cloud;

#[cfg(not(feature = "cloud"))]
fn cloud(url: &Url, _: &[(String, String)]) -> Result<Arc<dyn Bucket>> {
    Err(Error::Unsupported(format!("build with the `cloud` feature to open {}://", url.scheme())))
}

pub(crate) fn not_a_lake(uri: &str, why: impl std::fmt::Display) -> Error {
    Error::InvalidInput(format!("{uri:?} is not the address of a lake: {why}"))
}
