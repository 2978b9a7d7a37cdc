//! Writing the rows that take the place of others.

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use ledgerline_data::{RowOrder, Writer, batch_bounds, key_hashes, slices};
use ledgerline_format::{Cause, DataFile, IdSet, RowId};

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
    /// Present while it follows its rows, with how many it may follow.
    order: Option<(RowOrder, u64)>,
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
        Ok(Self {
            operation,
            writer: draft.stager().await?.writer()?,
            named: 0,
            order: None,
            edited,
        })
    }

    /// Has it note why it writes each row, unless they are more than `most`.
    pub fn follow_rows(&mut self, most: u64) {
        self.edited.removals.most_keys = self.edited.removals.most_keys.max(most);
        (self.order, self.edited.causes) =
            (Some((self.writer.follow_order(), most)), Some(Vec::new()));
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
            self.note_causes(&edit, first, &added)?;
            self.writer.write_shaped(&added).await?;
            first += added.num_rows();
        }
        Ok(())
    }

    /// Notes those of the rows that an edit adds from the `first` on.
    fn note_causes(&mut self, edit: &Edit, first: usize, added: &RecordBatch) -> Result<()> {
        let (Some((_, most)), Some(causes)) = (&self.order, &mut self.edited.causes) else {
            return Ok(());
        };
        let replaced = edit.replaced.as_ref().and_then(|ids| ids.as_primitive_opt::<Int64Type>());
        let replaced = replaced.filter(|ids| ids.len() >= first + added.num_rows());
        let Some(replaced) = replaced.filter(|_| (causes.len() as u64) < *most) else {
            self.writer.forget_order();
            (self.order, self.edited.causes) = (None, None);
            return Ok(());
        };
        let shape = self.edited.removals.view.shape();
        let keys = if edit.inserted > 0 { key_hashes(shape, added)? } else { Vec::new() };
        for (row, id) in replaced.slice(first, added.num_rows()).iter().enumerate() {
            let insert = || keys.get(row).copied().map(Cause::Key);
            let cause = id.map(|id| Cause::Row(id.cast_unsigned())).or_else(insert);
            causes.push(cause.ok_or_else(|| invalid("an edit has not counted its inserts"))?);
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<Edited> {
        let (files, mut edited) = (self.writer.finish().await?, self.edited);
        let causes = self.order.zip(edited.causes.take());
        let causes = causes.map(|((order, _), causes)| order.arrange(&files, causes));
        Ok(Edited { files, causes, ..edited })
    }
}

impl Edited {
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
