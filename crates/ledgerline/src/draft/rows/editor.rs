//! Writing the rows that take the place of others.

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use ledgerline_data::{RowOrder, Writer, batch_bounds, key_hashes, slices};
use ledgerline_format::{Bounds, Cause, DataFile, IdSet, RowId};

use super::Removals;
use super::unique::Rekeying;
use crate::draft::Draft;
use crate::{Edit, Operation, Plan, Result, TableView, invalid};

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

    pub async fn add_all(&mut self, mut edits: BoxStream<'_, Result<Edit>>) -> Result<()> {
        while let Some(edit) = edits.try_next().await? {
            self.add(None, edit).await?;
        }
        Ok(())
    }

    /// `file` is where the rows that go lie, if that is known.
    pub(super) async fn add(&mut self, file: Option<u64>, edit: Edit) -> Result<()> {
        let Edited { removals, keys, inserted, .. } = &mut self.edited;
        let shape = &removals.view.shape().clone();
        if edit.removed.num_rows() > 0 {
            match file {
                Some(file) => removals.add(file, &edit.removed),
                None => {
                    // Each batch stands for a file.
                    removals.gather(&edit.removed);
                    removals.bounds.insert(self.named, batch_bounds(shape, &edit.removed));
                }
            }
            keys.iter_mut().try_for_each(|keys| keys.take(shape, &edit.removed))?;
            self.named += edit.removed.num_rows() as u64;
        }
        if self.named > removals.ids.len() && self.operation != Operation::Delete {
            return Err(invalid("a row would be changed twice: it matches several rows"));
        }
        *inserted += edit.inserted;
        let mut first = 0;
        for added in edit.added.iter().flat_map(slices) {
            let added = shape.conform(&added)?;
            self.edited.keys.iter_mut().try_for_each(|keys| keys.write(shape, &added))?;
            let ids = edit.replaced.as_ref().and_then(|ids| ids.as_primitive_opt::<Int64Type>());
            let ids = ids.filter(|ids| ids.len() >= first + added.num_rows());
            let replaced = ids.map(|ids| ids.slice(first, added.num_rows()));
            self.note_causes(replaced.as_ref(), edit.inserted, &added)?;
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
    ) -> Result<()> {
        let Some(causes) = &mut self.edited.causes else { return Ok(()) };
        let Some(replaced) = replaced.filter(|_| self.written < self.most_causes) else {
            self.edited.causes = None;
            return Ok(());
        };
        let shape = self.edited.removals.view.shape();
        let keys = if inserted > 0 { key_hashes(shape, added)? } else { Vec::new() };
        for (row, id) in replaced.iter().enumerate() {
            let insert = || keys.get(row).copied().map(Cause::Key);
            let cause = id.map(|id| Cause::Row(id.cast_unsigned())).or_else(insert);
            causes.push(cause.ok_or_else(|| invalid("an edit has not counted its inserts"))?);
        }
        Ok(())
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
