//! Blows that a process deals to itself, since only it knows when they would hurt most.

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use ledgerline::Lake;
use parking_lot::Mutex;
use rustix::process::Signal;

use super::Process;
use crate::record::{Began, Record, Struck};
use crate::stage::signal;
use crate::workload::{Blow, Fault, Victim};

/// Long enough to tell the hottest table's leader by how much it commits for others.
const WATCH_S: f64 = 0.3;
/// How far into a transaction it has usually placed a part and has no verdict yet. A share of the
/// last one's time, since that is ten times longer with no relay.
const MID_TRANSACTION: std::ops::Range<f64> = 0.2..0.9;

impl Process {
    pub(super) fn faults(&self, victims: &[Victim]) -> impl Iterator<Item = Fault> {
        let faults = self.plan.workload.faults.iter().copied();
        faults.filter(move |fault| victims.contains(&fault.blow.victim()))
    }

    pub(super) fn suffer(&self, fault: Fault) -> Result<()> {
        let (at, process, me) = (self.plan.now(), self.part.name(), std::process::id());
        self.recorder.write(&Record::Struck(Struck { fault, at, process }));
        self.tell_spending();
        if let Blow::Kill(_) = fault.blow {
            signal(me, Signal::KILL);
        }
        let thaw = format!("sleep {}; kill -CONT {me}", fault.for_s);
        let mut waker = Command::new("sh").args(["-c", &thaw]).stderr(Stdio::null()).spawn()?;
        signal(me, Signal::STOP);
        std::thread::spawn(move || waker.wait());
        Ok(())
    }
}

/// The blows that may fall on a process of writers.
#[derive(Clone)]
pub struct Blows {
    process: Arc<Process>,
    /// Those that wait for one of its transactions. The processes take them in turn.
    waiting: Arc<Mutex<Vec<Fault>>>,
    last_transaction: Arc<Mutex<Duration>>,
}

impl Blows {
    pub fn new(process: &Arc<Process>) -> Self {
        let faults = process.faults(&[Victim::Transaction]);
        let mine = faults.skip(process.part.index).step_by(process.part.of).collect();
        let last_transaction = Arc::new(Mutex::new(Duration::from_millis(100)));
        Self { process: process.clone(), waiting: Arc::new(Mutex::new(mine)), last_transaction }
    }

    pub async fn strike_leader(&self, lakes: &[Lake]) -> Result<()> {
        let (plan, share) = (&self.process.plan, self.process.past.tables.share(0));
        let swept = || {
            lakes.iter().map(|lake| lake.router().inbox().stats().taken.load(Relaxed)).sum::<u64>()
        };
        for fault in self.process.faults(&[Victim::Leader]) {
            plan.sleep_until(fault.at_s - WATCH_S).await;
            let before = swept();
            plan.sleep_until(fault.at_s).await;
            if (swept() - before) as f64 > plan.workload.streams.rate * share * WATCH_S / 2.0 {
                self.process.suffer(fault)?;
            }
        }
        Ok(())
    }

    /// Runs a transaction's commit, and deals a blow in the middle of it if one is due.
    pub async fn strike_during<T>(
        &self,
        began: &Began,
        commit: impl Future<Output = T>,
    ) -> Result<T> {
        if began.lots.iter().all(|lot| lot.table != 0) {
            return Ok(commit.await);
        }
        let (mut commit, start) = (std::pin::pin!(commit), self.process.plan.now());
        let midway = self.last_transaction.lock().mul_f64(rand::random_range(MID_TRANSACTION));
        let ended = match tokio::time::timeout(midway, &mut commit).await {
            Ok(ended) => ended,
            Err(_) => {
                let now = self.process.plan.now();
                let due = self.waiting.lock().extract_if(.., |fault| fault.at_s <= now).next();
                due.map(|fault| self.process.suffer(fault)).transpose()?;
                commit.await
            }
        };
        *self.last_transaction.lock() = Duration::from_secs_f64(self.process.plan.now() - start);
        Ok(ended)
    }
}
