//! What the drafts of one transaction share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_format::{LogId, Mark};
use ledgerline_log::Cut;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{Lake, Result, Searched, TableId, Target, Version};

/// The instant at which a transaction sees the lake, fixed by the first to ask.
#[derive(Clone, Debug, Default)]
pub struct SharedCut {
    cut: Arc<OnceCell<Cut>>,
    /// None if its reads are one snapshot by other means.
    in_turn: Option<Arc<Mutex<InTurn>>>,
}

/// The tables of a transaction that may read them one after another.
#[derive(Debug, Default)]
struct InTurn {
    joined: BTreeSet<TableId>,
    /// Those whose rows its caller has been given.
    shown: BTreeSet<TableId>,
    /// How many times its caller has used a table.
    uses: u64,
    /// What the statements searched whose counts its caller has been given. One that it fetched only
    /// after other uses has their number, and is no read unless another follows.
    counts: Vec<(Searched, Option<u64>)>,
    /// Whether it may yield, for which it must have read one snapshot.
    may_yield: bool,
    /// For such a one, the version that each table which its cut does not cover had at its first write.
    first_written: BTreeMap<TableId, Version>,
    /// The tables that it has read and not written, once it commits.
    only_read: Vec<(TableId, Mark)>,
}

impl InTurn {
    /// The tables that it may go on to read: its own, and those that its handle used last.
    /// There are none if the handle knows only its one table.
    fn likely(&self, lake: &Lake) -> (BTreeSet<TableId>, BTreeSet<TableId>) {
        let recent = &lake.recent().all() - &self.joined;
        let is_alone = self.joined.len() == 1 && recent.is_empty();
        if is_alone { Default::default() } else { (self.joined.clone(), recent) }
    }
}

impl SharedCut {
    /// For a transaction that may read tables one after another.
    pub fn in_turn() -> Self {
        Self { in_turn: Some(Arc::default()), ..Self::default() }
    }

    /// None until something has asked.
    pub fn fixed(&self) -> Option<&Cut> {
        self.cut.get()
    }

    pub async fn get(&self, lake: &Lake) -> Result<&Cut> {
        self.get_for(lake, &[]).await
    }

    /// Like [`Self::get`], for a statement that will read these tables together.
    pub async fn get_for(&self, lake: &Lake, names: &[String]) -> Result<&Cut> {
        let cut = self.cut.get_or_try_init(|| {
            let likely = self.in_turn.as_ref().map(|it| it.lock().likely(lake));
            let (opened, recent) = likely.unwrap_or_default();
            Box::pin(lake.logs().cut_for(names, opened, recent))
        });
        lake.logs().objects().in_time_at(LogId::Lake, cut).await
    }

    pub fn note_joined(&self, table: TableId) {
        self.in_turn.iter().for_each(|it| it.lock().joined.extend([table]));
    }

    pub fn note_shown(&self, table: TableId) {
        self.in_turn.iter().for_each(|it| it.lock().shown.extend([table]));
    }

    pub fn shown(&self) -> BTreeSet<TableId> {
        self.in_turn.as_ref().map(|it| it.lock().shown.clone()).unwrap_or_default()
    }

    pub fn note_use(&self) {
        self.in_turn.iter().for_each(|it| it.lock().uses += 1);
    }

    pub fn uses(&self) -> u64 {
        self.in_turn.as_ref().map_or(0, |it| it.lock().uses)
    }

    /// Notes that the caller has fetched the count of a statement that ended after so many `uses`.
    pub fn note_count(&self, searched: &Searched, uses: u64) {
        let Some(mut all) = self.in_turn.as_ref().map(|it| it.lock()) else { return };
        let late = Some(all.uses).filter(|it| *it > uses);
        all.counts.push((searched.clone(), late));
    }

    /// The counts that its writes may rest on.
    pub fn counts(&self) -> Vec<Searched> {
        let Some(all) = self.in_turn.as_ref().map(|it| it.lock()) else { return Vec::new() };
        let read = all.counts.iter().filter(|(_, late)| *late != Some(all.uses));
        read.map(|(searched, _)| searched.clone()).collect()
    }

    /// Has each table that is read fit the others, though no rows are shown.
    pub fn fit_every_table(&self) {
        self.in_turn.iter().for_each(|it| it.lock().may_yield = true);
    }

    /// Notes a write to a table. What that table gets from now on is sure to follow the first read.
    pub async fn note_written(&self, table: TableId) {
        let Some((all, cut)) = self.in_turn.as_ref().zip(self.fixed()) else { return };
        let may_yield = all.lock().may_yield;
        if may_yield && self.first_written(table).is_none() && !cut.covers(table) {
            // Without it a yield is only refused more often, and the write has been made.
            let version = cut.view(table, Target::Latest).await.map(|it| it.mark.version);
            all.lock().first_written.extend(version.ok().map(|it| (table, it)));
        }
    }

    pub fn first_written(&self, table: TableId) -> Option<Version> {
        self.in_turn.as_ref()?.lock().first_written.get(&table).copied()
    }

    /// Notes a table that has no part in the commit. A yield must still follow all that was read there.
    pub fn note_only_read(&self, table: TableId, mark: Mark) {
        self.in_turn.iter().for_each(|it| it.lock().only_read.push((table, mark)));
    }

    pub fn only_read(&self) -> Vec<(TableId, Mark)> {
        self.in_turn.as_ref().map(|it| it.lock().only_read.clone()).unwrap_or_default()
    }

    /// Whether the next table has to fit any that have been read.
    pub fn must_fit(&self, will_be_shown: bool) -> bool {
        let all = self.in_turn.as_ref().filter(|_| self.fixed().is_some()).map(|it| it.lock());
        all.is_some_and(|it| will_be_shown || it.may_yield || !it.shown.is_empty())
    }
}
