//! A table at one version, with a transaction's own writes laid over it.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledgerline_bucket::Objects;
use ledgerline_cleanup::withdraw_late_copies;
use ledgerline_data::{
    Assignments, Batches, FileBatches, Positions, Predicate, ROW_ID_COLUMN, Reader, Shape, Source,
    Superseded, Task, gather_ids,
};
use ledgerline_format::{FileId, Filter, IdSet, Location, RowId, RowIds};
use ledgerline_log::View;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::by_key::{Known, Named};
use crate::{Definition, Error, Expression, LiveFile, Result, Table, Time, Version};

/// A plan whose unresolved keys take no more than this needs no turn.
pub(crate) const LIGHT_PLAN_BYTES: u64 = 256 << 10;

/// What a transaction has done to a table so far.
#[derive(Clone, Debug, Default)]
pub(crate) struct Overlay {
    /// Its own files. They and their rows have ids from [`Self::FIRST_ID`] until it commits.
    pub added: Vec<LiveFile>,
    pub removed: IdSet,
    pub killed: IdSet,
}

impl Overlay {
    pub const FIRST_ID: u64 = 1 << 62;

    /// The id of the next row that it adds.
    pub fn next_row(&self) -> RowId {
        self.added.last().map_or(Self::FIRST_ID, |it| it.first_row.saturating_add(it.file.rows))
    }
}

/// The filters of a serializable transaction's reads.
pub(crate) type Reads = Arc<Mutex<Vec<Filter>>>;

/// Files to read, and the rows to leave out of them.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The files, oldest first.
    pub files: Vec<LiveFile>,
    /// Their dead rows, and perhaps others.
    pub dead: Arc<IdSet>,
    /// The rows that changes by key have taken away besides, which only their keys tell.
    pub superseded: Option<Arc<Superseded>>,
}

/// A table at one version. It never moves.
#[derive(Clone)]
pub struct TableView {
    pub(crate) table: Table,
    pub(crate) view: View,
    shape: Shape,
    /// Empty, unless it has been [narrowed](Self::narrowed) to some keys.
    pub(crate) positions: Arc<Positions>,
    /// Those keys.
    pub(crate) among: Option<Arc<Named>>,
    pub(crate) overlay: Arc<Overlay>,
    pub(crate) reads: Option<Reads>,
    pub(crate) known: Arc<Known>,
    pub(crate) made: Instant,
    /// Whether it was asked for by a version, a time or a pin, and not as the latest.
    pub(crate) is_named: bool,
}

impl TableView {
    /// The rows of what a table's log shows.
    pub fn new(table: Table, view: View) -> Self {
        let shape = Shape::new(view.definition.clone());
        let (positions, among, overlay, known) = Default::default();
        Self {
            table,
            view,
            shape,
            positions,
            among,
            overlay,
            reads: None,
            known,
            made: Instant::now(),
            is_named: false,
        }
    }

    /// The table that it is a version of.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// Its version.
    pub fn version(&self) -> Version {
        self.view.mark.version
    }

    /// The time of that version.
    pub fn timestamp(&self) -> Time {
        self.view.mark.time
    }

    /// The schema and settings of that version.
    pub fn definition(&self) -> &Arc<Definition> {
        self.shape.definition()
    }

    /// The schema of that version.
    pub fn schema(&self) -> &SchemaRef {
        self.shape.schema()
    }

    /// Its columns, for a [`Reader`].
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// What the log says of it, without any transaction's writes.
    pub fn log_view(&self) -> &View {
        &self.view
    }

    /// The files that may hold a row that meets `filter`, oldest first.
    pub async fn files(&self, filter: &Filter) -> Result<Vec<LiveFile>> {
        let mut files = self.view.files(filter).await?;
        if !self.overlay.removed.is_empty() {
            files.retain(|live| !self.overlay.removed.contains(live.id));
        }
        let own = self.overlay.added.iter().filter(|live| filter.may_match(&live.file.bounds));
        files.extend(own.cloned());
        if !self.positions.is_empty() {
            files.retain(|live| self.positions.get(&live.id).is_none_or(|rows| !rows.is_empty()));
        }
        Ok(files)
    }

    /// Those files, with the rows to leave out of them. It reads no data file and waits for no resolve,
    /// so a reader of the plan may have to read the key's columns. A scan takes [`Self::plan_scan`].
    pub async fn plan(&self, filter: &Filter) -> Result<Plan> {
        if self.among.is_some() {
            let (plan, named) = futures::try_join!(self.plan_marked(filter), self.named())?;
            return Ok(Plan { superseded: named.map(|(_, it)| it.clone()), ..plan });
        } else if self.backlog_bytes() <= LIGHT_PLAN_BYTES {
            return self.plan_at_once(filter).await;
        }
        let (view, filter) = (self.clone(), filter.clone());
        self.in_turn(async move { view.plan_at_once(&filter).await }).await
    }

