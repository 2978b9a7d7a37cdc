//! Schemas and values, both ways. Field ids are the same on both sides. No I/O.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use arrow::datatypes::{
    DataType, Field as ArrowField, Schema as ArrowSchema, TimeUnit as ArrowUnit,
};
use itertools::Itertools;
use ledgerline_data::uuids;
use ledgerline_format::{ColumnId, Definition, Field, TimeUnit, Type, Value};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::failure::{Result, unsupported};
use crate::notes;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename = "struct", rename_all = "kebab-case")]
pub struct Schema {
    #[serde(default)]
    pub schema_id: u32,
    pub fields: Vec<Column>,
    #[serde(default)]
    pub identifier_field_ids: Vec<ColumnId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub required: bool,
    #[serde(rename = "type")]
    pub kind: Kind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doc: Option<String>,
    /// Only a request has these two, and it is refused.
    #[serde(default, skip_serializing, rename = "initial-default")]
    pub initial_default: Option<serde_json::Value>,
    #[serde(default, skip_serializing, rename = "write-default")]
    pub write_default: Option<serde_json::Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", rename_all_fields = "kebab-case")]
pub enum Kind {
    Struct {
        fields: Vec<Column>,
    },
    List {
        element_id: ColumnId,
        element: Box<Kind>,
        element_required: bool,
    },
    Map {
        key_id: ColumnId,
        key: Box<Kind>,
        value_id: ColumnId,
        value: Box<Kind>,
        value_required: bool,
    },
    #[serde(untagged)]
    Primitive(String),
}

impl Schema {
    /// Fails for a table with a column that engines would misread. Hiding the column instead would
    /// let a rewrite lose it.
    pub fn of(definition: &Definition) -> Result<Self> {
        let fields = columns(definition, &definition.fields)?;
        let is_required = |id| fields.iter().any(|column| column.id == id && column.required);
        let key = Some(definition.key.clone()).filter(|key| key.iter().copied().all(is_required));
        let identifier_field_ids = key.unwrap_or_default();
        Ok(Self { schema_id: definition.revision, fields, identifier_field_ids })
    }

    pub fn to_arrow(&self) -> Result<ArrowSchema> {
        Ok(ArrowSchema::new(self.fields.iter().map(Column::to_arrow).collect::<Result<Vec<_>>>()?))
    }

    /// The ids of all its fields, in an order that depends only on their places.
    pub fn ids(&self) -> Vec<ColumnId> {
        self.fields.iter().flat_map(|column| column.kind.ids(column.id)).collect()
    }

