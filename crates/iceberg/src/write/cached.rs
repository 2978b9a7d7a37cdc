//! A commit of Spark's through a cached handle, which all its threads share.
//!
//! Another thread's commit or stream moves that handle on, even between a job's read and its write,
//! and no request shows it. So the job may have read any version since the handle began. It is refused
//! if that could matter, and its next run begins at the newest version.

use std::pin::pin;

use futures::TryStreamExt;
use ledgerline::{Error, LiveFile, Operation as Native, TableView, Version};
use ledgerline_format::{Commit, IdSet};

use super::files::FileEdit;
use super::insert::Insert;
use super::rewrite::removed_files;
use super::summary::{QUERY, SPARK, is_metric};
use super::wish::Wish;
use crate::Catalog;
use crate::client::Client;
use crate::failure::{Failure, Result};
use crate::loads::{COMMITS_NOTED, Loads};
use crate::mirror::history::Operation;

/// What a job would do to the version onto which it has moved.
pub struct Job<'a> {
    pub wish: &'a Wish,
    pub edit: &'a FileEdit,
    pub parent: &'a TableView,
    pub insert: Option<&'a Insert>,
}

impl Catalog {
    /// Refuses a job that seems to have `seen` a version, if it matters whether it really has.
    pub async fn check_cached(
        &self,
        client: Option<Client>,
        job: Job<'_>,
        seen: Version,
    ) -> Result<()> {
        let says = |key| job.wish.summaries(key).next().is_some();
        // A stream's batch reads nothing of the table, and nobody could run it again.
        let is_in_doubt = says(SPARK) && !says(QUERY);
        let Some(client) = client.filter(|client| client.may_cache && is_in_doubt) else {
            return Ok(());
        };
        let notes = self.notes(client, job.parent.table().id()).await?;
        let began = notes.began(client);
        if began >= seen {
            return Ok(());
        }
        match job.depends_on(began, seen, &notes.of_client).await {
            Ok(false) => Ok(()),
            Ok(true) | Err(Failure::Lake(Error::Expired(_))) => Err(Failure::MaybeCached(began)),
            Err(failure) => Err(failure),
        }
    }
}

impl Job<'_> {
    fn is_append(&self) -> bool {
        self.wish.summaries("operation").all(|name| name == "append")
    }

    /// Whether it could do harm, had it missed the commits after one version and up to another.
    async fn depends_on(&self, after: Version, through: Version, own: &Loads) -> Result<bool> {
        let files = removed_files(self.parent, self.edit).await?;
        let taken = self.parent.row_ids(&files).await? - &*self.parent.plan_for(files).await?.dead;
        // A MERGE removes only files that it has read, and Spark checks those from the snapshot read.
        let is_of_rows =
            self.wish.snapshots.iter().all(|it| it.summary.keys().any(|key| is_metric(key)));
        if !is_of_rows && !self.is_append() && self.undoes(after, through, own, &taken).await? {
            return Ok(true);
        }
        self.doubles_a_key(after, taken).await
    }

    /// Whether it takes a row that somebody else wrote, or may write again one that they took.
    ///
    /// Its own Spark's commits do not count, as an INSERT and then a TRUNCATE send the same.
    async fn undoes(
        &self,
        after: Version,
        through: Version,
        own: &Loads,
        taken: &IdSet,
    ) -> Result<bool> {
        let is_taken = |live: LiveFile| taken.range_cardinality(live.row_range()) > 0;
        let is_undone = |commit @ Commit { change, .. }: &Commit| {
            let took_rows = Operation::of(change) > Operation::Replace;
            !own.has_made(commit.mark.version)
                && !change.operation.keeps_rows()
                && (matches!(change.operation, Native::Restore(_))
                    || commit.added().any(is_taken)
                    || took_rows && !self.edit.added.is_empty())
        };
        if through - after > COMMITS_NOTED {
            return Ok(true);
        }
        let mut batches = pin!(self.parent.log_view().commits_in(after + 1..=through).await?);
        while let Some(commits) = batches.try_next().await? {
            if commits.iter().any(is_undone) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it writes the key of a row that came after a version, and leaves that row.
    async fn doubles_a_key(&self, after: Version, taken: IdSet) -> Result<bool> {
        let Some(insert) = self.insert else { return Ok(false) };
        let old = insert.old_rows(after, self.parent).await?;
        Ok(insert.is_taken_besides(old | taken, self.parent).await?)
    }
}
