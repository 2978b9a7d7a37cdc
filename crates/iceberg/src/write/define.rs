//! Definitions from Iceberg's schemas. No I/O.

use arrow::datatypes::Schema as ArrowSchema;
use ledgerline::{Definition, TableOptions};
use ledgerline_data::{define, evolve};

use super::protocol::{PartitionField, Spec};
use super::wish::Wish;
use crate::failure::{Result, unsupported};
use crate::notes::{SortOrder, keep_comments};
use crate::properties::{self, PARTITION_BY, PARTITION_SEPARATOR, Properties};
use crate::schema::{Column, Kind, Schema};

/// A new table's definition. Its field ids are our own, and the engine adopts them.
pub fn create(
    schema: &Schema,
    spec: Option<&Spec>,
    order: Option<&SortOrder>,
    given: &Properties,
) -> Result<Definition> {
    let mut properties = given.clone();
    if properties.remove("format-version").is_some_and(|version| version != "2") {
        return Err(unsupported("the format version is always 2"));
    }
    let named = given.get(PARTITION_BY).into_iter().flat_map(|by| by.split(PARTITION_SEPARATOR));
    let specified = spec.iter().flat_map(|spec| &spec.fields).map(|by| partition(schema, by));
    let partition_by = named.map(|by| Ok(by.to_owned())).chain(specified).collect::<Result<_>>()?;
    let key = schema.identifier_field_ids.iter().map(|id| Ok(schema.name_of(*id)?.to_owned()));
    let key: Vec<_> = key.collect::<Result<_>>()?;
    properties.retain(|name, _| !properties::is_derived(name));
    properties.retain(|name, value| key.is_empty() || !properties::is_default(name, value));
    let options = TableOptions { partition_by, key, properties, ..TableOptions::default() };
    let fields = schema.fields.iter().map(Column::to_arrow).collect::<Result<Vec<_>>>()?;
    let mut definition = define(&ArrowSchema::new(fields), &options)?;
    keep_comments(schema, &mut definition)?;
    order.map(|order| order.keep(schema, &mut definition)).transpose()?;
    Ok(definition)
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
    properties::check(&wish.set, shown)?;
    let mut next = Definition { revision: now.revision + 1, ..now.clone() };
    let stored = wish.set.iter().filter(|(key, _)| !properties::is_derived(key));
    next.properties.extend(stored.map(|(key, value)| (key.clone(), value.clone())));
    next.properties.retain(|key, _| !wish.unset.contains(key));
    if let Some(wanted) = &wish.schema {
        evolve_struct(&mut next, None, &Schema::of(now)?.fields, &wanted.fields)?;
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

fn evolve_struct(
    next: &mut Definition,
    within: Option<&str>,
    old: &[Column],
    new: &[Column],
) -> Result<()> {
    let path = |name: &str| within.map_or(name.to_owned(), |within| format!("{within}.{name}"));
    // A struct may never be empty, so only those whose names are wanted go first.
    let dropped = old.iter().filter(|was| new.iter().all(|column| column.id != was.id));
    let (first, last): (Vec<_>, _) =
        dropped.partition(|was| new.iter().any(|column| column.name == was.name));
    for was in first {
        evolve::remove(next, &path(&was.name))?;
    }
    let mut new = Vec::from_iter(new);
    new.sort_by_key(|column| column.id);
    for column in new {
        let Some(was) = old.iter().find(|was| was.id == column.id) else {
            evolve::add(next, within, &column.to_arrow()?)?;
            continue;
        };
        if was.name != column.name {
            evolve::rename(next, &path(&was.name), &column.name)?;
        }
        evolve_kind(next, &path(&column.name), &was.kind, &column.kind)?;
    }
    Ok(last.iter().try_for_each(|was| evolve::remove(next, &path(&was.name)))?)
}

fn evolve_kind(next: &mut Definition, path: &str, old: &Kind, new: &Kind) -> Result<()> {
    match (old, new) {
        _ if old == new => Ok(()),
        (Kind::Struct { fields: old }, Kind::Struct { fields: new }) => {
            evolve_struct(next, Some(path), old, new)
        }
        (Kind::List { element: old, .. }, Kind::List { element: new, .. }) => {
            evolve_kind(next, &format!("{path}.element"), old, new)
        }
        (Kind::Map { value: old, .. }, Kind::Map { value: new, .. }) => {
            evolve_kind(next, &format!("{path}.value"), old, new)
        }
        _ => Ok(evolve::widen(next, path, &new.to_arrow()?)?),
    }
}
