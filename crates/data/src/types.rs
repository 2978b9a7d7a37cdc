//! The format's types and Arrow's.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::datatypes::{self as arrow_types, DataType, Field as ArrowField, Fields};
use ledgerline_format::{ColumnId, DEEPEST_NESTING, Field, Result, TimeUnit, Type};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use crate::{extension, invalid, uuids};

/// Which Arrow type stands for a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// What users and expressions see.
    Plain,
    /// What goes to Parquet: with field ids, its names for the parts of lists, no seconds, and
    /// Iceberg's type for whatever engines are shown.
    Stored,
}

/// The Arrow type in which a scan gives values of this type.
pub fn arrow_type(kind: &Type) -> DataType {
    Form::Plain.data_type(kind)
}

impl Form {
    pub fn field(self, field: &Field) -> ArrowField {
        let plain = ArrowField::new(&field.name, self.data_type(&field.kind), field.nullable);
        let formed = match self {
            Self::Plain => plain,
            Self::Stored => plain.with_metadata(HashMap::from([(
                PARQUET_FIELD_ID_META_KEY.to_owned(),
                field.id.to_string(),
            )])),
        };
        if field.uuid { uuids::marked(&formed) } else { formed }
    }

    pub fn fields(self, fields: &[Field]) -> Fields {
        fields.iter().map(|field| self.field(field)).collect()
    }

    pub fn item(self, item: &Field) -> Arc<ArrowField> {
        Arc::new(self.field(item).with_name(if self == Self::Plain { "item" } else { "element" }))
    }

    pub fn entries(self, key: &Field, value: &Field) -> Arc<ArrowField> {
        let name = if self == Self::Plain { "entries" } else { "key_value" };
        Arc::new(ArrowField::new_struct(name, vec![self.field(key), self.field(value)], false))
    }

    pub fn data_type(self, kind: &Type) -> DataType {
        match kind {
            Type::Boolean => DataType::Boolean,
            Type::Int8 => DataType::Int8,
            Type::Int16 => DataType::Int16,
            Type::Int32 => DataType::Int32,
            Type::Int64 => DataType::Int64,
            Type::Uint8 | Type::Uint16 if self == Self::Stored => DataType::Int32,
            Type::Uint8 => DataType::UInt8,
            Type::Uint16 => DataType::UInt16,
            Type::Uint32 => DataType::UInt32,
            Type::Uint64 => DataType::UInt64,
            Type::Float32 => DataType::Float32,
            Type::Float64 => DataType::Float64,
            Type::Decimal { precision, scale } => DataType::Decimal128(*precision, *scale),
            Type::String => DataType::Utf8,
            Type::Binary => DataType::Binary,
            Type::FixedBinary(length) => DataType::FixedSizeBinary(*length),
            Type::Date => DataType::Date32,
            Type::Time(unit @ (TimeUnit::Second | TimeUnit::Millisecond)) => {
                DataType::Time32(self.unit(*unit))
            }
            Type::Time(unit) => DataType::Time64(self.unit(*unit)),
            Type::Timestamp { unit, zone } => {
                let coarsest = arrow_types::TimeUnit::Microsecond;
                let unit = self.unit(*unit);
                let unit = if self == Self::Stored { unit.max(coarsest) } else { unit };
                DataType::Timestamp(unit, zone.as_deref().map(Arc::from))
            }
            Type::Duration(unit) => DataType::Duration(Self::Plain.unit(*unit)),
            Type::List(item) => DataType::List(self.item(item)),
            Type::FixedList(item, length) => DataType::FixedSizeList(self.item(item), *length),
            Type::Struct(fields) => DataType::Struct(self.fields(fields)),
            Type::Map { key, value } => DataType::Map(self.entries(key, value), false),
        }
    }

    fn unit(self, unit: TimeUnit) -> arrow_types::TimeUnit {
        match unit {
            TimeUnit::Second if self == Self::Plain => arrow_types::TimeUnit::Second,
            TimeUnit::Second | TimeUnit::Millisecond => arrow_types::TimeUnit::Millisecond,
            TimeUnit::Microsecond => arrow_types::TimeUnit::Microsecond,
            TimeUnit::Nanosecond => arrow_types::TimeUnit::Nanosecond,
        }
    }
}

