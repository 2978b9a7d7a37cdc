//! Bringing a dropped table back (R22).

use std::sync::Arc;

use ledgerline_format::{Change, Definition, Error, Naming, Operation, Result, TableId};
use ledgerline_log::{Target, check_name};

use crate::{Edit, Saved, Writer};

impl Writer {
    /// Gives a dropped table this name, and all that it had. `change` may have a note, and no more.
    pub async fn undrop_table(&self, table: TableId, name: &str, change: Change) -> Result<Saved> {
        check_name(name)?;
        Box::pin(self.try_to_undrop(table, name, change)).await.map_err(|error| match error {
            Error::NotFound(_) | Error::Expired(_) => not_dropped(name),
            Error::AlreadyExists(_) => Error::AlreadyExists(format!(
                "another table is named {name:?} now: bring this one back under a new name"
            )),
            error => error,
        })
    }

    async fn try_to_undrop(&self, table: TableId, name: &str, change: Change) -> Result<Saved> {
        let head = self.logs().settled(&self.logs().log(table)).await?;
        let state = &head.state;
        let definition = state.table.definition.as_deref().filter(|_| state.table.dropped);
        let definition = definition.ok_or_else(|| not_dropped(name))?;
        let last = state.table.mark.version.saturating_sub(1);
        if !state.table.has_kept_its_files() {
            return Err(Error::Unsupported(format!(
                "{name:?} was dropped in the format of release 0.1, which has no undrop: read it as \
                 of a time before the drop, and copy its rows"
            )));
        }
        // A damaged table would hold up snapshots and the cleanup of the lake log.
        self.logs().view(table, Target::Version(last)).await?;
        let next = Definition { revision: definition.revision + 1, ..definition.clone() };
        let (operation, definition) = (Operation::Undrop, Some(Arc::new(next)));
        let offsets = self.logs().shedding_places(table, &state.table).await;
        let change = Change { operation, definition, offsets, ..change };
        let edit = Edit::blind(table, name, Some(change));
        let naming = Naming::undrop(table, state.table.named_at, name);
        self.commit_inspected(vec![edit], Some(naming), None).await
    }
}

/// The error for a name that no table can be brought back by.
pub fn not_dropped(name: &str) -> Error {
    Error::NotFound(format!(
        "there is no dropped table to bring back as {name:?}: one is kept only for its retention"
    ))
}
