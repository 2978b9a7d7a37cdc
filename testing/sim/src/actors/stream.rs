//! Named writers, which take over from each other and replay batches that are already saved.

use ledgerline_commit::explain;
use ledgerline_format::conflict::Reason;
use ledgerline_format::{Action, Error, Operation, Result, TableId, Token};

use super::Client;
use super::draft::Planned;
use crate::rows::{GOODS, Row};

/// One instance of a named writer.
pub struct Instance {
    number: u64,
    /// The first holds the token.
    tables: Vec<TableId>,
    next: Token,
}

impl Client {
    /// Writes one batch, or starts a new instance.
    pub(super) async fn stream(&self, slot: &mut Option<Instance>) -> Result<()> {
        let instance = match slot {
            Some(instance) if self.world.dice.chance(0.9) => instance,
            _ => slot.insert(self.take_over().await?),
        };
        let token = instance.next.clone();
        // Every instance makes the same rows for the same batch, in files of its own.
        let tag = (instance.number + 1) * 1_000_000 + token.sequence;
        let mut drafts = Vec::new();
        for &table in &instance.tables {
            let mut draft = Planned::blind(table, Operation::Append);
            self.insert(&mut draft, vec![Row { tag, key: GOODS.start, value: 0 }]).await?;
            drafts.push(draft);
        }
        drafts[0].change.token = Some(token.clone());
        drafts[0].intent.token = Some(token.clone());

        let result = self.commit(&drafts).await;
        match &result {
            Ok(()) => instance.next.sequence += 1,
            // These restores stop no job, as an older release's. The writer goes on without the batch.
            Err(Error::InvalidInput(why)) if why.contains("has undone this batch") => {
                instance.next.sequence += 1;
            }
            Err(Error::Conflict { reason: Reason::Epoch, .. }) => *slot = None,
            Err(_) => {}
        }
        if result.is_ok() && self.world.dice.chance(0.4) {
            self.world.history().offsets.insert(token.name, token.sequence + 1);
        }
        result
    }

    /// Claims a name that nobody else uses, so that the log shows what came of this very call.
    pub(super) async fn claim_new_name(&self) -> Result<()> {
        let name = format!("job-{}", self.world.next_number());
        let claim = Action::Claim { name: name.clone(), epoch: 1 };
        let result = self.writer.commit_record(self.some_tables(1)[0].into(), claim).await;
        if self.is_told_no(&result) {
            self.world.count("claim: failed with no effect");
            self.world.history().failed_records.push(name);
        }
        result.map(drop)
    }

    async fn take_over(&self) -> Result<Instance> {
        let number = self.world.dice.within(0..3);
        let (name, mut tables) = (format!("stream-{number}"), self.banks());
        tables.truncate(if number == 0 { 2 } else { 1 });
        let head = self.logs.log(tables[0]).refresh().await?;
        let epoch = head.state.table.streams.get(&name).map_or(1, |stream| stream.epoch + 1);
        let claim = Action::Claim { name: name.clone(), epoch };
        self.writer
            .commit_record(tables[0].into(), claim)
            .await?
            .map_err(|why| explain(&name, why))?;
        let sequence = self.world.history().offsets.get(&name).copied().unwrap_or(0);
        Ok(Instance { number, tables, next: Token { name, epoch, sequence } })
    }
}
