//! A job's own snapshot properties, in which it may keep its place.
//!
//! A load does not show them all: a brief one shows none, and a long gap between two loads hides the
//! earlier ones. A job that finds none does its batch again. So it may set a property only if it was
//! shown that property's last value, or if there was none.

use std::collections::BTreeSet;

use ledgerline::{TableView, Version};

use super::Sender;
use super::summary::POLARS;
use super::wish::Wish;
use crate::Catalog;
use crate::client::needs_history;
use crate::failure::{Failure, Result, unsupported};
use crate::mirror::twins::between;

/// How many commits are searched for a property that was not shown.
const MOST_COMMITS: u64 = 100_000;
const STEP: u64 = 4096;

impl Catalog {
    /// `read` is the version that the job had loaded.
    pub(super) async fn check_labels(
        &self,
        now: &TableView,
        wish: &Wish,
        read: Version,
        (library, client): Sender,
    ) -> Result<()> {
        let labels = wish.note()?.unwrap_or_default().labels;
        // Polars looks for its own only while it commits.
        let mut unseen = BTreeSet::from_iter(labels.keys().filter(|key| *key != POLARS));
        let Some(&first) = unseen.first() else { return Ok(()) };
        if !needs_history(library, client) {
            return Err(refusal(first, "is never shown to this client"));
        }
        let served = self.mirrors.latest(now).await?;
        for snapshot in served.history().iter().filter(|it| it.version <= read) {
            unseen.retain(|key| !snapshot.labels.contains_key(*key));
        }
        let Some(&first) = unseen.first() else { return Ok(()) };
        let logs = self.lake.logs();
        // What has expired is gone in any catalog.
        let oldest = logs.settled(&logs.log(now.table().id())).await?.state.swept.oldest;
        if read.saturating_sub(oldest) > MOST_COMMITS {
            return Err(refusal(first, "may be hidden among the table's many commits"));
        }
        let mut unread = read;
        while unread > oldest {
            let after = unread.saturating_sub(STEP).max(oldest);
            for commit in between(now, after, unread).await?.iter().flatten().rev() {
                let note = commit.change.idempotency_key.and(commit.change.note.as_ref());
                let has = |key: &&&String| note.is_some_and(|it| it.labels.contains_key(**key));
                if let Some(key) = unseen.iter().find(has) {
                    let version = commit.mark.version;
                    return Err(refusal(key, &format!("of version {version} is no longer shown")));
                }
            }
            unread = after;
        }
        Ok(())
    }
}

fn refusal(key: &str, why: &str) -> Failure {
    unsupported(format!(
        "the snapshot property {key:?} {why}, so a job that looks for it would repeat its work. \
         Leave it out, and keep the job's place in a property of the table, set in the same commit"
    ))
}
