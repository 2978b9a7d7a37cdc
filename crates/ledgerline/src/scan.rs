//! Reading rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, KeyCollector, Keys, Predicate, Reader, slices};
use ledgerline_format::Filter;

use crate::split::Order;
use crate::view::filter_of;
use crate::{
    Expression, LiveFile, Plan, Result, Rows, Split, TableView, Target, Version, invalid, simple,
};

/// What to read. The default is every row and column of the latest version.
#[derive(Clone, Debug, Default)]
pub struct ScanOptions {
    /// The columns, in the order wanted.
    pub columns: Option<Vec<String>>,
    /// A condition that rows must meet.
    pub filter: Option<Expression>,
    /// The version.
    pub target: Target,
}

impl ScanOptions {
    /// All of one version.
    pub fn version(version: Version) -> Self {
        Self { target: Target::Version(version), ..Self::default() }
    }

    /// The latest rows that meet a condition.
    pub fn matching(filter: Expression) -> Self {
        Self { filter: Some(filter), ..Self::default() }
    }
}

/// Some rows and columns of one version. It may be read any number of times.
#[derive(Clone, Debug)]
pub struct Scan {
    view: TableView,
    predicate: Option<Predicate>,
    /// The only keys whose rows it gives.
    keys: Option<Arc<Keys>>,
    filter: Filter,
    reader: Reader,
}

impl TableView {
    /// The given columns, or all, of the rows that meet `filter`, or of all. Makes no request.
    pub fn scan(&self, columns: Option<Vec<String>>, filter: Option<Expression>) -> Result<Scan> {
        self.scan_where(columns, self.predicate(filter)?, None)
    }

    /// The given columns, or all, of the rows that have these keys. Makes no request.
    ///
    /// `keys` must have the key's columns, and may have others. A key with no row gives none, and a
    /// key that is given twice counts once. Rows come in the table's order.
    pub async fn get(&self, keys: impl Into<Rows>, columns: Option<Vec<String>>) -> Result<Scan> {
        let (shape, Rows { mut batches, .. }) = (self.shape(), keys.into());
        if shape.definition().key.is_empty() {
            return Err(invalid("get needs a table that was created with a key"));
        }
        let mut collector = KeyCollector::new(shape)?;
        while let Some(batch) = batches.try_next().await? {
            for slice in slices(&batch) {
                collector.add(shape, &shape.conform_key(&slice)?)?;
            }
        }
        self.scan_where(columns, None, Some(Arc::new(collector.distinct())))
    }

    fn scan_where(
        &self,
        columns: Option<Vec<String>>,
        predicate: Option<Predicate>,
        keys: Option<Arc<Keys>>,
    ) -> Result<Scan> {
        self.definition().kind().require(crate::Kind::Table, self.table().name())?;
        let columns = columns.unwrap_or_else(|| self.shape().names());
        let mut reader = Reader::new(self.shape(), &columns, predicate.as_ref())?;
        let mut filter = filter_of(predicate.as_ref());
        if let Some(keys) = &keys {
            reader = reader.with_keys(keys.clone());
            filter = Filter::And(vec![filter, keys.filter().clone()]);
        }
        self.note_read(&filter);
        Ok(Scan { view: self.cached(), predicate, keys, filter, reader })
    }
}

impl Scan {
    /// The version that it reads.
    pub fn version(&self) -> Version {
        self.view.version()
    }

    /// The table at that version.
    pub fn view(&self) -> &TableView {
        &self.view
    }

    /// Covers its rows.
    pub(crate) fn filter(&self) -> &Filter {
        &self.filter
    }

    /// The schema of its batches.
    pub fn schema(&self) -> &SchemaRef {
        self.reader.schema()
    }

    /// The given columns of those of its rows that also meet `filter`. Makes no request.
    pub fn narrow(&self, columns: Vec<String>, filter: Option<Expression>) -> Result<Self> {
        let both = match (&self.predicate, self.view.predicate(filter)?) {
            (Some(own), Some(other)) => Some(own.and(&*other, self.view.shape())?),
            (own, other) => own.clone().or(other),
        };
        self.view.scan_where(Some(columns), both, self.keys.clone())
    }

    /// The files that may hold its rows. They may hold deleted rows too: see [`Self::plan`].
    pub async fn files(&self) -> Result<Vec<LiveFile>> {
        self.view.files(&self.filter).await
    }

