//! Bounds, from Parquet's statistics or from rows.

use std::collections::BTreeSet;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::Field as ArrowField;
use ledgerline_format::{Bounds, ColumnBounds, ColumnId, Definition, Field, Result, Type, Value};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::ParquetMetaData;

use crate::conform::{Conform, Origin};
use crate::types::{Form, is_nested};
use crate::value::{Cell, for_each, value_at};
use crate::{Shape, invalid};

/// Bounds go into every commit record, so long values are cut to this many bytes.
const SHORT_BYTES: usize = 16;
/// Keys and partitions often differ only after a long prefix.
const LONG_BYTES: usize = 64;
/// How many columns get bounds, unless the table says. One commit may import a million files.
pub const USUAL_COLUMNS: usize = 100;
pub const COLUMNS_OF_IMPORTS: usize = 16;
/// A file names at most this many fields, the newest, only to say that they hold no value.
const MOST_EMPTY: usize = 64;

/// What each row group holds of `field`, which is the file's top-level column `root`.
pub fn by_row_group(
    metadata: &ParquetMetaData,
    root: usize,
    stored: &ArrowField,
    field: &Field,
) -> Option<Vec<ColumnBounds>> {
    let (file, groups) = (metadata.file_metadata(), metadata.row_groups());
    let schema = file.schema_descr();
    let leaf = (root..schema.num_columns()).find(|leaf| schema.get_column_root_idx(*leaf) == root);
    let leaf = leaf.filter(|_| !is_nested(&field.kind))?;
    let converter = StatisticsConverter::from_column_index(leaf, stored, schema).ok()?;
    let converter = converter.with_column_orders(file.column_orders().map(Vec::as_slice));
    let conform = Conform { origin: Origin::File, form: Form::Plain };
    let ends = |ends: Option<ArrayRef>| conform.array(&ends?, field).ok();
    let lows = ends(converter.row_group_mins(groups).ok());
    let highs = ends(converter.row_group_maxes(groups).ok());
    let is_float = matches!(field.kind, Type::Float32 | Type::Float64);
    let bounds = groups.iter().enumerate().map(|(index, group)| {
        let statistics = group.column(leaf).statistics();
        let nulls = statistics.and_then(|statistics| statistics.null_count_opt());
        // Parquet's ends leave out NaN, which a comparison may put beyond either.
        let is_sound = statistics.is_some_and(|statistics| {
            !statistics.is_min_max_deprecated()
                && (!is_float || statistics.nan_count_opt() == Some(0))
        });
        let end = |ends: &Option<ArrayRef>| value_at(ends.as_ref().filter(|_| is_sound)?, index);
        ColumnBounds {
            column: field.id,
            min: end(&lows),
            max: end(&highs),
            nulls: nulls != Some(0),
            values: nulls != u64::try_from(group.num_rows()).ok(),
            null_count: nulls.and_then(|count| count.try_into().ok()).unwrap_or(0),
        }
    });
    Some(bounds.collect())
}

pub fn columns_wanted(definition: &Definition, usual: usize) -> Result<usize> {
    let wanted = definition.properties.get("bounds-columns").map_or(Ok(usual), |it| it.parse());
    wanted.map_err(|_| invalid("bounds-columns must be a count"))
}

/// The columns whose bounds a commit records: keys, partitions, and the first `count` others.
pub fn recorded(shape: &Shape, count: usize) -> impl Iterator<Item = &Field> {
    let mut others = 0;
    shape.definition().fields.iter().filter(move |field| {
        let is_other = !is_nested(&field.kind) && !locates(shape, field);
        others += usize::from(is_other);
        locates(shape, field) || (is_other && others <= count)
    })
}

fn locates(shape: &Shape, field: &Field) -> bool {
    let definition = shape.definition();
    definition.key.contains(&field.id)
        || definition.partition_by.iter().any(|partition| partition.source == field.id)
}

/// One column's bounds over all of a file's row groups, short enough to record.
pub fn summarise(shape: &Shape, field: &Field, groups: Vec<ColumnBounds>) -> Option<ColumnBounds> {
    let whole =
        groups.into_iter().map(|group| Bounds(vec![group].into())).reduce(|a, b| a.union(&b));
    let mut bounds = whole?.0.pop()?;
    let limit = if locates(shape, field) { LONG_BYTES } else { SHORT_BYTES };
    // If all its rows are null, the file's count of rows tells.
    bounds.null_count *= u32::from(bounds.values);
    let is_text = field.kind == Type::String;
    bounds.min = bounds.min.map(|min| lower(min, limit, is_text));
    bounds.max = bounds.max.and_then(|max| raise(max, limit, is_text));
    Some(bounds)
}

