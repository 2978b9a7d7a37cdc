//! Resolving a heavy stream from memory.
//!
//! The key index names files, so each compaction makes work for it, and a resolve of half a million
//! keys reads nearly all of it. Row ids outlast compaction. So a maintainer that has the memory reads
//! every key once, and then follows the log: a resolve reads only the rows that are new.

use std::pin::pin;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Definition, Operation, Plan, Result, TableView, Version, set_of};
use ledgerline_data::memory::Allowance;
use ledgerline_data::{ROW_ID_COLUMN, Reader, Superseded, compute, key_hashes, row_ids};
use ledgerline_format::{Change, Filter, IdSet, RowId};
use ledgerline_keys::RowMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A permit of [`Room`] stands for so many rows.
const ROWS_PER_PERMIT: u64 = 1 << 16;
const CHUNK_ROWS: usize = 32 << 10;
const CHUNKS_AT_ONCE: usize = 32;
const TAKES_AT_ONCE: usize = 8;
/// Putting a row in the map takes as long as decoding so many bytes.
const EFFORT_PER_ROW: u64 = 64;

/// The quarter of its process's memory that a maintainer may fill with rows' keys.
#[derive(Debug)]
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
}

/// The rows of one version that are not marked dead, by their keys.
///
/// Those are exactly the rows in `map` that are not in `killed`, once its own last resolve is
/// counted. Each step takes it by value, so one that fails or is cut short leaves none behind.
#[derive(Debug)]
pub struct LiveRows {
    version: Version,
    definition: Arc<Definition>,
    map: Arc<RowMap>,
    /// How many rows the map holds, and how many it was made for.
    rows: u64,
    first_rows: u64,
    /// Rows that others have killed by id. The log does not give their keys.
    killed: IdSet,
    /// Its own last resolve, whose rows have left the map already.
    resolved: Option<Version>,
    room: OwnedSemaphorePermit,
}

impl LiveRows {
    /// Reads all of a version's keys. None if they do not fit.
    pub async fn load(view: &TableView, room: &Room) -> Result<Option<Self>> {
        let plan = view.plan_marked(&Filter::ALL).await?;
        let rows = rows_in(&plan).saturating_sub(plan.dead.len());
        let may_read = plan.files.iter().all(|live| view.table().lake().may_read(&live.file));
        let Some(room) = room.take(rows).filter(|_| may_read) else { return Ok(None) };
        let map = compute(rows, move || Ok(Arc::new(RowMap::new(rows)))).await?;
        fill(&map, view, plan).await?;
        let (version, definition) = (view.version(), view.definition().clone());
        let (first_rows, killed, resolved) = (rows, IdSet::new(), None);
        Ok(Some(Self { version, definition, map, rows, first_rows, killed, resolved, room }))
    }

    /// Moves on to a later version. None if it must be loaded afresh.
    pub async fn follow(mut self, view: &TableView, room: &Room) -> Result<Option<Self>> {
        if view.version() < self.resolved.unwrap_or_default().max(self.version) {
            return Ok(None);
        }
        let (mut new, mut kills) = (Plan::default(), Vec::new());
        let mut batches = pin!(view.log_view().commits_after(self.version).await?);
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                if !is_told_by_id(&commit.change, &self.definition) {
                    return Ok(None);
                }
                new.files.extend(commit.added_if(|file| file.stored_ids.is_none()));
                let is_own = Some(commit.mark.version) == self.resolved;
                kills.extend(commit.change.kill.clone().filter(|_| !is_own));
            }
        }
        let (table, objects) = (view.table(), view.table().lake().logs().objects());
        self.rows = self.rows.saturating_add(rows_in(&new));
        let lacking = self.rows.saturating_sub(self.room.num_permits() as u64 * ROWS_PER_PERMIT);
        let is_usable = self.rows / 4 <= self.first_rows.max(ROWS_PER_PERMIT)
            && new.files.iter().all(|live| table.lake().may_read(&live.file));
        let Some(more) = room.take(lacking).filter(|_| is_usable) else { return Ok(None) };
        self.room.merge(more);

        let note_kills = async {
            for kill in &kills {
                self.killed |= ledgerline_manifest::fetch(objects, table.id(), kill).await?;
            }
            Ok(())
        };
        futures::try_join!(fill(&self.map, view, new), note_kills)?;
        if self.killed.len() > self.rows / 8 {
            let (map, killed) = (self.map.clone(), std::mem::take(&mut self.killed));
            let sweep = move || Ok(map.retain(|id| !killed.contains(id)));
            self.rows = compute(self.rows * EFFORT_PER_ROW, sweep).await?;
        }
        self.version = view.version();
        Ok(Some(self))
    }

    /// Resolves the view that it has been brought to. Gives itself back unless that fails.
    pub async fn resolve(mut self, view: &TableView) -> Result<(Self, Option<Version>)> {
        let Some(superseded) = view.superseded().await?.cloned() else { return Ok((self, None)) };
        let (ids, taken) = take(&self.map, superseded).await?;
        self.resolved = view.mark_superseded(&ids - &self.killed).await?;
        if self.resolved.is_some() {
            self.rows -= ids.len();
            self.killed -= ids;
        } else {
            let map = self.map.clone();
            let put_back = move || {
                map.insert(taken.into_iter().flatten());
                Ok(())
            };
            compute(view.backlog_bytes(), put_back).await?;
        }
        let resolved = self.resolved;
        Ok((self, resolved))
    }
}

/// Takes the superseded rows out of a map, on several cores. Gives their ids, and what would put them back.
async fn take(
    map: &Arc<RowMap>,
    superseded: Arc<Superseded>,
) -> Result<(IdSet, Vec<Vec<(u128, RowId)>>)> {
    let count = superseded.keys().hashes().len();
    let share = count.div_ceil(TAKES_AT_ONCE).max(CHUNK_ROWS);
    let takes = (0..count).step_by(share).map(|start| {
        let (map, superseded) = (map.clone(), superseded.clone());
        compute(share.min(count) as u64 * EFFORT_PER_ROW, move || {
            let taken = map.take(&Vec::from_iter(superseded.each().skip(start).take(share)));
            Ok((set_of(taken.iter().map(|(_, id)| *id).collect()), taken))
        })
    });
    let (ids, taken): (Vec<_>, _) = try_join_all(Vec::from_iter(takes)).await?.into_iter().unzip();
    let unite = move || Ok(ids.into_iter().fold(IdSet::new(), |all, ids| all | ids));
    Ok((compute(size_of::<RowId>() as u64 * count as u64, unite).await?, taken))
}

fn rows_in(plan: &Plan) -> u64 {
    plan.files.iter().map(|live| live.file.rows).fold(0, u64::saturating_add)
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
