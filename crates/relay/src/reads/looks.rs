//! A relay's looks at its logs. Their number follows the logs that are asked for, and not the callers.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Cause;
use ledgerline_format::{LogId, Result};
use ledgerline_log::{Head, Log};
use tokio::sync::Semaphore;

use crate::sharing::{Sharing, Until};

/// Looks at one log overlap, so that a caller seldom waits for an earlier one to end.
pub(super) const LOOKS_AT_ONCE: usize = 8;
/// But each look at a log that another process writes fetches all its new segments, and their receipts.
/// So readers have fewer of those.
const UNHELD_LOOKS_AT_ONCE: usize = 2;
/// A look that so many calls wait for begins early.
const CROWD: u32 = 6;
/// A log that may have gained more positions than this is caught up with once, as if it were opened.
const FAR_BEHIND: u64 = 16;
const OPENS_AT_ONCE: usize = 128;
/// Readers may take only so many of those, and so many more may wait.
const READERS_OPENS_AT_ONCE: usize = 48;
const READERS_OPENS_WAITING: usize = 512;

/// Who waits for a look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Caller {
    Writer,
    /// A writer that is opening a table. Its head is good only for the table's description.
    Opener,
    Reader,
}

impl Caller {
    pub fn cause(self) -> Cause {
        if self == Self::Reader { Cause::Readers } else { Cause::Own }
    }

    /// The least time between the beginnings of two looks at one log.
    fn gap(self) -> Duration {
        Duration::from_millis(if self == Self::Reader { 30 } else { 5 })
    }
}

#[derive(Debug)]
pub(super) struct Looks {
    looks: Sharing<(LogId, Caller), Arc<Head>>,
    unheld_looks: Sharing<(LogId, Caller), Arc<Head>>,
    opens: Sharing<LogId, Arc<Head>>,
    opening: Arc<Semaphore>,
    readers_opening: Semaphore,
    readers_waiting: Semaphore,
}

impl Looks {
    pub fn new() -> Self {
        Self {
            looks: Sharing::new(LOOKS_AT_ONCE).hurried_by(CROWD),
            unheld_looks: Sharing::new(UNHELD_LOOKS_AT_ONCE),
            opens: Sharing::new(1),
            opening: Arc::new(Semaphore::new(OPENS_AT_ONCE)),
            readers_opening: Semaphore::new(READERS_OPENS_AT_ONCE),
            readers_waiting: Semaphore::new(READERS_OPENS_WAITING),
        }
    }

    /// A confirmed head, from a look at the bucket that began after this call.
    pub async fn fresh(&self, log: &Arc<Log>, caller: Caller) -> Result<Arc<Head>> {
        caller.cause().scope(self.look(log, caller)).await
    }

    async fn look(&self, log: &Arc<Log>, caller: Caller) -> Result<Arc<Head>> {
        if let Some((head, true)) = self.open_for(log, caller).await? {
            return Ok(head);
        }
        let is_prompt = log.is_held() || caller != Caller::Reader;
        let looks = if is_prompt { &self.looks } else { &self.unheld_looks };
        let (key, log) = ((log.id(), caller), log.clone());
        let look = async move {
            match caller {
                Caller::Opener => log.look_to_describe().await,
                Caller::Writer | Caller::Reader => log.look().await,
            }
        };
        Ok(looks.run(key, Until::ItBegins(caller.gap()), look).await?.0)
    }

    /// Whether too many readers are waiting for logs to be opened.
    pub fn is_full(&self) -> bool {
        self.readers_waiting.available_permits() == 0
    }

    /// A confirmed head of any age.
    pub async fn any(&self, log: &Arc<Log>) -> Result<Arc<Head>> {
        match log.cached() {
            Some(head) => Ok(head),
            None => Ok(Cause::Own.scope(self.open(log)).await?.0),
        }
    }

    async fn open_for(&self, log: &Arc<Log>, caller: Caller) -> Result<Option<(Arc<Head>, bool)>> {
        let is_cold = || log.cached().is_none();
        let mut _turn = None;
        if caller == Caller::Reader && is_cold() {
            let _place = self.readers_waiting.try_acquire();
            _turn = self.readers_opening.acquire().await.ok();
        }
        let must_read = is_cold() || !log.is_held() && log.positions_behind() > FAR_BEHIND;
        if must_read { self.open(log).await.map(Some) } else { Ok(None) }
    }

    /// Opens a log once, however many ask. Also says whether that began with this call.
    async fn open(&self, log: &Arc<Log>) -> Result<(Arc<Head>, bool)> {
        let (id, log, opening) = (log.id(), log.clone(), self.opening.clone());
        let open = async move {
            let _turn = opening.acquire().await;
            log.refresh().await
        };
        self.opens.run(id, Until::ItEnds, open).await
    }
}
