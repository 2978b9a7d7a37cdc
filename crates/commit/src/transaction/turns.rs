//! What a coordinator knows of all its transactions together. None of it bears on safety.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_format::{TableId, TxnId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::closing::Traffic;
use super::window::Window;

#[derive(Debug, Default)]
pub(crate) struct Turns {
    pub(super) window: Window,
    pub(super) traffic: Traffic,
    /// The last attempt sent to each table, while it is under way.
    last_sent: Mutex<BTreeMap<TableId, (TxnId, watch::Receiver<Stage>)>>,
    proposing: Mutex<BTreeSet<TxnId>>,
}

/// How far an attempt has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Sent,
    /// Each of its parts has an answer.
    Answered,
    /// So have those of all the attempts ahead of it.
    Saved,
    /// It and they have closed their parts, but for those in the busiest tables.
    QuietClosed,
}

impl Turns {
    /// Gives an attempt the same place in the order of all its tables.
    pub(super) fn send(&self, txn: TxnId, tables: Arc<[TableId]>) -> Sending<'_> {
        let (stage, seen) = watch::channel(Stage::Sent);
        let (mut last_sent, mut follows, mut ahead) = (self.last_sent.lock(), vec![], vec![]);
        for table in tables.iter() {
            let last = last_sent.insert(*table, (txn, seen.clone())).filter(|it| it.0 != txn);
            follows.push(last.as_ref().filter(|it| *it.1.borrow() == Stage::Sent).map(|it| it.0));
            ahead.extend(last.map(|(_, stage)| stage));
        }
        Sending { turns: self, txn, tables, follows, ahead, stage }
    }

    pub(super) fn propose(&self, txn: TxnId) -> Proposing<'_> {
        self.proposing.lock().insert(txn);
        Proposing(self, txn)
    }

    pub(super) fn is_proposing(&self, txn: TxnId) -> bool {
        self.proposing.lock().contains(&txn)
    }
}

/// An attempt that is under way.
pub(super) struct Sending<'a> {
    turns: &'a Turns,
    pub txn: TxnId,
    tables: Arc<[TableId]>,
    /// The part just before each of its own, if that had no answer yet.
    pub follows: Vec<Option<TxnId>>,
    ahead: Vec<watch::Receiver<Stage>>,
    stage: watch::Sender<Stage>,
}

impl Sending<'_> {
    pub fn was_answered(&self) {
        self.stage.send_replace(Stage::Answered);
    }

    /// Reaches a stage once the attempts just ahead have reached it or ended, or else at the deadline.
    pub async fn reach(&self, stage: Stage, deadline: Instant) {
        for ahead in self.ahead.iter().filter(|it| *it.borrow() < stage) {
            let mut ahead = ahead.clone();
            let _ = timeout_at(deadline, ahead.wait_for(|it| *it >= stage)).await;
        }
        self.stage.send_modify(|it| *it = stage.max(*it));
    }
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        let mut last_sent = self.turns.last_sent.lock();
        for table in self.tables.iter() {
            if last_sent.get(table).is_some_and(|(last, _)| *last == self.txn) {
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
