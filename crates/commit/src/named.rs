//! Named writers, and the *places* of named subscribers.
//!
//! A subscriber is a named writer of one table, [`PLACES`], to which it adds no rows. The sequence
//! of its last batch is the version up to which it has dealt with its own table's changes. So a
//! place is saved exactly once, can be part of a transaction, and is closed to an earlier instance,
//! all by the rules for tokens (R3). And saving one writes nothing to the log that is being followed.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Action, Change, Definition, Error, Field, Refusal, Result, Stream, TableId, Token, Type,
    Version,
};
use ledgerline_log::{Follower, Target};

use crate::{Edit, Writer, explain};

/// The table that holds the places of all a lake's subscribers. The first of them creates it.
pub const PLACES: &str = "_subscribers";

const CLAIM_ATTEMPTS: usize = 16;

/// The right of one instance of a named subscriber to save its place.
#[derive(Clone, Debug)]
pub struct Place {
    /// The table [`PLACES`].
    pub table: TableId,
    writer: String,
    epoch: u64,
}

impl Place {
    /// What a commit to [`Self::table`] must carry to move the place to a version.
    pub fn token(&self, version: Version) -> Token {
        Token { name: self.writer.clone(), epoch: self.epoch, sequence: version }
    }

    /// That commit.
    pub fn edit(&self, version: Version) -> Edit {
        let change = Change { token: Some(self.token(version)), ..Change::default() };
        Edit::blind(self.table, PLACES, Some(change))
    }
}

impl Writer {
    /// What a table remembers of a named writer.
    pub async fn named_writer(&self, table: TableId, name: &str) -> Result<Stream> {
        let head = self.logs().settled(&self.logs().log(table)).await?;
        if !head.state.table.exists() {
            return Err(Error::NotFound("the table was dropped".to_owned()));
        }
        Ok(head.state.table.streams.get(name).copied().unwrap_or_default())
    }

    /// Shuts out every earlier instance of a named writer. Gives the new epoch, and its last batch.
    pub async fn claim_writer(&self, table: TableId, name: &str) -> Result<Stream> {
        self.claim(table, name, false).await
    }

    async fn claim(&self, table: TableId, name: &str, forgets: bool) -> Result<Stream> {
        for _ in 0..CLAIM_ATTEMPTS {
            let epoch = self.named_writer(table, name).await?.epoch.saturating_add(1);
            let claim = Action::Claim { name: name.to_owned(), epoch, forgets };
            // The old instance may have saved more before the claim stopped it.
            let resume = self.named_writer(table, name);
            match self.commit_record_then(table.into(), claim, resume).await? {
                Ok(stream) => return Ok(Stream { epoch, ..stream }),
                Err(Refusal::Conflict(..)) => {}
                Err(refusal) => return Err(explain(&table.to_string(), refusal)),
            }
        }
        Err(Error::Unavailable(format!("others keep claiming the name {name:?}; try again")))
    }

    /// Takes a subscriber's name over, and follows the table from its place. A new name begins
    /// after `first`, and that is saved as its place at once.
    pub async fn resume(
        &self,
        table: TableId,
        name: &str,
        first: Target,
    ) -> Result<(Follower, Place)> {
        let (places, writer) = (self.create_places().await?, format!("{table}/{name}"));
        let Stream { epoch, saved, .. } = self.claim(places, &writer, false).await?;
        let place = Place { table: places, writer, epoch };
        let Some((version, _)) = saved else {
            let follower = self.logs().follow(table, first).await?;
            self.save_place(&place, follower.through()).await?;
            return Ok((follower, place));
        };
        match self.logs().follow(table, Target::Version(version)).await {
            Err(Error::Expired(why)) => {
                // This instance may have been paused while another took the name and moved on.
                if self.named_writer(places, &place.writer).await?.epoch > epoch {
                    let (table, reason) = (PLACES.to_owned(), Reason::Epoch);
                    return Err(Error::Conflict { table, version, reason });
                }
                Err(Error::Expired(format!(
                    "the subscriber {name:?} stopped at version {version}, and {why}. \
                     Unsubscribe it, and it can begin again"
                )))
            }
            follower => Ok((follower?, place)),
        }
    }

    /// Moves a place up to a version, unless it is there or further already.
    pub async fn save_place(&self, place: &Place, version: Version) -> Result<()> {
        match self.commit(vec![place.edit(version)]).await {
            Err(Error::Conflict { reason: Reason::Sequence, .. } | Error::AlreadyExists(_)) => {
                Ok(())
            }
            saved => saved.map(drop),
        }
    }

    /// Forgets a subscriber's place, and shuts out any instance of it that is running.
    pub async fn forget_place(&self, table: TableId, name: &str) -> Result<()> {
        if !self.places(table).await?.contains_key(name) {
            return Err(Error::NotFound(format!("the table has no subscriber named {name:?}")));
        }
        self.claim(self.table_id(PLACES).await?, &format!("{table}/{name}"), true).await.map(drop)
    }

    /// The places of a table's subscribers, by name.
    pub async fn places(&self, table: TableId) -> Result<BTreeMap<String, Version>> {
        let logs = self.logs();
        let Some(&places) = logs.lake().refresh().await?.state.catalog.names.get(PLACES) else {
            return Ok(BTreeMap::new());
        };
        let (head, prefix) = (logs.settled(&logs.log(places)).await?, format!("{table}/"));
        let writers = head.state.table.streams.range(prefix.clone()..);
        let own = writers.map_while(|(name, it)| Some((name.strip_prefix(&prefix)?, it.saved)));
        Ok(own.filter_map(|(name, saved)| Some((name.to_owned(), saved?.0))).collect())
    }

    async fn create_places(&self) -> Result<TableId> {
        match self.table_id(PLACES).await {
            Err(Error::NotFound(_)) => {}
            found => return found,
        }
        // A table must have a column. Its history is kept only to settle unknown outcomes.
        let unused =
            Field { id: 1, name: "unused".to_owned(), kind: Type::Boolean, nullable: true };
        let (fields, retention) = (vec![unused], Duration::from_hours(24));
        let definition = Definition { fields, next_column: 2, retention, ..Definition::default() };
        match self.create_table(PLACES, definition).await {
            Err(Error::AlreadyExists(_)) => self.table_id(PLACES).await,
            created => Ok(created?.id.table),
        }
    }
}
