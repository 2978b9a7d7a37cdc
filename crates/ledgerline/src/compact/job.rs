//! One reservation, one rewrite and one commit.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_commit::explain;
use ledgerline_data::{ROW_ID_COLUMN, Reader, WriteOptions, Writer, parallelism};
use ledgerline_format::{Action, Basis, Change, DataFile, IdSet, LEASE, Refusal, Reservation};
use ledgerline_manifest::attach_ids;

use super::budget::{Grant, Need};
use super::plan::{self, Group};
use super::{CompactReport, Settings, sort, spans};
use crate::{Error, LiveFile, Operation, Plan, Result, TableView};

/// In the background, a large merge reads with one thread in so many. With all of them it would take
/// every core and much of the store for a moment, and hold up commits.
const BACKGROUND_SHARE: usize = 8;
/// How many requests a job keeps under way for its small files.
const FILES_AT_ONCE: usize = 128;

/// Some groups of files, and the view that they were found in.
pub struct Job<'a> {
    view: &'a TableView,
    settings: &'a Settings,
    groups: Vec<Group>,
    reservation: Reservation,
    need: Need,
    written: AtomicU64,
}

impl<'a> Job<'a> {
    pub fn new(view: &'a TableView, settings: &'a Settings, groups: Vec<Group>) -> Self {
        let id = view.table().lake().logs().objects().env().random();
        let mut files: IdSet = groups.iter().flatten().map(|live| live.id).collect();
        files.optimize();
        let reservation =
            Reservation { id, files, seen: view.version(), lock: None, throttle: None };
        let need = view.table().lake.budget().need(&groups, view.definition(), settings);
        Self { view, settings, groups, reservation, need, written: AtomicU64::new(0) }
    }

