//! From a source's columns to a table's definition. No I/O.
//!
//! A field keeps the id that it had at the last adoption. A new one takes the source's id if the table
//! has not got that far, since engines can then read the source's files as they are.

use std::collections::{BTreeMap, HashSet};
use std::mem::discriminant;
use std::sync::Arc;

use itertools::Itertools;
use ledgerline::{Definition, Error, Result, TableOptions, partition_text};
use ledgerline_data::{arrow_type, evolve, widens};
use ledgerline_format::adoption::{Adoption, SETTINGS_READ, StoredField};
use ledgerline_format::feature::ADOPTED_FILES;
use ledgerline_format::{ColumnId, Field, PartitionField, Type};

use crate::inventory::{Format, Inventory, Partition, is_comparable, refuse};

/// A source's id is not taken beyond this, so that the table never runs out of them.
const HIGHEST_ID: ColumnId = 1 << 20;
/// The property that has the [order](Inventory::order) of the last source that was read.
const ORDER: &str = "adopted-metadata";
const ANEW: &str = "drop the table, and adopt the source anew";

/// From the inventory's ids to the table's.
type Ids = BTreeMap<ColumnId, ColumnId>;

/// The definition for an inventory, which follows `earlier`. Gives the inventory's files its ids.
pub fn definition(
    inventory: &mut Inventory,
    earlier: Option<&Definition>,
    options: &TableOptions,
) -> Result<Definition> {
    if !options.partition_by.is_empty() {
        return Err(Error::InvalidInput("an adopted table has its source's partitions".into()));
    }
    evolve::revise(earlier.unwrap_or(&Definition::default()), |next| {
        next.revision = earlier.map_or(0, |_| next.revision);
        let ids = take_fields(next, inventory)?;
        if earlier.is_none() {
            begin(next, inventory, &ids, options)?;
        } else if !options.key.is_empty() && key_of(next, &options.key)? != next.key {
            return Err(Error::InvalidInput(format!("the table has another key: {ANEW}")));
        }
        let mut needed = next.key.iter().chain(next.partition_by.iter().map(|it| &it.source));
        if !needed.all(|id| next.fields.iter().any(|field| field.id == *id)) {
            return Err(refuse(format!("the loss of a key's or a partition's column: {ANEW}")));
        }
        impose(next, inventory, &ids, options);
        inventory.order.map_or(Ok(()), |order| move_on_to(next, inventory.format, order))?;
        next.properties.extend(inventory.notes.iter().cloned());
        inventory.defaulted.retain_mut(|id| ids.get(id).map(|own| *id = *own).is_some());
        for entry in &mut inventory.files {
            entry.partitions.retain_mut(|((id, _), _)| ids.get(id).map(|own| *id = *own).is_some());
        }
        Ok(())
    })
}

/// Gives an adopted table its source's settings, and leaves its columns as they are.
pub fn settings(
    next: &mut Definition,
    inventory: &mut Inventory,
    options: &TableOptions,
) -> Result<()> {
    let mut caught_up = next.clone();
    let ids = take_fields(&mut caught_up, inventory).map_err(|_| {
        refuse(format!(
            "columns that differ so much from the table's: compare its settings with the source's, \
             and set its property {SETTINGS_READ} to \"read\""
        ))
    })?;
    // An older state of the source may lack a rule.
    inventory.order.map_or(Ok(()), |order| move_on_to(&mut caught_up, inventory.format, order))?;
    impose(next, inventory, &ids, options);
    Ok(())
}

fn impose(next: &mut Definition, inventory: &mut Inventory, ids: &Ids, options: &TableOptions) {
    note_lost_rules(next, inventory, ids, !options.key.is_empty());
    let warnings = inventory.settings.impose(next, other_partitions(next, inventory, ids));
    inventory.warnings.splice(..0, warnings);
}

