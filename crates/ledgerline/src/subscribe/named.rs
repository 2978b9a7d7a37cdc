//! One process's hold on a subscriber's name, and the saving of its place (R20).
//!
//! A place has one home at a time: its record, or else the output that the record names. Every way of
//! saving moves it there from where it stood, so of two processes with one name only one gets on.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_commit::Sent;
use ledgerline_format::place::Reached;
use ledgerline_format::subscriber::{Subscriber, SubscriberEdit};
use ledgerline_format::{Mark, Position};
use ledgerline_log::{Head, Output, Place, Standing, purged_under_follower};
use tokio::sync::Mutex;

use super::names::{ATTEMPTS, Start, contended, lost, moves_in_output};
use super::output::output_dropped;
use crate::{Error, Lake, Offsets, Reason, Result, Table, TableId, Version, invalid};

/// One process's hold on a name.
#[derive(Debug)]
pub(crate) struct Named {
    table: Table,
    name: String,
    /// As this process last read or wrote it.
    record: Subscriber,
    /// Whether that record has yet to be saved for the first time.
    is_deferred: bool,
    /// Where this process found the place, or last left it.
    version: Version,
    /// Whoever has moved the place up to this, no other process need have done any work.
    harmless: Version,
    /// The table's `subscribers_at` when the record was last read.
    subscribers_at: Option<Position>,
    /// The place as this process's last move in its output leaves it, should that be saved.
    left: Option<Place>,
}

/// Says that a subscriber is done with some changes, and with all before them.
#[derive(Clone, Debug)]
pub(crate) struct Done {
    pub(super) named: Arc<Mutex<Named>>,
    /// The changes follow the first of these versions, and change no row until after the second.
    pub(super) skipped: (Version, Version),
    pub(super) through: Mark,
    pub(super) promised: Promised,
}

/// The last versions of the changes whose places have been left to transactions, until those are saved.
pub(super) type Promised = Arc<parking_lot::Mutex<BTreeSet<Version>>>;

impl Named {
    pub(super) fn new(table: Table, name: String, start: Start, version: Version) -> Self {
        let is_deferred = matches!(start, Start::Deferred(_));
        let (Start::Saved(record) | Start::Deferred(record)) = start;
        Self {
            table,
            name,
            record,
            is_deferred,
            version,
            harmless: version,
            subscribers_at: None,
            left: None,
        }
    }

    pub(super) fn version(&self) -> Version {
        self.version
    }

    /// The version before a field's drop, if an earlier release moved its place past that in silence.
    pub(super) fn untold(&self) -> Option<Version> {
        self.record.untold.filter(|it| *it < self.version && self.record.version == self.version)
    }