fn unit_of(unit: &arrow_types::TimeUnit) -> TimeUnit {
    match unit {
        arrow_types::TimeUnit::Second => TimeUnit::Second,
        arrow_types::TimeUnit::Millisecond => TimeUnit::Millisecond,
        arrow_types::TimeUnit::Microsecond => TimeUnit::Microsecond,
        arrow_types::TimeUnit::Nanosecond => TimeUnit::Nanosecond,
    }
}

/// The id that a Parquet file gives a field.
pub fn stored_id(field: &ArrowField) -> Option<ColumnId> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()
}

/// Whether fields lie within it.
pub fn is_nested(kind: &Type) -> bool {
    matches!(kind, Type::List(_) | Type::FixedList(..) | Type::Struct(_) | Type::Map { .. })
}

/// The type that holds an Arrow type's values, unless it is nested or not supported.
pub fn leaf_type(data_type: &DataType) -> Option<Type> {
    use DataType as Arrow;
    Some(match data_type {
        Arrow::Boolean => Type::Boolean,
        Arrow::Int8 => Type::Int8,
        Arrow::Int16 => Type::Int16,
        Arrow::Int32 => Type::Int32,
        Arrow::Int64 => Type::Int64,
        Arrow::UInt8 => Type::Uint8,
        Arrow::UInt16 => Type::Uint16,
        Arrow::UInt32 => Type::Uint32,
        Arrow::UInt64 => Type::Uint64,
        Arrow::Float16 | Arrow::Float32 => Type::Float32,
        Arrow::Float64 => Type::Float64,
        &(Arrow::Decimal32(precision, scale)
        | Arrow::Decimal64(precision, scale)
        | Arrow::Decimal128(precision, scale)
        | Arrow::Decimal256(precision, scale))
            if (1..=38).contains(&precision) && (0..=precision.cast_signed()).contains(&scale) =>
        {
            Type::Decimal { precision, scale }
        }
        Arrow::Utf8 | Arrow::LargeUtf8 | Arrow::Utf8View => Type::String,
        Arrow::Binary | Arrow::LargeBinary | Arrow::BinaryView => Type::Binary,
        Arrow::FixedSizeBinary(length @ 1..) => Type::FixedBinary(*length),
        Arrow::Date32 | Arrow::Date64 => Type::Date,
        Arrow::Time32(unit) | Arrow::Time64(unit) => Type::Time(unit_of(unit)),
        Arrow::Timestamp(_, Some(zone)) if zone.parse::<Tz>().is_err() => return None,
        Arrow::Timestamp(unit, zone) => {
            Type::Timestamp { unit: unit_of(unit), zone: zone.as_deref().map(str::to_owned) }
        }
        Arrow::Duration(unit) => Type::Duration(unit_of(unit)),
        Arrow::Dictionary(_, values) => return leaf_type(values),
        Arrow::RunEndEncoded(_, values) => return leaf_type(values.data_type()),
        _ => return None,
    })
}

/// Whether every value of `from` is a value of `to`, with the same bounds, bucket and key hash.
pub fn widens(from: &Type, to: &Type) -> bool {
    let range = |kind: &Type| match kind {
        Type::Int8 => Some((true, 7)),
        Type::Int16 => Some((true, 15)),
        Type::Int32 => Some((true, 31)),
        Type::Int64 => Some((true, 63)),
        Type::Uint8 => Some((false, 8)),
        Type::Uint16 => Some((false, 16)),
        Type::Uint32 => Some((false, 32)),
        Type::Uint64 => Some((false, 64)),
        _ => None,
    };
    match (from, to, range(from), range(to)) {
        (.., Some((signed, bits)), Some((to_signed, to_bits))) => {
            bits <= to_bits && (to_signed || !signed)
        }
        (Type::Decimal { precision, scale }, Type::Decimal { precision: p, scale: s }, ..) => {
            precision <= p && scale == s
        }
        (Type::Float32, Type::Float64, ..) => true,
        _ => from == to,
    }
}

/// Turns Arrow's fields into ours, and gives each the next id.
pub struct Numbering<'a>(pub &'a mut ColumnId);

