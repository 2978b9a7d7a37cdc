//! Subscribers. Some follow any table, and rivals share one name, whose place holds back expiry (R20).

use ledgerline_format::place::Reached;
use ledgerline_format::subscriber::{Subscriber, SubscriberEdit};
use ledgerline_format::{Action, Attached, Error, Result, TableId, Version};
use ledgerline_log::{Follower, Target};
use tokio::time::sleep;

use super::Client;
use crate::history::Delivery;
use crate::plan::seconds;
use crate::rows;

const NAME: &str = "billing";

impl Client {
    /// Follows one table after another, until the storm is over.
    pub async fn keep_subscribing(&self) {
        while self.world.next_step().await {
            let followed = match self.world.dice.chance(0.4) {
                true => self.follow_by_name().await,
                false => self.follow_any().await,
            };
            self.excuse(followed);
        }
    }

    async fn follow_any(&self) -> Result<()> {
        let view = self.logs.view(self.some_tables(1)[0], Target::Latest).await?;
        let (mut follower, mut after) =
            (self.logs.follow(view.table, view.mark), view.mark.version);
        while self.world.is_stormy() && self.world.dice.chance(0.97) {
            match self.receive(view.table, after, &mut follower).await {
                Ok(through) => after = through,
                Err(error @ (Error::Expired(_) | Error::NotFound(_) | Error::Corrupt { .. })) => {
                    return Err(error);
                }
                Err(_) => drop(self.world.next_step().await),
            }
        }
        Ok(())
    }

    /// Gets the named subscriber as far as the latest version, unless a rival moves its place first.
    pub async fn follow_by_name(&self) -> Result<()> {
        let (table, (record, latest)) = (self.banks()[0], self.find_place().await?);
        let Some(mut record) = record else { return Ok(()) };
        let start = self.logs.view(table, Target::Version(record.version)).await?;
        let mut follower = self.logs.follow(table, start.mark);
        while record.version < latest {
            let version = self.receive(table, record.version, &mut follower).await?;
            let next = Subscriber { version, ..record };
            if next != record && !self.edit_subscriber(Some(record), Some(next)).await? {
                self.world.count("subscriber: found its place moved");
                break;
            }
            record = next;
        }
        Ok(())
    }

    /// Writes down the next commits, and gives the last one's version.
    async fn receive(
        &self,
        table: TableId,
        after: Version,
        from: &mut Follower,
    ) -> Result<Version> {
        if self.world.strikes(0.1) {
            sleep(self.world.dice.span(seconds(60))).await;
        }
        let next = from.next().await;
        if let Err(Error::Expired(_)) = next {
            self.world.count("subscriber: fell behind");
            self.world.history().fallen_behind.push((table, after, self.world.now()));
        }
        let mut through = after;
        for commit in next? {
            let (mark, request, mut enclosed) = (commit.mark, commit.request, Vec::new());
            for live in commit.added_if(|file| file.enclosed().is_some()) {
                self.world.count("subscriber: got a file from a relay");
                let rows = rows::of_file(&self.world, table, &live).await?;
                // A redone statement kills those of its own rows that it has undone.
                let is_undone = |id| matches!(&commit.change.kill, Some(Attached::Inline(dead)) if dead.contains(id));
                enclosed
                    .extend(rows.into_iter().filter(|(id, _)| !is_undone(*id)).map(|(_, row)| row));
            }
            self.world.add("subscriber: got a transaction", (commit.tables.len() > 1).into());
            let after = std::mem::replace(&mut through, mark.version);
            self.world.history().deliveries.push(Delivery {
                table,
                after,
                mark,
                request,
                enclosed,
            });
        }
        Ok(through)
    }

    /// Before any cleaner has run, so that the place holds from the start.
    pub async fn name_subscriber(&self) -> Result<()> {
        let first = Subscriber::at(1, Reached { version: 0, time: None });
        self.edit_subscriber(None, Some(first)).await.map(drop)
    }

    pub async fn unsubscribe(&self) -> Result<()> {
        self.edit_subscriber(self.find_place().await?.0, None).await.map(drop)
    }

    async fn find_place(&self) -> Result<(Option<Subscriber>, Version)> {
        let head = self.logs.settled(&self.logs.log(self.banks()[0])).await?;
        Ok((head.state.table.subscribers.get(NAME).copied(), head.state.table.mark.version))
    }

    async fn edit_subscriber(
        &self,
        from: Option<Subscriber>,
        to: Option<Subscriber>,
    ) -> Result<bool> {
        let edit = Action::from(SubscriberEdit::new(NAME.to_owned(), from, to));
        Ok(self.writer.record(self.banks()[0].into(), edit).await?.is_ok())
    }
}
