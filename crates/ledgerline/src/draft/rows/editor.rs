//! Writing the rows that take the place of others.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::future::{BoxFuture, try_join};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use ledgerline_data::{
    Keys, RowOrder, Shape, Writer, batch_bounds, compute, key_hashes, row_ids, slices,
};
use ledgerline_format::{Bounds, Cause, DataFile, FileId, IdSet, RowId};

use super::unique::Rekeying;
use super::{Removals, hashes_of};
use crate::draft::Draft;
use crate::{Edit, Located, Operation, Plan, Result, TableView, invalid, set_of};

const EDITS_AT_ONCE: usize = 8;
/// A row's keys take as long as decoding so many bytes.
const EFFORT_PER_ROW: u64 = 64;

/// Takes in [`Edit`]s, and changes no draft.
pub struct Editor {
    operation: Operation,
    writer: Writer,
    /// How many times a row has been named for removal.
    named: u64,
    /// Where the rows are put, for as long as it has their causes.
    order: RowOrder,
    written: u64,
    most_causes: u64,
    edited: Edited,
}

/// What some edits amount to.
pub struct Edited {
    pub(super) removals: Removals,
    pub(super) keys: Option<Rekeying>,
    pub(super) files: Vec<DataFile>,
    /// Why each row of those files was written, if they were followed.
    pub(super) causes: Option<Vec<Cause>>,
    pub(super) inserted: u64,
}

/// An edit, with all that can be worked out from it alone, and so on any core.
struct Digest {
    edit: Edit,
    /// Of the rows that go.
    ids: IdSet,
    /// Their keys, if they came with them.
    taken: Option<Vec<u128>>,
    bounds: Bounds,
    /// The rows to write, in the table's shape.
    added: Vec<RecordBatch>,
    rekeying: Option<Rekeying>,
}

impl Digest {
    fn of(shape: &Shape, edit: Edit, counts_keys: bool) -> Result<Self> {
        let added = edit.added.iter().flat_map(slices).map(|rows| shape.conform(&rows));
        let added = added.collect::<Result<Vec<_>>>()?;
        let taken = match edit.removed.num_rows() > 0 && !shape.definition().key.is_empty() {
            true => hashes_of(shape, &edit.removed),
            false => Ok(Vec::new()),
        };
        let rekeying =
            counts_keys.then(|| Rekeying::of(shape, taken.clone()?, &added)).transpose()?;
        let bounds = batch_bounds(shape, &edit.removed);
        let ids = set_of(row_ids(&edit.removed).collect());
        Ok(Self { edit, ids, taken: taken.ok(), bounds, added, rekeying })
    }
}

impl Editor {
    /// With `counts_keys`, it can tell which keys gain a row.
    pub async fn new(
        draft: &Draft,
        view: &TableView,
        operation: Operation,
        counts_keys: bool,
    ) -> Result<Self> {
        let removals = Removals::among(view, &Plan::default());
        let keys = counts_keys.then(|| Rekeying::new(view.shape())).transpose()?;
        let edited = Edited { removals, keys, files: Vec::new(), causes: None, inserted: 0 };
        let mut writer = draft.stager().await?.writer()?;
        let order = writer.follow_order();
        Ok(Self { operation, writer, named: 0, order, written: 0, most_causes: 0, edited })
    }

    /// Has it note why it writes each row, unless they are more than `most`.
    pub fn follow_rows(&mut self, most: u64) {
        self.edited.removals.most_keys = self.edited.removals.most_keys.max(most);
        (self.most_causes, self.edited.causes) = (most, Some(Vec::new()));
    }

    /// Has it bound the rows that it takes away by their files too, which are this plan's.
    pub(super) fn among(&mut self, view: &TableView, plan: &Plan) {
        self.edited.removals.candidates = Removals::among(view, plan).candidates;
    }

    pub async fn add_all(&mut self, edits: BoxStream<'_, Result<Edit>>) -> Result<()> {
        self.add_by_file(edits.map_ok(|edit| (None, edit)).boxed()).await
    }

    /// Each comes with the file in which the rows that go lie, if that is known.
    pub(super) async fn add_by_file(
        &mut self,
        edits: BoxStream<'_, Result<(Option<FileId>, Edit)>>,
    ) -> Result<()> {
        let (shape, counts_keys) =
            (self.edited.removals.view.shape().clone(), self.edited.keys.is_some());
        let digest = move |(file, edit): (Option<FileId>, Edit)| {
            let (shape, added) =
                (shape.clone(), edit.added.as_ref().map_or(0, RecordBatch::num_rows));
            let effort = (edit.removed.num_rows() + added) as u64 * EFFORT_PER_ROW;
            compute(effort, move || Ok((file, Digest::of(&shape, edit, counts_keys)?)))
        };
        let mut digests = edits.map_ok(digest).try_buffered(EDITS_AT_ONCE).boxed();
        while let Some((file, digest)) = digests.try_next().await? {
            self.add(file, digest).await?;
        }
        Ok(())
    }

