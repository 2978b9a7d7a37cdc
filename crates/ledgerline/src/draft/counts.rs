//! What a statement's count of rows tells the caller of a transaction.
//!
//! A count that was fetched is a read. It is true of every later snapshot, until a commit touches the
//! rows that its statement searched. So only from then on must other tables be read to fit it.

use futures::future::try_join_all;

use super::{Draft, SharedCut};
use crate::{Error, Reason, Result, Searched};

/// The count of one statement's rows, which its caller may never look at.
#[derive(Clone, Debug)]
pub struct RowCount {
    cut: SharedCut,
    searched: Box<Searched>,
    uses: u64,
}

impl RowCount {
    pub(crate) fn new(cut: &SharedCut, searched: Searched) -> Self {
        Self { cut: cut.clone(), searched: Box::new(searched), uses: cut.uses() }
    }

    /// Says that the caller has been given it, so that later writes may rest on it.
    pub fn show(&self) {
        self.cut.note_count(&self.searched, self.uses);
    }
}

/// Whether every count that has been shown is still true.
pub async fn all_hold(cut: &SharedCut) -> Result<bool> {
    let counts = cut.counts();
    let changes = try_join_all(Vec::from_iter(counts.iter().map(Searched::first_change))).await?;
    Ok(changes.iter().all(Option::is_none))
}

/// Fails if another table was read at a time when a count no longer held.
pub async fn check(cut: &SharedCut, drafts: &[&Draft]) -> Result<()> {
    let check = async |count: &Searched| {
        let table = count.table();
        let apart = drafts.iter().filter(|it| it.table.id != table.id);
        let latest = apart.flat_map(|it| &it.base).map(|base| base.mark.time).max();
        let Some(latest) = latest.filter(|it| *it > count.view().timestamp()) else {
            return Ok(());
        };
        match count.first_change().await?.filter(|change| change.time < latest) {
            Some(change) => Err(Error::conflict(table.name(), change.version, Reason::ReadChanged)),
            None => Ok(()),
        }
    };
    let counts = cut.counts();
    try_join_all(Vec::from_iter(counts.iter().map(check))).await.map(drop)
}

impl Draft {
    /// Binds it to its latest version if every count holds there, and says whether they do.
    pub async fn start_if_counts_hold(&mut self, cut: &SharedCut) -> Result<bool> {
        let latest = self.ground().await?;
        let hold = all_hold(cut).await?;
        if hold {
            self.start = Some(latest);
        }
        Ok(hold)
    }
}
