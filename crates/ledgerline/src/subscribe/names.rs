//! The names of a table's subscribers: beginning, listing and forgetting them (R20).

use std::collections::BTreeMap;

use futures::future::try_join_all;
use ledgerline_commit::{Sent, explain};
use ledgerline_format::Refusal;
use ledgerline_format::place::{PlaceKey, Reached};
use ledgerline_format::stopped::Job;
use ledgerline_format::subscriber::{LONGEST_NAME, MOST_SUBSCRIBERS, Subscriber, SubscriberEdit};
use ledgerline_log::{Output, Place, Standing};

use crate::{
    Error, Isolation, Lake, Offsets, Reason, Result, Table, TableId, TableView, Version, invalid,
};

const BEGIN_AGAIN: &str = "Unsubscribe it, and say where it is to begin again";
/// How often a place is read again because another process has changed it.
pub(super) const ATTEMPTS: usize = 256;

/// The record with which a subscription begins.
pub(super) enum Start {
    /// Its table has it.
    Saved(Subscriber),
    /// It is left to the name's first save, since it would end a backup.
    Deferred(Subscriber),
}

impl Table {
    /// Its named subscribers, each with the last version that it is known to be done with.
    pub async fn subscribers(&self) -> Result<BTreeMap<String, Version>> {
        let records = self.head().await?.state.table.subscribers.clone();
        let places = records
            .into_iter()
            .map(async |(name, record)| self.lake.logs().place(self.id, &name, record).await);
        let places = try_join_all(Vec::from_iter(places)).await?;
        let (head, mut versions) = (self.head().await?, BTreeMap::new());
        for read in places {
            let name = read.key.name.clone();
            let place = match head.state.table.subscribers.get(&name) {
                Some(record) if record.is_still(&read.renewed()) => Some(read),
                Some(record) => self.place(&name, *record).await?,
                None => None,
            };
            versions.extend(place.and_then(|it| it.version()).map(|version| (name, version)));
        }
        Ok(versions)
    }

    /// Forgets a named subscriber. It holds nothing back, the processes that have its name can save
    /// no more, and the name may begin anywhere again.
    pub async fn unsubscribe(&self, name: &str) -> Result<()> {
        let none =
            || Error::NotFound(format!("{:?} has no subscriber named {name:?}", self.name()));
        let mut record = self.subscriber(name).await?.ok_or_else(none)?;
        for _ in 0..ATTEMPTS {
            let Some(place) = self.place(name, record).await? else { return Ok(()) };
            if Box::pin(self.end_subscriber(&place)).await? {
                return Ok(());
            }
            match self.subscriber(name).await? {
                Some(now) if now.id == record.id => record = now,
                _ => return Ok(()),
            }
        }
        Err(contended(name))
    }

    /// A name's record, and the table at its place. A new name is first saved at `after`, or else at
    /// the latest version.
    pub(super) async fn resume(
        &self,
        name: &str,
        after: Option<Version>,
    ) -> Result<(Start, TableView)> {
        if !(1..=LONGEST_NAME).contains(&name.len()) {
            return Err(invalid(format!(
                "a subscriber's name takes from 1 to {LONGEST_NAME} bytes"
            )));
        }
        for _ in 0..ATTEMPTS {
            let Some(record) = self.subscriber(name).await? else {
                match self.begin_subscriber(name, after).await? {
                    Some(begun) => return Ok(begun),
                    None => continue,
                }
            };
            let Some(place) = self.place(name, record).await? else { continue };
            match place.standing() {
                Standing::At(at) => {
                    return Ok((Start::Saved(place.record), self.view_of_place(name, at).await?));
                }
                Standing::Ended => self.edit_subscriber(place.edit(None)).await?,
                Standing::Lost => return Err(lost(&place)),
            };
        }
        Err(contended(name))
    }

    async fn subscriber(&self, name: &str) -> Result<Option<Subscriber>> {
        let logs = self.lake.logs();
        let head = logs.settled(&logs.log(self.id)).await?;
        // A dropped table still owes a name the commits before the drop, but takes no new name.
        match head.state.table.subscribers.get(name) {
            Some(record) => Ok(Some(*record)),
            None => self.unless_dropped(head).map(|_| None),
        }
    }

    /// The place of the subscriber that had this record. None if it has been unsubscribed.
    ///
    /// The record is read last. Otherwise the output may hold a successor's place instead of this one.
    async fn place(&self, name: &str, mut record: Subscriber) -> Result<Option<Place>> {
        for _ in 0..ATTEMPTS {
            let place = Box::pin(self.lake.logs().place(self.id, name, record)).await?;
            if place.record.output.is_none() {
                return Ok(Some(place));
            }
            match self.subscriber(name).await?.filter(|it| it.id == record.id) {
                Some(now) if now.is_still(&place.renewed()) => return Ok(Some(place)),
                Some(now) => record = now,
                None => return Ok(None),
            }
        }
        Err(contended(name))
    }

    /// None if another process came first.
    async fn begin_subscriber(
        &self,
        name: &str,
        after: Option<Version>,
    ) -> Result<Option<(Start, TableView)>> {
        let start = self.start_after(after).await?;
        let id = self.lake.logs().objects().env().random();
        let record = Subscriber::at(id, start.log_view().mark.into());
        if self.lake.writer().is_at_backup().await? {
            // Unrecorded, a name that begins at the latest version would skip commits on a restart.
            return match after {
                Some(_) => Ok(Some((Start::Deferred(record), start))),
                None => Err(invalid(format!(
                    "this lake is a backup, which the new subscriber {name:?} would end: say after \
                     which version it begins, or first take the backup over by writing to it"
                ))),
            };
        }
        Sent::begin_steps();
        match self.edit_subscriber(SubscriberEdit::new(name.to_owned(), None, Some(record))).await {
            Err(Error::Expired(_)) if after.is_none() => Ok(None),
            is_saved => Ok(is_saved?.then_some((Start::Saved(record), start))),
        }
    }