    /// The name of a top-level column.
    pub fn name_of(&self, id: ColumnId) -> Result<&str> {
        let column = self.fields.iter().find(|column| column.id == id);
        Ok(&column
            .ok_or_else(|| unsupported("keys, partitions and orders must be top-level columns"))?
            .name)
    }
}

/// DuckDB takes a struct's members for one if their names differ only in case, and gives the
/// values of the first for all.
pub fn check_for_duckdb(fields: &[Field]) -> Result<()> {
    if let Some(field) = fields.iter().duplicates_by(|it| it.name.to_ascii_lowercase()).next() {
        let name = &field.name;
        return Err(unsupported(format!(
            "DuckDB cannot tell {name:?} from a name in another case"
        )));
    }
    fields.iter().try_for_each(check_within)
}

fn check_within(field: &Field) -> Result<()> {
    match &field.kind {
        Type::Struct(members) => check_for_duckdb(members),
        Type::List(item) | Type::FixedList(item, _) => check_within(item),
        Type::Map { key, value } => check_within(key).and_then(|()| check_within(value)),
        _ => Ok(()),
    }
}

fn columns(definition: &Definition, fields: &[Field]) -> Result<Vec<Column>> {
    let column = |field: &Field| {
        let (id, name, required) = (field.id, field.name.clone(), !field.nullable);
        Ok(Column {
            id,
            name,
            required,
            kind: Kind::of(definition, field)?,
            doc: notes::comment(definition, id),
            initial_default: None,
            write_default: None,
        })
    };
    fields.iter().map(column).collect()
}

impl Column {
    pub fn to_arrow(&self) -> Result<ArrowField> {
        if self.initial_default.is_some() || self.write_default.is_some() {
            return Err(unsupported(format!("{:?} cannot have a default but null", self.name)));
        }
        self.kind.to_field(&self.name, self.required)
    }
}

impl Kind {
    fn of(definition: &Definition, field: &Field) -> Result<Self> {
        let part = |field| Self::of(definition, field).map(Box::new);
        let name = match &field.kind {
            Type::Struct(fields) => {
                return Ok(Self::Struct { fields: columns(definition, fields)? });
            }
            Type::List(item) | Type::FixedList(item, _) => {
                let (element, element_required) = (part(item)?, !item.nullable);
                return Ok(Self::List { element_id: item.id, element, element_required });
            }
            Type::Map { key, value } => {
                return Ok(Self::Map {
                    key_id: key.id,
                    key: part(key)?,
                    value_id: value.id,
                    value: part(value)?,
                    value_required: !value.nullable,
                });
            }
            Type::Boolean => "boolean",
            kind if is_int(kind) => "int",
            Type::Int64 => "long",
            Type::Float32 => "float",
            Type::Float64 => "double",
            Type::Decimal { precision, scale } => &format!("decimal({precision}, {scale})"),
            Type::String => "string",
            Type::Binary => "binary",
            Type::FixedBinary(_) if field.uuid => "uuid",
            Type::FixedBinary(length) => &format!("fixed[{length}]"),
            Type::Date => "date",
            Type::Time(TimeUnit::Microsecond) => "time",
            Type::Timestamp { unit, zone } if *unit != TimeUnit::Nanosecond => {
                zone.as_ref().map_or("timestamp", |_| "timestamptz")
            }
            kind => {
                let (name, kind) = (&field.name, ledgerline_data::arrow_type(kind));
                return Err(unsupported(format!("{name:?} is {kind}, which Iceberg v2 lacks")));
            }
        };
        Ok(Self::Primitive(name.to_owned()))
    }

    fn ids(&self, own: ColumnId) -> Vec<ColumnId> {
        let within = match self {
            Self::Struct { fields } => fields.iter().flat_map(|it| it.kind.ids(it.id)).collect(),
            Self::List { element_id, element, .. } => element.ids(*element_id),
            Self::Map { key_id, key, value_id, value, .. } => {
                [key.ids(*key_id), value.ids(*value_id)].concat()
            }
            Self::Primitive(_) => Vec::new(),
        };
        [vec![own], within].concat()
    }

    fn to_field(&self, name: &str, required: bool) -> Result<ArrowField> {
        let field = ArrowField::new(name, self.to_arrow()?, !required);
        let is_uuid = matches!(self, Self::Primitive(name) if name == "uuid");
        Ok(if is_uuid { uuids::marked(&field) } else { field })
    }

