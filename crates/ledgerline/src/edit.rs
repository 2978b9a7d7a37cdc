//! Changes of rows that a query engine has worked out, as for SQL's `MERGE`.

use arrow::array::RecordBatch;

use crate::{Named, Operation};

/// Some rows to take away, and some to write.
#[derive(Clone, Debug)]
pub struct Edit {
    /// The `_row_id` of each row to take away, as the transaction's view gave it. Any columns
    /// beside it must hold those rows' values, and spare the commit needless conflicts.
    /// The key's columns should be among them.
    pub removed: RecordBatch,
    /// Whole rows to write.
    pub added: Option<RecordBatch>,
    /// How many of those take the place of no row.
    pub inserted: u64,
}

/// What a run of [`Edit`]s amounts to.
#[derive(Clone, Debug)]
pub struct Editing {
    /// Its name in history. Only a delete may name a row twice.
    pub operation: Operation,
    /// Whether it conflicts with other keyed writes of the keys that it writes, as an upsert does.
    /// It is then refused if it would put a key in a second row.
    pub claims_keys: bool,
    /// The keys that it looked for. It conflicts with keyed writes of those too.
    pub named_keys: Named,
    /// Whether it conflicts with any change of the table's rows, whatever the isolation.
    pub reads_all: bool,
}
