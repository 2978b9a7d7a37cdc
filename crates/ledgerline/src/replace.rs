//! Replacing a table in one commit, which keeps its id and its history (R24).

use std::pin::Pin;
use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use ledgerline_data::replace;
use ledgerline_format::feature::REPLACE;
use ledgerline_format::subscriber::WRITER;
use ledgerline_format::{Basis, Change, Places};
use ledgerline_manifest::attach_ids;

use crate::{
    Bounds, Commit, Definition, Destination, Error, Filter, Lake, Move, Offsets, Operation, Reason,
    Result, Table, TableOptions, TableView, Target, Version, invalid, writers,
};

/// Each try after the first needs a compaction or a resolve to have landed within the one before.
const TRIES: usize = 16;

impl Lake {
    /// Like [`Self::reserve_table`], but if there is such a table, the destination
    /// [replaces](TableView::replacement) it.
    pub async fn reserve_or_replace(
        &self,
        name: &str,
        schema: &Schema,
        given: impl FnOnce(&mut TableOptions),
    ) -> Result<Destination> {
        match async { self.table(name).await?.view(Target::Latest).await }.await {
            Ok(now) => now.replacement(schema, given).await,
            Err(Error::NotFound(_)) => {
                let mut options = TableOptions::default();
                given(&mut options);
                self.reserve_table(name, schema, &options).await
            }
            Err(error) => Err(error),
        }
    }
}

impl TableView {
    /// Where to stage the rows that replace this version's, with other columns.
    ///
    /// `given` sets the key and the partitions, and any other setting that is not to stay as it is.
    pub async fn replacement(
        &self,
        schema: &Schema,
        given: impl FnOnce(&mut TableOptions),
    ) -> Result<Destination> {
        let mut options = TableOptions::kept_from(self.definition());
        given(&mut options);
        self.definition().check_writable()?;
        let next = replace::replacement(self.definition(), schema, &options)?;
        self.table().require_no_places().await?;
        Ok(Destination::replacing(self, next))
    }
}

