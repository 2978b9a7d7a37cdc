//! When a server asks the lake log about its table's floating parts (R26). None of it bears on safety.
//!
//! Writes behind such parts wait for a segment of the lake log that says how far the table has landed.
//! A committed part waits only to hear which others had their verdicts first, which takes no segment.

use std::time::Duration;

use ledgerline_format::{Answer, LogId, Passage, Position, Request, State, TableId, Verdict};
use tokio::time::timeout;

use crate::{Writer, write_time};

/// A request that has no answer by then is made again.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Passages {
    /// The table's position when it last asked to pass.
    passed: Position,
    /// That and the lake position of its last mere question, and whether that is under way.
    asked: (Position, Position),
    is_asking: bool,
    /// How many requests are under way, and whether the last to end had no answer.
    under_way: usize,
    has_failed: bool,
}

impl Passages {
    /// The request that is due, given the confirmed state with all known verdicts.
    pub fn due(&mut self, table: TableId, state: &State) -> Option<Passage> {
        state.queue.front().filter(|it| it.floats())?;
        if state.position > self.passed && state.awaits_passage() {
            (self.passed, self.under_way) = (state.position, self.under_way + 1);
            return Some(state.passage(table, true));
        }
        let wanted = (state.position, state.awaits_verdicts_to()?);
        (!self.is_asking && wanted != self.asked).then(|| {
            (self.asked, self.is_asking, self.under_way) = (wanted, true, self.under_way + 1);
            state.passage(table, false)
        })
    }

    /// Whether the lake log is expected to answer a request. No abort would then be any quicker.
    pub fn is_expecting(&self) -> bool {
        self.under_way > 0 && !self.has_failed
    }

    /// A request has ended. It `passes`, or else was a mere question.
    pub fn ended(&mut self, passes: bool, is_answered: bool) {
        self.is_asking &= passes;
        (self.under_way, self.has_failed) = (self.under_way - 1, !is_answered);
        if !is_answered {
            (self.passed, self.asked) = Default::default();
        }
    }
}

/// None if it has failed, and may now be made again.
pub(super) async fn ask(writer: Writer, passage: Passage) -> Option<Vec<Verdict>> {
    let answer = timeout(PATIENCE, writer.ask(LogId::Lake, Request::Pass(passage))).await;
    if let Ok(Ok(Answer::Passed(verdicts))) = answer {
        return Some(verdicts);
    }
    writer.objects().pause(write_time(writer.objects()) * 4).await;
    None
}
