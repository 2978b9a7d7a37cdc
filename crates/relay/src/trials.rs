//! Whether to leave a relay whose puts have stalled. A caller does so only if its own succeed, since
//! a store that is slow for everyone would be slower still under writers that race each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Objects;
use ledgerline_format::{LogId, Position};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::sharing::{Sharing, Until};

/// So many puts must all succeed, since a store that throttles everyone lets some through.
const PUTS: u64 = 3;
const BELIEVED_FOR: Duration = Duration::from_secs(5);
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// Trials may pass because the store has just recovered. A relay finds that out within this time.
const GRACE: Duration = Duration::from_millis(1200);
/// It gets longer if the trials before had failed, so that its overdue puts can end.
const GRACE_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// The puts that have stalled at a relay.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stall {
    /// Those of the segments of this log after this position, or else plain ones.
    pub(crate) after: Option<(LogId, Position)>,
    /// How large they are, if smaller ones may pass.
    #[serde(default)]
    pub(crate) bytes: usize,
    /// Whether so many bytes do pass, but not within a second.
    #[serde(default)]
    pub(crate) is_of_speed: bool,
}

impl Stall {
    /// See [`Objects::try_a_put`].
    pub(crate) async fn try_a_put(self, objects: &Objects, choice: u64) -> Option<bool> {
        let like = self.after.map(|(log, _)| (log, self.bytes));
        match self.is_of_speed {
            true => objects.try_a_quick_put(like, choice).await,
            false => objects.try_a_put(like, choice).await,
        }
    }
}

/// What to do about a stall that a relay has just told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Advice {
    Stay,
    /// Leave if it still tells of it then.
    AskAgain(Instant),
    Leave,
}

#[derive(Clone, Copy, Debug)]
struct Outcome {
    at: Instant,
    /// When a relay's grace ends. None if the trials failed.
    leave_from: Option<Instant>,
}

/// This process's own trials, by the log that they were in.
#[derive(Debug)]
pub(crate) struct Trials {
    objects: Objects,
    is_writer: AtomicBool,
    last: Arc<Mutex<BTreeMap<Option<LogId>, Outcome>>>,
    under_way: Sharing<Option<LogId>, Outcome>,
}

impl Trials {
    pub fn new(objects: Objects) -> Self {
        Self { objects, is_writer: false.into(), last: Arc::default(), under_way: Sharing::new(1) }
    }

    /// Until this is called it makes no trial: a reader needs no put of the relay's, and makes none.
    pub fn note_write(&self) {
        self.is_writer.store(true, Relaxed);
    }

    /// Goes by whether this process can make the puts that the relay cannot.
    pub async fn advise(&self, stall: Stall) -> Advice {
        if !self.is_writer.load(Relaxed) {
            return Advice::Stay;
        }
        match self.outcome(stall).await.and_then(|outcome| outcome.leave_from) {
            None => Advice::Stay,
            Some(time) if Instant::now() < time => Advice::AskAgain(time),
            Some(_) => Advice::Leave,
        }
    }

    async fn outcome(&self, stall: Stall) -> Option<Outcome> {
        let (log, objects, last) =
            (stall.after.map(|it| it.0), self.objects.clone(), self.last.clone());
        last.lock().retain(|_, outcome| outcome.at.elapsed() < REMEMBERED_FOR);
        let before = last.lock().get(&log).copied();
        if before.is_some_and(|outcome| outcome.at.elapsed() < BELIEVED_FOR) {
            return before;
        }
        let trials = async move {
            let first = objects.env().random() >> 1;
            let puts =
                join_all((first..first + PUTS).map(|it| stall.try_a_put(&objects, it))).await;
            let at = Instant::now();
            let leave_from = puts.iter().all(|put| *put == Some(true)).then(|| match before {
                Some(before) => before.leave_from.unwrap_or(at + GRACE_AFTER_FAILURE),
                None => at + GRACE,
            });
            last.lock().insert(log, Outcome { at, leave_from });
            Ok(Outcome { at, leave_from })
        };
        Some(self.under_way.run(log, Until::ItEnds, trials).await.ok()?.0)
    }
}
