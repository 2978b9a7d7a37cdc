//! Changes to a table's columns and settings. None touches a data file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Field};
use ledgerline_commit::{Edit, Saved};
use ledgerline_data::evolve;
use ledgerline_format::{Basis, Change};

use crate::{Commit, Definition, Error, Isolation, Operation, Reason, Result, Table};

/// Where these take a `path`, it is a column's name, or names joined by dots for a nested field.
impl Table {
    /// Adds a nullable column at the end. Existing rows hold null in it.
    pub async fn add_column(&self, field: &Field) -> Result<Commit> {
        self.alter(|next| evolve::add(next, None, field)).await
    }

    /// Adds a nullable field to the struct at `path`.
    pub async fn add_field(&self, path: &str, field: &Field) -> Result<Commit> {
        self.alter(|next| evolve::add(next, Some(path), field)).await
    }

    /// Renames a column. Older versions keep the old name.
    pub async fn rename_column(&self, path: &str, name: &str) -> Result<Commit> {
        self.alter(|next| evolve::rename(next, path, name)).await
    }

    /// Drops a column, unless it is a key or a partition. Older versions keep it.
    pub async fn drop_column(&self, path: &str) -> Result<Commit> {
        self.alter(|next| evolve::remove(next, path)).await
    }

    /// Gives a column a wider integer or float type, or a decimal more digits.
    pub async fn widen_column(&self, path: &str, to: &DataType) -> Result<Commit> {
        self.alter(|next| evolve::widen(next, path, to)).await
    }

    /// Changes the settings that are given. A property with no value is removed.
    pub async fn configure(
        &self,
        retention: Option<Duration>,
        grace: Option<Duration>,
        isolation: Option<Isolation>,
        properties: BTreeMap<String, Option<String>>,
    ) -> Result<Commit> {
        let edit = |next: &mut Definition| {
            next.retention = retention.unwrap_or(next.retention);
            next.grace = grace.unwrap_or(next.grace);
            next.isolation = isolation.unwrap_or(next.isolation);
            evolve::set_properties(next, properties)
        };
        self.alter(edit).await
    }

    /// Commits any edit of the definition, such as several of [`evolve`]'s at once.
    pub async fn alter(&self, edit: impl FnOnce(&mut Definition) -> Result<()>) -> Result<Commit> {
        let definition = Some(Arc::new(evolve::revise(&*self.definition().await?, edit)?));
        let change = Change { operation: Operation::Alter, definition, ..Change::default() };
        self.commit_change(change, None).await
    }

    /// Commits a change that was worked out elsewhere. Any but a blind one needs a basis.
    pub async fn commit_change(&self, change: Change, basis: Option<Basis>) -> Result<Commit> {
        let saved = self.send_change(change, basis).await?;
        Ok(Commit { replayed: saved.replayed, ..Commit::at(saved.id, saved.marks[0]) })
    }

    pub(crate) async fn send_change(&self, change: Change, basis: Option<Basis>) -> Result<Saved> {
        let redefines = change.definition.is_some();
        // A writer may do some upkeep in passing, which is no part of its own work.
        let note = self.lake.note().filter(|_| change.operation != Operation::Resolve);
        let note = note.or_else(|| change.note.clone());
        let change = Some(Arc::new(Change { token: self.token.clone(), note, ..change }));
        let edit = Edit { table: self.id, name: self.name().to_owned(), change, basis };
        let result = self.lake.writer().commit(vec![edit]).await;
        if redefines && result.is_ok() || result.as_ref().is_err_and(is_out_of_date) {
            self.learn_definition().await;
        }
        result
    }

    /// Writes use the last definition seen, and a commit through a relay shows this process none.
    pub(crate) async fn learn_definition(&self) {
        // If this fails, the next write that does not fit reads it again.
        let _ = self.definition().await;
    }
}

pub(crate) fn is_out_of_date(error: &Error) -> bool {
    matches!(error, Error::Conflict { reason: Reason::Definition, .. })
}
