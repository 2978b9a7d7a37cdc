//! One reservation, one rewrite and one commit.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, ROW_ID_COLUMN, Reader, WriteOptions, Writer};
use ledgerline_format::{Basis, Change, ColumnBounds, DataFile, IdSet, Reservation};
use ledgerline_manifest::attach_ids;

use super::plan::{self, Group};
use super::{CompactReport, Settings, cluster, sort};
use crate::{Error, LiveFile, Operation, Plan, Result, TableView};

const GROUPS_AT_ONCE: usize = 16;
/// How many row groups a job decodes at once, and how many it encodes. This bounds its memory.
const ROW_GROUPS_AT_ONCE: usize = 4;
/// How many requests a job keeps under way for its small files.
const FILES_AT_ONCE: usize = 128;

/// Some groups of files, and the view that they were found in.
pub struct Job<'a> {
    view: &'a TableView,
    settings: &'a Settings,
    groups: Vec<Group>,
    reservation: Reservation,
    written: AtomicU64,
}

impl<'a> Job<'a> {
    pub fn new(view: &'a TableView, settings: &'a Settings, groups: Vec<Group>) -> Self {
        let id = view.table().lake().logs().objects().env().random();
        let mut files: IdSet = groups.iter().flatten().map(|live| live.id).collect();
        files.optimize();
        let reservation = Reservation { id, files, seen: view.version() };
        Self { view, settings, groups, reservation, written: AtomicU64::new(0) }
    }

    /// Losing to another compactor or commit is no error: the report tells of it.
    pub async fn run(mut self) -> Result<CompactReport> {
        let table = self.view.table();
        if !table.reserve(&mut self.reservation).await? {
            return Ok(CompactReport { yielded: 1, ..CompactReport::default() });
        }
        let rewritten = table.renewing(&self.reservation, self.rewrite()).await.transpose();
        let result = match rewritten {
            Ok(Some((add, dropped))) => self.commit(add, dropped).await.map(Some),
            other => other.map(|_| None),
        };
        if let Ok(Some(report)) = result {
            return Ok(report);
        }
        table.release(self.reservation).await;
        match result {
            Ok(_) | Err(Error::Conflict { .. } | Error::Expired(_)) => {
                let bytes = self.written.load(Relaxed);
                let lost = CompactReport { attempts: 1, conflicts: 1, ..CompactReport::default() };
                Ok(CompactReport { bytes_written: bytes, bytes_wasted: bytes, ..lost })
            }
            Err(error) => Err(error),
        }
    }

    /// Gives the new files, and the dead rows that were left out of them.
    async fn rewrite(&self) -> Result<(Vec<DataFile>, IdSet)> {
        // A superseded row stays until it is marked dead, since a resolver may be about to mark it.
        let Plan { mut files, dead, .. } = self.view.marked_in(self.groups.concat()).await?;
        files.retain(|live| dead.range_cardinality(live.row_range()) > 0);
        let plans = self.groups.iter().map(|group| Plan {
            files: group.clone(),
            dead: dead.clone(),
            superseded: None,
        });
        let writes = Vec::from_iter(plans.map(|plan| self.write(plan)));
        let writes = stream::iter(writes).buffered(self.groups_at_once()).try_concat();
        let (add, ids) = futures::try_join!(writes, self.view.row_ids(&files))?;
        Ok((add, ids & &*dead))
    }

    /// Each sort may fill the memory that is meant for all, unless there is too little to sort.
    fn groups_at_once(&self) -> usize {
        let is_sorted = !self.settings.sort_by.is_empty();
        if is_sorted && !plan::is_light(&self.groups.concat()) { 1 } else { GROUPS_AT_ONCE }
    }

