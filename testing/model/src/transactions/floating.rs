//! Floating parts, which get their places from the lake log (R26).
//!
//! Any committer may tell the lake log how far any head of its table has landed, at any later time.

use ledgerline_format::{Answer, Position, Record, Request, Ruling, TableId, Verdict};

use super::promises::is_prefix;
use super::{Lookup, Transactions, World, abort, is_commit};
use crate::ledger::Ledger;
use crate::rules::Rule;
use crate::search::{Promise, Remarks};

/// What `lake` says of the floating parts of `log` that have no verdict yet, where that is news.
pub(super) fn later(lake: &Ledger, log: &Ledger) -> Vec<Verdict> {
    let catalog = &lake.state.catalog;
    let words = log.state.queue.undecided().filter_map(|entry| {
        let part = entry.undecided().filter(|part| catalog.answer(*part).is_none())?;
        catalog.later(entry.part.as_ref()?.floats_in?, part).filter(|it| entry.learns_from(it))
    });
    words.collect()
}

impl Transactions {
    /// The positions of the heads for which a committer may still ask that writes pass. One that ends
    /// with notes alone is left out, or each answer would be noted and call for the next.
    pub(super) fn passages(&self, world: &World, table: usize) -> Vec<Position> {
        let is_news = |it: &Record| !matches!(it, Record::Note(_));
        let heads = heads(&world.tables[table]).filter(|it| {
            it.state.queue.floating() > 0
                && it.last.as_ref().is_some_and(|(_, segment)| segment.records.iter().any(is_news))
        });
        heads.filter(|it| it.state.holds_up_any()).map(|it| it.state.position).collect()
    }

    pub(super) fn pass(
        &self,
        world: &mut World,
        table: usize,
        at: Position,
        remarks: &mut Remarks,
    ) {
        let Some(head) = heads(&world.tables[table]).find(|it| it.state.position == at) else {
            return;
        };
        let request = Request::Pass(head.state.passage(TableId(table as u64), true));
        let head = head.clone();
        world.lake = world.lake.submit_to_lake(&request, self.rules);
        let Some(Answer::Passed(verdicts)) = world.lake.state.answer(&request) else {
            return remarks.require(Promise::Progress, false);
        };
        let has_lapsed = verdicts.len() < head.state.undecided().count();
        let told = verdicts.iter().fold(head.clone(), |head, verdict| head.overlaid(verdict));
        remarks.require(Promise::Progress, has_lapsed || !told.state.awaits_passage());
        let has_passed =
            told.commits.len() > head.commits.len() && !verdicts.iter().any(Verdict::is_final);
        remarks.reach_if(has_passed, "a write passes a floating part");
    }

    /// A segment with all that the lake log says. One with only some of it would give what a reader
    /// finds in [`Self::check_floating`].
    pub(super) fn note_all(&self, world: &mut World, table: usize, remarks: &mut Remarks) {
        let log = &world.tables[table];
        let mut notes = later(&world.lake, log);
        for part in log.state.undecided() {
            match self.look_up(&world.lake, world.floor, part) {
                Lookup::Pending => {}
                Lookup::Found(verdict) => notes.push(verdict),
                Lookup::Lost => {
                    remarks.reach("a committer aborts a part whose verdict is lost");
                    notes.push(abort(part));
                }
            }
        }
        if !notes.is_empty() {
            world.tables[table] = self.by_rival(log, &notes, &[]);
        }
    }

    /// Whoever knows any one verdict and no other finds versions that are final, in any head.
    pub(super) fn check_floating(&self, world: &World, table: usize, remarks: &mut Remarks) {
        let truth = world.settled(table);
        for verdict in world.lake.verdicts.iter().filter(|it| is_commit(it)) {
            let own = truth.commit(verdict.txn.request);
            remarks
                .require(Promise::AllOrNone, own.is_none_or(|it| it.mark.lake == verdict.position));
            for head in heads(&world.tables[table]) {
                let mut head = head.clone();
                if self.rules.lacks(Rule::AskWhoCameFirst) {
                    let ruling = Ruling::Later(0);
                    for part in Vec::from_iter(head.state.undecided()) {
                        head = head.overlaid(&Verdict {
                            txn: part.txn,
                            ruling: ruling.clone(),
                            ..*verdict
                        });
                    }
                }
                let told = match self.rules.has(Rule::BerthFromItsPosition) {
                    true => head.overlaid(verdict),
                    false => head.note(verdict),
                };
                remarks.require(Promise::Exact, is_prefix(&told.commits, &truth.commits));
                remarks.reach_if(
                    told.state.awaits_verdicts_to().is_some(),
                    "a part waits to hear of another",
                );
            }
        }
    }
}

/// A log, and each head that it has had.
fn heads(log: &Ledger) -> impl Iterator<Item = &Ledger> {
    std::iter::successors(Some(log), |it| Some(&it.last.as_ref()?.0))
}
