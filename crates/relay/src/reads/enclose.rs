//! Sending commits with their small files, so that no subscriber has to fetch those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{
    Change, Commit, Content, DataFile, Error, Hindsight, Location, Mark, TableId, Within, codec,
};
use ledgerline_log::{Carried, Head};
use tokio::time::timeout;

use super::Found;
use super::cache::{Cache, Key};
use crate::Reply;

/// A longer file is left to each subscriber.
const SMALL_BYTES: u64 = 1 << 20;
/// A reply ends with the commit that takes it past this, and no commit encloses more.
const REPLY_BYTES: u64 = 4 << 20;
/// About what the description of a file or of a commit takes.
const ENTRY_BYTES: u64 = 512;
/// A reply then goes without the files that have yet to come.
const PATIENCE: Duration = Duration::from_secs(2);
/// A table that gains more small files than this in a second would fill a link with a few copies.
/// They then lie in packs, which subscribers fetch from the store with few requests.
const TORRENT_BYTES: u64 = 16 << 20;
/// A subscriber fetches so much of those for one reply, and keeps so much for the transactions in them.
const FETCHED_BYTES: u64 = 32 << 20;
const SUBSCRIBERS_CACHE_BYTES: usize = 48 << 20;

#[derive(Clone, Debug)]
pub(super) struct Encloser {
    objects: Objects,
    /// Its own, or the rows of a busy table would drive out all that other readers need.
    cache: Arc<Cache>,
}

impl Encloser {
    pub fn new(objects: Objects) -> Self {
        Self { objects, cache: Cache::new().into() }
    }

    pub fn of_subscriber(objects: Objects) -> Self {
        Self { objects, cache: Cache::within(SUBSCRIBERS_CACHE_BYTES).into() }
    }

    /// The first of some commits that a relay has sent, with the files that it has left in packs.
    pub async fn with_packed(&self, table: TableId, mut commits: Vec<Commit>) -> Vec<Commit> {
        let is_packed = |file: &DataFile| file.place().is_some_and(|place| place.pack.is_some());
        let mut bytes = 0;
        let fits = |commit: &&Commit| {
            let before = bytes;
            bytes +=
                commit.change.add.iter().filter(|it| is_packed(it)).map(|it| it.bytes).sum::<u64>();
            before < FETCHED_BYTES
        };
        commits.truncate(commits.iter().take_while(fits).count());
        if bytes > 0 {
            self.enclose_all(table, &mut commits, is_packed, &Carried::default()).await;
        }
        commits
    }

    /// A reply with as many of these commits as it takes. None if the first alone is too long.
    ///
    /// Subscribers that keep up all ask for the same commits, so it is encoded once for them all.
    pub async fn reply_with<'a>(
        &self,
        table: TableId,
        commits: impl Iterator<Item = &'a Commit>,
        carried: &Arc<Carried>,
    ) -> Option<Bytes> {
        let taken = fitting(commits, |commit| enclosable_bytes(&commit.change))?;
        let key = key_of(table, &taken);
        self.once(key, self.clone().encode(table, taken, carried.clone())).await
    }

    /// The same, with only the files that the commits enclose already.
    pub fn reply_as_given<'a, I: Iterator<Item = &'a Commit>>(
        &self,
        table: TableId,
        commits: I,
    ) -> BoxFuture<'_, Option<Bytes>> {
        let taken = fitting(commits, enclosed_bytes);
        Box::pin(async move {
            let taken = taken?;
            self.once(key_of(table, &taken), async move { reply_of(taken) }).await
        })
    }

    async fn once(
        &self,
        key: Option<Key>,
        reply: impl Future<Output = Bytes> + Send + 'static,
    ) -> Option<Bytes> {
        let Some(key) = key else { return Some(reply.await) };
        self.cache.get(key, reply.map(Ok)).await.ok()
    }

    /// A reply with those of the commits after a version that tell of its superseded rows, as far as
    /// the first that leaves no doubt. None if one is too long.
    pub async fn reply_with_resolves<'a>(
        &self,
        table: TableId,
        after: Mark,
        commits: impl Iterator<Item = &'a Commit>,
    ) -> Option<Bytes> {
        let mut taken = Vec::new();
        for commit in commits {
            let hindsight = commit.change.hindsight();
            taken.extend((hindsight != Hindsight::Nothing).then(|| commit.clone()));
            match hindsight {
                Hindsight::Lost if codec::body_bytes(commit) as u64 > REPLY_BYTES => return None,
                Hindsight::Lost => break,
                Hindsight::Resolves(through) if through >= after.version => break,
                Hindsight::Nothing | Hindsight::Resolves(_) => {}
            }
        }
        let key =
            taken.last().map(|it| Key::Resolves(table, it.request, it.mark.version, taken.len()));
        self.once(key, async move { reply_of(taken) }).await
    }

    async fn encode(self, table: TableId, mut taken: Vec<Commit>, carried: Arc<Carried>) -> Bytes {
        self.enclose_all(table, &mut taken, |_| true, &carried).await;
        reply_of(taken)
    }

    async fn enclose_all(
        &self,
        table: TableId,
        taken: &mut [Commit],
        is_wanted: fn(&DataFile) -> bool,
        carried: &Carried,
    ) {
        let enclosing = taken.iter_mut().filter(|commit| enclosable_bytes(&commit.change) > 0);
        let mut by_object = BTreeMap::<String, Vec<&mut DataFile>>::new();
        for file in enclosing.flat_map(|commit| Arc::make_mut(&mut commit.change).add.iter_mut()) {
            let key =
                file.place().map(|place| place.key(table)).or_else(|| file.location.key(table));
            if let Some(key) = key.filter(|_| is_small(file) && is_wanted(file)) {
                by_object.entry(key).or_default().push(file);
            }
        }
        let enclosed = by_object.into_iter().map(|(key, files)| self.enclose(key, files, carried));
        let _ = timeout(PATIENCE, join_all(Vec::from_iter(enclosed))).await;
    }

    /// Whoever gets a file that this fails to enclose reads it from the bucket, and meets any error.
    async fn enclose(&self, key: String, files: Vec<&mut DataFile>, carried: &Carried) {
        let (objects, own) =
            (self.objects.clone(), files.first().and_then(|it| carried.object_of(it)));
        let fetch = self.cache.get(Key::Rows(key.clone()), async move {
            let Some(object) = own else {
                let found = objects.get(&key, None, Hedging::Prompt).await?;
                return found.map(|it| it.bytes).ok_or_else(|| Error::missing(&key));
            };
            Ok(object)
        });
        let Ok(object) = fetch.await else { return };
        for file in files {
            if let Some(content) = content_of(file, &object) {
                file.within = Some(Arc::new(Within::Request(Content(content))));
            }
        }
    }
}

