//! Changes to a definition. None needs a file rewritten.
//!
//! A `path` is a column's name, or names joined by dots for a field within one. The parts of lists
//! and maps are called `element`, `key` and `value`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field as ArrowField};
use ledgerline_format::{ColumnId, Definition, Error, Field, FormerName, Result, Type};

use crate::types::{Numbering, is_nested, leaf_type};
use crate::{arrow_type, check_property_name, define, extension, invalid, uuids, widens};

/// The next revision, after `edit`.
pub fn revise(
    definition: &Definition,
    edit: impl FnOnce(&mut Definition) -> Result<()>,
) -> Result<Definition> {
    let mut next = Definition { revision: definition.revision + 1, ..definition.clone() };
    edit(&mut next)?;
    define::take_up_uuids(&mut next);
    define::check(&next)?;
    crate::properties::check(&definition.properties, &next)?;
    Ok(next)
}

/// Adds a column, or a field to the struct at `within`. Existing rows hold null in it.
pub fn add(next: &mut Definition, within: Option<&str>, field: &ArrowField) -> Result<()> {
    if !field.is_nullable() {
        return Err(invalid(format!("{:?} must be nullable, for existing rows", field.name())));
    }
    let first = next.next_column;
    let new = Numbering(&mut next.next_column).fields(&[Arc::new(field.clone())], 0)?;
    let (parent, siblings) = match within {
        Some(path) => members(find(&mut next.fields, path)?)?,
        None => (0, &mut next.fields),
    };
    require_unused(siblings, field.name())?;
    siblings.extend(new);
    next.added_at.extend((first..next.next_column).map(|id| (id, next.revision)));
    note_taken(next, parent, first, field.name());
    Ok(())
}

/// Gives a field another name.
pub fn rename(next: &mut Definition, path: &str, name: &str) -> Result<()> {
    let (parent, siblings, index) = place(&mut next.fields, path)?;
    require_unused(siblings, name)?;
    let field = &mut siblings[index];
    let former = std::mem::replace(&mut field.name, name.to_owned());
    let id = field.id;
    next.former_names.push(FormerName { id, parent, name: former, until: next.revision });
    note_taken(next, parent, id, name);
    Ok(())
}

/// Removes a field. Its id is never used again.
pub fn remove(next: &mut Definition, path: &str) -> Result<()> {
    let (parent, siblings, index) = place(&mut next.fields, path)?;
    let field = siblings.remove(index);
    let id = field.id;
    if siblings.is_empty() {
        return Err(invalid(format!("{path:?} is the last field, so it cannot be dropped")));
    }
    if next.key.contains(&id) || next.partition_by.iter().any(|field| field.source == id) {
        return Err(invalid(format!("{path:?} is a key or a partition, so it cannot be dropped")));
    }
    list_names(&[field], parent, next.revision, &mut next.former_names);
    Ok(())
}

/// Gives a field a type that holds all of its present type's values.
pub fn widen(next: &mut Definition, path: &str, to: &DataType) -> Result<()> {
    let field = find(&mut next.fields, path)?;
    field.kind = leaf_type(to).filter(|to| widens(&field.kind, to)).ok_or_else(|| {
        invalid(format!(
            "{path:?} cannot widen from {} to {to}: only integers, floats and a decimal's \
             precision can grow",
            arrow_type(&field.kind)
        ))
    })?;
    Ok(())
}

/// The same for the type of an Arrow field, which may be an extension type.
pub fn widen_like(next: &mut Definition, path: &str, to: &ArrowField) -> Result<()> {
    extension::check_type(&to.clone().with_name(path))?;
    if find(&mut next.fields, path)?.uuid != uuids::is_uuid(to) {
        return Err(invalid(format!(
            "{path:?} cannot change to or from UUID in place: cast it into a new column or table"
        )));
    }
    widen(next, path, to.data_type())
}

/// Sets some properties. One with no value is removed.
pub fn set_properties(
    next: &mut Definition,
    given: BTreeMap<String, Option<String>>,
) -> Result<()> {
    let mut unknown = given.keys().filter(|it| !next.properties.contains_key(*it));
    unknown.try_for_each(|name| check_property_name(name))?;
    next.properties.retain(|name, _| !given.contains_key(name));
    next.properties.extend(given.into_iter().filter_map(|(name, value)| Some((name, value?))));
    Ok(())
}

