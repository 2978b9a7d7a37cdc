//! Committing a write that can be brought up to date, so that streams cannot starve it (R16).
//!
//! Each *pass* makes up for the commits that came during the one before, so passes shrink. On a busy
//! table they never reach nothing. For the last one the write takes the table's lock, which has
//! other writers wait.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Change, Commit, Error, LOCK_LEASE, Locking, NotRedone, Result, RowId, TableId, Version,
};
use tokio::time::{sleep, timeout};

use crate::{Saved, Writer, explain};

/// A write gives up when it has been overtaken this many times.
const MOST_ROUNDS: usize = 8;
/// After a first pass that weighs no more than this, a commit has a good chance with no lock.
const QUIET: u64 = 2;
/// A pass that weighs this much takes little more than its round trips.
const SHORT: u64 = 64;
/// A commit weighs 1, and so do this many new rows.
const ROWS_PER_WEIGHT: u64 = 4096;
/// A pass holds its commits in memory, and leaves any more than this to the next.
const MOST_COMMITS: u64 = 50_000;
const SETS_AT_ONCE: usize = 32;
/// However slow a pass is, its lock is renewed for no longer than this.
const LONGEST_LOCK: Duration = Duration::from_secs(5);

/// A write that can be brought up to date.
pub trait Redo: Send {
    /// The tables whose commits it can make up for, in the order of their ids.
    fn tables(&self) -> Vec<TableId>;

    /// Whether a pass could answer a conflict in the table with this name.
    fn can_answer(&self, table: &str, reason: Reason) -> bool;

    /// Makes up for the commits so far, and gives their [weight](Backlog::weight).
    fn pass(&mut self) -> BoxFuture<'_, Result<u64>>;

    /// Commits it as it is now. Its changes must name the lock, if it has one.
    fn commit(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>>;
}

/// What a table has gained after some version.
#[derive(Debug)]
pub struct Backlog {
    /// The commits that were asked for, oldest first, with their sets fetched.
    pub commits: Vec<Commit>,
    /// The version that it goes up to.
    pub version: Version,
    /// The id of the next row after that version. None if there was no commit.
    pub next_row: Option<RowId>,
    /// About how much work it is, counted in small commits.
    pub weight: u64,
}

impl Writer {
    /// Commits a write, with as many passes as that takes.
    pub async fn commit_redoing(&self, write: &mut dyn Redo) -> Result<Saved> {
        let mut result = write.commit(None).await;
        for round in 0..=MOST_ROUNDS {
            match &result {
                Err(Error::Conflict { table, reason, not_redone: None, .. })
                    if !reason.is_final() && write.can_answer(table, *reason) => {}
                _ => return result,
            }
            if round == MOST_ROUNDS {
                break;
            }
            let (mut before, mut weight) = (u64::MAX, write.pass().await?);
            let is_quiet = round == 0 && weight <= QUIET;
            while weight > SHORT && weight < before / 4 * 3 {
                (before, weight) = (weight, write.pass().await?);
            }
            result = match is_quiet {
                true => write.commit(None).await,
                false => self.finish_locked(write).await,
            };
        }
        result.map_err(|error| error.not_redone(NotRedone::Overtaken))
    }

    async fn finish_locked(&self, write: &mut dyn Redo) -> Result<Saved> {
        let (id, tables) = (self.objects().env().random(), write.tables());
        let finish = async {
            for table in &tables {
                let taken = self.record((*table).into(), Locking::Take.action(id)).await?;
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
                std::future::pending().await
            };
            let last_pass = async {
                write.pass().await?;
                write.commit(Some(id)).await
            };
            tokio::select! {
                biased;
                result = last_pass => result,
                never = renew => never,
            }
        };
        let result = finish.await;
        if !result.as_ref().is_ok_and(|saved| !saved.replayed) {
            let _ = timeout(LOCK_LEASE, self.tell_all(&tables, Locking::Release, id)).await;
        }
        result
    }

    /// If this fails, the lock lapses.
    async fn tell_all(&self, tables: &[TableId], how: Locking, id: u64) {
        join_all(tables.iter().map(|table| self.record((*table).into(), how.action(id)))).await;
    }

    /// Those commits of a table after `seen` whose changes are `wanted`.
    pub async fn backlog(
        &self,
        table: TableId,
        seen: Version,
        wanted: &(dyn Fn(&Change) -> bool + Sync),
    ) -> Result<Backlog> {
        let log = self.logs().log(table);
        let head = self.logs().settled(&log).await?;
        let version = head.state.table.mark.version.clamp(seen, seen.saturating_add(MOST_COMMITS));
        let mut backlog = Backlog { commits: Vec::new(), version, next_row: None, weight: 0 };
        let mut batches = pin!(log.commits(&head, seen + 1..=version));
        let mut rows = 0;
        while let Some(mut commits) = batches.try_next().await? {
            backlog.next_row = commits.last().map(Commit::next_row).or(backlog.next_row);
            commits.retain(|commit| wanted(&commit.change));
            rows += commits.iter().map(|it| it.next_row() - it.first_row).sum::<u64>();
            backlog.commits.append(&mut commits);
        }
        backlog.weight = backlog.commits.len() as u64 + rows / ROWS_PER_WEIGHT;
        let changes = backlog.commits.iter().map(|commit| commit.change.clone());
        let fetches = changes.filter(|change| change.set_files().next().is_some()).map(
            |change: Arc<Change>| async move { self.fetch_sets(table.into(), &[change]).await },
        );
        stream::iter(Vec::from_iter(fetches))
            .buffer_unordered(SETS_AT_ONCE)
            .try_collect::<()>()
            .await?;
        Ok(backlog)
    }
}
