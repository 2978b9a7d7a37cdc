//! Dropping tables that have rows, and bringing them back at about the end of their retention.

use ledgerline_format::{Action, Change, Error, Result, TableId};
use ledgerline_log::Target;
use tokio::time::sleep;

use super::Client;
use crate::plan::seconds;

impl Client {
    pub async fn keep_undropping(&self) {
        while self.world.next_step().await {
            self.excuse(Box::pin(self.drop_and_undrop()).await);
        }
    }

    pub(super) async fn drop_and_undrop(&self) -> Result<()> {
        let (dice, writer) = (&self.world.dice, &self.writer);
        let name = dice.one_of(["a", "b"]);
        let table = match self.look_up(name).await? {
            Some(table) => table,
            None => self.create_scratch(name).await?,
        };
        self.commit(&[self.append(table).await?]).await?;
        Box::pin(self.naming(Some(name), None, writer.drop_table(name))).await?;
        let has_checkpoint = dice.chance(0.5) && Box::pin(self.checkpoint_drop(table)).await?;
        sleep(dice.span(self.world.plan.settings.retention + seconds(2))).await;
        let undrop = writer.undrop_table(table, name, Change::default());
        let outcome = Box::pin(self.naming(None, Some(name), undrop)).await;
        self.world.add("undrop: too late", matches!(outcome, Err(Error::NotFound(_))).into());
        outcome?;
        self.world.add("undrop: after a checkpoint", has_checkpoint.into());
        self.read_cut(vec![table], Target::Latest).await
    }

    /// Says whether it wrote a checkpoint that covers the drop.
    async fn checkpoint_drop(&self, table: TableId) -> Result<bool> {
        // This has the log note the drop.
        let _ = self.writer.record(table.into(), Action::Nothing).await?;
        let log = self.logs.log(table);
        let head = log.refresh().await?;
        Ok(self.writer.checkpoint(&log, &head).await?.is_some() && head.state.table.dropped)
    }
}
