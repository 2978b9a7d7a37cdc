//! Recognising an engine's commit that arrives a second time.
//!
//! A second copy fails in many ways: it conflicts with the first, or its schema is out of date, or
//! its table has another name by now. An engine takes any such answer to mean that nothing is saved,
//! and does its work again. So no refusal is passed on until the table says that it lacks the
//! snapshot, and has barred the copies that other catalogs may still have in hand.

use ledgerline::{Error, Lake, TableId};
use ledgerline_commit::explain;
use ledgerline_format::{Action, FileName, layout};

use super::protocol::CommitTable;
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
        let snapshot = request.last_snapshot()?;
        let table = layout::table_of(snapshot.manifest_list.strip_prefix(lake.uri())?)?;
        Some(Self { table, key: snapshot.idempotency_key(lake) })
    }
}

/// What a table's log says of a commit.
enum Fate {
    Saved,
    /// It is not saved, but a copy that is on its way may yet be.
    Open,
    Barred,
    NoTable,
    /// It can no longer be saved, and the log no longer says whether it was.
    Forgotten,
}

impl Catalog {
    /// The table, if an earlier copy of a failed commit is saved there, and otherwise the failure.
    pub(super) async fn saved_before(
        &self,
        commit: Option<Identity>,
        failure: Failure,
    ) -> Result<TableId> {
        let Some(commit) = commit else { return Err(failure) };
        // The request chooses this table, whatever it names.
        match self.require_to_fill(commit.table, &commit.table.to_string()).await {
            Ok(_) => {}
            Err(refusal) if refusal.is_refusal() => return Err(failure),
            Err(error) => return Err(Failure::Unknown(format!("{failure}, and then {error}"))),
        }
        let fate = match self.fate(&commit).await {
            Ok(Fate::Open) if failure.is_refusal() => self.bar(&commit).await,
            fate => fate,
        };
        Err(match fate {
            Ok(Fate::Saved) => return Ok(commit.table),
            Ok(Fate::Forgotten) => {
                Failure::Unknown(format!("its snapshot is too old to be recognised ({failure})"))
            }
            Ok(Fate::Barred) if !failure.is_refusal() => {
                Failure::Outdated("another copy of this request was refused".to_owned())
            }
            Ok(_) | Err(Error::NotFound(_)) => failure,
            Err(error) => Failure::Unknown(format!("{failure}, and then {error}")),
        })
    }

    async fn fate(&self, Identity { table, key }: &Identity) -> ledgerline::Result<Fate> {
        let logs = self.lake.logs();
        let state = &logs.settled(&logs.log(*table)).await?.state;
        Ok(if state.table.has_committed(*key) {
            Fate::Saved
        } else if key.stamp < state.swept.orphans {
            Fate::Forgotten
        } else if state.table.barred.contains(key) {
            Fate::Barred
        } else if state.position == 0 || state.is_dropped_for_good() {
            Fate::NoTable
        } else {
            Fate::Open
        })
    }

    async fn bar(&self, commit: &Identity) -> ledgerline::Result<Fate> {
        let barred =
            self.lake.writer().record(commit.table.into(), Action::Bar(commit.key)).await?;
        barred.map_err(|refusal| explain("its table", refusal))?;
        self.fate(commit).await
    }
}
