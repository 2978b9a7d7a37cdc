//! What a full run must erase before it may succeed.

use ledgerline_format::{Filter, IdSet};

use super::survey::Horizon;
use crate::{Error, LiveFile, Result, TableView};

/// The default is nothing, as in any other run.
#[derive(Default)]
pub struct Doomed {
    /// The rows that were dead when it began. A row stops being dead once no live file holds it.
    pub rows: IdSet,
    /// The files that may hold a field which had been dropped by then.
    files: Vec<LiveFile>,
}

impl Doomed {
    pub async fn of(view: &TableView, horizon: Horizon) -> Result<Self> {
        let rows = view.log_view().dead_rows(&[0..=u64::MAX]).await?;
        Ok(Self { rows, files: horizon.files_with_dropped(view).await? })
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.files.is_empty()
    }

    /// What a later view still has of it.
    pub async fn left_in(self, view: &TableView, horizon: Horizon) -> Result<Self> {
        let now = Self::of(view, horizon).await?;
        Ok(Self { rows: self.rows & now.rows, ..now })
    }

    /// Why the run has left it.
    pub async fn unfinished(&self, view: &TableView) -> Result<Error> {
        let (table, mut files) = (view.table(), view.files(&Filter::ALL).await?);
        files.retain(|live| self.rows.range_cardinality(live.row_range()) > 0);
        for live in files.iter().chain(&self.files) {
            // This fails for an imported file that the process may not read.
            table.lake.source_of(table.id, &live.file)?;
        }
        let what = match self.rows.len() {
            0 => "dropped columns".to_owned(),
            rows => format!("{rows} deleted rows"),
        };
        Ok(Error::Unavailable(format!(
            "{what} are still in the files of {:?}, which others are rewriting; compact again",
            table.name()
        )))
    }
}
