//! Resolving a stream from memory.
//!
//! The key index names files, so each compaction makes work for it, and a resolve of half a million
//! keys reads nearly all of it. Row ids outlast compaction. So a maintainer that has the memory reads
//! every key once, and then follows the log as a subscriber does: a resolve reads only the new rows.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{
    DatedRow, Definition, Operation, Plan, Result, Table, TableView, Target, Version,
};
use ledgerline_data::memory::Allowance;
use ledgerline_data::{ROW_ID_COLUMN, Reader, compute, key_hashes, row_ids};
use ledgerline_format::{Among, Bounds, Change, Commit, Filter, IdSet, Unresolved, backlog_weight};
use ledgerline_keys::RowMap;
use ledgerline_log::Follower;
use ledgerline_manifest::fetch;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// A permit of [`Room`] stands for so many rows.
const ROWS_PER_PERMIT: u64 = 1 << 16;
const CHUNK_ROWS: usize = 32 << 10;
const CHUNKS_AT_ONCE: usize = 32;
const TAKES_AT_ONCE: usize = 8;
const SETS_AT_ONCE: usize = 32;
/// Putting a row in the map takes as long as decoding so many bytes.
const EFFORT_PER_ROW: u64 = 64;

/// The quarter of its process's memory that a maintainer may fill with rows' keys.
#[derive(Clone, Debug)]
pub struct Room(Arc<Semaphore>);

impl Default for Room {
    fn default() -> Self {
        let rows = Allowance::now().limit() / 4 / RowMap::BYTES_PER_ROW;
        Self(Arc::new(Semaphore::new((rows / ROWS_PER_PERMIT).min(u32::MAX.into()) as usize)))
    }
}

impl Room {
    fn take(&self, rows: u64) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(rows.div_ceil(ROWS_PER_PERMIT).try_into().ok()?).ok()
    }

    /// Whether so many rows would leave most of what is free to the heavier streams.
    pub fn can_spare(&self, rows: u64) -> bool {
        rows.div_ceil(ROWS_PER_PERMIT) <= self.0.available_permits() as u64 / 4
    }
}

/// The rows of one version by their keys, and those that it has superseded.
///
/// Its live rows are exactly those in `map` that are not in `killed`. Each step takes it by value,
/// so one that fails or is cut short leaves none behind.
#[derive(Debug)]
pub struct LiveRows {
    version: Version,
    follower: Follower,
    /// Any version with the latest definition, to read files by.
    reading: TableView,
    map: Arc<RowMap>,
    /// How many rows the map holds, and how many it was made for.
    rows: u64,
    first_rows: u64,
    /// Rows that others have killed by id. The log does not give their keys.
    killed: IdSet,
    /// The rows that have left the map, and that no resolve has marked yet.
    superseded: Vec<DatedRow>,
    /// The version and the weight of each unresolved change.
    unresolved: Vec<(Version, u64)>,
    room: OwnedSemaphorePermit,
}

impl LiveRows {
    /// Reads all of a version's keys. None if they do not fit.
    pub async fn load(view: &TableView, room: &Room) -> Result<Option<Self>> {
        let (log, table) = (view.log_view(), view.table());
        let (totals, dead) = futures::try_join!(log.totals(), log.dead_count())?;
        let rows = totals.rows.saturating_sub(dead);
        let Some(room) = room.take(rows) else { return Ok(None) };
        let plan = view.plan_marked(&Filter::ALL).await?;
        if !plan.files.iter().all(|live| table.lake().may_read(&live.file)) {
            return Ok(None);
        }
        let map = compute(rows, move || Ok(Arc::new(RowMap::new(rows)))).await?;
        let ((), changes) = futures::try_join!(fill(&map, view, plan), log.unresolved())?;
        let (version, follower) =
            (view.version(), table.lake().logs().follow(table.id(), log.mark));
        let (reading, first_rows, (killed, superseded, unresolved)) =
            (view.clone(), rows, Default::default());
        let mut loaded = Self {
            version,
            follower,
            reading,
            map,
            rows,
            first_rows,
            killed,
            superseded,
            unresolved,
            room,
        };
        loaded.supersede(changes).await?;
        Ok(Some(loaded))
    }

    /// The weight of its unresolved changes.
    pub fn backlog(&self) -> u64 {
        self.unresolved.iter().map(|(_, weight)| weight).sum()
    }

    /// Moves on to this version or a later one. None if it must be loaded afresh.
    pub async fn follow(mut self, version: Version, room: &Room) -> Result<Option<Self>> {
        while self.version < version {
            let commits = self.follower.next().await?;
            let Some(next) = self.take_in(commits, room).await? else { return Ok(None) };
            self = next;
        }
        Ok(Some(self))
    }

