//! A table's changes as they are saved.

use std::collections::VecDeque;

use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_data::Task;
use ledgerline_format::{Commit, Mark};
use ledgerline_log::Follower;

use crate::changes::new_bytes;
use crate::{Changes, Error, Operation, Result, Shape, Table, Target, Version};

/// The commits of one [`Changes`] add no more than this, unless the first does alone.
const MOST_BYTES: u64 = 32 << 20;
/// Nor do more of them than this take rows away by their ids, since each may take any number.
const MOST_REWRITES: usize = 16;

/// Where a subscription begins, and what it gives.
#[derive(Clone, Debug, Default)]
pub struct SubscribeOptions {
    /// It gives the changes after this version, or else after the latest.
    pub after: Option<Version>,
    /// Whether a change by key comes with the rows that it replaced: see [`Changes::with_old_rows`].
    ///
    /// It is off because each subscriber must then search the table for those rows. Turn it on to keep
    /// sums or counts up to date (`journal/subscribers.md`).
    pub old_rows: bool,
}

/// Every change of a table once and in order. It reads nothing ahead, so a slow one holds little.
#[derive(Debug)]
pub struct Subscription {
    table: Table,
    old_rows: bool,
    /// The last version of the last changes that it gave.
    given: Version,
    /// The last commit that it has dealt with, and the table's columns then.
    passed: (Mark, Shape),
    /// The commits after that one, as far as they have been fetched.
    waiting: VecDeque<Commit>,
    /// Where those end. None while `fetching` has it.
    follower: Option<Follower>,
    /// On a task of its own, or a caller with a short timeout would begin the same read for ever.
    fetching: Option<Task<(Follower, Result<Vec<Commit>>)>>,
}

impl Table {
    /// Follows the table, whatever it is renamed to.
    pub async fn subscribe(&self, options: SubscribeOptions) -> Result<Subscription> {
        let start = self.view(options.after.map_or(Target::Latest, Target::Version)).await?;
        Ok(Subscription {
            table: self.lake.table_by_id(self.id, self.name()),
            old_rows: options.old_rows,
            given: start.version(),
            passed: (start.log_view().mark, start.shape().clone()),
            waiting: VecDeque::new(),
            follower: None,
            fetching: None,
        })
    }
}

impl Subscription {
    /// The version that its next changes will follow.
    pub fn version(&self) -> Version {
        self.given
    }

    /// Waits for commits that may change rows, and gives as many whole ones as are there, within limits.
    ///
    /// Rows have the columns of their own version, so the schema may differ from the last one's. Once
    /// all before a drop has been given, it fails with [`Error::NotFound`], and if it has fallen behind
    /// the table's retention with [`Error::Expired`]. A call that fails or is cancelled skips nothing.
    pub async fn next(&mut self) -> Result<Changes> {
        loop {
            while !self.waiting.is_empty() {
                if let Some(changes) = self.take()? {
                    return Ok(changes);
                }
            }
            self.fetch().await?;
        }
    }

    /// All that [`Self::next`] gives, up to its first error.
    pub fn into_stream(self) -> BoxStream<'static, Result<Changes>> {
        let next = async |mut it: Self| it.next().await.map(|changes| Some((changes, it)));
        stream::try_unfold(self, next).boxed()
    }

    async fn fetch(&mut self) -> Result<()> {
        let task = self.fetching.get_or_insert_with(|| {
            let anew = || self.table.lake.logs().follow(self.table.id, self.passed.0);
            let mut follower = self.follower.take().unwrap_or_else(anew);
            Task::spawn(async move {
                let commits = follower.next().await;
                Ok((follower, commits))
            })
        });
        let fetched = task.await;
        self.fetching = None;
        let (follower, commits) = fetched?;
        self.follower = Some(follower);
        self.waiting.extend(commits?);
        Ok(())
    }

    /// Deals with the first of the waiting commits. None if they change no row.
    fn take(&mut self) -> Result<Option<Changes>> {
        let commits = Vec::from_iter(self.waiting.iter().take(self.batch_length()).cloned());
        let (Some(last), count) = (commits.last().cloned(), commits.len()) else { return Ok(None) };
        if last.change.operation == Operation::Drop {
            return Err(Error::NotFound(format!("the table {:?} was dropped", self.table.name())));
        }
        last.change.definition.iter().try_for_each(|next| next.check_readable())?;
        let changes = Changes::of(&self.table, self.given, &self.passed.1, commits)?;
        let redefined = last.change.definition.clone().map(Shape::new);
        self.waiting.drain(..count);
        self.passed = (last.mark, redefined.unwrap_or_else(|| self.passed.1.clone()));
        self.given = changes.as_ref().map_or(self.given, Changes::through);
        Ok(changes.map(|changes| changes.with_old_rows(self.old_rows)))
    }

    /// How many of the waiting commits go together.
    fn batch_length(&self) -> usize {
        let (mut bytes, mut rewrites) = (0_u64, 0);
        let fits = |commit: &&Commit| {
            let change = &commit.change;
            bytes = bytes.saturating_add(new_bytes(commit));
            rewrites += usize::from(change.changes_rows() && change.needs_basis());
            let is_alone = change.definition.is_some() || change.operation == Operation::Drop;
            !is_alone && bytes <= MOST_BYTES && rewrites <= MOST_REWRITES
        };
        self.waiting.iter().take_while(fits).count().max(1)
    }
}
