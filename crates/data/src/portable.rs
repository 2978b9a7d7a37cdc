//! Whether a file holds its values in the forms that Iceberg specifies, and a copy that does.
//!
//! Engines take a file's numbers to be in those forms, whatever its footer says.

use std::collections::BTreeSet;
use std::slice::from_ref;

use arrow::datatypes::{DataType, Field as ArrowField, Fields, TimeUnit::Microsecond};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use ledgerline_format::{
    ColumnId, DataFile, Definition, Field, LiveFile, Location, Result, Type, Value,
};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, Encoding, LogicalType, Repetition, Type as Physical};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::schema::types::Type as Node;

use crate::adopted::engines_agree;
use crate::conform::{Origin, item_of};
use crate::encode::Encoder;
use crate::evolve::{any_alike, named_apart};
use crate::footer::{Footer, Source};
use crate::odd_floats::{has_floats, has_odd_floats};
use crate::types::stored_id;
use crate::uuid_order::would_mislead;
use crate::uuids::is_uuid;
use crate::work::{compute, decode};
use crate::write::{GROUP_BYTES, weight};
use crate::{Batches, Reader, Shape, WriteOptions};

/// What a file's footer tells of how engines would read it.
#[derive(Clone, Copy, Debug)]
pub struct FileForm {
    /// Whether all the columns that the table still has are in Iceberg's forms.
    pub is_portable: bool,
    /// Whether it has narrower integers than its table, so that its values count as well as its form.
    pub has_narrow_integers: bool,
    /// Whether any column has a field id.
    pub has_field_ids: bool,
    /// Whether a [`crate::Writer`] wrote it, in the same form as all files of its revision.
    pub is_native: bool,
    /// Whether it is another writer's, and has floats. Only [`holds_odd_floats`] can judge those.
    pub has_unchecked_floats: bool,
}

/// Reads a file's footer.
pub async fn file_form(table: &Definition, file: &DataFile, source: Source) -> Result<FileForm> {
    let footer = Footer::of(source, file).await?;
    let (origin, fields) = (Origin::of(file, table), footer.fields());
    let nodes = footer.metadata.parquet_schema().root_schema().get_fields();
    let has_field_ids = fields.iter().any(|field| stored_id(field).is_some());
    let chunks = footer.metadata.metadata().row_groups().iter();
    let chunks = chunks.flat_map(|group| group.columns().iter().enumerate());
    let misread = chunks.filter(|(_, chunk)| !is_decodable(chunk) || would_mislead(chunk));
    let root_of = |(leaf, _)| footer.metadata.parquet_schema().get_column_root_idx(leaf);
    let misread = BTreeSet::from_iter(misread.map(root_of));
    let is_sound = |root: usize| {
        let is_stored_so = nodes.get(root).is_some_and(|it| is_portable(it, has_field_ids));
        is_stored_so && !has_odd_note(fields[root].data_type()) && !misread.contains(&root)
    };
    let roots = || table.fields.iter().filter_map(|field| origin.find(fields, 0, field));
    let has_floats = roots().any(|root| has_floats(fields[root].data_type()));
    // Some engines go by Arrow's note in the footer, and the others by Parquet's own types.
    let unnoted = || parquet_to_arrow_schema(footer.metadata.parquet_schema(), None);
    let unnoted = decode(&footer.source.key, unnoted)?;
    let fit = |field: &Field| {
        [fields, unnoted.fields()].iter().all(|it| members_fit(origin, it, 0, from_ref(field)))
    };
    let misfits = Vec::from_iter(table.fields.iter().filter(|field| !fit(field)));
    Ok(FileForm {
        is_portable: roots().all(is_sound)
            && !has_names_alike(fields)
            && (file.adopted().is_none() || engines_agree(table, file, fields))
            && misfits.iter().all(|it| may_stay_narrow(file, it)),
        has_narrow_integers: misfits.iter().any(|field| field.kind == Type::Int64),
        has_field_ids,
        is_native: footer.has_checksums,
        has_unchecked_floats: has_floats && !footer.has_checksums,
    })
}

/// Trino finds a column by its id, but then reads the file's first of that name in any case.
pub(crate) fn has_names_alike(stored: &Fields) -> bool {
    fn within(kind: &DataType) -> bool {
        match kind {
            DataType::Struct(members) => has_names_alike(members),
            DataType::Map(entries, _) => within(entries.data_type()),
            _ => item_of(kind).is_some_and(|item| within(item.data_type())),
        }
    }
    any_alike(stored.iter().map(|field| field.name()))
        || stored.iter().any(|field| within(field.data_type()))
}

