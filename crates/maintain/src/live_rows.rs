//! Resolving a stream from a map of its table's keys.
//!
//! The key index names files, so each compaction makes work for it, and a resolve of half a million
//! keys reads nearly all of it. Row ids outlast compaction. So a maintainer reads every key once, keeps
//! those of its shards, and then follows the log as a subscriber does: a resolve reads only the new rows.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Definition, Operation, Plan, Result, Table, TableView, Target, Version};
use ledgerline_data::memory::cannot_spill;
use ledgerline_data::{ROW_ID_COLUMN, Reader, compute, key_hashes, parallelism, row_ids};
use ledgerline_format::{
    Among, Bounds, Change, Commit, Filter, IdSet, Scope, Shards, Unresolved, backlog_weight,
};
use ledgerline_keys::{RowMap, Superseding, Taken};
use ledgerline_manifest::fetch;
use tokio::time::{Instant, timeout_at};

use super::read_ahead::ReadAhead;
use super::room::{Room, Space};

/// A map that was made for fewer rows is quick for this many.
const LEAST_ROWS: u64 = 1 << 16;
const CHUNK_ROWS: usize = 16 << 10;
const CHUNKS_AT_ONCE: usize = 32;
/// So many threads take keys out of a map, each with so many at least. A disk serves many reads at once.
const TAKES_AT_ONCE: usize = 32;
const KEYS_PER_THREAD: usize = 8 << 10;
const KEYS_PER_DISK_THREAD: usize = 512;
const SETS_AT_ONCE: usize = 32;
/// Putting a row in the map takes as long as decoding so many bytes.
const EFFORT_PER_ROW: u64 = 64;

/// The rows of some shards at one version by their keys, and those that it has superseded.
///
/// Their live rows are exactly those in `map` that are not in `killed`. Each step takes it by value,
/// so one that fails or is cut short leaves none behind.
#[derive(Debug)]
pub struct LiveRows {
    version: Version,
    follower: ReadAhead,
    /// Any version with the latest definition, to read files by.
    reading: TableView,
    map: RowMap,
    space: Space,
    /// About how many rows the map holds, and how many each of its shards was made for.
    rows: u64,
    first_rows: u64,
    /// Rows that others have killed by id. The log does not give their keys.
    killed: IdSet,
    /// The rows that have left the map and that no resolve has marked yet.
    superseded: Vec<Taken>,
    /// The version and the weight of each change that is unresolved in one of its shards.
    unresolved: Vec<(Version, u64)>,
    /// For each shard, the version up to which it has seen it resolved.
    resolved: Vec<Version>,
    /// Its own last resolve, which it may read in the log before it is told that it is saved.
    own: Option<Scope>,
    /// It goes on resolving these only until somebody else does. It keeps the others whoever resolves them.
    pub ceded: Shards,
}

/// How many rows a version has, with those that are superseded.
pub async fn rows_of(view: &TableView) -> Result<u64> {
    let (totals, dead) =
        futures::try_join!(view.log_view().totals(), view.log_view().dead_count())?;
    Ok(totals.rows.saturating_sub(dead))
}

impl LiveRows {
    /// Reads all of a version's keys, and keeps those of some shards. None if they do not fit.
    pub async fn load(view: &TableView, shards: Shards, room: &Room) -> Result<Option<Self>> {
        let (log, table, expected) =
            (view.log_view(), view.table(), shards.share_of(rows_of(view).await?));
        let Some(space) = room.take(expected) else { return Ok(None) };
        let (files, in_memory) = (view.files(&Filter::ALL).await?, space.in_memory());
        if !files.iter().all(|live| table.lake().may_read(&live.file)) {
            return Ok(None);
        }
        let mut loaded = Self {
            version: view.version(),
            follower: ReadAhead::new(table.lake().logs().follow(table.id(), log.mark)),
            reading: view.clone(),
            map: compute(expected, move || Ok(RowMap::new(shards, expected, in_memory))).await?,
            space,
            rows: 0,
            first_rows: expected.max(LEAST_ROWS) / u64::from(shards.len().max(1)),
            killed: IdSet::new(),
            superseded: Vec::new(),
            unresolved: Vec::new(),
            resolved: vec![0; Shards::COUNT as usize],
            own: None,
            ceded: Shards::default(),
        };
        let (mut plans, effort) = (view.marked_plans(files), loaded.effort());
        while let Some(plan) = plans.try_next().await? {
            loaded.rows += fill(&loaded.map, effort, view, plan).await?;
        }
        let parts = shards.iter().map(|shard| loaded.map.only([shard].into_iter().collect()));
        let effort = effort.saturating_mul(loaded.first_rows);
        let settled = stream::iter(Vec::from_iter(parts))
            .map(|map| compute(effort, move || map.settle().map_err(cannot_spill)));
        settled.buffer_unordered(parallelism()).try_collect::<()>().await?;
        let changes = log.unresolved_among(&Among::Range(0..=u128::MAX, shards)).await?;
        loaded.supersede(changes).await?;
        Ok(Some(loaded))
    }

