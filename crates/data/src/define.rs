//! A new table's definition.

use std::collections::BTreeMap;
use std::time::Duration;

use arrow::datatypes::Schema;
use ledgerline_format::feature::UUID;
use ledgerline_format::{DEEPEST_NESTING, Definition, Field, Isolation, Result, Type};

use crate::evolve::children;
use crate::types::{Numbering, is_nested};
use crate::{ROW_ID_COLUMN, WriteOptions, invalid, partition, properties};

/// Everything about a new table but its name and schema.
#[derive(Clone, Debug)]
pub struct TableOptions {
    /// Each is a column, `year(c)`, `month(c)`, `day(c)`, `hour(c)` or `bucket(n, c)`.
    pub partition_by: Vec<String>,
    /// The columns that identify a row to an upsert. They may never be null.
    pub key: Vec<String>,
    /// How long a version stays readable once a newer one exists.
    pub retention: Duration,
    /// How long a write may take, from its first file to its commit.
    pub grace: Duration,
    /// The weakest isolation that a write may use.
    pub isolation: Isolation,
    /// Free-form settings. `compression` and `bounds-columns` steer writers.
    pub properties: BTreeMap<String, String>,
}

impl Default for TableOptions {
    fn default() -> Self {
        let Definition { retention, grace, isolation, properties, .. } = Definition::default();
        Self { partition_by: Vec::new(), key: Vec::new(), retention, grace, isolation, properties }
    }
}

/// Checks a schema and its options, and numbers the fields.
pub fn define(schema: &Schema, options: &TableOptions) -> Result<Definition> {
    crate::RangeIndex::refuse(schema)?;
    let mut next_column = 1;
    let mut numbering = Numbering(&mut next_column);
    let fields = numbering.fields(schema.fields(), 0)?;
    let partition = |text: &String| partition::parse(text, &fields, numbering.next());
    let partition_by = options.partition_by.iter().map(partition).collect::<Result<_>>()?;
    let key = options.key.iter().map(|name| Ok(comparable(&fields, name, "a key")?.id));
    let mut definition = Definition {
        key: key.collect::<Result<_>>()?,
        fields,
        next_column,
        partition_by,
        retention: options.retention,
        grace: options.grace,
        isolation: options.isolation,
        properties: options.properties.clone(),
        ..Definition::default()
    };
    take_up_uuids(&mut definition);
    check(&definition)?;
    properties::check(&BTreeMap::new(), &definition)?;
    Ok(definition)
}

/// Keeps out the releases that would take a table's UUIDs for plain bytes.
pub fn take_up_uuids(definition: &mut Definition) {
    if definition.fields.iter().any(Field::has_uuids) && !definition.has_feature(UUID) {
        definition.reader_features.push(UUID.to_owned());
    }
}

/// What every definition must meet, new or altered.
pub fn check(definition: &Definition) -> Result<()> {
    if definition.fields.iter().any(|field| field.name == ROW_ID_COLUMN) {
        return Err(invalid(format!("the column name {ROW_ID_COLUMN:?} is reserved")));
    }
    if definition.nests_too_deep() {
        return Err(invalid(format!("a column may nest {DEEPEST_NESTING} deep at most")));
    }
    check_names(&definition.fields)?;
    if definition.grace.is_zero() {
        return Err(invalid("the grace period must be longer than the slowest write, not zero"));
    }
    let partitions = definition.partition_by.iter().map(|field| (field.source, field.transform));
    if has_repeat(&definition.key) || has_repeat(&partitions.collect::<Vec<_>>()) {
        return Err(invalid("a key column or a partition is given twice"));
    }
    WriteOptions::of(definition).map(drop)
}

/// Arrow's C interface cannot pass a zero byte in a name, so Python could not read the table.
fn check_names(fields: &[Field]) -> Result<()> {
    fields.iter().try_for_each(|Field { name, kind, .. }| match name.contains('\0') {
        true => Err(invalid(format!("the name {name:?} has a zero byte, as text in UTF-16 does"))),
        false => check_names(&children(kind)),
    })
}

fn has_repeat<T: PartialEq>(items: &[T]) -> bool {
    items.iter().enumerate().any(|(index, item)| items[..index].contains(item))
}

/// The column with this name.
pub fn column<'a>(fields: &'a [Field], name: &str) -> Result<&'a Field> {
    fields.iter().find(|field| field.name == name).ok_or_else(|| no_column(fields, name))
}

pub fn no_column(fields: &[Field], name: &str) -> ledgerline_format::Error {
    let names: Vec<_> = fields.iter().map(|field| field.name.as_str()).collect();
    invalid(format!("there is no column {name:?}; the table has {}", names.join(", ")))
}

/// The column with this name, if its values are plainly equal or not.
pub fn comparable<'a>(fields: &'a [Field], name: &str, role: &str) -> Result<&'a Field> {
    let field = column(fields, name)?;
    if is_nested(&field.kind) || matches!(field.kind, Type::Float32 | Type::Float64) {
        return Err(invalid(format!("{name:?} is nested or a float, so it cannot be {role}")));
    }
    Ok(field)
}
