//! Raising a whole lake to the second format. `spec/upgrade.md` has the rules, and why they hold.
//!
//! Each step can be done again, and no table gains a version. So an upgrade may be killed at any
//! request, and any number may run at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use ledgerline_bucket::{Creation, Hedging};
use ledgerline_commit::{Local, Writer, explain};
use ledgerline_format::adoption::SETTINGS_READ;
use ledgerline_format::upgrade::{CONSENT, Format, Required};
use ledgerline_format::{Action, Error, Floor, LogId, Result, Table, TableId, codec, layout};
use ledgerline_log::{Floors, Head, Logs};
use ledgerline_manifest::Shape;
use serde::Serialize;

use crate::Failures;
use crate::subscribers::anchor_places;

const TABLES_AT_ONCE: usize = 128;

/// How to upgrade.
#[derive(Clone, Copy, Debug, Default)]
pub struct UpgradeOptions {
    /// Lets it upgrade a backup, which is then a lake of its own and takes no more rounds.
    pub take_over: bool,
    /// Writes nothing, and reports what it would do.
    pub dry_run: bool,
}

/// What an upgrade did, or in a dry run would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct UpgradeReport {
    /// False if the lake was in this release's format already.
    pub upgraded: bool,
    /// How many tables were in the older format, dropped ones too.
    pub tables: u64,
    /// The tables that it left out since their logs are damaged, by name, or if dropped by id.
    pub damaged: Vec<String>,
    /// The tables that an older release adopted, and that still lack their sources' settings. It
    /// cannot read those, since any writer may have chosen a source's address.
    pub adopted: Vec<String>,
}

/// What becomes of backups and processes. It is said before anything is written.
pub const UPGRADE_NOTICE: &str = "after an upgrade, older releases refuse this lake, and its \
    present backups take no more rounds: they can still be read, so keep them until a backup to a \
    new place has finished";

/// What was found of one table.
#[derive(Default)]
struct Found {
    was_old: bool,
    has_outputs: bool,
    lacks_settings: bool,
}

struct Upgrade {
    writer: Writer,
    options: UpgradeOptions,
}

/// Upgrades a lake. `progress` hears how many tables are done, of how many.
pub fn upgrade<'a>(
    writer: &'a Writer,
    options: UpgradeOptions,
    progress: &'a (dyn Fn(u64, u64) + Sync),
) -> BoxFuture<'a, Result<UpgradeReport>> {
    Box::pin(async move {
        // It commits by itself, since any relay or leader is of an older release.
        let logs = Logs::new(writer.objects().clone().for_upgrade(), Shape::USUAL);
        let writer = Writer::new(logs, Arc::new(Local), writer.options().clone());
        let upgrade = Upgrade { writer, options };
        let report = upgrade.run(progress).await;
        upgrade.writer.close().await;
        report.map_err(|error| match error {
            // A busy relay holds each next position of its log, so to try again is seldom enough.
            Error::Unavailable(why) => Error::Unavailable(format!(
                "{why}. The upgrade has not ended. A busy process of an older release can hold it \
                 up, so stop any before you run `ledgerline upgrade` again"
            )),
            error => error,
        })
    })
}

