//! The verdicts that a committer knows, and that its log may have yet to note.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_format::{Commit, Entry, State, TxnId, Verdict};

#[derive(Debug, Default)]
pub(crate) struct Verdicts {
    /// By transaction, and by whether it is final. One that is may still be of no use to a part.
    known: BTreeMap<(TxnId, bool), Verdict>,
}

impl Verdicts {
    pub fn learn(&mut self, verdict: Verdict) {
        let key = (verdict.txn, verdict.is_final());
        if key.1 || self.known.get(&key).is_none_or(|it| it.position < verdict.position) {
            self.known.insert(key, verdict);
        }
    }

    /// The most that it can tell this part, if that is anything new.
    pub fn on(&self, entry: &Entry) -> Option<&Verdict> {
        let txn = entry.txn()?;
        let known = self.known.range((txn, false)..=(txn, true));
        known.rev().map(|(_, it)| it).find(|it| entry.learns_from(it))
    }

    /// Those that `state` has yet to note.
    pub fn notes_for(&self, state: &State) -> impl Iterator<Item = &Verdict> {
        let parts = state.queue.undecided().take_while(|_| !self.known.is_empty());
        parts.filter_map(|entry| self.on(entry))
    }

    /// `state` as it will be once it has noted them.
    pub fn applied_to(&self, state: &State) -> State {
        let mut noted = state.clone();
        self.notes_for(state).for_each(|verdict| noted.note(verdict, &mut Vec::<Commit>::new()));
        noted
    }

    /// Forgets all but the `useful`.
    pub fn thin(&mut self, useful: impl Iterator<Item = TxnId>) {
        if !self.known.is_empty() {
            let useful = BTreeSet::from_iter(useful);
            self.known.retain(|(txn, _), _| useful.contains(txn));
        }
    }
}
