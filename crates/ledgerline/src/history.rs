//! A table's commits.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use ledgerline_commit::{Feeder, undone_after};
use ledgerline_data::Weighed;
use ledgerline_format::note::{Author, Note};
use ledgerline_format::{Change, Digest};
use ledgerline_log::Head;
use serde::{Serialize, Serializer};

use crate::{CommitId, Error, Operation, Result, Table, TableId, Target, Time, Token, Version};

/// About what a digest takes, with the names of its writer and its author.
const DIGEST_BYTES: usize = 512;

/// One commit, as the log tells it.
#[derive(Clone, Debug, Serialize)]
pub struct HistoryEntry {
    /// Its version.
    pub version: Version,
    /// Its time.
    pub timestamp: Time,
    /// Its id.
    #[serde(serialize_with = "as_text")]
    pub id: CommitId,
    /// What was asked for.
    pub operation: Operation,
    /// How many files it added or brought back.
    pub files_added: u64,
    /// How many files it removed.
    pub files_removed: u64,
    /// How many rows it wrote. A restore counts as an overwrite of the whole table, and a compaction writes none.
    pub rows_added: u64,
    /// How long its new files are.
    pub bytes_added: u64,
    /// How many rows it deleted or replaced. None if it named them by key, or what would tell has expired.
    pub rows_deleted: Option<u64>,
    /// Its named writer and batch.
    pub writer: Option<Token>,
    /// All the tables of its transaction. Empty for a commit to one table.
    pub tables: Vec<TableId>,
    /// Who made it, by their own account. An older release records neither this nor what follows.
    pub user: Option<String>,
    /// On which machine.
    pub host: Option<String>,
    /// The SQL that made it, with `?` for each literal and without comments. A long one is cut off.
    pub statement: Option<String>,
    /// What its caller [labelled](crate::Lake::labelled) it with.
    pub labels: BTreeMap<String, String>,
}

pub(crate) fn as_text<S: Serializer>(
    id: &impl std::fmt::Display,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(id)
}

impl HistoryEntry {
    fn new(table: TableId, commit: Digest) -> Self {
        let [user, host] = commit.by.as_ref().map(Author::parts).unwrap_or_default();
        let Note { statement, labels } = commit.note.as_deref().cloned().unwrap_or_default();
        let (rows_added, rows_deleted) = commit.rows();
        Self {
            version: commit.mark.version,
            timestamp: commit.mark.time,
            id: CommitId::new(table, commit.request),
            operation: commit.operation,
            files_added: commit.files_added,
            files_removed: commit.files_removed,
            rows_added,
            bytes_added: commit.bytes_added,
            rows_deleted,
            writer: commit.token.filter(|it| Feeder::parse(&it.name).is_none()),
            tables: commit.tables.to_vec(),
            user: user.map(str::to_owned),
            host: host.map(str::to_owned),
            statement: Some(statement).filter(|it| !it.is_empty()),
            labels,
        }
    }
}

/// The digests of consecutive versions, as the cache holds them.
#[derive(Clone, Default)]
struct Kept(Arc<[Digest]>);

impl Weighed for Kept {
    fn memory_bytes(&self) -> usize {
        let notes = self.0.iter().filter_map(|digest| digest.note.as_deref());
        let texts =
            notes.flat_map(|it| it.labels.keys().chain(it.labels.values()).chain([&it.statement]));
        self.0.len() * DIGEST_BYTES + texts.map(String::len).sum::<usize>()
    }
}

impl Table {
    /// Its last `limit` commits, newest first, as far back as they are retained.
    pub async fn history(&self, limit: usize) -> Result<Vec<HistoryEntry>> {
        let entry = |digest| HistoryEntry::new(self.id, digest);
        let mut head = self.head().await?;
        loop {
            let error = match self.last_digests(&head, limit).await {
                Ok(digests) => return Ok(digests.into_iter().rev().map(entry).collect()),
                Err(error @ (Error::Expired(_) | Error::Corrupt { .. })) => error,
                Err(error) => return Err(error),
            };
            // Cleanup raises the fence before it deletes, so that tells it from damage.
            let earlier = std::mem::replace(&mut head, self.head().await?);
            if head.state.fence == earlier.state.fence {
                return Err(error);
            }
        }
    }

