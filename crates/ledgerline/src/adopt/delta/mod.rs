//! A Delta table, as <https://github.com/delta-io/delta/blob/master/PROTOCOL.md> specifies it.

mod log;
mod schema;

use futures::TryStreamExt;
use ledgerline_data::adopted::{Outline, parse_value};
use ledgerline_format::{Bounds, ColumnBounds, Field, IdSet, Matching, Transform, Type, Value};
use serde_json::Value as Json;

use self::log::{Add, Protocol, Snapshot, Vector};
use self::schema::Schema;
use super::inventory::{
    Entry, FILES_AT_ONCE, Inventory, Store, can_partition, malformed, refuse, unreadable,
};
use super::vector;
use crate::Result;

/// A type that needs a feature is refused by its own name, and only if a column has it.
const READER_FEATURES: [&str; 11] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantShredding-preview",
    "variantType",
    "variantType-preview",
];
/// Writers cut a text's maximum at this many characters, and some do not raise it.
const CUT_TEXT: usize = 32;
/// A decimal in JSON may have passed through a float.
const EXACT_DIGITS: u8 = 15;

/// None if the folder has no Delta log.
pub async fn read(store: Store<'_>, root: &str) -> Result<Option<Inventory>> {
    let Some(Snapshot { version, protocol, metadata, files }) = log::replay(store, root).await?
    else {
        return Ok(None);
    };
    check(&protocol)?;
    let mode = metadata.setting("delta.columnMapping.mode").unwrap_or("none").to_ascii_lowercase();
    let schema = Schema::parse(root, &metadata.schema_string, mode != "none")?;
    let column = |name: &String| {
        let field = schema.fields.iter().find(|field| field.name.eq_ignore_ascii_case(name));
        field.ok_or_else(|| malformed(root, format!("its partition {name:?} is no column")))
    };
    let partitions = metadata.partition_columns.iter().map(column).collect::<Result<Vec<_>>>()?;
    if let Some(field) = partitions.iter().find(|field| field.kind == Type::Binary) {
        return Err(refuse(format!("the binary partition {:?}", field.name)));
    }
    let entries =
        files.iter().map(|(uri, add)| entry(store, root, (uri, add), &schema, &partitions));
    let entries = store.each(FILES_AT_ONCE, Vec::from_iter(entries));
    let mut files: Vec<Entry> = entries.try_collect().await?;
    files.retain(|entry| entry.file.rows > 0);

    let constants = Vec::from_iter(partitions.iter().map(|field| field.id));
    let partitions = partitions.iter().filter(|field| can_partition(field));
    let partitions = partitions.map(|field| (field.id, Transform::Identity)).collect();
    let settings =
        metadata.configuration.keys().filter(|key| key.starts_with("delta.constraints."));
    let rules = settings.cloned().chain(schema.rules);
    Ok(Some(Inventory {
        format: "delta",
        root: root.to_owned(),
        source: metadata.id.clone(),
        version: Some(version.cast_signed()),
        fields: schema.fields,
        matching: if mode == "id" { Matching::Id } else { Matching::AnyCase },
        names: schema.names.into_iter().filter(|(id, _)| !constants.contains(id)).collect(),
        constants,
        partitions,
        key: Vec::new(),
        files,
        known_columns: Vec::new(),
        warnings: rules.map(|rule| format!("writes here do not keep to {rule}")).collect(),
    }))
}

fn check(protocol: &Protocol) -> Result<()> {
    if protocol.min_reader_version > 3 {
        return Err(refuse(format!("Delta's reader version {}", protocol.min_reader_version)));
    }
    let mut readers = protocol.reader_features.iter().flatten();
    let unknown = readers.find(|feature| !READER_FEATURES.contains(&feature.as_str()));
    // Such a table's last commits may be known only to its coordinator.
    let coordinated =
        protocol.writer_features.iter().flatten().find(|it| it.starts_with("coordinatedCommits"));
    unknown
        .or(coordinated)
        .map_or(Ok(()), |feature| Err(refuse(format!("Delta's feature {feature}"))))
}

