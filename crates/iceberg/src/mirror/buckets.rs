//! A table's buckets, as a partition spec that engines skip files by and never write to. No I/O.
//!
//! Any other partition shows in the bounds of its column. A file that holds several buckets, as an
//! import or a bundle may, stays in the spec that has no fields.

use ledgerline::Definition;
use ledgerline_format::{ColumnId, DataFile, Transform, Type, Value as Bound};
use serde_json::{Value, json};

use super::metadata::LAST_PARTITION_ID;

pub const SPEC_ID: u64 = 1;

/// A file's number in each field, or None where its rows are null.
pub type Partition = Vec<Option<u64>>;

pub struct Field {
    id: i64,
    name: String,
    pub source: ColumnId,
    /// The id under which a file's bounds hold its number.
    bounds: ColumnId,
    pub count: u32,
}

pub fn fields(definition: &Definition) -> Vec<Field> {
    let buckets = definition.partition_by.iter().filter_map(|it| match it.transform {
        Transform::Bucket(count) if is_hashed_alike(definition, it.source) => Some((it, count)),
        _ => None,
    });
    let fields = buckets.zip(LAST_PARTITION_ID + 1..).map(|((partition, count), id)| {
        let mut name = format!("bucket_{id}");
        while definition.fields.iter().any(|column| column.name.eq_ignore_ascii_case(&name)) {
            name.push('_');
        }
        Field { id, name, source: partition.source, bounds: partition.id, count }
    });
    fields.collect()
}

/// Whether every engine is known to give a column's values our numbers. DuckDB 1.5 gives a UUID another,
/// and would skip its file.
fn is_hashed_alike(definition: &Definition, column: ColumnId) -> bool {
    use Type::{Date, Decimal, Int32, Int64, String, Timestamp};
    let mut found = definition.fields.iter().filter(|field| field.id == column);
    found.any(|it| {
        matches!(it.kind, Int32 | Int64 | String | Date | Timestamp { .. } | Decimal { .. })
    })
}

/// None if the table has no buckets, or the file may hold rows of several.
pub fn of(file: &DataFile, definition: &Definition) -> Option<Partition> {
    let number = |field: &Field| {
        let bounds = file.bounds.get(field.bounds)?;
        match (&bounds.min, bounds.nulls) {
            _ if !bounds.values => Some(None),
            (Some(Bound::Int(number)), false) if bounds.min == bounds.max => {
                u64::try_from(*number).ok().map(Some)
            }
            _ => None,
        }
    };
    let fields = Some(fields(definition)).filter(|fields| !fields.is_empty())?;
    fields.iter().map(number).collect()
}

/// As in a partition spec.
pub fn to_json(fields: &[Field]) -> Value {
    let each = fields.iter().map(|Field { id, name, source, count, .. }| {
        let transform = format!("bucket[{count}]");
        json!({"field-id": id, "name": name, "source-id": source, "transform": transform})
    });
    each.collect()
}

/// As in the Avro record of a manifest's partitions.
pub fn to_avro(fields: &[Field]) -> Value {
    let each = fields.iter().map(|Field { id, name, .. }| {
        json!({"name": name, "type": ["null", "int"], "default": null, "field-id": id})
    });
    each.collect()
}

/// Adds the spec to the metadata of a table that has buckets.
pub fn add_spec(metadata: &mut Value, definition: &Definition) {
    let fields = fields(definition);
    if let Some((last, specs)) = fields.last().zip(metadata["partition-specs"].as_array_mut()) {
        specs.push(json!({"spec-id": SPEC_ID, "fields": to_json(&fields)}));
        metadata["last-partition-id"] = last.id.into();
    }
}
