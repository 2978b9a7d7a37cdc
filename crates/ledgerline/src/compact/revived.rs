//! Files that a restore would bring back with deleted rows in them.
//!
//! Those rows may have been compacted away in order to erase them. So the restore brings back a
//! copy of such a file's other rows instead, however few the deleted ones are.

use std::slice;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{DataFile, IdSet};

use super::job::Job;
use super::plan::{Dropped, Rules};
use super::survey::COUNTS_AT_ONCE;
use super::{CompactOptions, JOBS_AT_ONCE, Settings, TARGET_BYTES};
use crate::{LiveFile, Result, TableView};

impl TableView {
    /// Those of its `files` that hold any of these rows, or may hold a column that it has dropped.
    pub(crate) async fn holding(
        &self,
        files: Vec<LiveFile>,
        rows: &IdSet,
    ) -> Result<Vec<LiveFile>> {
        let dropped = Dropped::from(self.definition());
        let (with_dropped, mut files): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|live| dropped.may_be_in(live));
        files.retain(|live| rows.range_cardinality(live.row_range()) > 0);
        let reads = Vec::from_iter(files.into_iter().map(|live| async move {
            let ids = self.row_ids(slice::from_ref(&live)).await?;
            Ok((!ids.is_disjoint(rows)).then_some(live))
        }));
        let found: Result<Vec<_>> =
            stream::iter(reads).buffered(COUNTS_AT_ONCE).try_collect().await;
        Ok(found?.into_iter().flatten().chain(with_dropped).collect())
    }

    /// Copies each of `files` without the `dead` rows, and commits nothing. The other rows keep
    /// their ids. Gives the copies, and the rows that were left out.
    pub(crate) async fn copy_without(
        &self,
        files: Vec<LiveFile>,
        dead: IdSet,
    ) -> Result<(Vec<DataFile>, IdSet)> {
        let options = CompactOptions { target_bytes: Some(TARGET_BYTES), ..Default::default() };
        let settings = Settings { sort_by: Vec::new(), ..Settings::new(&options, self)? };
        let (effort, dead) = (options.effort, Arc::new(dead));
        let rules = Rules { effort, target_bytes: settings.target_bytes, now: self.timestamp() };
        let jobs = rules.jobs(files.into_iter().map(|live| vec![live]).collect());
        let jobs = Vec::from_iter(jobs.into_iter().map(|job| Job::new(self, &settings, job)));
        let copies = Vec::from_iter(jobs.iter().map(|job| job.copy_in_turn(dead.clone())));
        let mut copies = stream::iter(copies).buffered(JOBS_AT_ONCE);
        let (mut files, mut dropped) = (Vec::new(), IdSet::new());
        while let Some((more_files, more_dropped)) = copies.try_next().await? {
            files.extend(more_files);
            dropped |= more_dropped;
        }
        Ok((files, dropped))
    }
}
