//! A table's changes as they are saved.
//!
//! A `Follower` says which commits come next, and a `Place` remembers how far a named subscriber has
//! got. This file makes [`Changes`] of those commits.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_commit::{PLACES, Place};
use ledgerline_data::evolve;
use ledgerline_log::Follower;

use super::Changes;
use crate::{Definition, Result, Table, Target, Transaction, Version, invalid, writers};

/// Where a subscription begins, and what it gives.
#[derive(Clone, Debug, Default)]
pub struct SubscribeOptions {
    /// It begins after this version, or else after the latest. A `name` that has a place ignores it.
    pub after: Option<Version>,
    /// Whether to look for the rows that changes by key replaced, as [`Table::changes`] does.
    ///
    /// If not, such a change gives an `upsert` for each new row, and a `delete` for each deleted key,
    /// whether or not the key had a row. That `delete` is null in all other columns.
    pub old_rows: bool,
    /// It resumes from the place that [`Changes::done`] last saved under this name, and no earlier
    /// instance can save a place any more. Versions after that place outlast the table's retention,
    /// by up to a week or else its property `subscriber-hold-seconds`.
    pub name: Option<String>,
}

/// Every change of a table, once and in order.
pub struct Subscription {
    table: Table,
    follower: Follower,
    old_rows: bool,
    place: Option<Place>,
}

impl Table {
    /// Begins to follow its changes.
    pub async fn subscribe(&self, options: SubscribeOptions) -> Result<Subscription> {
        let SubscribeOptions { after, old_rows, name } = options;
        let first = after.map_or(Target::Latest, Target::Version);
        let (follower, place) = match name {
            None => (self.lake.logs().follow(self.id, first).await?, None),
            Some(name) => {
                writers::check_name(&name)?;
                let (follower, place) = self.lake.writer().resume(self.id, &name, first).await?;
                (follower, Some(place))
            }
        };
        Ok(Subscription { table: self.clone(), follower, old_rows, place })
    }

    /// Its named subscribers, each with the last version that it is done with.
    pub async fn subscribers(&self) -> Result<BTreeMap<String, Version>> {
        self.lake.writer().places(self.id).await
    }

    /// Forgets a named subscriber, so that it holds back expiry no more and may begin again.
    pub async fn unsubscribe(&self, name: &str) -> Result<()> {
        self.lake.writer().forget_place(self.id, name).await
    }
}

impl Subscription {
    /// The last version that it has given, or else the one that it began after.
    pub fn through(&self) -> Version {
        self.follower.through()
    }

    /// Waits for the next whole commits. They may change no row, as a compaction does not.
    ///
    /// A commit that alters the table comes alone, so each row is in the columns of its own version.
    /// It waits out an outage. If it fails, or this future is dropped, nothing is lost: call it again.
    pub async fn next(&mut self) -> Result<Changes> {
        let batch = self.follower.peek().await?;
        let definition = match &batch.commits[0].change.definition {
            // A restore may narrow a column, and the rows that it takes away must still fit.
            Some(new) => Arc::new(Definition {
                fields: evolve::covering(&new.fields, &batch.definition.fields),
                ..Definition::clone(new)
            }),
            None => batch.definition.clone(),
        };
        let versions = (batch.after, batch.through());
        let changes = Changes::new(&self.table, versions, definition, self.old_rows)?;
        let commits = Some(batch.commits.as_slice().into());
        self.follower.advance(&batch);
        Ok(Changes { commits, place: self.place.clone(), ..changes })
    }

    /// What [`Self::next`] gives, as a stream that never ends.
    pub fn into_stream(self) -> BoxStream<'static, Result<Changes>> {
        stream::unfold(self, |mut this| async { Some((this.next().await, this)) }).boxed()
    }
}

impl Changes {
    /// Saves a named subscriber's place: it is done with these changes and all before them.
    ///
    /// It is a conflict if another instance has since taken the name.
    pub async fn done(&self) -> Result<()> {
        self.table.lake.writer().save_place(self.place()?, self.through).await
    }

    /// Saves that place as part of a transaction, so that its writes apply exactly once.
    pub async fn done_in(&self, transaction: &Transaction) -> Result<()> {
        let place = self.place()?;
        let places = self.table.lake.table_by_id(place.table, PLACES);
        transaction.join(&places.once(place.token(self.through)))?.commit([]).await
    }

    fn place(&self) -> Result<&Place> {
        self.place.as_ref().ok_or_else(|| invalid("only a subscription with a name has a place"))
    }
}

impl std::fmt::Debug for Subscription {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Subscription").field(&self.table.name).field(&self.through()).finish()
    }
}
