//! A pass of a write that stays ahead of the commits that it has missed. [`Ahead`] has the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::interleave_record_batch;
use arrow::error::ArrowError;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_commit::Backlog;
use ledgerline_data::{ROW_ID_COLUMN, Reader, key_hashes, row_ids};
use ledgerline_format::conflict::ahead::{Ahead, Amendment, NewRows, Outline};
use ledgerline_format::{ColumnId, Field, IdSet, RowId};

use super::Revised;
use super::alone::rows_where;
use crate::draft::fill::combine;
use crate::draft::rows::Editor;
use crate::view::Overlay;
use crate::{Definition, Edit, Error, LiveFile, Plan, Reason, Result, TableView};

/// Rows with the table's columns and then their ids, which can be picked by those.
#[derive(Default)]
struct Pool {
    batches: Vec<RecordBatch>,
    places: BTreeMap<RowId, (usize, usize)>,
}

impl Pool {
    /// A row takes the place of any other with its id.
    fn add(&mut self, rows: RecordBatch) {
        self.places.extend(row_ids(&rows).zip((0..).map(|row| (self.batches.len(), row))));
        self.batches.push(rows);
    }

    fn pick(&self, ids: impl Iterator<Item = RowId>) -> Result<RecordBatch, ArrowError> {
        let places: Option<Vec<_>> = ids.map(|id| self.places.get(&id).copied()).collect();
        let places = places.ok_or_else(|| ArrowError::ComputeError("a row is missing".into()))?;
        interleave_record_batch(&Vec::from_iter(&self.batches), &places)
    }
}

fn key_of(definition: &Definition) -> Vec<&Field> {
    definition.fields.iter().filter(|field| definition.key.contains(&field.id)).collect()
}

fn whole_rows(view: &TableView) -> Result<Reader> {
    Reader::new(
        view.shape(),
        &[view.shape().names(), vec![ROW_ID_COLUMN.to_owned()]].concat(),
        None,
    )
}

impl Revised {
    /// All the commits that it has missed, but for upkeep.
    pub(super) async fn all_missed(&self) -> Result<Backlog> {
        self.backlog(&|change| !change.operation.keeps_rows()).await
    }

    /// Makes it what it must be to leave its table as if it had come before these commits.
    pub(super) async fn stay_ahead(&mut self, ahead: &mut Ahead, backlog: &Backlog) -> Result<()> {
        let (view, table) = (self.draft.peek().await?, self.draft.table.name().to_owned());
        let (appended, upserted) = self.files_to_read(ahead, backlog).await?;
        let (mut new, mut pool, shape) = (NewRows::default(), Pool::default(), view.shape());
        let keys = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let mut batches =
            view.read_small_first(Reader::new(shape, &keys, None)?, appended, Arc::default());
        while let Some((_, batch)) = batches.try_next().await? {
            let rows = row_ids(&batch).zip(key_hashes(shape, &batch)?);
            new.appended.extend(rows.filter(|(_, key)| ahead.minds(*key)));
        }
        let mut batches = view.read_small_first(whole_rows(&view)?, upserted, Arc::default());
        while let Some((_, batch)) = batches.try_next().await? {
            let keys = key_hashes(shape, &batch)?;
            pool.add(rows_where(&batch, keys.iter().map(|key| ahead.minds(*key)))?);
            new.upserted.extend(row_ids(&batch).zip(keys).filter(|(_, key)| ahead.minds(*key)));
        }

        let added = Vec::from_iter(view.overlay.added.iter().map(|live| live.file.clone()));
        let own = Outline { added: &added, taken: &self.draft.effect.taken };
        let due = ahead.pass(&mut self.effects, own, &backlog.commits, &new);
        let due = due.map_err(|(it, reason)| Error::conflict(&table, it.mark.version, reason))?;
        if !due.is_empty() {
            self.amend(&view, &due, pool, backlog).await?;
        }
        self.has_made_up_for(backlog);
        Ok(())
    }

