//! The one type of a column that a frame's parts give in several, and how each part gets it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StructArray, new_null_array};
use arrow::datatypes::{DataType, Field, Schema};
use ledgerline::{Result, TableOptions};
use ledgerline_data::{Shape, conform, define, extension, foreign, loosened};

use crate::invalid;

/// A column as a table would have it, and the shape of a table of that column alone. There is none
/// if no table can hold its type, as when some part of it has had only nulls.
pub fn typed(given: &Field) -> (Field, Option<Shape>) {
    let loose = given.clone().with_nullable(true).with_data_type(loosened(given.data_type()));
    let alone = extension::json_as_text(&Schema::new(vec![loose.clone()]));
    let shape = define(&alone, &TableOptions::default()).ok().map(|it| Shape::new(it.into()));
    (shape.as_ref().map_or(loose, |it| it.schema().field(0).clone()), shape)
}

/// `known`, with the members that only `later` has, and its types wherever `known` has none.
pub fn filled(known: &Field, later: &Field) -> Field {
    let [known, later] = [known, later].map(|it| vec![it.clone()].into());
    Field::clone(&foreign::union(&known, &later, |known, _| known.is_null())[0])
}

/// Whether a float would be rounded, or a number read from text, at any depth.
fn may_be_inexact(from: &DataType, to: &DataType) -> bool {
    let within = |from: &Field, to: &Field| may_be_inexact(from.data_type(), to.data_type());
    match (from, to) {
        _ if from == to => false,
        (DataType::Map(from, _), DataType::Map(to, _)) => within(from, to),
        // A map's key and value go by position, and other members by name.
        (DataType::Struct(from), DataType::Struct(to)) => {
            from.iter().enumerate().any(|(at, own)| {
                let member = to.find(own.name()).map(|it| it.1).or(to.get(at));
                member.is_some_and(|member| within(own, member))
            })
        }
        _ => match conform::item_of(from).zip(conform::item_of(to)) {
            Some((from, to)) => within(&from, &to),
            None => from.is_floating() && to.is_floating() || from.is_string() && to.is_numeric(),
        },
    }
}

/// The same values in the type of `field`, or an error. The members of a struct go by their names.
pub fn converted(given: &ArrayRef, field: &Field) -> Result<ArrayRef> {
    let (name, from, to) = (field.name(), given.data_type(), field.data_type());
    let cast = |array: &ArrayRef, kind| conform::cast(array, kind).map_err(invalid);
    let misfit = || {
        invalid(format!(
            "{name:?} is {to} in one part of these rows, which cannot hold the {from} of another: \
             give all parts one type"
        ))
    };
    match (from, to) {
        _ if from == to => Ok(given.clone()),
        (DataType::Null, _) => Ok(new_null_array(to, given.len())),
        (DataType::Dictionary(_, values), _) => converted(&cast(given, values)?, field),
        (DataType::Struct(own), DataType::Struct(members)) => {
            if own.iter().any(|it| members.find(it.name()).is_none()) {
                return Err(misfit());
            }
            let given = given.as_struct();
            let member = |field: &Arc<Field>| match given.column_by_name(field.name()) {
                Some(values) => converted(values, field),
                None => Ok(new_null_array(field.data_type(), given.len())),
            };
            let (columns, nulls) = (members.iter().map(member), given.nulls().cloned());
            let columns = columns.collect::<Result<_>>()?;
            let built =
                StructArray::try_new_with_length(members.clone(), columns, nulls, given.len());
            Ok(Arc::new(built.map_err(invalid)?))
        }
        (DataType::LargeList(own) | DataType::FixedSizeList(own, _), DataType::List(_)) => {
            converted(&cast(given, &DataType::List(own.clone()))?, field)
        }
        (DataType::List(_), DataType::List(item)) => {
            let (_, offsets, values, nulls) = given.as_list().clone().into_parts();
            let built = ListArray::try_new(item.clone(), offsets, converted(&values, item)?, nulls);
            Ok(Arc::new(built.map_err(invalid)?))
        }
        _ => {
            // A table's column may round a float, or read a number from its text. This one's type
            // is only that of whichever part came first.
            let (made, may_differ) = match typed(field).1 {
                Some(shape) => {
                    (cast(&shape.conform_column(name, given)?, to)?, may_be_inexact(from, to))
                }
                None if from.is_nested() || from.is_numeric() != to.is_numeric() => {
                    return Err(misfit());
                }
                None => (cast(given, to)?, true),
            };
            if may_differ && &cast(&made, from)? != given { Err(misfit()) } else { Ok(made) }
        }
    }
}