/// PyIceberg takes a number beyond `int32` for that type's last, or its comparison for true of every
/// row. So it is wrong only at a null, or at an end of the type.
fn may_stay_narrow(file: &DataFile, column: &Field) -> bool {
    column.kind == Type::Int64 && is_inside_int32(file, column.id)
}

/// Whether a file's bounds show that a column of integers has no null, and neither end of `int32`.
pub fn is_inside_int32(file: &DataFile, column: ColumnId) -> bool {
    let inside = i64::from(i32::MIN) + 1..i64::from(i32::MAX);
    let is_inside = |end: &Option<Value>| matches!(end, Some(Value::Int(n)) if inside.contains(n));
    file.bounds.get(column).is_some_and(|it| !it.nulls && is_inside(&it.min) && is_inside(&it.max))
}

/// Whether a copy of `file`, of this length, still does after the changes to the table's columns.
pub async fn copy_fits(
    table: &Definition,
    file: &DataFile,
    bytes: u64,
    source: Source,
) -> Result<bool> {
    let footer = Footer::read(source, &file.location, bytes).await?;
    Ok(members_fit(Origin::File, footer.fields(), 0, &table.fields))
}

/// In a list or a map, DuckDB loses a struct's nulls if the file has none of its members.
fn members_fit(origin: Origin, stored: &Fields, parent: ColumnId, members: &[Field]) -> bool {
    let pair = |member| Some((origin.find(stored, parent, member)?, member));
    let mut found = members.iter().filter_map(pair).peekable();
    (parent == 0 || found.peek().is_some())
        && found.all(|(index, member)| fits(origin, &stored[index], member))
}

/// Whether a field is stored as the type that Iceberg specifies for its column.
///
/// PyIceberg rounds a filter's number to the file's type, so that must be as wide as the table's.
fn fits(origin: Origin, stored: &ArrowField, field: &Field) -> bool {
    match (stored.data_type(), &field.kind) {
        (DataType::Dictionary(_, values), _) => {
            fits(origin, &stored.clone().with_data_type(*values.clone()), field)
        }
        (DataType::FixedSizeBinary(its), Type::FixedBinary(length)) => {
            its == length && is_uuid(stored) == field.uuid
        }
        (DataType::Decimal128(its_precision, its_scale), Type::Decimal { precision, scale }) => {
            its_precision <= precision && its_scale == scale
        }
        (DataType::Timestamp(Microsecond, its_zone), Type::Timestamp { zone, .. }) => {
            its_zone.is_some() == zone.is_some()
        }
        (DataType::Boolean, Type::Boolean)
        | (
            DataType::Int8 | DataType::Int16 | DataType::Int32,
            Type::Int8 | Type::Int16 | Type::Int32 | Type::Uint8 | Type::Uint16,
        )
        | (DataType::Int64, Type::Int64)
        | (DataType::Float32, Type::Float32)
        | (DataType::Float64, Type::Float64)
        | (DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View, Type::String)
        | (DataType::Binary | DataType::LargeBinary | DataType::BinaryView, Type::Binary)
        | (DataType::Date32, Type::Date)
        | (DataType::Time64(Microsecond), Type::Time(_)) => true,
        (DataType::Struct(stored), Type::Struct(members)) => {
            members_fit(origin, stored, field.id, members)
        }
        (DataType::Map(entries, _), Type::Map { key, value }) => {
            matches!(entries.data_type(), DataType::Struct(pair) if pair
                .iter()
                .zip([key, value])
                .all(|(stored, part)| fits(origin, stored, part)))
        }
        (stored, Type::List(item) | Type::FixedList(item, _)) => {
            item_of(stored).is_some_and(|stored| fits(origin, &stored, item))
        }
        _ => false,
    }
}

