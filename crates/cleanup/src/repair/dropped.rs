//! Giving up a table whose log was damaged or lost after its drop.
//!
//! It has no name that `drop_table` could go by, and would fail every vacuum and backup until its purge.

use ledgerline_bucket::Objects;
use ledgerline_format::{Catalog, Error, Result, TableId, layout};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;

use super::Repair;
use crate::damaged::{check_readable, shut_dropped};

/// The dropped table that an object belongs to. None also if the lake log is too damaged to tell.
pub async fn dropped_owner(objects: &Objects, key: &str) -> Result<Option<TableId>> {
    let Some(table) = layout::table_of(key) else { return Ok(None) };
    let lake = match Logs::new(objects.clone(), Shape::USUAL).lake().refresh().await {
        Err(Error::Corrupt { .. }) => return Ok(None),
        lake => lake?,
    };
    let catalog = &lake.state.catalog;
    Ok((catalog.dropped.contains_key(&table) && catalog.name_of(table).is_none()).then_some(table))
}

impl Repair {
    /// Deals with a dropped table whose log seems to be empty, as it also may during a purge.
    pub(super) async fn give_up_if_lost(
        &mut self,
        table: TableId,
        catalog: &Catalog,
    ) -> Result<()> {
        match check_readable(&self.logs, table).await {
            Err(Error::Corrupt { key, .. }) if layout::table_of(&key) == Some(table) => {
                self.give_up_dropped(table, catalog, "has lost its whole log").await
            }
            Err(Error::NotFound(_)) => Ok(()),
            outcome => outcome,
        }
    }

    pub(super) async fn give_up_dropped(
        &mut self,
        table: TableId,
        catalog: &Catalog,
        problem: &str,
    ) -> Result<()> {
        let last = catalog.dropped_tables().find(|(id, _)| *id == table);
        let label = last.map_or(table.to_string(), |(_, name)| format!("{name:?}"));
        let what = format!("the dropped table {label} {problem}, and cannot be undropped");
        // A rehearsal goes on, to name the pins and subscribers that would be lost with it.
        if self.gives_up(&table.to_string(), &what) || self.is_rehearsal {
            Box::pin(shut_dropped(&self.writer, table, catalog.named_at(table))).await?;
            self.heads.remove(&table);
            self.shortened.insert(table.into());
        }
        Ok(())
    }
}