    /// The paths or URIs at which other tools can open those files.
    ///
    /// Small files that share an object are first copied out of it, which takes the right to write.
    pub async fn paths(&self) -> Result<Vec<String>> {
        let (files, table) = (self.files().await?, self.view.table());
        let (lake, floors) = (table.lake(), table.lake().logs().log(table.id()).known_floors());
        // Cleanup has given these their own objects.
        let is_trimmed =
            |it: &LiveFile| it.file.place().is_some_and(|it| floors.cover(it.position));
        let shared = Vec::from_iter(files.iter().filter(|it| !is_trimmed(it)).cloned());
        self.view.copy_out(&shared).await?;
        let path = |live: &LiveFile| match is_trimmed(live) {
            true => lake.path(table.id(), &live.file.location),
            false => lake.shown_path(table.id(), live),
        };
        Ok(files.iter().map(path).collect())
    }

    /// Those files, with the rows to leave out of them. Reads no data file.
    pub async fn plan(&self) -> Result<Plan> {
        self.view.plan_in_hindsight(&self.filter, &self.reader).await
    }

    /// Cuts it into parts that read about `target_bytes` of files each, for workers to read.
    /// Together they give its rows. Its condition must be a [`Where`](crate::Where), if it has one.
    pub async fn splits(&self, target_bytes: u64) -> Result<Vec<Split>> {
        self.cut(target_bytes, Order::Any).await
    }

    /// The same, but one after another they give its rows oldest first. Compacted files whose rows
    /// interleave are one split, however large, which sorts them and may spill to the temporary folder.
    pub async fn splits_oldest_first(&self, target_bytes: u64) -> Result<Vec<Split>> {
        self.cut(target_bytes, Order::OldestFirst).await
    }

    async fn cut(&self, target_bytes: u64, order: Order) -> Result<Vec<Split>> {
        if self.keys.is_some() {
            return Err(invalid("the rows of a get cannot be cut into splits: use a scan"));
        }
        let test = self.predicate.as_ref().map(simple::sendable).transpose()?;
        let plan = self.view.plan_by_ids(&self.filter).await?;
        Ok(Split::cut(&self.view, self.schema(), test, plan, target_bytes, order))
    }

    /// Whether its rows are sure to come oldest first. Those of compacted files may not.
    pub async fn is_in_order(&self) -> Result<bool> {
        let files = self.files().await?;
        Ok(files.iter().all(|live| live.file.stored_ids.is_none())
            && files.is_sorted_by_key(|live| live.first_row))
    }

    /// How many rows it gives. Reads only the files whose bounds leave that open.
    pub async fn count(&self) -> Result<u64> {
        if self.keys.is_some() {
            return self.narrow(Vec::new(), None)?.stream().try_fold(0, add).await;
        }
        let Some(predicate) = &self.predicate else { return self.view.rows().await };
        let view = self.narrowed_view().await?;
        let reader = Reader::new(view.shape(), &[], Some(predicate))?;
        let (files, gone) = view.plan_scan(&self.filter, &reader).await?;
        let (mut plans, mut count) = (view.plans(files, gone), 0);
        while let Some(plan) = plans.try_next().await? {
            count += Self::count_in(&view, predicate, reader.clone(), plan).await?;
        }
        Ok(count)
    }

    async fn count_in(
        view: &TableView,
        predicate: &Predicate,
        reader: Reader,
        plan: Plan,
    ) -> Result<u64> {
        let Plan { files, dead, superseded } = plan;
        let (whole, files): (Vec<_>, _) = files.into_iter().partition(|live| {
            predicate.covers(&live.file.bounds)
                && !superseded.as_ref().is_some_and(|rows| rows.may_be_in(live))
        });
        let (counted, stored): (Vec<_>, _) =
            whole.into_iter().partition(|live| dead.range_cardinality(live.row_range()) == 0);
        let known = counted.iter().map(|live| live.file.rows).sum::<u64>()
            + view.row_ids(&stored).await?.difference_len(&dead);
        view.read(reader, Plan { files, dead, superseded }).try_fold(known, add).await
    }

    async fn narrowed_view(&self) -> Result<TableView> {
        match &self.keys {
            Some(keys) => self.view.narrowed(keys.hashes(), &self.filter).await,
            None => self.view.narrowed_to(self.predicate.as_ref()).await,
        }
    }

    /// Its rows, in bounded memory. They come file by file, oldest file first.
    pub fn stream(&self) -> Batches {
        let scan = self.clone();
        let batches = async move {
            let view = scan.narrowed_view().await?;
            let (files, gone) = view.plan_scan(&scan.filter, &scan.reader).await?;
            Result::<_>::Ok(view.read_without(scan.reader.eager(), files, gone))
        };
        stream::once(batches).try_flatten().boxed()
    }

    /// All its rows at once.
    pub async fn collect(&self) -> Result<Vec<RecordBatch>> {
        self.stream().try_collect().await
    }
}

async fn add(count: u64, batch: RecordBatch) -> Result<u64> {
    Ok(count + batch.num_rows() as u64)
}
