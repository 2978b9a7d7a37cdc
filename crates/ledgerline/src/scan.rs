//! Reading rows.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, Predicate, Reader};
use ledgerline_format::Filter;

use crate::view::filter_of;
use crate::{Expression, LiveFile, Plan, Result, TableView, Target, Version};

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
    pub fn matching(filter: impl Into<Expression>) -> Self {
        Self { filter: Some(filter.into()), ..Self::default() }
    }
}

/// Some rows and columns of one version. It may be read any number of times.
#[derive(Clone, Debug)]
pub struct Scan {
    view: TableView,
    predicate: Option<Predicate>,
    filter: Filter,
    reader: Reader,
}

impl TableView {
    /// The given columns, or all, of the rows that meet `filter`, or of all. Makes no request.
    pub fn scan(&self, columns: Option<Vec<String>>, filter: Option<Expression>) -> Result<Scan> {
        self.scan_where(columns.unwrap_or_else(|| self.shape().names()), self.predicate(filter)?)
    }

    fn scan_where(&self, columns: Vec<String>, predicate: Option<Predicate>) -> Result<Scan> {
        let reader = Reader::new(self.shape(), &columns, predicate.as_ref())?;
        let filter = filter_of(predicate.as_ref());
        self.note_read(&filter);
        Ok(Scan { view: self.clone(), predicate, filter, reader })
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

    /// The schema of its batches.
    pub fn schema(&self) -> &SchemaRef {
        self.reader.schema()
    }

    /// The given columns of those of its rows that also meet `filter`. Makes no request.
    pub fn narrow(&self, columns: Vec<String>, filter: Option<Expression>) -> Result<Self> {
        let both = [self.predicate.clone(), self.view.predicate(filter)?].into_iter().flatten();
        self.view.scan_where(columns, both.reduce(|a, b| a.and(b, self.view.shape())))
    }

    /// The files that may hold its rows. They may hold deleted rows too: see [`Self::plan`].
    pub async fn files(&self) -> Result<Vec<LiveFile>> {
        self.view.files(&self.filter).await
    }

    /// Those files with their dead rows.
    pub async fn plan(&self) -> Result<Plan> {
        self.view.plan(&self.filter).await
    }

    /// How many rows it gives. Reads only the files whose bounds leave that open.
    pub async fn count(&self) -> Result<u64> {
        let Some(predicate) = &self.predicate else { return self.view.rows().await };
        let Plan { files, dead } = self.plan().await?;
        let (whole, files): (Vec<_>, _) =
            files.into_iter().partition(|live| predicate.covers(&live.file.bounds));
        let (counted, stored): (Vec<_>, _) =
            whole.into_iter().partition(|live| dead.range_cardinality(live.row_range()) == 0);
        let known = counted.iter().map(|live| live.file.rows).sum::<u64>()
            + self.view.row_ids(&stored).await?.difference_len(&dead);
        let reader = Reader::new(self.view.shape(), &[], Some(predicate))?;
        let batches = self.view.read(reader, Plan { files, dead });
        batches.try_fold(known, async |count, batch| Ok(count + batch.num_rows() as u64)).await
    }

    /// Its rows, in bounded memory. They come file by file, oldest file first.
    pub fn stream(&self) -> Batches {
        let scan = self.clone();
        let batches = async move {
            let (reader, plan) = scan.view.plan_to_read(&scan.filter, scan.reader).await?;
            Result::<_>::Ok(scan.view.read(reader, plan))
        };
        stream::once(batches).try_flatten().boxed()
    }

    /// All its rows at once.
    pub async fn collect(&self) -> Result<Vec<RecordBatch>> {
        self.stream().try_collect().await
    }
}
