//! A folder of Parquet files, in subfolders such as `day=2027-01-01`.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field as ArrowField, Fields};
use itertools::Itertools;
use ledgerline::{Definition, Error, Result, sources};
use ledgerline_data::adopted::{Outline, parse_value};
use ledgerline_data::extension::json_as_text;
use ledgerline_data::{arrow_type, evolve, leaf_type, merge};
use ledgerline_format::adoption::StoredField;
use ledgerline_format::{ColumnBounds, Field, Transform, Type, Value};
use percent_encoding::percent_decode_str;

use crate::AdoptOptions;
use crate::inventory::{Entry, Format, Inventory, malformed, refuse, unreadable};
use crate::store::Store;

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// A column and its value, as a folder's name gives them.
type Level = (String, Option<String>);

/// Its fields are only the table's, the first file's and the partitions. [`grown`] adds the others.
pub async fn read(
    store: Store<'_>,
    place: &str,
    options: &AdoptOptions,
    earlier: Option<&Definition>,
) -> Result<Inventory> {
    let folder = sources::files_under(store.0, place, options.trust_listing).await?;
    let entry = |it: sources::Found| Entry { uri: it.uri, bytes: it.bytes, ..Entry::default() };
    let mut files = Vec::from_iter(folder.files.into_iter().map(entry));
    let mut columns = earlier.cloned().unwrap_or_default();
    if let Some(first) = files.first() {
        merge(&mut columns, &typed_fields(&store.outline(&first.uri, first.bytes).await?))?;
    }
    let partitions =
        add_partitions(&folder.uri, &mut files, &mut columns, &options.partition_types)?;
    let is_telling =
        |path: &&String| !path.rsplit('/').next().is_some_and(|it| it.starts_with(['_', '.']));
    let warning = |path| format!("hidden, empty and text files were left out, such as {path}");
    Ok(Inventory {
        format: Format::Hive,
        source: folder.uri.clone(),
        root: folder.uri,
        stored: by_name(&columns.fields),
        fields: columns.fields,
        partitions: partitions.iter().map(|field| (field.id, Transform::Identity)).collect(),
        files,
        warnings: Vec::from_iter(folder.left_out.iter().find(is_telling).map(warning)),
        ..Inventory::default()
    })
}

/// What an import checks of a file, as far as no table's metadata vouches for it.
pub async fn check(uri: &str, outline: &Outline) -> Result<()> {
    sources::refuse_iceberg(uri, outline.schema())?;
    if let Some(index) = ledgerline_data::RangeIndex::of(outline.schema()) {
        return Err(index.lost_from_file(uri));
    }
    match outline.would_be_rounded().await.map_err(unreadable)? {
        true => {
            Err(refuse(format!("the 96-bit times of {uri}, which would lose their nanoseconds")))
        }
        false => Ok(()),
    }
}

/// The same revision, with any fields that only this file has, and wide enough for its values.
pub fn grown(definition: &Definition, outline: &Outline) -> Result<Definition> {
    evolve::revise(definition, |next| {
        next.revision = definition.revision;
        merge(next, &typed_fields(outline))?;
        next.added_at.retain(|(_, revision)| *revision > 0);
        let fields = by_name(&next.fields);
        next.adoption.iter_mut().for_each(|it| Arc::make_mut(it).fields.clone_from(&fields));
        Ok(())
    })
}

/// Whether a row group's statistics prove that it holds another value. Readers of such a folder
/// disagree on which counts.
pub fn contradicts(group: &ColumnBounds, value: &Option<Value>) -> bool {
    match (value, &group.min, &group.max) {
        (None, min, _) => min.is_some(),
        // The ends of a text may have been cut.
        (Some(value @ Value::Bytes(bytes)), Some(min), Some(max)) if bytes.len() >= 16 => {
            value < min || value > max
        }
        (Some(value), Some(min), Some(max)) => {
            value < min || value > max || min < max && !matches!(value, Value::Float(0.0))
        }
        (Some(_), ..) => !group.values,
    }
}

/// A column of only nulls may have any type in other files.
fn typed_fields(outline: &Outline) -> Fields {
    let schema = json_as_text(outline.schema());
    schema.fields().iter().filter(|field| !field.data_type().is_null()).cloned().collect()
}

fn by_name(fields: &[Field]) -> Vec<StoredField> {
    let stored = |field: Field| StoredField { column: field.id, id: None, names: vec![field.name] };
    evolve::all_fields(fields).into_iter().map(stored).sorted_by_key(|it| it.column).collect()
}