    pub fn to_arrow(&self) -> Result<DataType> {
        let part = |name, kind: &Self, required| kind.to_field(name, required);
        Ok(match self {
            Self::Struct { fields } => {
                DataType::Struct(fields.iter().map(Column::to_arrow).collect::<Result<_>>()?)
            }
            Self::List { element, element_required, .. } => {
                DataType::List(Arc::new(part("element", element, *element_required)?))
            }
            Self::Map { key, value, value_required, .. } => {
                let pair = vec![part("key", key, true)?, part("value", value, *value_required)?];
                DataType::Map(Arc::new(ArrowField::new_struct("key_value", pair, false)), false)
            }
            Self::Primitive(name) => primitive(name)
                .ok_or_else(|| unsupported(format!("a table cannot hold the type {name}")))?,
        })
    }
}

/// Whether engines are shown it as Iceberg's `int`.
pub fn is_int(kind: &Type) -> bool {
    matches!(kind, Type::Int8 | Type::Int16 | Type::Int32 | Type::Uint8 | Type::Uint16)
}

fn primitive(name: &str) -> Option<DataType> {
    let between = |start, end| name.strip_prefix(start)?.strip_suffix(end);
    Some(match name {
        "boolean" => DataType::Boolean,
        "int" => DataType::Int32,
        "long" => DataType::Int64,
        "float" => DataType::Float32,
        "double" => DataType::Float64,
        "string" => DataType::Utf8,
        "binary" => DataType::Binary,
        "uuid" => uuids::BYTES,
        "date" => DataType::Date32,
        "time" => DataType::Time64(ArrowUnit::Microsecond),
        "timestamp" => DataType::Timestamp(ArrowUnit::Microsecond, None),
        "timestamptz" => DataType::Timestamp(ArrowUnit::Microsecond, Some("UTC".into())),
        _ if let Some(length) = between("fixed[", "]") => {
            DataType::FixedSizeBinary(length.parse().ok()?)
        }
        _ => {
            let (precision, scale) = between("decimal(", ")")?.split_once(',')?;
            DataType::Decimal128(precision.trim().parse().ok()?, scale.trim().parse().ok()?)
        }
    })
}

/// A bound in Iceberg's binary form for single values.
pub fn bound(kind: &Type, value: &Value) -> Option<Vec<u8>> {
    let micros_in = |unit| match unit {
        TimeUnit::Second => 1_000_000,
        TimeUnit::Millisecond => 1_000,
        _ => 1,
    };
    Some(match (kind, value) {
        // Engines take these for values of the column, so one that was cut short is withheld.
        (Type::FixedBinary(length), Value::Bytes(bytes)) if bytes.len() != *length as usize => {
            return None;
        }
        (_, Value::Bytes(bytes)) => bytes.to_vec(),
        // Iceberg tells the two zeros apart where SQL does not, and would skip the file for the other.
        (_, Value::Float(0.0)) => return None,
        (Type::Float32, Value::Float(float)) => (*float as f32).to_le_bytes().into(),
        (_, Value::Float(float)) => float.to_le_bytes().into(),
        (Type::Decimal { .. }, Value::Int(unscaled)) => shortest((*unscaled).into()),
        (Type::Decimal { .. }, Value::Wide(unscaled)) => shortest(*unscaled),
        (Type::Boolean, Value::Int(flag)) => vec![u8::from(*flag != 0)],
        (Type::Timestamp { unit, .. }, Value::Int(count)) => {
            count.checked_mul(micros_in(*unit))?.to_le_bytes().into()
        }
        (Type::Int64 | Type::Time(_), Value::Int(long)) => long.to_le_bytes().into(),
        (_, Value::Int(int)) => i32::try_from(*int).ok()?.to_le_bytes().into(),
        (_, Value::Wide(_)) => return None,
    })
}

fn shortest(number: i128) -> Vec<u8> {
    let sign_bits = if number < 0 { number.leading_ones() } else { number.leading_zeros() };
    number.to_be_bytes()[(sign_bits as usize - 1) / 8..].to_vec()
}

/// Every field at any depth, with the id of the field that holds it.
fn all_fields(definition: &Definition) -> Vec<(ColumnId, &Field)> {
    let (mut all, mut done) = (Vec::from_iter(definition.fields.iter().map(|it| (0, it))), 0);
    while let Some(&(_, Field { id, kind, .. })) = all.get(done) {
        match kind {
            Type::Struct(fields) => all.extend(fields.iter().map(|field| (*id, field))),
            Type::List(item) | Type::FixedList(item, _) => all.push((*id, item)),
            Type::Map { key, value } => all.extend([(*id, &**key), (*id, &**value)]),
            _ => {}
        }
        done += 1;
    }
    all
}

/// Whether any field has a type that own files once held in a form that is not Iceberg's.
pub fn had_other_forms(definition: &Definition) -> bool {
    all_fields(definition).iter().any(|(_, field)| match field.kind {
        Type::Timestamp { unit, .. } => unit != TimeUnit::Microsecond,
        Type::Uint8 | Type::Uint16 => true,
        _ => false,
    })
}

/// Whether no field has been widened since, and no struct has lost a member.
pub fn keeps_forms(earlier: &Definition, later: &Definition) -> bool {
    let later = BTreeMap::from_iter(all_fields(later).into_iter().map(|(_, it)| (it.id, &it.kind)));
    all_fields(earlier).iter().all(|(parent, field)| match later.get(&field.id) {
        Some(kind) => discriminant(*kind) == discriminant(&field.kind),
        None => *parent == 0,
    })
}

/// The fields that have become `int64` or `float64` since.
pub fn widened(earlier: &Definition, later: &Definition) -> Vec<ColumnId> {
    let then =
        BTreeMap::from_iter(all_fields(earlier).into_iter().map(|(_, it)| (it.id, &it.kind)));
    let fields = all_fields(later).into_iter().map(|(_, field)| field);
    let wide = fields.filter(|field| matches!(field.kind, Type::Int64 | Type::Float64));
    wide.filter(|it| then.get(&it.id).is_some_and(|was| **was != it.kind)).map(|it| it.id).collect()
}

/// Whether two fields have had names that differ only in case, which DuckDB takes for one.
pub fn has_names_alike(definition: &Definition) -> bool {
    let present = all_fields(definition).into_iter().map(|(parent, it)| (parent, &it.name, it.id));
    let former = definition.former_names.iter().map(|it| (it.parent, &it.name, it.id));
    let mut first = BTreeMap::new();
    present.chain(former).any(|(parent, name, id)| {
        let (other_name, other) = *first.entry((parent, name.to_lowercase())).or_insert((name, id));
        other != id && other_name != name
    })
}

/// How engines find the columns of imported files, which have names and no ids.
///
/// It is right for files from `reads_from_revision` on. Since then no name has changed hands.
/// Dropped fields are in it too, as some engines misread a file with a column that it lacks.
pub fn name_mapping(definition: &Definition) -> serde_json::Value {
    mapping(definition, 0, definition.fields.iter().map(|f| (f.name.as_str(), f)).collect()).into()
}

/// The entries for what `parent` holds, which is `fields`, and for what it once held.
fn mapping(
    definition: &Definition,
    parent: ColumnId,
    fields: Vec<(&str, &Field)>,
) -> Vec<serde_json::Value> {
    let former = definition.former_names.iter();
    let former = former.filter(|f| f.parent == parent && f.until > definition.reads_from_revision);
    let mut names = BTreeMap::<ColumnId, Vec<&str>>::new();
    let present = fields.iter().map(|(name, field)| (field.id, *name));
    for (id, name) in former.map(|former| (former.id, former.name.as_str())).chain(present).unique()
    {
        names.entry(id).or_default().push(name);
    }
    let entry = |(id, names): (ColumnId, Vec<&str>)| {
        let kind = fields.iter().find(|(_, field)| field.id == id).map(|(_, field)| &field.kind);
        let parts: Vec<(&str, &Field)> = match kind {
            Some(Type::Struct(fields)) => fields.iter().map(|f| (f.name.as_str(), f)).collect(),
            Some(Type::List(item) | Type::FixedList(item, _)) => vec![("element", item)],
            Some(Type::Map { key, value }) => vec![("key", key), ("value", value)],
            _ => Vec::new(),
        };
        match mapping(definition, id, parts) {
            parts if parts.is_empty() => json!({"field-id": id, "names": names}),
            parts => json!({"field-id": id, "names": names, "fields": parts}),
        }
    };
    names.into_iter().map(entry).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_decimal_takes_the_fewest_bytes_that_keep_its_sign() {
        let cases: [(i128, &[u8]); 5] =
            [(0, &[0]), (127, &[127]), (128, &[0, 128]), (-128, &[128]), (-129, &[255, 127])];
        for (number, bytes) in cases {
            assert_eq!(super::shortest(number), bytes);
        }
    }
}
