//! From a table's name to its id.
//!
//! The lake log has the names, but a lake with many transactions is costly to follow. A table's own
//! log also notes its name, so there a guess from a label can be checked instead, in a log
//! that the caller was about to read anyway.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use ledgerline_format::{
    Action, Definition, Error, NamedPin, Operation, Position, Result, State, TableId, Time,
};
use tokio::time::timeout;

use super::short_cut;
use super::snapshot::purged;
use crate::{Head, Log, Logs, Lookup, Need, Target, View};

/// With no more positions than this to read, following the lake log is the cheaper way.
const FEW: u64 = 4;

/// A table that had been unchanged for so long when it was last read is likely to be so still.
const QUIET: Duration = Duration::from_secs(1);

/// What a writer needs to know of a table.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Description {
    /// None while it waits for its first.
    pub name: Option<Arc<str>>,
    /// Its columns and settings.
    pub definition: Arc<Definition>,
    /// The time of its newest commit or change of name, which the writer's commits must follow (R9).
    pub newest: Time,
    /// No request or file may be stamped before this (R2).
    pub fence: Time,
}

impl Logs {
    /// The table that has this name now, or had it at the target's time. Reads its log only once.
    pub async fn view_named(&self, name: &str, target: Target) -> Result<View> {
        check_name(name)?;
        if let Some(table) = self.last_table_named(name).await?
            && let Some((view, head)) =
                short_cut(self.view_and_head(&self.log(table), target).await)?
            && self.confirms_name(table, &head, name, target.time())
        {
            return view;
        }
        let lake = self.look_up(Lookup::of(name)).await?;
        let table = lake.state.catalog.table_at(name, target.time())?;
        self.view_of_holder(&lake, table, name, target).await
    }

    /// Whether a table's own log shows that it has had this name ever since a time.
    pub(super) fn confirms_name(
        &self,
        table: TableId,
        head: &Head,
        name: &str,
        since: Time,
    ) -> bool {
        head.state.table.was_named(name, since) && self.objects().stopped_at(table.into()).is_none()
    }

    /// The last view that this process had of a name, if it was quiet. It is good only as a guess.
    pub async fn likely_view(&self, name: &str) -> Option<View> {
        let listed = self.lake().cached().and_then(|it| it.state.catalog.names.get(name).copied());
        let log = self.log(listed.or_else(|| self.guesses().get(name).copied())?);
        let head = log.cached().filter(|head| head.state.undecided().next().is_none())?;
        let age = self.objects().now().since(head.state.table.mark.time);
        if age.saturating_sub(log.staleness()) < QUIET {
            return None;
        }
        self.view_in(&log, head, Target::Latest, Position::MAX).await.ok()
    }

    /// A table that was opened by `name`. At a time when another table had that name, it is the
    /// other: to open a name and read it at a time gives the same rows after a swap (P8).
    pub async fn view_opened_as(&self, table: TableId, name: &str, target: Target) -> Result<View> {
        let (view, head) = self.view_and_head(&self.log(table), target).await?;
        if target.time() == Time::MAX || self.confirms_name(table, &head, name, target.time()) {
            return view;
        }
        let lake = self.look_up(Lookup::of(name)).await?;
        match lake.state.catalog.holder(name, target.time())? {
            Some(other) if other != table => self.view_of_holder(&lake, other, name, target).await,
            _ => view.map(|view| View { reach: view.reach.by_name_in(&lake), ..view }),
        }
    }

    /// A table that had its name at the target's time. If its log is gone, that time has expired.
    async fn view_of_holder(
        &self,
        lake: &Head,
        table: TableId,
        name: &str,
        target: Target,
    ) -> Result<View> {
        let (view, head) = match self.view_and_head(&self.log(table), target).await {
            Err(error) if target.time() < Time::MAX => return Err(purged(error)),
            found => found?,
        };
        if head.state.table.was_named(name, target.time()) {
            return view;
        }
        view.map(|view| View { reach: view.reach.by_name_in(lake), ..view })
    }

