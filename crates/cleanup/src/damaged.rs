//! Dropping a table whose log is damaged, and so can take no record of its own drop.
//!
//! Its log is shut, as a purge would shut it, and only then does the lake free its name. So no
//! process that still holds the table can commit to it under a name that has passed to another.
//!
//! A table that is damaged after its drop is purged by what the lake log says of it. Until then a
//! repair can shut its log.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_bucket::{Claim, Hedging};
use ledgerline_commit::Writer;
use ledgerline_format::{
    Definition, Error, Floor, IdSet, Kind, Naming, Position, Result, Segment, State, TableId, Time,
    codec, layout,
};
use ledgerline_log::{Floors, Logs};
use ledgerline_manifest::Shape;

use crate::Options;
use crate::agreement::verify_known;
use crate::end::last_listed;
use crate::listing::Listing;
use crate::sweep::Sweep;

/// No log has this position. Among the kept ones it says that the log was shut while damaged.
pub const DAMAGED: Position = 0;
/// A committer that keeps ahead for longer reads the floors at its next checkpoint.
const CLAIMS: u64 = 64;
/// A date that is further ahead came from a wrong node.
const MISDATED: Duration = Duration::from_hours(1);
/// Between one look at a log that seems damaged and the next.
pub const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];

/// Drops the table that has this name, also if its log cannot be read.
pub async fn drop_table(writer: &Writer, name: &str) -> Result<()> {
    drop_named(writer, Kind::Table, name).await
}

/// The same, for a table or a view.
pub async fn drop_named(writer: &Writer, kind: Kind, name: &str) -> Result<()> {
    let (table, found) = writer.holder(name).await?;
    found.require(kind, name)?;
    drop_found(writer, table, name, false).await
}

/// A damaged table that a pin holds is refused, unless the drop `may_end_pins`.
pub async fn drop_ending_pins(writer: &Writer, name: &str, may_end_pins: bool) -> Result<()> {
    drop_found(writer, writer.holder(name).await?.0, name, may_end_pins).await
}

async fn drop_found(writer: &Writer, table: TableId, name: &str, may_end_pins: bool) -> Result<()> {
    let logs = writer.logs();
    let is_gone = match check_readable(logs, table).await {
        // Damage to the lake's own log is no reason to shut a table's.
        Err(Error::Corrupt { key, .. }) if layout::table_of(&key) == Some(table) => false,
        // An earlier call may have died half-way.
        Err(Error::NotFound(_)) => true,
        _ => {
            writer.drop_table_from(table, name, None).await?;
            Box::pin(crate::subscribers::copy_places(writer, table)).await;
            return Ok(());
        }
    };
    if !may_end_pins && let Some(pin) = pin_holding(logs, table).await? {
        return Err(Error::InvalidInput(format!(
            "the table {name:?} is damaged, and a drop would end the pin {pin:?}: mend the table, \
             or unpin that first"
        )));
    }
    let sweep = Sweep::begin(writer, table.into(), Options::default()).await?;
    let dropped = async {
        if !is_gone {
            sweep.shut().await?;
        }
        writer.free_name(table, name).await
    };
    dropped.await.map_err(|error| match error {
        Error::Unavailable(why) => Error::Indeterminate(format!(
            "the damaged table {name:?} may be partly dropped: drop it again ({why})"
        )),
        error => error,
    })
}

/// The name of a pin that holds the table.
pub async fn pin_holding(logs: &Logs, table: TableId) -> Result<Option<String>> {
    let mut pins = crate::pins(logs).await?.into_iter();
    Ok(pins.find(|(_, pin)| pin.tables.values().any(|(id, _)| *id == table)).map(|(name, _)| name))
}

/// Shuts the log of the table that was dropped at this time, as if it had been dropped while damaged.
pub async fn shut_dropped(writer: &Writer, table: TableId, dropped: Time) -> Result<()> {
    // This bars an undrop as a purge would (R22), but leaves the files their retention.
    let naming = Naming { retention: None, ..Naming::before_purge(table, dropped) };
    writer.name_without_parts(naming, &table.to_string()).await?;
    Sweep::begin(writer, table.into(), Options::default()).await?.shut().await
}

/// Fails if a cleaner could not read the table, whatever this process remembers of it.
pub async fn check_readable(logs: &Logs, table: TableId) -> Result<()> {
    let look = || async {
        let logs = Logs::new(logs.objects().clone(), Shape::USUAL);
        match logs.settled_or_stopped(&logs.log(table)).await?.state.table.definition {
            Some(_) => Ok(()),
            None => verify_known(&logs, table).await,
        }
    };
    confirmed(look).await
}

/// To shut a log cannot be undone, so damage counts only if it is found again and again.
pub async fn confirmed<F: Future<Output = Result<()>>>(look: impl Fn() -> F) -> Result<()> {
    for pause in PAUSES {
        match look().await {
            Err(Error::Corrupt { .. }) => tokio::time::sleep(pause).await,
            outcome => return outcome,
        }
    }
    look().await
}

