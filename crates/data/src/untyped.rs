//! The parts of some rows that have no type, since they have no value: nulls, and the lists and
//! structs that hold nothing else. A type for them would be a guess, which could never be changed.

use arrow::array::{Array, ArrayRef, AsArray, StructArray, make_array};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use ledgerline_format::Result;

use crate::conform::item_of;
use crate::invalid;

/// These fields without those, at any depth, that have no type.
pub fn typed(fields: &Fields) -> Fields {
    fields.iter().filter_map(typed_field).collect()
}

fn typed_field(field: &FieldRef) -> Option<Field> {
    let kind = match field.data_type() {
        DataType::Null => return None,
        DataType::Struct(members) => {
            DataType::Struct(Some(typed(members)).filter(|it| !it.is_empty())?)
        }
        DataType::FixedSizeList(item, length) => {
            DataType::FixedSizeList(typed_field(item)?.into(), *length)
        }
        kind if let Some(item) = item_of(kind) => DataType::List(typed_field(&item)?.into()),
        kind => kind.clone(),
    };
    Some(Field::clone(field).with_data_type(kind))
}

/// The paths of the columns, and of the fields of structs, that have no type and are not `known`.
pub fn unknown(given: &Fields, known: &Fields) -> Vec<String> {
    let paths =
        given.iter().flat_map(|field| match (field.data_type(), known.find(field.name())) {
            (_, None) if typed_field(field).is_none() => vec![field.name().clone()],
            (DataType::Struct(given), Some((_, own)))
                if let DataType::Struct(own) = own.data_type() =>
            {
                unknown(given, own).iter().map(|path| format!("{}.{path}", field.name())).collect()
            }
            _ => Vec::new(),
        });
    paths.collect()
}

/// The same rows without the fields, at any depth, that have no type and are not `known`.
/// It fails if one holds more than nulls, such as an empty list, which would be read back as null.
pub fn trimmed(rows: &StructArray, known: &Fields) -> Result<StructArray> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for (field, column) in rows.fields().iter().zip(rows.columns()) {
        let column = match known.find(field.name()) {
            Some((_, own)) => trimmed_within(column, own.data_type())?,
            None if typed_field(field).is_some() => column.clone(),
            None if column.logical_null_count() == column.len() => continue,
            None => {
                return Err(invalid(format!(
                    "the new column or field {:?} has only lists or structs with no value in them, \
                     which tell no type: give it one, or add it to the table first",
                    field.name()
                )));
            }
        };
        fields.push(Field::clone(field).with_data_type(column.data_type().clone()));
        columns.push(column);
    }
    StructArray::try_new_with_length(fields.into(), columns, rows.nulls().cloned(), rows.len())
        .map_err(invalid)
}

fn trimmed_within(column: &ArrayRef, known: &DataType) -> Result<ArrayRef> {
    match (column.data_type(), known) {
        (DataType::Struct(_), DataType::Struct(known)) => {
            Ok(make_array(trimmed(column.as_struct(), known)?.into_data()))
        }
        (kind, _) if let Some((item, known)) = item_of(kind).zip(item_of(known)) => {
            let data = column.to_data();
            let items =
                trimmed_within(&make_array(data.child_data()[0].clone()), known.data_type())?;
            if items.data_type() == item.data_type() {
                return Ok(column.clone());
            }
            let item = FieldRef::new(Field::clone(&item).with_data_type(items.data_type().clone()));
            let kind = match kind {
                DataType::FixedSizeList(_, length) => DataType::FixedSizeList(item, *length),
                DataType::LargeList(_) => DataType::LargeList(item),
                DataType::ListView(_) => DataType::ListView(item),
                DataType::LargeListView(_) => DataType::LargeListView(item),
                _ => DataType::List(item),
            };
            let data = data.into_builder().data_type(kind).child_data(vec![items.into_data()]);
            data.build().map(make_array).map_err(invalid)
        }
        _ => Ok(column.clone()),
    }
}
