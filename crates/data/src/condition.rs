//! How conditions and new values reach a table. Nothing here parses or evaluates SQL: the crate
//! `ledgerline-expr` implements these traits for it, and a program may implement them in plain Rust.

use std::any::Any;
use std::fmt::{Debug, Display};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use ledgerline_format::{Bounds, Filter, Result, Time};

use crate::{Shape, invalid};

/// A condition or a value, in terms of a table's columns.
pub type Expression = Arc<dyn Plannable>;

/// A condition that has been planned for one definition of a table.
pub type Predicate = Arc<dyn Condition>;

/// What is planned once the table's definition is known. A write that is retried plans it again.
pub trait Plannable: Debug + Send + Sync {
    /// Plans it as a condition. `now` is the time by the lake's clock.
    fn condition(&self, shape: &Shape, now: Time) -> Result<Predicate>;

    /// Plans it as the new value of `column`, for batches that start with the table's columns.
    fn value(&self, shape: &Shape, column: &str, now: Time) -> Result<Arc<dyn Formula>>;

    /// How history shows it. This must hold no value that a row may have.
    fn outline(&self) -> Option<String> {
        None
    }
}

/// A condition on rows.
pub trait Condition: Any + Debug + Display + Send + Sync {
    /// The names of the columns that it reads.
    fn columns(&self) -> Vec<String>;

    /// What tests batches of this schema, which has those columns. It gives booleans.
    fn formula(&self, schema: &SchemaRef) -> Result<Arc<dyn Formula>>;

    /// What bounds can tell of it. Every row of which it is true must meet this filter.
    fn filter(&self) -> &Filter;

    /// Whether it must be true of every row within these bounds. If so, they are not tested.
    fn covers(&self, _: &Bounds) -> bool {
        false
    }

    /// Whether it always says the same of a row. If so, its columns may be read and tested first.
    fn is_steady(&self) -> bool {
        false
    }

    /// The keys that it names, whether or not a row has them. A delete or an update claims them.
    fn named_keys(&self, _: &Shape) -> Named {
        Named::Keys(Vec::new())
    }

    /// The hashes of those keys, ascending, if no row with any other key can meet it.
    fn only_keys(&self, _: &Shape) -> Option<Vec<u128>> {
        None
    }

    /// The condition that both hold.
    fn and(&self, other: &dyn Condition, _: &Shape) -> Result<Predicate> {
        Err(invalid(format!("{self} cannot be narrowed by {other}: give them as one condition")))
    }
}

impl dyn Condition {
    /// The rows of a batch of which it is true.
    pub fn select(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        filter_record_batch(batch, &self.formula(batch.schema_ref())?.test(batch)?).map_err(invalid)
    }

    /// Whether it is true of every row of a batch.
    pub fn holds_for(&self, batch: &RecordBatch) -> Result<bool> {
        Ok(self.formula(batch.schema_ref())?.test(batch)?.true_count() == batch.num_rows())
    }
}

/// Computes a value from each row.
pub trait Formula: Debug + Send + Sync {
    /// One value for each row of the batch.
    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef>;
}

impl dyn Formula {
    /// Which rows meet a condition. Null counts as no.
    pub fn test(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        let answers = self.evaluate(batch)?;
        answers.as_boolean_opt().cloned().ok_or_else(|| invalid("a condition is needed"))
    }
}

/// The keys that a condition names.
#[derive(Clone, Debug)]
pub enum Named {
    /// Their hashes.
    Keys(Vec<u128>),
    /// They are too many to list, so the write claims this whole range, as an overwrite does.
    Within(Filter),
}