    /// Those whose keys it has.
    pub fn shards(&self) -> Shards {
        self.map.shards()
    }

    /// The version that it has come to.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The weight of its unresolved changes.
    pub fn backlog(&self) -> u64 {
        self.unresolved.iter().map(|(_, weight)| weight).sum()
    }

    /// That of one row. Whatever may wait for the disk goes to another thread.
    fn effort(&self) -> u64 {
        if self.space.in_memory().is_some() { u64::MAX } else { EFFORT_PER_ROW }
    }

    /// Moves on to this version or a later one. None if it must be loaded afresh.
    pub async fn follow(mut self, version: Version) -> Result<Option<Self>> {
        while self.version < version {
            let commits = self.follower.next().await?;
            let Some(next) = self.take_in(commits).await? else { return Ok(None) };
            self = next;
        }
        Ok(Some(self))
    }

    /// Moves on until it is past `version` and a change is unresolved, or until `deadline`.
    pub async fn await_change(
        mut self,
        version: Version,
        deadline: Instant,
    ) -> Result<Option<Self>> {
        while (self.unresolved.is_empty() || self.version <= version)
            && let Ok(commits) = timeout_at(deadline, self.follower.next()).await
        {
            let Some(next) = self.take_in(commits?).await? else { return Ok(None) };
            self = next;
        }
        Ok(Some(self))
    }

    /// Takes over the rows of other shards, once both have come to the same version.
    pub async fn absorb(self, mut other: Self) -> Result<Option<Self>> {
        let Some(mut both) = self.follow(other.version).await? else { return Ok(Some(other)) };
        while other.version < both.version {
            let mut commits = other.follower.next().await?;
            commits.retain(|commit| commit.mark.version <= both.version);
            let Some(next) = other.take_in(commits).await? else { return Ok(Some(both)) };
            other = next;
        }
        for shard in other.shards().iter() {
            both.resolved[shard as usize] = other.resolved[shard as usize];
        }
        both.unresolved = std::cmp::max_by_key(both.unresolved, other.unresolved, Vec::len);
        both.map.absorb(other.map);
        both.space.absorb(other.space);
        both.rows += other.rows;
        both.killed |= other.killed;
        both.superseded.append(&mut other.superseded);
        Ok(Some(both))
    }

    /// Moves on until something else is done.
    pub async fn follow_during(mut self, other: impl Future<Output = ()>) -> Result<Option<Self>> {
        let mut other = pin!(other);
        loop {
            let commits = tokio::select! {
                biased;
                () = &mut other => return Ok(Some(self)),
                commits = self.follower.next() => commits?,
            };
            let Some(next) = self.take_in(commits).await? else { return Ok(None) };
            self = next;
        }
    }

