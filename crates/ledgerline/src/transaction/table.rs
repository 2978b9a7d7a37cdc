//! The reads and writes of one table within a transaction.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::stream::BoxStream;
use tokio::sync::{MappedMutexGuard, MutexGuard};

use super::member::{Blind, Copied, Kept, Made, Member};
use super::names::Names;
use super::reads::fit_to_reads;
use super::{Slot, Slots, ended};
use crate::alter::is_out_of_date;
use crate::draft::{Draft, SharedCut, Terms};
use crate::stage::Stager;
use crate::{
    Edit, Editing, Expression, Note, Offsets, Origins, Result, Rows, Scan, Staged, Table,
    TableView, Token, Version,
};

/// A table within a transaction. Its writes mean what [`Table`]'s do. One that fails has no effect.
#[derive(Clone, Debug)]
pub struct TransactionTable {
    pub(super) table: Table,
    pub(super) slot: Slot,
    /// Those of all the transaction's tables.
    pub(super) slots: Slots,
    pub(super) terms: Terms,
    pub(super) cut: SharedCut,
    pub(super) names: Arc<Names>,
}

impl TransactionTable {
    /// The same table, outside the transaction.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// A handle whose writes make the whole transaction apply exactly once.
    pub fn once(&self, token: Token) -> Self {
        Self { terms: Terms { token: Some(token), ..self.terms.clone() }, ..self.clone() }
    }

    /// A handle whose changes by key and edits have the transaction refused if what it writes to this table
    /// has changed after `version`.
    pub fn since(&self, version: Version) -> Self {
        Self { terms: Terms { since: Some(version), ..self.terms.clone() }, ..self.clone() }
    }

    /// A handle whose writes add this note to the history of this table's commit.
    pub fn noting(&self, note: &Note) -> Result<Self> {
        let note = Some(Arc::new(note.after(self.terms.note.as_deref())?));
        Ok(Self { terms: Terms { note, ..self.terms.clone() }, ..self.clone() })
    }

    /// The columns that its writes go by. Unlike [`Self::view`], this is no read of the table.
    pub async fn schema(&self) -> Result<SchemaRef> {
        Ok(self.stager().await?.shape.schema().clone())
    }

    /// The table with the transaction's writes so far.
    pub async fn view(&self) -> Result<TableView> {
        Box::pin(fit_to_reads(std::slice::from_ref(self), true)).await?;
        self.view_to_change().await.inspect(|_| self.cut.note_shown(self.table.id))
    }

    /// The same, for a caller that takes nothing from its rows but how to change them.
    pub async fn view_to_change(&self) -> Result<TableView> {
        self.fitted_draft().await?.view().await
    }

    /// Reads that view. Later writes do not show in the scan.
    pub async fn scan(
        &self,
        columns: Option<Vec<String>>,
        filter: Option<Expression>,
    ) -> Result<Scan> {
        self.view().await?.scan(columns, filter)
    }

    /// The rows of that view that have these keys: see [`TableView::get`].
    pub async fn get(&self, keys: impl Into<Rows>, columns: Option<Vec<String>>) -> Result<Scan> {
        let keys = keys.into();
        self.view().await?.get(keys, columns).await
    }

    /// Adds rows.
    pub async fn append(&self, rows: impl Into<Rows>) -> Result<()> {
        self.write(self.write_blind(Blind::Append, rows.into())).await
    }

    /// Says that the rows which it will be given were worked out from those of this version that
    /// meet `range`. If it is serializable, any later change of those refuses the transaction.
    /// It must be the first use of the table.
    pub async fn depend_on(&self, view: TableView, range: Option<Expression>) -> Result<()> {
        Box::pin(self.draft().await?.depend_on(view, range)).await
    }

    /// Takes staged writes in their order. It looks for the files that another handle uploaded.
    pub async fn commit(&self, staged: impl IntoIterator<Item = Staged>) -> Result<()> {
        let staged = Vec::from_iter(staged);
        self.table.check_staged(&staged).await?;
        self.add(staged).await
    }

