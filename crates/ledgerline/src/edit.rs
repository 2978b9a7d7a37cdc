//! Changes of rows that a query engine has worked out, as for SQL's `MERGE`.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use ledgerline_data::{Assignments, ROW_ID_COLUMN};

use crate::{Alone, Filter, Located, Named, Operation, Result};

/// Some rows to take away, and some to write.
#[derive(Clone, Debug)]
pub struct Edit {
    /// The `_row_id` of each row to take away, as the transaction's view gave it. Any columns
    /// beside it must hold those rows' values, and spare the commit needless conflicts.
    /// The key's columns should be among them.
    pub removed: RecordBatch,
    /// Whole rows to write.
    pub added: Option<RecordBatch>,
    /// For each of those, the `_row_id` of the row whose place it takes, or null. It keeps the rows
    /// of a key in order, and a write that stands [`Alone`] is redone by it.
    pub replaced: Option<ArrayRef>,
    /// How many of them take the place of no row.
    pub inserted: u64,
}

impl Edit {
    /// Updates some rows, or with no values deletes them. They have the table's columns and their ids.
    pub(crate) fn of_rows(removed: RecordBatch, values: Option<&Assignments>) -> Result<Self> {
        let values = values.filter(|_| removed.num_rows() > 0);
        let added = values.map(|values| values.apply(&removed)).transpose()?;
        let replaced = removed.column_by_name(ROW_ID_COLUMN).cloned();
        Ok(Self { removed, added, replaced, inserted: 0 })
    }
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
    /// Covers the rows that it looked for, other than by those keys.
    pub searched: Filter,
    /// It conflicts with any change of the rows that meet this, whatever the isolation.
    pub reads: Option<Filter>,
    /// Present if every row that it may take away is among these, which spares it a second search.
    pub located: Option<Arc<Located>>,
    /// Present if its transaction does nothing else, and nobody sees what it reads.
    pub alone: Option<Alone>,
}
