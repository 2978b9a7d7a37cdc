//! Going back to an earlier version, as a new commit.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_commit::{Rebase, Saved, explain};
use ledgerline_data::evolve;
use ledgerline_format::stopped::{Restoring, Undoing};
use ledgerline_format::{Basis, Change, DataFile, FileId, Filter, IdSet, Refusal, RowId, conflict};
use ledgerline_manifest::{attach_edit, attach_ids};

use crate::{
    Commit, Definition, Isolation, LiveFile, Operation, Reason, Result, StoppedJob, Table, TableId,
    TableView, Target, Version, invalid,
};

const PARTED_AT_ONCE: usize = 4;
/// After so many, it commits on the basis that it has, and a compaction may refuse it.
const MOST_PARTINGS: u32 = 16;

impl Table {
    /// Makes a new version with the rows and columns of an old one.
    ///
    /// It copies only the files that would bring back a deleted row which has since left the table.
    /// Its rows are counted as those of an overwrite of the whole table are. It
    /// [stops](Self::stopped_jobs) the named writers and the subscribers whose work it undoes.
    pub async fn restore(&self, version: Version) -> Result<Commit> {
        let restore = async { self.restore_own(&self.view(Target::Version(version)).await?).await };
        self.or_repeat(Box::pin(restore).await.map(|(commit, _)| commit)).await
    }

    /// Like [`Self::restore`], for a version that is open already, such as a pinned one.
    pub async fn restore_to(&self, then: &TableView) -> Result<Commit> {
        self.restore_and_list(then).await.map(|(commit, _)| commit)
    }

    /// The same, and the jobs that it has stopped.
    pub async fn restore_and_list(&self, then: &TableView) -> Result<(Commit, Vec<StoppedJob>)> {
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
        match Box::pin(restore).await {
            Err(error) => Ok((self.or_repeat(Err(error)).await?, Vec::new())),
            restored => restored,
        }
    }

    fn restore_own<'a>(
        &'a self,
        then: &'a TableView,
    ) -> BoxFuture<'a, Result<(Commit, Vec<StoppedJob>)>> {
        Box::pin(async move {
            let mut restore = Restore::begin(self, then).await?;
            restore.copy().await?;
            if !restore.jobs.is_empty() {
                self.prepare_to_stop_jobs().await?;
            }
            let saved = self.lake.writer().commit_rebasing(&mut restore).await?;
            let commit = Commit::of(&saved, self.id, saved.marks[0]);
            if commit.replayed {
                return Ok((commit, Vec::new()));
            }
            let Restoring { rows: (rows_added, removed), stops, .. } = restore.restoring();
            let list = stops.iter().map(|(job, at)| StoppedJob::new(restore.jobs.now(), job, *at));
            Ok((Commit { rows_added, rows_removed: Some(removed), ..commit }, list.collect()))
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
}

/// A restore under way. While it copies it moves its basis past compactions and resolves. Every
/// other commit races it from its first look at the table: it is refused, or that commit outlives it,
/// unless that is an append by a job which it stops.
struct Restore<'a> {
    table: &'a Table,
    then: &'a TableView,
    wanted: Contents,
    /// The table at its last look.
    now: TableView,
    held: Contents,
    /// All of it that a later basis does not alter.
    change: Change,
    basis: Basis,
    /// The version of its first look, whose rows it replaces.
    seen: Version,
    /// How many rows it brings, and how many that version has.
    rows: (u64, u64),
    /// The definition whose fields its copies have.
    copied_as: Definition,
    /// The files that it has copied, and the rows that it has left out.
    originals: (Vec<LiveFile>, IdSet),
    /// What it adds in place of the target's files that hold erased rows.
    copies: Vec<DataFile>,
    /// The rows from this one on were appended meanwhile.
    first_appended: RowId,
    /// Copies of those rows, for each file in which a compaction has put them among older ones.
    parted: BTreeMap<FileId, Vec<DataFile>>,
    partings: u32,
    jobs: Undoing,
    /// The rows that the jobs which it stops have appended meanwhile.
    undone: IdSet,
}