    /// Moves a writer's offsets with the transaction's rows. Its commit conflicts unless each stands
    /// where its move says, so no two commits save the rows after one offset.
    ///
    /// The first such commit shuts out of the table the writers that do not know offsets.
    pub async fn move_offsets(&self, offsets: Offsets) -> Result<()> {
        let mut draft = self.draft().await?;
        draft.check_terms(&self.terms)?;
        draft.move_offsets(offsets).map(|()| draft.set_terms(&self.terms))
    }

    async fn write(&self, write: impl Future<Output = Result<()>>) -> Result<()> {
        self.or_repeat(Box::pin(write).await).await?;
        Box::pin(self.cut.note_written(self.table.id)).await;
        Ok(())
    }

    /// Excuses a write that failed, if it repeats a batch that this handle's writer has saved. It
    /// then adds no rows, and the commit gets the first answer.
    pub async fn or_repeat(&self, made: Result<()>) -> Result<()> {
        let Err(error) = &made else { return made };
        let (table, token) = (&self.table, self.terms.token.clone());
        let batch = ledgerline_commit::Edit::of_batch(table.id, table.name(), token);
        match Box::pin(table.lake.writer().is_repeat(batch, error)).await? {
            true => self.add(Vec::new()).await,
            false => made,
        }
    }

    async fn add(&self, staged: Vec<Staged>) -> Result<()> {
        let kept = staged.iter().all(|it| it.grown.is_none()).then(|| Kept::Staged(staged.clone()));
        self.member().await?.add(Made::Files(staged), &self.terms, kept).await
    }

    /// Goes by the last definition seen, if it can keep the rows in case that is out of date.
    async fn write_blind(&self, how: Blind, mut rows: Rows) -> Result<()> {
        self.member().await?.draft.check_terms(&self.terms)?;
        let origins = &rows.origins.clone();
        let add = |made, kept| async move {
            let mut member = self.member().await?;
            if origins.oldest_of(&self.table).is_some() {
                let stager = Box::pin(member.draft.stager()).await?;
                origins.check_names(&self.table, stager.shape.definition())?;
            }
            let read = origins.oldest_of(&self.table).filter(|it| !member.draft.has_read_by(*it));
            let terms = Terms { since: self.terms.since.or(read), ..self.terms.clone() };
            member.add(made, &terms, kept).await
        };
        if !rows.merges_schema && self.member().await?.may_keep() {
            let copied;
            (rows, copied) = Copied::of(rows).await?;
            if let Some(copied) = copied {
                let stager = self.member().await?.draft.stager().await?;
                let made = how.stage(stager, rows).await?;
                let kept = Some(Kept::Rows(how.clone(), copied.clone()));
                let added = add(made, kept).await;
                if !added.as_ref().is_err_and(is_out_of_date) {
                    return added;
                }
                rows = copied.rows()?;
            }
        }
        let made = how.stage(self.stager().await?, rows).await?;
        add(made, None).await
    }

    async fn write_by_key(&self, how: Blind, rows: Rows) -> Result<()> {
        self.write(self.table.minding_the_key(Box::pin(self.write_blind(how, rows)))).await
    }

    /// Writes rows in place of those with the same keys.
    ///
    /// It conflicts with other changes of those keys only if the transaction reads this table.
    pub async fn upsert(&self, rows: impl Into<Rows>) -> Result<()> {
        self.write_by_key(Blind::Upsert, rows.into()).await
    }

    /// Deletes the rows with these keys.
    pub async fn delete_keys(&self, keys: impl Into<Rows>) -> Result<()> {
        self.write_by_key(Blind::Delete, keys.into()).await
    }

    /// Upserts rows, and deletes the keys of those in which the column `deleted` is true.
    pub async fn apply(&self, rows: impl Into<Rows>, deleted: Option<&str>) -> Result<()> {
        let how = Blind::Apply { deleted: deleted.map(str::to_owned) };
        self.write_by_key(how, rows.into()).await
    }

