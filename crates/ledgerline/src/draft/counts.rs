//! What a statement's count of rows tells the caller of a transaction.
//!
//! A count is true of every later snapshot, until a commit touches the rows that its statement
//! searched. So only from then on must other tables be read to fit it. If one could not be, the
//! transaction may not take away a row that came to it after that commit.

use std::pin::pin;

use futures::TryStreamExt;
use futures::future::try_join_all;
use ledgerline_format::{Filter, Mark, conflict};

use super::{Draft, SharedCut};
use crate::view::Reads;
use crate::{Error, Reason, Result, Table, TableView, Time, Version};

/// The count of one statement's rows, which its caller may never look at.
#[derive(Clone, Debug)]
pub struct RowCount {
    cut: SharedCut,
    table: Table,
    version: Version,
    searched: Reads,
}

impl RowCount {
    /// Has a view note what is searched in it. None if its reads are serializable already.
    pub(crate) fn of(view: &mut TableView, cut: &SharedCut) -> Option<Self> {
        let searched = view.reads.is_none().then(|| view.reads.insert(Reads::default()).clone())?;
        let (table, version) = (view.table().clone(), view.version());
        Some(Self { cut: cut.clone(), table, version, searched })
    }

    /// Says that the caller has been given it, so that later writes may rest on it.
    pub fn show(&self) {
        let searched = std::mem::take(&mut *self.searched.lock());
        let (table, version) = (self.table.clone(), self.version);
        self.cut.note_counted(Counted { table, version, searched });
    }
}

/// The rows of one version whose counts have been shown.
#[derive(Clone, Debug)]
pub struct Counted {
    pub table: Table,
    pub version: Version,
    pub searched: Vec<Filter>,
}

impl Counted {
    /// The first commit that may have changed a count.
    async fn outdated_by(&self) -> Result<Option<Mark>> {
        let (log, head) = (self.table.lake.logs().log(self.table.id), self.table.head().await?);
        let searched = Filter::Or(self.searched.clone());
        let mut batches = pin!(log.commits(&head, self.version + 1..=Version::MAX));
        while let Some(commits) = batches.try_next().await? {
            if let Some(it) = commits.iter().find(|it| conflict::touches(&it.change, &searched)) {
                return Ok(Some(it.mark));
            }
        }
        Ok(None)
    }
}

/// Whether every count that has been shown is still true.
pub async fn all_hold(cut: &SharedCut) -> Result<bool> {
    let counted = cut.counted();
    let outdated = try_join_all(Vec::from_iter(counted.iter().map(Counted::outdated_by))).await?;
    Ok(outdated.iter().all(Option::is_none))
}

/// Fails if a write that followed a count takes away a row that came when the count no longer held.
pub async fn check(cut: &SharedCut, drafts: &[&Draft]) -> Result<()> {
    let Some(fixed) = cut.fixed() else { return Ok(()) };
    for counted in cut.counted() {
        let (table, mut takers) = (counted.table.id, drafts.to_vec());
        takers.retain(|it| it.table.id != table && !it.together.contains(&table));
        takers.retain(|it| cut.follows_count(it.table.id) && it.taken_from(0) > 0);
        if takers.is_empty() {
            continue;
        }
        let Some(missed) = counted.outdated_by().await? else { continue };
        takers.retain(|it| it.base.as_ref().is_some_and(|base| base.mark.time > missed.time));
        for draft in takers {
            let before = Time(missed.time.0.saturating_sub(1));
            let then = match fixed.views_at(&[draft.table.id], before).await {
                Err(Error::NotFound(_)) => 0,
                views => views?.first().map_or(0, |view| view.mark.version),
            };
            if draft.first_row_after(then).await?.is_some_and(|it| draft.taken_from(it) > 0) {
                let name = counted.table.name().to_owned();
                return Err(Error::conflict(name, missed.version, Reason::ReadChanged));
            }
        }
    }
    Ok(())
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
