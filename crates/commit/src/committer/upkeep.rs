//! When a committer writes checkpoints and summaries. No commit waits for either, unless the
//! checkpoint is [overdue](crate::overdue).

use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{Action, Position, Record, Segment};
use ledgerline_log::{Head, Log};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::Writer;
use crate::load::is_giant;

/// A checkpoint is overdue after three turns, but a log shorter than this costs little to read.
const OVERDUE_POSITIONS: u64 = 96;
const SUMMARIES_PER_CHECKPOINT: u64 = 8;
/// A log whose positions are further apart than this is not worth a summary's put. A process that
/// writes to many logs asks for more, as it does for copies.
const BUSY: Duration = Duration::from_millis(250);
const BUSIEST: Duration = Duration::from_millis(80);
/// However quick the store, summaries are no closer than this.
const SOONEST: Duration = Duration::from_millis(80);

#[derive(Default)]
pub(super) struct Upkeep {
    is_checkpoint_due: bool,
    /// Taken before the winning segment's requests are answered.
    overdue: Option<TaskTrackerToken>,
    checkpointing: Option<JoinHandle<()>>,
    /// Where and when it last considered writing a summary.
    last_summary: Option<(Position, Instant)>,
}

impl Upkeep {
    /// The committer has won with `segment`, which makes `tip`.
    pub fn won(&mut self, writer: &Writer, segment: &Segment, tip: &Head) {
        let every = writer.options().checkpoint_every.saturating_mul(tip.root_weight());
        let lag = checkpoint_lag(tip);
        // Only at every few positions, so that racing committers seldom write the same checkpoint.
        self.is_checkpoint_due |= lag >= every && lag.is_multiple_of(every.div_ceil(4));
        // A commit counts from its own record, or from the note that lets it out of the queue.
        let may_add_many = |record: &Record| match record {
            Record::Accepted { action: Action::Change(it), .. } if it.keys_within() > 0 => true,
            _ => is_giant(record) || matches!(record, Record::Note(_)),
        };
        self.is_checkpoint_due |= segment.records.iter().any(may_add_many) && tip.is_heavy();
        // A process that has checkpointed before is not one of those that end too soon.
        if self.is_checkpoint_due
            && self.checkpointing.is_none()
            && lag >= every.saturating_mul(3).max(OVERDUE_POSITIONS)
            && !writer.options().is_server
        {
            self.overdue = Some(writer.0.overdue.begin());
        }
    }

    /// The committer has confirmed `head`, whose last segment may be its own.
    pub fn confirmed(&mut self, writer: &Writer, log: &Arc<Log>, head: &Arc<Head>, is_own: bool) {
        let (every, overdue) = (writer.options().checkpoint_every, self.overdue.take());
        if std::mem::take(&mut self.is_checkpoint_due)
            && (checkpoint_lag(head) + 1 >= every || head.is_heavy())
            && self.checkpointing.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let checkpoint = writer.clone().checkpoint_until_light(log.clone(), head.clone());
            self.checkpointing = Some(writer.spawn(async move {
                checkpoint.await;
                drop(overdue);
            }));
        }
        let busy = BUSY.div_f64(writer.0.output.excess()).max(BUSIEST);
        if is_own && self.is_summary_due(head.state.position, every, busy) {
            writer.renew_hint(log.id(), head, true);
        }
    }

    fn is_summary_due(
        &mut self,
        position: Position,
        checkpoint_every: u64,
        busy: Duration,
    ) -> bool {
        let (now, every) =
            (Instant::now(), checkpoint_every.div_ceil(SUMMARIES_PER_CHECKPOINT).max(1));
        if !position.is_multiple_of(every)
            || self.last_summary.is_some_and(|(_, at)| now - at < SOONEST)
        {
            return false;
        }
        self.last_summary.replace((position, now)).is_some_and(|(earlier, at)| {
            (now - at).div_duration_f64(busy) <= position.saturating_sub(earlier) as f64
        })
    }
}

/// How many positions follow the newest checkpoint.
fn checkpoint_lag(head: &Head) -> u64 {
    head.state.position - head.state.checkpoints.newest().map_or(0, |newest| newest.position)
}
