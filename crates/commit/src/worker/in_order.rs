//! Handing a committer the parts of transactions in the order in which their coordinator sent them.
//!
//! Calls overtake each other on their way. Two transactions that reach two tables in opposite orders
//! wait in a cycle, and one is aborted. So a part waits a moment for the one that it
//! [follows](ledgerline_format::Write::follows). This may be wrong at no cost but time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{Outcome, State, TxnId};
use tokio::time::Instant;

use super::Waiter;

/// A part that has not come by then has gone to another committer.
const PATIENCE: Duration = Duration::from_millis(400);
/// One that has not come in this time may have, which the log would show.
const DOUBT: Duration = Duration::from_millis(50);
/// A part is remembered for at least this long.
const MEMORY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct InOrder {
    /// The parts that have passed since `turned`, and in the span before.
    passed: [BTreeSet<TxnId>; 2],
    turned: Option<Instant>,
    /// The parts that are held, by the one that they follow.
    held: BTreeMap<TxnId, Vec<Arc<Waiter>>>,
    /// The one that each of those follows.
    awaits: BTreeMap<TxnId, TxnId>,
    /// When to give up waiting for each, earliest first.
    deadlines: VecDeque<(Instant, TxnId)>,
    doubted: Option<Instant>,
}

impl InOrder {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Whether to read the log now, for a part that may have gone to the committer before this one.
    pub fn is_look_due(&mut self) -> bool {
        let now = Instant::now();
        let is_due = self.deadlines.front().is_some_and(|(at, _)| *at + DOUBT <= now + PATIENCE)
            && self.doubted.is_none_or(|at| now - at >= DOUBT * 2);
        self.doubted = is_due.then_some(now).or(self.doubted);
        is_due
    }

    /// Passes on a request and those that waited for it, or else holds it.
    pub fn push(&mut self, waiter: Arc<Waiter>, enter: &mut impl FnMut(Arc<Waiter>)) {
        let Some((txn, follows)) = waiter.part().and_then(|it| Some((it.txn()?, it.follows)))
        else {
            return enter(waiter);
        };
        let now = Instant::now();
        if self.turned.is_none_or(|at| now - at > MEMORY) {
            self.passed = [BTreeSet::new(), std::mem::take(&mut self.passed[0])];
            self.turned = Some(now);
        }
        match follows.filter(|it| !self.passed.iter().any(|passed| passed.contains(it))) {
            Some(missing) => {
                self.held.entry(missing).or_default().push(waiter);
                self.awaits.insert(txn, missing);
                self.deadlines.push_back((now + PATIENCE, missing));
            }
            None => {
                enter(waiter);
                self.pass(txn, enter);
            }
        }
    }

    /// Passes on those that have waited too long, or for a part that the log has had by another way.
    pub fn release(
        &mut self,
        is_logged: impl Fn(TxnId) -> bool,
        enter: &mut impl FnMut(Arc<Waiter>),
    ) {
        let now = Instant::now();
        while let Some((_, mut missing)) = self.deadlines.pop_front_if(|(at, missing)| {
            // Parts come in any order, so the one in the log may be further up the chain.
            let chain = successors(Some(*missing), |it| self.awaits.get(it).copied());
            *at <= now
                || !self.held.contains_key(missing)
                || is_logged(*missing)
                || chain.take(self.awaits.len() + 1).last().is_some_and(&is_logged)
        }) {
            // The one that it follows may be here, and be held in its turn.
            while let Some(earlier) = self.awaits.remove(&missing) {
                missing = earlier;
            }
            self.pass(missing, enter);
        }
    }

    fn pass(&mut self, txn: TxnId, enter: &mut impl FnMut(Arc<Waiter>)) {
        let mut next = vec![txn];
        while let Some(txn) = next.pop() {
            self.passed[0].insert(txn);
            self.awaits.remove(&txn);
            for waiter in self.held.remove(&txn).unwrap_or_default() {
                next.extend(waiter.part().and_then(|part| part.txn()));
                enter(waiter);
            }
        }
    }
}

/// Whether a log has had this very attempt, or never will.
pub(super) fn is_in(state: &State, txn: TxnId) -> bool {
    match state.outcome(txn.request) {
        Some(Outcome::Queued(last) | Outcome::Aborted(last)) => *last >= txn.attempt,
        _ => state.has_heard_of(txn.request),
    }
}

/// The requests that may go in the next segment: those that are ready, but for the parts that came after
/// one which is not. Packs, for one, land in any order. Two parts that float need no order.
///
/// It does not go by what each part follows. That one may have been answered at once, as a repeat is.
pub(crate) fn ready<'a, N>(
    waiters: impl Iterator<Item = (N, &'a Arc<Waiter>)>,
    may_float: bool,
    is_ready: impl Fn(&N) -> bool,
) -> impl Iterator<Item = (N, &'a Arc<Waiter>)> {
    let (mut holds_fixed, mut holds_all) = (false, false);
    waiters.filter(move |(number, waiter)| {
        let Some(part) = waiter.part() else { return is_ready(number) };
        let floats = may_float && part.will_float();
        let is_held = !is_ready(number) || holds_all || holds_fixed && !floats;
        holds_fixed |= is_held;
        holds_all |= is_held && !floats;
        !is_held
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_format::{Action, ClientId, Part, Request, RequestId, Time, Write};

    use super::*;
    use crate::Delivery;

    fn txn(client: u64) -> TxnId {
        let request = RequestId { stamp: Time(0), client: ClientId(client), sequence: 0 };
        TxnId { request, attempt: 0 }
    }

    /// What passes at once, and what passes later, of parts that each follow another or none.
    async fn order(parts: &[(u64, Option<u64>)]) -> [Vec<u64>; 2] {
        let (mut gate, mut passed) = (InOrder::default(), [Vec::new(), Vec::new()]);
        let client = |waiter: Arc<Waiter>| waiter.part().map(|it| it.id.client.0);
        for &(number, follows) in parts {
            let part = Some(Part::default());
            let write = Write::new(txn(number).request, Action::Nothing);
            let write = Write { part, follows: follows.map(txn), ..write };
            let (waiter, _) = Waiter::new(Request::Write(write), Delivery::default());
            gate.push(waiter, &mut |waiter| passed[0].extend(client(waiter)));
        }
        tokio::time::sleep(PATIENCE).await;
        gate.release(|_| false, &mut |waiter| passed[1].extend(client(waiter)));
        assert!(gate.is_empty() && gate.awaits.is_empty());
        passed
    }

    #[tokio::test(start_paused = true)]
    async fn parts_pass_in_their_coordinator_s_order_and_wait_only_so_long() {
        let shuffled = [(3, Some(2)), (1, None), (4, Some(3)), (2, Some(1))];
        assert_eq!(order(&shuffled).await, [vec![1, 2, 3, 4], vec![]]);
        let first_is_lost = [(3, Some(2)), (4, Some(3)), (2, Some(1)), (9, None)];
        assert_eq!(order(&first_is_lost).await, [vec![9], vec![2, 3, 4]]);
        let senseless = [(1, Some(2)), (2, Some(1)), (3, Some(3))];
        assert_eq!(order(&senseless).await[1].len(), 3);
    }
}