fn reply_of(commits: Vec<Commit>) -> Bytes {
    codec::encode(&Reply::Found(Found::Commits(Some(commits))))
}

fn key_of(table: TableId, commits: &[Commit]) -> Option<Key> {
    commits.last().map(|last| Key::Commits(table, last.request, last.mark.version, commits.len()))
}

/// Whether a table gains its small files too fast for a relay to send them.
pub(super) fn is_torrent(head: &Head) -> bool {
    let since = head.state.table.mark.time - Duration::from_secs(1);
    let recent = head.tail.commits().iter().rev().take_while(|commit| commit.mark.time > since);
    let new = recent.filter(|commit| !commit.change.operation.keeps_rows());
    new.map(|commit| enclosable_bytes(&commit.change)).sum::<u64>() > TORRENT_BYTES
}

fn enclosed_bytes(commit: &Commit) -> u64 {
    commit.change.add.iter().filter_map(DataFile::enclosed).map(|it| it.len() as u64).sum()
}

/// About what a commit takes as it is.
pub(super) fn sent_bytes(commit: &Commit) -> u64 {
    (commit.change.listed() as u64 + 1) * ENTRY_BYTES + enclosed_bytes(commit)
}

fn fitting<'a>(
    commits: impl Iterator<Item = &'a Commit>,
    file_bytes: fn(&Commit) -> u64,
) -> Option<Vec<Commit>> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for mut commit in commits.cloned() {
        let operation = commit.change.operation;
        if operation.keeps_rows() {
            let Change { resolves, sharded, .. } = *commit.change;
            let definition = commit.change.definition.clone();
            commit.change =
                Arc::new(Change { operation, definition, resolves, sharded, ..Change::default() });
        }
        let described = match commit.change.is_blind() {
            true => (commit.change.listed() as u64 + 1) * ENTRY_BYTES,
            false => codec::body_bytes(&commit) as u64,
        };
        if described > REPLY_BYTES || bytes > REPLY_BYTES {
            return Some(taken).filter(|taken| !taken.is_empty());
        }
        bytes += described + file_bytes(&commit);
        taken.push(commit);
    }
    Some(taken)
}

fn is_small(file: &DataFile) -> bool {
    file.bytes <= SMALL_BYTES && matches!(file.location, Location::Own(_))
}

fn enclosable_bytes(change: &Change) -> u64 {
    let bytes = change.add.iter().filter(|file| is_small(file)).map(|file| file.bytes).sum();
    if bytes <= REPLY_BYTES { bytes } else { 0 }
}

fn content_of(file: &DataFile, object: &Bytes) -> Option<Bytes> {
    match file.place() {
        Some(_) => file.cut_from(object, 0),
        None => (object.len() as u64 == file.bytes).then(|| object.clone()),
    }
}