/// Adds the columns that folders give values to, and gives each file its values. Returns those columns.
fn add_partitions(
    root: &str,
    files: &mut [Entry],
    columns: &mut Definition,
    types: &Fields,
) -> Result<Vec<Field>> {
    let paths: Vec<_> = files.iter().map(|entry| levels(root, &entry.uri)).try_collect()?;
    let names = |path: &[Level]| Vec::from_iter(path.iter().map(|(name, _)| name.clone()));
    let first = paths.first().map(|path| names(path)).unwrap_or_default();
    if let Some(at) = paths.iter().position(|path| names(path) != first) {
        let (one, other) = (&files[0].uri, &files[at].uri);
        return Err(refuse(format!("folders with different partitions, as of {one} and {other}")));
    }
    if let Some(name) = types.iter().map(|it| it.name()).find(|name| !first.contains(name)) {
        return Err(Error::InvalidInput(format!(
            "there is no partition {name:?} to give a type to"
        )));
    }
    let mut fields = Vec::new();
    for (level, name) in first.iter().enumerate() {
        let texts = || paths.iter().map(|path| path[level].1.as_deref());
        // Hive writes the names of its folders in lower case.
        let find = |within: &Definition| {
            let alike = within.fields.iter().filter(|it| it.name.eq_ignore_ascii_case(name));
            alike.min_by_key(|field| field.name != *name).cloned()
        };
        let given = types.find(name).map(|(_, it)| it.data_type());
        if find(columns).is_none() {
            let kind = given.cloned().unwrap_or_else(|| guess(texts().flatten()));
            merge(columns, &vec![ArrowField::new(name, kind, true)].into())?;
        }
        let field = find(columns).filter(|field| !fields.contains(field));
        let field =
            field.ok_or_else(|| refuse(format!("the partition {name:?} twice in one path")))?;
        if given.is_some_and(|given| leaf_type(given).as_ref() != Some(&field.kind)) {
            let kind = arrow_type(&field.kind);
            return Err(Error::InvalidInput(format!("the partition {name:?} is {kind} already")));
        }
        for (entry, text) in files.iter_mut().zip(texts()) {
            let value = text.map(|text| value_of(text, &field, &entry.uri)).transpose()?;
            entry.partitions.push(((field.id, Transform::Identity), value));
        }
        fields.push(field);
    }
    Ok(fields)
}

/// The partitions in a file's path: those under the root, and those with which the root ends.
fn levels(root: &str, uri: &str) -> Result<Vec<Level>> {
    let is_transactional = |name: &str| {
        let rest = ["base_", "delta_", "delete_delta_"].iter().find_map(|it| name.strip_prefix(it));
        rest.is_some_and(|rest| rest.bytes().take_while(u8::is_ascii_digit).count() >= 7)
    };
    if uri[root.len()..].rsplit('/').skip(1).any(is_transactional) {
        return Err(refuse(format!("the files of a transactional Hive table, such as {uri}")));
    }
    let decoded = |text| {
        let text = percent_decode_str(text).decode_utf8().map_err(|error| malformed(uri, error));
        text.map(String::from)
    };
    let level = |(name, value)| Ok((decoded(name)?, Some(decoded(value)?).filter(|it| it != NULL)));
    sources::partitions(root, uri, |_| false).into_iter().rev().map(level).collect()
}

fn value_of(text: &str, field: &Field, uri: &str) -> Result<Value> {
    parse_value(text, &field.kind).ok_or_else(|| {
        let (name, kind) = (&field.name, arrow_type(&field.kind));
        malformed(uri, format!("{text:?} is no {kind}: give the partition {name:?} another type"))
    })
}

/// A number or a date only if every value would be spelt the same again, so `007` stays text.
fn guess<'a>(texts: impl Iterator<Item = &'a str> + Clone) -> DataType {
    let is_number = |text: &str| text.parse::<i64>().is_ok_and(|it| it.to_string() == text);
    let is_date = |text: &str| {
        text.split('-').map(str::len).eq([4, 2, 2]) && parse_value(text, &Type::Date).is_some()
    };
    match texts.clone().next() {
        Some(_) if texts.clone().all(is_number) => DataType::Int64,
        Some(_) if texts.dedup().all(is_date) => DataType::Date32,
        _ => DataType::Utf8,
    }
}
