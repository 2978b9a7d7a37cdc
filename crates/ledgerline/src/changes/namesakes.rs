//! Fields that have taken a dropped field's name. A subscriber sees no ids, so to it the two are one.

use std::mem::discriminant;
use std::sync::Arc;

use ledgerline_data::evolve::{all_fields, children, children_mut};
use ledgerline_data::widens;
use ledgerline_format::{Definition, Field, Type};

/// `later`, in which each field that has replaced one of `then` has that one's id, and so its values.
///
/// A field replaces another only if it has its name and can hold its values.
pub fn by_name(later: &Definition, then: &Definition) -> Definition {
    let mut renumbered = later.clone();
    renumber(renumbered.fields.iter_mut().collect(), &then.fields);
    renumbered
}

/// Whether `later` has replaced fields of `earlier` definitions, and none that was renamed after the
/// revision `known`. A subscriber has never counted such a field's values under its last name.
pub fn replaces_known<'a>(
    later: &Definition,
    earlier: impl Iterator<Item = &'a Arc<Definition>>,
    known: u32,
) -> bool {
    let mut replaces = false;
    for then in earlier {
        let renumbered = by_name(later, then);
        for (column, _) in renumbered.fields.iter().zip(&later.fields).filter(|(a, b)| a != b) {
            let fields = all_fields(std::slice::from_ref(column));
            let mut unseen = then.former_names.iter().filter(|it| it.until > known);
            if unseen.any(|old| fields.iter().any(|it| it.id == old.id && it.name != old.name)) {
                return false;
            }
            replaces = true;
        }
    }
    replaces
}

fn renumber(fields: Vec<&mut Field>, then: &[Field]) {
    let ids = Vec::from_iter(fields.iter().map(|field| field.id));
    for field in fields {
        let is_same = |old: &&Field| old.id == field.id;
        let is_replaced =
            |old: &&Field| old.name == field.name && !ids.contains(&old.id) && holds(field, old);
        if let Some(old) = then.iter().find(is_same).or_else(|| then.iter().find(is_replaced)) {
            field.id = old.id;
            renumber(children_mut(&mut field.kind), &children(&old.kind));
        }
    }
}

fn holds(new: &Field, old: &Field) -> bool {
    let (inner, written) = (children(&new.kind), children(&old.kind));
    if inner.is_empty() {
        return widens(&old.kind, &new.kind) && old.uuid == new.uuid;
    }
    let fits = |new: &Field| match written.iter().find(|old| old.name == new.name) {
        Some(old) => (new.nullable || !old.nullable) && holds(new, old),
        None => new.nullable,
    };
    let is_alike = match (&new.kind, &old.kind) {
        (Type::FixedList(_, length), Type::FixedList(_, other)) => length == other,
        (new, old) => discriminant(new) == discriminant(old),
    };
    is_alike && inner.iter().all(fits)
}