    async fn write(&self, plan: Plan) -> Result<Vec<DataFile>> {
        let (table, shape, settings) = (self.view.table(), self.view.shape(), self.settings);
        let share = FILES_AT_ONCE * plan.files.len() / self.reservation.files.len() as usize;
        let columns = [shape.names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?;
        let row_groups_at_once = (ROW_GROUPS_AT_ONCE / self.groups.len()).max(2);
        let reader = reader.decoding(row_groups_at_once).opening(share.max(8));

        // A group a little over the target makes one file, rather than one and a sliver.
        let target = settings.target_bytes;
        let is_one_file = plan::bytes(&plan.files) / 2 < target;
        let options = WriteOptions {
            target_bytes: if is_one_file { target.saturating_mul(2) } else { target },
            store_row_ids: true,
            enclosed_bytes: 0,
            row_groups_at_once,
            ..WriteOptions::of(shape.definition())?
        };
        let amends = plan::mostly_amends(&plan.files);
        let (mut batches, mark) = self.in_order(reader, plan).await?;
        let folder = table.lake().folder(table.id()).await?;
        let mut writer = Writer::new(folder, shape.clone(), options)?;
        while let Some(batch) = batches.try_next().await? {
            writer.write_shaped(&batch).await?;
        }
        let mut files = writer.finish().await?;
        files.iter_mut().for_each(|file| file.bounds.0.extend(mark.clone()));
        self.written.fetch_add(files.iter().map(|file| file.bytes).sum(), Relaxed);
        Ok(files.into_iter().map(|file| DataFile { amends, ..file }).collect())
    }

    /// The rows in the order in which to write them, and their files' mark if that is a cluster.
    async fn in_order(
        &self,
        reader: Reader,
        plan: Plan,
    ) -> Result<(Batches, Option<ColumnBounds>)> {
        let (view, schema) = (self.view, reader.schema().clone());
        let Settings { ref sort_by, marks, sort_memory_bytes: memory, target_bytes, .. } =
            *self.settings;
        match marks {
            // A small file will soon be merged again.
            Some(marks) if plan::bytes(&plan.files) >= target_bytes.div_ceil(2) => {
                let mark = marks.new_mark(view.table().lake().logs().objects().env().random());
                Ok((cluster::clustered(view, (reader, plan), sort_by, memory).await?, Some(mark)))
            }
            None if !sort_by.is_empty() => {
                Ok((sort::sorted(view.read(reader, plan), schema, sort_by, memory)?, None))
            }
            _ => Ok((view.read(reader, plan), None)),
        }
    }

    async fn commit(&self, add: Vec<DataFile>, dropped: IdSet) -> Result<CompactReport> {
        let (table, old) = (self.view.table(), self.groups.concat());
        self.check_rows(&old, &add, &dropped)?;
        let report = CompactReport {
            attempts: 1,
            commits: 1,
            files_removed: old.len() as u64,
            files_added: add.len() as u64,
            bytes_removed: plan::bytes(&old),
            bytes_written: self.written.load(Relaxed),
            rows_dropped: dropped.len(),
            ..CompactReport::default()
        };
        let change = Change {
            operation: Operation::Compact,
            add: add.into(),
            remove: self.reservation.files.clone(),
            retire: attach_ids(table.lake().logs().objects(), table.id(), dropped).await?,
            ..Change::default()
        };
        let basis = Basis { version: self.view.version(), read: None };
        let commit = table.commit_change(change, Some(basis)).await?;
        Ok(CompactReport { version: Some(commit.version), ..report })
    }

    /// Every row must be either kept or dead, since cleanup will delete the old files.
    fn check_rows(&self, old: &[LiveFile], new: &[DataFile], dropped: &IdSet) -> Result<()> {
        let before: u64 = old.iter().map(|live| live.file.rows).sum();
        let after = new.iter().map(|file| file.rows).sum::<u64>() + dropped.len();
        let Some(first) = old.first().filter(|_| before != after) else { return Ok(()) };
        let table = self.view.table();
        let problem = format!("it and the files beside it gave {after} rows instead of {before}");
        Err(Error::corrupt(&table.lake().path(table.id(), &first.file.location), problem))
    }
}
