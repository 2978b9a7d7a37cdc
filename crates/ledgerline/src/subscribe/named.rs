//! A named subscriber, and the saving of its place (R20).
//!
//! Each save says where the place must stand, so of two processes with one name only one gets on.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_commit::explain;
use ledgerline_format::subscriber::{LONGEST_NAME, MOST_SUBSCRIBERS, Subscriber, SubscriberEdit};
use ledgerline_format::{Action, Refusal, feature};
use ledgerline_log::{Output, Place};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::{Error, Move, Reason, Result, Table, TableId, TableView, Version, invalid};

const BEGIN_AGAIN: &str = "Unsubscribe it, and say where it is to begin again";

/// One process's hold on a name.
#[derive(Debug)]
pub(crate) struct Named {
    table: Table,
    name: String,
    /// As this process found it, or last saved it.
    place: Place,
    /// Whoever has recorded a version up to this, no other process need have done any work.
    harmless: Version,
}

/// Says that a subscriber is done with some changes, and with all before them.
#[derive(Clone, Debug)]
pub(crate) struct Done {
    pub(super) named: Arc<Mutex<Named>>,
    /// The versions after the first of these, up to the second, changed no row.
    pub(super) skipped: (Version, Version),
    pub(super) through: Version,
}

impl Table {
    /// Its named subscribers, each with the last version that it is done with.
    pub async fn subscribers(&self) -> Result<BTreeMap<String, Version>> {
        let records = self.head().await?.state.table.subscribers.clone();
        let places = records.into_iter().map(async |(name, record)| {
            let place = self.lake.logs().place(self.id, &name, record).await?;
            Result::<_>::Ok((name, place.version()))
        });
        Ok(try_join_all(Vec::from_iter(places)).await?.into_iter().collect())
    }

    /// Forgets a named subscriber. It holds nothing back, and the name may begin anywhere again.
    pub async fn unsubscribe(&self, name: &str) -> Result<()> {
        let none =
            || Error::NotFound(format!("{:?} has no subscriber named {name:?}", self.name()));
        let mut record = Some(self.subscriber(name).await?.ok_or_else(none)?);
        while record.is_some() && !self.edit_subscriber(name, record, None).await? {
            record = self.subscriber(name).await?;
        }
        Ok(())
    }

    async fn subscriber(&self, name: &str) -> Result<Option<Subscriber>> {
        Ok(self.head().await?.state.table.subscribers.get(name).copied())
    }

    /// False if the table no longer has `from`.
    async fn edit_subscriber(
        &self,
        name: &str,
        from: Option<Subscriber>,
        to: Option<Subscriber>,
    ) -> Result<bool> {
        let edit = Action::Subscriber(Box::new(SubscriberEdit { name: name.to_owned(), from, to }));
        match Box::pin(self.lake.writer().record(self.id.into(), edit)).await {
            Ok(Ok(_)) => Ok(true),
            Ok(Err(Refusal::Conflict(..))) => Ok(false),
            Ok(Err(Refusal::Malformed)) => Err(invalid(format!(
                "{:?} takes {MOST_SUBSCRIBERS} named subscribers at most: unsubscribe some",
                self.name()
            ))),
            Ok(Err(refusal)) => Err(explain(self.name(), refusal)),
            Err(Error::Unavailable(why)) => Err(Error::Indeterminate(format!(
                "the subscriber {name:?} may or may not have been changed: make the call again ({why})"
            ))),
            Err(error) => Err(error),
        }
    }
}

impl Named {
    /// Finds a name's place. A new name is first saved at `after`, or else at the latest version.
    pub(super) async fn open(table: &Table, name: String, after: Option<Version>) -> Result<Self> {
        if !(1..=LONGEST_NAME).contains(&name.len()) {
            return Err(invalid(format!(
                "a subscriber's name takes from 1 to {LONGEST_NAME} bytes"
            )));
        }
        let record = loop {
            if let Some(record) = table.subscriber(&name).await? {
                break record;
            }
            let start = table.start_after(after).await?;
            if !table.definition().await?.has_feature(feature::SUBSCRIBERS) {
                let table = table.name();
                return Err(Error::Unsupported(format!(
                    "{table:?} is in an older format, which has no named subscribers: run \
                     `ledgerline upgrade {table}`"
                )));
            }
            let id = table.lake.logs().objects().env().random();
            let record = Subscriber { id, version: start.version(), output: None };
            if table.edit_subscriber(&name, None, Some(record)).await? {
                break record;
            }
        };
        let place = table.lake.logs().place(table.id, &name, record).await?;
        if place.output == Output::Purged {
            return Err(Error::Expired(format!(
                "the place of the subscriber {name:?} was saved in a table that is gone. {BEGIN_AGAIN}"
            )));
        }
        Ok(Self { table: table.clone(), name, place, harmless: 0 })
    }

