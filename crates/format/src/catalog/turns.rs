//! Whose turn it is among the proposals that wait for a verdict (R5).
//!
//! Each proposal watches one undecided part, and is looked at again only when that has a verdict. So
//! the work for a transaction does not grow with the number that are under way.

use imbl::OrdSet;

use super::{Catalog, Proposal, Ruling};
use crate::{Answer, TxnId, Undecided};

/// What the parts that a proposal names have come to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Every part ahead of it has a verdict.
    Ready,
    /// This one has none.
    Waits(TxnId),
    /// It is brief, and names a part that will never have a commit verdict to vouch for the rest.
    Unvouched,
}

/// Derived from the catalog's proposals and verdicts, and never stored.
#[derive(Clone, Debug, Default)]
pub(super) struct Turns {
    pub is_built: bool,
    /// Each undecided transaction that is watched, with one whose proposal watches it.
    watched: OrdSet<(TxnId, TxnId)>,
    ready: OrdSet<TxnId>,
}

impl Catalog {
    pub(crate) fn standing(&self, proposal: &Proposal) -> Standing {
        let (is_brief, mut standing) = (proposal.is_brief(), Standing::Ready);
        for part in proposal.awaited() {
            match self.answer(part) {
                None => standing = Standing::Waits(part.txn),
                Some(answer) if is_brief && !vouches(&answer, part) => return Standing::Unvouched,
                Some(_) => {}
            }
        }
        standing
    }

    /// The oldest proposal whose turn has come.
    pub(super) fn first_ready(&self) -> Option<&Proposal> {
        self.waiting.get(self.turns.ready.get_min()?)
    }

    /// Takes note that a transaction's proposal has come, changed or gone.
    pub(super) fn place(&mut self, txn: TxnId) {
        self.turns.ready.remove(&txn);
        match self.waiting.get(&txn).map(|proposal| self.standing(proposal)) {
            Some(Standing::Ready) => drop(self.turns.ready.insert(txn)),
            Some(Standing::Waits(on)) => drop(self.turns.watched.insert((on, txn))),
            Some(Standing::Unvouched) | None => {}
        }
    }

    /// Takes note that a transaction has its verdict.
    pub(super) fn wake_watchers(&mut self, decided: TxnId) {
        let later = self.turns.watched.range((decided, decided)..);
        let earlier = self.turns.watched.range(..(decided, decided)).rev();
        let is_its = |(on, _): &&(TxnId, TxnId)| *on == decided;
        let watchers = later.take_while(is_its).chain(earlier.take_while(is_its));
        for pair in Vec::from_iter(watchers.copied()) {
            self.turns.watched.remove(&pair);
            self.place(pair.1);
        }
    }

    pub(super) fn build_turns(&mut self) {
        self.turns = Turns { is_built: true, ..Turns::default() };
        self.waiting.clone().keys().for_each(|txn| self.place(*txn));
    }

    /// The youngest of some proposals that wait for each other.
    pub(super) fn youngest_in_a_cycle(&self) -> Option<&Proposal> {
        let (ids, proposals): (Vec<TxnId>, Vec<_>) = self.waiting.iter().unzip();
        let waits_for = |it: &&Proposal| {
            Vec::from_iter(it.awaited().filter_map(|part| ids.binary_search(&part.txn).ok()))
        };
        let cycle = find_cycle(proposals.iter().map(waits_for).collect())?;
        cycle.into_iter().max().map(|index| proposals[index])
    }
}

/// Whether this verdict on a part shows that all the parts ahead of it have theirs.
fn vouches(answer: &Answer, part: Undecided) -> bool {
    let Answer::Decided(verdict) = answer else { return false };
    verdict.decides(part) && matches!(verdict.ruling, Ruling::Commit { .. })
}

/// The nodes of some cycle, by a depth-first search that follows each edge once.
fn find_cycle(mut edges: Vec<Vec<usize>>) -> Option<Vec<usize>> {
    let mut depths = vec![None; edges.len()];
    for start in (0..edges.len()).rev() {
        let mut path = vec![start];
        while let Some(&node) = path.last() {
            depths[node] = Some(path.len() - 1);
            match edges[node].pop().map(|next| (next, depths[next])) {
                Some((_, Some(depth))) => return Some(path.split_off(depth)),
                Some((next, None)) => path.push(next),
                None => {
                    depths[node] = None;
                    path.pop();
                }
            }
        }
    }
    None
}
