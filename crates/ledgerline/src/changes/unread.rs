//! The changes of a run of commits that read nothing, as their writers gave them.
//!
//! This needs no version of the table, only the commits and their own files.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, unpack_keys};
use ledgerline_format::{Commit, FileId, LiveFile, Mark};

use super::{Changes, Updated, attached};
use crate::{Result, Version};

/// A commit's new file, and what to call its rows.
pub(super) type NewFile = (LiveFile, Mark, Updated);

impl Changes {
    pub(super) async fn of_unread(self, run: Vec<Commit>) -> Result<Batches> {
        let deleted = try_join_all(Vec::from_iter(run.iter().map(|it| self.deleted_keys(it))));
        let deleted = deleted.await?.into_iter().flatten().collect();
        let mut files = Vec::new();
        for commit in &run {
            // A row that was appended beside a change by key came after any upsert of its key.
            let is_upsert = |live: &LiveFile| commit.change.by_key.is_some() && live.file.amends;
            let (upserts, inserts): (Vec<_>, Vec<_>) = commit.added().partition(is_upsert);
            files.extend(upserts.into_iter().map(|live| (live, commit.mark, Updated::Unknown)));
            files.extend(inserts.into_iter().map(|live| (live, commit.mark, Updated::None)));
        }
        self.interleave(deleted, files)
    }

    async fn deleted_keys(&self, commit: &Commit) -> Result<Option<(Version, Batches)>> {
        let Some(values) = commit.change.by_key.as_ref().and_then(|it| it.deleted.as_ref()) else {
            return Ok(None);
        };
        let (this, mark) = (self.clone(), commit.mark);
        let rows = stream::iter(attached(&self.table, values).await?.0.clone()).map(move |keys| {
            let rows = unpack_keys(&this.shape, &this.columns, &keys)?;
            this.label(rows, mark, &Updated::None, true)
        });
        Ok(Some((mark.version, rows.boxed())))
    }

    /// Streams the rows of new files, with each commit's `old` rows ahead of its own.
    pub(super) fn interleave(
        self,
        mut old: BTreeMap<Version, Batches>,
        files: Vec<NewFile>,
    ) -> Result<Batches> {
        let labels = files.iter().map(|(live, mark, updated)| (live.id, (*mark, updated.clone())));
        let labels: BTreeMap<FileId, _> = labels.collect();
        let files = files.into_iter().map(|(live, ..)| live).collect();
        let new = self.read_files(self.reader(&self.shape.names())?, files);
        let new = new.map_ok(Some).chain(stream::iter([Ok(None)]));
        let with_old_rows = new.map_ok(move |next| {
            let next = next.map(|(file, batch)| (&labels[&file], batch));
            let through = next.as_ref().map_or(Version::MAX, |((mark, _), _)| mark.version);
            let due = Vec::from_iter(old.extract_if(..=through, |_, _| true).map(|(_, it)| it));
            let next = next.map(|((mark, updated), rows)| self.label(rows, *mark, updated, false));
            stream::iter(due).flatten().chain(stream::iter(next))
        });
        Ok(with_old_rows.try_flatten().boxed())
    }
}
