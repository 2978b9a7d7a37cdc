//! Dropped tables, which can be brought back until cleanup purges them.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::{Author, Error, Lake, Result, Table, TableId, Time};

const TABLES_AT_ONCE: usize = 32;

/// A table that can be undropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DroppedTable {
    /// Its last name, which other tables may have had too.
    pub name: String,
    /// What tells it from those.
    #[serde(serialize_with = "crate::history::as_text")]
    pub id: TableId,
    /// When it was dropped.
    pub timestamp: Time,
    /// When its retention is over, and cleanup may purge it.
    pub expires: Time,
    /// Who dropped it.
    pub author: Option<Arc<Author>>,
}

impl Lake {
    /// The tables that can be undropped, most recently dropped first.
    pub async fn dropped(&self) -> Result<Vec<DroppedTable>> {
        let head = self.logs().lake().refresh().await?;
        let tables = head.state.catalog.dropped_tables();
        let tables = Vec::from_iter(tables.map(|(id, name)| self.describe_dropped(id, name)));
        let tables: Vec<_> = stream::iter(tables).buffered(TABLES_AT_ONCE).try_collect().await?;
        Ok(tables.into_iter().flatten().collect())
    }

    /// Brings back the table that was last dropped with this name, with its history, its pins and
    /// its named writers. It takes the name `to`, or else its old one.
    pub async fn undrop_table(&self, name: &str, to: Option<&str>) -> Result<Table> {
        let head = self.logs().lake().refresh().await?;
        let found = head.state.catalog.dropped_tables().find(|(_, last)| *last == name);
        let (id, _) = found.ok_or_else(|| not_dropped(name))?;
        self.undrop_by_id(id, to.unwrap_or(name)).await
    }

    /// The same, for any of [`Self::dropped`].
    pub async fn undrop_by_id(&self, id: TableId, name: &str) -> Result<Table> {
        // A request would begin a log for an id that never was a table's.
        let head = self.logs().lake().refresh().await?;
        if head.state.catalog.dropped_tables().all(|(dropped, _)| dropped != id) {
            return Err(not_dropped(name));
        }
        match self.writer().undrop_table(id, name).await {
            Ok(_) => Ok(self.table_opened_as(id, name)),
            Err(Error::NotFound(_)) => Err(not_dropped(name)),
            Err(Error::AlreadyExists(_)) => Err(Error::AlreadyExists(format!(
                "another table is named {name:?} now: undrop this one under a new name"
            ))),
            Err(error) => Err(error),
        }
    }

    /// None if it has been undropped meanwhile, or is being purged.
    async fn describe_dropped(&self, id: TableId, name: &str) -> Result<Option<DroppedTable>> {
        let describe = async {
            let head = self.logs().settled(&self.logs().log(id)).await?;
            let table = &head.state.table;
            let is_kept = table.dropped && !table.purging;
            let Some(definition) = table.definition.as_ref().filter(|_| is_kept) else {
                return Ok(None);
            };
            let drop = self.table_by_id(id, name).digests(&head, 1).await?.pop();
            let (timestamp, author) = (table.mark.time, drop.and_then(|drop| drop.author));
            let expires = timestamp + definition.retention;
            Ok(Some(DroppedTable { name: name.to_owned(), id, timestamp, expires, author }))
        };
        match describe.await {
            Err(Error::NotFound(_)) => Ok(None),
            result => result,
        }
    }
}

fn not_dropped(name: &str) -> Error {
    Error::NotFound(format!(
        "there is no dropped table {name:?} to bring back: one is kept for its retention"
    ))
}