    async fn view_of_place(&self, name: &str, at: Reached) -> Result<TableView> {
        let Reached { version, time } = at;
        let view = self.start_after(Some(version)).await;
        let is_doubted = match &view {
            Ok(view) => time.is_some_and(|it| it != view.log_view().mark.time),
            Err(error) => matches!(error, Error::NotFound(_)),
        };
        let checked = if is_doubted { self.check_place(version, time).await } else { Ok(()) };
        checked.and(view).map_err(|error| match error {
            Error::Expired(why) => Error::Expired(format!(
                "the subscriber {name:?} stopped at version {version}, and {why}. {BEGIN_AGAIN}"
            )),
            error => error,
        })
    }

    /// Ends a place where it lies, and then removes its record. False if either has changed.
    async fn end_subscriber(&self, place: &Place) -> Result<bool> {
        Sent::begin_steps();
        let mut has_ended = false;
        if place.standing() != Standing::Ended
            && let Some(moves) = moves_in_output(place, Reached::ENDED)
        {
            match self.lake.move_place(&place.key, moves).await {
                Ok(true) => has_ended = true,
                // A table that cannot take this offset takes none from the subscriber either.
                Err(Error::InvalidInput(_)) => {}
                other => return other,
            }
        }
        self.edit_subscriber(place.edit(None)).await.map_err(|error| match error {
            error if has_ended => in_doubt(&place.key.name, &error.to_string()),
            error => error,
        })
    }

    /// Has a stopped subscriber's record count on no more of this output than a restore has kept.
    pub(crate) async fn take_record_back(&self, key: &PlaceKey, at: Reached) -> Result<()> {
        let (logs, name) = (self.lake.logs(), &key.name);
        for _ in 0..ATTEMPTS {
            let source = logs.unless_gone(key.table).await?;
            let record = source.and_then(|it| it.state.table.subscribers.get(name).copied());
            let is_ahead = |it: &Subscriber| {
                (it.id, it.output) == (key.id, Some(self.id))
                    && it.version > at.version
                    && it.follows != Some(at.version)
            };
            let Some(record) = record.filter(is_ahead) else { return Ok(()) };
            let back = Subscriber {
                version: at.version,
                time: at.time,
                follows: Some(at.version),
                ..record
            };
            let edit = SubscriberEdit::new(name.clone(), Some(record), Some(back));
            if self
                .lake
                .table_by_id(key.table, &key.table.to_string())
                .edit_subscriber(edit)
                .await?
            {
                return Ok(());
            }
        }
        Err(contended(name))
    }

    /// False if the table no longer has the record that the edit replaces.
    pub(super) async fn edit_subscriber(&self, edit: SubscriberEdit) -> Result<bool> {
        let name = &edit.name.clone();
        let doubt = || in_doubt(name, "its record got no answer").to_string();
        let save = self.lake.writer().record_or_doubt(self.id.into(), edit.into(), doubt);
        match Box::pin(save).await {
            Ok(Ok(())) => Ok(true),
            Ok(Err(Refusal::Conflict(..))) => Ok(false),
            Ok(Err(Refusal::Malformed)) => Err(invalid(format!(
                "{:?} takes {MOST_SUBSCRIBERS} named subscribers at most: unsubscribe some",
                self.name()
            ))),
            Ok(Err(refusal)) => Err(explain(self.name(), refusal)),
            Err(error) => Err(error),
        }
    }
}

impl Lake {
    /// Commits the moves of a place, and no rows. False if it no longer stands where they begin.
    pub(super) async fn move_place(
        &self,
        key: &PlaceKey,
        (output, offsets): (TableId, Offsets),
    ) -> Result<bool> {
        let transaction = self.transaction(Isolation::default());
        transaction.move_places(output, offsets).await?;
        match Box::pin(transaction.commit_tables()).await {
            Ok(_) => Ok(true),
            Err(Error::Conflict { reason: Reason::Sequence, .. } | Error::NotFound(_)) => Ok(false),
            Err(Error::CommitUnknown(_)) => Err(in_doubt(&key.name, "its commit got no answer")),
            Err(error) => Err(error),
        }
    }
}

/// The table in which a place moves, and the moves that take it to a commit, if it has such a table.
pub(super) fn moves_in_output(place: &Place, to: Reached) -> Option<(TableId, Offsets)> {
    let Output::Live(head) = &place.output else { return None };
    Some((place.record.output?, head.state.table.moving_place(&place.key, to)))
}

pub(super) fn lost(place: &Place) -> Error {
    if let (Some(then), Output::Live(head)) = (place.stopped(), &place.output) {
        let output = head.state.table.name.as_deref().unwrap_or("its output");
        return explain(output, Job::Subscriber(place.key.clone()).refusal(then));
    }
    let name = &place.key.name;
    Error::Expired(format!(
        "the place of the subscriber {name:?} was saved in a table that is gone, or that has lost \
         its last commits, or all its work to a restore. {BEGIN_AGAIN}"
    ))
}

pub(super) fn contended(name: &str) -> Error {
    Error::Unavailable(format!("others keep changing the subscriber {name:?}; try again"))
}

fn in_doubt(name: &str, why: &str) -> Error {
    Error::Indeterminate(format!(
        "the subscriber {name:?} may or may not have been changed: make the call again ({why})"
    ))
}
