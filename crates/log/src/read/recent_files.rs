//! The files that new segments carry, which a proxy encloses in its news so that subscribers fetch nothing.
//!
//! A file's name is never used again, so whatever is kept here is right. Its own committer hands the
//! proxy most of them, and it fetches the segments of other committers once for all who ask.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_format::{Commit, Contents, DataFile, Error, FileName, Location, LogId};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::timeout;

use crate::{Log, Logs};

/// For all of a proxy's tables. It is eight seconds of 300 commits a second.
const CACHE_BYTES: u64 = 64 << 20;
/// A subscriber that is further behind reads the bucket, which has more bandwidth than a proxy.
const NEWS_BYTES: u64 = 8 << 20;
/// So does one whose proxy is slow to reach the bucket.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Those of the tables that subscribers have asked about.
#[derive(Debug)]
pub(crate) struct RecentFiles(Cache<(LogId, FileName), Bytes, Length>);

#[derive(Clone)]
struct Length;

impl<K> Weighter<K, Bytes> for Length {
    fn weight(&self, _: &K, content: &Bytes) -> u64 {
        content.len() as u64 + 128
    }
}

impl Log {
    /// Keeps the files of a segment that this process has written, if it has subscribers to serve.
    pub fn keep_for_subscribers(&self, carried: &Contents) {
        let Some(files) = self.watch.recent_files.get() else { return };
        for (name, content) in carried {
            files.0.insert((self.id, *name), content.clone());
        }
    }
}

impl Logs {
    /// From now on, this process's committer keeps the files that it writes to the log.
    pub(super) fn recent_files<'a>(&self, log: &'a Log) -> &'a RecentFiles {
        let new = || Arc::new(RecentFiles(Cache::with_weighter(4096, CACHE_BYTES, Length)));
        log.watch.recent_files.get_or_init(|| self.0.recent_files.get_or_init(new).clone())
    }
}

impl RecentFiles {
    /// Puts into these commits the content of their carried files, as far as that is quick.
    pub(super) async fn enclose(&self, log: &Arc<Log>, commits: &mut [Commit]) {
        let lengths = Vec::from_iter(commits.iter().map(carried_bytes));
        if lengths.iter().fold(0, |sum: u64, it| sum.saturating_add(*it)) > NEWS_BYTES {
            return;
        }
        let carrying = commits.iter_mut().zip(lengths).filter(|(_, bytes)| *bytes > 0);
        let files = carrying.flat_map(|(it, _)| Arc::make_mut(&mut it.change).add.iter_mut());
        let fetches = Vec::from_iter(files.map(|file| self.enclose_one(log, file)));
        let _ = timeout(FETCH_TIMEOUT, join_all(fetches)).await;
    }

    /// If the file cannot be had, the subscriber looks for it, and finds out why.
    async fn enclose_one(&self, log: &Arc<Log>, file: &mut DataFile) {
        let Location::Carried { name, position } = file.location else { return };
        let fetch = async {
            let (_, content) = Box::pin(log.carried(name, position).read()).await?;
            // A slice would keep its whole segment in memory.
            Ok::<_, Error>(Bytes::copy_from_slice(&content))
        };
        if let Ok(content) = self.0.get_or_insert_async(&(log.id, name), fetch).await {
            file.location = Location::Enclosed { name, content };
        }
    }
}

/// The length of the carried files in which a commit has new rows.
fn carried_bytes(Commit { change, .. }: &Commit) -> u64 {
    let is_carried = |file: &&DataFile| matches!(file.location, Location::Carried { .. });
    let files = change.add.iter().filter(|_| !change.operation.keeps_rows());
    files.filter(is_carried).map(|file| file.bytes).fold(0, u64::saturating_add)
}
