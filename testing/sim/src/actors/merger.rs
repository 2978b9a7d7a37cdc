//! A long job, which commits against a version that the log has left far behind.
//!
//! It works on keys that no other writer touches. So it mostly has one conflict or none among all
//! the commits that it missed, and a check that skips any of them is found out.

use ledgerline_format::Result;
use ledgerline_log::{Target, View};
use tokio::time::Instant;

use super::Client;
use super::draft::Planned;
use crate::rows::ARCHIVE;

impl Client {
    /// Merges until the storm is over.
    pub async fn keep_merging(&self) {
        while self.world.next_step().await {
            self.excuse(self.merge().await);
        }
    }

    async fn merge(&self) -> Result<()> {
        let dice = &self.world.dice;
        let tables = dice.some(self.banks(), dice.one_of([1, 1, 1, 2]));
        let views = self.logs.cut().await?.views(tables, Target::Latest).await?;
        if dice.chance(0.6) {
            let until = Instant::now() + dice.span(self.world.plan.storm());
            while Instant::now() < until && self.world.next_step().await {}
        }
        let mut drafts = Vec::new();
        for view in &views {
            drafts.push(self.merge_into(view).await?);
        }
        if dice.chance(0.4) {
            return self.commit(&drafts).await;
        }
        // A new handle holds no commit from before the newest checkpoint, so it needs the write sets.
        let cold = Self::new(&self.process);
        let result = cold.commit(&drafts).await;
        cold.writer.close().await;
        result
    }

    async fn merge_into(&self, view: &View) -> Result<Planned> {
        let keys = self.some_of(ARCHIVE);
        match self.world.dice.within(0..12) {
            0..6 => self.upsert(view, keys).await,
            6..8 => self.delete(view, keys).await,
            8 => self.overwrite(view, keys).await,
            9 => self.compact(view).await,
            _ => self.append_within(view.table, keys).await,
        }
    }
}
