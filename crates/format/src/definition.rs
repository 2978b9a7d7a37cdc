//! A table's schema and settings.

use std::collections::BTreeMap;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::adoption::Adoption;
use crate::{ColumnId, DataFile, SqlView};

/// Everything about a table but its name and its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// Rises by one with each change to the definition.
    pub revision: u32,
    /// No name has passed from one field to another since this revision.
    pub reads_from_revision: u32,
    /// The last revision that brought back earlier fields.
    #[serde(default)]
    pub reverted_at: u32,
    /// The last revision that replaced the table, key and partitions included.
    #[serde(default, skip_serializing_if = "is_first")]
    pub replaced_at: u32,
    /// Present if it is a view, which has no rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view: Option<Arc<SqlView>>,
    /// The columns, in order.
    pub fields: Vec<Field>,
    /// The next unused id, for fields and partition fields alike. Ids start at 1.
    pub next_column: ColumnId,
    /// The names that fields have given up, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_names: Vec<FormerName>,
    /// The revision that added each field that the first revision lacked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added_at: Vec<(ColumnId, u32)>,
    /// Present if it has taken the files of a table in another format.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adoption: Option<Arc<Adoption>>,
    /// How rows are split between files.
    pub partition_by: Vec<PartitionField>,
    /// The columns that identify a row to an upsert.
    pub key: Vec<ColumnId>,
    /// How long a version stays readable once a newer one exists.
    pub retention: Duration,
    /// How long a write may take, from its first file to its commit.
    pub grace: Duration,
    /// The weakest isolation that a write may use.
    pub isolation: Isolation,
    /// Free-form settings.
    pub properties: BTreeMap<String, String>,
    /// Features without which the table must not be read.
    pub reader_features: Vec<String>,
    /// Features without which the table must not be written or cleaned.
    pub writer_features: Vec<String>,
}

#[allow(clippy::trivially_copy_pass_by_ref)]
fn is_first(revision: &u32) -> bool {
    *revision == 0
}

/// The first revision of a table with no columns, and the usual settings.
impl Default for Definition {
    fn default() -> Self {
        Self {
            revision: 0,
            reads_from_revision: 0,
            reverted_at: 0,
            replaced_at: 0,
            view: None,
            fields: Vec::new(),
            next_column: 1,
            former_names: Vec::new(),
            added_at: Vec::new(),
            adoption: None,
            partition_by: Vec::new(),
            key: Vec::new(),
            retention: Duration::from_hours(62 * 24),
            grace: Duration::from_hours(6),
            isolation: Isolation::default(),
            properties: BTreeMap::new(),
            reader_features: Vec::new(),
            writer_features: Vec::new(),
        }
    }
}

impl Definition {
    /// Whether the table has a key, and its property `key-index` is not `false`.
    pub fn has_key_index(&self) -> bool {
        !self.key.is_empty() && !self.turns_off("key-index")
    }

    /// Whether a property is `true`, in any case.
    pub fn turns_on(&self, property: &str) -> bool {
        self.properties.get(property).is_some_and(|it| it.eq_ignore_ascii_case("true"))
    }

    /// Whether a property is `false`, in any case.
    pub fn turns_off(&self, property: &str) -> bool {
        self.properties.get(property).is_some_and(|it| it.eq_ignore_ascii_case("false"))
    }

    /// Whether a new file, perhaps from an earlier revision, would be read as its writer meant.
    ///
    /// It would not if it has values under a name that now means another field.
    pub fn accepts(&self, file: &DataFile) -> bool {
        if file.revision >= self.reads_from_revision {
            return true;
        }
        let is_misread = |former: &FormerName| {
            let now = named(&self.fields, 0, former);
            now.is_some_and(|field| field.id != former.id)
                && self.held_at(former, file.revision)
                && file.bounds.get(former.id).is_none_or(|column| column.values)
        };
        file.revision >= self.reverted_at && !self.former_names.iter().any(is_misread)
    }

    /// Whether the names that the key's columns had at a revision mean no other fields now, and
    /// those that they have now meant no others then.
    pub fn accepts_keys(&self, revision: u32) -> bool {
        let is_misread = |former: &FormerName| {
            let now = named(&self.fields, 0, former).filter(|field| field.id != former.id);
            now.is_some_and(|field| self.key.contains(&former.id) || self.key.contains(&field.id))
                && self.held_at(former, revision)
        };
        revision >= self.reads_from_revision
            || revision >= self.reverted_at && !self.former_names.iter().any(is_misread)
    }

