//! Upserts and deletes by key.
//!
//! While a draft has not read its table, they only note their keys, and it commits as a change by
//! key. Once it reads, they find their old rows and kill them by id, as other writes do.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline_data::{Batches, KeyCollector, Keys, key_hashes, memory, slices};
use ledgerline_format::{DataFile, IdSet, LeftOut, Premise};

use super::omissions::{Missing, Omissions};
use super::partial::Given;
use super::{CHUNK_BYTES, Draft, steps};
use crate::grown::Grown;
use crate::stage::Stager;
use crate::{Operation, Plan, Result, Rows, Staged, Version, invalid};

/// What the rows of a change by key mean.
#[derive(Clone, Copy, Debug)]
pub enum Keyed<'a> {
    Upsert,
    Delete,
    /// Either, as this column says.
    Apply {
        deleted: Option<&'a str>,
    },
}

/// The keys of one write, and the files of its new rows.
#[derive(Clone, Debug)]
pub(super) struct Written {
    pub keys: Arc<Keys>,
    pub files: Vec<DataFile>,
    /// The revision by whose column names the keys were given.
    pub revision: u32,
    /// Empty if what its rows leave out is to be null.
    pub omissions: Arc<Omissions>,
}

impl Written {
    pub fn deletes_none(&self) -> bool {
        self.files.iter().map(|file| file.rows).sum::<u64>() == self.keys.hashes().len() as u64
    }
}

/// A change by key whose rows are uploaded. Each chunk comes after those before it.
#[derive(Clone, Debug)]
pub(crate) struct KeyedWrite {
    pub(super) operation: Operation,
    pub(super) chunks: Vec<Written>,
    /// Present if it went by columns that are not saved yet, until a draft has taken it in.
    pub(super) grown: Option<Grown>,
    pub(super) premise: Premise,
}

impl KeyedWrite {
    pub(super) fn left_out(&self) -> Option<LeftOut> {
        self.chunks.iter().filter_map(|chunk| chunk.omissions.left_out()).reduce(LeftOut::union)
    }
}

impl Keyed<'_> {
    /// Uploads the rows. It needs no draft, so whatever makes them may use the draft meanwhile.
    pub(crate) async fn stage(self, stager: Stager, rows: Rows) -> Result<KeyedWrite> {
        let (stager, mut rows) = match self {
            Self::Upsert => stager.merging(rows, None).await?,
            Self::Delete => (stager, rows),
            Self::Apply { deleted } => stager.merging(rows, deleted).await?,
        };
        let (grown, premise) = (stager.grown.clone(), stager.premise.clone());
        let (operation, chunks) = match self {
            Self::Upsert => (Operation::Upsert, vec![upserts(stager, rows).await?]),
            Self::Delete => (Operation::Delete, vec![deletes(stager, rows).await?]),
            Self::Apply { deleted } => {
                let mut chunks = Vec::new();
                loop {
                    let (chunk, is_last) = next_chunk(&mut rows.batches).await?;
                    chunks.extend(applied(stager.clone(), &chunk, deleted, rows.missing).await?);
                    memory::check_keys(count(chunks.iter().map(|it| &it.keys)))?;
                    if is_last {
                        break (Operation::Merge, chunks);
                    }
                }
            }
        };
        Ok(KeyedWrite { operation, chunks, grown, premise: premise.lock().clone() })
    }
}

impl Draft {
    /// It asks for `since` once it has all the rows.
    pub async fn change_by_key(
        &mut self,
        how: Keyed<'_>,
        rows: Rows,
        since: impl FnOnce() -> Option<Version>,
    ) -> Result<()> {
        let written = how.stage(self.stager().await?, rows).await?;
        self.add_by_key(written, since()).await
    }

    /// Takes in a change by key whose rows are uploaded: all of it, or after an error none.
    pub(crate) async fn add_by_key(
        &mut self,
        mut change: KeyedWrite,
        since: Option<Version>,
    ) -> Result<()> {
        if let Some(version) = since {
            self.check_exists(version).await?;
        }
        memory::check_keys(count(
            change.chunks.iter().map(|it| &it.keys).chain(&self.conditions.keys),
        ))?;
        let premise = std::mem::take(&mut change.premise);
        if change.chunks.len() == 1 && self.effect.grown.is_none() && change.grown.is_none() {
            self.replace(change).await?;
        } else {
            let mut draft = self.clone();
            Box::pin(draft.adopt_by_key(&mut change)).await?;
            draft.replace(change).await?;
            *self = draft;
        }
        self.conditions.premise.extend(premise);
        self.conditions.hold_since(since);
        Ok(())
    }

