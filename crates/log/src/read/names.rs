//! From a table's name to its id.
//!
//! The lake log has the names, but a lake with many transactions is costly to follow. A table's own
//! log also notes its name, so there a guess from a label can be checked instead, in a log
//! that the caller was about to read anyway.

use std::sync::Arc;

use ledgerline_format::{Action, Definition, NamedPin, Operation, Result, State, TableId, Time};

use super::short_cut;
use super::snapshot::purged;
use crate::write::check_name;
use crate::{Log, Logs, Target, View};

/// With no more positions than this to read, following the lake log is the cheaper way.
const FEW: u64 = 4;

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
        if let Ok(Some(table)) = self.guess_table(name).await
            && self.describe(table, false).await.is_ok_and(|it| it.name.as_deref() == Some(name))
        {
            return Ok(table);
        }
        self.table_id_in_lake(name).await
    }

    /// The table that has this name now, or had it at the target's time. Reads its log only once.
    pub async fn view_named(&self, name: &str, target: Target) -> Result<View> {
        check_name(name)?;
        if let Some(table) = self.guess_table(name).await?
            && let Some((view, head)) =
                short_cut(self.view_and_head(&self.log(table), target).await)?
            && head.state.table.was_named(name, target.time())
        {
            return view;
        }
        let table = self.lake().look().await?.state.catalog.table_at(name, target.time())?;
        self.view_of_holder(table, target).await
    }

    /// A table that was opened by `name`. At a time when another table had that name, it is the
    /// other: to open a name and read it at a time gives the same rows after a swap (P8).
    pub async fn view_opened_as(&self, table: TableId, name: &str, target: Target) -> Result<View> {
        let (view, head) = self.view_and_head(&self.log(table), target).await?;
        if head.state.table.named_at <= target.time() {
            return view;
        }
        match self.lake().look().await?.state.catalog.predecessor(table, name, target.time())? {
            Some(earlier) => self.view_of_holder(earlier, target).await,
            None => view,
        }
    }

    /// A table that had its name at the target's time. If its log is gone, that time has expired.
    async fn view_of_holder(&self, table: TableId, target: Target) -> Result<View> {
        match self.view_and_head(&self.log(table), target).await {
            Err(error) if target.time() < Time::MAX => Err(purged(error)),
            found => found?.0,
        }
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
        let is_writer = will_write || self.0.relays.as_ref().is_some_and(|it| it.is_in_use());
        let told = if is_writer { self.description_from_relay(table).await } else { None };
        let description = match told {
            Some(description) => description,
            None => self.describe_here(&log).await?,
        };
        *log.told_definition.lock() = Some(description.definition.clone());
        Ok(description)
    }

    pub(crate) async fn describe_here(&self, log: &Log) -> Result<Description> {
        let mut head = if self.is_relay() { log.recheck().await } else { log.glance().await }?;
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