    /// Whether a field had this former name at a revision.
    fn held_at(&self, former: &FormerName, revision: u32) -> bool {
        let mut names = self.former_names.iter();
        names.find(|name| name.id == former.id && name.until > revision) == Some(former)
            && !self.added_at.iter().any(|(id, added)| *id == former.id && *added > revision)
    }
}

/// The field that has a former name now, among the members of `parent` and all within them.
fn named<'a>(fields: &'a [Field], parent: ColumnId, former: &FormerName) -> Option<&'a Field> {
    if parent == former.parent {
        return fields.iter().find(|field| field.name == former.name);
    }
    fields.iter().find_map(|field| {
        let within = |members| named(members, field.id, former);
        match &field.kind {
            Type::Struct(members) => within(members),
            Type::List(item) | Type::FixedList(item, _) => within(from_ref(item)),
            Type::Map { key, value } => within(from_ref(key)).or_else(|| within(from_ref(value))),
            _ => None,
        }
    })
}

/// Which concurrent commits refuse a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Isolation {
    /// Those that changed the same rows or keys.
    #[default]
    WriteSerializable,
    /// Also those that added or removed rows in what it read.
    Serializable,
}

/// A column, or a field within one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    /// Finds the field in a data file.
    pub id: ColumnId,
    /// What users call it now.
    pub name: String,
    /// What it holds.
    #[serde(rename = "type")]
    pub kind: Type,
    /// Whether it may be null.
    pub nullable: bool,
    /// Whether its 16 bytes are a UUID. A new [`Type`] would keep older releases from decoding the
    /// definition, and so from seeing which feature they lack.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uuid: bool,
}

impl Field {
    /// Whether it, or any field within it, holds UUIDs.
    pub fn has_uuids(&self) -> bool {
        match &self.kind {
            Type::Struct(members) => members.iter().any(Self::has_uuids),
            Type::List(item) | Type::FixedList(item, _) => item.has_uuids(),
            Type::Map { key, value } => key.has_uuids() || value.has_uuids(),
            _ => self.uuid,
        }
    }
}

/// A name that a field had until it was renamed or dropped. Imported files still use it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerName {
    /// The field.
    pub id: ColumnId,
    /// The struct that held it, or 0 for a column.
    pub parent: ColumnId,
    /// The name.
    pub name: String,
    /// The first revision in which it no longer had the name.
    pub until: u32,
}

/// The types of fields. They mean what Arrow's types of the same names mean.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Type {
    Boolean,
    Int8,
    Int16,
    Int32,
    Int64,
    Uint8,
    Uint16,
    Uint32,
    Uint64,
    Float32,
    Float64,
    Decimal { precision: u8, scale: i8 },
    String,
    Binary,
    FixedBinary(i32),
    Date,
    Time(TimeUnit),
    Timestamp { unit: TimeUnit, zone: Option<String> },
    Duration(TimeUnit),
    List(Box<Field>),
    FixedList(Box<Field>, i32),
    Struct(Vec<Field>),
    Map { key: Box<Field>, value: Box<Field> },
}

/// The unit of a time, timestamp or duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum TimeUnit {
    Second,
    Millisecond,
    Microsecond,
    Nanosecond,
}

/// A value derived from a column, which all the rows of a file share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionField {
    /// A file's bounds hold the derived value under this id, so pruning needs no other notion.
    pub id: ColumnId,
    /// The column that it is derived from.
    pub source: ColumnId,
    /// How it is derived.
    pub transform: Transform,
}

/// How a partition value follows from a column. Time units count from 1970, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Transform {
    Identity,
    Year,
    Month,
    Day,
    Hour,
    Bucket(u32),
}

/// Whether a table or a pin may have this name.
pub fn is_valid_name(name: &str) -> bool {
    name.len() <= 255
        && name.starts_with(|c: char| c.is_alphanumeric() || c == '_')
        && name.chars().all(|c| c.is_alphanumeric() || "_-.".contains(c))
}