/// Adds to the source's rules its key and its `NOT NULL`s, as far as the table lacks them.
fn note_lost_rules(next: &Definition, inventory: &mut Inventory, ids: &Ids, is_key_given: bool) {
    let (theirs, ours) = (evolve::all_fields(&inventory.fields), evolve::all_fields(&next.fields));
    let nullable = HashSet::<_>::from_iter(ours.iter().filter(|it| it.nullable).map(|it| it.id));
    let rules = &mut inventory.settings.rules;
    // A folder has no rules, whatever its first file says.
    for field in theirs.iter().filter(|it| !it.nullable && inventory.format != Format::Hive) {
        if ids.get(&field.id).is_some_and(|id| nullable.contains(id)) {
            rules.insert(format!("not-null.{}", field.name), "true".to_owned());
        }
    }
    let key = inventory.key.iter().map(|id| ids.get(id)).sorted();
    if !is_key_given && key.len() > 0 && !key.eq(next.key.iter().map(Some).sorted()) {
        let names = theirs.iter().filter(|it| inventory.key.contains(&it.id)).map(|it| &it.name);
        rules.insert("identifier-field-ids".to_owned(), names.format(", ").to_string());
    }
}

/// The source's partitions in words, unless they are the table's.
fn other_partitions(next: &Definition, inventory: &Inventory, ids: &Ids) -> Option<String> {
    let own = |&(id, transform): &Partition| PartitionField {
        id: 0,
        source: ids.get(&id).copied().unwrap_or(0),
        transform,
    };
    let theirs = inventory.partitions.iter().map(|it| partition_text(next, &own(it)));
    let theirs = theirs.chain(inventory.other_partitions.iter().cloned()).collect_vec();
    let ours = next.partition_by.iter().map(|it| partition_text(next, it));
    let differ = !ours.sorted().eq(theirs.iter().cloned().sorted());
    differ.then(|| if theirs.is_empty() { "none".to_owned() } else { theirs.join(", ") })
}

/// Fails if the table has followed a later state of its source.
fn move_on_to(next: &mut Definition, format: Format, order: (i64, i64)) -> Result<()> {
    let last = next.properties.insert(ORDER.to_owned(), format!("{} {}", order.0, order.1));
    let last: Option<(i64, i64)> =
        last.and_then(|it| it.split(' ').filter_map(|it| it.parse().ok()).collect_tuple());
    let Some((later, _)) = last.filter(|last| *last > order) else { return Ok(()) };
    let what = match format {
        Format::Delta => {
            format!("version {later} of its source, and this copy ends at {}", order.0)
        }
        _ => "a later metadata file than this".to_owned(),
    };
    Err(Error::InvalidInput(format!("the table has followed {what}: name the newest, or {ANEW}")))
}

/// Whether the next definition would say nothing new.
pub fn is_same(earlier: &Definition, next: &Definition) -> bool {
    let adoption =
        |it: &Definition| Some(Adoption { revision: 0, ..(**it.adoption.as_ref()?).clone() });
    earlier.fields == next.fields
        && adoption(earlier) == adoption(next)
        && earlier.properties == next.properties
        && (earlier.retention, earlier.isolation) == (next.retention, next.isolation)
}

/// Sets what a table keeps from its creation on.
fn begin(
    next: &mut Definition,
    inventory: &Inventory,
    ids: &Ids,
    options: &TableOptions,
) -> Result<()> {
    (next.retention, next.grace) = (options.retention, options.grace);
    (next.isolation, next.properties) = (options.isolation, options.properties.clone());
    next.reader_features.push(ADOPTED_FILES.to_owned());
    let comparable = |id: &ColumnId| {
        let field = next.fields.iter().find(|field| Some(&field.id) == ids.get(id));
        field.filter(|field| is_comparable(field)).map(|field| field.id)
    };
    for (source, transform) in &inventory.partitions {
        let Some(source) = comparable(source) else { continue };
        next.partition_by.push(PartitionField {
            id: next.next_column,
            source,
            transform: *transform,
        });
        next.next_column += 1;
    }
    next.key = match options.key.as_slice() {
        [] => inventory.key.iter().map(comparable).collect::<Option<_>>().unwrap_or_default(),
        names => key_of(next, names)?,
    };
    Ok(())
}

fn key_of(definition: &Definition, names: &[String]) -> Result<Vec<ColumnId>> {
    let id = |name: &String| Ok(ledgerline_data::comparable(&definition.fields, name, "a key")?.id);
    names.iter().map(id).collect()
}

