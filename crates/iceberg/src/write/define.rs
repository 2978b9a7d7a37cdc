//! Definitions from Iceberg's schemas. No I/O.

use std::collections::BTreeMap;

use arrow::datatypes::Field as ArrowField;
use itertools::Itertools;
use ledgerline::{Definition, Error, TableOptions};
use ledgerline_data::{define, evolve};
use ledgerline_format::ColumnId;

use super::protocol::{PartitionField, Spec};
use super::wish::Wish;
use crate::failure::{Result, unsupported};
use crate::notes::{SortOrder, keep_comments};
use crate::properties::{self, FORMAT_VERSION, PARTITION_BY, PARTITION_SEPARATOR, Properties};
use crate::schema::{Column, Kind, Schema};

/// A new table's definition. Its field ids are our own, and the engine adopts them.
pub fn create(
    schema: &Schema,
    spec: Option<&Spec>,
    order: Option<&SortOrder>,
    given: &Properties,
) -> Result<Definition> {
    let options = options(schema, spec, given)?;
    let mut definition = define(&schema.to_arrow()?, &options)?;
    keep_notes(schema, order, &mut definition).map(|()| definition)
}

/// The key, the partitions and the properties that a request asks for.
pub fn options(schema: &Schema, spec: Option<&Spec>, given: &Properties) -> Result<TableOptions> {
    let mut properties = given.clone();
    properties.remove(FORMAT_VERSION);
    let named = given.get(PARTITION_BY).into_iter().flat_map(|by| by.split(PARTITION_SEPARATOR));
    let specified = spec.iter().flat_map(|spec| &spec.fields).map(|by| partition(schema, by));
    let partition_by = named.map(|by| Ok(by.to_owned())).chain(specified).collect::<Result<_>>()?;
    let key = schema.identifier_field_ids.iter().map(|id| Ok(schema.name_of(*id)?.to_owned()));
    let key: Vec<_> = key.collect::<Result<_>>()?;
    properties.retain(|name, _| !properties::is_derived(name));
    properties.retain(|name, value| key.is_empty() || !properties::is_default(name, value));
    Ok(TableOptions { partition_by, key, properties, ..TableOptions::default() })
}

pub fn keep_notes(schema: &Schema, order: Option<&SortOrder>, to: &mut Definition) -> Result<()> {
    keep_comments(schema, to)?;
    order.map_or(Ok(()), |order| order.keep(schema, to))
}

fn partition(schema: &Schema, field: &PartitionField) -> Result<String> {
    let column = schema.name_of(field.source_id)?;
    match field.transform.as_str() {
        "identity" => Ok(column.to_owned()),
        unit @ ("year" | "month" | "day" | "hour") => Ok(format!("{unit}({column})")),
        other => match other.strip_prefix("bucket[").and_then(|rest| rest.strip_suffix(']')) {
            Some(buckets) => Ok(format!("bucket({buckets}, {column})")),
            None => Err(unsupported(format!("tables cannot be partitioned by {other}"))),
        },
    }
}

/// The next revision, if the wish changes the schema, the order or the properties.
pub fn revise(now: &Definition, wish: &Wish, shown: &Properties) -> Result<Option<Definition>> {
    properties::check(&wish.set, shown, wish.schema.is_some())?;
    let mut next = Definition { revision: now.revision + 1, ..now.clone() };
    let stored =
        wish.set.iter().filter(|(key, _)| !properties::is_derived(key) && *key != FORMAT_VERSION);
    next.properties.extend(stored.map(|(key, value)| (key.clone(), value.clone())));
    next.properties.retain(|key, _| !wish.unset.contains(key));
    if let Some(wanted) = &wish.schema {
        let mut later = Later::default();
        evolve_struct(&mut next, &mut later, None, &Schema::of(now)?.fields, &wanted.fields)?;
        later.apply(&mut next)?;
        let place = |id| wanted.fields.iter().position(|column| column.id == id);
        next.fields.sort_by_key(|field| place(field.id));
        keep_comments(wanted, &mut next)?;
        check_same(&next, wanted)?;
    }
    if let Some(order) = &wish.order {
        order.keep(&Schema::of(&next)?, &mut next)?;
    }
    if (&next.fields, &next.properties) == (&now.fields, &now.properties) {
        return Ok(None);
    }
    let adopt = |revised: &mut Definition| {
        *revised = next;
        Ok(())
    };
    Ok(Some(evolve::revise(now, adopt)?))
}

/// The engine may have written files already, so even the ids must be the ones that it asked for.
pub fn check_same(definition: &Definition, wanted: &Schema) -> Result<()> {
    let mut ours = Schema::of(definition)?;
    let mut key = wanted.identifier_field_ids.clone();
    key.sort_unstable();
    ours.identifier_field_ids.sort_unstable();
    if (&ours.fields, ours.identifier_field_ids) != (&wanted.fields, key) {
        return Err(unsupported("columns can only be added, renamed, widened, moved and dropped"));
    }
    Ok(())
}

/// What waits until every struct has been gone through.
#[derive(Default)]
struct Later {
    /// By id, as the engine numbered them across all structs. Each has the path of its struct.
    added: BTreeMap<ColumnId, (Option<String>, ArrowField)>,
    /// A struct may never be empty, so these go last.
    dropped: Vec<String>,
}

impl Later {
    fn apply(self, next: &mut Definition) -> Result<()> {
        for (within, field) in self.added.values() {
            evolve::add(next, within.as_deref(), field)?;
        }
        Ok(self.dropped.iter().try_for_each(|path| evolve::remove(next, path))?)
    }
}

fn evolve_struct(
    next: &mut Definition,
    later: &mut Later,
    within: Option<&str>,
    old: &[Column],
    new: &[Column],
) -> Result<()> {
    let path = |name: &str| within.map_or(name.to_owned(), |within| format!("{within}.{name}"));
    for was in old.iter().filter(|was| new.iter().all(|column| column.id != was.id)) {
        match new.iter().any(|column| column.name == was.name) {
            true => evolve::remove(next, &path(&was.name))?,
            false => later.dropped.push(path(&was.name)),
        }
    }
    for column in new.iter().sorted_by_key(|column| column.id) {
        let Some(was) = old.iter().find(|was| was.id == column.id) else {
            later.added.insert(column.id, (within.map(str::to_owned), column.to_arrow()?));
            continue;
        };
        if was.name != column.name {
            evolve::rename(next, &path(&was.name), &column.name).map_err(|error| match error {
                // Engines would take this for a race, and try again.
                Error::AlreadyExists(why) => unsupported(format!("{why}: rename that one first")),
                error => error.into(),
            })?;
        }
        evolve_kind(next, later, &path(&column.name), &was.kind, &column.kind)?;
    }
    Ok(())
}

fn evolve_kind(
    next: &mut Definition,
    later: &mut Later,
    path: &str,
    old: &Kind,
    new: &Kind,
) -> Result<()> {
    match (old, new) {
        _ if old == new => Ok(()),
        (Kind::Struct { fields: old }, Kind::Struct { fields: new }) => {
            evolve_struct(next, later, Some(path), old, new)
        }
        (Kind::List { element: old, .. }, Kind::List { element: new, .. }) => {
            evolve_kind(next, later, &format!("{path}.element"), old, new)
        }
        (Kind::Map { value: old, .. }, Kind::Map { value: new, .. }) => {
            evolve_kind(next, later, &format!("{path}.value"), old, new)
        }
        _ => Ok(evolve::widen(next, path, &new.to_arrow()?)?),
    }
}
