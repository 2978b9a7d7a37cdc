//! Iceberg's schemas and name mappings. No I/O.

use itertools::Itertools;
use ledgerline::Result;
use ledgerline_data::evolve::all_fields;
use ledgerline_format::adoption::StoredField;
use ledgerline_format::{ColumnId, Field, TimeUnit, Type};
use serde::Deserialize;
use serde_json::Value as Json;

use crate::inventory::{Untyped, decimal, refuse};

/// A schema, or the type of a field within one.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Struct {
    pub schema_id: Option<i64>,
    pub identifier_field_ids: Option<Vec<ColumnId>>,
    fields: Vec<Member>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Member {
    id: ColumnId,
    name: String,
    required: bool,
    #[serde(rename = "type")]
    kind: Json,
    initial_default: Option<Json>,
    write_default: Option<Json>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", rename_all_fields = "kebab-case")]
enum Nested {
    Struct(Struct),
    List { element_id: ColumnId, element: Json, element_required: bool },
    Map { key_id: ColumnId, key: Json, value_id: ColumnId, value: Json, value_required: bool },
}

/// An entry of a name mapping.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Mapped {
    field_id: Option<ColumnId>,
    names: Option<Vec<String>>,
    fields: Option<Vec<Mapped>>,
}

/// What a schema says besides its fields.
#[derive(Default)]
pub struct Remarks {
    /// The defaults that writers are to fill in.
    pub rules: Vec<(String, String)>,
    pub untyped: Untyped,
}

impl Struct {
    pub fn fields(&self, remarks: &mut Remarks) -> Result<Vec<Field>> {
        let mut fields = Vec::new();
        for Member { id, name, required, kind, initial_default, write_default } in &self.fields {
            if initial_default.is_some() {
                return Err(refuse(format!("the initial-default of {name:?}")));
            }
            let rule = |default: &Json| (format!("write-default.{name}"), default.to_string());
            remarks.rules.extend(write_default.as_ref().map(rule));
            match kind.as_str() {
                Some("unknown") => remarks.untyped.0.push(name.clone()),
                _ => fields.push(field(name, *id, kind, *required, remarks)?),
            }
        }
        Ok(fields)
    }
}

/// Each field's id, and the names that it has in the files that have no ids.
pub fn stored(mut mapping: Vec<Mapped>, fields: &[Field]) -> Vec<StoredField> {
    let mut all = Vec::new();
    while let Some(Mapped { field_id, names, fields }) = mapping.pop() {
        all.extend(names.into_iter().flatten().filter_map(|name| Some((field_id?, name))));
        mapping.extend(fields.into_iter().flatten());
    }
    let mut names = all.into_iter().into_group_map();
    let stored = |Field { id, .. }| StoredField {
        column: id,
        id: Some(id),
        names: names.remove(&id).unwrap_or_default(),
    };
    all_fields(fields).into_iter().map(stored).collect()
}

fn field(
    name: &str,
    id: ColumnId,
    json: &Json,
    required: bool,
    remarks: &mut Remarks,
) -> Result<Field> {
    if id <= 0 {
        return Err(refuse(format!("the id {id} of {name:?}")));
    }
    let unknown = || refuse(format!("the type {json} of {name:?}"));
    let kind = match json.as_str() {
        Some(name) => primitive(name).ok_or_else(unknown)?,
        None => match Nested::deserialize(json).map_err(|_| unknown())? {
            Nested::Struct(members) => Type::Struct(members.fields(remarks)?),
            Nested::List { element_id, element, element_required } => Type::List(
                field("element", element_id, &element, element_required, remarks)?.into(),
            ),
            Nested::Map { key_id, key, value_id, value, value_required } => Type::Map {
                key: field("key", key_id, &key, true, remarks)?.into(),
                value: field("value", value_id, &value, value_required, remarks)?.into(),
            },
        },
    };
    Ok(Field { id, name: name.to_owned(), kind, nullable: !required, uuid: json == "uuid" })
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