    async fn add(&mut self, file: Option<FileId>, digest: Digest) -> Result<()> {
        let Digest { edit, ids, taken, bounds, added, rekeying } = digest;
        let Edited { removals, keys, inserted, .. } = &mut self.edited;
        if edit.removed.num_rows() > 0 {
            removals.ids |= ids;
            removals.gather_keys(&edit.removed, || taken);
            match file {
                Some(file) => removals.bound(file, &bounds),
                // Each batch stands for a file.
                None => drop(removals.bounds.insert(self.named, bounds)),
            }
            self.named += edit.removed.num_rows() as u64;
        }
        if self.named > removals.ids.len() && self.operation != Operation::Delete {
            return Err(invalid("a row would be changed twice: it matches several rows"));
        }
        *inserted += edit.inserted;
        let hashes = rekeying.as_ref().map(|it| it.collector.hashes().to_vec());
        keys.iter_mut().zip(rekeying).try_for_each(|(keys, more)| keys.join(more))?;
        let mut first = 0;
        for added in added {
            let ids = edit.replaced.as_ref().and_then(|ids| ids.as_primitive_opt::<Int64Type>());
            let ids = ids.filter(|ids| ids.len() >= first + added.num_rows());
            let replaced = ids.map(|ids| ids.slice(first, added.num_rows()));
            let known = hashes.as_ref().map(|all| &all[first..first + added.num_rows()]);
            self.note_causes(replaced.as_ref(), edit.inserted, &added, known)?;
            if self.edited.causes.is_none() {
                self.writer.forget_order();
                self.order = RowOrder::default();
            }
            self.written += added.num_rows() as u64;
            self.writer.write_shaped(&added).await?;
            first += added.num_rows();
        }
        Ok(())
    }

    /// Notes those of some rows, out of an edit that has so many `inserted`.
    fn note_causes(
        &mut self,
        replaced: Option<&Int64Array>,
        inserted: u64,
        added: &RecordBatch,
        hashes: Option<&[u128]>,
    ) -> Result<()> {
        let Some(causes) = &mut self.edited.causes else { return Ok(()) };
        let Some(replaced) = replaced.filter(|_| self.written < self.most_causes) else {
            self.edited.causes = None;
            return Ok(());
        };
        let shape = self.edited.removals.view.shape();
        let keys = match hashes {
            _ if inserted == 0 => Vec::new(),
            Some(hashes) => hashes.to_vec(),
            None => key_hashes(shape, added)?,
        };
        for (row, id) in replaced.iter().enumerate() {
            let insert = || keys.get(row).copied().map(Cause::Key);
            let cause = id.map(|id| Cause::Row(id.cast_unsigned())).or_else(insert);
            causes.push(cause.ok_or_else(|| invalid("an edit has not counted its inserts"))?);
        }
        Ok(())
    }

    /// Finishes, and meanwhile looks whether a key would be in two rows. Gives the keys written, if
    /// those were counted.
    pub(super) fn finish_unique(
        mut self,
        located: Option<Arc<Located>>,
    ) -> BoxFuture<'static, Result<(Edited, Option<Keys>)>> {
        let (view, keys) = (self.edited.removals.view.clone(), self.edited.keys.take());
        let how = self.operation;
        let written = async move {
            let Some(keys) = keys else { return Ok(None) };
            keys.finish(&view, how, located).await.map(Some)
        };
        Box::pin(try_join(self.finish(), written))
    }

    pub async fn finish(self) -> Result<Edited> {
        let (files, mut edited) = (self.writer.finish().await?, self.edited);
        let causes = edited.causes.take().map(|causes| self.order.arrange(&files, causes));
        Ok(Edited { files, causes, ..edited })
    }
}

impl Edited {
    /// Together these cover the rows that it takes away.
    pub fn taken(&self) -> Vec<Bounds> {
        self.removals.bounds.values().cloned().collect()
    }

    /// The keys that get a row and lose none, ascending. Fails if any would get two.
    pub fn gained_keys(&mut self) -> Result<Vec<u128>> {
        let shape = self.removals.view.shape();
        self.keys.as_mut().map_or(Ok(Vec::new()), |keys| keys.gained(shape))
    }
}

impl Draft {
    /// Takes in the files and bounds of a pass. Gives the rows that it takes away, their keys, and the
    /// causes of the rows that it wrote.
    pub(in crate::draft) fn absorb(
        &mut self,
        Edited { removals, files, causes, .. }: Edited,
        operation: Operation,
    ) -> (IdSet, Vec<(u128, RowId)>, Vec<Cause>) {
        self.bound_taken(removals.bounds);
        self.record(operation, files);
        (removals.ids, removals.keys.unwrap_or_default(), causes.unwrap_or_default())
    }
}
