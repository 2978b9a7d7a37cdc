//! The commit of a replace (R24), beside the tables that it has read.

use std::future::ready;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_commit::{Edit, Rebase, Retry, Saved};
use ledgerline_format::{Basis, Change};
use ledgerline_manifest::attach_ids;

use super::Draft;
use super::premise::{by_name, check_only_read};
use crate::{
    Bounds, Commit, Definition, Error, Filter, Operation, Reason, Result, Table, TableId,
    TableView, Target, Version,
};

/// Each try after the first needs a compaction or a resolve to have landed within the one before.
const TRIES: usize = 16;

/// A replace, from its first try to its last.
pub struct Replacing {
    /// The version that it is to follow.
    now: TableView,
    next: Arc<Definition>,
    rows: Change,
    /// The parts of its serializable sources.
    parts: Vec<Edit>,
    tries: usize,
    rows_removed: Option<u64>,
}

impl Replacing {
    /// Saves the files that `rows` adds in place of all that a table held at `since`. The `sources`
    /// are drafts of what it has read of other tables.
    pub fn commit(
        table: &Table,
        (since, next): (Version, Arc<Definition>),
        rows: Change,
        sources: Vec<Draft>,
    ) -> BoxFuture<'_, Result<Commit>> {
        Box::pin(async move {
            let (now, ()) = futures::try_join!(latest(table, since), check_only_read(&sources))?;
            let checked = sources.iter().filter(|it| it.conditions.has_reads());
            let parts = checked.map(Draft::edit).try_collect()?;
            let rows_added = rows.add.iter().map(|file| file.rows).sum();
            let mut write = Self { now, next, rows, parts, tries: 0, rows_removed: None };
            let saved = table.lake.writer().commit_rebasing(&mut write).await;
            table.learn_definition().await;
            let (saved, rows_removed) = (saved?, write.rows_removed);
            Ok(Commit { rows_added, rows_removed, ..Commit::of(&saved, table.id, saved.marks[0]) })
        })
    }

    async fn try_once(&mut self) -> Result<Saved> {
        let edits = [self.edit().await?].into_iter().chain(self.parts.iter().cloned());
        self.now.table().lake.writer().commit(edits.collect()).await
    }

    async fn edit(&mut self) -> Result<Edit> {
        let (table, log, every_id) = (self.now.table(), self.now.log_view(), [0..=u64::MAX]);
        let (remove, dead, totals) =
            futures::try_join!(log.ids(), log.dead_rows(&every_id), log.totals())?;
        // Only a search would tell how many rows the unresolved changes by key have taken.
        self.rows_removed = (log.backlog() == 0).then(|| totals.rows.saturating_sub(dead.len()));
        let change = Change {
            operation: Operation::Overwrite,
            definition: Some(self.next.clone()),
            remove,
            retire: attach_ids(table.lake.logs().objects(), table.id, dead).await?,
            taken: vec![Bounds::default()],
            replaces: Some(Filter::ALL),
            token: table.token.clone(),
            note: table.lake.note().or_else(|| self.rows.note.clone()),
            ..self.rows.clone()
        };
        let seen = Some(by_name(self.now.definition(), table.name()));
        let basis = Some(Basis { version: self.now.version(), read: None, seen });
        Ok(Edit {
            table: table.id,
            name: table.name().to_owned(),
            change: Some(change.into()),
            basis,
        })
    }

    /// The committer refuses it for any commit after its version. It follows those that are upkeep.
    async fn catch_up(&mut self, refusal: Error) -> Result<Retry> {
        if !matches!(refusal, Error::Conflict { reason: Reason::Replaced, .. }) {
            return Err(refusal);
        }
        self.now = latest(self.now.table(), self.now.version()).await?;
        self.tries += 1;
        if self.tries == TRIES {
            let name = self.now.table().name();
            return Err(Error::Unavailable(format!("{name:?} keeps being compacted; try again")));
        }
        Ok(Retry::Now)
    }
}

impl Rebase for Replacing {
    fn send(&mut self, _: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(self.try_once())
    }

    fn makes_passes_in(&self, _: &str) -> bool {
        false
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        Box::pin(ready(Ok(0)))
    }

    fn tables_to_lock(&self) -> Vec<TableId> {
        Vec::new()
    }

    fn rebase(&mut self, error: Error) -> BoxFuture<'_, Result<Retry>> {
        Box::pin(self.catch_up(error))
    }
}

/// A table's latest version, if it holds no place and has had only upkeep after `since`.
async fn latest(table: &Table, since: Version) -> Result<TableView> {
    let now = table.view(Target::Latest).await?;
    table.require_no_places().await?;
    let mut batches = now.log_view().commits_after(since).await?.boxed();
    while let Some(commits) = batches.try_next().await? {
        if let Some(rival) = commits.iter().find(|it| !it.change.operation.keeps_rows()) {
            return Err(Error::conflict(table.name(), rival.mark.version, Reason::Replaced));
        }
    }
    drop(batches);
    Ok(now)
}
