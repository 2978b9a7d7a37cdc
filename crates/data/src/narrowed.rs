//! Columns that their writer has cast to a table's types, so that their `float32`s may be rounded.

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};

use crate::text::parts_of;

const MARK: &str = "ledgerline:narrowed";

/// The same rows, with those columns marked.
pub fn mark(batch: RecordBatch) -> RecordBatch {
    let fields = batch.schema_ref().fields().iter().map(|field| {
        let mut field = Field::clone(field);
        if has_floats(field.data_type()) {
            field.metadata_mut().insert(MARK.to_owned(), String::new());
        }
        field
    });
    let schema = Schema::new(Vec::from_iter(fields)).into();
    RecordBatch::try_new(schema, batch.columns().to_vec()).unwrap_or(batch)
}

/// Whether [`mark`] has marked it.
pub fn is_marked(column: &Field) -> bool {
    column.metadata().contains_key(MARK)
}

/// Whether any `float32` of `given` is a `float64` in `now`.
pub fn is_widened(given: &DataType, now: &DataType) -> bool {
    match (given, now) {
        (DataType::Float32, DataType::Float64) => true,
        (DataType::Struct(given), DataType::Struct(now)) => given.iter().any(|given| {
            now.find(given.name())
                .is_some_and(|(_, now)| is_widened(given.data_type(), now.data_type()))
        }),
        _ => {
            let mut parts = parts_of(given).iter().zip(parts_of(now));
            parts.any(|(given, now)| is_widened(given.data_type(), now.data_type()))
        }
    }
}

fn has_floats(kind: &DataType) -> bool {
    *kind == DataType::Float32 || parts_of(kind).iter().any(|it| has_floats(it.data_type()))
}
