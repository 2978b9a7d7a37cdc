//! A query that has a name, in the terms of Iceberg's view specification.
//!
//! A view is kept as a table that takes no rows, with a [`SqlView`] in its definition. So it shares
//! the tables' names, and is renamed, dropped, pinned and read at a past time as they are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ColumnId, Definition, Error, Field, Result, TableId, Time};

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Named {
    Table(TableId),
    View(TableId),
}

impl Named {
    /// What a log with this definition holds.
    pub fn by_definition(id: TableId, definition: &Definition) -> Self {
        if definition.view.is_some() { Self::View(id) } else { Self::Table(id) }
    }

    /// Fails if it is a view. `name` is for the error.
    pub fn table(self, name: &str) -> Result<TableId> {
        match self {
            Self::Table(id) => Ok(id),
            Self::View(_) => Err(Error::NotFound(format!("{name:?} is a view, and not a table"))),
        }
    }

    /// Fails if it is a table.
    pub fn view(self, name: &str) -> Result<TableId> {
        match self {
            Self::View(id) => Ok(id),
            Self::Table(_) => Err(Error::NotFound(format!("{name:?} is a table, and not a view"))),
        }
    }
}

/// The versions of a view. Its properties are those of its definition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlView {
    /// The id of the version in force.
    pub current: u32,
    /// That version and some earlier ones, which an engine may make current again.
    pub versions: Vec<ViewVersion>,
    /// When each of those became current, oldest first.
    pub log: Vec<(Time, u32)>,
}

/// One query, and the columns that it gives.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewVersion {
    /// Unique within its view.
    pub id: u32,
    /// When it was made.
    pub time: Time,
    /// The query in each dialect that it has been written in.
    pub sql: Vec<Representation>,
    /// The query's columns take these names and types, in order.
    pub columns: Vec<Field>,
    /// What its author said of those columns, and of the fields within them.
    pub comments: Vec<(ColumnId, String)>,
    /// Versions with the same columns share this number.
    pub schema_id: u32,
    /// What its engine called this lake.
    pub default_catalog: Option<String>,
    /// The levels of the namespace in which the query's bare names are looked up.
    pub default_namespace: Vec<String>,
    /// Free-form notes, such as which engine made it.
    pub summary: BTreeMap<String, String>,
}

/// A query in one engine's SQL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Representation {
    /// Such as `ledgerline`, `spark` or `trino`.
    pub dialect: String,
    /// The text of the query.
    pub sql: String,
}

impl SqlView {
    /// As many versions are kept as Iceberg keeps unless it is told otherwise.
    const VERSIONS_KEPT: usize = 10;

    /// A view whose only version is this one, with the id 1.
    pub fn new(first: ViewVersion) -> Self {
        let empty = Self { current: 0, versions: Vec::new(), log: Vec::new() };
        empty.followed_by(first)
    }

    /// The version in force. None only if the view is malformed.
    pub fn current(&self) -> Option<&ViewVersion> {
        self.versions.iter().find(|version| version.id == self.current)
    }

    /// Gives `next` its ids and makes it current. Forgets the oldest version if there are many.
    pub fn followed_by(mut self, mut next: ViewVersion) -> Self {
        let is_alike =
            |it: &&ViewVersion| (&it.columns, &it.comments) == (&next.columns, &next.comments);
        let unused = self.versions.iter().map(|it| it.schema_id.saturating_add(1)).max();
        let schema_id = self.versions.iter().find(is_alike).map(|it| it.schema_id).or(unused);
        next.schema_id = schema_id.unwrap_or(0);
        next.id = self.versions.iter().map(|it| it.id).max().unwrap_or(0).saturating_add(1);
        self.current = next.id;
        self.log.push((next.time, next.id));
        self.versions.push(next);
        self.versions.drain(..self.versions.len().saturating_sub(Self::VERSIONS_KEPT));
        self.log.retain(|(_, id)| self.versions.iter().any(|version| version.id == *id));
        self
    }
}
