//! Reading a named subscriber's place (R20).

use std::sync::Arc;

use ledgerline_format::place::{PlaceKey, Reached};
use ledgerline_format::stopped::{Job, Progress};
use ledgerline_format::subscriber::{Subscriber, SubscriberEdit};
use ledgerline_format::{Error, Offsets, Position, Result, Table, TableId, Version, layout};

use crate::{Head, Logs};

/// How far a named subscriber has got.
#[derive(Clone, Debug)]
pub struct Place {
    /// Whose it is.
    pub key: PlaceKey,
    /// What the table that it follows says.
    pub record: Subscriber,
    /// The output that this names, as it was read afterwards.
    pub output: Output,
}

/// A subscriber's output.
#[derive(Clone, Debug)]
pub enum Output {
    /// It has none, so its record holds its place.
    None,
    /// Its place moves in this table.
    Live(Arc<Head>),
    /// Its place must go back to its record before it moves.
    Dropped(Arc<Head>),
    /// That table has gone without handing the place back, which stood here at its last drop.
    Left(Reached),
    /// That table can never be read again.
    Gone,
}

/// Where a subscriber stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is done with this commit.
    At(Reached),
    /// It is unsubscribed, and its record has yet to be removed.
    Ended,
    /// Its output is gone, or has lost commits that its record counts on, or a restore has undone some.
    Lost,
}

impl Place {
    fn output_table(&self) -> Option<&Table> {
        match &self.output {
            Output::Live(head) | Output::Dropped(head) => Some(&head.state.table),
            Output::None | Output::Left(_) | Output::Gone => None,
        }
    }

    /// What its output alone says.
    pub fn offset(&self) -> Option<Reached> {
        match self.output {
            Output::Left(reached) => Some(reached),
            _ => self.output_table()?.reached(&self.key),
        }
    }

    /// Where it must go back to, if a restore of its output has stopped it.
    pub fn stopped(&self) -> Option<Progress> {
        let stopped = &self.output_table()?.stopped;
        (!stopped.is_empty()).then(|| stopped.get(&Job::Subscriber(self.key.clone())).copied())?
    }

    /// What its record and its output say together.
    pub fn standing(&self) -> Standing {
        let (offset, recorded) = (self.offset(), self.record.reached());
        match offset {
            Some(Reached::ENDED) => Standing::Ended,
            _ if matches!(self.output, Output::Gone) => Standing::Lost,
            _ if self.stopped().is_some() => Standing::Lost,
            _ if offset.map(|it| it.version) < self.record.follows => Standing::Lost,
            _ => Standing::At(offset.map_or(recorded, |it| it.max(recorded))),
        }
    }

    /// The last version that it is known to have been done with, unless it is unsubscribed.
    pub fn version(&self) -> Option<Version> {
        match self.standing() {
            Standing::At(reached) => Some(reached.version),
            Standing::Lost if matches!(self.output, Output::Gone) => Some(self.record.version),
            Standing::Lost if let Some(then) = self.stopped() => {
                let start = self.record.follows.map_or(self.record.version, |_| 0);
                Some(then.number().unwrap_or(start))
            }
            // Its record is past the batches that the output has lost.
            Standing::Lost => Some(self.offset().map_or(0, |it| it.version)),
            Standing::Ended => None,
        }
    }

    /// Its record, with the version of its output that was read.
    pub fn renewed(&self) -> Subscriber {
        let seen = self.output_table().map(|it| it.mark.version);
        Subscriber { seen: seen.max(self.record.seen), ..self.record }
    }

    /// Its record, once that has passed commits which change no row.
    pub fn skipped_to(&self, Reached { version, time }: Reached) -> Subscriber {
        let follows = self.offset().map(|it| it.version);
        Subscriber { version, time, follows, untold: None, ..self.renewed() }
    }

    /// The same, once these moves are saved in its output. It keeps only what the next move needs.
    pub fn after(self, moves: Option<&Offsets>) -> Option<Self> {
        let mut head = Head::default();
        head.state.table = self.output_table()?.clone();
        moves.into_iter().for_each(|moves| head.state.table.move_offsets(moves));
        Some(Self { output: Output::Live(head.into()), ..self })
    }

    /// Replaces its record, unless that has changed, or been renewed by a later read of its output.
    pub fn edit(&self, to: Option<Subscriber>) -> SubscriberEdit {
        SubscriberEdit::new(self.key.name.clone(), Some(self.renewed()), to)
    }
}

