//! The changes of a run of commits that read nothing, some of them changes by key.
//!
//! None of them says which rows it replaced. Looking for each one's would read the table once for
//! each, so the rows of all their keys are read together, and the run is then played over those.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::interleave_record_batch;
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, Keys, Reader, key_hashes};
use ledgerline_format::{Bounds, Commit, Filter, KeyHashes};

use super::label::Upserts;
use super::{Changes, Updated, whole};
use crate::{Operation, Result, TableView, invalid};

/// How many bounds stand for the run's keys when files are skipped.
const MOST_BOUNDS: usize = 128;

/// Where a row is among the batches that were read.
type Place = (usize, usize);

/// The rows that one commit takes away, and their keys.
type Taken = (Option<RecordBatch>, HashSet<u128>);

/// The rows with the run's keys, and which of them are live so far.
#[derive(Default)]
struct Rows {
    batches: Vec<RecordBatch>,
    live: HashMap<u128, Vec<Place>>,
}

impl Rows {
    fn add(&mut self, batch: RecordBatch, hashes: Vec<u128>) {
        for (row, hash) in hashes.into_iter().enumerate() {
            self.live.entry(hash).or_default().push((self.batches.len(), row));
        }
        self.batches.push(batch);
    }

    /// Takes out the live rows of these keys, and says which keys had any.
    fn take(&mut self, keys: &[u128]) -> Result<Taken> {
        let found = Vec::from_iter(keys.iter().filter_map(|key| self.live.remove_entry(key)));
        let places = || found.iter().flat_map(|(_, places)| places);
        // Only the batches that are needed, since the work grows with their number.
        let used = Vec::from_iter(BTreeSet::from_iter(places().map(|(batch, _)| *batch)));
        let batches = Vec::from_iter(used.iter().map(|at| &self.batches[*at]));
        let places = places().map(|(batch, row)| (used.partition_point(|at| at < batch), *row));
        let places = Vec::from_iter(places);
        let rows = (!places.is_empty()).then(|| interleave_record_batch(&batches, &places));
        Ok((rows.transpose().map_err(invalid)?, found.iter().map(|(key, _)| *key).collect()))
    }
}

impl Changes {
    pub(super) async fn of_changes_by_key(self, run: Vec<Commit>) -> Result<Batches> {
        let keys = try_join_all(Vec::from_iter(run.iter().map(|it| self.keys_of(it)))).await?;
        let run = Vec::from_iter(run.iter().zip(&keys));
        if self.old_rows { self.with_replaced(&run).await } else { self.with_deleted(&run).await }
    }

    async fn with_replaced(self, run: &[(&Commit, &KeyHashes)]) -> Result<Batches> {
        let before = self.view(run[0].0.mark.version - 1).await?;
        let reader = whole(&self.as_shown(before.definition()))?;
        let wanted = Vec::from_iter(run.iter().map(|(_, keys)| keys.as_slice().to_vec()));
        let played = self.play(&before, reader.clone(), run, &wanted).await?;
        let (mut old_rows, mut labels) = (Vec::new(), Vec::new());
        for ((commit, _), (gone, updated)) in run.iter().zip(played) {
            let (mark, updated) = (commit.mark, Updated::Keys(Arc::new(updated)));
            old_rows.push(gone.map(|gone| self.label(gone, mark, &updated, true)).transpose()?);
            labels.push((mark, updated));
        }
        let this = self.clone();
        let label = move |at: usize, batch| this.label(batch, labels[at].0, &labels[at].1, false);
        Ok(self.in_order(reader, run, old_rows, label))
    }

    async fn with_deleted(self, run: &[(&Commit, &KeyHashes)]) -> Result<Batches> {
        let (deleted, mut old_rows) = (self.deleted_keys(run).await?, Vec::new());
        // The log has only the hashes of those keys.
        if deleted.iter().any(|keys| !keys.is_empty()) {
            let before = self.view(run[0].0.mark.version - 1).await?;
            let played = self.play(&before, self.key_reader()?, run, &deleted).await?;
            for ((commit, _), (gone, _)) in run.iter().zip(played) {
                old_rows.push(gone.map(|keys| self.label_deleted(&keys, commit.mark)).transpose()?);
            }
        }
        let labels = run.iter().map(|(commit, keys)| (commit.mark, Upserts::new((*keys).clone())));
        let (this, mut labels) = (self.clone(), Vec::from_iter(labels));
        let label = move |at: usize, batch| {
            let (mark, upserts) = &mut labels[at];
            this.label_upserts(batch, *mark, upserts)
        };
        Ok(self.in_order(self.reader_after(run[0].0).await?, run, old_rows, label))
    }

