//! Iceberg's schemas and name mappings. No I/O.

use itertools::Itertools;
use ledgerline::Result;
use ledgerline_data::evolve::all_fields;
use ledgerline_format::adoption::StoredField;
use ledgerline_format::{ColumnId, Field, TimeUnit, Type};
use serde_json::Value as Json;

use crate::inventory::{decimal, refuse};

pub fn items(json: &Json) -> impl Iterator<Item = &Json> + Clone {
    json.as_array().into_iter().flatten()
}

pub fn id(json: &Json) -> Option<ColumnId> {
    json.as_i64()?.try_into().ok().filter(|id| *id > 0)
}

/// A table's columns, and those that identify a row.
pub fn current(metadata: &Json) -> Result<(Vec<Field>, Vec<ColumnId>)> {
    let schema =
        items(&metadata["schemas"]).find(|it| it["schema-id"] == metadata["current-schema-id"]);
    let schema = schema.unwrap_or(&metadata["schema"]);
    Ok((members(schema)?, items(&schema["identifier-field-ids"]).filter_map(id).collect()))
}

/// Each field's id, and the names that it has in the files that have no ids.
pub fn stored(metadata: &Json, fields: &[Field]) -> serde_json::Result<Vec<StoredField>> {
    let text = metadata["properties"]["schema.name-mapping.default"].as_str().unwrap_or("[]");
    let (mapping, mut names): (Json, _) = (serde_json::from_str(text)?, Vec::new());
    let mut rest = Vec::from_iter(items(&mapping));
    while let Some(entry) = rest.pop() {
        let name = |name: &Json| Some((id(&entry["field-id"])?, name.as_str()?.to_owned()));
        names.extend(items(&entry["names"]).filter_map(name));
        rest.extend(items(&entry["fields"]));
    }
    let mut names = names.into_iter().into_group_map();
    let stored = |Field { id, .. }| StoredField {
        column: id,
        id: Some(id),
        names: names.remove(&id).unwrap_or_default(),
    };
    Ok(all_fields(fields).into_iter().map(stored).collect())
}

fn members(json: &Json) -> Result<Vec<Field>> {
    let member = |json: &Json| {
        let name = json["name"].as_str().unwrap_or_default();
        if !json["initial-default"].is_null() {
            return Err(refuse(format!("the initial-default of {name:?}")));
        }
        field(name, &json["id"], &json["type"], json["required"] == true)
    };
    items(&json["fields"]).map(member).collect()
}

fn field(name: &str, number: &Json, kind: &Json, required: bool) -> Result<Field> {
    let part = |name: &str| {
        let required = name == "key" || kind[format!("{name}-required")] == true;
        field(name, &kind[format!("{name}-id")], &kind[name], required).map(Box::new)
    };
    let uuid = kind == "uuid";
    let kind = match kind["type"].as_str() {
        Some("struct") => Type::Struct(members(kind)?),
        Some("list") => Type::List(part("element")?),
        Some("map") => Type::Map { key: part("key")?, value: part("value")? },
        _ => (kind.as_str().and_then(primitive))
            .ok_or_else(|| refuse(format!("the type {kind} of {name:?}")))?,
    };
    let id = id(number).ok_or_else(|| refuse(format!("the id {number} of {name:?}")))?;
    Ok(Field { id, name: name.to_owned(), kind, nullable: !required, uuid })
}

fn primitive(name: &str) -> Option<Type> {
    let zone = name.starts_with("timestamptz").then(|| "UTC".to_owned());
    Some(match name {
        "boolean" => Type::Boolean,
        "int" => Type::Int32,
        "long" => Type::Int64,
        "float" => Type::Float32,
        "double" => Type::Float64,
        "string" => Type::String,
        "binary" => Type::Binary,
        "uuid" => Type::FixedBinary(16),
        "date" => Type::Date,
        "time" => Type::Time(TimeUnit::Microsecond),
        "timestamp" | "timestamptz" => Type::Timestamp { unit: TimeUnit::Microsecond, zone },
        "timestamp_ns" | "timestamptz_ns" => Type::Timestamp { unit: TimeUnit::Nanosecond, zone },
        _ if let Some(length) = name.strip_prefix("fixed[") => {
            Type::FixedBinary(length.strip_suffix(']')?.parse().ok().filter(|length| *length > 0)?)
        }
        _ => return decimal(name),
    })
}