    /// Deletes the rows for which a condition is true.
    pub async fn delete(&self, filter: Expression) -> Result<()> {
        let write = async {
            let mut draft = self.draft_to_write().await?;
            let terms =
                self.noting(&self.table.statement("DELETE FROM", &[], Some(&filter)))?.terms;
            draft.delete(filter).await.map(|()| draft.set_terms(&terms))
        };
        self.write(write).await
    }

    /// Sets columns, in the rows for which `filter` is true or else in all.
    pub async fn update(
        &self,
        values: Vec<(String, Expression)>,
        filter: Option<Expression>,
    ) -> Result<()> {
        let write = async {
            let mut draft = self.draft_to_write().await?;
            let terms =
                self.noting(&self.table.statement("UPDATE", &values, filter.as_ref()))?.terms;
            draft.update(values, filter).await.map(|()| draft.set_terms(&terms))
        };
        self.write(write).await
    }

    /// Replaces the rows for which `filter` is true, or else all.
    pub async fn overwrite(&self, rows: impl Into<Rows>, filter: Option<Expression>) -> Result<()> {
        let rows = rows.into().for_overwrite();
        let write = async {
            let view = self.draft_to_write().await?.view().await?;
            let origins = rows.origins.clone();
            let stager = self.stager().await?;
            let planned_by = stager.shape.definition().clone();
            let staged = stager.stage_within(filter, rows).await?;
            Box::pin(origins.check_range(&view, staged.1.as_ref())).await?;
            let mut draft = self.draft_to_write().await?;
            draft.overwrite_with(staged, planned_by).await.map(|()| draft.set_terms(&self.terms))
        };
        self.write(write).await
    }

    /// Has an overwrite refused by a delete or an update that may have meant its new rows, even if
    /// that changed none. It may have followed a change of the tables that those rows come from.
    pub async fn mind_conditions(&self) -> Result<()> {
        self.draft().await.map(|mut draft| draft.mind_conditions())
    }

    /// Has its writes of rows with these origins refused by no commit that those [pass over](Origins::pass_over).
    pub async fn pass_over(&self, origins: &Origins) -> Result<()> {
        let own = origins.passed_over(&self.table);
        if !own.is_empty() {
            self.draft().await?.pass_over(own);
        }
        Ok(())
    }

    /// Takes away rows by their ids and writes others, all or none. Counts the rows affected.
    pub async fn edit(&self, how: Editing, edits: BoxStream<'_, Result<Edit>>) -> Result<u64> {
        let mut draft = self.draft_to_write().await?;
        draft
            .edit_rows(how, edits, self.terms.since)
            .await
            .inspect(|_| draft.set_terms(&self.terms))
    }

    /// The draft is free while rows are staged, since the code that makes them may use this table.
    async fn stager(&self) -> Result<Stager> {
        let mut member = self.member().await?;
        if member.has_kept() || !member.is_checked && !member.draft.has_read() {
            member.check().await?;
        }
        member.draft.stager().await
    }

    async fn member(&self) -> Result<MappedMutexGuard<'_, Member>> {
        self.cut.note_use();
        MutexGuard::try_map(self.slot.lock().await, Option::as_mut).map_err(|_| ended())
    }

    /// For whatever reads the table.
    pub(super) async fn draft(&self) -> Result<MappedMutexGuard<'_, Draft>> {
        let mut member = self.member().await?;
        Box::pin(self.names.check(&self.table.lake, &self.cut)).await?;
        member.settle().await?;
        Ok(MappedMutexGuard::map(member, |member| &mut member.draft))
    }

    /// The same, at a version that fits the rows which the transaction has shown.
    async fn fitted_draft(&self) -> Result<MappedMutexGuard<'_, Draft>> {
        Box::pin(fit_to_reads(std::slice::from_ref(self), false)).await?;
        self.draft().await
    }

    async fn draft_to_write(&self) -> Result<MappedMutexGuard<'_, Draft>> {
        let draft = self.fitted_draft().await?;
        draft.check_terms(&self.terms)?;
        Ok(draft)
    }
}
