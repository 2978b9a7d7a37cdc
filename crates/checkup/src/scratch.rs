//! A prefix that nobody else uses. Each handle is opened at it, and so can reach nothing outside.

use std::collections::BTreeMap;
use std::io::ErrorKind::NotFound;
use std::sync::Arc;

use ledgerline::{Error, Lake, Options, Result, address};
use ledgerline_bucket::{Bucket, Env, Objects, Policy};

use crate::tally::{Requests, Tally};

pub struct Scratch {
    uri: String,
    storage_options: BTreeMap<String, String>,
    tally: Arc<Tally>,
}

impl Scratch {
    pub async fn under(uri: &str, storage_options: BTreeMap<String, String>) -> Result<Self> {
        if address(uri)?.starts_with("memory:") {
            return Err(Error::InvalidInput("name a bucket or a folder".to_owned()));
        }
        refuse_a_lake(uri, &storage_options).await?;
        let name = format!("ledgerline-check-{:016x}", Env::system().random());
        let uri = format!("{}/{name}", uri.trim_end_matches('/'));
        Ok(Self { uri, storage_options, tally: Arc::default() })
    }

    pub fn uri(&self) -> &str {
        &self.uri
    }

    /// A handle with connections of its own.
    pub fn open(&self) -> Result<Arc<dyn Bucket>> {
        Ok(self.tally.wrap(ledgerline_bucket::open(&self.uri, &self.storage_options)?))
    }

    pub fn objects(&self) -> Result<Objects> {
        Ok(Objects::new(self.open()?, Env::system(), Policy::default()))
    }

    pub fn lake(&self) -> Result<Lake> {
        let network = Some(ledgerline_relay::http::Http::new() as _);
        Ok(Lake::new(self.open()?, Env::system(), Options { network, ..Options::default() }))
    }

    /// Those of all its handles so far.
    pub fn requests(&self) -> Requests {
        self.tally.requests()
    }

    /// It goes by what was written and not by a listing, which may lag.
    pub async fn empty(&self) -> Result<()> {
        let is_closed = self.tally.close().await;
        let bucket = ledgerline_bucket::open(&self.uri, &self.storage_options)?;
        if bucket.is_folder() {
            // A folder keeps files of its own beside the objects.
            return match std::fs::remove_dir_all(address(&self.uri)?) {
                Err(error) if error.kind() != NotFound => {
                    Err(Error::Unavailable(error.to_string()))
                }
                _ => Ok(()),
            };
        }
        let objects = Objects::new(bucket, Env::system(), Policy::default());
        objects.delete(&self.tally.written()).await?;
        let late = || Error::Unavailable("a put has had no answer, and may yet land".to_owned());
        is_closed.then_some(()).ok_or_else(late)
    }
}

/// A lake's cleanup and its backups would meet what the check writes.
async fn refuse_a_lake(uri: &str, storage_options: &BTreeMap<String, String>) -> Result<()> {
    let whole = address(uri)?;
    let root = whole.find("://").map_or(0, |at| at + 3);
    let ends = whole.match_indices('/').map(|(at, _)| at).filter(|at| *at > root);
    for place in ends.map(|end| &whole[..end]) {
        let storage_options = storage_options.clone();
        let lake =
            Lake::open(place, Options { create: false, storage_options, ..Options::default() });
        match async { lake?.ready().await }.await {
            Ok(()) => {
                let advice = "name a place outside it";
                return Err(Error::InvalidInput(format!("{place} is a lake: {advice}")));
            }
            // Its credentials may reach no further up than its own prefix.
            Err(Error::NoLake(_) | Error::Denied(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