/// Brings back the columns of an earlier revision. Only that revision's files may stay.
pub fn revert(next: &mut Definition, earlier: &Definition) {
    if earlier.replaced_at != next.replaced_at {
        return crate::replace::undo(next, earlier);
    }
    let (mut now, mut then) = (Vec::new(), Vec::new());
    list_names(&next.fields, 0, next.revision, &mut now);
    list_names(&earlier.fields, 0, next.revision, &mut then);
    next.former_names.extend(now.into_iter().filter(|name| !then.contains(name)));
    next.fields.clone_from(&earlier.fields);
    next.find_fields_like(earlier);
    (next.reads_from_revision, next.reverted_at) = (next.revision, next.revision);
}

/// Adds, renames and drops fields all at once. Those that stay must keep their ids.
pub fn replace_fields(next: &mut Definition, fields: Vec<Field>) {
    let (mut before, mut after) = (Vec::new(), Vec::new());
    list_names(&next.fields, 0, next.revision, &mut before);
    list_names(&fields, 0, next.revision, &mut after);
    next.fields = fields;
    next.former_names.extend(before.iter().filter(|name| !after.contains(name)).cloned());
    for new in after.iter().filter(|name| !before.contains(name)) {
        note_taken(next, new.parent, new.id, &new.name);
        if next.revision > 0 && before.iter().all(|old| old.id != new.id) {
            next.added_at.push((new.id, next.revision));
        }
    }
}

fn list_names(fields: &[Field], parent: ColumnId, until: u32, names: &mut Vec<FormerName>) {
    for field in fields {
        names.push(FormerName { id: field.id, parent, name: field.name.clone(), until });
        list_names(&children(&field.kind), field.id, until, names);
    }
}

/// Whether every row that was written with the fields `written` can be read with `fields`.
pub fn can_read(fields: &[Field], written: &[Field]) -> bool {
    fields.iter().all(|field| match written.iter().find(|other| other.id == field.id) {
        None => field.nullable,
        Some(other) if is_nested(&field.kind) => {
            can_read(&children(&field.kind), &children(&other.kind))
        }
        Some(other) => widens(&other.kind, &field.kind),
    })
}

/// The columns of `restored`, but wide enough and nullable enough to read the rows of `before` too.
pub fn holding(restored: &Definition, before: &Definition) -> Definition {
    fn loosen(field: &mut Field, written: &[Field]) {
        let other = written.iter().find(|other| other.id == field.id);
        field.nullable |= other.is_none_or(|other| other.nullable);
        match other {
            Some(other) if is_nested(&field.kind) => {
                let written = children(&other.kind);
                children_mut(&mut field.kind).into_iter().for_each(|it| loosen(it, &written));
            }
            Some(other) if widens(&field.kind, &other.kind) => field.kind = other.kind.clone(),
            _ => {}
        }
    }
    let mut both = restored.clone();
    both.fields.iter_mut().for_each(|field| loosen(field, &before.fields));
    both
}

/// For reading rows in `later`'s columns as `then` showed them: null in each field that it lacked.
///
/// A file keeps the values of a dropped field, so such a field is given an id that no file has.
pub fn as_shown(later: &Definition, then: &Definition) -> Definition {
    fn hide(field: &mut Field, shown: &[Field], unused: ColumnId) {
        let Some(same) = shown.iter().find(|other| other.id == field.id) else {
            field.id = unused;
            return;
        };
        let shown = children(&same.kind);
        children_mut(&mut field.kind).into_iter().for_each(|child| hide(child, &shown, unused));
    }
    let mut hidden = later.clone();
    hidden.find_fields_like(then);
    hidden.fields.iter_mut().for_each(|field| hide(field, &then.fields, later.next_column));
    hidden
}