impl Logs {
    /// What a table records under this name, even if it is dropped. `NotFound` once it is purged.
    pub async fn subscriber(&self, table: TableId, name: &str) -> Result<Option<Subscriber>> {
        Ok(self.log(table).refresh().await?.state.table.subscribers.get(name).copied())
    }

    /// The record of the subscriber that has this offset in `output`, if that is still its place.
    async fn owner(&self, output: TableId, key: &PlaceKey) -> Result<Option<Subscriber>> {
        let head = self.unless_gone(key.table).await?;
        let record = head.and_then(|it| it.state.table.subscribers.get(&key.name).copied());
        Ok(record.filter(|it| (it.id, it.output) == (key.id, Some(output))))
    }

    /// The moves that rid a dropped table of the places that are known to have left it. An older
    /// release would go on moving those after an undrop.
    pub async fn shedding_places(&self, output: TableId, table: &Table) -> Option<Arc<Offsets>> {
        let mut left = Vec::new();
        for key in table.places() {
            if table.reached(&key) != Some(Reached::ENDED)
                && self.owner(output, &key).await == Ok(None)
            {
                left.push(key);
            }
        }
        (!left.is_empty()).then(|| Arc::new(table.removing_places(left)))
    }

    /// The place of the subscriber that `table` has recorded under this name.
    pub async fn place(&self, table: TableId, name: &str, record: Subscriber) -> Result<Place> {
        let key = PlaceKey { table, name: name.to_owned(), id: record.id };
        let output = self.output(record.output).await?;
        // A purge first hands the place back to the record.
        if let Output::Gone = output
            && let Some(record) = self.subscriber(table, name).await?
            && record.id == key.id
        {
            return Ok(Place { key, record, output: Box::pin(self.output_or_copy(record)).await? });
        }
        Ok(Place { key, record, output })
    }

    /// A record's output, or the record's copy of the place if that is gone.
    async fn output_or_copy(&self, record: Subscriber) -> Result<Output> {
        let output = self.output(record.output).await?;
        let (Output::Gone, Some(table), Some(copy)) = (&output, record.output, record.at_drop)
        else {
            return Ok(output);
        };
        let catalog = &self.lake().refresh().await?.state.catalog;
        // A damaged table's log is shut before the lake frees its name.
        let was_last = catalog.last_unnamed(table) == Some(copy.dropped)
            && catalog.names.values().all(|it| *it != table);
        Ok(if was_last { Output::Left(copy.reached) } else { output })
    }

    /// A place as it was left, with its output's latest version, if nothing that its next move would
    /// miss has happened since. Unlike [`Self::place`], a relay can answer this.
    pub async fn undisturbed(&self, mut place: Place, subscribers_at: Position) -> Option<Place> {
        let (source, output) = (self.log(place.key.table), self.log(place.record.output?));
        let (source, output) =
            futures::try_join!(self.glance(&source), self.glance(&output)).ok()?;
        let Output::Live(known) = &mut place.output else { return None };
        let (known, now) = (&mut Arc::make_mut(known).state.table, &output.state.table);
        known.mark = now.mark;
        let is_same = now.exists()
            && now.defined_at == known.defined_at
            && now.restores.get_max() <= known.restores.get_max()
            && now.resumed_at == known.resumed_at;
        (is_same && source.state.table.subscribers_at == Some(subscribers_at)).then_some(place)
    }

    /// The table that a record names as its output, as it is now.
    pub async fn output(&self, output: Option<TableId>) -> Result<Output> {
        let Some(output) = output else { return Ok(Output::None) };
        Ok(match self.unless_gone(output).await? {
            Some(head) if head.state.table.exists() => Output::Live(head),
            Some(head) => Output::Dropped(head),
            None => Output::Gone,
        })
    }

    /// A table's settled head, unless it can never be read again.
    pub async fn unless_gone(&self, table: TableId) -> Result<Option<Arc<Head>>> {
        let position = match self.settled(&self.log(table)).await {
            Ok(head) if head.state.table.definition.is_some() => return Ok(Some(head)),
            Err(Error::NotFound(_)) => return Ok(None),
            head => head?.state.position,
        };
        // A backup has no log of a table that was purged. Any other that is missing may be put back.
        let catalog = &self.lake().refresh().await?.state.catalog;
        match catalog.names.values().chain(catalog.dropped.keys()).any(|it| *it == table) {
            true => Err(Error::missing(&layout::segment(table.into(), position + 1))),
            false => Ok(None),
        }
    }
}