    /// A resolve of the version that it has come to. It learns of that, as of any resolve, by following on.
    pub fn resolve(&mut self, is_dated: bool) -> BoxFuture<'static, Result<Option<Version>>> {
        if self.unresolved.is_empty() {
            return Box::pin(async { Ok(None) });
        }
        let scope = *self.own.insert(Scope { shards: self.shards(), through: self.version });
        let rows = self.superseded.iter().map(|it| (it.row, it.version)).collect();
        let table = self.reading.table().clone();
        Box::pin(async move { table.mark_superseded(scope, rows, is_dated).await })
    }

    async fn take_in(mut self, commits: Vec<Commit>) -> Result<Option<Self>> {
        let Some(last) = commits.last().map(|commit| commit.mark.version) else {
            return Ok(Some(self));
        };
        if !commits.iter().all(|commit| is_told_by_id(&commit.change, self.reading.definition())) {
            return Ok(None);
        } else if commits.iter().any(|commit| commit.change.definition.is_some()) {
            self.reading = self.reading.table().view(Target::Version(last)).await?;
            self.reading.definition().check_writable()?;
        }
        let files = commits.iter().flat_map(|it| it.added_if(|file| file.stored_ids.is_none()));
        let (new, shards) = (Plan { files: files.collect(), ..Plan::default() }, self.shards());
        let more = new.files.iter().map(|live| live.file.rows).fold(0, u64::saturating_add);
        let (expected, table) =
            (self.rows.saturating_add(shards.share_of(more)), self.reading.table());
        let is_usable = expected / 4 <= self.first_rows * u64::from(shards.len())
            && new.files.iter().all(|live| table.lake().may_read(&live.file));
        if !is_usable || !self.space.fit(expected) {
            return Ok(None);
        }

        // A change spares the rows that come after it, so those may enter the map first.
        let filled = fill(&self.map, self.effort(), &self.reading, new);
        let (added, killed, changes) =
            futures::try_join!(filled, kills(table, &commits), changes(table, &commits))?;
        self.rows += added;
        self.killed |= killed;
        self.supersede(changes).await?;
        self.note_resolves(&commits);
        if shards.share_of(self.killed.len()) > self.rows / 8 {
            let (map, killed) = (self.map.clone(), std::mem::take(&mut self.killed));
            let sweep = move || map.retain(|id| !killed.contains(id)).map_err(cannot_spill);
            self.rows = compute(self.effort().saturating_mul(self.rows.max(1)), sweep).await?;
        }
        self.version = last;
        Ok((!self.shards().is_empty()).then_some(self))
    }

    /// Forgets what these commits have resolved, and the shards that others have taken over.
    fn note_resolves(&mut self, commits: &[Commit]) {
        let (before, mut kept) = (self.shards(), self.shards());
        for commit in commits {
            let Some(Scope { shards, through }) = commit.change.scope() else { continue };
            shards.iter().for_each(|shard| self.resolved[shard as usize] = through);
            if commit.change.scope() != self.own {
                kept = kept - (shards & self.ceded);
            }
        }
        if kept != before {
            self.map = self.map.only(kept);
            self.rows = self.rows / u64::from(before.len()) * u64::from(kept.len());
        }
        let resolved = |shard: u32| self.resolved[shard as usize];
        let oldest = kept.iter().map(resolved).min().unwrap_or(Version::MAX);
        self.superseded.retain(|it| kept.has(it.shard) && it.version > resolved(it.shard));
        self.unresolved.retain(|(version, _)| *version > oldest);
    }

    /// Takes the rows that some changes supersede out of the map, on several threads.
    async fn supersede(&mut self, changes: Vec<Unresolved>) -> Result<()> {
        let keys = |change: &Unresolved| change.keys.as_slice().len();
        self.unresolved
            .extend(changes.iter().map(|it| (it.version, backlog_weight(keys(it) as u64))));
        let (shards, effort) = (Vec::from_iter(self.shards().iter()), self.effort());
        let count = self.shards().share_of(changes.iter().map(keys).sum::<usize>() as u64) as usize;
        let least = self.space.in_memory().map_or(KEYS_PER_THREAD, |_| KEYS_PER_DISK_THREAD);
        let threads = count.div_ceil(least).clamp(1, TAKES_AT_ONCE);
        let changes = Arc::new(changes);
        let takes = shards.chunks(shards.len().div_ceil(threads).max(1)).map(|shards| {
            let (map, changes, shards) = (self.map.clone(), changes.clone(), shards.to_vec());
            compute(effort.saturating_mul((count / threads + 1) as u64), move || {
                let mut taken = Vec::new();
                for run in shards.chunk_by(|a, b| a + 1 == *b) {
                    let keys =
                        changes.iter().flat_map(|it| keys_in(it, run[0]..=run[run.len() - 1]));
                    taken.append(&mut map.take(keys).map_err(cannot_spill)?);
                }
                Ok(taken)
            })
        });
        for taken in try_join_all(Vec::from_iter(takes)).await?.into_iter().flatten() {
            self.rows = self.rows.saturating_sub(1);
            if !self.killed.remove(taken.row) {
                self.superseded.push(taken);
            }
        }
        Ok(())
    }
}

