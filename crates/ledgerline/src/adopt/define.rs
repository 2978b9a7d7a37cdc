//! From a source's columns to a table's definition. No I/O.
//!
//! A table takes the source's field ids, since engines go by the ids in the files. Every other id
//! stays what it was at the last adoption, or else is new.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_data::adopted::recorded;
use ledgerline_data::{Shape, evolve};
use ledgerline_format::{Adoption, ColumnId, Field, PartitionField, Type};

use super::AdoptOptions;
use super::inventory::{Inventory, can_partition, exactly, malformed, refuse};
use crate::{Definition, Result, invalid};

/// Where the source has ids, ours begin here, which leaves it room to add columns.
const FIRST_OWN_ID: ColumnId = 1 << 15;

/// The definition for an inventory, at the revision of `earlier`. Gives the inventory the same ids.
pub fn definition(
    inventory: &mut Inventory,
    earlier: Option<&Definition>,
    options: &AdoptOptions,
) -> Result<Definition> {
    let has_ids = inventory.fields.iter().any(|field| field.id > 0);
    let mut next = earlier.cloned().unwrap_or_else(|| {
        let table = &options.table;
        Definition {
            next_column: if has_ids { FIRST_OWN_ID } else { 1 },
            retention: table.retention,
            grace: table.grace,
            isolation: table.isolation,
            properties: table.properties.clone(),
            ..Definition::default()
        }
    });
    if has_ids != (next.next_column >= FIRST_OWN_ID) {
        return Err(refuse(
            "a change of column mapping: drop the table, and adopt the source anew",
        ));
    }
    let mut numbering = Numbering { next: next.next_column, ids: BTreeMap::new() };
    numbering.fields(&mut inventory.fields, &next.fields)?;
    next.fields.clone_from(&inventory.fields);
    let partitions = inventory.partitions.iter().map(|&(source, transform)| {
        let (source, mut old) = (numbering.ids[&source], next.partition_by.iter());
        let old = old.find(|old| (old.source, old.transform) == (source, transform));
        old.cloned().unwrap_or_else(|| PartitionField { id: numbering.fresh(), source, transform })
    });
    next.partition_by = partitions.collect();
    next.next_column = numbering.next;
    if earlier.is_none() {
        next.key = key(inventory, &numbering.ids, &options.table.key)?;
    }
    next.adoption = Some(Arc::new(adoption(inventory, &numbering.ids, &next, options.own)));
    evolve::revise(&next, |_| Ok(()))?;
    describe_files(inventory, &numbering.ids, &next)?;
    Ok(next)
}

type Ids = BTreeMap<ColumnId, ColumnId>;

fn adoption(inventory: &Inventory, ids: &Ids, next: &Definition, own: bool) -> Adoption {
    let names = inventory.names.iter().filter_map(|(id, name)| Some((*ids.get(id)?, name.clone())));
    let mut names = Vec::from_iter(names);
    names.sort();
    names.dedup();
    let earlier = next.adoption.as_deref();
    Adoption {
        root: inventory.root.clone(),
        source: inventory.source.clone(),
        matching: inventory.matching,
        names,
        owned: own || earlier.is_some_and(|earlier| earlier.owned),
        readded: earlier.map(|earlier| earlier.readded.clone()).unwrap_or_default(),
    }
}

fn key(inventory: &Inventory, ids: &Ids, given: &[String]) -> Result<Vec<ColumnId>> {
    let columns = || inventory.fields.iter().filter(|field| can_partition(field));
    if given.is_empty() {
        let id = |id| ids.get(id).copied().filter(|id| columns().any(|field| field.id == *id));
        return Ok(inventory.key.iter().map(id).collect::<Option<_>>().unwrap_or_default());
    }
    let id = |name: &String| {
        let column = columns().find(|field| field.name == *name).map(|field| field.id);
        column.ok_or_else(|| invalid(format!("there is no column {name:?} that can be a key")))
    };
    given.iter().map(id).collect()
}

/// Leaves each file with the bounds that a commit records, under the table's ids.
fn describe_files(inventory: &mut Inventory, ids: &Ids, next: &Definition) -> Result<()> {
    let shape = Shape::new(Arc::new(next.clone()));
    if shape.key().count() < next.key.len() {
        return Err(refuse("the loss of a column of its key"));
    }
    inventory.constants =
        inventory.constants.iter().filter_map(|id| ids.get(id)).copied().collect();
    inventory.files.iter_mut().try_for_each(|entry| {
        if entry.deleted.max().is_some_and(|last| last >= entry.file.rows) {
            return Err(malformed(entry.uri(), "rows are deleted that it does not have"));
        }
        let all = &mut entry.file.bounds;
        all.0.retain_mut(|bounds| ids.get(&bounds.column).map(|id| bounds.column = *id).is_some());
        let is_constant = |id| inventory.constants.contains(&id);
        let of = |field: &Field| all.get(field.id).filter(|_| !is_constant(field.id)).cloned();
        let mut bounds = recorded(&shape, |field| Some(vec![of(field)?]))?;
        bounds.0.extend(all.0.drain(..).filter(|bounds| is_constant(bounds.column)));
        let partitions = entry.partitions.drain(..);
        bounds.0.extend(partitions.map(|(at, value)| exactly(next.partition_by[at].id, value)));
        let may_be_null = |it: &&Field| it.nullable && bounds.get(it.id).is_none_or(|it| it.nulls);
        if let Some(field) = shape.key().find(may_be_null) {
            let (uri, name) = (entry.uri(), &field.name);
            return Err(invalid(format!(
                "{uri} may hold nulls in {name:?}, which cannot be a key"
            )));
        }
        entry.file.bounds = bounds;
        Ok(())
    })
}

struct Numbering {
    next: ColumnId,
    /// From the inventory's ids to the table's.
    ids: Ids,
}

impl Numbering {
    fn fresh(&mut self) -> ColumnId {
        self.next += 1;
        self.next - 1
    }

    fn fields(&mut self, fields: &mut [Field], earlier: &[Field]) -> Result<()> {
        if fields.is_empty() {
            return Err(refuse("a schema or a struct with no fields"));
        }
        fields.iter_mut().try_for_each(|field| self.field(field, earlier))
    }

    fn field(&mut self, field: &mut Field, earlier: &[Field]) -> Result<()> {
        let is_same =
            |old: &&Field| if field.id > 0 { old.id == field.id } else { old.name == field.name };
        let old = earlier.iter().find(is_same);
        let id =
            if field.id > 0 { field.id } else { old.map_or_else(|| self.fresh(), |old| old.id) };
        if field.id >= FIRST_OWN_ID || self.ids.insert(field.id, id).is_some() {
            return Err(refuse(format!("the id {id} of {:?}, too high or used twice", field.name)));
        }
        field.id = id;
        let old = old.map(|old| evolve::children(&old.kind)).unwrap_or_default();
        match &mut field.kind {
            Type::Struct(members) => self.fields(members, &old),
            Type::List(item) | Type::FixedList(item, _) => self.field(item, &old),
            Type::Map { key, value } => self.field(key, &old).and(self.field(value, &old)),
            _ => Ok(()),
        }
    }
}
