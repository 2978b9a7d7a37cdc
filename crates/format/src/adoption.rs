//! What a table remembers of the table, in another format, whose files it has taken in place.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Change, ColumnId, DataFile, Definition, Error, Operation, Table, Value};

/// Begins the name of a property that holds a rule of the table's source, which the table cannot
/// apply. It takes no new rows while it has one, but from its source.
pub const RULE: &str = "adopted-rule.";
/// The one rule that a table applies: it takes appends, and no write that takes a row away.
pub const APPEND_ONLY: &str = "adopted-rule.delta.appendOnly";
/// A property that has the source's partitions, if the table has others. A job that replaces the
/// partitions for which it has rows would then replace other rows than in the source.
pub const OTHER_PARTITIONS: &str = "adopted-partitions";
/// A property that says that the others are complete. Releases up to 0.3.0 set none of them.
pub const SETTINGS_READ: &str = "adopted-settings";

/// A table's source, and how its columns are found in that source's files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// The source's folder, with a trailing slash.
    pub root: String,
    /// Tells the source from any other table, even in the same folder.
    pub source: String,
    /// The revision that the last adoption brought.
    pub revision: u32,
    /// Whether names match in either case of ASCII letters.
    pub ignores_case: bool,
    /// By ascending `column`. A field that is not here is null in every adopted file.
    pub fields: Vec<StoredField>,
}

/// How one of a table's fields is found in an adopted file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredField {
    /// The table's field.
    pub column: ColumnId,
    /// Its field id in the files that have ids. Without one, it always goes by name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<ColumnId>,
    /// Its names in files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
}

impl Adoption {
    /// How a field is found, if the source has ever had it.
    pub fn field(&self, column: ColumnId) -> Option<&StoredField> {
        let place = self.fields.binary_search_by_key(&column, |field| field.column);
        self.fields.get(place.ok()?)
    }
}

/// What an adopted file's source says of it, and the file itself does not.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Adopted {
    /// The columns that have one value in all its rows, whatever the file holds. None is null.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constants: Vec<(ColumnId, Option<Value>)>,
}

/// Floats are compared by their total order, so each value equals itself.
impl Eq for Adopted {}

impl Adopted {
    /// A column's one value, if it is among the constants.
    pub fn constant(&self, column: ColumnId) -> Option<&Option<Value>> {
        self.constants.iter().find(|(id, _)| *id == column).map(|(_, value)| value)
    }
}

impl DataFile {
    /// Present if it was adopted.
    pub fn adopted(&self) -> Option<&Adopted> {
        self.seal.as_ref()?.adopted.as_deref()
    }
}

impl Definition {
    /// Fails if a dynamic overwrite might replace other rows here than it did in the table's source.
    pub fn check_dynamic_overwrite(&self) -> Result<(), Error> {
        let why = match self.properties.get(OTHER_PARTITIONS) {
            Some(theirs) => format!(
                "the table's source has other partitions ({theirs}), so give a filter, as with \
                 REPLACE WHERE, or remove the table's property {OTHER_PARTITIONS}"
            ),
            None if self.adoption.is_some() && !self.properties.contains_key(SETTINGS_READ) => {
                format!(
                    "an older release adopted the table, whose source may have other partitions, so \
                     give a filter, as with REPLACE WHERE, or adopt it again with --settings-only. If \
                     its partitions are those that the job means, set its property {SETTINGS_READ} \
                     to \"read\""
                )
            }
            None => return Ok(()),
        };
        Err(Error::InvalidInput(format!("partitions cannot be overwritten dynamically: {why}")))
    }

    /// The property with a [rule](RULE) of its source that stands against this change.
    pub(crate) fn rule_against(&self, change: &Change) -> Option<&String> {
        let is_adoption = |next: &Arc<Self>| {
            next.adoption.as_ref().is_some_and(|it| it.revision == next.revision)
        };
        if self.adoption.is_none()
            || change.operation.keeps_rows()
            || change.definition.as_ref().is_some_and(is_adoption)
        {
            return None;
        }
        let adds = !change.add.is_empty() || matches!(change.operation, Operation::Restore(_));
        let takes = !change.remove.is_empty() || change.kill.is_some() || change.by_key.is_some();
        let mut rules = self.properties.keys().filter(|name| name.starts_with(RULE));
        rules.find(|name| if *name == APPEND_ONLY { takes } else { adds })
    }

    /// Whether a `later` revision has the same columns, and finds them alike in adopted files.
    pub fn reads_like(&self, later: &Self) -> bool {
        let mut stored = self.adoption.iter().flat_map(|it| &it.fields);
        let entry = |column| later.adoption.as_ref()?.field(column);
        self.fields == later.fields && stored.all(|it| entry(it.column) == Some(it))
    }

    /// Whether a catch-up since an `earlier` revision may have changed the names by which a field with
    /// an id is found in the files that have none.
    pub fn may_have_remapped_since(&self, earlier: &Self) -> bool {
        let mut stored = self.adoption.iter().chain(&earlier.adoption).flat_map(|it| &it.fields);
        self.adoption.as_ref().is_some_and(|it| it.revision > earlier.revision)
            && stored.any(|it| it.id.is_some() && !it.names.is_empty())
    }

    /// Has it find each field in adopted files as another revision does, if that has an entry for it.
    pub fn find_fields_like(&mut self, other: &Self) {
        let Some((own, other)) = self.adoption.as_mut().zip(other.adoption.as_ref()) else {
            return;
        };
        for stored in &mut Arc::make_mut(own).fields {
            if let Some(theirs) = other.field(stored.column) {
                stored.clone_from(theirs);
            }
        }
    }
}

impl Table {
    /// Whether it was adopted, and nothing but an adoption has taken a row or a file away, or changed
    /// which columns it has. Appends leave no trace here.
    pub fn is_as_adopted(&self) -> bool {
        let Some(definition) = &self.definition else { return false };
        let Some(adoption) = &definition.adoption else { return false };
        let renamed = definition.former_names.iter().map(|former| former.until);
        let mut altered = renamed.chain(definition.added_at.iter().map(|(_, revision)| *revision));
        // A new table's rows are its version 1.
        self.last_rewrite <= self.adopted_at.max(1)
            && definition.reverted_at <= adoption.revision
            && altered.all(|revision| revision <= adoption.revision)
    }
}

impl Change {
    /// Whether it creates a table with files in which some rows are dead. The ids of a new table's
    /// rows count from 0, so it needs no basis to know them.
    pub(crate) fn creates_with_dead_rows(&self) -> bool {
        self.operation == Operation::Create
            && self.undone > 0
            && !Self { kill: None, ..self.clone() }.needs_basis()
    }
}