/// The bounds of those of a table's columns that a batch holds. Floats and nested ones are left out.
pub fn batch_bounds(shape: &Shape, batch: &RecordBatch) -> Bounds {
    let column = |field: &Field| {
        let array = batch.column_by_name(&field.name)?;
        let mut ends: Option<(Cell<'_>, Cell<'_>)> = None;
        for_each(array, |_, cell| {
            let (low, high) = ends.get_or_insert((cell, cell));
            if cell < *low {
                *low = cell;
            } else if cell > *high {
                *high = cell;
            }
        });
        let (min, max) = ends.map(|(low, high)| (low.into(), high.into())).unzip();
        let (nulls, values) = (array.null_count() > 0, array.null_count() < array.len());
        summarise(
            shape,
            field,
            vec![ColumnBounds { column: field.id, min, max, nulls, values, null_count: 0 }],
        )
    };
    let fields = shape.definition().fields.iter();
    let ordered = |field: &&Field| {
        !is_nested(&field.kind) && !matches!(field.kind, Type::Float32 | Type::Float64)
    };
    Bounds(fields.filter(ordered).filter_map(column).collect())
}

/// Notes the columns, and fields of structs, in which some rows may have a value.
pub fn note_filled(fields: &[Field], arrays: &[ArrayRef], filled: &mut BTreeSet<ColumnId>) {
    for (field, array) in fields.iter().zip(arrays).filter(|(_, it)| it.null_count() < it.len()) {
        filled.insert(field.id);
        if let (Type::Struct(members), Some(array)) = (&field.kind, array.as_struct_opt()) {
            note_filled(members, array.columns(), filled);
        }
    }
}

/// Has bounds say which fields are not `filled`, so that upserts can leave those out and not read.
pub fn add_empty(fields: &[Field], filled: &BTreeSet<ColumnId>, bounds: &mut Bounds) {
    let (mut unseen, mut empty) = (Vec::from_iter(fields), BTreeSet::new());
    while let Some(field) = unseen.pop() {
        if !filled.contains(&field.id) {
            empty.extend(bounds.get(field.id).is_none().then_some(field.id));
        } else if let Type::Struct(members) = &field.kind {
            unseen.extend(members);
        }
    }
    let null = |column| ColumnBounds {
        column,
        min: None,
        max: None,
        nulls: true,
        values: false,
        null_count: 0,
    };
    let older = empty.len().saturating_sub(MOST_EMPTY);
    bounds.0.extend(empty.into_iter().skip(older).map(null));
}

/// A prefix is never higher than the whole. Text stays valid UTF-8.
fn lower(value: Value, limit: usize, is_text: bool) -> Value {
    let Value::Bytes(bytes) = &value else { return value };
    let text = str::from_utf8(bytes).ok().filter(|_| is_text);
    let end = text.map_or(limit.min(bytes.len()), |text| text.floor_char_boundary(limit));
    Value::Bytes(bytes.slice(..end))
}

/// A prefix with its last character raised is higher than the whole, if there is such a prefix.
fn raise(value: Value, limit: usize, is_text: bool) -> Option<Value> {
    let bytes = match &value {
        Value::Bytes(bytes) if bytes.len() > limit => bytes,
        _ => return Some(value),
    };
    let raised = match str::from_utf8(bytes).ok().filter(|_| is_text) {
        Some(text) => {
            text[..text.floor_char_boundary(limit)].char_indices().rev().find_map(|(at, last)| {
                Some(format!("{}{}", &text[..at], (last..=char::MAX).nth(1)?).into_bytes())
            })
        }
        None => {
            let at = bytes[..limit].iter().rposition(|byte| *byte < u8::MAX)?;
            Some([&bytes[..at], &[bytes[at] + 1]].concat())
        }
    };
    Some(Value::Bytes(raised?.into()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn cut_bounds_still_cover_the_value(
            text in "[a\u{7f}\u{d7ff}\u{10ffff}é]{0,12}",
            binary in prop::collection::vec(253..=255u8, 0..12),
        ) {
            for (bytes, is_text) in [(text.into_bytes(), true), (binary, false)] {
                let value = Value::Bytes(bytes.into());
                let (low, high) = (lower(value.clone(), 5, is_text), raise(value.clone(), 5, is_text));
                prop_assert!(low <= value && high.as_ref().is_none_or(|high| *high >= value));
                for end in [Some(low), high].into_iter().flatten() {
                    let Value::Bytes(end) = end else { panic!() };
                    prop_assert!(end.len() <= 6 && (!is_text || str::from_utf8(&end).is_ok()));
                }
            }
        }
    }
}
