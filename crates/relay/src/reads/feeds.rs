//! The relay's end of a subscription: a reader's call, held until its table has news.
//!
//! A table has one *feed*, however many follow it, and the relay keeps nothing for any one of them.
//! So one that is slow only asks later, and reads the bucket once the feed's head no longer reaches it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::Cause;
use ledgerline_format::{Error, Mark, Result, TableId};
use ledgerline_log::{Carried, Head};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout};

use super::Reads;
use super::enclose::{Encloser, is_torrent};
use super::looks::Caller;

/// The longest that a call is held. Its caller learns no sooner that a relay has frozen.
pub(super) const LONGEST_HOLD: Duration = Duration::from_secs(1);
const HELD_AT_ONCE: usize = 16_384;
/// A feed ends once nobody has asked for this long.
pub(super) const LINGER: Duration = Duration::from_secs(5);
/// A feed that has had no head for this long cannot say that there is no news.
const STALE: Duration = Duration::from_secs(3);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Feeds {
    pub places: Semaphore,
    feeds: Mutex<BTreeMap<TableId, Feed>>,
    pub encloser: Encloser,
}

#[derive(Clone, Debug)]
struct Feed {
    /// The table's latest head, and when that came.
    heads: watch::Receiver<(Result<Arc<Head>>, Instant)>,
    carried: Arc<Carried>,
    asked: Instant,
}

impl Feeds {
    pub fn new(encloser: Encloser) -> Self {
        Self { places: Semaphore::new(HELD_AT_ONCE), feeds: Mutex::default(), encloser }
    }
}

impl Reads {
    /// A reply with the first commits after this one and their small files, or with none if `hold` brings none.
    /// `None` leaves it to the caller to find them, or to find out why they cannot be had.
    pub(super) async fn commits(
        self: &Arc<Self>,
        table: TableId,
        after: Mark,
        hold: Duration,
        only_resolves: bool,
    ) -> Result<Option<Bytes>> {
        let Feed { mut heads, carried, .. } = self.feed(table).await?;
        let is_news = |head: &Arc<Head>| {
            let table = &head.state.table;
            let latest = if only_resolves { table.last_resolve } else { table.mark.version };
            latest > after.version || head.check_followable(after).is_err()
        };
        let news = heads.wait_for(|(head, _)| head.as_ref().map_or(true, is_news));
        let is_quiet = match timeout(hold.min(LONGEST_HOLD), news).await {
            Ok(Err(_)) => {
                return Err(Error::Unavailable("the table's feed has stopped".to_owned()));
            }
            waited => waited.is_err(),
        };
        let (head, came) = heads.borrow().clone();
        if is_quiet && came.elapsed() > STALE {
            return Err(Error::Unavailable("the relay cannot reach the bucket".to_owned()));
        }
        let head = head?;
        head.state.check_writable()?;
        let is_sound =
            head.state.table.mark.version >= after.version && head.check_followable(after).is_ok();
        let Some(commits) = head.tail.after(after.version).filter(|_| is_sound) else {
            return Ok(None);
        };
        if only_resolves {
            return Ok(self.feeds.encloser.reply_with_resolves(table, after, commits.iter()).await);
        }
        if is_torrent(&head) {
            return Ok(self.feeds.encloser.reply_as_given(table, commits.iter()).await);
        }
        Ok(self.feeds.encloser.reply_with(table, commits.iter(), &carried).await)
    }

    async fn feed(self: &Arc<Self>, table: TableId) -> Result<Feed> {
        if let Some(feed) = self.feeds.feeds.lock().get_mut(&table) {
            feed.asked = Instant::now();
            return Ok(feed.clone());
        }
        let (log, head) = self.look(table, Caller::Reader).await?;
        let mut new = None;
        let begin = || {
            let (sender, heads) = watch::channel((Ok(head), Instant::now()));
            new = Some(sender);
            Feed { heads, carried: log.keep_carried(), asked: Instant::now() }
        };
        let feed = self.feeds.feeds.lock().entry(table).or_insert_with(begin).clone();
        if let Some(sender) = new {
            // However its task ends, the next caller begins another feed.
            let end = move |reads: Arc<Self>| drop(reads.feeds.feeds.lock().remove(&table));
            let reads = scopeguard::guard(self.clone(), end);
            tokio::spawn(Cause::Readers.scope(async move { reads.supply(table, sender).await }));
        }
        Ok(feed)
    }

    async fn supply(&self, table: TableId, heads: watch::Sender<(Result<Arc<Head>>, Instant)>) {
        let (mut poller, mut version) = (self.logs.poller(table), 0);
        loop {
            let head = poller.head_after(version).await;
            heads.send_modify(|latest| *latest = (head.clone(), Instant::now()));
            match head {
                Ok(head) => version = head.state.table.mark.version,
                Err(_) => self.logs.objects().pause(PAUSE_AFTER_ERROR).await,
            }
            let feeds = self.feeds.feeds.lock();
            if feeds.get(&table).is_none_or(|feed| feed.asked.elapsed() > LINGER) {
                return;
            }
        }
    }
}
