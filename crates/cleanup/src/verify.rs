//! Checks a log, its checkpoints and its files against each other. Only reads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Pace;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Action, ChangeSet, Checkpoint, Commit, DataFile, Error, FileName, IdSet, Layers, LiveFile,
    Location, LogId, Manifest, Mark, Position, Record, Reference, Referrer, Result, Root, Segment,
    State, TableId, Version, WriteSet,
};
use ledgerline_log::{Head, Log, Logs};
use ledgerline_manifest::{Manifests, Shape, fetch};
use serde::Serialize;

use crate::end::{check_end, check_reaches};
use crate::expired::batches;
use crate::floors::check_floors;
use crate::receipts::ReceiptCheck;

const FILES_AT_ONCE: usize = 32;
/// Cleanup that runs meanwhile takes objects away, and then the check begins again.
const TRIES: usize = 8;
const REQUESTS_A_LOG: u64 = 30;
const REQUESTS_A_CHECKPOINT: u64 = 2;

/// What was checked, and found sound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verified {
    /// Segments.
    pub segments: u64,
    /// The commits in those.
    pub commits: u64,
    /// Checkpoints.
    pub checkpoints: u64,
    /// Pins in force.
    pub pins: u64,
    /// Data files that a retained or pinned version has.
    pub files: u64,
    /// Runs of a key index that lack a part. Reads scan their files until they are built again.
    pub index_runs_lost: u64,
}

impl AddAssign for Verified {
    fn add_assign(&mut self, other: Self) {
        self.segments += other.segments;
        self.commits += other.commits;
        self.checkpoints += other.checkpoints;
        self.pins += other.pins;
        self.files += other.files;
        self.index_runs_lost += other.index_runs_lost;
    }
}

/// Looks at one data file, which this crate cannot read.
pub type CheckFile<'a> = dyn Fn(DataFile) -> BoxFuture<'a, Result<()>> + Sync + 'a;

/// Replays all that is left of a log. Fails with `Corrupt`, naming the first bad object.
pub async fn verify(logs: &Logs, log: LogId, check_file: &CheckFile<'_>) -> Result<Verified> {
    verify_within(logs, log, check_file, None).await
}

/// Bounds a check, so that its cost does not grow with a log's history.
#[derive(Clone, Copy, Debug)]
pub struct Budget<'a> {
    /// Its reads of metadata keep to about this.
    pub pace: &'a Pace,
    /// Of a longer log it replays only so many, from a random checkpoint on. It then checks the files
    /// of those, of the latest version and of the pins.
    pub segments: u64,
}

/// The same as [`verify`], within a budget.
pub async fn verify_within(
    logs: &Logs,
    log: LogId,
    check_file: &CheckFile<'_>,
    budget: Option<Budget<'_>>,
) -> Result<Verified> {
    wait_for(budget, REQUESTS_A_LOG).await;
    // What this process remembers may be gone from the bucket, so it serves only as a witness.
    let seen = logs.log(log).cached().map_or(0, |head| head.state.position);
    let logs = &Logs::new(logs.objects().clone(), Shape::USUAL);
    let log = logs.log(log);
    let mut head = logs.settled_or_stopped(&log).await?;
    check_reaches(&log, &head, seen).await?;
    for _ in 0..TRIES {
        let error = match Check::new(logs, &log, &head, check_file).run(budget).await {
            Err(error @ (Error::Corrupt { .. } | Error::Expired(_))) => error,
            result => return result,
        };
        let later = logs.settled_or_stopped(&log).await?;
        let progress =
            |head: &Head| (head.state.fence, head.floors.count, head.state.table.pins.clone());
        if progress(&later) == progress(&head) {
            return Err(error);
        }
        head = later;
    }
    Err(Error::Unavailable("cleanup kept overtaking the check; pause it and try again".to_owned()))
}

async fn wait_for(budget: Option<Budget<'_>>, requests: u64) {
    if let Some(Budget { pace, .. }) = budget {
        drop(pace.turn(requests, 0).await);
    }
}

/// What a checkpoint at some position has to agree with.
#[derive(PartialEq)]
struct Expected {
    segment: u64,
    mark: Mark,
    next_ids: (u64, u64),
    files: u64,
}

