//! Readers whose calls to a relay overlap, and a reader of a copy of the lake.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use ledgerline_bucket::{Bucket, Env, Memory, Objects, Policy};
use ledgerline_commit::{Options, Writer};
use ledgerline_format::{Result, TableId};
use ledgerline_log::{Logs, Target, View};
use ledgerline_manifest::Shape;
use ledgerline_relay::{Router, Via};
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::plan::millis;
use crate::rows::EVERY_KEY;

impl Client {
    /// Until the storm is over, has several callers ask for one thing within a look's time.
    pub async fn read_in_crowds(&self) {
        let dice = &self.world.dice;
        while self.world.next_step().await {
            let Some(table) = dice.pick(&self.banks()) else { return };
            let name = dice.chance(0.3).then(|| dice.one_of(["a", "b"]));
            let spread = millis(dice.one_of([60, 300, 1000]));
            let call = async |_| {
                sleep(dice.span(spread)).await;
                match name {
                    Some(name) => self.excuse(self.look_up(name).await.map(drop)),
                    None => self.excuse(Box::pin(self.read_and_look_back(table)).await),
                }
            };
            join_all((0..dice.within(3..8)).map(call)).await;
        }
    }

    /// The version before the latest may be one whose verdict only the relay had seen.
    async fn read_and_look_back(&self, table: TableId) -> Result<()> {
        let mut read = self.begin_read(Target::Latest, EVERY_KEY);
        let view = self.logs.view(table, Target::Latest).await;
        let before = view.as_ref().map_or(0, |view| view.mark.version.saturating_sub(1));
        let latest = view.clone();
        let look_back = async {
            if before > 0 && self.world.dice.chance(0.3) {
                self.excuse(self.read_table(table, Target::Version(before), EVERY_KEY).await);
            } else if let Ok(view) = latest
                && self.world.dice.chance(0.2)
            {
                self.excuse(Box::pin(self.list_last_commit(&view)).await);
            }
        };
        let (seen, ()) = futures::join!(self.see(view, &read.keys), look_back);
        read.tables.push((table, seen));
        self.end_read(read)
    }

    /// A view's history must reach its own version, though the table's log may not have noted that.
    async fn list_last_commit(&self, view: &View) -> Result<()> {
        let (table, mark) = (view.table, view.mark);
        let commits = view.commits_in(mark.version..=mark.version).await?.try_concat().await?;
        let marks = Vec::from_iter(commits.iter().map(|commit| commit.mark));
        if marks != [mark] {
            let what = format!("the view of {table} at {mark:?} has the last commits {marks:?}");
            self.world.violate(Checker::Exact, what);
        }
        Ok(())
    }

    /// Copies the lake, roster and all, and commits to the original. The copy must not show that.
    pub async fn meet_a_copy(&self) -> Result<()> {
        let (world, table) = (&self.world, self.banks()[0]);
        let env = || {
            let world = world.clone();
            Env::seeded(world.dice.bits(), move || world.now())
        };
        let copy = Arc::new(Memory::new(env()));
        let keys = Vec::from_iter(world.store.past().lives.keys().cloned());
        for key in keys {
            if let Some(object) = world.store.get(&key, None).await? {
                copy.put(&key, object.bytes).await?;
            }
        }
        self.commit(&[self.append(table).await?]).await?;
        let version = async |via| {
            let objects = Objects::new(copy.clone(), env(), Policy::default());
            let router = Router::new(objects.clone(), via, Some(self.process.clone()));
            let reader = Writer::new(Logs::new(objects, Shape::TINY), router, Options::default());
            Result::<_>::Ok(reader.view_named("bank-0", Target::Latest).await?.mark.version)
        };
        let (alone, beside) = (version(Via::Direct).await?, version(Via::Auto).await?);
        world.count("read: a copy of the lake");
        if alone != beside {
            let what = format!("a copy at version {alone} was read as its original, at {beside}");
            world.violate(Checker::Exact, what);
        }
        Ok(())
    }
}
