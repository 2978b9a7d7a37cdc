//! From a table's name to its id.
//!
//! The lake log has the names, but a lake with many transactions is costly to follow. A table's own
//! log also notes its name, so there a guess from a label can be checked instead, in a log
//! that the caller was about to read anyway.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_format::{Action, Definition, Error, NamedPin, Operation, Result, State, TableId};

use super::head::NEAR;
use super::short_cut;
use crate::{Cut, Head, Log, Logs, Target, View};

/// With no more positions than this to read, following the lake log is the cheaper way.
const FEW: u64 = 4;
const MOST_OPENED_EARLY: usize = 100;
/// A log that was read this lately needs no opening.
const FRESH: Duration = Duration::from_millis(500);

/// What a writer needs to know of a table.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Description {
    pub name: Option<Arc<str>>,
    pub definition: Arc<Definition>,
}

impl Logs {
    /// The table that has this name now.
    pub async fn table_id(&self, name: &str) -> Result<TableId> {
        check_name(name)?;
        self.table_id_in_bucket(name).await
    }

    async fn table_id_in_bucket(&self, name: &str) -> Result<TableId> {
        if let Ok(Some(table)) = self.guess_table(name).await
            && self.describe(table, false).await.is_ok_and(|it| it.name.as_deref() == Some(name))
        {
            return Ok(table);
        }
        self.table_id_in_lake(name).await
    }

    /// The table that has this name now, at one version. Reads its log only once.
    pub async fn view_named(&self, name: &str, target: Target) -> Result<View> {
        check_name(name)?;
        if let Some(table) = self.guess_table(name).await?
            && let Some((view, head)) =
                short_cut(self.view_and_head(&self.log(table), target).await)?
            && head.state.table.name.as_deref() == Some(name)
        {
            return view;
        }
        self.view(self.lake().look().await?.state.catalog.table(name)?, target).await
    }

    /// Begins a consistent read of these tables, and opens their logs while it reads the lake's.
    pub async fn cut_of(&self, names: &[String]) -> Result<Cut> {
        for name in names.iter().take(MOST_OPENED_EARLY) {
            let (logs, name) = (self.clone(), name.clone());
            tokio::spawn(async move {
                let log = logs.log(logs.last_table_named(&name).await.ok()??);
                if log.staleness() > FRESH { log.look().await.ok() } else { None }
            });
        }
        self.cut().await
    }

    /// A consistent read of a few tables that needs no list of names, if their labels hold.
    ///
    /// None leaves it to [`Self::cut_of`], which also finds the right error.
    pub async fn views_by_label(
        &self,
        names: &[String],
        target: Target,
    ) -> Result<Option<Vec<View>>> {
        let lake = self.lake();
        let unread = |head: Arc<Head>| head.positions_in(lake.staleness(), self.objects().now());
        if names.len() > MOST_OPENED_EARLY || lake.cached().is_some_and(|head| unread(head) <= NEAR)
        {
            return Ok(None);
        }
        let views = async {
            let guesses = try_join_all(names.iter().map(|name| self.last_table_named(name)));
            let (guesses, lake) = futures::try_join!(guesses, lake.skim())?;
            let view = async |(name, guess): (&String, Option<TableId>)| {
                let unnamed = || Error::NotFound(format!("no table is labelled {name:?}"));
                let (log, cut) = (self.log(guess.ok_or_else(unnamed)?), lake.state.position);
                let head = self.with_verdicts(&log, log.skim().await?, &lake).await?;
                let table = &head.state.table;
                if table.name.as_deref() != Some(name) || table.named_at > cut {
                    return Err(unnamed());
                }
                self.view_in(&log, head, target, cut).await
            };
            try_join_all(names.iter().zip(guesses).map(view)).await
        };
        short_cut(views.await)
    }

    /// The pin that had this name a while ago, which is good only as a guess.
    pub async fn last_pin_named(&self, name: &str) -> Result<Option<NamedPin>> {
        match self.lake().cached() {
            Some(lake) => Ok(lake.state.catalog.pins.get(name).cloned()),
            None => self.label(name).await,
        }
    }

    /// The table that had this name a while ago, which is good only as a guess.
    pub(crate) async fn last_table_named(&self, name: &str) -> Result<Option<TableId>> {
        if let Some(lake) = self.lake().cached() {
            return Ok(lake.state.catalog.names.get(name).copied());
        }
        if let Some(&table) = self.0.labels.lock().get(name) {
            return Ok(Some(table));
        }
        let table = self.label(name).await?;
        self.0.labels.lock().extend(table.map(|table| (name.to_owned(), table)));
        Ok(table)
    }

    async fn table_id_in_lake(&self, name: &str) -> Result<TableId> {
        self.lake().refresh().await?.state.catalog.table(name)
    }

    /// A table's definition as last seen, read afresh only if it has never been seen.
    pub async fn definition(&self, table: TableId) -> Result<Arc<Definition>> {
        match self.log(table).last_definition() {
            Some(definition) => Ok(definition),
            None => self.latest_definition(table).await,
        }
    }

    /// A table's definition as it is now, for a process that is about to write.
    pub async fn latest_definition(&self, table: TableId) -> Result<Arc<Definition>> {
        Ok(self.describe(table, true).await?.definition)
    }

    /// The table that had this name a while ago, unless the lake log is quiet enough to just read.
    async fn guess_table(&self, name: &str) -> Result<Option<TableId>> {
        let (lake, now) = (self.lake(), self.objects().now());
        if lake.cached().is_some_and(|head| head.positions_in(lake.staleness(), now) <= FEW) {
            return Ok(None);
        }
        self.last_table_named(name).await
    }

    /// A writer asks the table's relay, which has the log open and saves it dozens of requests.
    async fn describe(&self, table: TableId, will_write: bool) -> Result<Description> {
        let log = self.log(table);
        let _ = will_write;
        let description = self.describe_here(&log).await?;
        *log.told_definition.lock() = Some(description.definition.clone());
        Ok(description)
    }

    pub(crate) async fn describe_here(&self, log: &Log) -> Result<Description> {
        let mut head = log.refresh().await?;
        if may_be_redescribed(&head.state) {
            head = self.with_latest_verdicts(log, head).await?;
        }
        let table = &head.state.table;
        let definition = table.definition.clone().filter(|_| table.exists());
        let definition = definition.ok_or_else(super::dropped)?;
        Ok(Description { name: table.name.clone(), definition })
    }
}

/// Whether the queue holds anything that may be a rename, a drop or a new definition.
pub(super) fn may_be_redescribed(state: &State) -> bool {
    state.queue.iter().any(|entry| match &entry.action {
        Action::Change(change) => {
            change.definition.is_some() || change.operation == Operation::Drop
        }
        action => matches!(action, Action::Nothing),
    })
}

/// Fails unless a table may have this name.
pub fn check_name(name: &str) -> Result<()> {
    if ledgerline_format::is_valid_name(name) {
        return Ok(());
    }
    Err(Error::InvalidInput(format!(
        "{name:?} is not a valid name: use letters, digits, '_', '-' and '.', and start with neither '-' nor '.'"
    )))
}