    /// Moves on until a change is unresolved, or until `deadline`.
    pub async fn await_change(mut self, deadline: Instant, room: &Room) -> Result<Option<Self>> {
        while self.unresolved.is_empty()
            && let Ok(commits) = timeout_at(deadline, self.follower.next()).await
        {
            let Some(next) = self.take_in(commits?, room).await? else { return Ok(None) };
            self = next;
        }
        Ok(Some(self))
    }

    /// Resolves the version that it has come to. It learns of that, as of any resolve, by following on.
    pub async fn resolve(&mut self, is_dated: bool) -> Result<Option<Version>> {
        if self.unresolved.is_empty() {
            return Ok(None);
        }
        self.reading.table().mark_superseded(self.version, self.superseded.clone(), is_dated).await
    }

    async fn take_in(mut self, commits: Vec<Commit>, room: &Room) -> Result<Option<Self>> {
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
        let new = Plan { files: files.collect(), ..Plan::default() };
        self.rows =
            new.files.iter().map(|live| live.file.rows).fold(self.rows, u64::saturating_add);
        let lacking = self.rows.saturating_sub(self.room.num_permits() as u64 * ROWS_PER_PERMIT);
        let is_usable = self.rows / 4 <= self.first_rows.max(ROWS_PER_PERMIT)
            && new.files.iter().all(|live| self.reading.table().lake().may_read(&live.file));
        let Some(more) = room.take(lacking).filter(|_| is_usable) else { return Ok(None) };
        self.room.merge(more);

        // A change spares the rows that come after it, so those may enter the map first.
        let ((), killed, changes) = futures::try_join!(
            fill(&self.map, &self.reading, new),
            kills(self.reading.table(), &commits),
            changes(self.reading.table(), &commits)
        )?;
        self.killed |= killed;
        self.supersede(changes).await?;
        if let Some(resolved) = commits.iter().filter_map(Commit::resolves).max() {
            self.superseded.retain(|(_, version)| *version > resolved);
            self.unresolved.retain(|(version, _)| *version > resolved);
        }
        if self.killed.len() > self.rows / 8 {
            let (map, killed) = (self.map.clone(), std::mem::take(&mut self.killed));
            let sweep = move || Ok(map.retain(|id| !killed.contains(id)));
            self.rows = compute(self.rows * EFFORT_PER_ROW, sweep).await?;
        }
        self.version = last;
        Ok(Some(self))
    }

    /// Takes the rows that some changes supersede out of the map, on several cores.
    async fn supersede(&mut self, changes: Vec<Unresolved>) -> Result<()> {
        let keys = |change: &Unresolved| change.keys.as_slice().len();
        self.unresolved
            .extend(changes.iter().map(|it| (it.version, backlog_weight(keys(it) as u64))));
        let (count, changes) = (changes.iter().map(keys).sum::<usize>(), Arc::new(changes));
        let shares = count.div_ceil(CHUNK_ROWS).clamp(1, TAKES_AT_ONCE);
        let takes = Among::slices(shares as u64).map(|share| {
            let (map, changes) = (self.map.clone(), changes.clone());
            compute((count / shares) as u64 * EFFORT_PER_ROW, move || {
                let taken = changes.iter().flat_map(|change| {
                    let rows = map.take(share.select(&change.keys).as_slice(), change.below);
                    rows.into_iter().map(|id| (id, change.version))
                });
                Ok(Vec::from_iter(taken))
            })
        });
        for row in try_join_all(Vec::from_iter(takes)).await?.into_iter().flatten() {
            self.rows -= 1;
            if !self.killed.remove(row.0) {
                self.superseded.push(row);
            }
        }
        Ok(())
    }
}

/// The rows that some commits kill, other than by resolving.
async fn kills(table: &Table, commits: &[Commit]) -> Result<IdSet> {
    let mut killed = IdSet::new();
    let others = commits.iter().filter(|commit| commit.change.resolves.is_none());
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

/// Adds a plan's rows to a map.
async fn fill(map: &Arc<RowMap>, view: &TableView, Plan { files, dead, .. }: Plan) -> Result<()> {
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
        compute(rows as u64 * EFFORT_PER_ROW, move || {
            let mut all = Vec::with_capacity(rows);
            for batch in &chunk {
                all.extend(key_hashes(&shape, batch)?.into_iter().zip(row_ids(batch)));
            }
            map.insert(all);
            Ok(())
        })
    });
    added.try_buffer_unordered(CHUNKS_AT_ONCE).try_collect().await
}
