//! The columns that some files bring to a table. A type that is guessed must suit every file.

use arrow::datatypes::{DataType, FieldRef, Fields, Schema, SchemaRef};
use ledgerline::Result;
use ledgerline_data::foreign::{check_spellings, union};

use super::{Input, Kind};

/// A table's columns, and after them the columns and nested fields that only these files have.
/// Those that have no value in any have no type yet.
pub async fn with_new_columns(inputs: &mut [Input], table: &Schema) -> Result<SchemaRef> {
    let (mut all, mut declared) = (table.fields().clone(), table.fields().clone());
    for input in inputs {
        let own = input.columns(&Schema::new(all.clone())).await?.fields().clone();
        check_spellings(&all, &own).map_err(|why| input.source.bad(why))?;
        if let Kind::Parquet | Kind::Arrow = input.kind {
            // Text must not be rounded for a column that this file widens.
            let yields: fn(&DataType, &DataType) -> bool =
                |a, b| a.is_null() || (a, b) == (&DataType::Float32, &DataType::Float64);
            (all, declared) = (union(&all, &own, yields), union(&declared, &own, yields));
        } else {
            all = guessed_again(&union(&all, &own, |known, _| known.is_null()), &own, &declared);
        }
    }
    Ok(Schema::new(all).into())
}

/// Has the types that nothing has `declared` suit the guesses of one more text file.
fn guessed_again(known: &Fields, guessed: &Fields, declared: &Fields) -> Fields {
    let again = |field: &FieldRef| match guessed.find(field.name()) {
        Some((_, guess)) => suiting(field, guess, declared.find(field.name()).map(|(_, it)| it)),
        None => field.clone(),
    };
    known.iter().map(again).collect()
}

fn suiting(known: &FieldRef, guess: &FieldRef, declared: Option<&FieldRef>) -> FieldRef {
    use DataType::{List, Null, Struct};
    let declared = declared.map_or(&Null, |it| it.data_type());
    let kind = match (known.data_type(), guess.data_type(), declared) {
        (Struct(a), Struct(b), Struct(declared)) => Struct(guessed_again(a, b, declared)),
        (Struct(a), Struct(b), Null) => Struct(guessed_again(a, b, &Fields::empty())),
        (List(a), List(b), List(declared)) => List(suiting(a, b, Some(declared))),
        (List(a), List(b), Null) => List(suiting(a, b, None)),
        (a, b, Null) if !a.is_nested() && !b.is_nested() => common(a, b),
        _ => return known.clone(),
    };
    known.as_ref().clone().with_data_type(kind).into()
}

/// The type for the values of two guesses. Reading refuses a number that it would not keep.
fn common(a: &DataType, b: &DataType) -> DataType {
    use DataType::{Date32, Decimal128, Float64, Null, Timestamp, UInt64, Utf8};
    let width = |kind: &&DataType| match kind {
        Decimal128(_, scale) => (3, *scale),
        Float64 => (2, 0),
        UInt64 => (1, 0),
        _ => (0, 0),
    };
    match (a, b) {
        _ if a == b => a.clone(),
        (Null, it) | (it, Null) => it.clone(),
        _ if a.is_numeric() && b.is_numeric() => std::cmp::max_by_key(a, b, width).clone(),
        (Date32, it @ Timestamp(_, None)) | (it @ Timestamp(_, None), Date32) => it.clone(),
        (Timestamp(one, zone), Timestamp(other, its)) if zone == its => {
            Timestamp(*one.max(other), zone.clone())
        }
        _ => Utf8,
    }
}
