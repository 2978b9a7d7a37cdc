//! Files that another table format wrote and described, and that a table has taken in place.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Decimal128Array, Float64Array, Int64Array, StringArray};
use arrow::datatypes::{DataType, Field as ArrowField, Fields, SchemaRef};
use arrow::error::ArrowError;
use ledgerline_format::{
    Adoption, Bounds, ColumnBounds, ColumnId, DataFile, Field, Location, Matching, Result, Type,
    Value,
};

use crate::conform::{Origin, cast};
use crate::fetch::Opened;
use crate::footer::Footer;
use crate::types::{always_fits, is_nested, stored_id};
use crate::value::{Cell, value_at};
use crate::{Shape, Source, WriteOptions, arrow_type, invalid, stats};

/// Whether a file's field is this one of the table's.
pub(crate) fn is_field(adoption: &Adoption, candidate: &ArrowField, field: &Field) -> bool {
    let mut names = adoption.names_of(field.id);
    match (adoption.matching, stored_id(candidate)) {
        (Matching::Id, Some(id)) => id == field.id,
        (Matching::AnyCase, _) => names.any(|name| name.eq_ignore_ascii_case(candidate.name())),
        _ => names.any(|name| name == candidate.name()),
    }
}

/// A column in which every row has the value that bounds hold. It casts to `kind` with no loss.
pub(crate) fn repeat(value: &Value, kind: &Type, rows: usize) -> Result<ArrayRef, ArrowError> {
    Ok(match (Cell::from(value), kind) {
        (Cell::Bytes(bytes), _) => Arc::new(BinaryArray::from_iter_values(repeat_n(bytes, rows))),
        (Cell::Float(float), _) => Arc::new(Float64Array::from_value(float, rows)),
        (Cell::Whole(whole), Type::Decimal { .. }) => {
            Arc::new(Decimal128Array::from_value(whole, rows).with_data_type(arrow_type(kind)))
        }
        (Cell::Whole(whole), Type::Uint64) => {
            Arc::new(Decimal128Array::from_value(whole, rows).with_precision_and_scale(38, 0)?)
        }
        (Cell::Whole(whole), _) => {
            let counts: ArrayRef = Arc::new(Int64Array::from_value(whole as i64, rows));
            let is_short = matches!(arrow_type(kind), DataType::Date32 | DataType::Time32(_));
            if is_short { cast(&counts, &DataType::Int32)? } else { counts }
        }
    })
}

/// The value of this type that a text spells, as bounds hold it. A time with no zone is in UTC.
pub fn parse_value(text: &str, kind: &Type) -> Option<Value> {
    let to = match arrow_type(kind) {
        DataType::Timestamp(unit, _) => DataType::Timestamp(unit, None),
        to => to,
    };
    let text: ArrayRef = Arc::new(StringArray::from(vec![text]));
    value_at(&cast(&text, &to).ok()?, 0)
}

/// Those of a file's bounds that a commit records, as short as it records them.
pub fn recorded(shape: &Shape, of: impl Fn(&Field) -> Option<Vec<ColumnBounds>>) -> Result<Bounds> {
    let fields = stats::recorded(shape, WriteOptions::of(shape.definition())?.bounds_columns);
    Ok(Bounds(fields.filter_map(|field| stats::summarise(shape, field, of(field)?)).collect()))
}

/// What a file's footer says.
#[derive(Debug)]
pub struct Outline(Arc<Footer>);

impl Outline {
    /// Reads the footer of a file of this length.
    pub async fn read(source: Source, bytes: u64) -> Result<Self> {
        let location = Location::Imported(source.key.clone());
        Ok(Self(Opened::new(source, &location, bytes, None).await?.footer))
    }

    /// Its columns.
    pub fn fields(&self) -> &Fields {
        self.0.fields()
    }

    /// Its columns, with what its writer noted.
    pub fn schema(&self) -> &SchemaRef {
        self.0.metadata.schema()
    }

    /// How many rows it holds.
    pub fn rows(&self) -> u64 {
        self.0.group_rows().fold(0, u64::saturating_add)
    }

    /// The bounds to record for it, if its columns have the names of the table's.
    pub fn bounds(&self, shape: &Shape) -> Result<Bounds> {
        recorded(shape, |field| self.0.bounds(Origin::Table, field))
    }
}

