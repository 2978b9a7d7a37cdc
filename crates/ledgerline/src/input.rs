//! What callers hand in: rows, and expressions.

use arrow::array::RecordBatch;
use datafusion::logical_expr::Expr;
use futures::stream::{self, Stream, StreamExt};
use ledgerline_data::{Batches, Shape};

use crate::Result;

/// Rows to write. They are taken a batch at a time, so there may be more than fit in memory.
pub struct Rows(pub(crate) Batches);

impl Rows {
    /// Rows that arrive over time. An error in the stream ends the write, with nothing saved.
    pub fn stream(batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static) -> Self {
        Self(batches.boxed())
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
}

impl Expression {
    pub(crate) fn parse(self, shape: &Shape) -> Result<Expr> {
        match self {
            Self::Sql(sql) => ledgerline_data::parse(shape, &sql),
            Self::Parsed(expr) => Ok(*expr),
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
