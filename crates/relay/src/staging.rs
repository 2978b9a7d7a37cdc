//! Keeping a transaction's rows off its coordinator.
//!
//! The writer first *stages* each part's enclosed files at that table's relay, and then hands the
//! coordinator a *hollow* transaction, which only describes them. The relay fills the part when it comes.
//! A part that it cannot fill is never saved: the coordinator aborts the attempt, and the writer sends the
//! transaction whole. So to lose staged files costs only time. journal/staged-rows.md has the figures.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_commit::{COORDINATION_TIMEOUT, Delivery, Writer};
use ledgerline_format::{
    Action, Answer, Change, Content, Ending, FileName, LogId, Request, TableId, Transaction,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Call, Member, Relays, Reply};

/// Files that are less than this part of a pack cost the coordinator less than a call would their writer.
const LEAST_OF_A_PACK: u64 = 128;
/// Beyond this, rows go through the coordinator.
const MOST_BYTES: usize = 256 << 20;
/// Each file counts for so much more than its length.
const OVERHEAD: usize = 256;
const SWEEP_EVERY: Duration = Duration::from_secs(10);

/// The files that a relay holds for parts that have yet to come.
#[derive(Clone, Debug, Default)]
pub(crate) struct Staged(Arc<Mutex<Files>>);

#[derive(Debug, Default)]
struct Files {
    held: BTreeMap<(TableId, FileName), (Content, Instant)>,
    bytes: usize,
    is_swept: bool,
    filled_parts: u64,
}

fn weight(content: &Content) -> usize {
    content.0.len() + OVERHEAD
}

impl Files {
    fn take(&mut self, key: (TableId, FileName)) -> Option<Content> {
        let (content, _) = self.held.remove(&key)?;
        self.bytes -= weight(&content);
        Some(content)
    }
}

impl Staged {
    /// False if there is no room for them.
    pub fn hold(&self, table: TableId, new: Vec<(FileName, Content)>) -> bool {
        let mut files = self.0.lock();
        if files.bytes + new.iter().map(|(_, it)| weight(it)).sum::<usize>() > MOST_BYTES {
            return false;
        }
        for (name, content) in new {
            files.take((table, name));
            files.bytes += weight(&content);
            files.held.insert((table, name), (content, Instant::now()));
        }
        if !std::mem::replace(&mut files.is_swept, true) {
            tokio::spawn(sweep(Arc::downgrade(&self.0)));
        }
        true
    }

    /// Gives a hollow part those of its files that are here, and forgets them.
    pub fn fill(&self, log: LogId, request: &mut Request) {
        if let (LogId::Table(table), Request::Write(write)) = (log, request)
            && let Action::Change(change) = &mut write.action
            && change.is_hollow()
        {
            let mut files = self.0.lock();
            Arc::make_mut(change).fill(|name| files.take((table, name)));
            files.filled_parts += u64::from(!change.is_hollow());
        }
    }

    /// How many parts have found all their files here.
    #[cfg(feature = "http")]
    pub fn filled_parts(&self) -> u64 {
        self.0.lock().filled_parts
    }
}

/// Drops the files whose transactions never came, for as long as any are held.
async fn sweep(files: Weak<Mutex<Files>>) {
    loop {
        sleep(SWEEP_EVERY).await;
        let Some(files) = files.upgrade() else { return };
        let files = &mut *files.lock();
        files.held.retain(|_, (_, staged)| staged.elapsed() < COORDINATION_TIMEOUT);
        files.bytes = files.held.values().map(|(content, _)| weight(content)).sum();
        if files.held.is_empty() {
            files.is_swept = false;
            return;
        }
    }
}

impl Relays {
    /// How a transaction ended, if it could be staged and one call then ended it. Relays keep staged
    /// files for one use, so any other try must be whole.
    pub(crate) async fn coordinate_staged(
        self: &Arc<Self>,
        from: &Writer,
        txn: &Transaction,
        may_leave: bool,
        delivery: &Delivery,
    ) -> Option<Ending> {
        let least = (from.options().pack_bytes / LEAST_OF_A_PACK).max(1);
        let is_heavy = |action: &Action| matches!(action, Action::Change(change) if change.enclosed_bytes() >= least);
        txn.writes.iter().find(|(_, action, _)| is_heavy(action))?;
        let (coordinator, mut txn) = (self.owner(LogId::Lake).await?, txn.clone());
        let logs = Vec::from_iter(txn.writes.iter().map(|it| it.0.into()).chain([LogId::Lake]));
        let heavy = txn.writes.iter_mut().filter(|(_, action, _)| is_heavy(action));
        let stage = heavy.filter_map(|(table, action, _)| match action {
            Action::Change(change) => Some(self.stage(*table, change, &coordinator)),
            _ => None,
        });
        // A new handle proves its rights to all of these relays in one round.
        let (_, proved) = join(join_all(stage), self.prove_all(&coordinator, &logs)).await;
        if !matches!(proved, Ok(None)) || !txn.is_hollow() {
            return None;
        }
        let (log, request) = (LogId::Lake, Request::Coordinate(txn));
        let call = Call::Submit { log, request, forwarded: false, may_leave };
        match self.call_with_rights(&coordinator, &call, delivery).await.ok()?? {
            Reply::Answer(Answer::Coordinated(ending)) => ending,
            Reply::Corrupt { .. } => {
                delivery.bounced();
                None
            }
            _ => None,
        }
    }

    /// Makes a change hollow, if its table's relay is another than the coordinator and takes its files.
    async fn stage(
        self: &Arc<Self>,
        table: TableId,
        change: &mut Arc<Change>,
        coordinator: &Member,
    ) {
        let Some(relay) = self.owner(table.into()).await.filter(|it| it != coordinator) else {
            return;
        };
        // This process has given up the table's usual relay, to which the coordinator may still send the part.
        let score = |it: &Member| it.score(table.into());
        if self.listed().iter().any(|other| score(other) > score(&relay)) {
            return;
        }
        let mut hollow = Change::clone(change);
        let call = Call::Stage(table, hollow.hollow_out());
        let reply = self.call_with_rights(&relay, &call, &Delivery::default()).await;
        if let Ok(Some(Reply::Ready)) = reply {
            *change = Arc::new(hollow);
        }
    }
}