    /// The files of appended rows, and those of partial upserts. Fails if its columns cannot read one.
    async fn files_to_read(
        &self,
        ahead: &Ahead,
        backlog: &Backlog,
    ) -> Result<(Vec<LiveFile>, Vec<LiveFile>)> {
        let (own, table) = (self.base.definition(), &self.draft.table);
        let (mut appended, mut upserted) = (Vec::new(), Vec::new());
        for commit in &backlog.commits {
            appended.extend(commit.added_if(|file| ahead.minds_appends() && !file.amends));
            if ahead.may_amend_by(&commit.change) {
                upserted.extend(commit.added());
            }
        }
        if appended.iter().chain(&upserted).any(|live| live.file.revision != own.revision) {
            let now = table.definition().await?;
            if key_of(&now) != key_of(own) || !upserted.is_empty() && now.fields != own.fields {
                return Err(self.draft.redefined().await?);
            }
        }
        Ok((appended, upserted))
    }

    /// Replaces the last row of each partial upsert by its own, with the values that those were given.
    async fn amend(
        &mut self,
        view: &TableView,
        due: &[Amendment<'_>],
        mut pool: Pool,
        backlog: &Backlog,
    ) -> Result<()> {
        let ids = IdSet::from_iter(due.iter().map(|it| Overlay::FIRST_ID + it.place));
        let mut files = view.overlay.added.clone();
        files.retain(|live| ids.range_cardinality(live.row_range()) > 0);
        let mut own =
            view.read(whole_rows(view)?.only(Arc::new(ids)), Plan { files, ..Plan::default() });
        while let Some(batch) = own.try_next().await? {
            pool.add(batch);
        }
        // This fails if a struct would lack a required field, for which the upsert would have failed.
        let refusal = |_| Error::conflict(view.table().name(), backlog.version, Reason::SameKey);
        let (removed, mut added) = lay_over(view.definition(), due, pool).map_err(refusal)?;
        let replaced = Some(added.remove_column(added.num_columns() - 1));
        let edit = Edit { removed, added: Some(added), replaced, inserted: 0 };

        let operation = self.draft.effect.operation.unwrap_or_default();
        let mut editor = Editor::new(&self.draft, view, operation, false).await?;
        editor.follow_rows(u64::MAX);
        editor.add_all(stream::iter([Ok(edit)]).boxed()).await?;
        let (killed, taken, causes) = self.draft.absorb(editor.finish().await?, operation);
        self.effects.extend(&killed, taken, &causes);
        Ok(())
    }
}

/// The last upserted row of each key, and what it would be if the upserts had followed the write's own.
fn lay_over(
    definition: &Definition,
    due: &[Amendment<'_>],
    mut pool: Pool,
) -> Result<(RecordBatch, RecordBatch), ArrowError> {
    let last = || due.iter().filter_map(|it| Some(it.steps.last()?.0));
    let (upserted, mut left) = (pool.pick(last())?, Vec::from_iter(due));
    let mut fields_of = BTreeMap::<_, BTreeSet<ColumnId>>::new();
    for (_, kind) in due.iter().flat_map(|it| &it.steps) {
        fields_of
            .entry(*kind)
            .or_insert_with(|| kind.among(definition).iter().map(|it| it.id).collect());
    }
    let mut step = 0;
    while !left.is_empty() {
        let before = |it: &&Amendment<'_>| match step {
            0 => Overlay::FIRST_ID + it.place,
            _ => it.steps[step - 1].0,
        };
        let old = pool.pick(left.iter().map(before))?;
        let given = pool.pick(left.iter().map(|it| it.steps[step].0))?;
        let kept = Vec::from_iter(left.iter().map(|it| &fields_of[it.steps[step].1]));
        let mut columns = given.columns().to_vec();
        for ((field, column), old) in definition.fields.iter().zip(&mut columns).zip(old.columns())
        {
            *column = combine(field, column, old, &kept)?;
        }
        pool.add(RecordBatch::try_new(given.schema(), columns)?);
        step += 1;
        left.retain(|it| it.steps.len() > step);
    }
    Ok((upserted, pool.pick(last())?))
}
