//! A folder of Parquet files, in subfolders such as `day=2027-01-01`. Every footer is read.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field as ArrowField};
use futures::TryStreamExt;
use ledgerline_data::adopted::{Outline, parse_value};
use ledgerline_data::{Shape, arrow_type, evolve};
use ledgerline_format::{ColumnId, Field, Matching, Transform, Type, Value};
use percent_encoding::percent_decode_str;
use tokio_util::task::AbortOnDropHandle;

use super::inventory::{
    Entry, FILES_AT_ONCE, Inventory, Store, can_partition, malformed, refuse, unreadable,
};
use crate::import::{find, partitions};
use crate::{Definition, Result, invalid};

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// A column and its value, as a folder's name gives them.
type Partition = (String, Option<String>);

pub async fn read(
    store: Store<'_>,
    place: &str,
    types: &BTreeMap<String, DataType>,
    earlier: Option<&Definition>,
) -> Result<Inventory> {
    let folder = find(store.lake, place).await?;
    let reads = folder.files.iter().map(async |found| {
        // One core cannot keep up with so many requests.
        let read = tokio::spawn(Outline::read(store.source(&found.uri)?, found.bytes));
        let outline =
            AbortOnDropHandle::new(read).await.map_err(|error| malformed(&found.uri, error))?;
        Ok((found, outline.map_err(unreadable)?))
    });
    let mut outlines = store.each(FILES_AT_ONCE, Vec::from_iter(reads));
    let (mut columns, mut files, mut known) = (Definition::default(), Vec::new(), HashMap::new());
    let mut shape = Shape::new(Arc::new(columns.clone()));
    while let Some((found, outline)) = outlines.try_next().await? {
        found.refuse_iceberg(outline.schema())?;
        if !known.contains_key(outline.fields()) {
            let typed = outline.fields().iter().filter(|field| !field.data_type().is_null());
            evolve::merge(&mut columns, &Vec::from_iter(typed.cloned()))?;
            shape = Shape::new(Arc::new(columns.clone()));
        }
        if outline.rows() > 0 {
            known.entry(outline.fields().clone()).or_insert(files.len());
            let bounds = outline.bounds(&shape)?;
            files.push(Entry::new(found.uri.clone(), found.bytes, outline.rows(), bounds));
        }
    }
    let constants = add_partitions(&folder.uri, &mut files, &mut columns, types, earlier)?;
    let partitioned = constants.iter().filter(|field| can_partition(field));
    let partitions = Vec::from_iter(partitioned.map(|field| (-field.id, Transform::Identity)));
    let mut names = Vec::new();
    columns.fields.iter_mut().for_each(|field| loosen(field, &mut names));
    let constants = Vec::from_iter(constants.iter().map(|field| -field.id));
    names.retain(|(id, _)| !constants.contains(id));
    files.iter_mut().flat_map(|entry| &mut entry.file.bounds.0).for_each(|it| it.column *= -1);
    let left_out =
        folder.left_out.iter().find(|path| !path.starts_with(['_', '.']) || path.contains('/'));
    Ok(Inventory {
        format: "hive",
        source: folder.uri.clone(),
        root: folder.uri.clone(),
        version: None,
        fields: columns.fields,
        matching: Matching::Name,
        names,
        constants,
        partitions,
        key: Vec::new(),
        files,
        known_columns: known.into_iter().map(|(fields, index)| (index, fields)).collect(),
        warnings: Vec::from_iter(
            left_out
                .map(|path| format!("hidden, empty and text files were left out, such as {path}")),
        ),
    })
}

/// Makes a field nullable, since another file may lack it, and its id one that is only for now.
fn loosen(field: &mut Field, names: &mut Vec<(ColumnId, String)>) {
    (field.id, field.nullable) = (-field.id, true);
    names.push((field.id, field.name.clone()));
    match &mut field.kind {
        Type::Struct(members) => members.iter_mut().for_each(|member| loosen(member, names)),
        Type::List(item) | Type::FixedList(item, _) => loosen(item, names),
        Type::Map { key, value } => {
            loosen(key, names);
            loosen(value, names);
            key.nullable = false;
        }
        _ => {}
    }
}

/// Adds the columns that folders give values to, and gives each file its values. Returns those columns.
fn add_partitions(
    root: &str,
    files: &mut [Entry],
    columns: &mut Definition,
    types: &BTreeMap<String, DataType>,
    earlier: Option<&Definition>,
) -> Result<Vec<Field>> {
    let paths = files.iter().map(|entry| partitions_of(root, entry.uri()));
    let paths = paths.collect::<Result<Vec<_>>>()?;
    let names = |path: &[Partition]| Vec::from_iter(path.iter().map(|(name, _)| name.clone()));
    let first = paths.first().map(|path| names(path)).unwrap_or_default();
    if let Some(at) = paths.iter().position(|path| names(path) != first) {
        let (one, other) = (files[0].uri(), files[at].uri());
        return Err(refuse(format!("folders with different partitions, as of {one} and {other}")));
    }
    if let Some(name) = types.keys().find(|name| !first.contains(name)) {
        return Err(invalid(format!("there is no partition {name:?} to give a type to")));
    }
    let mut fields = Vec::new();
    for (level, name) in first.iter().enumerate() {
        let texts = || paths.iter().map(|path| path[level].1.as_deref());
        // Hive writes the names of its folders in lower case.
        let find = |within: &Definition| {
            within.fields.iter().find(|field| field.name.eq_ignore_ascii_case(name)).cloned()
        };
        if find(columns).is_none() {
            let kind = types.get(name).cloned().or_else(|| Some(arrow_type(&find(earlier?)?.kind)));
            let kind = kind.unwrap_or_else(|| guess(texts().flatten()));
            evolve::merge(columns, &[Arc::new(ArrowField::new(name, kind, true))])?;
        }
        let field = find(columns).filter(|field| !fields.contains(field));
        let field =
            field.ok_or_else(|| refuse(format!("the partition {name:?} twice in one path")))?;
        let index = fields.iter().filter(|field| can_partition(field)).count();
        for (entry, text) in files.iter_mut().zip(texts()) {
            let value = text.map(|text| value_of(text, &field, entry.uri())).transpose()?;
            entry.partitions.extend(can_partition(&field).then(|| (index, value.clone())));
            entry.set_constant(&field, value)?;
        }
        fields.push(field);
    }
    Ok(fields)
}

fn partitions_of(root: &str, uri: &str) -> Result<Vec<Partition>> {
    let decoded = |text| {
        let text = percent_decode_str(text).decode_utf8().map_err(|error| malformed(uri, error));
        text.map(String::from)
    };
    let partition =
        |(name, value)| Ok((decoded(name)?, Some(decoded(value)?).filter(|it| it != NULL)));
    partitions(root, uri, |_| false).into_iter().rev().map(partition).collect()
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
        Some(_) if texts.clone().all(is_date) => DataType::Date32,
        _ => DataType::Utf8,
    }
}