    /// Nothing has changed since a version that is yet to come, so it would check nothing.
    async fn check_exists(&self, version: Version) -> Result<()> {
        let seen = self.table.lake.logs().log(self.table.id).recent(Duration::MAX).await?;
        if version <= seen.state.table.mark.version || version <= self.table.version().await? {
            return Ok(());
        }
        Err(invalid(format!("{:?} has no version {version} yet", self.table.name())))
    }

    /// Takes away the rows that have these keys so far, and adds the new ones.
    async fn replace(&mut self, mut write: KeyedWrite) -> Result<()> {
        // Each chunk must see the values and the deletes of those before it.
        for chunk in std::mem::take(&mut write.chunks) {
            let keys = chunk.keys.clone();
            let made =
                self.replace_chunk(KeyedWrite { chunks: vec![chunk], ..write.clone() }).await;
            // The error tells its caller that a key has no row, or several.
            if let Err(crate::Error::InvalidInput(_)) = &made {
                Box::pin(self.peek()).await?.note_read(keys.filter());
            }
            made?;
        }
        Ok(())
    }

    /// Whether a write that failed has made a serializable read, of no version that it is bound to.
    pub fn has_unbound_reads(&self) -> bool {
        !self.has_read() && self.conditions.has_reads()
    }

    async fn replace_chunk(&mut self, write: KeyedWrite) -> Result<()> {
        if self.base.is_some() {
            return self.replace_read(Box::pin(self.fill(write)).await?).await;
        }
        let lacks_required = write.chunks.iter().any(|chunk| chunk.omissions.lacks_required);
        // A transaction must learn now, and not as it commits, that a required value is not to be had.
        let laid = match lacks_required && self.cut.is_some() {
            true => Box::pin(self.fill_required(&write)).await?,
            false => write.clone(),
        };
        self.replace_unread(laid).await?;
        self.partial.must_fill |= lacks_required;
        self.partial.given.push(Given::ByKey(write));
        Ok(())
    }

    /// Its own earlier rows may have yet to get the struct that holds a required value.
    async fn fill_required(&self, write: &KeyedWrite) -> Result<KeyedWrite> {
        match self.fill(write.clone()).await {
            Err(crate::Error::InvalidInput(_)) if self.left_out().is_some() => {
                let mut filled = self.clone();
                filled.refill(self.ground().await?).await?;
                filled.fill(write.clone()).await
            }
            outcome => outcome,
        }
    }

    async fn replace_read(&mut self, write: KeyedWrite) -> Result<()> {
        for Written { keys, files, .. } in write.chunks {
            let removals = super::rows::with_keys(&self.view().await?, &keys, |_| true).await?;
            self.kill_keys(&keys, removals);
            self.conditions.keys.push(keys);
            self.record(write.operation, files);
        }
        Ok(())
    }

    pub(super) async fn replace_unread(&mut self, write: KeyedWrite) -> Result<()> {
        let earlier = self.effect.overlay.added.last().map_or(0, |live| *live.row_range().end());
        let newest = self.effect.overlay.added.iter().map(|live| live.file.revision).max();
        for Written { keys, files, revision, omissions } in write.chunks {
            let own = self.own_rows_with(&keys).await?;
            // No committer sees the values of the draft's own rows that this write replaces.
            let is_stale = files.iter().any(|file| Some(file.revision) < newest);
            self.partial.must_fill |= own.min().is_some_and(|row| row <= earlier)
                && omissions.left_out().is_some_and(|it| is_stale || !it.fields.is_empty());
            Arc::make_mut(&mut self.effect.overlay).killed |= own;
            self.effect.unread.push((keys.clone(), revision));
            self.conditions.keys.push(keys);
            self.record(write.operation, files);
        }
        Ok(())
    }

    /// A change by key supersedes no row of its own commit, so the draft must drop those itself.
    async fn own_rows_with(&self, keys: &Arc<Keys>) -> Result<IdSet> {
        let mut files = self.effect.overlay.added.clone();
        // Workers that share out the keys stage files whose bounds all overlap.
        let shares_a_key = |earlier: &Arc<Keys>| {
            earlier.hashes().iter().merge(keys.hashes()).tuple_windows().any(|(a, b)| a == b)
        };
        let repeats = self.conditions.keys.iter().any(shares_a_key);
        files.retain(|it| (repeats || !it.file.amends) && keys.filter().may_match(&it.file.bounds));
        if files.is_empty() {
            return Ok(IdSet::new());
        }
        let plan = Plan { files, ..Plan::default() };
        let found = self.peek().await?.scan_keys(keys, plan).await?;
        Ok(found.into_iter().map(|(_, id)| id).collect())
    }
}