/// Whether a file has a NaN or a zero, by which engines may skip wrongly. Reads all its floats.
pub async fn holds_odd_floats(shape: &Shape, live: LiveFile, source: Source) -> Result<bool> {
    let floats = shape.schema().fields().iter().filter(|field| has_floats(field.data_type()));
    let floats = Vec::from_iter(floats.map(|field| field.name().clone()));
    let reader = Reader::new(shape, &floats, None)?.one_of(usize::MAX);
    let mut batches = reader.read(stream::iter([Ok((live, source))]));
    while let Some(batch) = batches.try_next().await? {
        if batch.columns().iter().any(|column| has_odd_floats(column)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Spark fails at booleans in runs, as pyarrow writes them, and DuckDB at split streams but of floats.
fn is_decodable(chunk: &ColumnChunkMetaData) -> bool {
    let has = |wanted| chunk.encodings().any(|encoding| encoding == wanted);
    match chunk.column_type() {
        // Levels are in runs too, so only the other encoding tells.
        Physical::BOOLEAN => has(Encoding::PLAIN),
        Physical::FLOAT | Physical::DOUBLE => true,
        _ => !has(Encoding::BYTE_STREAM_SPLIT),
    }
}

fn is_portable(node: &Node, has_ids: bool) -> bool {
    use ConvertedType as Is;
    let info = node.get_basic_info();
    let is_repeated = |node: &Node| {
        let info = node.get_basic_info();
        info.has_repetition() && info.repetition() == Repetition::REPEATED
    };
    // Nanoseconds, half floats and other newer types have no converted type.
    let is_newer = info.converted_type() == Is::NONE
        && info.logical_type_ref().is_some_and(|it| *it != LogicalType::Uuid);
    if is_repeated(node) || is_newer || info.has_id() != has_ids {
        return false;
    }
    if node.is_primitive() {
        return matches!(
            (node.get_physical_type(), info.converted_type()),
            (Physical::BOOLEAN | Physical::FLOAT | Physical::DOUBLE, Is::NONE)
                | (Physical::INT32, Is::NONE | Is::INT_8 | Is::INT_16 | Is::INT_32 | Is::DATE)
                | (Physical::INT32, Is::DECIMAL)
                | (Physical::INT64, Is::NONE | Is::INT_64 | Is::DECIMAL)
                | (Physical::INT64, Is::TIME_MICROS | Is::TIMESTAMP_MICROS)
                | (Physical::BYTE_ARRAY, Is::NONE | Is::UTF8)
                | (Physical::FIXED_LEN_BYTE_ARRAY, Is::NONE | Is::DECIMAL)
        );
    }
    let are_portable = |group: &Node| group.get_fields().iter().all(|it| is_portable(it, has_ids));
    let repeats = |name: &str, parts: &[&str]| {
        matches!(node.get_fields(), [group] if group.is_group()
            && is_repeated(group)
            && group.name() == name
            && group.get_fields().iter().map(|part| part.name()).eq(parts.iter().copied())
            && are_portable(group))
    };
    match info.converted_type() {
        Is::NONE => are_portable(node),
        Is::LIST => repeats("list", &["element"]),
        Is::MAP => repeats("key_value", &["key", "value"]),
        _ => false,
    }
}

/// Arrow's note in a footer may give a type that Parquet's schema does not show, and some engines
/// go by it.
fn has_odd_note(kind: &DataType) -> bool {
    match kind {
        DataType::Timestamp(_, Some(zone)) => !matches!(&**zone, "UTC" | "+00:00"),
        DataType::Struct(fields) => fields.iter().any(|field| has_odd_note(field.data_type())),
        DataType::Map(entries, _) => has_odd_note(entries.data_type()),
        DataType::Dictionary(_, values) => has_odd_note(values),
        _ => item_of(kind).is_some_and(|item| has_odd_note(item.data_type())),
    }
}

/// What `read` gives, as one file in the form that this shape's writer stores. Only names that are
/// alike are others, as engines go by ids.
pub async fn portable_copy(
    shape: &Shape,
    location: Location,
    read: impl FnOnce(Reader) -> Batches,
) -> Result<Bytes> {
    let shape = &Shape::new(named_apart(shape.definition()).into());
    let encoder = Encoder::new(shape.clone(), WriteOptions::of(shape.definition())?)?;
    let encoder = std::sync::Arc::new(encoder);
    let mut batches = read(Reader::new(shape, &shape.names(), None)?.one_of(usize::MAX));
    let (mut groups, mut waiting, mut bytes) = (Vec::new(), Vec::new(), 0);
    loop {
        let batch = batches.try_next().await?;
        let is_last = batch.is_none();
        bytes += batch.as_ref().map_or(0, weight);
        waiting.extend(batch);
        if bytes >= GROUP_BYTES || is_last && !waiting.is_empty() {
            let (encoder, rows) = (encoder.clone(), std::mem::take(&mut waiting));
            groups.push(
                compute(std::mem::take(&mut bytes), move || encoder.encode(rows, false)).await?,
            );
        }
        if is_last {
            let assemble = move || encoder.assemble(groups, Vec::new(), location);
            return Ok(compute(u64::MAX, assemble).await?.0);
        }
    }
}
