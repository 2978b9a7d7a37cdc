//! Creating, renaming and dropping tables, all over the same few names.

use ledgerline_format::{Definition, Error, Position, Result, TableId};

use super::Client;
use crate::history::{Lookup, Naming};

impl Client {
    /// Makes the lasting tables, with their accounts.
    pub async fn found_banks(&self) -> Result<()> {
        for number in 0..self.world.plan.tables {
            let name = format!("bank-{number}");
            let table = Box::pin(self.naming(None, Some(&name), self.create(&name))).await?;
            self.world.history().banks.push(table);
            self.commit(&[self.open_accounts(table).await?]).await?;
        }
        Ok(())
    }

    pub(super) async fn change_names(&self) -> Result<()> {
        let (dice, writer) = (&self.world.dice, &self.writer);
        let (name, other) = dice.one_of([("a", "b"), ("b", "a")]);
        match dice.within(0..4) {
            0 => {
                Box::pin(self.naming(Some(name), Some(other), writer.rename_table(name, other)))
                    .await
            }
            1 => Box::pin(self.naming(Some(name), None, writer.drop_table(name))).await,
            _ => self.create_scratch(name).await.map(drop),
        }
    }

    /// Keeps both names in use, and moves them about, until the storm is over.
    pub async fn keep_renaming(&self) {
        while self.world.next_step().await {
            self.excuse(Box::pin(self.fill_and_rename()).await);
        }
    }

    async fn fill_and_rename(&self) -> Result<()> {
        for name in ["a", "b"] {
            if self.look_up(name).await?.is_none() {
                let table = self.create_scratch(name).await?;
                self.commit(&[self.append(table).await?]).await?;
            }
        }
        if self.world.dice.chance(0.5) {
            self.swap("a", "b").await
        } else {
            Box::pin(self.change_names()).await
        }
    }

    pub(super) async fn create_scratch(&self, name: &str) -> Result<TableId> {
        let table = Box::pin(self.naming(None, Some(name), self.create(name))).await?;
        self.world.history().scratch.push(table);
        Ok(table)
    }

    /// Two tables trade names, by way of a third.
    async fn swap(&self, one: &str, other: &str) -> Result<()> {
        let spare = format!("spare-{}", self.world.next_number());
        for (from, to) in [(one, &*spare), (other, one), (&spare, other)] {
            Box::pin(self.naming(Some(from), Some(to), self.writer.rename_table(from, to))).await?;
        }
        self.world.count("names: swapped");
        Ok(())
    }

    pub(super) async fn look_up(&self, name: &'static str) -> Result<Option<TableId>> {
        let known = self.world.history().lake_known;
        let table = match self.writer.table_id(name).await {
            Ok(table) => Some(table),
            Err(Error::NotFound(_)) => None,
            Err(error) => return Err(error),
        };
        self.process.trace(format_args!("finds {name} to be {table:x?}, lake {known} being known"));
        self.world.history().lookups.push(Lookup { name, known, table });
        Ok(table)
    }

    pub(super) fn know_of(&self, lake: Position) {
        let known = &mut self.world.history().lake_known;
        *known = lake.max(*known);
    }

    pub(super) async fn naming<T>(
        &self,
        from: Option<&str>,
        to: Option<&str>,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let naming = Naming { from: from.map(Into::into), to: to.map(Into::into), is_saved: None };
        self.process.trace(format_args!("sends {naming:?}"));
        let number = self.world.history().namings.len();
        self.world.history().namings.push(naming);
        let result = call.await;
        self.know_of(self.logs.lake().cached().map_or(0, |lake| lake.state.position));
        if !matches!(result, Err(Error::CommitUnknown(_))) {
            self.world.history().namings[number].is_saved = Some(result.is_ok());
        }
        result
    }

    pub(super) async fn create(&self, name: &str) -> Result<TableId> {
        Ok(self.writer.create_table(name, self.definition()).await?.id.table)
    }

    pub(super) fn definition(&self) -> Definition {
        let settings = &self.world.plan.settings;
        let (retention, grace) = (settings.retention, settings.grace);
        Definition { next_column: 2, retention, grace, ..Definition::default() }
    }
}