/// Fails if a table could not read a file with these columns, or would find none of its own there.
pub fn check_fit(shape: &Shape, file: &DataFile, given: &Fields) -> Result<()> {
    let (fields, origin) = (&shape.definition().fields, Origin::of(shape.definition(), file));
    let has_ids = given.iter().any(|field| stored_id(field).is_some());
    if !has_ids && fields.iter().all(|field| origin.find(given, 0, field).is_none()) {
        return Err(invalid("it has no field ids, and none of the table's names"));
    }
    let mut pairs = pairs(origin, given, fields).into_iter();
    pairs.try_for_each(|(field, given)| match given.map(ArrowField::data_type) {
        None if field.nullable || origin.constant(field).is_some() => Ok(()),
        None => Err(invalid(format!("it lacks the required column {:?}", field.name))),
        Some(DataType::Struct(_)) if matches!(field.kind, Type::Struct(_)) => Ok(()),
        Some(given) if is_nested(&field.kind) && !parts(given, &field.kind).is_empty() => Ok(()),
        Some(given) if always_fits(given, &field.kind) => Ok(()),
        Some(given) => {
            let (name, wanted) = (&field.name, arrow_type(&field.kind));
            Err(invalid(format!("its column {name:?} is {given}, and not {wanted}")))
        }
    })
}

/// Whether an engine that goes by a file's field ids, if it has any, finds what the table finds.
pub fn ids_agree(shape: &Shape, file: &DataFile, given: &Fields) -> bool {
    let (fields, origin) = (&shape.definition().fields, Origin::of(shape.definition(), file));
    let ids = |origin| {
        let pairs = pairs(origin, given, fields).into_iter();
        Vec::from_iter(pairs.map(|(_, given)| given.map(stored_id)))
    };
    let is_numbered = |(field, given): (&Field, Option<&ArrowField>)| {
        given.is_none_or(|given| stored_id(given) == Some(field.id))
    };
    given.iter().all(|field| stored_id(field).is_none())
        || ids(origin) == ids(Origin::File)
            && pairs(origin, given, fields).into_iter().all(is_numbered)
}

/// The columns whose values are not in a file with these columns, but only in its bounds.
pub fn constants(shape: &Shape, file: &DataFile, given: &Fields) -> Vec<ColumnId> {
    let (fields, origin) = (&shape.definition().fields, Origin::of(shape.definition(), file));
    let is_constant =
        |field: &&Field| origin.find(given, 0, field).is_none() && origin.constant(field).is_some();
    fields.iter().filter(is_constant).map(|field| field.id).collect()
}

type Pair<'a> = (&'a Field, Option<&'a ArrowField>);

/// Each of a table's fields, as deep as the file has them, with the file's.
fn pairs<'a>(origin: Origin<'_>, given: &'a Fields, fields: &'a [Field]) -> Vec<Pair<'a>> {
    let members = |given: &'a Fields, parent, fields: &'a [Field]| {
        let find = |field| origin.find(given, parent, field).map(|at| given[at].as_ref());
        Vec::from_iter(fields.iter().map(|field| (field, find(field))))
    };
    let (mut all, mut next) = (members(given, 0, fields), 0);
    while let Some(&(field, given)) = all.get(next) {
        next += 1;
        all.extend(match (given.map(ArrowField::data_type), &field.kind) {
            (Some(DataType::Struct(given)), Type::Struct(fields)) => {
                members(given, field.id, fields)
            }
            (Some(given), kind) => parts(given, kind),
            (None, _) => Vec::new(),
        });
    }
    all
}

/// The element of a list or the key and value of a map, which go by their places.
fn parts<'a>(given: &'a DataType, kind: &'a Type) -> Vec<Pair<'a>> {
    use DataType::{FixedSizeList, LargeList, List, Map, Struct};
    match (given, kind) {
        (List(given) | LargeList(given), Type::List(item))
        | (FixedSizeList(given, _), Type::List(item) | Type::FixedList(item, _)) => {
            vec![(item, Some(given))]
        }
        (Map(entries, _), Type::Map { key, value })
            if let Struct(given) = entries.data_type()
                && let [given_key, given_value] = &given[..] =>
        {
            vec![(key, Some(given_key)), (value, Some(given_value))]
        }
        _ => Vec::new(),
    }
}
