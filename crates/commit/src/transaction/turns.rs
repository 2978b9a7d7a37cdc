//! What a coordinator knows of all its transactions together. None of it bears on safety.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_format::{TableId, TxnId};
use parking_lot::Mutex;

use super::window::Window;

#[derive(Debug, Default)]
pub(crate) struct Turns {
    pub(super) window: Window,
    /// The last part sent to each table, while it has no answer.
    last_sent: Mutex<BTreeMap<TableId, TxnId>>,
    proposing: Mutex<BTreeSet<TxnId>>,
}

impl Turns {
    /// Gives an attempt the same place in the order of all its tables.
    pub(super) fn send(&self, txn: TxnId, tables: Arc<[TableId]>) -> Sending<'_> {
        let mut last_sent = self.last_sent.lock();
        let follows = tables.iter().map(|it| last_sent.insert(*it, txn).filter(|it| *it != txn));
        let follows = follows.collect();
        Sending { turns: self, txn, tables, follows }
    }

    pub(super) fn propose(&self, txn: TxnId) -> Proposing<'_> {
        self.proposing.lock().insert(txn);
        Proposing(self, txn)
    }

    pub(super) fn is_proposing(&self, txn: TxnId) -> bool {
        self.proposing.lock().contains(&txn)
    }
}

/// An attempt whose parts are on their way.
pub(super) struct Sending<'a> {
    turns: &'a Turns,
    txn: TxnId,
    tables: Arc<[TableId]>,
    /// The part just before each of them.
    pub follows: Vec<Option<TxnId>>,
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        let mut last_sent = self.turns.last_sent.lock();
        for table in self.tables.iter() {
            if last_sent.get(table) == Some(&self.txn) {
                last_sent.remove(table);
            }
        }
    }
}

/// An attempt that waits only for its verdict.
pub(super) struct Proposing<'a>(&'a Turns, TxnId);

impl Drop for Proposing<'_> {
    fn drop(&mut self) {
        self.0.proposing.lock().remove(&self.1);
    }
}
