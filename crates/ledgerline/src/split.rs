//! Parts of a scan, which workers read without the log.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, Predicate, ROW_ID_COLUMN, Reader, Shape};
use ledgerline_format::{IdSet, codec};
use serde::{Deserialize, Serialize};

use crate::compact::sort;
use crate::simple::{Planned, Test};
use crate::{
    Definition, Error, Lake, LiveFile, Plan, Result, TableId, TableView, Target, Version, invalid,
};

/// Opening a file takes about as long as reading this much of it.
const OPENING_BYTES: u64 = 1 << 20;
/// A split that sorts more than this spills to the temporary folder.
const SORT_BYTES: usize = 64 << 20;

/// In what order splits give their rows, one after another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    Any,
    OldestFirst,
}

/// Some files of a scan, with all that is needed to read its rows from them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Split {
    table: TableId,
    version: Version,
    definition: Arc<Definition>,
    columns: Vec<String>,
    test: Option<Arc<Test>>,
    files: Vec<LiveFile>,
    /// The rows to leave out, superseded ones too.
    dead: IdSet,
    /// Which share of its files' row groups it reads, and of how many.
    share: (usize, usize),
    /// Whether it sorts its rows by their ids.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    sorts: bool,
}

codec::kinds!(b'l' => Split);

impl Split {
    /// Gathers small files, in their order, and shares out the row groups of large ones.
    /// For rows in order, no file is shared out, and files whose ids interleave stay together.
    pub(crate) fn cut(
        view: &TableView,
        schema: &SchemaRef,
        test: Option<Arc<Test>>,
        Plan { mut files, dead, .. }: Plan,
        target_bytes: u64,
        order: Order,
    ) -> Vec<Self> {
        let empty = Self {
            table: view.table().id,
            version: view.version(),
            definition: view.definition().clone(),
            columns: schema.fields().iter().map(|field| field.name().clone()).collect(),
            test,
            files: Vec::new(),
            dead: IdSet::new(),
            share: (0, 1),
            sorts: false,
        };
        let is_ordered = order == Order::OldestFirst;
        if is_ordered {
            files.sort_by_key(|live| live.first_row);
        }
        let (mut groups, mut room, mut highest) = (Vec::<Vec<_>>::new(), 0, 0);
        for live in files {
            let weight = live.file.bytes.max(OPENING_BYTES);
            let interleaves = is_ordered && live.first_row <= highest;
            highest = highest.max(*live.row_range().end());
            match groups.last_mut().filter(|_| weight <= room || interleaves) {
                Some(group) => group.push(live),
                None => {
                    groups.push(vec![live]);
                    room = target_bytes;
                }
            }
            room = room.saturating_sub(weight);
        }
        let splits_of = |files: Vec<LiveFile>| {
            let mut ids = IdSet::new();
            for range in files.iter().map(LiveFile::row_range) {
                let mut within = dead.iter();
                within.advance_to(*range.start());
                ids.extend(within.take_while(|id| id <= range.end()));
            }
            ids.optimize();
            let sorts = is_ordered && files.iter().any(|live| live.file.stored_ids.is_some());
            let whole = Self { files, dead: ids, sorts, ..empty.clone() };
            let shares = (whole.bytes() / target_bytes.max(OPENING_BYTES)).max(1) as usize;
            let shares = if is_ordered { 1 } else { shares };
            (0..shares).map(move |share| Self { share: (share, shares), ..whole.clone() })
        };
        groups.into_iter().flat_map(splits_of).collect()
    }

    /// The version that it is a part of.
    pub fn version(&self) -> Version {
        self.version
    }

    /// About how much of its files is its own.
    pub fn bytes(&self) -> u64 {
        let all = self.files.iter().map(|live| live.file.bytes).fold(0, u64::saturating_add);
        all / self.share.1.max(1) as u64
    }

    /// The schema of its batches.
    pub fn schema(&self) -> Result<SchemaRef> {
        Ok(self.reader(&self.columns)?.schema().clone())
    }

    fn reader(&self, columns: &[String]) -> Result<Reader> {
        let shape = Shape::new(self.definition.clone());
        let plan = |test| Planned::new(&shape, test).map(|it| Arc::new(it) as Predicate);
        let predicate = self.test.clone().map(plan).transpose()?;
        Reader::new(&shape, columns, predicate.as_ref())
    }

    /// Some columns of its rows, in the order in which they are stored.
    fn stored(&self, lake: &Lake, columns: &[String]) -> Result<Batches> {
        let reader = self.reader(columns)?.without(Arc::new(self.dead.clone()));
        let locate = |live: &LiveFile| Ok((live.clone(), lake.source_of(self.table, &live.file)?));
        let sources = stream::iter(Vec::from_iter(self.files.iter().map(locate)));
        Ok(reader.share(self.share.0, self.share.1).read(sources))
    }

    async fn sorted(self, lake: Lake) -> Result<Batches> {
        let (mut columns, given) = (self.columns.clone(), Vec::from_iter(0..self.columns.len()));
        if !columns.iter().any(|name| name == ROW_ID_COLUMN) {
            columns.push(ROW_ID_COLUMN.to_owned());
        }
        let (schema, memory) =
            (self.reader(&columns)?.schema().clone(), sort::Memory::new(SORT_BYTES));
        let read = || stream::iter([self.stored(&lake, &columns)]).try_flatten().boxed();
        let batches = sort::sorted(read, schema, &[], &memory, 1).await?;
        Ok(batches.map(move |batch| batch?.project(&given).map_err(invalid)).boxed())
    }

    /// Its rows, which are the same and in the same order each time. It reads only data files.
    pub fn read(&self, lake: &Lake) -> Result<Batches> {
        self.definition.check_readable()?;
        let (lake, table, version) = (lake.clone(), self.table, self.version);
        let batches = match self.sorts {
            true => stream::once(self.clone().sorted(lake.clone())).try_flatten().boxed(),
            false => self.stored(&lake, &self.columns)?,
        };
        // Only the log can tell damage from the cleanup of an expired version.
        let explain = move |error| {
            let lake = lake.clone();
            async move {
                if let Error::Corrupt { .. } = error {
                    Box::pin(lake.logs().view(table, Target::Version(version))).await?;
                }
                Err(error)
            }
        };
        Ok(batches.or_else(explain).boxed())
    }

    /// A form to send to a worker. It holds no address and no credentials.
    pub fn to_bytes(&self) -> Bytes {
        codec::encode(self)
    }

    /// Reads what [`Self::to_bytes`] gave, in a process of the same release.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        codec::decode(bytes).map_err(|error| invalid(format!("this is no split: {error}")))
    }
}