fn count<'a>(keys: impl Iterator<Item = &'a Arc<Keys>>) -> u64 {
    keys.map(|it| it.hashes().len() as u64).sum()
}

/// The rows go straight to their files, and only their keys' hashes stay in memory.
async fn upserts(stager: Stager, rows: Rows) -> Result<Written> {
    let mut collector = KeyCollector::new(&stager.shape)?;
    let (staged, omissions) =
        stager.stage_by_key(rows, |shape, batch| collector.add(shape, batch)).await?;
    let revision = collector.revision();
    Ok(Written { keys: Arc::new(collector.finish()?), files: staged.files, revision, omissions })
}

async fn deletes(mut stager: Stager, Rows { mut batches, .. }: Rows) -> Result<Written> {
    let mut collector = KeyCollector::new(&stager.shape)?;
    while let Some(batch) = batches.try_next().await? {
        for slice in slices(&batch) {
            let keys = stager.keys_of(&slice).await?;
            collector.add(&stager.shape, &keys)?;
        }
    }
    let (revision, omissions) = (collector.revision(), Arc::default());
    Ok(Written { keys: Arc::new(collector.distinct()), files: Vec::new(), revision, omissions })
}

/// Writes those rows of an `apply` that have an effect, in steps that have each key once.
async fn applied(
    mut stager: Stager,
    chunk: &[RecordBatch],
    deleted: Option<&str>,
    missing: Missing,
) -> Result<Vec<Written>> {
    let (mut batches, mut keys, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    // A table with no key is refused before its keys are sought.
    KeyCollector::new(&stager.shape)?;
    for batch in chunk {
        let (batch, is_deleted) = split_deleted(batch, deleted)?;
        let its_keys = stager.keys_of(&batch).await?;
        rows.extend(key_hashes(&stager.shape, &its_keys)?.into_iter().zip(is_deleted));
        keys.push((stager.shape.clone(), its_keys));
        batches.push(batch);
    }
    let mut written = Vec::new();
    for step in steps::plan(&stager.shape, &batches, &rows, missing) {
        let (mut collector, mut kept) = (KeyCollector::new(&stager.shape)?, Vec::new());
        let mut marks = rows.iter().zip(0..);
        for (batch, (shape, keys)) in batches.iter().zip(&keys) {
            let (is_in, is_kept): (Vec<_>, Vec<_>) = (marks.by_ref().take(batch.num_rows()))
                .map(|((_, gone), at)| (step.contains(at), step.contains(at) && !gone))
                .unzip();
            if !is_in.contains(&true) {
                continue;
            }
            collector.add(shape, &filter_record_batch(keys, &is_in.into()).map_err(invalid)?)?;
            kept.push(filter_record_batch(batch, &is_kept.into()).map_err(invalid)?);
        }
        kept.retain(|batch| batch.num_rows() > 0);
        let (Staged { files, .. }, omissions) =
            stager.clone().stage_by_key(Rows::from(kept).missing(missing), |_, _| Ok(())).await?;
        let revision = collector.revision();
        written.push(Written { keys: Arc::new(collector.distinct()), files, revision, omissions });
    }
    Ok(written)
}

/// The next batches, and whether they are the last.
pub(super) async fn next_chunk(batches: &mut Batches) -> Result<(Vec<RecordBatch>, bool)> {
    let (mut chunk, mut bytes) = (Vec::new(), 0);
    while bytes < CHUNK_BYTES {
        let Some(batch) = batches.try_next().await? else { return Ok((chunk, true)) };
        bytes += batch.get_array_memory_size();
        chunk.extend(slices(&batch));
    }
    Ok((chunk, false))
}

/// A batch without the column that marks deletes, and which rows it marks.
fn split_deleted(batch: &RecordBatch, column: Option<&str>) -> Result<(RecordBatch, Vec<bool>)> {
    let mut batch = batch.clone();
    let Some(name) = column else {
        let rows = batch.num_rows();
        return Ok((batch, vec![false; rows]));
    };
    let missing = |_| invalid(format!("the column {name:?}, which marks deletes, is missing"));
    let marks = batch.remove_column(batch.schema_ref().index_of(name).map_err(missing)?);
    let marks = marks.as_boolean_opt().and_then(|marks| marks.iter().collect());
    let unclear = || invalid(format!("the column {name:?} must be true or false in every row"));
    Ok((batch, marks.ok_or_else(unclear)?))
}