impl Numbering<'_> {
    /// Siblings are numbered before their children, as Iceberg numbers them.
    pub fn fields(&mut self, fields: &[Arc<ArrowField>], depth: usize) -> Result<Vec<Field>> {
        let mut names = HashSet::new();
        if let Some(field) = fields.iter().find(|f| f.name().is_empty() || !names.insert(f.name()))
        {
            return Err(invalid(format!("the name {:?} is empty or used twice", field.name())));
        }
        if fields.is_empty() || depth > DEEPEST_NESTING {
            return Err(invalid(format!(
                "a schema or struct needs a field, and may nest {DEEPEST_NESTING} deep at most"
            )));
        }
        let ids: Vec<_> = fields.iter().map(|_| self.next()).collect();
        let convert = |(field, id): (&Arc<ArrowField>, _)| {
            let values = match field.data_type() {
                DataType::RunEndEncoded(_, values) => values,
                _ => field,
            };
            extension::check_type(values)?;
            if matches!(field.data_type(), DataType::Struct(members) if members.is_empty()) {
                return Err(invalid(format!(
                    "{:?} is a struct with no fields, as JSON's {{}} is, which tables cannot hold: \
                     create the table with a STRUCT or a MAP for it, and then append the rows",
                    field.name()
                )));
            }
            let (kind, uuid) = (self.kind(field, depth + 1)?, uuids::is_uuid(values));
            Ok(Field { id, name: field.name().clone(), kind, nullable: field.is_nullable(), uuid })
        };
        fields.iter().zip(ids).map(convert).collect()
    }

    pub fn next(&mut self) -> ColumnId {
        *self.0 += 1;
        *self.0 - 1
    }

    fn kind(&mut self, field: &ArrowField, depth: usize) -> Result<Type> {
        let unsupported = || {
            let (name, kind) = (field.name(), field.data_type());
            invalid(format!("{name:?} has the type {kind}, which tables cannot hold: cast it"))
        };
        let named = |field: &ArrowField, name| Arc::new(field.clone().with_name(name));
        let mut item = |item: &ArrowField| {
            let item = self.fields(&[named(item, "element")], depth)?.pop();
            item.map(Box::new).ok_or_else(unsupported)
        };
        match field.data_type() {
            DataType::List(inner)
            | DataType::LargeList(inner)
            | DataType::ListView(inner)
            | DataType::LargeListView(inner) => Ok(Type::List(item(inner)?)),
            DataType::FixedSizeList(inner, length @ 1..) => {
                Ok(Type::FixedList(item(inner)?, *length))
            }
            DataType::Struct(fields) => Ok(Type::Struct(self.fields(fields, depth)?)),
            DataType::Map(entries, _) => {
                let DataType::Struct(pair) = entries.data_type() else { return Err(unsupported()) };
                let pair = pair.iter().zip(["key", "value"]).map(|(part, name)| named(part, name));
                let pair = self.fields(&pair.collect::<Vec<_>>(), depth)?;
                let [key, value] = <[Field; 2]>::try_from(pair).map_err(|_| unsupported())?;
                let key = Box::new(Field { nullable: false, ..key });
                Ok(Type::Map { key, value: Box::new(value) })
            }
            leaf => leaf_type(leaf).ok_or_else(unsupported),
        }
    }
}

/// Whether a file's column can be read as `kind` whatever it holds. Fields are matched by name.
///
/// Parquet has no seconds, so milliseconds pass for them here, and fail to be read if they are not whole.
pub fn always_fits(given: &DataType, kind: &Type) -> bool {
    use DataType as Arrow;
    match (given, kind) {
        (Arrow::Struct(given), Type::Struct(fields)) => fields.iter().all(|field| {
            given.find(&field.name).is_none_or(|(_, g)| always_fits(g.data_type(), &field.kind))
        }),
        (Arrow::List(given) | Arrow::LargeList(given), Type::List(item))
        | (Arrow::FixedSizeList(given, _), Type::List(item) | Type::FixedList(item, _)) => {
            always_fits(given.data_type(), &item.kind)
        }
        (Arrow::Map(entries, _), Type::Map { key, value }) => {
            always_fits(entries.data_type(), &Type::Struct(vec![*key.clone(), *value.clone()]))
        }
        (Arrow::Null, _) => true,
        (Arrow::Timestamp(from, _), Type::Timestamp { unit, .. }) => {
            *from <= Form::Stored.unit(*unit)
        }
        (Arrow::Time32(_), Type::Time(TimeUnit::Second)) => true,
        _ => leaf_type(given).is_some_and(|given| widens(&given, kind)),
    }
}
