//! Going back to an earlier version, as a new commit.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_commit::explain;
use ledgerline_data::evolve;
use ledgerline_format::{Basis, Change, DataFile, FileId, Filter, IdSet, Refusal, RowId, conflict};
use ledgerline_manifest::{attach_edit, attach_ids};

use crate::{
    Commit, Isolation, LiveFile, Operation, Reason, Result, Table, TableView, Target, Version,
    invalid,
};

const PARTED_AT_ONCE: usize = 4;
/// After so many, it commits on the basis that it has, and a compaction may refuse it.
const MOST_PARTINGS: u32 = 16;

impl Table {
    /// Makes a new version with the rows and columns of an old one.
    ///
    /// It copies only the files that would bring back a deleted row which has since left the table.
    /// Its rows are counted as those of an overwrite of the whole table are.
    pub async fn restore(&self, version: Version) -> Result<Commit> {
        let restore = async { self.restore_own(&self.view(Target::Version(version)).await?).await };
        self.or_repeat(Box::pin(restore).await).await
    }

    /// Like [`Self::restore`], for a version that is open already, such as a pinned one.
    pub async fn restore_to(&self, then: &TableView) -> Result<Commit> {
        let another = || invalid("a table can be restored only to a version of its own");
        if then.table().id != self.id {
            return Err(another());
        }
        let restore = async {
            // A copy of the lake has the same ids, and its later versions have files that are not here.
            let own = self.view(Target::Version(then.version())).await?;
            if own.log_view().mark != then.log_view().mark {
                return Err(another());
            }
            self.restore_own(&own).await
        };
        self.or_repeat(Box::pin(restore).await).await
    }

    fn restore_own<'a>(&'a self, then: &'a TableView) -> BoxFuture<'a, Result<Commit>> {
        Box::pin(async move {
            let (mut now, mut wanted) = futures::try_join!(self.latest(), Contents::of(then))?;
            if is_across_a_replace(then, &now.0) {
                self.require_no_places().await?;
            }
            // It replaces the rows of this first look. What is appended later outlives it.
            let (rows_added, rows_removed) = (wanted.rows(), Some(now.1.rows()));
            // A restore resolves: the rows that are superseded at its target are dead after it.
            wanted.dead |= std::mem::take(&mut wanted.superseded);
            let mut restore = Restore::new(then, &now.0)?;
            loop {
                let undoing = Self::undoing_erasures(then, &wanted, &now.1).await?;
                if undoing.is_empty() && !restore.part_appends(&now.0, &now.1.files).await? {
                    let commit = self.commit_restore(restore, wanted, now).await?;
                    return Ok(match commit.replayed {
                        true => commit,
                        false => Commit { rows_added, rows_removed, ..commit },
                    });
                }
                now.0.definition().check_writable()?;
                let copied = ids(&undoing);
                let (files, dropped) = then.copy_without(undoing, wanted.dead.clone()).await?;
                wanted.files.retain(|live| !copied.contains(live.id));
                wanted.dead -= dropped;
                restore.copies.extend(files);
                // Had it kept the basis that it began with, any compaction meanwhile would refuse it,
                // and a busy table could never be restored.
                now = self.latest().await?;
                restore.catch_up(&now.0).await?;
            }
        })
    }

    async fn latest(&self) -> Result<(TableView, Contents)> {
        let mut view = self.view(Target::Latest).await?;
        // A resolve that it has waited for would refuse it.
        if view.superseded_in_hindsight(view.stored().rows).await.is_some() {
            view = self.view(Target::Latest).await?;
        }
        let contents = Contents::of(&view).await?;
        Ok((view, contents))
    }

    /// The `wanted` files that would bring back a dead row which the table may have been rid of.
    async fn undoing_erasures(
        then: &TableView,
        wanted: &Contents,
        now: &Contents,
    ) -> Result<Vec<LiveFile>> {
        let (live_now, lake) = (ids(&now.files), then.table().lake());
        // An imported file that this process may not read comes back as it is. It was never erased.
        let is_revived =
            |live: &&LiveFile| !live_now.contains(live.id) && lake.may_read(&live.file);
        let revived = wanted.files.iter().filter(is_revived).cloned().collect();
        then.holding(revived, &(&wanted.dead - &now.dead - &now.superseded)).await
    }

    /// Makes the table hold what is `wanted`, the copies, and what was appended meanwhile.
    async fn commit_restore(
        &self,
        restore: Restore,
        mut wanted: Contents,
        (now, mut held): (TableView, Contents),
    ) -> Result<Commit> {
        held.files.retain(|live| live.first_row < restore.first_appended);
        let (ids_then, ids_now) = (ids(&wanted.files), ids(&held.files));
        wanted.files.retain(|live| !ids_now.contains(live.id));

        let objects = self.lake.logs().objects();
        let (kill, retire, imported) = futures::try_join!(
            attach_ids(objects, self.id, &wanted.dead - &held.dead),
            attach_ids(objects, self.id, (&held.dead | &held.superseded) - &wanted.dead),
            attach_edit(objects, self.id, &held.imported, &wanted.imported),
        )?;
        let mut change = Change {
            revive: wanted.files.into(),
            remove: ids_now - ids_then,
            kill,
            retire,
            imported,
            ..restore.change
        };
        // The copies' fields go by id, and the log refuses a file from before a name was reused.
        let revision = change.definition.as_ref().unwrap_or(now.definition()).revision;
        let copies = restore.copies.into_iter().chain(restore.parted.into_values().flatten());
        change.add.extend(copies.map(|file| DataFile { revision, ..file }));
        self.commit_change(change, Some(Basis { version: now.version(), ..restore.basis })).await
    }
}