impl Expected {
    fn new(state: &State, files: u64) -> Self {
        let next_ids = (state.table.next_file, state.table.next_row);
        // A checkpoint after a drop that cannot be undone need list no files.
        let files = if state.is_dropped_for_good() { 0 } else { files };
        Self { segment: state.segment, mark: state.table.mark, next_ids, files }
    }
}

struct Check<'a, 'f> {
    logs: &'a Logs,
    log: &'a Arc<Log>,
    head: &'a Head,
    check_file: &'a CheckFile<'f>,
    /// Its own, so that nothing comes from a cache.
    manifests: Manifests,
    state: State,
    live: IdSet,
    dead: IdSet,
    /// The versions of the changes by key that are not resolved.
    unresolved: Vec<Version>,
    expected: BTreeMap<Position, Expected>,
    seen_pieces: BTreeSet<FileName>,
    seen_files: IdSet,
    verified: Verified,
}

impl<'a, 'f> Check<'a, 'f> {
    fn new(
        logs: &'a Logs,
        log: &'a Arc<Log>,
        head: &'a Head,
        check_file: &'a CheckFile<'f>,
    ) -> Self {
        Self {
            logs,
            log,
            head,
            check_file,
            manifests: Manifests::new(logs.objects().clone()),
            state: State::default(),
            live: IdSet::new(),
            dead: IdSet::new(),
            unresolved: Vec::new(),
            expected: BTreeMap::new(),
            seen_pieces: BTreeSet::new(),
            seen_files: IdSet::new(),
            verified: Verified::default(),
        }
    }

    /// The lake log has no files, so its manifests are empty and any id will do.
    fn table(&self) -> TableId {
        if let LogId::Table(table) = self.log.id() { table } else { TableId(0) }
    }

    async fn run(mut self, budget: Option<Budget<'_>>) -> Result<Verified> {
        // What lies between the floor and this checkpoint may be half deleted.
        let retained = self.head.state.fence.checkpoint;
        let mut start = self.log.checkpoint_where(self.head, |c| c.number <= retained).await?;
        check_floors(self.logs, self.log, self.head, start).await?;
        let (first, end) = (start.map_or(0, |it| it.position), self.head.state.position);
        let most = budget.map_or(u64::MAX, |it| it.segments);
        let is_partial = end.saturating_sub(first) > most;
        if is_partial {
            let from = first + self.logs.objects().env().random() % (end - first);
            start = self.log.checkpoint_where(self.head, |it| it.position <= from).await?;
        }
        if let Some(start) = start {
            let root = self.root(start).await?;
            (self.live, self.dead, self.unresolved) = self.contents(&root.manifest).await?;
            self.state = root.state;
        }
        let mut receipts = ReceiptCheck::begin(self.logs.objects(), self.log, &self.state).await?;
        let mut replay = self.log.replay(self.head, start);
        while self.verified.segments <= most
            && let Some(run) = replay.next().await?
        {
            if is_partial {
                self.files_of(&run.commits).await?;
            }
            // A backup has no receipts.
            if !self.logs.objects().is_backup() {
                receipts.segments(&run.segments).await?;
            }
            for segment in &run.segments {
                let before = self.verified.checkpoints;
                self.segment(segment).await?;
                wait_for(budget, 1 + REQUESTS_A_CHECKPOINT * (self.verified.checkpoints - before))
                    .await;
            }
        }
        check_end(self.logs, self.log, self.head).await?;
        if is_partial {
            self.latest_version().await?;
            return self.pins().await.map(|()| self.verified);
        }
        // A transaction is saved once the lake has its verdict, which this log may have yet to note.
        let noted = self.state.table.definition.as_ref().map(|_| self.state.table.mark.version);
        let head = self.head;
        for commit in head.tail.commits().iter().filter(|it| Some(it.mark.version) > noted) {
            self.commit(commit, head.state.position).await?;
        }
        if head.state.table.definition.is_some() {
            self.versions().await?;
        }
        Ok(self.verified)
    }

