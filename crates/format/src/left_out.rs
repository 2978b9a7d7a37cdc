//! Fields that an upsert leaves out, and that must keep their values (R15).
//!
//! Its rows hold null there, which is right only while no row of the table has a value in them. A
//! table remembers which fields have never had one, so a committer can tell without reading rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::{Change, ColumnId, DataFile, Definition, Field, Operation, Table, Type};

/// The columns, and fields of structs, for which some rows give no value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeftOut {
    /// Those that their writer knew of.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub fields: BTreeSet<ColumnId>,
    /// And those with this id or a higher one, which it had not seen.
    pub from: ColumnId,
}

impl LeftOut {
    /// What both leave out.
    pub fn intersection(&self, other: &Self) -> Self {
        let has = |it: &Self, id| id >= it.from || it.fields.contains(&id);
        let fields =
            self.fields.union(&other.fields).filter(|id| has(self, **id) && has(other, **id));
        Self { fields: fields.copied().collect(), from: self.from.max(other.from) }
    }

    /// What either leaves out.
    pub fn union(mut self, other: Self) -> Self {
        self.fields.extend(other.fields);
        Self { from: self.from.min(other.from), ..self }
    }

    /// Whether it has every field that `other` has.
    pub fn covers(&self, other: &Self) -> bool {
        self.from <= other.from && other.fields.difference(&self.fields).all(|id| *id >= self.from)
    }

    /// Those that a definition has.
    pub fn among<'a>(&self, definition: &'a Definition) -> Vec<&'a Field> {
        let mut fields = reached(&definition.fields, &|_| true);
        fields.retain(|field| field.id >= self.from || self.fields.contains(&field.id));
        fields
    }
}

/// The fields that pass a test, and in the same way those of each struct among them.
/// A list or a map is one value, so nothing within it can be left out.
fn reached<'a>(fields: &'a [Field], test: &impl Fn(&Field) -> bool) -> Vec<&'a Field> {
    let mut all = Vec::new();
    for field in fields.iter().filter(|field| test(field)) {
        all.push(field);
        if let Type::Struct(members) = &field.kind {
            all.extend(reached(members, test));
        }
    }
    all
}

impl Definition {
    /// Whether a file may have a value in a field, which it may no longer have.
    pub fn may_be_filled_in(&self, field: ColumnId, file: &DataFile) -> bool {
        let came_later = |(id, added): &(ColumnId, u32)| *id == field && *added > file.revision;
        let bounds = file.bounds.get(field);
        bounds.map_or_else(|| !self.added_at.iter().any(came_later), |bounds| bounds.values)
    }
}

impl Change {
    /// Has a change by key refused if a field that it leaves out may hold a value.
    pub fn leaving_out(self, left_out: LeftOut) -> Self {
        Self { left_out: Some(left_out), keys: None, ..self }
    }

    /// What the log holds of it, once its conditions have been met.
    pub(crate) fn accepted(self: &Arc<Self>, table: &Table, has_basis: bool) -> Arc<Self> {
        if let Some(scope) = self.sharded {
            return Arc::new(Self { resolves: table.resolved_after(scope), ..Self::clone(self) });
        }
        let has_conditions = self.guard.is_some()
            || self.is_row_by_row
            || self.minds_conditions
            || self.lock.is_some();
        let has_read = has_basis && self.operation == Operation::Append;
        if self.by_key.is_none() && self.premise.is_none() && !has_conditions && !has_read {
            return self.clone();
        }
        let mut left_out = self.left_out.iter().zip(&table.definition);
        let is_whole = left_out.all(|(it, definition)| it.among(definition).is_empty());
        let overrules = self.by_key.is_some() && is_whole && !has_basis;
        let (left_out, guard, copied, lock, is_row_by_row) = Default::default();
        let omitted = self.omitted.clone().filter(|_| !overrules);
        let rest =
            Self { premise: None, minds_conditions: false, has_read, omitted, ..Self::clone(self) };
        Arc::new(Self { left_out, guard, copied, lock, is_row_by_row, overrules, ..rest })
    }

    /// The fields to which it may give their first values.
    pub(crate) fn fills<'a>(
        &'a self,
        definition: &'a Definition,
    ) -> impl Iterator<Item = ColumnId> + 'a {
        let copies = self.operation.keeps_rows() || matches!(self.operation, Operation::Restore(_));
        let filled = |file| {
            reached(&definition.fields, &|field| definition.may_be_filled_in(field.id, file))
        };
        self.add.iter().filter(move |_| !copies).flat_map(filled).map(|field| field.id)
    }
}

impl Table {
    /// Whether any row may have a value in one of these fields.
    pub fn may_have_values_in(&self, left_out: &LeftOut) -> bool {
        let mut fields = self.definition.iter().flat_map(|definition| left_out.among(definition));
        fields.any(|field| !self.unfilled.contains(&field.id))
    }

    /// What [`Self::unfilled`] is after a change.
    pub(crate) fn unfilled_after(&self, change: &Change) -> OrdSet<ColumnId> {
        let mut unfilled = self.unfilled.clone();
        if let Some(next) = change.definition.as_ref().filter(|next| !next.key.is_empty()) {
            let first_new = self.definition.as_ref().map_or(0, |last| last.next_column);
            let ids = reached(&next.fields, &|_| true).into_iter().map(|field| field.id);
            unfilled = ids.filter(|id| *id >= first_new || unfilled.contains(id)).collect();
        }
        let definition = change.definition.as_ref().or(self.definition.as_ref());
        if let Some(definition) = definition.filter(|_| !unfilled.is_empty()) {
            for id in change.fills(definition) {
                // A removal copies the set, which earlier states share, even if it finds nothing.
                if unfilled.contains(&id) {
                    unfilled.remove(&id);
                }
            }
        }
        unfilled
    }
}
