//! Which columns have statistics in a file where they have a null. No I/O.
//!
//! Spark drops a file unread if its statistics show that no row equals a value. But a null is not
//! unequal either, and the commit does not say what the condition was. So for each column, either Spark
//! is shown nothing beside a null, or it may not remove such a file.

use std::collections::BTreeSet;

use ledgerline::{Definition, LiveFile};
use ledgerline_format::{ColumnBounds, ColumnId, Field};
use serde::{Deserialize, Serialize};

use crate::failure::{Result, invalid};

/// The columns, with commas, by which Spark, PyIceberg and Polars skip files that have a null there, and
/// by which Spark overwrites beside such files. It is empty by default, since Spark then cannot update or
/// delete in those files. See journal/bugs/spark-deletes-nulls.md.
pub const SKIP_BESIDE_NULLS: &str = "ledgerline.skip-beside-nulls";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BesideNulls {
    /// For a mirror through which Spark does not write.
    #[default]
    All,
    Only(BTreeSet<ColumnId>),
}

impl BesideNulls {
    pub fn for_spark(definition: &Definition) -> Self {
        Self::Only(named(definition).map(|field| field.id).collect())
    }

    pub fn hides(&self, bounds: &ColumnBounds) -> bool {
        bounds.nulls && matches!(self, Self::Only(shown) if !shown.contains(&bounds.column))
    }
}

pub fn named(definition: &Definition) -> impl Iterator<Item = &Field> {
    let names =
        definition.properties.get(SKIP_BESIDE_NULLS).into_iter().flat_map(|it| it.split(','));
    names.filter_map(|name| definition.fields.iter().find(|field| field.name == name.trim()))
}

/// Refuses a commit of Spark's that may have removed some of these files by their statistics alone.
pub fn check_removal(definition: &Definition, files: &[LiveFile]) -> Result<()> {
    let has_null = |field: &&Field| {
        files.iter().any(|live| live.file.bounds.get(field.id).is_some_and(|it| it.nulls))
    };
    named(definition).find(has_null).map_or(Ok(()), |Field { name, .. }| {
        Err(invalid(format!(
            "Spark would remove a file in which {name:?} is null, and a condition such as <> or NOT \
             LIKE may have taken those rows by mistake. Take that column out of the table's property \
             {SKIP_BESIDE_NULLS}, or use MERGE or Ledgerline's connector"
        )))
    })
}
