//! The rows that callers hand in.

mod origins;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, ready};

use arrow::array::RecordBatch;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use ledgerline_data::Batches;
use parking_lot::Mutex;

pub use self::origins::{Origins, OwnCommits};
use crate::alter::is_out_of_date;
use crate::draft::omissions::Missing;
use crate::{Result, Scan, invalid};

/// The most that is kept of a write's rows, in case it must be made again.
const KEPT_BYTES: usize = 64 << 20;
/// A write is made again this often at most, if definitions keep overtaking it.
const MOST_REMAKES: usize = 4;
const NO_ROWS: &str = "this stream or iterator gave no rows, perhaps because it has been read \
                       already: make it again, or pass allow_empty=True to overwrite with none";

/// Rows to write. They are taken a batch at a time, so there may be more than fit in memory.
pub struct Rows {
    pub(crate) batches: Batches,
    may_be_empty: bool,
    pub(crate) missing: Missing,
    pub(crate) merges_schema: bool,
    pub(crate) origins: Origins,
}

impl Rows {
    /// The name of a column of text by which each row of an upsert may list fields that it leaves
    /// out, though its batch has them. A zero byte ends each name, and another the path of a field.
    pub const NOTES_COLUMN: &str = crate::draft::omissions::NOTES_COLUMN;

    /// Rows that arrive over time. An error in the stream ends the write, with nothing saved.
    pub fn stream(batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static) -> Self {
        batches.boxed().into()
    }

    /// Whether they may overwrite others if they are none. By default a stream may not, because
    /// one that was read already gives none either.
    pub fn allow_empty(self, may_be_empty: bool) -> Self {
        Self { may_be_empty, ..self }
    }

    /// What an upsert of these rows does with the columns that they leave out.
    pub fn missing(self, missing: Missing) -> Self {
        Self { missing, ..self }
    }

    /// Whether their commit also adds the columns that the table lacks, and widens those that are
    /// narrower there. The write then reads the table's definition, and takes all the rows, into
    /// memory or a temporary file, before it uploads any.
    pub fn merge_schema(self, merges_schema: bool) -> Self {
        Self { merges_schema, ..self }
    }

    /// Where to note the versions that they are read from. A change by key of one of those tables is
    /// then refused if its keys have changed since, and an overwrite if its range has.
    pub fn origins(&self) -> &Origins {
        &self.origins
    }

    /// The same rows, which come from these versions too.
    pub fn read_from(self, origins: &Origins) -> Self {
        self.origins.extend(origins);
        self
    }

    /// The same rows, which end in an error if they are none and must not be.
    pub(crate) fn for_overwrite(self) -> Self {
        let Self { mut batches, may_be_empty: mut may_end, .. } = self;
        let rows = Self::stream(stream::poll_fn(move |context| {
            let next = ready!(batches.poll_next_unpin(context));
            may_end |= matches!(&next, Some(Ok(batch)) if batch.num_rows() > 0);
            let is_refused = next.is_none() && !std::mem::replace(&mut may_end, true);
            Poll::Ready(if is_refused { Some(Err(invalid(NO_ROWS))) } else { next })
        }));
        Self { origins: self.origins, ..rows.merge_schema(self.merges_schema) }
    }

    /// Makes a write, and makes it again if it went by a definition that was out of date.
    ///
    /// A warm handle writes without reading its table, so it learns of new columns by being refused.
    pub(crate) async fn write<T, F>(self, write: impl Fn(Self) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let Self { missing, merges_schema, .. } = self;
        let write = move |rows: Self| write(Self { missing, merges_schema, ..rows });
        let kept = Arc::new(Mutex::new(Some(Vec::new())));
        let (keeping, mut bytes) = (kept.clone(), 0);
        let mut batches = self.batches.inspect_ok(move |batch| {
            bytes += batch.get_array_memory_size();
            match &mut *keeping.lock() {
                Some(kept) if bytes <= KEPT_BYTES => kept.push(batch.clone()),
                kept => *kept = None,
            }
        });
        let has_ended = Arc::new(AtomicBool::new(false));
        let ending = has_ended.clone();
        let mut result = write(Self::stream(stream::poll_fn(move |context| {
            let next = batches.poll_next_unpin(context);
            ending.store(matches!(next, Poll::Ready(None)), Relaxed);
            next
        })))
        .await;
        let whole = kept.lock().take().filter(|_| has_ended.load(Relaxed));
        for batches in whole.iter().cycle().take(MOST_REMAKES) {
            if !result.as_ref().is_err_and(is_out_of_date) {
                break;
            }
            result = write(batches.clone().into()).await;
        }
        result
    }
}

impl From<Batches> for Rows {
    fn from(batches: Batches) -> Self {
        let (missing, origins) = (Missing::Keep, Origins::default());
        Self { batches, may_be_empty: false, missing, merges_schema: false, origins }
    }
}

impl From<&Scan> for Rows {
    fn from(scan: &Scan) -> Self {
        let rows = Self::from(scan.stream()).allow_empty(true);
        rows.origins.note_scan(scan);
        rows
    }
}

impl From<Rows> for Batches {
    fn from(rows: Rows) -> Self {
        rows.batches
    }
}

impl From<RecordBatch> for Rows {
    fn from(batch: RecordBatch) -> Self {
        vec![batch].into()
    }
}

impl From<Vec<RecordBatch>> for Rows {
    fn from(batches: Vec<RecordBatch>) -> Self {
        Self::stream(stream::iter(batches).map(Ok)).allow_empty(true)
    }
}
