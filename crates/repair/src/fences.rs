//! Writing again the records that a floor rests on. It outlasts them if the log loses its end.

use std::sync::Arc;

use ledgerline_bucket::Hedging::Normal;
use ledgerline_cleanup::steps::{fence_by, voided};
use ledgerline_format::{
    Action, Checkpoint, ClientId, Fence, LogId, Record, RequestId, Result, State, Time, codec,
    layout,
};
use ledgerline_log::{Head, Log};

use super::{Repair, another_writer};

/// The floor's checkpoint, if no fence in the head names it.
pub fn unfenced_floor(head: &Head) -> Option<Checkpoint> {
    head.floors.checkpoint().filter(|floor| floor.number > head.state.fence.checkpoint)
}

impl Repair {
    /// Raises a log's fence to its floor, and gives its head.
    pub(super) async fn restore_fence(&mut self, id: LogId) -> Result<Arc<Head>> {
        let log = self.logs.log(id);
        let head = log.refresh().await?;
        let Some(floor) = unfenced_floor(&head) else { return Ok(head) };
        // Floors are read after segments, so only a later head is sure to have that floor's fence.
        let head = log.refresh().await?;
        if unfenced_floor(&head) != Some(floor) {
            return Ok(head);
        }
        let head = self.append(id, &head, self.records_under(floor, &head.state)).await?;
        self.did(format!("the log of {} says again how far it was trimmed", self.label(id)));
        Ok(head)
    }

    /// Fences off the uploads that a vacuum may have deleted, in each table that has lost segments.
    ///
    /// Call it once transactions are whole: a log passes for having all requests from before its fence.
    pub(super) async fn fence_old_uploads(&self) -> Result<()> {
        let objects = self.logs.objects();
        let shortened = self.heads.keys().filter(|it| self.shortened.contains(&(**it).into()));
        // A record would end a backup, to which nobody has uploaded.
        for table in Vec::from_iter(shortened.copied().filter(|_| !objects.is_backup())) {
            let head = self.logs.settled(&self.logs.log(table)).await?;
            let Some(definition) = &head.state.table.definition else { continue };
            objects.prepare_to_write().await?;
            let lead = objects.look_for_leap(false).await?;
            let mut fence = fence_by(definition, objects.now_to_expire_by());
            // The lost segments may have shortened the grace.
            let voided = voided(objects, table.into()).await?;
            fence.stamp = voided.into_keys().fold(fence.stamp, Time::max);
            let (id, action) = (table.into(), Action::Fence(fence));
            if lead.is_zero() {
                self.writer.record(id, action).await?.map_err(|_| another_writer())?;
            } else {
                // A committer would date the log by a clock that is in doubt.
                let head = self.logs.log(id).refresh().await?;
                let records = vec![self.record(&head.state, action)];
                self.append_at(id, &head, fence.stamp, records).await?;
            }
        }
        Ok(())
    }

    /// Gives a log that ends at its floor one more segment, without which nobody can open it.
    pub(super) async fn rise_above_floor(&self, log: &Log, end: &State) -> Result<()> {
        let (floors, objects) = (log.known_floors(), self.logs.objects());
        let Some(floor) = floors.checkpoint().filter(|it| it.position == end.position) else {
            return Ok(());
        };
        end.check_writable()?;
        objects.prepare_to_write().await?;
        let segment = self.segment_after(end, floors.count, self.records_under(floor, end));
        // A folder lets no segment be claimed whose parent is not there.
        let key = layout::segment(log.id(), segment.position);
        objects.put(&key, codec::encode(&segment), Normal).await
    }

    fn records_under(&self, floor: Checkpoint, state: &State) -> Vec<Record> {
        let (oldest, checkpoint) = (floor.mark.version, floor.number);
        let lost = (state.checkpoints.next_number() <= checkpoint).then_some(floor);
        let fence = Action::Fence(Fence { oldest, checkpoint, ..Fence::default() });
        let actions = lost.map(Action::Checkpoint).into_iter().chain([fence]);
        actions.map(|action| self.record(state, action)).collect()
    }

    /// A record that no request has asked for.
    pub(super) fn record(&self, after: &State, action: Action) -> Record {
        let client = ClientId(self.logs.objects().env().random());
        let id = RequestId { stamp: after.time, client, sequence: 1 };
        Record::Accepted { id, action, part: None, time: None }
    }
}
