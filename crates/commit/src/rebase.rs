//! The one loop that commits a write: it sends it, and after a refusal has it rebase or give up.
//!
//! Streams could refuse a slow write for ever, so one may ask for *passes* (R18). Each makes up for
//! the commits that came during the one before, so passes shrink. On a busy table they never reach
//! nothing. For the last one the write takes the table's lock, which has other writers wait.

use std::future::{pending, ready};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use ledgerline_format::conflict::Reason;
use ledgerline_format::{Error, LOCK_LEASE, Locking, NotRedone, Result, TableId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::send::timed_out;
use crate::waits::{Wait, with_one_timeout};
use crate::{Saved, Writer, explain};

/// A write's passes end when it has been overtaken this many times in a row.
const MOST_ROUNDS: usize = 8;
/// After a first pass that weighs no more than this, a commit has a good chance with no lock.
const QUIET: u64 = 2;
/// After a pass that weighs no more than this, the next takes little more than its round trips.
const SHORT: u64 = 256;
/// However slow a pass is, its lock is renewed for no longer than this.
const LONGEST_LOCK: Duration = Duration::from_secs(5);

/// A write that may be able to answer a refusal.
pub trait Rebase: Send {
    /// Makes one try at committing it as it is now. Its changes must name the lock, if it has one.
    fn send(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>>;

    /// Whether a pass would answer a conflict over rows in the table with this name.
    fn makes_passes_in(&self, table: &str) -> bool;

    /// Makes up for the commits so far, and gives their [weight](crate::Backlog::weight).
    fn pass(&mut self) -> BoxFuture<'_, Result<u64>>;

    /// The tables that must stand still for its last pass, in the order of their ids.
    fn tables_to_lock(&self) -> Vec<TableId>;

    /// Answers any other error, and those of its passes. It gives up by failing.
    fn rebase(&mut self, error: Error) -> BoxFuture<'_, Result<Retry>> {
        Box::pin(ready(Err(error)))
    }
}

/// What comes before a write's next try.
#[derive(Debug)]
pub enum Retry {
    /// Nothing.
    Now,
    /// One pass, while other writers wait.
    Locked,
    /// As many passes as it takes to answer this refusal.
    AfterPasses(Error),
}

/// How a try ended. The outer error says that it was not made, as its lock or a pass failed.
type Tried = Result<Result<Saved>>;

impl Writer {
    /// Commits a write, with as many tries as it can answer the refusals of. They share one timeout.
    pub async fn commit_rebasing(&self, write: &mut dyn Rebase) -> Result<Saved> {
        with_one_timeout(self.try_until_saved(write)).await
    }

    async fn try_until_saved(&self, write: &mut dyn Rebase) -> Result<Saved> {
        let (mut retry, mut rounds) = (Retry::Now, Rounds::default());
        loop {
            let tried = match retry {
                Retry::Now => Ok(write.send(None).await),
                Retry::Locked => Box::pin(self.send_locked(write)).await,
                Retry::AfterPasses(refusal) => Box::pin(rounds.next(self, write, refusal)).await,
            };
            retry = match tried {
                Ok(Ok(saved)) => return Ok(saved),
                Ok(Err(refusal)) if needs_a_pass(write, &refusal) => Retry::AfterPasses(refusal),
                Ok(Err(error)) | Err(error) => {
                    rounds = Rounds::default();
                    write.rebase(error).await.map_err(for_users)?
                }
            };
        }
    }

    /// Takes the locks of a write's tables, and then makes one pass and one try.
    async fn send_locked(&self, write: &mut dyn Rebase) -> Tried {
        let (id, tables) = (self.objects().env().random(), write.tables_to_lock());
        let finish = async {
            for table in &tables {
                let wait = Wait::begin(self.options().timeout)?;
                let take = self.record((*table).into(), Locking::Take.action(id));
                let taken = timeout_at(wait.deadline, take).await.map_err(|_| timed_out())??;
                taken.map_err(|refusal| explain(&table.to_string(), refusal))?;
            }
            let renew = async {
                loop {
                    sleep(LOCK_LEASE / 3).await;
                    self.tell_all(&tables, Locking::Renew, id).await;
                }
            };
            let renew = async {
                let _: Result<(), _> = timeout(LONGEST_LOCK, renew).await;
                pending().await
            };
            let last_pass = async {
                let began = Instant::now();
                pass(write).await?;
                let result = write.send(Some(id)).await;
                tracing::debug!(held = ?began.elapsed(), is_saved = result.is_ok(), "had the lock");
                Ok(result)
            };
            tokio::select! {
                biased;
                tried = last_pass => tried,
                never = renew => never,
            }
        };
        let tried: Tried = finish.await;
        if !matches!(tried, Ok(Ok(Saved { replayed: false, .. }))) {
            let _ = timeout(LOCK_LEASE, self.tell_all(&tables, Locking::Release, id)).await;
        }
        tried
    }

    /// If this fails, the lock lapses.
    async fn tell_all(&self, tables: &[TableId], how: Locking, id: u64) {
        join_all(tables.iter().map(|table| self.record((*table).into(), how.action(id)))).await;
    }
}

fn needs_a_pass(write: &dyn Rebase, refusal: &Error) -> bool {
    matches!(refusal, Error::Conflict { table, reason, .. }
        if reason.is_over_rows() && write.makes_passes_in(table))
}

/// New rows that a write has not looked at must be taken to have its keys.
fn for_users(mut error: Error) -> Error {
    if let Error::Conflict { reason: reason @ Reason::NewRows, .. } = &mut error {
        *reason = Reason::SameKey;
    }
    error
}

/// Paces the passes of one write. Each round has some, and then a try.
#[derive(Default)]
struct Rounds {
    count: usize,
    first_lock: Option<Instant>,
    /// Whether the last try was made with no lock, after one short pass.
    was_quiet: bool,
}

impl Rounds {
    async fn next(&mut self, writer: &Writer, write: &mut dyn Rebase, refusal: Error) -> Tried {
        if self.count == MOST_ROUNDS {
            return Err(refusal.not_redone(NotRedone::Overtaken));
        } else if let Error::Conflict { table, .. } = refusal
            && self.first_lock.is_some_and(|at| at.elapsed() >= writer.options().timeout)
        {
            return Err(Error::Unavailable(format!(
                "the write to {table:?} was not saved: it could not catch up with other writers \
                 within the timeout; try again"
            )));
        }
        self.count += 1;
        // One that has only just made a short pass needs no other before the lock.
        let mut weight = if self.was_quiet { 0 } else { pass(write).await? };
        self.was_quiet = self.count == 1 && weight <= QUIET;
        let mut before = u64::MAX;
        while weight > SHORT && weight < before / 4 * 3 {
            (before, weight) = (weight, pass(write).await?);
        }
        if self.was_quiet {
            return Ok(write.send(None).await);
        }
        self.first_lock.get_or_insert_with(Instant::now);
        writer.send_locked(write).await
    }
}

async fn pass(write: &mut dyn Rebase) -> Result<u64> {
    let (began, weight) = (Instant::now(), write.pass().await?);
    tracing::debug!(weight, took = ?began.elapsed(), "made a pass");
    Ok(weight)
}
