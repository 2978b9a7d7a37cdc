//! Keeps what a transaction shows its caller one snapshot with whatever else it reads.
//!
//! Rows that have been shown cannot be taken back, so a later table is read as it was then. It may
//! not lack a commit from before the transaction, and no date can prove that it does not. So the
//! first read begins with a look at the tables that the handle has used lately. Any other is read
//! fresh, and the commit is refused if that does not fit.

use std::collections::{BTreeSet, VecDeque};

use parking_lot::Mutex;

use super::TransactionTable;
use crate::draft::{counts, together};
use crate::{Result, TableId};

/// Each costs a transaction that reads one look at a head.
const MOST_RECENT: usize = 8;

/// The tables that a handle has opened or used last, the latest first.
#[derive(Debug, Default)]
pub struct RecentTables(Mutex<VecDeque<TableId>>);

impl RecentTables {
    pub fn note(&self, table: TableId) {
        let mut tables = self.0.lock();
        tables.retain(|it| *it != table);
        tables.push_front(table);
        tables.truncate(MOST_RECENT);
    }

    pub fn all(&self) -> BTreeSet<TableId> {
        self.0.lock().iter().copied().collect()
    }
}

/// Chooses versions for those of these tables that have none, to fit what has been read.
///
/// It matters only once rows have been shown, or a count that no longer holds, or if some of these
/// `will_be_shown`, or if the transaction may yield.
pub(super) async fn fit_to_reads(wanted: &[TransactionTable], will_be_shown: bool) -> Result<()> {
    let mut unread = BTreeSet::new();
    for table in wanted {
        unread.extend((!table.draft().await?.is_fixed()).then_some(table.table.id));
    }
    let Some(first) = wanted.first().filter(|_| !unread.is_empty()) else { return Ok(()) };
    let may_be_fresh = match wanted {
        _ if first.cut.must_fit(will_be_shown) => false,
        _ if first.cut.counts().is_empty() => true,
        [only] => Box::pin(only.draft().await?.start_if_counts_hold(&only.cut)).await?,
        _ => Box::pin(counts::all_hold(&first.cut)).await?,
    };
    if may_be_fresh {
        return Ok(());
    }
    let (slots, mut members) = (first.slots.lock().clone().unwrap_or_default(), Vec::new());
    for slot in slots.values() {
        members.push(slot.lock().await);
    }
    let drafts = members.iter_mut().flat_map(|it| it.as_mut()).map(|it| &mut it.draft);
    let (mut drafts, others): (Vec<_>, Vec<_>) =
        drafts.partition(|it| it.has_read() || unread.contains(&it.table_id()));
    if !drafts.iter().any(|it| it.has_read()) {
        return Ok(());
    }
    let cut = first.cut.get(&first.table.lake).await?;
    let are_all = !others.iter().any(|it| it.is_fixed());
    Box::pin(together::read_together(cut, &mut drafts, are_all)).await.map(drop)
}