    /// For each commit, the rows of its `wanted` keys that it takes away, and which of those keys it
    /// gives a new row.
    async fn play(
        &self,
        before: &TableView,
        reader: Reader,
        run: &[(&Commit, &KeyHashes)],
        wanted: &[Vec<u128>],
    ) -> Result<Vec<Taken>> {
        let all = KeyHashes::from_iter(wanted.iter().flatten().copied());
        let bounds = Vec::from_iter(run.iter().flat_map(|(it, _)| it.change.taken.iter().cloned()));
        let filter = Filter::within(&Bounds::at_most(MOST_BOUNDS, &bounds));
        let keys = Arc::new(Keys::new(all.as_slice().to_vec(), filter));

        let reader = reader.with_keys(keys.clone());
        let new = self.read(reader.clone(), run.iter().flat_map(|(it, _)| it.added()).collect());
        let before = before.narrowed(keys.hashes(), keys.filter()).await?;
        let plan = before.plan(keys.filter()).await?;
        let (old, new): (Vec<_>, Vec<_>) =
            futures::try_join!(before.read(reader, plan).try_collect(), new.try_collect())?;

        let (mut rows, mut new) = (Rows::default(), new.into_iter().peekable());
        for batch in old {
            rows.add(batch.clone(), key_hashes(&self.shape, &batch)?);
        }
        let mut played = Vec::new();
        for ((commit, keys), wanted) in run.iter().zip(wanted) {
            let (gone, had_rows) = rows.take(wanted)?;
            keys.as_slice().iter().for_each(|key| drop(rows.live.remove(key)));
            let (end, mut updated) =
                (commit.first_file + commit.change.add.len() as u64, HashSet::new());
            while let Some((_, batch)) = new.next_if(|(file, _)| *file < end) {
                let hashes = key_hashes(&self.shape, &batch)?;
                updated.extend(hashes.iter().filter(|hash| had_rows.contains(hash)));
                rows.add(batch, hashes);
            }
            played.push((gone, updated));
        }
        Ok(played)
    }

    /// Each commit's old rows, and then its new ones, which `label` is given with its place in the run.
    /// Those are streamed, since an append among them may be of any size.
    fn in_order(
        &self,
        reader: Reader,
        run: &[(&Commit, &KeyHashes)],
        old_rows: Vec<Option<RecordBatch>>,
        mut label: impl FnMut(usize, RecordBatch) -> Result<RecordBatch> + Send + 'static,
    ) -> Batches {
        let first_files = Vec::from_iter(run.iter().map(|(commit, _)| commit.first_file));
        let mut old_rows = BTreeMap::from_iter(old_rows.into_iter().enumerate());
        let new = self.read(reader, run.iter().flat_map(|(commit, _)| commit.added()).collect());
        let new = new.map_ok(Some).chain(stream::iter([Ok(None)]));
        let with_old_rows = move |next: Result<Option<(u64, RecordBatch)>>| {
            let place = |file| first_files.partition_point(|first| *first <= file) - 1;
            let next = next?.map(|(file, batch)| (place(file), batch));
            let through = next.as_ref().map_or(usize::MAX, |(at, _)| *at);
            let due = old_rows.extract_if(..=through, |_, _| true).filter_map(|(_, rows)| rows);
            let next = next.map(|(at, batch)| label(at, batch));
            Result::<_>::Ok(stream::iter(Vec::from_iter(due.map(Ok).chain(next))))
        };
        new.map(with_old_rows).try_flatten().boxed()
    }

    /// For each commit, those of its keys that it gives no row.
    pub(super) async fn deleted_keys(
        &self,
        run: &[(&Commit, &KeyHashes)],
    ) -> Result<Vec<Vec<u128>>> {
        let may_delete = |commit: &Commit| {
            commit.change.by_key.is_some() && commit.change.operation != Operation::Upsert
        };
        let deleting = run.iter().filter(|(commit, _)| may_delete(commit));
        let files = deleting.flat_map(|(commit, _)| commit.added()).collect();
        let mut upserts = Vec::from_iter(
            run.iter().map(|(it, keys)| may_delete(it).then(|| Upserts::new((*keys).clone()))),
        );
        let mut batches = self.read(self.key_reader()?, files);
        while let Some((file, batch)) = batches.try_next().await? {
            let at = run.partition_point(|(commit, _)| commit.first_file <= file) - 1;
            if let Some(upserts) = &mut upserts[at] {
                upserts.meet(&self.shape, &batch)?;
            }
        }
        Ok(upserts.into_iter().map(|it| it.map(Upserts::unmet).unwrap_or_default()).collect())
    }

    pub(super) fn key_reader(&self) -> Result<Reader> {
        Reader::new(&self.shape, &self.shape.key_names(), None)
    }

    async fn keys_of(&self, commit: &Commit) -> Result<KeyHashes> {
        let Some(by_key) = &commit.change.by_key else { return Ok(KeyHashes::default()) };
        self.attached(&by_key.keys).await.cloned()
    }
}