impl Rebase for Restore<'_> {
    fn send(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(async move {
            let mut basis = self.basis.clone();
            if self.minds_jobs() {
                // A pass must see each append, since it may be a stopped job's.
                basis.read = Some(Filter::ALL);
            }
            let change = Change { lock, ..self.finish().await? };
            self.table.send_change(change, Some(basis)).await
        })
    }

    fn makes_passes_in(&self, _: &str) -> bool {
        self.minds_jobs()
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        Box::pin(async move {
            let (from, latest) = (self.basis.version, self.table.view(Target::Latest).await?);
            if self.catch_up(latest.version()).await? {
                self.look_again().await?;
                self.copy().await?;
            }
            Ok(self.basis.version - from)
        })
    }

    fn tables_to_lock(&self) -> Vec<TableId> {
        vec![self.table.id]
    }
}

impl<'a> Restore<'a> {
    async fn begin(table: &'a Table, then: &'a TableView) -> Result<Self> {
        let ((now, held), mut wanted) = futures::try_join!(table.latest(), Contents::of(then))?;
        let jobs = match is_across_a_replace(then, &now) {
            true => table.require_no_places().await.map(|()| Undoing::default())?,
            false => Box::pin(table.undoing(then.version(), now.version())).await?,
        };
        let rows = (wanted.rows(), held.rows());
        // A restore resolves: the rows that are superseded at its target are dead after it.
        wanted.dead |= std::mem::take(&mut wanted.superseded);
        let operation = Operation::Restore(then.version());
        let mut change = Change { operation, replaces: Some(Filter::ALL), ..Change::default() };
        if is_across_a_replace(then, &now) || !then.definition().reads_like(now.definition()) {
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
            seen: now.version(),
            copied_as: Definition::clone(change.definition.as_ref().unwrap_or(now.definition())),
            originals: Default::default(),
            table,
            then,
            wanted,
            now,
            held,
            change,
            rows,
            copies: Vec::new(),
            first_appended: RowId::MAX,
            parted: BTreeMap::new(),
            partings: 0,
            jobs,
            undone: IdSet::new(),
        })
    }

    /// Copies files until none that it would keep or bring back has rows that it must not.
    async fn copy(&mut self) -> Result<()> {
        loop {
            let undoing = Table::undoing_erasures(self.then, &self.wanted, &self.held).await?;
            let has_parted = undoing.is_empty() && self.part_appends().await?;
            if undoing.is_empty() && !has_parted && !self.has_outdated_copies() {
                return Ok(());
            }
            self.now.definition().check_writable()?;
            let copied = ids(&undoing);
            self.wanted.files.retain(|live| !copied.contains(live.id));
            self.originals.0.extend(undoing.iter().cloned());
            let dead = &self.wanted.dead | &self.originals.1;
            let (mut view, mut files) = (self.then, undoing);
            // Others tell a file's fields by its revision, so a copy must have those of its own.
            if self.has_outdated_copies() {
                (self.copied_as, self.partings) =
                    (Definition::clone(self.now.definition()), self.partings + 1);
                self.copies.clear();
                files = self.originals.0.clone();
            }
            if self.change.definition.is_none() && !view.definition().reads_like(&self.copied_as) {
                view = &self.now;
            }
            let (files, dropped) = view.copy_without(files, dead).await?;
            let revision = self.copied_as.revision;
            self.copies.extend(files.into_iter().map(|file| DataFile { revision, ..file }));
            self.wanted.dead -= &dropped;
            self.originals.1 |= dropped;
            // Had it kept the basis that it began with, any compaction meanwhile would refuse it,
            // and a busy table could never be restored.
            self.look_again().await?;
        }
    }

    /// Whether a change of columns has come since it made its copies.
    fn has_outdated_copies(&self) -> bool {
        self.change.definition.is_none()
            && !self.copies.is_empty()
            && self.partings < MOST_PARTINGS
            && !self.copied_as.reads_like(self.now.definition())
    }

    async fn look_again(&mut self) -> Result<()> {
        (self.now, self.held) = self.table.latest().await?;
        self.catch_up(self.now.version()).await.map(drop)
    }

    /// Judges the commits up to a version as a committer would, but for those that only move or mark
    /// rows. Says whether there were any such.
    async fn catch_up(&mut self, version: Version) -> Result<bool> {
        let (table, mut has_upkeep) = (self.table, false);
        let (log, head) = (table.lake.logs().log(table.id), table.head_through(version).await?);
        let mut batches = log.commits(&head, self.basis.version + 1..=version).boxed();
        while let Some(commits) = batches.try_next().await? {
            has_upkeep |= commits.iter().any(|it| it.change.operation.keeps_rows());
            for commit in commits.iter().filter(|it| !it.change.operation.keeps_rows()) {
                let (mine, read) = (Some(&self.change), self.basis.read.as_ref());
                // It has no sets yet, so none need be fetched.
                let reason = conflict::check(mine, read, &commit.change);
                let stopped = self.jobs.now().stopped.len();
                let is_undone = self.jobs.undoes(commit);
                // A job that has gone back may be saving rows again which this would bring back.
                let went_back = self.jobs.now().stopped.len() < stopped;
                let went_back = went_back.then_some(Reason::Replaced);
                if let Some(reason) = reason.unwrap_or(Some(Reason::Replaced)).or(went_back) {
                    let refusal = Refusal::Conflict(commit.mark.version, reason);
                    return Err(explain(table.name(), refusal));
                }
                self.first_appended = self.first_appended.min(commit.first_row);
                if is_undone {
                    self.undone.insert_range(commit.first_row..commit.next_row());
                }
            }
        }
        self.basis.version = version;
        Ok(has_upkeep)
    }

    /// Whether it stops a job, or an earlier restore has.
    fn minds_jobs(&self) -> bool {
        !(self.jobs.is_empty() && self.jobs.now().stopped.is_empty())
    }

    fn restoring(&self) -> Restoring {
        let rows = (self.rows.0, self.rows.1 + self.undone.len());
        Restoring { seen: self.seen, rows, stops: self.jobs.stops() }
    }

    /// The change that makes the table hold what is wanted, the copies, and what was appended meanwhile.
    async fn finish(&self) -> Result<Change> {
        let Self { table, wanted, held, .. } = self;
        let older = held.files.iter().filter(|live| live.first_row < self.first_appended);
        let ids_now = IdSet::from_iter(older.map(|live| live.id));
        let objects = table.lake.logs().objects();
        let (kill, retire, imported) = futures::try_join!(
            attach_ids(objects, table.id, (&wanted.dead - &held.dead) | &self.undone),
            attach_ids(objects, table.id, (&held.dead | &held.superseded) - &wanted.dead),
            attach_edit(objects, table.id, &held.imported, &wanted.imported),
        )?;
        let revive = wanted.files.iter().filter(|live| !ids_now.contains(live.id));
        Ok(Change {
            add: self.copies.iter().chain(self.parted.values().flatten()).cloned().collect(),
            revive: revive.cloned().collect(),
            remove: &ids_now - ids(&wanted.files),
            kill,
            retire,
            imported,
            restoring: Some(Arc::new(self.restoring())),
            ..self.change.clone()
        })
    }

    /// Copies the appended rows out of the table's files that also hold older ones, which the
    /// restore will remove. Says whether it should look at the table again.
    async fn part_appends(&mut self) -> Result<bool> {
        let (now, files, first) = (&self.now, &self.held.files, self.first_appended);
        let is_mixed =
            |live: &&LiveFile| live.first_row < first && first <= *live.row_range().end();
        let mut mixed = Vec::from_iter(files.iter().filter(is_mixed).cloned());
        let live = ids(&mixed);
        let is_readable = |file: &DataFile| file.revision >= now.definition().reads_from_revision;
        self.parted.retain(|id, files| live.contains(*id) && files.iter().all(is_readable));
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