impl Table {
    /// Saves a [replacement](replace::replacement) with the files that `rows` adds, in place of all
    /// that the table holds. Any commit after `since` refuses it, but a compaction or a resolve.
    pub fn commit_replacement(
        &self,
        mut since: Version,
        next: Arc<Definition>,
        rows: Change,
    ) -> BoxFuture<'_, Result<Commit>> {
        Box::pin(async move {
            for _ in 0..TRIES {
                let now = self.view(Target::Latest).await?;
                self.require_no_places().await?;
                now.require_only_upkeep_after(since).await?;
                since = now.version();
                match now.replace_exactly(next.clone(), rows.clone()).await {
                    Err(Error::Conflict { reason: Reason::Replaced, .. }) => {}
                    result => return result,
                }
            }
            Err(Error::Unavailable(format!("{:?} keeps being compacted; try again", self.name())))
        })
    }

    /// Stages a change by key. A warm handle may find fault with its rows by a key that the table has
    /// lost, and no refusal would ever tell it of the new one.
    pub(crate) async fn minding_the_key(
        &self,
        stage: Pin<Box<impl Future<Output = Result<()>>>>,
    ) -> Result<()> {
        let last_seen = || self.lake.logs().log(self.id).last_definition();
        if last_seen().is_some_and(|it| it.key.is_empty()) {
            Box::pin(self.definition()).await?;
        }
        let (known, staged) = (last_seen(), stage.await);
        if let (Some(known), Err(Error::InvalidInput(_))) = (known, &staged)
            && Box::pin(self.definition()).await.is_ok_and(|it| it.replaced_at > known.revision)
        {
            let version = Box::pin(self.head()).await?.state.table.replaced_at;
            return Err(Error::conflict(self.name(), version, Reason::Definition));
        }
        staged
    }

    /// Fails while a writer or a subscriber has saved how far it has got.
    pub(crate) async fn require_no_places(&self) -> Result<()> {
        let Places { writers, subscribers, feeders } = self.head().await?.state.table.held_places();
        let remedies = [
            (writers, "reset the writers", "with reset_writer"),
            (subscribers, "unsubscribe", "from it"),
            (feeders, "unsubscribe", "from the tables whose changes they write to it"),
        ];
        let needed = remedies.into_iter().filter(|(names, ..)| !names.is_empty());
        let steps = Vec::from_iter(needed.map(|(names, verb, how)| {
            format!("{verb} {:?} {how}", Vec::from_iter(names.into_iter().take(20)))
        }));
        if steps.is_empty() {
            return Ok(());
        }
        Err(invalid(format!(
            "{:?} cannot be replaced while it holds the places of jobs, which would go on as if \
             their rows were there. Stop those jobs, and {}",
            self.name(),
            steps.join(", and ")
        )))
    }

    /// Forgets a named writer's last batch and its offsets, so that it may begin again.
    ///
    /// Its batches are then saved even if they were before. An instance that has
    /// [claimed](Self::claim_writer) the name is shut out.
    pub async fn reset_writer(&self, name: &str) -> Result<Commit> {
        writers::check_name(name)?;
        let state = &self.head().await?.state.table;
        let (held, definition) = (state.offsets.get(name), state.definition.as_deref());
        let is_known = name != WRITER && (held.is_some() || state.streams.contains_key(name));
        let Some(now) = definition.filter(|_| is_known) else {
            return Err(Error::NotFound(format!("{:?} has no writer named {name:?}", self.name())));
        };
        let mut next = Definition { revision: now.revision + 1, ..now.clone() };
        replace::take_up(&mut next, REPLACE);
        let offsets = held.map(|held| {
            let removal = |(source, at): (&String, &u64)| {
                (source.clone(), Move { from: Some(*at), to: None })
            };
            Arc::new(Offsets { writer: name.to_owned(), moves: held.iter().map(removal).collect() })
        });
        let (definition, resets) = (Some(Arc::new(next)), Some(name.to_owned()));
        let reset = Change { definition, resets, offsets, ..Change::default() };
        self.commit_change(Change { operation: Operation::Alter, ..reset }, None).await
    }
}

impl TableView {
    async fn require_only_upkeep_after(&self, version: Version) -> Result<()> {
        let mut batches = self.log_view().commits_after(version).await?.boxed();
        while let Some(commits) = batches.try_next().await? {
            if let Some(rival) = commits.iter().find(|it| !it.change.operation.keeps_rows()) {
                let (name, version) = (self.table().name(), rival.mark.version);
                return Err(Error::conflict(name, version, Reason::Replaced));
            }
        }
        Ok(())
    }

    async fn replace_exactly(&self, next: Arc<Definition>, rows: Change) -> Result<Commit> {
        let (table, log, every_id) = (self.table(), self.log_view(), [0..=u64::MAX]);
        let (remove, dead, totals) =
            futures::try_join!(log.ids(), log.dead_rows(&every_id), log.totals())?;
        // Only a search would tell how many rows the unresolved changes by key have taken.
        let rows_removed = (log.backlog() == 0).then(|| totals.rows.saturating_sub(dead.len()));
        let rows_added = rows.add.iter().map(|file| file.rows).sum();
        let change = Change {
            operation: Operation::Overwrite,
            definition: Some(next),
            remove,
            retire: attach_ids(table.lake.logs().objects(), table.id, dead).await?,
            taken: vec![Bounds::default()],
            replaces: Some(Filter::ALL),
            ..rows
        };
        let basis = Basis { version: self.version(), read: None, seen: None };
        Ok(Commit { rows_added, rows_removed, ..table.commit_change(change, Some(basis)).await? })
    }
}

/// What a reader of changes is told at a replace. No change of a row could tell of it.
pub(crate) fn no_changes_across(table: &str, version: Version) -> Error {
    Error::Expired(format!(
        "{table:?} was replaced by version {version}, so its changes end there: read that version \
         whole, and the changes after it"
    ))
}
