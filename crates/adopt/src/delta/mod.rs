//! A Delta table, as <https://github.com/delta-io/delta/blob/master/PROTOCOL.md> specifies it.

mod log;
mod schema;
mod settings;

use futures::TryStreamExt;
use ledgerline::Result;
use ledgerline_data::adopted::parse_value;
use ledgerline_data::foreign::are_alike;
use ledgerline_format::adoption::StoredField;
use ledgerline_format::{Field, IdSet, Transform, Type};

use self::log::{Add, Metadata, Protocol, Snapshot, Vector};
use self::schema::Schema;
use crate::inventory::{Entry, Format, Inventory, malformed, refuse};
use crate::store::{FILES_AT_ONCE, Store, each};
use crate::vector;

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

/// None if the folder has no Delta log.
pub async fn read(store: Store<'_>, root: &str) -> Result<Option<Inventory>> {
    let Some(Snapshot { version, protocol, metadata, files }) = log::replay(store, root).await?
    else {
        return Ok(None);
    };
    check(&protocol)?;
    let mode = mapping_mode(&protocol, &metadata)?;
    let text =
        metadata.schema_string.as_ref().ok_or_else(|| malformed(root, "it has no schema"))?;
    let schema = Schema::parse(root, text, mode != "none")?;
    let mut settings = settings::read(&protocol, &metadata);
    settings.rules.extend(schema.rules.iter().cloned());
    let column = |name: &String| {
        let field = schema.fields.iter().find(|field| are_alike(&field.name, name));
        field.ok_or_else(|| malformed(root, format!("its partition {name:?} is no column")))
    };
    let partitions = metadata.partition_columns.iter().map(column).collect::<Result<Vec<_>>>()?;
    if let Some(field) = partitions.iter().find(|field| field.kind == Type::Binary) {
        return Err(refuse(format!("the binary partition {:?}", field.name)));
    }
    let entries =
        files.iter().map(|(uri, add)| entry(store, root, (uri, add), &schema, &partitions));
    let files = each(FILES_AT_ONCE, Vec::from_iter(entries)).try_collect().await?;

    let overwrite_mode = metadata.configuration.iter().filter_map(|(name, value)| {
        let name = name.trim_start_matches("option.");
        name.eq_ignore_ascii_case("partitionOverwriteMode").then_some((name.into(), value.clone()?))
    });
    let zoned =
        partitions.iter().filter(|it| matches!(it.kind, Type::Timestamp { zone: Some(_), .. }));
    let zoned = zoned
        .map(|it| format!("values of the partition {:?} that name no zone count as UTC", it.name));
    let stored = |(column, name): &(_, String)| {
        let id = Some(*column).filter(|_| mode == "id");
        StoredField { column: *column, id, names: vec![name.clone()] }
    };
    Ok(Some(Inventory {
        format: Format::Delta,
        root: root.to_owned(),
        source: metadata.id.clone(),
        version: Some(version.into()),
        order: Some((version.cast_signed(), 0)),
        stored: schema.names.iter().map(stored).collect(),
        partitions: partitions.iter().map(|field| (field.id, Transform::Identity)).collect(),
        settings,
        notes: overwrite_mode.collect(),
        warnings: schema.untyped.warning().into_iter().chain(zoned).collect(),
        fields: schema.fields.clone(),
        defaulted: schema.defaulted.clone(),
        files,
        ..Inventory::default()
    }))
}

/// Readers disagree on a table that has the setting and not the protocol for it.
fn mapping_mode(protocol: &Protocol, metadata: &Metadata) -> Result<String> {
    let mode = metadata.setting("delta.columnMapping.mode").unwrap_or("none").to_ascii_lowercase();
    let is_supported = protocol.min_reader_version == 2
        || protocol.reader_features.iter().flatten().any(|feature| feature == "columnMapping");
    match mode.as_str() {
        "none" => Ok(mode),
        "name" | "id" if is_supported => Ok(mode),
        _ => Err(refuse(format!("the column mapping {mode:?} under this table's protocol"))),
    }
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
    let mut entry = Entry { uri: uri.to_owned(), bytes: add.size, ..Entry::default() };
    let is_stray = |name: &&String| !partitions.iter().any(|it| are_alike(name, schema.name(it)));
    for field in partitions {
        let mut values = add.partition_values.iter();
        let text = values.find(|(name, _)| are_alike(name, schema.name(field)));
        // A null may be left out. A value under another name may be this partition's.
        if let (None, Some(stray)) = (text, add.partition_values.keys().find(is_stray)) {
            let name = &field.name;
            return Err(malformed(uri, format!("it has a value for {stray:?}, and not {name:?}")));
        }
        let text = text.and_then(|(_, text)| text.as_deref()).filter(|text| !text.is_empty());
        let bad = |text| malformed(uri, format!("{text:?} is no value of {:?}", field.name));
        let value =
            text.map(|text| parse_value(text, &field.kind).ok_or_else(|| bad(text))).transpose()?;
        entry.partitions.push(((field.id, Transform::Identity), value));
    }
    if let Some(vector) = &add.deletion_vector {
        entry.deleted = Box::pin(deleted(store, root, uri, vector)).await?;
    }
    Ok(entry)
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
