//! Definitions from Iceberg's schemas. No I/O.

use ledgerline::{Definition, TableOptions};
use ledgerline_data::{define, evolve};
use ledgerline_format::{ColumnId, PartitionField};

use super::wish::Wish;
use crate::failure::{Result, invalid, unsupported};
use crate::format::Format;
use crate::notes::{self, SortOrder, keep_comments};
use crate::properties::{self, PARTITION_BY, PARTITION_SEPARATOR, Properties};
use crate::schema::{Column, Kind, Schema};
use crate::spec::Spec;

/// A new table's definition. Its field ids are our own, and the engine adopts them.
pub fn create(
    schema: &Schema,
    spec: Option<&Spec>,
    order: Option<&SortOrder>,
    given: &Properties,
) -> Result<Definition> {
    let mut properties = given.clone();
    let format = properties.remove("format-version").map(|it| it.parse::<Format>()).transpose()?;
    let named = given.get(PARTITION_BY).into_iter().flat_map(|by| by.split(PARTITION_SEPARATOR));
    let partition_by = match spec.filter(|spec| !spec.fields.is_empty()) {
        Some(spec) => spec.texts(schema)?,
        None => named.map(str::to_owned).collect(),
    };
    let key = schema.identifier_field_ids.iter().map(|id| Ok(schema.name_of(*id)?.to_owned()));
    properties.retain(|key, _| !properties::is_derived(key));
    let key = key.collect::<Result<_>>()?;
    let options = TableOptions { partition_by, key, properties, ..TableOptions::default() };
    let mut definition = define(&schema.to_arrow()?, &options)?;
    format.unwrap_or_default().keep(&mut definition);
    keep_comments(schema, &mut definition)?;
    order.map(|order| order.keep(schema, &mut definition)).transpose()?;
    Ok(definition)
}

/// The definition of a table that is made anew. Its files are written, so it takes the engine's ids.
///
/// As in Iceberg, the table keeps the properties that are not given again.
pub fn replace(now: &Definition, wish: &Wish, shown: &Properties) -> Result<Definition> {
    let schema = wish.schema.as_ref().ok_or_else(|| invalid("a replace needs a schema"))?;
    let mut wanted = Definition {
        fields: schema.to_fields()?,
        key: schema.identifier_field_ids.clone(),
        ..now.clone()
    };
    let highest = notes::with_nested(&schema.fields).into_iter().map(Column::highest_id).max();
    let first_free = now.next_column.max(highest.unwrap_or_default() + 1);
    if schema.fields.iter().any(|column| column.id == 0) {
        return Err(invalid("a column's id must be 1 or more"));
    }
    // A table that is created so has the same partitions under other ids.
    let fresh = create(schema, wish.spec.as_ref(), None, &wish.set)?;
    let place = |id| fresh.fields.iter().position(|field| field.id == id).unwrap_or_default();
    let partitions = fresh.partition_by.iter().zip(first_free..);
    let partitions = partitions.map(|(by, id)| PartitionField {
        id,
        source: wanted.fields[place(by.source)].id,
        ..*by
    });
    wanted.partition_by = partitions.collect();
    wanted.next_column = first_free + wanted.partition_by.len() as ColumnId;
    keep_comments(schema, &mut wanted)?;
    configure(&mut wanted, wish, shown)?;
    Ok(evolve::revise(now, |next| evolve::replace(next, &wanted))?)
}

/// Sets the properties, the format and the order, once the columns are right.
fn configure(next: &mut Definition, wish: &Wish, shown: &Properties) -> Result<()> {
    properties::check(&wish.set, shown)?;
    let stored = wish.set.iter().filter(|(key, _)| !properties::is_derived(key));
    next.properties.extend(stored.map(|(key, value)| (key.clone(), value.clone())));
    next.properties.retain(|key, _| !wish.unset.contains(key));
    if let Some(format) = wish.format {
        format.keep(next);
    }
    if let Some(order) = &wish.order {
        order.keep(&Schema::of(next)?, next)?;
    }
    Ok(())
}

/// The next revision, if the wish changes the schema, the order, the format or the properties.
pub fn revise(now: &Definition, wish: &Wish, shown: &Properties) -> Result<Option<Definition>> {
    let mut next = Definition { revision: now.revision + 1, ..now.clone() };
    if let Some(wanted) = &wish.schema {
        evolve_struct(&mut next, None, &Schema::of(now)?.fields, &wanted.fields)?;
        let place = |id| wanted.fields.iter().position(|column| column.id == id);
        next.fields.sort_by_key(|field| place(field.id));
        keep_comments(wanted, &mut next)?;
        check_same(&next, wanted)?;
    }
    configure(&mut next, wish, shown)?;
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
        match (&was.kind, &column.kind) {
            (Kind::Struct { fields: old }, Kind::Struct { fields: new }) => {
                evolve_struct(next, Some(&path(&column.name)), old, new)?;
            }
            (old, new) if old != new => evolve::widen(next, &path(&column.name), &new.to_arrow()?)?,
            _ => {}
        }
    }
    Ok(last.iter().try_for_each(|was| evolve::remove(next, &path(&was.name)))?)
}