    pub(super) fn table(&self) -> &Table {
        &self.table
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    /// Lets another process have moved the place past the commits that these changes skip.
    pub(super) fn allow_skipped(&mut self, done: &Done) {
        if self.version.max(self.harmless) >= done.skipped.0 {
            self.harmless = self.harmless.max(done.skipped.1);
        }
    }

    /// Fails if these changes, which are in order, would carry the place past others whose
    /// transaction has not been saved.
    pub(super) fn check_promises(&self, all: &[Done]) -> Result<()> {
        let Some(last) = all.last() else { return Ok(()) };
        let mut promised = last.promised.lock();
        promised.retain(|version| *version > self.version);
        let is_left_out = |version: &&Version| all.iter().all(|it| it.through.version != **version);
        promised.range(..last.through.version).find(is_left_out).map_or(Ok(()), |version| {
            Err(invalid(format!(
                "the subscriber {:?} would skip the changes through version {version}, whose \
                 transaction has not been saved. Subscribe again, or be done with those first",
                self.name
            )))
        })
    }

    /// Saves its place by itself. A commit that this takes has the labels of `lake`.
    pub(super) async fn save(&mut self, lake: &Lake, through: Mark) -> Result<()> {
        self.advance(Some(lake), through.into()).await
    }

    /// Its output, if it has one. Fails if its place could not be saved as things stand.
    pub(super) async fn output(&mut self) -> Result<Option<TableId>> {
        if !self.is_deferred {
            self.record = self.read_record().await?;
        }
        self.left = None;
        Ok(Box::pin(self.movable_place(None)).await?.record.output)
    }

    /// Records that the commits from its place up to this one change no row. That claims no work, so
    /// it needs no commit in the output, which another subscriber would have to skip in turn.
    pub(super) async fn skip(&mut self, through: Mark) -> Result<()> {
        self.advance(None, through.into()).await
    }

    async fn advance(&mut self, committing: Option<&Lake>, to: Reached) -> Result<()> {
        if self.version >= to.version {
            return Ok(());
        }
        for _ in 0..ATTEMPTS {
            let place = Box::pin(self.movable_place(None)).await?;
            if self.version >= to.version {
                return Ok(());
            }
            // The move may land even if this call fails, or is cancelled.
            let harmless = self.harmless;
            self.harmless = harmless.max(to.version);
            let commit = committing.zip(moves_in_output(&place, to));
            let left = place.clone().after(commit.as_ref().map(|(_, (_, moves))| moves));
            let has_moved = match commit {
                Some((lake, moves)) => Box::pin(lake.move_place(&place.key, moves)).await?,
                None => {
                    Sent::begin_steps();
                    self.edit(&place, place.skipped_to(to)).await?
                }
            };
            if has_moved {
                (self.version, self.left) = (to.version, left);
                return Ok(());
            }
            self.harmless = harmless;
            self.record = self.read_record().await?;
        }
        Err(contended(&self.name))
    }

    /// Its output, which is `written` if it has none, and the moves that save its place there. No
    /// process may be done with any of the changes from `first` on.
    pub(super) async fn moves(
        &mut self,
        first: &Done,
        through: Mark,
        written: &Table,
    ) -> Result<(TableId, Offsets)> {
        let place = Box::pin(self.movable_place(Some(written))).await?;
        let moves = moves_in_output(&place, through.into());
        let moves = moves.filter(|_| self.version <= first.skipped.1);
        let (output, moves) = moves.ok_or_else(|| self.outrun())?;
        self.left = place.after(Some(&moves));
        Ok((output, moves))
    }

    /// Those moves have been saved.
    pub(super) fn note_moved(&mut self, through: Mark) {
        self.version = through.version;
    }

    /// Its place, once that lies in a live output, or in its record if no output is `wanted`.
    async fn movable_place(&mut self, wanted: Option<&Table>) -> Result<Place> {
        if self.is_deferred {
            Box::pin(self.begin()).await?;
        }
        for _ in 0..ATTEMPTS {
            let Some((mut place, reached)) = self.read_place().await? else { continue };
            let seen = place.record.seen.unwrap_or(0);
            let next = match &place.output {
                Output::None => {
                    let Some(wanted) = wanted else { return Ok(place) };
                    Box::pin(self.try_to_name(wanted, &place)).await?;
                    continue;
                }
                // This shuts out whoever saw the output dropped, and is about to take the place away.
                Output::Live(head) if head.state.may_have_come_back_after(seen) => place.renewed(),
                Output::Live(_) => return Ok(place),
                _ if place.record.output == wanted.map(|it| it.id) => return Err(output_dropped()),
                Output::Dropped(_) | Output::Left(_) | Output::Gone => {
                    place.record.back_at(reached)
                }
            };
            if !self.edit(&place, next).await? {
                self.record = self.read_record().await?;
            } else if next.output == place.record.output {
                place.record = next;
                return Ok(place);
            }
        }
        Err(contended(&self.name))
    }

    /// Saves a deferred record, or takes up that of a process which has begun the name meanwhile.
    async fn begin(&mut self) -> Result<()> {
        let edit = SubscriberEdit::new(self.name.clone(), None, Some(self.record));
        if !self.table.edit_subscriber(edit).await? {
            let found = self.read_table().await?.state.table.subscribers.get(&self.name).copied();
            self.record = found.ok_or_else(|| self.outrun())?;
        }
        self.is_deferred = false;
        Ok(())
    }

    /// Takes a step towards a record that names this output.
    async fn try_to_name(&mut self, output: &Table, place: &Place) -> Result<()> {
        // In this order, so that a purge of the output either finds the record or refuses it.
        let since = Some(self.read_table().await?.state.position);
        if output.lake.prepare_output(output.id, &place.key, place.record.reached()).await? {
            let to = Subscriber { output: Some(output.id), ..place.record };
            let edit = SubscriberEdit { since, ..place.edit(Some(to)) };
            let is_saved = self.table.edit_subscriber(edit).await?;
            self.record = if is_saved { to } else { self.read_record().await? };
        }
        Ok(())
    }

    /// Fails unless the place is where this process left it. None if its record has changed.
    ///
    /// The record is read last, so what was read of the output is from when that held the place.
    async fn read_place(&mut self) -> Result<Option<(Place, Reached)>> {
        if let Some(known) = Box::pin(self.known_place()).await {
            return Ok(Some(known));
        }
        let place = self.table.lake.logs().place(self.table.id, &self.name, self.record).await?;
        if place.record.output.is_some() {
            self.record = self.read_record().await?;
            if !self.record.is_still(&place.renewed()) {
                return Ok(None);
            }
        }
        match place.standing() {
            Standing::At(at)
                if (self.version..=self.harmless.max(self.version)).contains(&at.version) =>
            {
                self.version = at.version;
                Ok(Some((place, at)))
            }
            Standing::At(_) | Standing::Ended => Err(self.outrun()),
            Standing::Lost => Err(lost(&place)),
        }
    }

    /// Spares a steady subscriber the reads of both logs. If a twin has moved on, the move is refused.
    async fn known_place(&mut self) -> Option<(Place, Reached)> {
        let place = Place { record: self.record, ..self.left.take()? };
        match place.standing() {
            Standing::At(at) if at.version == self.version => {
                Some((self.table.lake.logs().undisturbed(place, self.subscribers_at?).await?, at))
            }
            _ => None,
        }
    }

    async fn read_table(&self) -> Result<Arc<Head>> {
        let head = self.table.lake.logs().log(self.table.id).refresh().await;
        head.map_err(|error| purged_under_follower(error, self.version))
    }

    async fn read_record(&mut self) -> Result<Subscriber> {
        let table = &self.read_table().await?.state.table;
        self.subscribers_at = table.subscribers_at;
        let found = table.subscribers.get(&self.name).copied();
        found.filter(|it| it.id == self.record.id).ok_or_else(|| self.outrun())
    }

    async fn edit(&mut self, place: &Place, to: Subscriber) -> Result<bool> {
        let is_saved = self.table.edit_subscriber(place.edit(Some(to))).await?;
        if is_saved {
            self.record = to;
        }
        Ok(is_saved)
    }

    pub(super) fn outrun(&self) -> Error {
        Error::conflict(self.table.name(), self.version, Reason::Sequence)
    }
}
