//! Sending commits with their small files, so that no subscriber has to fetch those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{
    Change, Commit, Content, DataFile, Error, Hindsight, Location, Mark, TableId, Within, codec,
};
use ledgerline_log::Carried;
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

    /// A reply with as many of these commits as it takes. None if the first alone is too long.
    ///
    /// Subscribers that keep up all ask for the same commits, so it is encoded once for them all.
    pub async fn reply_with<'a>(
        &self,
        table: TableId,
        commits: impl Iterator<Item = &'a Commit>,
        carried: &Arc<Carried>,
    ) -> Option<Bytes> {
        let taken = fitting(commits)?;
        let key = taken
            .last()
            .map(|last| Key::Commits(table, last.request, last.mark.version, taken.len()));
        let reply = self.clone().encode(table, taken, carried.clone());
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
        let reply = async move { reply_of(taken) };
        let Some(key) = key else { return Some(reply.await) };
        self.cache.get(key, reply.map(Ok)).await.ok()
    }

    async fn encode(self, table: TableId, mut taken: Vec<Commit>, carried: Arc<Carried>) -> Bytes {
        let enclosing = taken.iter_mut().filter(|commit| enclosable_bytes(&commit.change) > 0);
        let mut by_object = BTreeMap::<String, Vec<&mut DataFile>>::new();
        for file in enclosing.flat_map(|commit| Arc::make_mut(&mut commit.change).add.iter_mut()) {
            let key =
                file.place().map(|place| place.key(table)).or_else(|| file.location.key(table));
            if let Some(key) = key.filter(|_| is_small(file)) {
                by_object.entry(key).or_default().push(file);
            }
        }
        let enclosed = by_object.into_iter().map(|(key, files)| self.enclose(key, files, &carried));
        let _ = timeout(PATIENCE, join_all(Vec::from_iter(enclosed))).await;
        reply_of(taken)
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

fn fitting<'a>(commits: impl Iterator<Item = &'a Commit>) -> Option<Vec<Commit>> {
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
        bytes += described + enclosable_bytes(&commit.change);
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
