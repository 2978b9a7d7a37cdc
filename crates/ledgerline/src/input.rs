//! What callers hand in: rows, and expressions.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, Shape};
use parking_lot::Mutex;

use crate::Result;
use crate::alter::is_out_of_date;

/// The most that is kept of a write's rows, in case it must be made again.
const KEPT_BYTES: usize = 64 << 20;

/// Rows to write. They are taken a batch at a time, so there may be more than fit in memory.
pub struct Rows(pub(crate) Batches);

impl Rows {
    /// Rows that arrive over time. An error in the stream ends the write, with nothing saved.
    pub fn stream(batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static) -> Self {
        Self(batches.boxed())
    }

    /// Makes a write, and makes it again if it went by a definition that was out of date.
    ///
    /// A warm handle writes without reading its table, so it learns of new columns by being refused.
    pub(crate) async fn write<T, F>(self, write: impl Fn(Self) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let kept = Arc::new(Mutex::new(Some(Vec::new())));
        let (keeping, mut bytes) = (kept.clone(), 0);
        let mut batches = self.0.inspect_ok(move |batch| {
            bytes += batch.get_array_memory_size();
            match &mut *keeping.lock() {
                Some(kept) if bytes <= KEPT_BYTES => kept.push(batch.clone()),
                kept => *kept = None,
            }
        });
        let has_ended = Arc::new(AtomicBool::new(false));
        let ending = has_ended.clone();
        let result = write(Self::stream(stream::poll_fn(move |context| {
            let next = batches.poll_next_unpin(context);
            ending.store(matches!(next, Poll::Ready(None)), Relaxed);
            next
        })))
        .await;
        let whole = kept.lock().take().filter(|_| has_ended.load(Relaxed));
        match (result, whole) {
            (Err(error), Some(batches)) if is_out_of_date(&error) => write(batches.into()).await,
            (result, _) => result,
        }
    }
}

impl From<Batches> for Rows {
    fn from(batches: Batches) -> Self {
        Self(batches)
    }
}

impl From<RecordBatch> for Rows {
    fn from(batch: RecordBatch) -> Self {
        vec![batch].into()
    }
}

impl From<Vec<RecordBatch>> for Rows {
    fn from(batches: Vec<RecordBatch>) -> Self {
        Self::stream(stream::iter(batches).map(Ok))
    }
}

/// A condition or a value, in terms of a table's columns.
#[derive(Clone, Debug)]
pub enum Expression {
    /// SQL, such as `kg > 50`. Column names are case-sensitive.
    Sql(String),
    /// The same, already parsed.
    Parsed(Box<Expr>),
    /// A value that is no SQL. As a column's new value, it must fit as it would in an append.
    Value(ScalarValue),
}

impl Expression {
    pub(crate) fn parse(self, shape: &Shape) -> Result<Expr> {
        match self {
            Self::Sql(sql) => ledgerline_data::parse(shape, &sql),
            Self::Parsed(expr) => Ok(*expr),
            Self::Value(value) => Ok(lit(value)),
        }
    }

    /// The same, as the new value of a column.
    pub(crate) fn parse_for(self, shape: &Shape, column: &str) -> Result<Expr> {
        match self {
            Self::Value(value) => ledgerline_data::constant(shape, column, &value),
            sql => sql.parse(shape),
        }
    }
}

impl From<&str> for Expression {
    fn from(sql: &str) -> Self {
        Self::Sql(sql.to_owned())
    }
}

impl From<String> for Expression {
    fn from(sql: String) -> Self {
        Self::Sql(sql)
    }
}

impl From<Expr> for Expression {
    fn from(expr: Expr) -> Self {
        Self::Parsed(Box::new(expr))
    }
}

impl From<ScalarValue> for Expression {
    fn from(value: ScalarValue) -> Self {
        Self::Value(value)
    }
}
