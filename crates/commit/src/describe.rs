//! What a writer must know of a table before it writes files: its id and its definition.
//!
//! A relay may give both without this process reading any log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_format::{Definition, Error, Kind, Result, TableId};
use ledgerline_log::{Lookup, check_name};

use crate::Writer;

impl Writer {
    /// The table that has this name now.
    pub async fn table_id(&self, name: &str) -> Result<TableId> {
        Ok(self.find_table(name).await?.0)
    }

    /// The same, and whether this call has also brought the table's [`Self::definition`] up to date.
    pub async fn find_table(&self, name: &str) -> Result<(TableId, bool)> {
        let (table, kind, is_described) = self.look_up(name).await?;
        kind.require(Kind::Table, name).map(|()| (table, is_described))
    }

    /// The table or the view that has this name now.
    pub async fn holder(&self, name: &str) -> Result<(TableId, Kind)> {
        self.look_up(name).await.map(|(table, kind, _)| (table, kind))
    }

    async fn look_up(&self, name: &str) -> Result<(TableId, Kind, bool)> {
        check_name(name)?;
        match self.confirmed_guess(name).await {
            Ok(Some((table, kind))) => Ok((table, kind, true)),
            // The lake log would take a second timeout to say the same.
            Err(error @ Error::Unavailable(_)) => Err(error),
            _ => {
                let lookup = Lookup { is_for_writer: true, ..Lookup::of(name) };
                let catalog = &self.logs().look_up(lookup).await?.state.catalog;
                let table = catalog.table(name)?;
                let log = self.logs().log(table);
                log.is_definition_in_doubt.store(log.last_definition().is_some(), Relaxed);
                Ok((table, catalog.kind_of(table), false))
            }
        }
    }

    async fn confirmed_guess(&self, name: &str) -> Result<Option<(TableId, Kind)>> {
        let Some(table) = self.logs().guess_table(name).await? else { return Ok(None) };
        let description = self.logs().describe(table).await?;
        let kind = description.definition.kind();
        Ok((description.name.as_deref() == Some(name)).then_some((table, kind)))
    }

    /// A table's definition as last seen, read afresh only if it has never been seen.
    pub async fn definition(&self, table: TableId) -> Result<Arc<Definition>> {
        match self.logs().log(table).last_definition() {
            Some(definition) => Ok(definition),
            None => self.latest_definition(table).await,
        }
    }

    /// A table's definition as it is now, for a process that is about to write to it.
    pub async fn latest_definition(&self, table: TableId) -> Result<Arc<Definition>> {
        self.route().expect(self, table.into());
        let definition = self.logs().describe(table).await?.definition;
        self.logs().log(table).is_definition_in_doubt.store(false, Relaxed);
        Ok(definition)
    }
}
