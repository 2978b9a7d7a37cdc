//! Committing a write that can be brought up to date, so that streams cannot starve it (R18).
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
    Attached, Change, Commit, Error, Filter, Guard, LOCK_LEASE, Locking, NotRedone, Reach, Result,
    RowId, TableId, Version,
};
use ledgerline_log::Target;
use tokio::time::{Instant, sleep, timeout};

use crate::{Edit, Saved, Writer, explain};

/// A write gives up when it has been overtaken this many times.
const MOST_ROUNDS: usize = 8;
/// After a first pass that weighs no more than this, a commit has a good chance with no lock.
const QUIET: u64 = 2;
/// After a pass that weighs no more than this, the next takes little more than its round trips.
const SHORT: u64 = 256;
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
    /// Whether that is the latest.
    pub is_whole: bool,
    /// The id of the next row after that version. None if there was no commit.
    pub next_row: Option<RowId>,
    /// About how much work it is, counted in small commits.
    pub weight: u64,
}

impl Edit {
    /// Has it refused by any commit that may have changed what a statement would do. It must claim
    /// the keys within that statement's reach.
    pub fn depend_on(&mut self, reach: Reach<'_>) {
        let (Some(change), Some(basis)) = (&mut self.change, &mut self.basis) else { return };
        let filter = if reach.filter.nests_too_deep() { Filter::ALL } else { reach.filter.clone() };
        let change = Arc::make_mut(change);
        if reach.only.is_some() {
            change.searched = Some(Filter::NONE);
            (change.guard, basis.read) = (Some(Guard { keys: filter, minds_new_rows: true }), None);
        } else {
            (change.is_row_by_row, basis.read) = (reach.inserts.is_empty(), Some(filter));
        }
    }

    /// Has it refused by any change of rows after its basis, so that a pass sees each.
    pub fn depend_on_all(&mut self) {
        self.basis.iter_mut().for_each(|basis| basis.read = Some(Filter::ALL));
    }

    /// Kills rows of its own files, each given by how many of their rows come before it.
    ///
    /// Their ids follow from `next_row`, which is that of its basis. So it is refused if any row is added first.
    pub fn kill_own_rows(&mut self, places: impl Iterator<Item = u64>, next_row: RowId) {
        let (Some(change), Some(basis)) = (&mut self.change, &mut self.basis) else { return };
        let change = Arc::make_mut(change);
        let mut kill = change.kill.as_ref().and_then(Attached::get).cloned().unwrap_or_default();
        change.undone = places.map(|place| u64::from(kill.insert(next_row + place))).sum();
        change.kill = Some(Attached::Inline(kill));
        basis.read = Some(Filter::ALL);
    }
}

impl Writer {
    /// Commits a write, with as many passes as that takes.
    pub async fn commit_redoing(&self, write: &mut dyn Redo) -> Result<Saved> {
        match write.commit(None).await {
            Err(refusal) => self.redo_after(write, refusal).await,
            saved => saved,
        }
    }

    /// The same, for one that has just failed.
    pub async fn redo_after(&self, write: &mut dyn Redo, mut error: Error) -> Result<Saved> {
        let (mut first_lock, mut is_quiet) = (None::<Instant>, false);
        for round in 0.. {
            let Error::Conflict { table, reason, not_redone: None, .. } = &mut error else { break };
            let can_answer = write.can_answer(table, *reason);
            if *reason == Reason::NewRows {
                *reason = Reason::SameKey;
            }
            if !can_answer {
                break;
            } else if round == MOST_ROUNDS {
                return Err(error.not_redone(NotRedone::Overtaken));
            } else if first_lock.is_some_and(|at| at.elapsed() >= self.options().timeout) {
                return Err(Error::Unavailable(format!(
                    "the write to {table:?} was not saved: it could not catch up with other \
                     writers within the timeout; try again"
                )));
            }
            // One that has only just made a short pass needs no other before the lock.
            let (mut before, mut weight) =
                (u64::MAX, if is_quiet { 0 } else { pass(write).await? });
            is_quiet = round == 0 && weight <= QUIET;
            while weight > SHORT && weight < before / 4 * 3 {
                (before, weight) = (weight, pass(write).await?);
            }
            let result = match is_quiet {
                true => write.commit(None).await,
                false => {
                    first_lock.get_or_insert_with(Instant::now);
                    self.commit_locked(write).await
                }
            };
            let Err(next) = result else { return result };
            error = next;
        }
        Err(error)
    }

    /// Takes the locks of a write's tables, and then makes one pass and commits.
    pub async fn commit_locked(&self, write: &mut dyn Redo) -> Result<Saved> {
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
                let began = Instant::now();
                pass(write).await?;
                let result = write.commit(Some(id)).await;
                tracing::debug!(held = ?began.elapsed(), is_saved = result.is_ok(), "had the lock");
                result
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
        let view = self.logs().view(table, Target::Latest).await?;
        let version = view.mark.version.clamp(seen, seen.saturating_add(MOST_COMMITS));
        let is_whole = version >= view.mark.version;
        let mut backlog =
            Backlog { commits: Vec::new(), version, is_whole, next_row: None, weight: 0 };
        let mut batches = pin!(view.commits_in(seen + 1..=version).await?);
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

async fn pass(write: &mut dyn Redo) -> Result<u64> {
    let (began, weight) = (Instant::now(), write.pass().await?);
    tracing::debug!(weight, took = ?began.elapsed(), "made a pass");
    Ok(weight)
}
