//! What a coordinator knows of all its transactions together. None of it bears on safety.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{TableId, TxnId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many transactions of others a process coordinates at once. The rest wait for a turn, and
/// meanwhile hold up no table.
const TURNS: RangeInclusive<usize> = 128..=4096;
const FEW: usize = 512;
/// A transaction that takes longer is not far from being taken for dead. Its abort would add load.
const SLOW: Duration = Duration::from_millis(600);

#[derive(Debug)]
pub(crate) struct Turns {
    free: Arc<Semaphore>,
    /// How many turns there are, free or taken.
    count: Mutex<usize>,
    /// The last part sent to each table, while it has no answer.
    last_sent: Mutex<BTreeMap<TableId, TxnId>>,
    proposing: Mutex<BTreeSet<TxnId>>,
}

impl Default for Turns {
    fn default() -> Self {
        let ((last_sent, proposing), count) = (Default::default(), *TURNS.start());
        Self { free: Arc::new(Semaphore::new(count)), count: count.into(), last_sent, proposing }
    }
}

impl Turns {
    pub(super) async fn take(&self) -> Option<OwnedSemaphorePermit> {
        self.free.clone().acquire_owned().await.ok()
    }

    /// Ends a turn. While they are in demand a quick one adds another, and a slow one is not given again.
    pub(super) fn end(&self, turn: Option<OwnedSemaphorePermit>, took: Duration) {
        let mut count = self.count.lock();
        if took <= SLOW {
            if *count < *TURNS.end() && self.free.available_permits() < *count / 2 {
                *count += 1;
                self.free.add_permits(1);
            }
        } else if let Some(turn) = turn.filter(|_| *count > *TURNS.start()) {
            *count -= 1;
            turn.forget();
        }
    }

    /// Whether so few are under way that each can afford to list all the others.
    pub(super) fn are_few(&self) -> bool {
        self.count.lock().saturating_sub(self.free.available_permits()) <= FEW
    }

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
