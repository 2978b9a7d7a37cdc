//! Recognising an engine's commit that arrives a second time.
//!
//! A second copy fails in many ways: it conflicts with the first, or its schema is out of date, or
//! its table has another name by now. After any such answer the engine deletes the files that the
//! first copy committed. So no failure is passed on until the table says that it lacks the snapshot.

use ledgerline::{Error, Lake, TableId};
use ledgerline_format::{FileName, layout};

use super::protocol::{CommitTable, Update};
use crate::Catalog;
use crate::failure::{Failure, Result};

/// What tells a commit that brings a snapshot from all others.
pub struct Identity {
    /// The table in whose folder the snapshot lies, whatever its name is now.
    table: TableId,
    key: FileName,
}

impl Identity {
    pub fn of(lake: &Lake, request: &CommitTable) -> Option<Self> {
        let snapshot = request.updates.iter().rev().find_map(|update| match update {
            Update::AddSnapshot { snapshot } => Some(snapshot),
            _ => None,
        })?;
        let table = layout::table_of(snapshot.manifest_list.strip_prefix(lake.uri())?)?;
        Some(Self { table, key: snapshot.idempotency_key() })
    }
}

impl Catalog {
    /// The table, if an earlier copy of a failed commit is saved there, and otherwise the failure.
    pub(super) async fn saved_before(
        &self,
        commit: Option<Identity>,
        failure: Failure,
    ) -> Result<TableId> {
        let (logs, Some(Identity { table, key })) = (self.lake.logs(), commit) else {
            return Err(failure);
        };
        match logs.settled(&logs.log(table)).await {
            Ok(head) if head.state.table.has_committed(key) => Ok(table),
            Ok(head) if key.stamp < head.state.swept.orphans => Err(Failure::Unknown(format!(
                "its snapshot is too old to be recognised ({failure})"
            ))),
            Ok(_) | Err(Error::NotFound(_)) => Err(failure),
            Err(error) => Err(Failure::Unknown(format!("{failure}, and then {error}"))),
        }
    }
}