    async fn segment(&mut self, segment: &Segment) -> Result<()> {
        let mut commits = Vec::new();
        self.state.apply(segment, &mut commits);
        for commit in &commits {
            self.commit(commit, segment.position).await?;
        }
        self.expected.insert(segment.position, Expected::new(&self.state, self.live.len()));
        if let Some(newest) = self.head.state.checkpoints.newest()
            && newest.position == segment.position
            && !self.state.is_dropped_for_good()
        {
            let manifest = self.log.base(Some(newest)).await?.manifest.clone();
            let (live, dead, unresolved) = self.contents(&manifest).await?;
            let is_counted = manifest.dead_count.is_none_or(|count| count == dead.len());
            if live != self.live
                || dead != self.dead
                || unresolved != self.unresolved
                || !is_counted
            {
                return Err(self.disagrees(newest));
            }
        }
        for record in &segment.records {
            if let Record::Accepted { action: Action::Checkpoint(checkpoint), .. } = record {
                self.checkpoint(*checkpoint).await?;
            }
        }
        self.verified.segments += 1;
        Ok(())
    }

    async fn commit(&mut self, commit: &Commit, position: Position) -> Result<()> {
        let change = &commit.change;
        if !change.remove.is_subset(&self.live) {
            let problem =
                format!("version {} removes a file that is not live", commit.mark.version);
            return Err(Error::corrupt(&layout::segment(self.log.id(), position), problem));
        }
        self.live -= &change.remove;
        self.live.extend(commit.added().chain(change.revive.iter().cloned()).map(|live| live.id));
        for reference in Referrer::Change(change).references() {
            self.read(reference).await?;
        }
        self.unresolved.extend(change.by_key.as_ref().map(|_| commit.mark.version));
        if let Some(resolved) = commit.resolves() {
            self.unresolved.retain(|version| *version > resolved);
        }
        self.verified.commits += 1;
        Ok(())
    }

    /// Reads what the log refers to, and keeps track of the dead rows.
    async fn read(&mut self, reference: Reference<'_>) -> Result<()> {
        let (objects, table) = (self.logs.objects(), self.table());
        match reference {
            Reference::Set(ChangeSet::Retired(set)) => {
                self.dead -= fetch(objects, table, set).await?
            }
            Reference::Set(ChangeSet::Killed(set)) => {
                self.dead |= fetch(objects, table, set).await?
            }
            Reference::Set(ChangeSet::Dated(set)) => _ = fetch(objects, table, set).await?,
            Reference::Set(ChangeSet::Claimed(set)) => _ = fetch(objects, table, set).await?,
            Reference::Set(ChangeSet::Changed(set)) => _ = fetch(objects, table, set).await?,
            Reference::Set(ChangeSet::Imported(set)) => _ = fetch(objects, table, set).await?,
            Reference::WriteSet(name) => {
                let key = layout::file(self.log.id(), Area::Checkpoints, name);
                objects.read_named::<WriteSet>(&key).await?;
            }
            // These are read by `versions`, `pieces` and `pins`, once for all who refer to them.
            Reference::Data(_) | Reference::Piece(_) | Reference::Snapshot(_) => {}
        }
        Ok(())
    }

    async fn checkpoint(&mut self, checkpoint: Checkpoint) -> Result<()> {
        self.expected = self.expected.split_off(&checkpoint.position);
        // The first one was the starting point.
        let Some(expected) = self.expected.remove(&checkpoint.position) else { return Ok(()) };
        let root = self.root(checkpoint).await?;
        let files = self.manifests.totals(self.table(), &root.manifest, &[]).await?.files;
        if Expected::new(&root.state, files) != expected || checkpoint.mark != expected.mark {
            return Err(self.disagrees(checkpoint));
        }
        Ok(())
    }

    async fn root(&mut self, checkpoint: Checkpoint) -> Result<Root> {
        let root = self.log.root(checkpoint).await?;
        let root = root.ok_or_else(|| Error::missing(&self.log.root_key(checkpoint)))?;
        self.pieces(&root.manifest).await?;
        for reference in Referrer::Checkpoint(checkpoint, &root).references() {
            self.read(reference).await?;
        }
        self.verified.checkpoints += 1;
        Ok(root)
    }

    /// Reads the pieces of a manifest that the one before it did not have.
    async fn pieces(&mut self, manifest: &Manifest) -> Result<()> {
        let mut unseen = manifest.clone();
        unseen.runs.retain(|run| !self.seen_pieces.contains(&run.piece.name));
        for Layers { layers, .. } in [&mut unseen.removed, &mut unseen.dead, &mut unseen.imported] {
            layers.retain(|layer| !self.seen_pieces.contains(&layer.piece.name));
        }
        unseen.unresolved.retain(|listed| !self.seen_pieces.contains(&listed.piece.name));
        self.seen_pieces = manifest.pieces().collect();
        self.manifests.check(self.table(), &unseen).await
    }