    /// Work on the unresolved keys of a stream takes megabytes, so only some is done at once.
    pub(crate) async fn in_turn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (objects, work) = (self.table.lake.logs().objects(), Box::pin(work));
        if self.backlog_bytes() <= LIGHT_PLAN_BYTES {
            return work.await;
        }
        let turns = objects.clone();
        let work = Task::spawn(async move {
            let _turn = turns.turn_to_plan().await?;
            work.await
        });
        objects.in_time_at(self.table.id.into(), work).await
    }

    async fn plan_at_once(&self, filter: &Filter) -> Result<Plan> {
        let (plan, superseded) = futures::try_join!(self.plan_marked(filter), self.superseded())?;
        Ok(Plan { superseded: superseded.cloned(), ..plan })
    }

    /// Like [`Self::plan`], with the superseded rows among the dead. It may have to look for them.
    pub(crate) async fn plan_by_ids(&self, filter: &Filter) -> Result<Plan> {
        self.with_superseded(self.plan_marked(filter).await?).await
    }

    /// The same for some of its files.
    pub async fn plan_for(&self, files: Vec<LiveFile>) -> Result<Plan> {
        self.with_superseded(self.marked_in(files).await?).await
    }

    /// Like [`Self::plan`], with only the rows that are marked dead.
    pub async fn plan_marked(&self, filter: &Filter) -> Result<Plan> {
        if *filter != Filter::ALL {
            return self.marked_in(self.files(filter).await?).await;
        }
        // Every dead row is wanted, so they need not wait for the files.
        let everywhere = [0..=u64::MAX];
        let (files, dead) =
            futures::try_join!(self.files(filter), self.view.dead_rows(&everywhere))?;
        Ok(Plan { files, dead: Arc::new(dead | &self.overlay.killed), superseded: None })
    }

    /// Like [`Self::plan_for`], with only the rows that are marked dead.
    pub(crate) async fn marked_in(&self, files: Vec<LiveFile>) -> Result<Plan> {
        Ok(Plan { dead: Arc::new(self.dead_in(&files).await?), files, superseded: None })
    }

    /// The rows of some of its files that are marked dead, and perhaps others.
    pub(crate) async fn dead_in(&self, files: &[LiveFile]) -> Result<IdSet> {
        let ranges: Vec<_> = files.iter().map(LiveFile::row_range).collect();
        Ok(self.view.dead_rows(&ranges).await? | &self.overlay.killed)
    }

    /// Streams a plan's live rows.
    pub fn read(&self, reader: Reader, plan: Plan) -> Batches {
        self.read_by_file(reader, plan).map_ok(|(_, batch)| batch).boxed()
    }

    /// Like [`Self::read`], and says which file each batch is from.
    pub fn read_by_file(&self, reader: Reader, plan: Plan) -> FileBatches {
        let Plan { mut files, dead, superseded } = plan;
        let reader = superseded.into_iter().fold(reader, Reader::without_superseded);
        files.retain(|live| match live.row_ids() {
            RowIds::Counted(ids) => dead.range_cardinality(ids) < live.file.rows,
            RowIds::Stored(_) => true,
        });
        let view = Arc::new(self.clone());
        let batches = self.table.read(reader.without(dead).at(self.positions.clone()), files);
        let explain = move |error| {
            let view = view.clone();
            async move { Err(view.explain(error).await) }
        };
        batches.or_else(explain).boxed()
    }

    /// Gives each of these files an object of its own, at its [path](crate::Lake::shown_path), for
    /// tools that cannot read one within a segment or a pack. Cleanup deletes it with its file.
    pub async fn copy_out(&self, files: &[LiveFile]) -> Result<()> {
        let table = self.table.id;
        let files = files.iter().filter(|live| live.file.within.is_some());
        let copies =
            Vec::from_iter(files.filter_map(|live| Some((live, Objects::shown_key(table, live)?))));
        let wanted = copies.iter().map(|(live, key)| (&live.file, key.clone())).collect();
        let copied = self.table.lake.logs().objects().copy_missing(table, wanted).await;
        if !matches!(copied, Ok(false)) {
            let saved = copies.into_iter().filter(|(live, _)| live.file.place().is_some());
            self.withdraw_if_late(saved.map(|(live, key)| (live.id, key)).collect()).await?;
        }
        match copied {
            Err(error) => Err(self.view.explain(error).await),
            Ok(_) => Ok(()),
        }
    }

    /// Takes back objects that were just made from these files, if cleanup has passed those meanwhile.
    /// It then fails. If it cannot tell, the table's next vacuum takes them.
    pub async fn withdraw_if_late(&self, copies: Vec<(FileId, String)>) -> Result<()> {
        let (logs, version, name) = (self.table.lake.logs(), self.version(), self.table.name());
        match Box::pin(withdraw_late_copies(logs, self.table.id, version, copies)).await {
            Ok(true) => Err(Error::Expired(format!("version {version} of {name:?} has expired"))),
            Ok(false) | Err(_) => Ok(()),
        }
    }

    /// Tells damage from cleanup, which takes expired versions and a late transaction's own files.
    pub(crate) async fn explain(&self, error: Error) -> Error {
        let Error::Corrupt { key, .. } = &error else { return error };
        let mut own = self.overlay.added.iter().map(|live| &live.file.location);
        let Some(Location::Own(name)) = own.find(|at| at.key(self.table.id).as_ref() == Some(key))
        else {
            return self.view.explain(error).await;
        };
        match self.table.head().await {
            Ok(head) if name.stamp < head.state.fence.stamp => Error::Expired(format!(
                "the transaction outlasted the grace period of {:?}",
                self.table.name()
            )),
            Ok(_) => self.view.explain(error).await,
            // Only the fence tells which it was, so without it nothing is called damaged.
            Err(other) => other,
        }
    }

    /// The ids of all the rows in these files, dead or not. Reads only files that store them.
    pub async fn row_ids(&self, files: &[LiveFile]) -> Result<IdSet> {
        let (mut ids, mut stored) = (IdSet::new(), Plan::default());
        for live in files {
            match live.row_ids() {
                RowIds::Counted(range) => drop(ids.insert_range(range)),
                RowIds::Stored(_) => stored.files.push(live.clone()),
            }
        }
        let reader = Reader::new(&self.shape, &[ROW_ID_COLUMN.to_owned()], None)?;
        let mut batches = self.read(reader, stored);
        while let Some(batch) = batches.try_next().await? {
            gather_ids(&mut ids, &batch);
        }
        Ok(ids)
    }

    /// How many live rows it holds. Reads no data file, unless a change by key finds no resolver.
    pub(crate) async fn rows(&self) -> Result<u64> {
        if !self.overlay.removed.is_empty() {
            let Plan { files, dead, .. } = self.plan_by_ids(&Filter::ALL).await?;
            return Ok(self.row_ids(&files).await?.difference_len(&dead));
        }
        let (superseded, totals, dead) =
            futures::try_join!(self.superseded_rows(), self.view.totals(), self.view.dead_count())?;
        let own: u64 = self.overlay.added.iter().map(|live| live.file.rows).sum();
        Ok((totals.rows + own).saturating_sub(dead + superseded.len() + self.overlay.killed.len()))
    }

    pub(crate) fn predicate(&self, filter: Option<Expression>) -> Result<Option<Predicate>> {
        let now = self.table.lake.logs().objects().now();
        filter.map(|filter| filter.condition(&self.shape, now)).transpose()
    }

    pub(crate) fn assignments(&self, values: Vec<(String, Expression)>) -> Result<Assignments> {
        Assignments::new(&self.shape, values, self.table.lake.logs().objects().now())
    }

    /// Whether it belongs to a transaction whose commit depends on what is read from it.
    pub fn notes_reads(&self) -> bool {
        self.reads.is_some()
    }

    /// Tells a serializable transaction that its outcome may depend on these rows.
    pub fn note_read(&self, filter: &Filter) {
        let Some(reads) = &self.reads else { return };
        let mut reads = reads.lock();
        if !reads.contains(filter) {
            reads.push(filter.clone());
        }
    }
}

impl Table {
    /// Where to read each of its files from.
    pub(crate) fn sources(
        &self,
        files: Vec<LiveFile>,
    ) -> BoxStream<'static, Result<(LiveFile, Source)>> {
        let (table, floors) = (self.clone(), self.lake.logs().log(self.id).known_floors());
        let sources = stream::iter(files).map(move |mut live| {
            floors.forget_trimmed_place(&mut live.file);
            let source = table.lake.source_of(table.id, &live.file)?;
            Ok((live, source))
        });
        sources.boxed()
    }
}

/// What bounds can tell of a condition that may be absent.
pub(crate) fn filter_of(predicate: Option<&Predicate>) -> Filter {
    predicate.map_or(Filter::ALL, |predicate| predicate.filter().clone())
}

impl std::fmt::Debug for TableView {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("TableView").field(&self.table.name).field(&self.version()).finish()
    }
}