/// A change's keys in a range of shards.
fn keys_in(change: &Unresolved, shards: RangeInclusive<u32>) -> impl Iterator<Item = Superseding> {
    let (all, Unresolved { version, below, .. }) = (change.keys.as_slice(), change);
    let start = all.partition_point(|hash| Shards::of(*hash) < *shards.start());
    let end = all.partition_point(|hash| Shards::of(*hash) <= *shards.end());
    all[start..end].iter().map(|&hash| Superseding { hash, below: *below, version: *version })
}

/// The rows that some commits kill, other than by resolving.
async fn kills(table: &Table, commits: &[Commit]) -> Result<IdSet> {
    let mut killed = IdSet::new();
    let others = commits.iter().filter(|commit| commit.change.operation != Operation::Resolve);
    for kill in Vec::from_iter(others.filter_map(|commit| commit.change.kill.as_ref())) {
        killed |= fetch(table.lake().logs().objects(), table.id(), kill).await?;
    }
    Ok(killed)
}

/// The changes by key among some commits.
async fn changes(table: &Table, commits: &[Commit]) -> Result<Vec<Unresolved>> {
    let changes = commits.iter().filter_map(|commit| {
        let keys =
            fetch(table.lake().logs().objects(), table.id(), &commit.change.by_key.as_ref()?.keys);
        let (version, below, bounds) = (commit.mark.version, commit.first_row, Bounds::default());
        Some(async move { Ok(Unresolved { version, below, keys: keys.await?.clone(), bounds }) })
    });
    stream::iter(Vec::from_iter(changes)).buffered(SETS_AT_ONCE).try_collect().await
}

/// Whether a change's new files and its `kill` say all that it does to the rows and their keys.
fn is_told_by_id(change: &Change, before: &Definition) -> bool {
    let stores_ids = || change.add.iter().map(|file| file.stored_ids.is_some());
    let key = |definition: &Definition| {
        let fields = definition.fields.iter().filter(|field| definition.key.contains(&field.id));
        (definition.key.clone(), Vec::from_iter(fields.map(|field| field.kind.clone())))
    };
    change.definition.as_deref().is_none_or(|after| key(after) == key(before))
        && match change.operation {
            Operation::Compact => stores_ids().all(|it| it),
            Operation::Restore(_) => false,
            _ => change.remove.is_empty() && change.retire.is_none() && stores_ids().all(|it| !it),
        }
}

/// Adds a plan's rows to a map, and says how many of them were of its shards.
async fn fill(
    map: &RowMap,
    effort: u64,
    view: &TableView,
    Plan { files, dead, .. }: Plan,
) -> Result<u64> {
    let shape = view.shape();
    let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
    let batches = view.read_small_first(Reader::new(shape, &columns, None)?, files, dead);
    // A stream's files are tiny, so many go to a thread together.
    let chunks = stream::try_unfold(batches.fuse(), |mut batches| async move {
        let (mut chunk, mut rows) = (Vec::new(), 0);
        while rows < CHUNK_ROWS
            && let Some((_, batch)) = batches.try_next().await?
        {
            rows += batch.num_rows();
            chunk.push(batch);
        }
        Result::<_>::Ok((rows > 0).then_some(((chunk, rows), batches)))
    });
    let added = chunks.boxed().map_ok(|(chunk, rows)| {
        let (map, shape) = (map.clone(), shape.clone());
        compute(effort.saturating_mul(rows as u64), move || {
            let mut all = Vec::with_capacity(rows);
            for batch in &chunk {
                all.extend(key_hashes(&shape, batch)?.into_iter().zip(row_ids(batch)));
            }
            map.insert(all).map_err(cannot_spill)
        })
    });
    added.try_buffer_unordered(CHUNKS_AT_ONCE).try_fold(0, async |all, rows| Ok(all + rows)).await
}
