//! Making a table anew under its name, as one commit. Its history and its handles stay.

use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::TryStreamExt;
use ledgerline_data::{Shape, define_in_place_of, evolve};
use ledgerline_format::{Basis, Change, Filter, IdSet};
use ledgerline_manifest::{attach_edit, attach_ids};

use crate::restore::contents;
use crate::stage::Stager;
use crate::{
    Commit, Definition, Error, Operation, Result, Rows, Table, TableOptions, TableView, Target,
};

/// How many times a replace steps over upkeep that came first.
const TRIES: usize = 8;

impl TableView {
    /// Gives the table this schema, these options and these rows, in place of all that it has.
    ///
    /// It conflicts with any change of the table's rows or definition after this version.
    pub async fn replace(
        &self,
        schema: &Schema,
        options: &TableOptions,
        rows: impl Into<Rows>,
    ) -> Result<Commit> {
        let wanted = define_in_place_of(self.definition(), schema, options)?;
        let next = Arc::new(evolve::revise(self.definition(), |it| evolve::replace(it, &wanted))?);
        let stager = Stager::new(self.table(), Some(Shape::new(next.clone()))).await?;
        let staged = stager.stage(rows.into(), |_, _| Ok(())).await?;
        let rows_added = staged.rows();
        let commit = self.table().replace_files(self, next, staged.files.into()).await?;
        Ok(Commit { rows_added, rows_removed: None, ..commit })
    }

    /// The change that puts the files of `add`, which are written for `next`, in place of all of
    /// this version's.
    pub async fn replacement(&self, next: Arc<Definition>, add: Change) -> Result<(Change, Basis)> {
        let (files, dead, imported) = contents(self).await?;
        let (objects, id, none) =
            (self.table().lake.logs().objects(), self.table().id, IdSet::new());
        let (retire, imported) = futures::try_join!(
            attach_ids(objects, id, dead),
            attach_edit(objects, id, &imported, &none)
        )?;
        let change = Change {
            operation: Operation::Replace,
            remove: files.iter().map(|live| live.id).collect(),
            retire,
            imported,
            replaces: Some(Filter::ALL),
            definition: Some(next),
            ..add
        };
        // An append that slips in ahead would outlive the replace, and may not fit the new columns.
        Ok((change, Basis { version: self.version(), read: Some(Filter::ALL) }))
    }
}

impl Table {
    /// Commits a [replacement](TableView::replacement) of `seen`, whatever upkeep has come since.
    pub async fn replace_files(
        &self,
        seen: &TableView,
        next: Arc<Definition>,
        add: Change,
    ) -> Result<Commit> {
        let (mut seen, mut tries) = (seen.clone(), 0);
        let table = Self { token: add.token.clone().or(self.token.clone()), ..self.clone() };
        loop {
            let (change, basis) = seen.replacement(next.clone(), add.clone()).await?;
            let result = table.commit_change(change, Some(basis)).await;
            tries += 1;
            if !matches!(result, Err(Error::Conflict { .. })) || tries == TRIES {
                return result;
            }
            match self.after_upkeep(&seen).await? {
                Some(later) => seen = later,
                None => return result,
            }
        }
    }

    /// The latest version, if it is later than `seen` and only upkeep lies between them.
    async fn after_upkeep(&self, seen: &TableView) -> Result<Option<TableView>> {
        let (now, head) = (self.view(Target::Latest).await?, self.head().await?);
        let log = self.lake.logs().log(self.id);
        let is_upkeep = |commits: Vec<ledgerline_format::Commit>| {
            std::future::ready(commits.iter().all(|commit| commit.change.operation.keeps_rows()))
        };
        let since = log.commits(&head, seen.version() + 1..=now.version());
        Ok((now.version() > seen.version() && since.try_all(is_upkeep).await?).then_some(now))
    }
}