    async fn memory(&self) -> Result<Grant<'a>> {
        self.view.table().lake.budget().grant(self.need, self.settings.is_light).await
    }

    /// Losing to another compactor or commit is no error: the report tells of it.
    pub fn run(self) -> BoxFuture<'a, Result<CompactReport>> {
        Box::pin(async move {
            // First, so that other compactors may take its files while it waits.
            let memory = self.memory().await?;
            if !self.reserve(self.reservation.clone()).await? {
                return Ok(CompactReport { yielded: 1, ..CompactReport::default() });
            }
            let rewritten = tokio::select! {
                biased;
                result = self.rewrite() => result.map(Some),
                () = self.renew() => Ok(None),
            };
            drop(memory);
            let result = match rewritten {
                Ok(Some((add, dropped))) => self.commit(add, dropped).await.map(Some),
                other => other.map(|_| None),
            };
            if let Ok(Some(report)) = result {
                return Ok(report);
            }
            // If this fails, the reservation lapses by itself.
            let _ = self.reserve(Reservation { files: IdSet::new(), ..self.reservation }).await;
            match result {
                Ok(_) | Err(Error::Conflict { .. } | Error::Expired(_)) => {
                    let bytes = self.written.load(Relaxed);
                    let lost =
                        CompactReport { attempts: 1, conflicts: 1, ..CompactReport::default() };
                    Ok(CompactReport { bytes_written: bytes, bytes_wasted: bytes, ..lost })
                }
                Err(error) => Err(error),
            }
        })
    }

    async fn reserve(&self, reservation: Reservation) -> Result<bool> {
        let table = self.view.table();
        match table.lake().writer().record(table.id().into(), Action::Reserve(reservation)).await? {
            Ok(_) => Ok(true),
            Err(Refusal::Taken) => Ok(false),
            Err(refusal) => Err(explain(table.name(), refusal)),
        }
    }

    /// Keeps the reservation in force. Returns if the files have gone to someone else.
    async fn renew(&self) {
        loop {
            tokio::time::sleep(LEASE / 3).await;
            if self.reserve(self.reservation.clone()).await == Ok(false) {
                return;
            }
        }
    }

    /// Gives the new files, and the dead rows that were left out of them.
    async fn rewrite(&self) -> Result<(Vec<DataFile>, IdSet)> {
        // A superseded row stays until it is marked dead, since a resolver may be about to mark it.
        self.copy_without(self.view.marked_in(self.groups.concat()).await?.dead).await
    }

    /// The same for any rows that are to be left out, once it has the memory. It neither reserves
    /// nor commits.
    pub async fn copy_in_turn(&self, dead: Arc<IdSet>) -> Result<(Vec<DataFile>, IdSet)> {
        let _memory = self.memory().await?;
        self.copy_without(dead).await
    }

    async fn copy_without(&self, dead: Arc<IdSet>) -> Result<(Vec<DataFile>, IdSet)> {
        let mut files = self.groups.concat();
        files.retain(|live| dead.range_cardinality(live.row_range()) > 0);
        let groups = match &self.groups[..] {
            [group] => vec![group.clone()],
            groups => spans::fetched(self.view, groups).await?,
        };
        let plans =
            groups.into_iter().map(|files| Plan { files, dead: dead.clone(), superseded: None });
        let writes = Vec::from_iter(plans.map(|plan| self.write(plan)));
        let writes = stream::iter(writes).buffered(self.need.groups).try_concat();
        let (add, ids) = futures::try_join!(writes, self.view.row_ids(&files))?;
        let dropped = ids & &*dead;
        self.check_rows(&self.groups.concat(), &add, &dropped)?;
        Ok((add, dropped))
    }

    async fn write(&self, plan: Plan) -> Result<Vec<DataFile>> {
        let (table, shape, settings) = (self.view.table(), self.view.shape(), self.settings);
        let share = FILES_AT_ONCE * plan.files.len() / self.reservation.files.len() as usize;
        let columns = [shape.names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?;
        let is_large = plan.files.len() > 1 && plan::bytes(&plan.files) >= settings.target_bytes;
        let least = if settings.is_background && is_large { BACKGROUND_SHARE } else { 1 };
        let threads = self.need.threads;
        let reader = reader.one_of(parallelism().div_ceil(threads).max(least));
        let reader = reader.opening(share.max(8));

        // A group a little over the target makes one file, rather than one and a sliver.
        let target = settings.target_bytes;
        let is_one_file = plan::bytes(&plan.files) / 2 < target;
        let (schema, amends) = (reader.schema().clone(), plan::mostly_amends(&plan.files));
        let usual = if amends { WriteOptions::fleeting } else { WriteOptions::lasting };
        let options = WriteOptions {
            target_bytes: if is_one_file { target.saturating_mul(2) } else { target },
            store_row_ids: true,
            ..usual(shape.definition())?
        };
        let read = || self.view.read(reader.clone(), plan.clone());
        let mut batches = match settings.sort_by.as_slice() {
            [] => read(),
            columns => {
                sort::sorted(read, schema, columns, &settings.sort_memory, self.need.groups).await?
            }
        };
        let folder = table.lake().folder(table.id()).await?;
        let mut writer = Writer::new(folder, shape.clone(), options)?.frugal(threads);
        while let Some(batch) = batches.try_next().await? {
            writer.write_shaped(&batch).await?;
        }
        let files = writer.finish().await?;
        self.written.fetch_add(files.iter().map(|file| file.bytes).sum(), Relaxed);
        Ok(files.into_iter().map(|file| DataFile { amends, ..file }).collect())
    }

    async fn commit(&self, add: Vec<DataFile>, dropped: IdSet) -> Result<CompactReport> {
        let (table, old) = (self.view.table(), self.groups.concat());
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
        let basis = Basis { version: self.view.version(), read: None, seen: None };
        let commit = table.commit_change(change, Some(basis)).await?;
        let CompactReport { files_removed, bytes_removed, bytes_written, .. } = report;
        tracing::debug!(
            table = table.name(),
            files_removed,
            bytes_removed,
            bytes_written,
            "compacted"
        );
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
