//! What a later release might write.

use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_format::{Action, Change, CommitId, Record, Segment, TableId, codec, layout};
use ledgerline_relay::Via;

use crate::World;

impl World {
    /// Puts a change in a table's log, though this release's committer would refuse it.
    pub async fn commit_as_a_later_release(&self, table: TableId, change: Change) {
        let log = self.process(Via::Direct).logs.log(table);
        let state = log.refresh().await.unwrap().state.clone();
        let last = log.segment(state.position, Hedging::Normal).await.unwrap().unwrap();
        let id = "1-1-1-1".parse::<CommitId>().unwrap().request;
        let action = Action::Change(change.into());
        let records = vec![Record::Accepted { id, action, part: None, time: None }];
        let (position, parent) = (state.position + 1, state.segment);
        let segment = Segment { position, parent, id: 1, records, ..last };
        let key = layout::segment(table.into(), position);
        self.memory.put(&key, codec::encode(&segment)).await.unwrap();
    }
}
