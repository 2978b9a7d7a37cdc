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
use ledgerline_data::{Batches, Keys, key_hashes};
use ledgerline_format::{Bounds, Commit, Filter, KeyHashes};

use super::{Changes, Updated, attached, whole};
use crate::{Plan, Result, TableView, Target, invalid};

/// How many bounds stand for the run's keys when files are skipped.
const MOST_BOUNDS: usize = 128;

/// Where a row is among the batches that were read.
type Place = (usize, usize);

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
    fn take(&mut self, keys: &[u128]) -> Result<(Option<RecordBatch>, HashSet<u128>)> {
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
        let (table, shape) = (self.through.table(), self.through.shape());
        let before = table.view(Target::Version(run[0].mark.version - 1)).await?;
        let each = try_join_all(Vec::from_iter(run.iter().map(|it| keys_of(&before, it)))).await?;
        let all = KeyHashes::from_iter(each.iter().flat_map(KeyHashes::as_slice).copied());
        let bounds = Vec::from_iter(run.iter().flat_map(|it| it.change.taken.iter().cloned()));
        let filter = Filter::within(&Bounds::at_most(MOST_BOUNDS, &bounds));
        let keys = Arc::new(Keys::new(all.as_slice().to_vec(), filter));

        let shown = self.as_shown(before.definition());
        let reader = whole(&shown)?.with_keys(keys.clone());
        let files = run.iter().flat_map(Commit::added).collect();
        let new = before.read_by_file(reader.clone(), Plan { files, ..Plan::default() });
        let plan = before.plan(keys.filter()).await?;
        let (old, new): (Vec<_>, Vec<_>) =
            futures::try_join!(before.read(reader, plan).try_collect(), new.try_collect())?;

        let (mut rows, mut new) = (Rows::default(), new.into_iter().peekable());
        for batch in old {
            rows.add(batch.clone(), key_hashes(shape, &batch)?);
        }
        let (mut old_rows, mut labels) = (BTreeMap::new(), BTreeMap::new());
        for (commit, keys) in run.iter().zip(&each) {
            let (gone, had_rows) = rows.take(keys.as_slice())?;
            let (end, mut updated) =
                (commit.first_file + commit.change.add.len() as u64, HashSet::new());
            while let Some((_, batch)) = new.next_if(|(file, _)| *file < end) {
                let hashes = key_hashes(shape, &batch)?;
                updated.extend(hashes.iter().filter(|hash| had_rows.contains(hash)));
                rows.add(batch, hashes);
            }
            let (mark, updated) = (commit.mark, Updated::Keys(Arc::new(updated)));
            if let Some(gone) = gone {
                old_rows.insert(mark.version, self.label(gone, mark, &updated, true)?);
            }
            labels.extend(commit.added().map(|live| (live.id, (mark, updated.clone()))));
        }

        // The new rows are streamed, since an append among them may be of any size.
        let files = run.iter().flat_map(Commit::added).collect();
        let new = before.read_by_file(whole(&shown)?, Plan { files, ..Plan::default() });
        let new = new.map_ok(Some).chain(stream::iter([Ok(None)]));
        let with_old_rows = move |next: Result<Option<(u64, RecordBatch)>>| {
            let next = next?.map(|(file, batch)| (&labels[&file], batch));
            let through = next.as_ref().map_or(u64::MAX, |((mark, _), _)| mark.version);
            let due = old_rows.extract_if(..=through, |_, _| true).map(|(_, batch)| Ok(batch));
            let next =
                next.map(|((mark, updated), batch)| self.label(batch, *mark, updated, false));
            Result::<_>::Ok(stream::iter(Vec::from_iter(due.chain(next))))
        };
        Ok(new.map(with_old_rows).try_flatten().boxed())
    }
}

async fn keys_of(view: &TableView, commit: &Commit) -> Result<KeyHashes> {
    let Some(by_key) = &commit.change.by_key else { return Ok(KeyHashes::default()) };
    attached(view, &by_key.keys).await.cloned()
}