    /// Whether the table stands restored to a version before this one. Only retained restores count.
    pub async fn is_undone(&self, version: Version) -> Result<bool> {
        let head = self.head().await?;
        let spans = undone_after(&self.lake.logs().log(self.id), &head, version, None).await?;
        Ok(spans.iter().any(|span| span.contains(&version)))
    }

    /// Whether this version took new files from an adopted source. It stands for all the source's
    /// commits since the adoption before it, so appended rows may lie among rewritten ones.
    pub async fn adopts_files(&self, version: Version) -> Result<bool> {
        let change = self.change_at(&*self.head().await?, version).await?;
        let adopts = change.definition.as_ref().is_some_and(|definition| {
            definition.adoption.as_ref().is_some_and(|it| it.revision == definition.revision)
        });
        Ok(adopts && !change.add.is_empty())
    }

    async fn change_at(&self, head: &Head, version: Version) -> Result<Arc<Change>> {
        let missing = || Error::NotFound(format!("{:?} has no version {version}", self.name()));
        if version > head.state.table.mark.version {
            return Err(missing());
        }
        let log = self.lake.logs().log(self.id);
        let mut commits = log.commits(head, version..=version).boxed().try_concat().await?;
        commits.pop().map(|it| it.change).ok_or_else(missing)
    }

    /// Reads only what follows the digests in the cache, if the log still leads through their last.
    async fn last_digests(&self, head: &Head, limit: usize) -> Result<Vec<Digest>> {
        let (latest, name) = (head.state.table.mark, format!("history of {}", self.id).into());
        let first = latest.version.saturating_add(1).saturating_sub(limit as u64);
        let first = first.max(head.state.fence.oldest);
        let Some(cache) = self.lake.cache() else { return self.digests(head, first).await };
        let Kept(kept) = cache.get(&name, 0..0).unwrap_or_default();
        let known = kept.iter().skip_while(|digest| digest.mark.version != first);
        let mut digests = Vec::from_iter(known.cloned());
        if digests.last().is_some_and(|last| last.mark == latest) {
            return Ok(digests);
        }
        if let Some(last) = digests.pop() {
            let rest = self.digests(head, last.mark.version).await?;
            match rest.first().is_some_and(|it| (it.mark, it.request) == (last.mark, last.request))
            {
                true => digests.extend(rest),
                false => digests.clear(),
            }
        }
        if digests.is_empty() {
            digests = self.digests(head, first).await?;
        }
        // A short look does not take the place of a long one, which can still be brought up to date.
        if digests.len() >= kept.len() || first == head.state.fence.oldest {
            cache.keep(&name, 0..0, Kept(digests.as_slice().into()));
        }
        Ok(digests)
    }

    /// Those of the versions from `first` on, oldest first.
    async fn digests(&self, head: &Head, mut first: Version) -> Result<Vec<Digest>> {
        let (logs, state) = (self.lake.logs(), &head.state);
        let (latest, oldest) = (state.table.mark.version, state.fence.oldest);
        let mut digests = Vec::new();
        if first <= oldest && state.fence.checkpoint > 0 {
            // The oldest version's own segment may be trimmed.
            let view = logs.view(self.id, Target::Version(oldest)).await?;
            match view.tail.last() {
                Some(commit) => digests = logs.digests(self.id, slice::from_ref(commit)).await?,
                None => digests.extend(view.base.manifest.last.clone().map(|last| Digest {
                    rows_killed: last.rows_killed.filter(|_| !last.replaces_files()),
                    ..last
                })),
            }
            first = oldest.saturating_add(1);
        }
        let mut batches = logs.log(self.id).commits(head, first.max(oldest)..=latest).boxed();
        while let Some(commits) = batches.try_next().await? {
            digests.extend(logs.digests(self.id, &commits).await?);
        }
        Ok(digests)
    }
}