    async fn contents(&self, manifest: &Manifest) -> Result<(IdSet, IdSet, Vec<Version>)> {
        let dead = self.manifests.dead_rows(self.table(), manifest, &[], &[0..=u64::MAX]).await?;
        let unresolved = self.manifests.unresolved(self.table(), manifest, &[]).await?;
        let unresolved = unresolved.iter().map(|change| change.version).collect();
        Ok((self.manifests.ids(self.table(), manifest, &[]).await?, dead, unresolved))
    }

    fn disagrees(&self, checkpoint: Checkpoint) -> Error {
        Error::corrupt(&self.log.root_key(checkpoint), "it disagrees with the log")
    }

    /// Checks the files of the oldest retained version, of every later commit, and of every pin.
    async fn versions(&mut self) -> Result<()> {
        let (log, state) = (self.log, &self.head.state);
        let oldest = state.fence.oldest;
        let start = log.checkpoint_where(self.head, |c| c.mark.version <= oldest).await?;
        let base = log.base(start).await?;
        let first = start.filter(|_| base.definition.is_some()).map_or(0, |c| c.mark.version + 1);
        let tail = log.commits(self.head, first..=oldest).try_concat().await?;
        // The owner of a dropped table's imported files may delete them, unless a pin holds them.
        let imports = !state.table.dropped;
        if !state.table.dropped || oldest < state.table.mark.version {
            self.version(&base.manifest, &tail, imports).await?;
        }

        let mut later = std::pin::pin!(
            log.commits(self.head, oldest.saturating_add(1)..=state.table.mark.version)
        );
        while let Some(commits) = later.try_next().await? {
            self.files_of(&commits).await?;
        }
        self.pins().await
    }

    async fn files_of(&mut self, commits: &[Commit]) -> Result<()> {
        let State { fence, table, .. } = &self.head.state;
        let retained = commits.iter().filter(|it| it.mark.version > fence.oldest);
        let added = Vec::from_iter(retained.flat_map(|c| c.added().chain(c.change.revive.clone())));
        self.files(added, !table.dropped).await
    }

    async fn latest_version(&mut self) -> Result<()> {
        let (log, head) = (self.log, self.head);
        if !head.state.table.exists() {
            return Ok(());
        }
        let base = log.base(head.state.checkpoints.newest()).await?;
        let start = head.state.checkpoints.newest().filter(|_| base.definition.is_some());
        let versions = start.map_or(0, |it| it.mark.version + 1)..=head.state.table.mark.version;
        let tail = log.commits(head, versions).try_concat().await?;
        self.pieces(&base.manifest).await?;
        self.version(&base.manifest, &tail, true).await
    }

    async fn pins(&mut self) -> Result<()> {
        let (log, state) = (self.log, &self.head.state);
        for pin in state.table.pins.values() {
            let manifest = self.logs.pinned(log, pin).await?.base.manifest.clone();
            self.pieces(&manifest).await?;
            self.version(&manifest, &[], true).await?;
            self.verified.pins += 1;
        }
        Ok(())
    }

    async fn version(&mut self, manifest: &Manifest, tail: &[Commit], imports: bool) -> Result<()> {
        let unseen = self.manifests.ids(self.table(), manifest, tail).await? - &self.seen_files;
        for batch in batches(&unseen) {
            let files = self.manifests.files_by_id(self.table(), manifest, tail, &batch).await?;
            self.files(files, imports).await?;
        }
        Ok(())
    }

    async fn files(&mut self, mut files: Vec<LiveFile>, imports: bool) -> Result<()> {
        files.retain(|live| imports || !matches!(live.file.location, Location::Imported(_)));
        files.retain(|live| self.seen_files.insert(live.id));
        files.iter_mut().for_each(|live| self.head.floors.forget_trimmed_place(&mut live.file));
        self.verified.files += files.len() as u64;
        let checks = Vec::from_iter(files.into_iter().map(|live| (self.check_file)(live.file)));
        stream::iter(checks).buffered(FILES_AT_ONCE).try_collect().await
    }
}