async fn entry(
    store: Store<'_>,
    root: &str,
    (uri, add): (&str, &Add),
    schema: &Schema,
    partitions: &[&Field],
) -> Result<Entry> {
    let parsed = add.stats.as_deref().and_then(|text| serde_json::from_str(text).ok());
    let stats: &Json = parsed.as_ref().unwrap_or(&add.stats_parsed);
    let rows = match stats["numRecords"].as_u64() {
        Some(rows) => rows,
        None => Outline::read(store.source(uri)?, add.size).await.map_err(unreadable)?.rows(),
    };
    let bounds =
        schema.fields.iter().filter_map(|field| bounds(stats, rows, field, schema.name(field)));
    let mut entry = Entry::new(uri.to_owned(), add.size, rows, Bounds(bounds.collect()));
    for field in partitions {
        let mut values = add.partition_values.iter();
        let text = values.find(|(name, _)| name.eq_ignore_ascii_case(schema.name(field)));
        let text = text.and_then(|(_, text)| text.as_deref()).filter(|text| !text.is_empty());
        let bad = |text| malformed(uri, format!("{text:?} is no value of {:?}", field.name));
        let value =
            text.map(|text| parse_value(text, &field.kind).ok_or_else(|| bad(text))).transpose()?;
        entry
            .partitions
            .extend(can_partition(field).then(|| (entry.partitions.len(), value.clone())));
        entry.set_constant(field, value)?;
    }
    if let Some(vector) = &add.deletion_vector {
        entry.deleted = Box::pin(deleted(store, root, uri, vector)).await?;
    }
    Ok(entry)
}

/// What a file's statistics prove of a column. They do not count NaNs, so floats get no ends.
fn bounds(stats: &Json, rows: u64, field: &Field, name: &str) -> Option<ColumnBounds> {
    let nulls = stats["nullCount"][name].as_u64()?;
    let end = |of: &str, up: i64| match (&stats[of][name], &field.kind) {
        (Json::String(text), Type::String) if up > 0 && text.chars().count() >= CUT_TEXT => {
            let prefix = String::from_iter(text.chars().take(CUT_TEXT - 2));
            let raised =
                text.chars().nth(CUT_TEXT - 2).and_then(|last| (last..=char::MAX).nth(1))?;
            Some(Value::Bytes(format!("{prefix}{raised}").into()))
        }
        (Json::String(text), Type::String) => Some(Value::Bytes(text.clone().into())),
        (Json::String(text), Type::Date) => parse_value(text, &field.kind),
        // They are cut to milliseconds.
        (Json::String(text), Type::Timestamp { .. }) => match parse_value(text, &field.kind)? {
            Value::Int(micros) => Some(Value::Int(micros.checked_add(up * 999)?)),
            _ => None,
        },
        (Json::Number(number), Type::Decimal { precision: ..=EXACT_DIGITS, scale }) => {
            Some(Value::Int((number.as_f64()? * 10_f64.powi((*scale).into())).round() as i64))
        }
        (Json::Number(number), Type::Int8 | Type::Int16 | Type::Int32 | Type::Int64) => {
            number.as_i64().map(Value::Int)
        }
        _ => None,
    };
    let (min, max) = (end("minValues", -1), end("maxValues", 1));
    Some(ColumnBounds { column: field.id, min, max, nulls: nulls > 0, values: nulls < rows })
}

async fn deleted(store: Store<'_>, root: &str, file: &str, vector: &Vector) -> Result<IdSet> {
    let damaged = || malformed(file, "its deletion vector is damaged");
    let text = vector.path_or_inline_dv.as_str();
    let positions = if vector.storage_type == "i" {
        vector::decode_bare(&z85::decode(text).map_err(|_| damaged())?)
    } else {
        let uri = match vector.storage_type.as_str() {
            "p" => log::resolve(root, text)?,
            "u" => format!("{root}{}", vector_path(text).ok_or_else(damaged)?),
            other => return Err(refuse(format!("a deletion vector of the type {other:?}"))),
        };
        let start = u64::from(vector.offset.unwrap_or(1));
        vector::decode(
            &store.get(&uri, Some(start..start + u64::from(vector.size_in_bytes) + 8)).await?,
        )
    };
    positions.filter(|positions| positions.len() == vector.cardinality).ok_or_else(damaged)
}

/// From a folder's name, which may be empty, and then a UUID in 20 characters of Z85.
fn vector_path(text: &str) -> Option<String> {
    let (folder, id) = text.split_at_checked(text.len().checked_sub(20)?)?;
    let mut id = format!("{:032x}", u128::from_be_bytes(z85::decode(id).ok()?.try_into().ok()?));
    [20, 16, 12, 8].into_iter().for_each(|at| id.insert(at, '-'));
    let slash = if folder.is_empty() { "" } else { "/" };
    Some(format!("{folder}{slash}deletion_vector_{id}.bin"))
}
