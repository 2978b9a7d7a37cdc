//! Views of SQL (R23).
//!
//! A view has a table's log, whose definition holds a query and whose commits hold no rows. So it has
//! a name, a history, pins, a backup and an undrop as a table does.

use serde::{Deserialize, Serialize};

use crate::feature::VIEWS;
use crate::{Catalog, Change, Definition, Error, Operation, Result, TableId, Time};

/// The dialect of Ledgerline's own SQL.
pub const OWN_DIALECT: &str = "ledgerline";

/// What a view selects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlView {
    /// Each dialect, in lower case, with the query as it was written there.
    pub texts: Vec<(String, String)>,
    /// What its author called the catalog of the names that give none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub catalog: Option<String>,
    /// The namespace of the names that give none, by its levels.
    pub namespace: Vec<String>,
}

impl SqlView {
    /// The query in one dialect. None is ever translated.
    pub fn text(&self, name: &str, dialect: &str) -> Result<&str> {
        let found = self.texts.iter().find(|(it, _)| it == dialect);
        found.map(|(_, text)| text.as_str()).ok_or_else(|| {
            let known = Vec::from_iter(self.texts.iter().map(|(it, _)| it.as_str())).join(", ");
            Error::Unsupported(format!(
                "the view {name:?} is written for {known}, and has no text in the dialect \
                 {dialect}: read it there, or replace it with a text for each"
            ))
        })
    }
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Kind {
    Table,
    View,
}

impl Kind {
    /// Fails unless what has this name is of the `wanted` kind.
    pub fn require(self, wanted: Self, name: &str) -> Result<()> {
        if self == wanted { Ok(()) } else { Err(self.mistaken(name)) }
    }

    /// The error for a caller who takes one of this kind for the other.
    pub fn mistaken(self, name: &str) -> Error {
        Error::NotFound(match self {
            Self::View => format!("{name:?} is a view, and not a table"),
            Self::Table => format!("{name:?} is a table, and not a view"),
        })
    }
}

impl Definition {
    /// Whether it is a table's or a view's.
    pub fn kind(&self) -> Kind {
        if self.view.is_some() { Kind::View } else { Kind::Table }
    }
}

impl Catalog {
    /// The kind of what it [knows](Self::knows) by this id.
    pub fn kind_of(&self, id: TableId) -> Kind {
        if self.views.contains(&id) { Kind::View } else { Kind::Table }
    }

    /// A purge's record may come late, for a view that has been brought back.
    pub(crate) fn forget_view(&mut self, id: TableId) {
        if self.views.contains(&id) && !self.knows(id) {
            self.views.remove(&id);
        }
    }

    /// Like [`Self::table_at`], but it refuses a view.
    pub fn only_table_at(&self, name: &str, time: Time) -> Result<TableId> {
        let id = self.table_at(name, time)?;
        self.kind_of(id).require(Kind::Table, name).map(|()| id)
    }

    /// The names of one kind, with their ids.
    pub fn named(&self, kind: Kind) -> impl Iterator<Item = (&String, &TableId)> {
        self.names.iter().filter(move |(_, id)| self.kind_of(**id) == kind)
    }
}

impl Change {
    /// Whether it leaves a table a table, and a view a view with no rows.
    pub(crate) fn keeps_kind(&self, now: Option<&Definition>) -> bool {
        use Operation::{Alter, Create, Drop, Undrop};
        let next = self.definition.as_deref();
        let Some(first) = now.or(next) else { return true };
        let only_defines = matches!(self.operation, Create | Alter | Drop | Undrop)
            && self.add.is_empty()
            && self.is_blind();
        next.is_none_or(|next| next.kind() == first.kind())
            && (first.view.is_none() || only_defines && first.has_feature(VIEWS))
    }
}
