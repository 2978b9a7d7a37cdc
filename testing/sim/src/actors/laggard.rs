//! A client that meets a table which a later release has given a writer feature.

use std::sync::Arc;

use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_format::{
    Action, Change, ClientId, Definition, Error, Fence, Operation, Record, RequestId, Result,
    Segment, TableId, codec, layout,
};

use super::Client;
use crate::check::Checker;

impl Client {
    /// Whatever it asks of such a table must be refused, and leave no segment behind.
    pub async fn meet_a_later_release(&self) -> Result<()> {
        let table = self.naming(None, Some("upgraded"), self.create("upgraded")).await?;
        self.writer.close().await;
        let next = layout::segment(table.into(), self.upgrade(table).await? + 1);
        let action = match self.world.dice.within(0..3) {
            0 => Action::Claim { name: "job".to_owned(), epoch: 1 },
            1 => Action::Fence(Fence::default()),
            _ => Action::Unpin(1),
        };
        let result = Self::new(&self.process).writer.record(table.into(), action).await;
        let has_written = self.world.store.past().lives.contains_key(&next);
        if has_written || !matches!(result, Err(Error::Unsupported(_))) {
            self.world.violate(Checker::Access, format!("a table that is too new gave {result:?}"));
        }
        Ok(())
    }

    /// Writes the later release's segment, and gives its position.
    async fn upgrade(&self, table: TableId) -> Result<u64> {
        let log = self.logs.log(table);
        let position = log.refresh().await?.state.position;
        let last = log.segment(position, Hedging::Normal).await?;
        let last = last.ok_or_else(|| Error::missing("the head"))?;
        let writer_features = vec!["hovercraft".to_owned()];
        let definition =
            Some(Arc::new(Definition { revision: 1, writer_features, ..self.definition() }));
        let alter = Change { operation: Operation::Alter, definition, ..Change::default() };
        let id = RequestId { stamp: last.time, client: ClientId(0), sequence: 0 };
        let records = vec![Record::Accepted {
            id,
            action: Action::Change(alter.into()),
            part: None,
            time: None,
        }];
        let segment = Segment { position: position + 1, parent: last.id, id: 1, records, ..last };
        let key = layout::segment(table.into(), segment.position);
        self.world.store.create(&key, codec::encode(&segment)).await?;
        Ok(segment.position)
    }
}