impl Sweep<'_> {
    /// Publishes the floor `gone`, and deletes nothing.
    async fn shut(&self) -> Result<()> {
        let log = self.log.id();
        let last = self.last_written().await?;
        // The log cannot say which positions are held, so they all stay occupied.
        let mut kept = IdSet::new();
        kept.insert_range(DAMAGED..=last.saturating_add(CLAIMS));
        self.objects.put(&layout::kept(log), codec::encode(&kept), Hedging::Normal).await?;
        // A floor that is itself damaged would hide any later one.
        let mut mended = BTreeSet::new();
        let floors = loop {
            match self.log.floors(Floors::default(), Hedging::Normal).await {
                Err(Error::Corrupt { key, .. }) if mended.insert(key.clone()) => {
                    self.objects.put(&key, codec::encode(&Floor::Gone), Hedging::Normal).await?;
                }
                floors => break floors?,
            }
        };
        self.raise_floor(floors, Floor::Gone).await?;
        // A holder reads no floor until it loses a position (R1).
        for position in (last..).skip(1).take(CLAIMS as usize) {
            let blank = codec::encode(&Segment { position, ..Segment::default() });
            let key = layout::segment(log, position);
            if let Claim::Won = self.objects.claim(&key, blank, Hedging::Normal).await? {
                break;
            }
        }
        Ok(())
    }

    /// The last position that is taken. A listing may lag far behind a busy log.
    async fn last_written(&self) -> Result<Position> {
        let (mut last, mut stride) = (last_listed(self.logs, &self.log, 0).await?, 1);
        while stride > 0 {
            let key = layout::segment(self.log.id(), last.saturating_add(stride));
            match self.objects.get(&key, None, Hedging::Normal).await? {
                Some(_) if last < Position::MAX - stride => {
                    (last, stride) = (last + stride, stride.saturating_mul(2));
                }
                _ => stride /= 2,
            }
        }
        Ok(last)
    }

    /// Whether a log that is gone was shut while damaged, and its files may yet be wanted.
    pub async fn spares_damaged(
        &self,
        table: TableId,
        dropped: Time,
        retention: Option<Duration>,
    ) -> Result<bool> {
        let kept: IdSet = self.objects.read_named(&layout::kept(table.into())).await?;
        Ok(kept.contains(DAMAGED) && self.retains(dropped, retention).await)
    }

    /// If a table was damaged before its drop, its own retention is unknown, and it gets the usual one.
    async fn retains(&self, dropped: Time, retention: Option<Duration>) -> bool {
        let end = dropped + retention.unwrap_or(Definition::default().retention);
        if end > self.now() {
            return true;
        }
        self.objects.outlast(end).await;
        false
    }

    /// In a backup that has been taken over, purges the copy of a damaged table when the original would have.
    pub async fn finish_stopped(
        &mut self,
        table: TableId,
        dropped: Time,
        retention: Option<Duration>,
    ) -> Result<()> {
        if self.retains(dropped, retention).await {
            return Ok(());
        }
        // Nobody has held a position in it.
        self.erase(Some(&State::default())).await?;
        self.forget(table).await
    }

    /// Whether a log that is gone was shut while damaged, and the lake still knows its table. The
    /// lake is read last, as the table may be newer than all that this cleaner has seen of it.
    pub async fn awaits_its_purge(&self) -> Result<bool> {
        let kept: IdSet = self.objects.read_named(&layout::kept(self.log.id())).await?;
        if !kept.contains(DAMAGED) {
            return Ok(false);
        }
        let lake = self.logs.lake().refresh().await?;
        let mut known = lake.state.catalog.names.values().chain(lake.state.catalog.dropped.keys());
        Ok(known.any(|table| self.log.id() == (*table).into()))
    }

    /// Whether the lake log shows that nothing is left of a dropped table that anyone may read.
    pub async fn is_due_though_damaged(
        &self,
        table: TableId,
        dropped: Time,
        retention: Option<Duration>,
    ) -> Result<bool> {
        let Some(then) = retention.map(|it| self.now() - it).filter(|then| dropped <= *then) else {
            return Ok(false);
        };
        // The drop may have landed after its date (R13), but not after the segment that noted it.
        let recent = then.next()..self.objects.now_or_later() + MISDATED;
        let mut listing = Listing::all(table.into(), "log/");
        while let Some(page) = listing.next(self.objects).await? {
            if page.iter().any(|found| recent.contains(&found.modified)) {
                return Ok(false);
            }
        }
        self.objects.outlast(self.now()).await;
        Ok(pin_holding(self.logs, table).await?.is_none())
    }

    /// Purges a table without reading its log, unless its drop of that time has been undone.
    pub async fn purge_damaged(&mut self, table: TableId, dropped: Time) -> Result<()> {
        if !self.options.dry_run {
            // Its own log can take no fence, so the lake log puts this and an undrop in order (R22).
            let naming = Naming::before_purge(table, dropped);
            match self.writer.name_without_parts(naming, &table.to_string()).await {
                Err(Error::NotFound(_)) => return Ok(()),
                outcome => outcome?,
            }
            self.shut().await?;
            self.erase(None).await?;
        }
        self.forget(table).await
    }
}
