//! What a coordinator knows of all its transactions together. None of it bears on safety.
//!
//! An attempt that is slow may be *stuck*, in a call of its own, or may only be waiting for those ahead.
//! To abort one that waits gains nothing, and sends it to the back. Under load that feeds itself, until
//! most attempts are aborted. So others wait for an attempt until it is stuck, and only then pass it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{TableId, TxnId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::closing::Traffic;
use super::window::Window;

/// An attempt counts as stuck after so many times its patience, whatever it waits for. Parts that have
/// reached a table out of order may keep it waiting for ever later ones.
const LONGEST: u32 = 2;

#[derive(Debug, Default)]
pub(crate) struct Turns {
    pub(super) window: Window,
    pub(super) traffic: Traffic,
    attempts: Mutex<Attempts>,
}

/// Those that have no verdict yet.
#[derive(Debug, Default)]
struct Attempts {
    all: BTreeMap<TxnId, Arc<Progress>>,
    /// The last that was sent to each table.
    last_sent: BTreeMap<TableId, Arc<Progress>>,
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
    Ended,
}

#[derive(Debug)]
struct Progress {
    txn: TxnId,
    /// With the time from which it is stuck.
    stage: Mutex<(Stage, Instant)>,
    changed: Notify,
}

impl Progress {
    /// Waits until it has reached a stage, or is stuck.
    async fn reaches(&self, wanted: Stage) {
        loop {
            let changed = self.changed.notified();
            let (stage, stuck_at) = *self.stage.lock();
            if stage >= wanted || stuck_at <= Instant::now() {
                return;
            }
            let _ = timeout_at(stuck_at, changed).await;
        }
    }
}

impl Turns {
    /// Gives an attempt the same place in the order of all its tables. It is stuck once a call of its
    /// own has taken longer than `patience`.
    pub(super) fn send(
        &self,
        txn: TxnId,
        tables: Arc<[TableId]>,
        patience: Duration,
    ) -> Sending<'_> {
        let now = Instant::now();
        let (stage, changed) = (Mutex::new((Stage::Sent, now + patience)), Notify::new());
        let progress = Arc::new(Progress { txn, stage, changed });
        let (mut attempts, mut follows, mut ahead) = (self.attempts.lock(), vec![], vec![]);
        attempts.all.insert(txn, progress.clone());
        for table in tables.iter() {
            let last = attempts.last_sent.insert(*table, progress.clone());
            let last = last.filter(|it| it.txn != txn);
            let unanswered = last.as_ref().filter(|it| it.stage.lock().0 == Stage::Sent);
            follows.push(unanswered.map(|it| it.txn));
            ahead.extend(last);
        }
        let latest = now + patience * LONGEST;
        Sending { turns: self, tables, follows, ahead, progress, patience, latest }
    }

    /// Waits while this process is at work on an attempt that has no verdict, and is not stuck.
    pub(super) async fn outwait(&self, txn: TxnId) {
        let Some(progress) = self.attempts.lock().all.get(&txn).cloned() else { return };
        progress.reaches(Stage::Ended).await;
    }
}

/// An attempt that is under way.
pub(super) struct Sending<'a> {
    turns: &'a Turns,
    tables: Arc<[TableId]>,
    /// The part just before each of its own, if that had no answer yet.
    pub follows: Vec<Option<TxnId>>,
    ahead: Vec<Arc<Progress>>,
    progress: Arc<Progress>,
    patience: Duration,
    latest: Instant,
}

impl Sending<'_> {
    pub fn txn(&self) -> TxnId {
        self.progress.txn
    }

    fn note(&self, stage: Stage, stuck_at: Option<Instant>) {
        let mut now = self.progress.stage.lock();
        *now = (now.0.max(stage), stuck_at.unwrap_or(now.1).min(self.latest));
        drop(now);
        self.progress.changed.notify_waiters();
    }

    /// It is about to make calls of its own.
    pub fn calls(&self) {
        self.note(Stage::Answered, Some(Instant::now() + self.patience));
    }

    /// It is about to wait for others.
    pub fn waits(&self) {
        self.note(Stage::Answered, Some(self.latest));
    }

    /// Reaches a stage once each of the attempts just ahead has reached it, or is stuck.
    pub async fn reach(&self, stage: Stage) {
        self.waits();
        for ahead in &self.ahead {
            ahead.reaches(stage).await;
        }
        self.note(stage, None);
    }
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        self.note(Stage::Ended, None);
        let Attempts { all, last_sent } = &mut *self.turns.attempts.lock();
        let is_mine = |it: &Arc<Progress>| Arc::ptr_eq(it, &self.progress);
        if all.get(&self.txn()).is_some_and(is_mine) {
            all.remove(&self.txn());
        }
        for table in self.tables.iter() {
            if last_sent.get(table).is_some_and(is_mine) {
                last_sent.remove(table);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_format::{ClientId, RequestId, Time};
    use tokio::time::{sleep, timeout};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(1);

    /// Two attempts may each wait for the other, so to wait is no excuse for ever.
    #[tokio::test(start_paused = true)]
    async fn an_attempt_that_only_waits_is_stuck_after_twice_its_patience() {
        let request = RequestId { stamp: Time(0), client: ClientId(1), sequence: 0 };
        let (turns, txn, began) = (Turns::default(), TxnId { request, attempt: 0 }, Instant::now());
        let sending = turns.send(txn, [TableId(1)].into(), PATIENCE);
        let keep_going = async {
            loop {
                sending.calls();
                sleep(PATIENCE / 4).await;
                sending.waits();
                sleep(PATIENCE * 5 / 4).await;
            }
        };
        tokio::select! {
            biased;
            waited = timeout(PATIENCE * 60, turns.outwait(txn)) => waited.unwrap(),
            never = keep_going => never,
        }
        assert_eq!(began.elapsed(), PATIENCE * 2);
    }
}