    /// The pin that had this name a while ago, which is good only as a guess.
    pub async fn last_pin_named(&self, name: &str) -> Result<Option<NamedPin>> {
        let pin_in = |lake: &State| lake.catalog.pins.get(name).cloned();
        if let Some((_, pin)) = self.0.last_pin.lock().as_ref().filter(|(its, _)| its == name) {
            return Ok(Some(pin.clone()));
        }
        // Everyone reads the same few pins, and so would ask one prefix for more than a store allows.
        if let Some(remote) = self.remote().filter(|_| self.has_remote()) {
            let lookup = Lookup { at_least: Some(0), ..Lookup::of(name) };
            let told = timeout(self.objects().usual_read() * 2, remote.excerpt(&lookup)).await;
            return Ok(told.ok().and_then(|it| pin_in(&it.ok()??)));
        }
        match self.lake().cached() {
            Some(lake) => Ok(pin_in(&lake.state)),
            None => self.label(name).await,
        }
    }

    /// The table that had this name a while ago, which is good only as a guess.
    pub(crate) async fn last_table_named(&self, name: &str) -> Result<Option<TableId>> {
        let known = self.lake().cached().map(|lake| lake.state.catalog.names.get(name).copied());
        if let Some(table) = known.filter(|_| !self.has_remote()) {
            return Ok(table);
        }
        if let Some(table) = self.guesses().get(name).copied().or(known.flatten()) {
            return Ok(Some(table));
        }
        let table = self.ask_for_table(name).await?;
        self.guesses().extend(table.map(|table| (name.to_owned(), table)));
        Ok(table)
    }

    /// Takes a relay's guess or the label's. Until it is known whether there is a relay, asks both.
    async fn ask_for_table(&self, name: &str) -> Result<Option<TableId>> {
        let Some(remote) = self.remote() else { return self.label(name).await };
        let (mut label, mut guess) = (Box::pin(self.label(name)), remote.guess(name));
        let guess = match remote.is_present() {
            Some(_) => guess.await,
            None => tokio::select! {
                biased;
                label = &mut label => return label,
                guess = &mut guess => guess,
            },
        };
        if guess.is_some() { Ok(guess) } else { label.await }
    }

    /// The table that had this name a while ago, unless the lake log is quiet enough to just read.
    pub async fn guess_table(&self, name: &str) -> Result<Option<TableId>> {
        if !self.has_remote() && self.lake().positions_behind() <= FEW {
            return Ok(None);
        }
        self.last_table_named(name).await
    }

    /// A table's name and definition as they are now. The definition is kept for later writes.
    pub async fn describe(&self, table: TableId) -> Result<Description> {
        let log = self.log(table);
        let told = OptionFuture::from(self.remote().map(|remote| remote.describe(table)));
        let description = match told.await.flatten() {
            Some(description) => description,
            None => self.describe_by(&log, log.head(Need::Summary).await?).await?,
        };
        self.observed().note(description.newest);
        self.objects().hear_of_fence(log.id, description.fence);
        log.note_definition(description.definition.clone());
        Ok(description)
    }

    /// A table's name and definition, by a head of its log and any verdicts that bear on them.
    pub async fn describe_by(&self, log: &Log, mut head: Arc<Head>) -> Result<Description> {
        self.objects().check_not_stopped(log.id)?;
        if may_be_redescribed(&head.state) {
            head = self.with_latest_verdicts(log, head).await?;
        }
        let table = &head.state.table;
        let definition = table.definition.clone().filter(|_| table.exists());
        let definition = definition.ok_or_else(super::dropped)?;
        let (newest, fence) = (head.state.newest_time(), head.state.fence.stamp);
        Ok(Description { name: table.name.clone(), definition, newest, fence })
    }
}

/// Whether the queue holds anything that may be a rename, a drop or a new definition.
pub(crate) fn may_be_redescribed(state: &State) -> bool {
    state.queue.iter().any(|entry| redescribes(&entry.action))
}

/// Whether an action may be one of those.
pub(crate) fn redescribes(action: &Action) -> bool {
    match action {
        Action::Change(change) => {
            change.definition.is_some() || change.operation == Operation::Drop
        }
        action => matches!(action, Action::Nothing),
    }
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
