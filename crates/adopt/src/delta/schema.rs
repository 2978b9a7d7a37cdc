//! Delta's schemas. No I/O.

use ledgerline::Result;
use ledgerline_format::{ColumnId, Field, TimeUnit, Type};
use serde_json::Value as Json;

use crate::inventory::{decimal, malformed, refuse};

/// What a column's metadata may ask of writers, and a table here does not.
const RULES: [&str; 4] =
    ["delta.invariants", "delta.generationExpression", "delta.identity.start", "CURRENT_DEFAULT"];

#[derive(Default)]
pub struct Schema {
    pub fields: Vec<Field>,
    /// The physical names.
    pub names: Vec<(ColumnId, String)>,
    pub rules: Vec<String>,
    /// The fields that have a default for the rows from before them.
    pub defaulted: Vec<ColumnId>,
    is_mapped: bool,
    /// Counts down, for the fields that have no id.
    last_id: ColumnId,
}

impl Schema {
    pub fn parse(root: &str, text: &str, is_mapped: bool) -> Result<Self> {
        let json: Json = serde_json::from_str(text).map_err(|error| malformed(root, error))?;
        let mut schema = Self { is_mapped, ..Self::default() };
        schema.fields = schema.members(&json)?;
        schema.names.sort();
        Ok(schema)
    }

    /// What files, statistics and partition values call a field.
    pub fn name(&self, field: &Field) -> &str {
        let at = self.names.binary_search_by_key(&field.id, |(id, _)| *id);
        at.map_or("", |at| &self.names[at].1)
    }

    fn members(&mut self, json: &Json) -> Result<Vec<Field>> {
        let member = |json: &Json| {
            let (name, metadata) = (json["name"].as_str().unwrap_or_default(), &json["metadata"]);
            let mut field = self.field(name, &json["type"], &json["nullable"])?;
            let mut physical = name;
            if self.is_mapped {
                let unmapped = || refuse(format!("{name:?}, which lacks its column mapping"));
                let id = metadata["delta.columnMapping.id"].as_i64().filter(|id| *id > 0);
                field.id = id.and_then(|id| id.try_into().ok()).ok_or_else(unmapped)?;
                physical =
                    metadata["delta.columnMapping.physicalName"].as_str().ok_or_else(unmapped)?;
            }
            self.names.push((field.id, physical.to_owned()));
            let rules = RULES.iter().filter(|rule| metadata.get(rule).is_some());
            self.rules.extend(rules.map(|rule| format!("{rule} of {name:?}")));
            if ledgerline_data::defaults::has_default(metadata) {
                self.defaulted.push(field.id);
            }
            Ok(field)
        };
        json["fields"].as_array().into_iter().flatten().map(member).collect()
    }

    fn field(&mut self, name: &str, kind: &Json, nullable: &Json) -> Result<Field> {
        self.last_id -= 1;
        let id = self.last_id;
        let kind = match kind["type"].as_str() {
            Some("struct") => Type::Struct(self.members(kind)?),
            Some("array") => Type::List(
                self.field("element", &kind["elementType"], &kind["containsNull"])?.into(),
            ),
            Some("map") => Type::Map {
                key: self.field("key", &kind["keyType"], &false.into())?.into(),
                value: self.field("value", &kind["valueType"], &kind["valueContainsNull"])?.into(),
            },
            _ => (kind.as_str().and_then(primitive))
                .ok_or_else(|| refuse(format!("the type {kind} of {name:?}")))?,
        };
        Ok(Field { id, name: name.to_owned(), kind, nullable: *nullable != false, uuid: false })
    }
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
