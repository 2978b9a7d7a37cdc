//! What the drafts of one transaction share.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_format::LogId;
use ledgerline_log::Cut;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{Lake, Result, TableId};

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
}

impl InTurn {
    /// The tables that it may go on to read. There are none if the handle knows only its one table.
    fn likely(&self, lake: &Lake) -> BTreeSet<TableId> {
        let all = &self.joined | &lake.recent().all();
        if all.len() == 1 && all == self.joined { BTreeSet::new() } else { all }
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
            Box::pin(lake.logs().cut_for(names, likely.unwrap_or_default()))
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

    /// Whether the next table has to fit any that have been read.
    pub fn must_fit(&self, will_be_shown: bool) -> bool {
        let may_have_read = self.in_turn.is_some() && self.fixed().is_some();
        may_have_read && (will_be_shown || !self.shown().is_empty())
    }
}