/// The same columns, but that no two siblings have names which differ only in case.
pub(crate) fn named_apart(definition: &Definition) -> Definition {
    fn part(fields: Vec<&mut Field>, parent: ColumnId, until: u32, former: &mut Vec<FormerName>) {
        let are_alike = any_alike(fields.iter().map(|field| &field.name));
        for field in fields {
            let id = field.id;
            // All of them get their ids, so that no new name is a sibling's.
            if are_alike {
                former.push(FormerName { id, parent, name: field.name.clone(), until });
                field.name = format!("{}_{id}", field.name);
            }
            part(children_mut(&mut field.kind), id, until, former);
        }
    }
    let mut apart = Definition { revision: definition.revision + 1, ..definition.clone() };
    part(apart.fields.iter_mut().collect(), 0, apart.revision, &mut apart.former_names);
    apart
}

/// Whether any two names differ only in case.
pub(crate) fn any_alike<'a>(names: impl Iterator<Item = &'a String>) -> bool {
    let mut seen = BTreeSet::new();
    names.map(|name| name.to_lowercase()).any(|name| !seen.insert(name))
}

/// The fields directly within a type, to be changed.
pub fn children_mut(kind: &mut Type) -> Vec<&mut Field> {
    match kind {
        Type::Struct(fields) => fields.iter_mut().collect(),
        Type::List(item) | Type::FixedList(item, _) => vec![item],
        Type::Map { key, value } => vec![key, value],
        _ => Vec::new(),
    }
}

/// These fields, and all within them.
pub fn all_fields(fields: &[Field]) -> Vec<Field> {
    let within = fields.iter().flat_map(|field| all_fields(&children(&field.kind)));
    fields.iter().cloned().chain(within).collect()
}

/// The fields directly within a type.
pub fn children(kind: &Type) -> Vec<Field> {
    match kind {
        Type::Struct(fields) => fields.clone(),
        Type::List(item) | Type::FixedList(item, _) => vec![*item.clone()],
        Type::Map { key, value } => vec![*key.clone(), *value.clone()],
        _ => Vec::new(),
    }
}

/// A writer that missed this revision would put a reused name's values under the name's old id.
pub(crate) fn note_taken(next: &mut Definition, parent: ColumnId, id: ColumnId, name: &str) {
    let mut others = next.former_names.iter().filter(|former| former.id != id);
    if others.any(|former| former.parent == parent && former.name == name) {
        next.reads_from_revision = next.revision;
    }
}

fn require_unused(siblings: &[Field], name: &str) -> Result<()> {
    if name.is_empty() {
        return Err(invalid("a column's name cannot be empty"));
    }
    if siblings.iter().any(|field| field.name == name) {
        return Err(Error::AlreadyExists(format!("there is already a column {name:?}")));
    }
    Ok(())
}

fn members(field: &mut Field) -> Result<(ColumnId, &mut Vec<Field>)> {
    match &mut field.kind {
        Type::Struct(fields) => Ok((field.id, fields)),
        _ => Err(invalid(format!("{:?} is not a struct", field.name))),
    }
}

/// The struct that holds the field at `path`, that struct's fields, and which of them it is.
fn place<'a>(
    fields: &'a mut Vec<Field>,
    path: &str,
) -> Result<(ColumnId, &'a mut Vec<Field>, usize)> {
    let is_column = fields.iter().any(|field| field.name == path);
    let ((parent, siblings), name) = match path.rsplit_once('.') {
        Some((within, name)) if !is_column => (members(find(fields, within)?)?, name),
        _ => ((0, fields), path),
    };
    let index = siblings.iter().position(|field| field.name == name);
    Ok((parent, siblings, index.ok_or_else(|| not_found(path))?))
}

fn find<'a>(fields: &'a mut [Field], path: &str) -> Result<&'a mut Field> {
    let is_column = fields.iter().any(|field| field.name == path);
    let (candidates, name): (Vec<&mut Field>, _) = match path.rsplit_once('.') {
        Some((within, name)) if !is_column => (children_mut(&mut find(fields, within)?.kind), name),
        _ => (fields.iter_mut().collect(), path),
    };
    candidates.into_iter().find(|field| field.name == name).ok_or_else(|| not_found(path))
}

fn not_found(path: &str) -> Error {
    Error::NotFound(format!("there is no column {path:?}"))
}