/// A restore under way. While it copies it moves its basis past compactions and resolves. Every
/// other commit races it from its first look at the table: it is refused, or that commit outlives it.
struct Restore {
    /// All of it that a later basis does not alter.
    change: Change,
    basis: Basis,
    /// What it adds in place of the target's files that hold erased rows.
    copies: Vec<DataFile>,
    /// The rows from this one on were appended meanwhile.
    first_appended: RowId,
    /// Copies of those rows, for each file in which a compaction has put them among older ones.
    parted: BTreeMap<FileId, Vec<DataFile>>,
    partings: u32,
}

impl Restore {
    fn new(then: &TableView, now: &TableView) -> Result<Self> {
        let operation = Operation::Restore(then.version());
        let mut change = Change { operation, replaces: Some(Filter::ALL), ..Change::default() };
        if is_across_a_replace(then, now) || !then.definition().reads_like(now.definition()) {
            let revert = |next: &mut _| {
                evolve::revert(next, then.definition());
                Ok(())
            };
            change.definition = Some(Arc::new(evolve::revise(now.definition(), revert)?));
        }
        // An append that slips in ahead would outlive the restore, and may not fit the old columns.
        let is_strict =
            change.definition.is_some() || now.definition().isolation == Isolation::Serializable;
        Ok(Self {
            basis: Basis {
                version: now.version(),
                read: is_strict.then_some(Filter::ALL),
                seen: None,
            },
            change,
            copies: Vec::new(),
            first_appended: RowId::MAX,
            parted: BTreeMap::new(),
            partings: 0,
        })
    }

    /// Judges the commits up to `now` as a committer would, but for those that only move or mark rows.
    async fn catch_up(&mut self, now: &TableView) -> Result<()> {
        let table = now.table();
        let (log, head) = (table.lake.logs().log(table.id), table.head().await?);
        let mut batches = log.commits(&head, self.basis.version + 1..=now.version()).boxed();
        while let Some(commits) = batches.try_next().await? {
            for commit in commits.iter().filter(|it| !it.change.operation.keeps_rows()) {
                let (mine, read) = (Some(&self.change), self.basis.read.as_ref());
                // It has no sets yet, so none need be fetched.
                let reason = conflict::check(mine, read, &commit.change);
                if let Some(reason) = reason.unwrap_or(Some(Reason::Replaced)) {
                    let refusal = Refusal::Conflict(commit.mark.version, reason);
                    return Err(explain(table.name(), refusal));
                }
                self.first_appended = self.first_appended.min(commit.first_row);
            }
        }
        self.basis.version = now.version();
        Ok(())
    }

    /// Copies the appended rows out of those `files` of `now` that also hold older ones, which the
    /// restore will remove. Says whether it should look at the table again.
    async fn part_appends(&mut self, now: &TableView, files: &[LiveFile]) -> Result<bool> {
        let first = self.first_appended;
        let is_mixed =
            |live: &&LiveFile| live.first_row < first && first <= *live.row_range().end();
        let mut mixed = Vec::from_iter(files.iter().filter(is_mixed).cloned());
        let live = ids(&mixed);
        self.parted.retain(|id, _| live.contains(*id));
        mixed.retain(|live| !self.parted.contains_key(&live.id));
        if mixed.is_empty() {
            return Ok(false);
        }
        let copies = Vec::from_iter(mixed.into_iter().map(|live| async move {
            let mut older = now.row_ids(slice::from_ref(&live)).await?;
            older.remove_range(first..);
            Result::<_>::Ok((live.id, now.copy_without(vec![live], older).await?.0))
        }));
        let copies: Vec<_> = stream::iter(copies).buffered(PARTED_AT_ONCE).try_collect().await?;
        self.parted.extend(copies);
        self.partings += 1;
        Ok(self.partings < MOST_PARTINGS)
    }
}

/// What a version is made of.
struct Contents {
    files: Vec<LiveFile>,
    dead: IdSet,
    superseded: IdSet,
    /// The hashes of what was imported.
    imported: IdSet,
}

impl Contents {
    async fn of(view: &TableView) -> Result<Self> {
        let (log, every_file, every_id) = (view.log_view(), Filter::ALL, [0..=u64::MAX]);
        let (files, dead, imported, superseded) = futures::try_join!(
            log.files(&every_file),
            log.dead_rows(&every_id),
            log.imported(&every_id),
            view.superseded_rows(),
        )?;
        Ok(Self { files, dead, superseded: superseded.clone(), imported })
    }

    fn rows(&self) -> u64 {
        let stored: u64 = self.files.iter().map(|live| live.file.rows).sum();
        stored.saturating_sub(self.dead.union_len(&self.superseded))
    }
}

fn is_across_a_replace(then: &TableView, now: &TableView) -> bool {
    then.definition().replaced_at != now.definition().replaced_at
}

fn ids(files: &[LiveFile]) -> IdSet {
    files.iter().map(|live| live.id).collect()
}
