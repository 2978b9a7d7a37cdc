//! Subscribers: some with no name, and rival instances of named ones that copy what they are given.

use std::sync::Arc;

use ledgerline_commit::{Edit, Place};
use ledgerline_format::{Change, Error, Operation, Result, TableId};
use ledgerline_log::{Batch, Follower, Target};
use tokio::time::{sleep, timeout};

use super::Client;
use crate::history::{Delivery, Placing, Stop};
use crate::plan::{millis, seconds};
use crate::rows;

impl Client {
    /// Follows one table after another until the storm is over.
    pub async fn keep_subscribing(&self) {
        let dice = &self.world.dice;
        while self.world.next_step().await {
            let Some(&table) = self.some_tables(1).first() else { return };
            let after = dice.one_of([Target::Latest, Target::Version(dice.within(0..12))]);
            let follow = async {
                let mut follower = self.logs.follow(table, after).await?;
                while self.world.is_stormy() && dice.chance(0.97) {
                    self.receive(table, &mut follower, None).await?;
                }
                Ok(())
            };
            self.excuse(follow.await);
        }
    }

    /// A subscriber that is waiting must get a commit that is saved meanwhile.
    pub async fn follow_own_commit(&self) -> Result<()> {
        let table = self.banks()[0];
        let mut follower = self.logs.follow(table, Target::Latest).await?;
        let _ = timeout(seconds(1), follower.peek()).await;
        let other = Self::new(&self.process);
        other.write_everywhere().await?;
        let last = other.logs.view(table, Target::Latest).await?.mark.version;
        while follower.through() < last {
            self.receive(table, &mut follower, None).await?;
        }
        Ok(())
    }

    /// Takes a name over, and copies the first table's changes under it, until the storm is over.
    pub async fn keep_copying(&self) {
        while self.world.next_step().await {
            let generation = self.world.history().subscriber_generation;
            let result = self.copy(generation).await;
            if let Err(Error::Expired(_)) = result {
                self.world.history().subscriber_generation = generation + 1;
            }
            self.excuse(result);
        }
    }

    async fn copy(&self, name: u64) -> Result<()> {
        let (table, dice) = (self.banks()[0], &self.world.dice);
        let resumed = self.writer.resume(table, &name.to_string(), Target::Latest).await;
        let (mut follower, place) =
            resumed.inspect_err(|error| self.note_stop(table, None, Some(name), error))?;
        self.note_place(name, follower.through());
        self.world.count("subscriber: took a name over");
        while self.world.is_stormy() && dice.chance(0.95) {
            let Some(batch) = self.receive(table, &mut follower, Some(name)).await? else {
                continue;
            };
            let mut saved = self.save(name, &batch, &place).await;
            if matches!(saved, Err(Error::CommitUnknown(_) | Error::Unavailable(_)))
                || dice.chance(0.1)
            {
                saved = self.save(name, &batch, &place).await;
            }
            // Its own grace period may be over, which says nothing of the table that it follows.
            saved.map_err(|error| Error::Unavailable(error.to_string()))?;
            self.note_place(name, batch.through());
        }
        Ok(())
    }

    /// Its output is a commit that says which versions it is of.
    async fn save(&self, name: u64, batch: &Batch, place: &Place) -> Result<()> {
        let Some(table) = self.world.history().copies else { return Ok(()) };
        let taken = vec![rows::receipt(name, batch.after, batch.through())];
        let change = Some(Arc::new(Change { taken, ..Change::default() }));
        let output = Edit { table, name: "copies".to_owned(), change, basis: None };
        let saved = self.writer.commit(vec![output, place.edit(batch.through())]).await;
        let is_shut_out = matches!(saved, Err(Error::Conflict { .. }));
        self.world.add("subscriber: shut out by a rival", is_shut_out.into());
        self.world.add("subscriber: repeated its output", saved?.replayed.into());
        Ok(())
    }

    /// Waits a while for the next batch, reads its new rows, and writes down what it got.
    async fn receive(
        &self,
        table: TableId,
        follower: &mut Follower,
        name: Option<u64>,
    ) -> Result<Option<Batch>> {
        let (dice, after) = (&self.world.dice, follower.through());
        let wait = dice.one_of([millis(5), seconds(1), seconds(30)]);
        let receive = async {
            let Ok(batch) = timeout(wait, follower.peek()).await else { return Ok(None) };
            let batch = batch?;
            follower.advance(&batch);
            if self.world.strikes(self.world.plan.dawdling) {
                sleep(self.world.fault_span()).await;
            }
            match self.new_tags(table, &batch).await {
                Ok(tags) => Ok(Some((batch, tags))),
                Err(error) => Err(self.logs.explain_changes(table, after, error).await),
            }
        };
        let received = receive.await;
        let Some((batch, tags)) =
            received.inspect_err(|error| self.note_stop(table, Some(after), name, error))?
        else {
            return Ok(None);
        };
        self.process.trace(format_args!("gets {after} to {} of {table}", batch.through()));
        self.observe(table, follower.through());
        self.world.count("subscriber: got a batch");
        self.world.history().deliveries.push(Delivery { table, after, batch: batch.clone(), tags });
        Ok(Some(batch))
    }

    /// For each commit, the tags of the rows in its new files, sorted.
    async fn new_tags(&self, table: TableId, batch: &Batch) -> Result<Vec<Vec<u64>>> {
        let (log, mut all) = (self.logs.log(table), Vec::new());
        for commit in &batch.commits {
            let mut tags = Vec::new();
            let files = commit.added_if(|_| commit.change.operation != Operation::Compact);
            for live in Vec::from_iter(files) {
                let content = rows::content(&self.world, &log, table, &live.file.location).await?;
                tags.extend(rows::decode(&live, &content).into_iter().map(|(_, row)| row.tag));
            }
            tags.sort_unstable();
            all.push(tags);
        }
        Ok(all)
    }

    fn note_place(&self, name: u64, version: u64) {
        self.process.trace(format_args!("knows that subscriber {name} is at {version}"));
        self.world.history().placings.push(Placing { name, version, time: self.world.now() });
    }

    fn note_stop(&self, table: TableId, after: Option<u64>, name: Option<u64>, error: &Error) {
        let stop = Stop { table, after, name, error: error.clone(), time: self.world.now() };
        self.world
            .add("subscriber: fell behind cleanup", matches!(error, Error::Expired(_)).into());
        self.world.history().stops.push(stop);
    }
}
