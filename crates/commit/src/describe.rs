//! What a writer must know of a table before it writes files: its id and its definition.
//!
//! Once a process has written, its route may know both, and then it waits behind no reader. Until then
//! it looks its tables up as a reader would, which needs no right to write.

use std::sync::Arc;

use ledgerline_format::{Definition, Error, Named, Result, TableId};
use ledgerline_log::{Description, check_name};

use crate::Writer;

impl Writer {
    /// The table that has this name now.
    pub async fn table_id(&self, name: &str) -> Result<TableId> {
        self.named(name).await?.table(name)
    }

    /// What has this name now.
    pub async fn named(&self, name: &str) -> Result<Named> {
        check_name(name)?;
        let guess = match self.route().can_describe() {
            true => self.logs().recall_table(name).await?,
            false => self.logs().guess_table(name).await?,
        };
        if let Some(id) = guess {
            match self.describe(id).await {
                Ok(described) if described.name.as_deref() == Some(name) => {
                    return Ok(Named::by_definition(id, &described.definition));
                }
                Err(error @ Error::Unavailable(_)) => return Err(error),
                _ => {}
            }
        }
        self.logs().names().await?.state.catalog.named(name)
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
        Ok(self.describe(table).await?.definition)
    }

    async fn describe(&self, table: TableId) -> Result<Description> {
        let description = match self.route().describe(table).await {
            Some(description) => description,
            None => self.logs().look_up(table).await?,
        };
        self.logs().log(table).note_definition(description.definition.clone());
        Ok(description)
    }
}