    /// The table at its place.
    pub(super) async fn start(&self) -> Result<TableView> {
        let (name, version) = (&self.name, self.version());
        self.table.start_after(Some(version)).await.map_err(|error| match error {
            Error::Expired(why) => Error::Expired(format!(
                "the subscriber {name:?} stopped at version {version}, and {why}. {BEGIN_AGAIN}"
            )),
            error => error,
        })
    }

    pub(super) fn version(&self) -> Version {
        self.place.version()
    }

    pub(super) fn table(&self) -> &Table {
        &self.table
    }

    /// Saves its place in the table that it follows.
    pub(super) async fn save(&mut self, through: Version) -> Result<()> {
        while self.version() < through {
            self.record(Subscriber { version: through, ..self.place.record }).await?;
        }
        Ok(())
    }

    /// Tries to change its record. If that has changed harmlessly, it takes up the new one instead.
    async fn record(&mut self, wanted: Subscriber) -> Result<()> {
        let (known, harmless) = (self.place.record, self.harmless.max(self.version()));
        // The edit may land even if this call fails, or is cancelled.
        self.harmless = harmless.max(wanted.version);
        let mut now = wanted;
        if !self.table.edit_subscriber(&self.name, Some(known), Some(wanted)).await? {
            self.harmless = harmless;
            let found = self.table.subscriber(&self.name).await?;
            let found = found.filter(|it| it.id == known.id && it.version <= harmless);
            now = found.ok_or_else(|| self.outrun())?;
        }
        if now.output != known.output {
            self.place = Place::new(now);
        }
        self.place.record = now;
        Ok(())
    }

    /// The table that holds its offset, which is the first `written` if it has none yet, and the moves that save
    /// its place there.
    pub(super) async fn moves(
        &mut self,
        through: Version,
        written: &[TableId],
    ) -> Result<(TableId, BTreeMap<String, Move>)> {
        let output = loop {
            match self.place.record.output {
                _ if self.version() >= through => return Err(self.outrun()),
                Some(output) if written.contains(&output) || self.has_output().await? => {
                    break output;
                }
                _ => {}
            }
            let (version, output) = (self.version(), written.first().copied());
            self.record(Subscriber { version, output, ..self.place.record }).await?;
        };
        if self.place.offset.is_none() {
            self.place.leftovers = self.read_place().await?.leftovers;
        }
        let Place { record, offset, leftovers, .. } = self.place.clone();
        let own =
            (record.source(self.table.id, &self.name), Move { from: offset, to: Some(through) });
        let leftovers =
            leftovers.into_iter().map(|(it, at)| (it, Move { from: Some(at), to: None }));
        Ok((output, leftovers.chain([own]).collect()))
    }

    /// Those moves have been saved.
    pub(super) fn note_moved(&mut self, through: Version) {
        self.place = Place { offset: Some(through), ..Place::new(self.place.record) };
    }

    /// False if its output has been dropped, with the offset where this process left it.
    async fn has_output(&self) -> Result<bool> {
        let now = self.read_place().await?;
        if now.output == Output::Dropped && now.offset != self.place.offset {
            return Err(self.outrun());
        }
        Ok(now.output == Output::Live)
    }

    async fn read_place(&self) -> Result<Place> {
        self.table.lake.logs().place(self.table.id, &self.name, self.place.record).await
    }

    fn outrun(&self) -> Error {
        Error::conflict(self.table.name(), self.version(), Reason::Sequence)
    }
}

impl Done {
    pub(super) async fn lock(&self) -> OwnedMutexGuard<Named> {
        let mut named = self.named.clone().lock_owned().await;
        if named.version() >= self.skipped.0 {
            named.harmless = named.harmless.max(self.skipped.1);
        }
        named
    }

    pub(super) async fn save(self) -> Result<()> {
        self.lock().await.save(self.through).await
    }
}
