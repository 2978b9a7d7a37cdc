//! S3, Google Cloud Storage and Azure, through `object_store` with its own retries turned off.

mod clients;
mod dates;
mod endpoints;
mod raw_keys;
mod triage;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_format::Time;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload,
};
use url::Url;

use crate::open::not_a_lake;
use crate::{Bucket, Creation, Env, Failure, Listed, Object, is_plain_key};
use dates::LastDate;
use endpoints::Endpoints;
use triage::{failure, is_past_the_end};

/// One request carries about 80 MB a second, so anything larger than two parts goes in parts.
const PART_BYTES: usize = 8 << 20;
const MOST_PARTS: usize = 10_000;
const PARTS_AT_ONCE: usize = 16;

pub fn open(url: &Url, options: &[(String, String)]) -> ledgerline_format::Result<Arc<dyn Bucket>> {
    let root = Path::from_url_path(url.path()).map_err(|error| not_a_lake(url.as_str(), error))?;
    let root = if root.is_root() { String::new() } else { format!("{root}/") };
    let date = LastDate::default();
    let endpoints = Endpoints::new(clients::build(url, options, &date)?, Env::system().random());
    Ok(Arc::new(Cloud { root, endpoints, date }))
}

/// A provider's client.
trait Client: ObjectStore + PaginatedListStore {}

impl<T: ObjectStore + PaginatedListStore> Client for T {}

struct Cloud {
    /// Empty, or ends in a slash.
    root: String,
    endpoints: Endpoints<Arc<dyn Client>>,
    date: LastDate,
}

impl Cloud {
    fn path(&self, key: &str) -> Result<Path, Failure> {
        if !is_plain_key(key) {
            return Err(Failure::Rejected(format!("{key:?} is not a plain path: rename it")));
        }
        Path::parse([&self.root, key].concat())
            .map_err(|error| Failure::Rejected(error.to_string()))
    }
}

#[async_trait]
impl Bucket for Cloud {
    fn date(&self) -> Option<Time> {
        self.date.get()
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let (path, store) = (self.path(key)?, self.endpoints.choose(key));
        let found = match read(&**store, &path, range).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => found.map(Some),
        };
        store.finish(found.map_err(failure))
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        let (path, store) = (self.path(key)?, self.endpoints.choose(key));
        let creation = match store.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(Creation::Created),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {
                Ok(Creation::Contested)
            }
            Err(error) => Err(failure(error)),
        };
        store.finish(creation)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        let path = self.path(key)?;
        if bytes.len() > 2 * PART_BYTES {
            let store = self.endpoints.choose_idlest(key);
            return store.finish(write_in_parts(&**store, &path, bytes).await.map_err(failure));
        }
        let store = self.endpoints.choose(key);
        store.finish(store.put(&path, bytes.into()).await.map(drop).map_err(failure))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let Some(first) = keys.first() else { return Ok(()) };
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
        let store = self.endpoints.choose(first);
        let mut results = store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return store.finish(Err(failure(error))),
            }
        }
        store.finish(Ok(()))
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        prefix.strip_suffix('/').map(|folder| self.path(folder)).transpose()?;
        let after = after.filter(|after| *after > prefix);
        let folder = Some([&self.root, prefix].concat()).filter(|folder| !folder.is_empty());
        let offset = after.map(|key| [&self.root, key].concat());
        let mut options = PaginatedListOptions { offset, ..PaginatedListOptions::default() };
        let store = self.endpoints.choose(prefix);
        loop {
            let page = store.list_paginated(folder.as_deref(), options.clone()).await;
            let page = store.finish(page.map_err(failure))?;
            let mut listed: Vec<Listed> = Vec::new();
            for object in page.result.objects {
                let key = raw_keys::reveal(&object.location);
                let Some(key) = key.strip_prefix(&self.root) else { continue };
                // Consoles mark folders with empty objects. Azure's come without their slash.
                let previous = listed.last().map(|last| &*last.key).or(after).unwrap_or(prefix);
                if object.size > 0 || is_plain_key(key) && key > previous {
                    let (key, bytes) = (key.to_owned(), object.size);
                    listed.push(Listed { key, bytes, modified: time(&object) });
                }
            }
            options.page_token = page.page_token;
            if !listed.is_empty() || options.page_token.is_none() {
                return Ok(listed);
            }
        }
    }
}

/// Shows no credentials.
impl std::fmt::Debug for Cloud {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Cloud").field("root", &self.root).finish_non_exhaustive()
    }
}

async fn read(store: &dyn Client, path: &Path, range: Option<Range<u64>>) -> Result<Object, Error> {
    // HTTP has no empty range, and no answer but an error to one that starts past the end.
    if !range.as_ref().is_some_and(Range::is_empty) {
        match store.get_opts(path, GetOptions::new().with_range(range)).await {
            Ok(found) => {
                let modified = time(&found.meta);
                return Ok(Object { bytes: found.bytes().await?, modified });
            }
            Err(error) if is_past_the_end(&error) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Object { bytes: Bytes::new(), modified: time(&store.head(path).await?) })
}

async fn write_in_parts(store: &dyn Client, path: &Path, bytes: Bytes) -> Result<(), Error> {
    let mut upload = store.put_multipart(path).await?;
    let parts: Vec<_> = bytes
        .chunks(PART_BYTES.max(bytes.len().div_ceil(MOST_PARTS)))
        .map(|part| upload.put_part(PutPayload::from_bytes(bytes.slice_ref(part))))
        .collect();
    if let Err(error) = stream::iter(parts).buffered(PARTS_AT_ONCE).try_collect::<()>().await {
        let _ = upload.abort().await;
        return Err(error);
    }
    upload.complete().await.map(drop)
}

fn time(object: &ObjectMeta) -> Time {
    Time(object.last_modified.timestamp_micros())
}
