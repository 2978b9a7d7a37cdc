//! A write means what it would under the definition that it is saved on, or it is refused.
//!
//! A writer goes by the last definition that it saw. Its files and keys name that revision, and its
//! [`Premise`] has whatever else it took from it. `spec/conflicts.md` has the rules for users.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::conflict::Reason;
use crate::{Change, ColumnId, Definition, Field, Isolation, Refusal, Table, Type};

/// What must be true of a definition for a write to mean there what it meant to its writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Premise {
    /// These fields, to which it gives values, exist.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub filled: BTreeSet<ColumnId>,
    /// These fields, for which it has rounded numbers, are no wider than `float32`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub rounded: BTreeSet<ColumnId>,
    /// Each of these fields has kept the name that it had at the revision beside it.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub named: BTreeSet<(ColumnId, u32)>,
    /// No column, nor field of a struct, has one of these paths, under which it has passed over nulls.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub no_column: BTreeSet<String>,
    /// No column of the key has one of these names, which it passed over as it took its keys.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub no_key: BTreeSet<String>,
    /// No name has passed from one field to another since this revision.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub names_of: Option<u32>,
    /// No field has been added, renamed, dropped or restored since this revision.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fields_of: Option<u32>,
    /// The table is not serializable: it has read rows, and does not say which.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reads_unchecked: bool,
    /// The table's properties have this [hash](Definition::hash_of_properties).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub properties: Option<u64>,
}

impl Premise {
    /// Takes in that of another write of the same commit.
    pub fn extend(&mut self, other: Self) {
        let older = |a: Option<u32>, b| a.into_iter().chain(b).min();
        self.filled.extend(other.filled);
        self.rounded.extend(other.rounded);
        self.named.extend(other.named);
        self.no_column.extend(other.no_column);
        self.no_key.extend(other.no_key);
        self.names_of = older(self.names_of, other.names_of);
        self.fields_of = older(self.fields_of, other.fields_of);
        self.reads_unchecked |= other.reads_unchecked;
        self.properties = self.properties.or(other.properties);
    }

    /// Whether it is true of any definition.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether it is true of this one.
    pub fn holds_in(&self, now: &Definition) -> bool {
        let field = |id: &ColumnId| now.fields.iter().find_map(|field| field.find(*id));
        let has_kept_name = |(id, since): &(ColumnId, u32)| {
            !now.former_names.iter().any(|former| former.id == *id && former.until > *since)
        };
        let was_passed_over = |column: &Field| {
            self.no_column.iter().any(|path| column.has_path(path))
                || self.no_key.contains(&column.name) && now.key.contains(&column.id)
        };
        let has_same_fields = |since| {
            now.keeps_names_of(since) && now.added_at.iter().all(|(_, added)| *added <= since)
        };
        // A field that has gone has left a former name.
        let mut gone = now.former_names.iter().filter(|it| self.filled.contains(&it.id));
        gone.all(|former| field(&former.id).is_some())
            && self.rounded.iter().filter_map(field).all(|field| field.kind == Type::Float32)
            && self.named.iter().all(has_kept_name)
            && !now.fields.iter().any(was_passed_over)
            && self.names_of.is_none_or(|since| since >= now.reads_from_revision)
            && self.fields_of.is_none_or(has_same_fields)
            && !(self.reads_unchecked && now.isolation == Isolation::Serializable)
            && self.properties.is_none_or(|hash| hash == now.hash_of_properties())
    }
}

/// What a serializable transaction of several tables took from one that it read, besides the rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// Since this revision no field has been dropped, and no name has passed to another field.
    pub revision: u32,
    /// The table still has this name, by which the transaction found it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// These columns, which its conditions compared with rounded numbers, are no wider than `float32`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub rounded: BTreeSet<ColumnId>,
}

impl Seen {
    /// Fails unless it is still true of this table.
    pub fn check(&self, table: &Table) -> Result<(), Refusal> {
        let now = table.definition.as_ref().ok_or(Refusal::NoTable)?;
        let former = now.former_names.iter().filter(|it| it.until > self.revision);
        let (filled, names_of) = (former.map(|it| it.id).collect(), Some(self.revision));
        let rounded = self.rounded.clone();
        // A view has no rows, so what was read of it is its definition.
        let is_other_view = now.view.is_some() && now.revision != self.revision;
        if is_other_view
            || !(Premise { filled, names_of, rounded, ..Premise::default() }).holds_in(now)
        {
            return Err(Refusal::Conflict(table.defined_at, Reason::Definition));
        }
        match self.name.as_deref().zip(table.name.as_deref()) {
            Some((then, now)) if then != now => {
                Err(Refusal::Conflict(table.mark.version, Reason::Definition))
            }
            _ => Ok(()),
        }
    }
}

impl Definition {
    /// Whether a change leaves out just the fields that it lists. It does not once a name has passed
    /// to another field.
    pub fn keeps_omissions_of(&self, change: &Change) -> bool {
        change.left_out.is_none()
            || change.by_key.iter().all(|it| it.revision >= self.reads_from_revision)
    }

    /// Whether a change would mean here what it meant to its writer.
    pub fn keeps_meaning_of(&self, change: &Change) -> bool {
        change.premise.as_ref().is_none_or(|premise| premise.holds_in(self))
            && change.add.iter().all(|file| self.accepts(file))
            && change.by_key.as_ref().is_none_or(|by_key| {
                // A file that was written again no longer tells the names that its values were given by.
                let unchecked = by_key.revision.saturating_add(1)..self.reads_from_revision;
                self.accepts_keys(by_key.revision)
                    && !change.add.iter().any(|file| unchecked.contains(&file.revision))
            })
    }

    /// Whether no field has been renamed, dropped or restored since a revision.
    pub fn keeps_names_of(&self, revision: u32) -> bool {
        self.reverted_at <= revision && self.former_names.iter().all(|it| it.until <= revision)
    }

    /// What a writer tells the properties that it knows by.
    pub fn hash_of_properties(&self) -> u64 {
        let texts = self.properties.iter().flat_map(|(name, value)| [name, value]);
        texts.fold(0, |hash, text| xxh3_64_with_seed(text.as_bytes(), hash))
    }
}

impl Field {
    /// Whether this is its name, or that of a field of its struct after its own and a dot.
    fn has_path(&self, path: &str) -> bool {
        match (path.strip_prefix(&self.name), &self.kind) {
            (Some(""), _) => true,
            (Some(rest), Type::Struct(members)) if let Some(rest) = rest.strip_prefix('.') => {
                members.iter().any(|member| member.has_path(rest))
            }
            _ => false,
        }
    }

    /// Itself or the field within it that has this id.
    fn find(&self, id: ColumnId) -> Option<&Self> {
        match &self.kind {
            _ if self.id == id => Some(self),
            Type::Struct(members) => members.iter().find_map(|member| member.find(id)),
            Type::List(item) | Type::FixedList(item, _) => item.find(id),
            Type::Map { key, value } => key.find(id).or_else(|| value.find(id)),
            _ => None,
        }
    }
}
