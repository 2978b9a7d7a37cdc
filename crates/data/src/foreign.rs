//! The columns of files that other programs wrote.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, TimeUnit};
use arrow::error::ArrowError;
use ledgerline_format::Error;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;

use crate::conform::item_of;
use crate::extension::{json_as_text, map_fields};
use crate::int96::int96_as;
use crate::text::parts_of;
use crate::{invalid, leaf_type, widens};

/// The places of a file's columns, without the unnamed index that pandas saves with a filtered
/// frame. A table that has such a column keeps getting it.
pub fn data_columns(file: &Fields, table: &Fields) -> Vec<usize> {
    let is_index = |name: &str| {
        let level = name.strip_prefix("__index_level_").and_then(|it| it.strip_suffix("__"));
        level.is_some_and(|it| it.parse::<u8>().is_ok()) && table.find(name).is_none()
    };
    (0..file.len()).filter(|at| !is_index(file[*at].name())).collect()
}

/// An empty batch with the columns that a Parquet file has for this table, to try against it.
pub(crate) fn sample(
    file: &ArrowReaderMetadata,
    table: &Fields,
) -> Result<RecordBatch, ArrowError> {
    let file = int96_as(file.clone(), TimeUnit::Microsecond, table)?;
    RecordBatch::new_empty(file.schema().clone())
        .project(&data_columns(file.schema().fields(), table))
}

/// The columns of a table for files with these. JSON is text, and so is what holds only nulls.
pub fn for_new_table(files: &Schema) -> Schema {
    let kept = data_columns(files.fields(), &Fields::empty()).into_iter();
    json_as_text(&nulls_as_text(&Schema::new(Vec::from_iter(
        kept.map(|at| files.field(at).clone()),
    ))))
}

/// The same columns, with text for whatever holds only nulls. A new table must give each a type.
pub fn nulls_as_text(columns: &Schema) -> Schema {
    let typed =
        |it: Field| if it.data_type().is_null() { it.with_data_type(DataType::Utf8) } else { it };
    Schema::new(Vec::from_iter(columns.fields().iter().map(|field| map_fields(field, &typed))))
}

/// The fields that hold no others, in the order of a Parquet file's leaf columns.
pub(crate) fn leaves(fields: &[FieldRef]) -> Vec<&Field> {
    let each = fields.iter().flat_map(|field| match within(field.data_type()) {
        [] => vec![field.as_ref()],
        parts => leaves(parts),
    });
    each.collect()
}

fn within(kind: &DataType) -> &[FieldRef] {
    use DataType::{LargeList, LargeListView, ListView};
    match kind {
        LargeList(item) | ListView(item) | LargeListView(item) => std::slice::from_ref(item),
        _ => parts_of(kind),
    }
}

/// The type of a column's values, however they are encoded.
pub(crate) fn values_of(kind: &DataType) -> &DataType {
    match kind {
        DataType::Dictionary(_, values) => values,
        DataType::RunEndEncoded(_, values) => values.data_type(),
        _ => kind,
    }
}

/// Whether two names are one to a reader that ignores the case of every letter.
pub fn are_alike(one: &str, other: &str) -> bool {
    one == other || one.to_lowercase() == other.to_lowercase()
}

/// Fails if a file has one of the `known` fields, at any depth, only in other capitals. Most readers
/// take those for one field, and a table would get two that are half empty.
pub fn check_spellings(known: &Fields, file: &Fields) -> Result<(), Error> {
    fn check_parts(known: &DataType, file: &DataType) -> Result<(), Error> {
        if let (DataType::Struct(known), DataType::Struct(file)) = (known, file) {
            return check_spellings(known, file);
        }
        let mut parts = within(known).iter().zip(within(file));
        parts.try_for_each(|(known, file)| check_parts(known.data_type(), file.data_type()))
    }
    if known == file {
        return Ok(());
    }
    for field in file {
        let name = field.name();
        let is_meant =
            |it: &&FieldRef| are_alike(it.name(), name) && file.find(it.name()).is_none();
        if let Some((_, same)) = known.find(name) {
            check_parts(same.data_type(), field.data_type())?;
        } else if let Some(meant) = known.iter().find(is_meant) {
            return Err(invalid(format!(
                "it spells {:?} as {name:?}: give that name one spelling everywhere",
                meant.name()
            )));
        }
    }
    Ok(())
}

/// Gives a definition the fields of some rows, unless they [spell one otherwise](check_spellings).
pub fn merge_as_spelt(
    columns: &mut ledgerline_format::Definition,
    rows: &Fields,
) -> Result<(), Error> {
    check_spellings(crate::Shape::new(Arc::new(columns.clone())).schema().fields(), rows)?;
    crate::merge(columns, rows)
}

/// Whether `more` holds every value of `known`.
pub fn is_wider(known: &DataType, more: &DataType) -> bool {
    let kinds = leaf_type(known).zip(leaf_type(more));
    known.is_null() || kinds.is_some_and(|(known, more)| known != more && widens(&known, &more))
}

/// The `known` fields, and after them those that only `more` has, at any depth. One that both have
/// takes the second's type if the first `yields` to it. One that either lacks may be null.
pub fn union(known: &Fields, more: &Fields, yields: fn(&DataType, &DataType) -> bool) -> Fields {
    if known == more {
        return known.clone();
    }
    let optional = |it: &FieldRef| Field::clone(it).with_nullable(true);
    let own = known.iter().map(|it| match more.find(it.name()) {
        Some((_, more)) => united(it, more, yields),
        None => optional(it),
    });
    own.chain(more.iter().filter(|it| known.find(it.name()).is_none()).map(optional)).collect()
}

fn united(known: &Field, more: &Field, yields: fn(&DataType, &DataType) -> bool) -> Field {
    let retyped = |kind| known.clone().with_data_type(kind);
    let field = match (known.data_type(), more.data_type()) {
        (own, other) if own == other => known.clone(),
        (DataType::Struct(own), DataType::Struct(other)) => {
            retyped(DataType::Struct(union(own, other, yields)))
        }
        (DataType::List(own) | DataType::LargeList(own), other)
            if let Some(other) = item_of(other) =>
        {
            retyped(DataType::List(united(own, &other, yields).into()))
        }
        (own, other) if yields(own, other) => more.clone(),
        _ => known.clone(),
    };
    field.with_nullable(known.is_nullable() || more.is_nullable())
}
