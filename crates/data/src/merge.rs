//! Comparing a user's schema with a table's, and growing the table's to hold it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field as ArrowField, Fields};
use ledgerline_format::{ColumnId, Definition, Field, Result, Type};

use crate::conform::item_of;
use crate::evolve::{children, children_mut, note_taken};
use crate::types::{Numbering, is_nested, leaf_type};
use crate::{arrow_type, widens};

/// Adds the fields of `given` that a revision lacks, at any depth, and widens those that are narrower.
///
/// Any other difference is left for the rows themselves to fit or not.
pub fn merge(next: &mut Definition, given: &Fields) -> Result<()> {
    let mut fields = next.fields.clone();
    merge_members(next, 0, &mut fields, given)?;
    next.fields = fields;
    Ok(())
}

fn merge_members(
    next: &mut Definition,
    parent: ColumnId,
    own: &mut Vec<Field>,
    given: &Fields,
) -> Result<()> {
    for given in given {
        if let Some(field) = own.iter_mut().find(|it| it.name == *given.name()) {
            merge_field(next, field, given.data_type())?;
            continue;
        }
        let first = next.next_column;
        let mut new = Numbering(&mut next.next_column).fields(std::slice::from_ref(given), 0)?;
        new.iter_mut().for_each(allow_nulls);
        own.extend(new);
        next.added_at.extend((first..next.next_column).map(|id| (id, next.revision)));
        note_taken(next, parent, first, given.name());
    }
    Ok(())
}

fn merge_field(next: &mut Definition, field: &mut Field, given: &DataType) -> Result<()> {
    match (&mut field.kind, given) {
        (_, DataType::Dictionary(_, values)) => merge_field(next, field, values)?,
        (_, DataType::RunEndEncoded(_, values)) => merge_field(next, field, values.data_type())?,
        (Type::Struct(own), DataType::Struct(given)) => merge_members(next, field.id, own, given)?,
        (Type::List(item) | Type::FixedList(item, _), _) if let Some(given) = item_of(given) => {
            merge_field(next, item, given.data_type())?;
        }
        (Type::Map { key, value }, DataType::Map(entries, _)) => {
            for (own, given) in [key, value].into_iter().zip(halves(entries)) {
                merge_field(next, own, given.data_type())?;
            }
        }
        (own, _) => {
            if let Some(wider) = leaf_type(given).and_then(|given| holding_both(own, given)) {
                *own = wider;
            }
        }
    }
    Ok(())
}

/// A map's key and value. They come in that order, unless their names say otherwise.
fn halves(entries: &ArrowField) -> Vec<&Arc<ArrowField>> {
    let DataType::Struct(pair) = entries.data_type() else { return Vec::new() };
    let mut pair = Vec::from_iter(pair);
    pair.sort_by_key(|it| (it.name() != "key", it.name() == "value"));
    pair
}

/// The narrowest type to which `own` can be widened, and that holds every value of `given`.
fn holding_both(own: &Type, given: Type) -> Option<Type> {
    if let (&Type::Decimal { precision, scale }, &Type::Decimal { precision: p, scale: s }) =
        (own, &given)
    {
        let needed = p + u8::try_from(scale - s).ok()?;
        return Some(Type::Decimal { precision: precision.max(needed.min(38)), scale });
    }
    let candidates = [own.clone(), given.clone(), Type::Int16, Type::Int32, Type::Int64];
    candidates.into_iter().find(|it| widens(own, it) && widens(&given, it))
}

/// Older rows have no value in a new field, and later ones need not have any in its parts.
fn allow_nulls(field: &mut Field) {
    field.nullable = true;
    match &mut field.kind {
        Type::Map { value, .. } => allow_nulls(value),
        kind => children_mut(kind).into_iter().for_each(allow_nulls),
    }
}

/// Why a table with the fields `own` would not take every row of one with the fields `asked`.
pub fn misfit(own: &[Field], asked: &[Field]) -> Option<String> {
    let is_asked = |field: &Field| asked.iter().any(|it| it.name == field.name);
    let extra = own.iter().find(|it| !it.nullable && !is_asked(it));
    let lacking = asked.iter().find_map(|asked| {
        let name = &asked.name;
        let Some(own) = own.iter().find(|it| it.name == *name) else {
            return Some(format!("it has no column {name:?}"));
        };
        let holds = match (&asked.kind, &own.kind) {
            (Type::FixedList(_, a), Type::FixedList(_, b)) => a == b,
            (a, b) if is_nested(a) => std::mem::discriminant(a) == std::mem::discriminant(b),
            (a, b) => widens(a, b) && asked.uuid == own.uuid,
        };
        let shown =
            |it: &Field| if it.uuid { "UUID".into() } else { arrow_type(&it.kind).to_string() };
        if !holds {
            return Some(format!("its {name:?} is {}, not {}", shown(own), shown(asked)));
        }
        if asked.nullable && !own.nullable {
            return Some(format!("its {name:?} cannot be null"));
        }
        misfit(&children(&own.kind), &children(&asked.kind))
            .map(|why| format!("in {name:?}, {why}"))
    });
    lacking.or_else(|| extra.map(|it| format!("it also requires {:?}", it.name)))
}
