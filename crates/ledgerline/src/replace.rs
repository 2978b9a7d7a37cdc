//! Replacing a table in one commit, which keeps its id and its history (R24).

use std::pin::Pin;
use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::future::BoxFuture;
use ledgerline_commit::Feeder;
use ledgerline_data::replace;
use ledgerline_format::feature::REPLACE;
use ledgerline_format::subscriber::WRITER;
use ledgerline_format::{Change, Places};

use crate::draft::Replacing;
use crate::{
    Commit, Definition, Destination, Error, Lake, Move, Offsets, Operation, Reason, Result, Table,
    TableOptions, TableView, Target, Version, invalid, writers,
};

impl Lake {
    /// Like [`Self::reserve_table`], but if there is such a table, the destination
    /// [replaces](TableView::replacement) its latest version. So call it before reading any rows for it.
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
        since: Version,
        next: Arc<Definition>,
        rows: Change,
    ) -> BoxFuture<'_, Result<Commit>> {
        Replacing::commit(self, (since, next), rows, Vec::new())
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
        let plain = |writer: String| Feeder::parse(&writer).map_or(writer, |it| it.name);
        let writers = writers.into_iter().map(plain).collect();
        let remedies = [
            (writers, "reset the writers", "with this table's reset_writer"),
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
    /// [claimed](Self::claim_writer) the name is shut out. It also forgets that a job of this name,
    /// whose place lies in another table, has written to this one.
    pub async fn reset_writer(&self, name: &str) -> Result<Commit> {
        writers::check_name(name)?;
        let state = &self.head().await?.state.table;
        let is_its = |writer: &String| Feeder::parse(writer).is_some_and(|it| it.name == name);
        let is_own = state.streams.contains_key(name) || state.offsets.contains_key(name);
        let mut writers =
            Vec::from_iter(state.streams.keys().filter(|it| is_its(it)).map(|it| &**it));
        let last = if is_own { name } else { writers.pop().unwrap_or(name) };
        for writer in writers {
            self.reset(writer).await?;
        }
        self.reset(last).await
    }

    async fn reset(&self, name: &str) -> Result<Commit> {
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

/// What a reader of changes is told at a replace. No change of a row could tell of it.
pub(crate) fn no_changes_across(table: &str, version: Version) -> Error {
    Error::Expired(format!(
        "{table:?} was replaced by version {version}, so its changes end there: read that version \
         whole, and the changes after it"
    ))
}