/// Gives a definition the inventory's fields, and says how to find them.
fn take_fields(next: &mut Definition, inventory: &Inventory) -> Result<Ids> {
    let mut fields = inventory.fields.clone();
    let theirs = evolve::all_fields(&fields).into_iter().map(|it| it.id).chain([inventory.last_id]);
    let highest = theirs.filter(|id| *id <= HIGHEST_ID).max().unwrap_or(0);
    let earlier = next.adoption.clone().unwrap_or_default();
    let by_column =
        |stored: &[StoredField]| stored.iter().map(|it| (it.column, it.clone())).collect();
    let mut numbering = Numbering {
        unused: next.next_column..=highest,
        next: next.next_column.max(highest + 1),
        given: by_column(&inventory.stored),
        stored: by_column(&earlier.fields),
        ignores_case: inventory.format == Format::Delta,
        ids: Ids::new(),
    };
    numbering.members(&mut fields, &next.fields)?;
    evolve::replace_fields(next, fields);
    next.next_column = numbering.next;
    next.adoption = Some(Arc::new(Adoption {
        root: inventory.root.clone(),
        source: inventory.source.clone(),
        revision: next.revision,
        ignores_case: numbering.ignores_case,
        fields: numbering.stored.into_values().collect(),
    }));
    Ok(numbering.ids)
}

struct Numbering {
    /// The source's ids that the table has never used.
    unused: std::ops::RangeInclusive<ColumnId>,
    next: ColumnId,
    /// How fields are found in files, by the inventory's ids and by the table's.
    given: BTreeMap<ColumnId, StoredField>,
    stored: BTreeMap<ColumnId, StoredField>,
    ignores_case: bool,
    ids: Ids,
}

impl Numbering {
    fn members(&mut self, fields: &mut [Field], earlier: &[Field]) -> Result<()> {
        if fields.is_empty() {
            return Err(refuse("a schema or a struct with no fields"));
        }
        let (mut unmatched, mut names) =
            (Vec::from_iter(earlier), std::collections::BTreeSet::new());
        for field in fields {
            if field.name.is_empty() || !names.insert(field.name.clone()) {
                return Err(refuse(format!("the name {:?}, empty or used twice", field.name)));
            }
            let old = unmatched.iter().position(|old| self.is_same(field, old));
            // The rows of earlier versions have no value in a new field.
            field.nullable |= old.is_none() && !earlier.is_empty();
            self.field(field, old.map(|place| unmatched.remove(place)))?;
        }
        Ok(())
    }

    /// Whether the source's field is found in files as the table's `old` one is.
    fn is_same(&self, field: &Field, old: &Field) -> bool {
        let Some((new, old)) = self.given.get(&field.id).zip(self.stored.get(&old.id)) else {
            return false;
        };
        let alike =
            |(a, b): (&String, &String)| a == b || self.ignores_case && a.eq_ignore_ascii_case(b);
        new.id == old.id && (new.id.is_some() || new.names.iter().zip(&old.names).any(alike))
    }

    fn field(&mut self, field: &mut Field, old: Option<&Field>) -> Result<()> {
        let id = match old {
            Some(old) => check_follows(field, old).map(|()| old.id)?,
            None if self.unused.contains(&field.id) => field.id,
            None => {
                self.next += 1;
                self.next - 1
            }
        };
        if self.ids.insert(field.id, id).is_some() {
            return Err(refuse(format!("the id of {:?}, which is used twice", field.name)));
        }
        let stored = self.given.get(&field.id).cloned().unwrap_or_default();
        self.stored.insert(id, StoredField { column: id, ..stored });
        field.id = id;
        field.nullable |= old.is_some_and(|old| old.nullable);
        let old = old.map(|old| evolve::children(&old.kind)).unwrap_or_default();
        match &mut field.kind {
            Type::Struct(members) => self.members(members, &old),
            kind => {
                let mut parts = evolve::children_mut(kind).into_iter().enumerate();
                parts.try_for_each(|(place, part)| self.field(part, old.get(place)))
            }
        }
    }
}

/// Fails unless the table's earlier versions can be read with the field's new type.
fn check_follows(field: &Field, old: &Field) -> Result<()> {
    let (from, to) = (arrow_type(&old.kind), arrow_type(&field.kind));
    let follows = match from.is_nested() {
        true => discriminant(&old.kind) == discriminant(&field.kind),
        false => widens(&old.kind, &field.kind) && old.uuid == field.uuid,
    };
    let change = || refuse(format!("the change of {:?} from {from} to {to}: {ANEW}", field.name));
    follows.then_some(()).ok_or_else(change)
}
