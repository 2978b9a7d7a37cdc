//! Dropped tables, which can be brought back until cleanup finds that their retention is over.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_commit::not_dropped;
use ledgerline_format::{Basis, Filter, layout};
use serde::Serialize;

use crate::{Error, Lake, Result, Table, TableId, Time, Version};

const TABLES_AT_ONCE: usize = 32;

/// A table that can be brought back.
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
}

impl Table {
    /// Drops it, unless a row has come or gone after `version`, or it has lost its name.
    pub async fn drop_if_unchanged(&self, version: Version) -> Result<()> {
        let basis = Basis { version, read: Some(Filter::ALL), seen: None };
        self.lake.writer().drop_table_from(self.id, self.name(), Some(basis)).await?;
        Box::pin(ledgerline_cleanup::copy_places(self.lake.writer(), self.id)).await;
        Ok(())
    }
}

impl Lake {
    /// The tables that can be brought back, most recently dropped first.
    pub async fn dropped(&self) -> Result<Vec<DroppedTable>> {
        let head = self.logs().lake().refresh().await?;
        let tables = head.state.catalog.dropped_tables();
        let tables = Vec::from_iter(tables.map(|(id, name)| self.describe_dropped(id, name)));
        let tables: Vec<_> = stream::iter(tables).buffered(TABLES_AT_ONCE).try_collect().await?;
        Ok(tables.into_iter().flatten().collect())
    }

    /// Brings back the table that was last dropped with this name, or else the one with this id, with
    /// its history, its pins and its writers' places. It takes the name `to`, or else its last one.
    pub async fn undrop_table(&self, name: &str, to: Option<&str>) -> Result<Table> {
        let catalog = &self.logs().lake().refresh().await?.state.catalog;
        let by_name = catalog.dropped_tables().find(|(_, last)| *last == name);
        let by_id = || catalog.dropped_tables().find(|(id, _)| id.to_string() == name);
        let (id, last) = by_name.or_else(by_id).ok_or_else(|| not_dropped(name))?;
        let name = to.unwrap_or(last);
        self.writer().undrop_table(id, name, self.first_rows(Vec::new())).await?;
        Ok(self.table_by_id(id, name))
    }

    /// None if it has been brought back meanwhile, or can no longer be.
    async fn describe_dropped(&self, id: TableId, name: &str) -> Result<Option<DroppedTable>> {
        let head = match self.logs().settled(&self.logs().log(id)).await {
            Err(Error::NotFound(_)) => return Ok(None),
            Err(Error::Corrupt { key, problem }) if layout::table_of(&key) == Some(id) => {
                tracing::warn!(
                    table = name,
                    key,
                    problem,
                    "a dropped table is damaged, and cannot be undropped until that is mended"
                );
                return Ok(None);
            }
            head => head?,
        };
        let (table, name) = (&head.state.table, name.to_owned());
        let definition = table.definition.as_ref().filter(|_| head.state.can_undrop());
        let timestamp = table.mark.time;
        Ok(definition.map(|it| DroppedTable {
            name,
            id,
            timestamp,
            expires: timestamp + it.retention,
        }))
    }
}