impl Upgrade {
    async fn run(&self, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<UpgradeReport> {
        let lake = self.writer.logs().lake();
        let is_backup = self.check_backup().await?;
        let before = match lake.refresh().await {
            Err(error @ Error::Corrupt { .. }) => {
                // `repair` must come first, and it writes the second format.
                self.consent().await?;
                return Err(error);
            }
            head => head?,
        };
        let is_due = before.state.format != Format::Second;
        if is_due && !self.options.dry_run {
            tracing::warn!("{UPGRADE_NOTICE}");
        }
        // From here on no older release creates, drops or brings back a table.
        if before.state.format == Format::First || is_backup {
            self.record(LogId::Lake, Action::Nothing).await?;
        }
        let catalog = &lake.refresh().await?.state.catalog;
        let named = catalog.names.iter().map(|(name, id)| (*id, name.clone()));
        let dropped = catalog.dropped.keys().map(|id| (*id, id.to_string()));
        let mut report = self.raise_all(dropped.chain(named).collect(), is_due, progress).await?;

        report.upgraded = is_due || report.tables > 0;
        if report.upgraded {
            self.consent().await?;
        }
        if is_due || before.state.position == 0 {
            self.record(LogId::Lake, Action::Require(Required::default())).await?;
        }
        Ok(report)
    }

    /// Whether the lake is a backup, which it has leave to take over.
    async fn check_backup(&self) -> Result<bool> {
        let objects = self.writer.objects();
        objects.require_lake().await?;
        objects.last_round().await?;
        if objects.is_backup() && !self.options.take_over {
            return Err(Error::InvalidInput(
                "this is a backup, and an upgrade would make it a lake of its own, which takes no \
                 more rounds: it can be read as it is. To take it over, pass --take-over or \
                 take_over=True"
                    .to_owned(),
            ));
        }
        Ok(objects.is_backup())
    }

    /// A table that fails holds up no other, and the first error comes back at the end.
    async fn raise_all(
        &self,
        tables: BTreeMap<TableId, String>,
        is_due: bool,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<UpgradeReport> {
        let (mut report, mut failures) = (UpgradeReport::default(), Failures::new(TABLES_AT_ONCE));
        let (mut followed, mut done, total) = (Vec::new(), 0, tables.len() as u64);
        let raise = async |(table, name)| (table, name, Box::pin(self.raise(table, is_due)).await);
        let mut raised = stream::iter(tables).map(raise).buffer_unordered(TABLES_AT_ONCE);
        while let Some((table, name, outcome)) = raised.next().await {
            match failures.note(outcome)? {
                Some(Some(Found { was_old, has_outputs, lacks_settings })) => {
                    report.adopted.extend(lacks_settings.then_some(name));
                    report.tables += u64::from(was_old);
                    followed.extend((has_outputs && (was_old || is_due)).then_some(table));
                }
                Some(None) => report.damaged.push(name),
                None => {}
            }
            done += 1;
            progress(done, total);
        }
        failures.end()?;
        report.damaged.sort();
        report.adopted.sort();
        followed.retain(|_| !self.options.dry_run);
        let anchor = |table| anchor_places(&self.writer, table);
        let anchored = stream::iter(followed).map(anchor).buffer_unordered(TABLES_AT_ONCE);
        anchored.collect::<Vec<_>>().await.into_iter().collect::<Result<()>>().map(|()| report)
    }

    /// None if the table's log is damaged.
    async fn raise(&self, table: TableId, is_due: bool) -> Result<Option<Found>> {
        match self.raise_sound(table).await {
            // Its purge has begun, or it is a backup's copy that has stopped.
            Err(Error::NotFound(_)) => Ok(Some(Found::default())),
            Err(Error::Corrupt { key, .. }) if layout::table_of(&key) == Some(table) => {
                match if is_due { self.publish_floor(table).await } else { Ok(()) } {
                    Ok(()) | Err(Error::Corrupt { .. }) => Ok(None),
                    Err(error) => Err(error),
                }
            }
            found => found.map(Some),
        }
    }

    async fn raise_sound(&self, id: TableId) -> Result<Found> {
        let logs = self.writer.logs();
        let is_open = |head: &Arc<Head>| head.state.open_parts().next().is_some();
        let head = match logs.unless_gone(id).await {
            // A committed part that was left open has no version until the record below (R21).
            Err(error @ Error::Unavailable(_)) => {
                Some(logs.log(id).cached().filter(is_open).ok_or(error)?)
            }
            head => head?,
        };
        let Some(head) = head else { return Ok(Found::default()) };
        let was_old = head.state.format == Format::First;
        if was_old {
            if may_be_under_purge(&head.state.table) {
                self.publish_floor(id).await?;
            }
            self.record(id.into(), Action::Nothing).await?;
        }
        // An older release may have added a subscriber until then.
        let head = self.writer.logs().log(id).cached().unwrap_or(head);
        let has_outputs = head.state.table.subscribers.values().any(|it| it.output.is_some());
        // In a dry run, the table's log may have yet to note that it was created.
        let definition = head.state.definitions().max_by_key(|it| it.revision);
        let lacks_settings = !head.state.table.dropped
            && definition.is_some_and(|it| {
                it.adoption.is_some() && !it.properties.contains_key(SETTINGS_READ)
            });
        Ok(Found { was_old, has_outputs, lacks_settings })
    }

    /// Repeats a log's last floor in the second format. A purge must publish the floor after it.
    async fn publish_floor(&self, table: TableId) -> Result<()> {
        let (log, objects) = (self.writer.logs().log(table), self.writer.objects());
        if self.options.dry_run {
            return Ok(());
        }
        loop {
            let Floors { count, last, .. } =
                log.floors(log.known_floors(), Hedging::Normal).await?;
            let (key, floor) = (layout::floor(log.id(), count), last.unwrap_or(Floor::at_start()));
            if floor == Floor::Gone
                || objects.create(&key, codec::encode(&floor)).await? == Creation::Created
            {
                // So that its next segment tells readers of it.
                return log.floors(log.known_floors(), Hedging::Normal).await.map(drop);
            }
        }
    }

    async fn record(&self, log: LogId, action: Action) -> Result<()> {
        if self.options.dry_run {
            return Ok(());
        }
        let outcome = self.writer.record(log, action).await?;
        outcome.map(drop).map_err(|refusal| explain(&layout::home(log), refusal))
    }

    async fn consent(&self) -> Result<()> {
        if self.options.dry_run {
            return Ok(());
        }
        self.writer.objects().create(CONSENT, Bytes::new()).await.map(drop)
    }
}

/// Whether an older release may have made up its mind to purge a table or to shut its log, which it
/// does with no record there. 0.1.0 takes a log with subscribers or undrops for a damaged one.
fn may_be_under_purge(table: &Table) -> bool {
    table.dropped || !table.undone_drops.is_empty() || !table.subscribers.is_empty()
}
