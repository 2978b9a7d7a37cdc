//! Following a table: each of its commits once and in order, soon after it is saved.
//!
//! All that a [`Follower`] must get right is one number, the last version that it gave. Whatever it
//! reads is asked for by that number, so any read may fail or be abandoned and then be made again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{Commit, Definition, Error, Result, TableId, Version};
use tokio_util::task::AbortOnDropHandle;

use super::{News, Target, stopping};
use crate::Logs;

/// How long one call waits for news.
const WAIT: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A follower that is behind catches up in batches, each ending once its new files are this long.
const BATCH_BYTES: u64 = 64 << 20;

/// Consecutive commits. One that changes the table's definition comes alone.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The version before the first.
    pub after: Version,
    /// The table's definition at that version.
    pub definition: Arc<Definition>,
    /// At least one.
    pub commits: Vec<Commit>,
}

impl Batch {
    /// The version of the last.
    pub fn through(&self) -> Version {
        self.after + self.commits.len() as u64
    }
}

/// Gives a table's commits, and waits for more.
#[derive(Debug)]
pub struct Follower {
    logs: Logs,
    table: TableId,
    /// The last version given, and the table's definition then.
    through: Version,
    definition: Arc<Definition>,
    /// The commits after that version which have been read.
    ready: VecDeque<Commit>,
    /// A read has its own task, so that it goes on while its caller has stopped waiting.
    reading: Option<AbortOnDropHandle<Result<News>>>,
}

impl Logs {
    /// Follows a table from just after a version.
    pub async fn follow(&self, table: TableId, after: Target) -> Result<Follower> {
        let view = self.view(table, after).await?;
        Ok(Follower {
            logs: self.clone(),
            table,
            through: view.mark.version,
            definition: view.definition,
            ready: VecDeque::new(),
            reading: None,
        })
    }
}

impl Follower {
    /// The last version that it gave, or else the one that it began after.
    pub fn through(&self) -> Version {
        self.through
    }

    /// Waits for the next commits, and gives the same until [`Self::advance`] is called. After an
    /// error, or if this future is dropped, none is lost.
    ///
    /// Fails with `NotFound` once it has passed the table's drop, unless that has been undone.
    pub async fn peek(&mut self) -> Result<Batch> {
        if self.ready.is_empty() {
            let read = await_news(self.logs.clone(), self.table, self.through);
            let start = || AbortOnDropHandle::new(tokio::spawn(read));
            let news = self.reading.get_or_insert_with(start).await;
            self.reading = None;
            self.ready = news.map_err(|_| stopping())??.commits.into();
        }
        let commits = self.ready.range(..batch_length(&self.ready)?).cloned().collect();
        Ok(Batch { after: self.through, definition: self.definition.clone(), commits })
    }

    /// Moves past the batch that [`Self::peek`] gave last.
    pub fn advance(&mut self, batch: &Batch) {
        for commit in self.ready.drain(..batch.commits.len()) {
            self.through = commit.mark.version;
            if let Some(definition) = &commit.change.definition {
                self.definition = definition.clone();
            }
        }
    }
}

/// Waits out an overloaded relay and an outage of the bucket.
async fn await_news(logs: Logs, table: TableId, after: Version) -> Result<News> {
    loop {
        match logs.news(table, after, WAIT).await {
            Err(Error::Unavailable(why)) => {
                tracing::warn!(%table, why, "a subscription will try again");
                logs.objects().pause(RETRY_PAUSE).await;
            }
            Ok(news) if news.commits.is_empty() => {}
            news => return news,
        }
    }
}

/// How many of these commits make the next batch.
fn batch_length(commits: &VecDeque<Commit>) -> Result<usize> {
    let mut bytes = 0_u64;
    for (count, Commit { change, .. }) in commits.iter().enumerate() {
        if count > 0 && (change.definition.is_some() || bytes >= BATCH_BYTES) {
            return Ok(count);
        } else if let Some(definition) = &change.definition {
            return definition.check_readable().map(|()| 1);
        }
        bytes = change.add.iter().map(|file| file.bytes).fold(bytes, u64::saturating_add);
    }
    Ok(commits.len())
}
