//! Catalogs that each have a copy of one engine's commit. Each writes the rows to files of its own.

use std::time::Duration;

use futures::join;
use ledgerline_format::{Action, FileName, Result, TableId};
use tokio::time::sleep;

use super::Client;
use super::draft::Planned;
use crate::history::Reply;

impl Client {
    pub(super) async fn commit_for_engine(&self) -> Result<()> {
        let dice = &self.world.dice;
        let (stamp, origin) = (self.logs.objects().now(), dice.within(0..u64::MAX));
        let key = FileName { stamp, origin, number: 0 };
        let mut drafts = Vec::new();
        for table in self.some_tables(dice.one_of([1, 2])) {
            drafts.push(self.append(table).await?);
        }
        drafts.iter_mut().for_each(|draft| draft.change.idempotency_key = Some(key));
        let Some(table) = drafts.first().map(|draft| draft.intent.table) else { return Ok(()) };
        if dice.chance(0.5) {
            self.excuse(self.commit(&drafts).await);
            sleep(self.world.fault_span()).await;
            return self.commit(&self.copy_again(drafts).await?).await;
        }
        let (write, refuse_after) = (self.world.history().writes.len(), dice.one_of([0, 20, 200]));
        let refuse = async {
            sleep(Duration::from_millis(refuse_after)).await;
            self.bar(table, key).await
        };
        let (result, is_refused) = join!(self.commit(&drafts), refuse);
        if self.excuse(is_refused) == Some(true) {
            self.world.count("engine: refused while another copy was on its way");
            self.heard(write, Reply::NotSaved(None));
        }
        result
    }

    async fn copy_again(&self, mut drafts: Vec<Planned>) -> Result<Vec<Planned>> {
        self.world.count("engine: commit sent twice");
        for draft in &mut drafts {
            let rows = std::mem::take(&mut draft.intent.inserted);
            draft.change.add.clear();
            self.insert(draft, rows).await?;
        }
        Ok(drafts)
    }

    /// Whether the engine may be told that its commit is not saved.
    async fn bar(&self, table: TableId, key: FileName) -> Result<bool> {
        let is_barred = self.writer.record(table.into(), Action::Bar(key)).await?.is_ok();
        let state = &self.logs.settled(&self.logs.log(table)).await?.state;
        Ok(is_barred && !state.table.has_committed(key) && key.stamp >= state.swept.orphans)
    }
}
