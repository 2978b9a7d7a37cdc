//! Delta's schemas. No I/O.

use ledgerline::Result;
use ledgerline_format::{ColumnId, Field, TimeUnit, Type};
use serde::Deserialize;
use serde_json::{Map, Value as Json};

use crate::inventory::{Untyped, decimal, from_json, refuse};

/// What a column's metadata may ask of writers, and a table here cannot do.
const RULES: [&str; 6] = [
    "delta.invariants",
    "delta.generationExpression",
    "delta.identity.start",
    "CURRENT_DEFAULT",
    "__CHAR_VARCHAR_TYPE_STRING",
    "__COLLATIONS",
];

#[derive(Deserialize)]
struct Struct {
    fields: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    name: String,
    #[serde(rename = "type")]
    kind: Json,
    nullable: Option<bool>,
    metadata: Option<Map<String, Json>>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", rename_all_fields = "camelCase")]
enum Nested {
    Struct(Struct),
    Array { element_type: Json, contains_null: Option<bool> },
    Map { key_type: Json, value_type: Json, value_contains_null: Option<bool> },
}

#[derive(Default)]
pub struct Schema {
    pub fields: Vec<Field>,
    /// The physical names.
    pub names: Vec<(ColumnId, String)>,
    pub rules: Vec<(String, String)>,
    pub untyped: Untyped,
    /// The fields that have a default for the rows from before them.
    pub defaulted: Vec<ColumnId>,
    is_mapped: bool,
    /// Counts down, for the fields that have no id.
    last_id: ColumnId,
}

impl Schema {
    pub fn parse(root: &str, text: &str, is_mapped: bool) -> Result<Self> {
        let columns = from_json(&format!("the schema of {root}"), text.as_bytes())?;
        let mut schema = Self { is_mapped, ..Self::default() };
        schema.fields = schema.members(columns)?;
        schema.names.sort();
        Ok(schema)
    }

    /// What files, statistics and partition values call a field.
    pub fn name(&self, field: &Field) -> &str {
        let at = self.names.binary_search_by_key(&field.id, |(id, _)| *id);
        at.map_or("", |at| &self.names[at].1)
    }

    fn members(&mut self, members: Struct) -> Result<Vec<Field>> {
        let mut fields = Vec::new();
        for Member { name, kind, nullable, metadata } in members.fields {
            if kind == "void" {
                self.untyped.0.push(name);
                continue;
            }
            let metadata = Json::Object(metadata.unwrap_or_default());
            let (mut field, mut physical) = (self.field(&name, &kind, nullable)?, name.as_str());
            if self.is_mapped {
                let unmapped = || refuse(format!("{name:?}, which lacks its column mapping"));
                let id = metadata["delta.columnMapping.id"].as_i64().filter(|id| *id > 0);
                field.id = id.and_then(|id| id.try_into().ok()).ok_or_else(unmapped)?;
                physical =
                    metadata["delta.columnMapping.physicalName"].as_str().ok_or_else(unmapped)?;
            }
            self.names.push((field.id, physical.to_owned()));
            let rule = |rule| Some((format!("{rule}.{name}"), text(metadata.get(rule)?)));
            self.rules.extend(RULES.into_iter().filter_map(rule));
            if ledgerline_data::defaults::has_default(&metadata) {
                self.defaulted.push(field.id);
            }
            fields.push(field);
        }
        Ok(fields)
    }

    fn field(&mut self, name: &str, json: &Json, nullable: Option<bool>) -> Result<Field> {
        self.last_id -= 1;
        let (id, unknown) = (self.last_id, || refuse(format!("the type {json} of {name:?}")));
        let kind = match json.as_str() {
            Some(name) => primitive(name).ok_or_else(unknown)?,
            None => match Nested::deserialize(json).map_err(|_| unknown())? {
                Nested::Struct(members) => Type::Struct(self.members(members)?),
                Nested::Array { element_type, contains_null } => {
                    Type::List(self.field("element", &element_type, contains_null)?.into())
                }
                Nested::Map { key_type, value_type, value_contains_null } => Type::Map {
                    key: self.field("key", &key_type, Some(false))?.into(),
                    value: self.field("value", &value_type, value_contains_null)?.into(),
                },
            },
        };
        Ok(Field {
            id,
            name: name.to_owned(),
            kind,
            nullable: nullable != Some(false),
            uuid: false,
        })
    }
}

fn text(json: &Json) -> String {
    json.as_str().map_or_else(|| json.to_string(), str::to_owned)
}

fn primitive(name: &str) -> Option<Type> {
    let unit = TimeUnit::Microsecond;
    Some(match name {
        "boolean" => Type::Boolean,
        "byte" => Type::Int8,
        "short" => Type::Int16,
        "integer" => Type::Int32,
        "long" => Type::Int64,
        "float" => Type::Float32,
        "double" => Type::Float64,
        "string" => Type::String,
        "binary" => Type::Binary,
        "date" => Type::Date,
        "timestamp" => Type::Timestamp { unit, zone: Some("UTC".into()) },
        "timestamp_ntz" => Type::Timestamp { unit, zone: None },
        _ => return decimal(name),
    })
}
