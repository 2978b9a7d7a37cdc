//! A commit that takes its place first, and is saved only if its writer approves of what lies ahead.
//!
//! Some checks only a writer can make, since they read rows. On a busy table more commits come during
//! any such check, so checking and then committing would never end. Instead the write goes in as a
//! transaction that only its own writer coordinates. Once its parts are placed nothing more can get
//! ahead of them. The writer inspects the tables, and asks for one verdict or the other. Later commits
//! wait meanwhile, as behind any part, and abort it if it takes too long.

use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use ledgerline_format::{Result, TableId, TxnId};

use crate::{Edit, Saved, Writer};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Reads the latest versions of a commit's tables, and fails if the commit must not follow them.
pub type Inspection<'a> = &'a (dyn Fn() -> BoxFuture<'a, Result<()>> + Sync);

/// What a writer checks for itself.
#[derive(Clone, Copy)]
pub(crate) struct Checks<'b> {
    pub rows: Option<Inspection<'b>>,
    /// Whether it goes as a transaction even with nothing to inspect, so that it is dated in turn (R8).
    pub takes_a_turn: bool,
}

impl Checks<'_> {
    pub const NONE: Self = Self { rows: None, takes_a_turn: false };

    pub fn is_none(self) -> bool {
        self.rows.is_none() && !self.takes_a_turn
    }
}

impl Writer {
    /// Like [`Self::commit`], if `inspection` passes when the tables hold every commit that comes first.
    pub async fn commit_if(&self, edits: Vec<Edit>, inspection: Inspection<'_>) -> Result<Saved> {
        match self.commit_inspected(edits.clone(), None, Some(inspection)).await {
            Err(error) => self.unless_repeated(&edits, error).await,
            saved => saved,
        }
    }

    /// Inspects for an attempt whose parts are all placed. False if it was aborted before that could be.
    pub(crate) async fn inspect(
        &self,
        txn: TxnId,
        tables: &[TableId],
        checks: Checks<'_>,
    ) -> Result<bool> {
        let Some(inspection) = checks.rows else { return Ok(true) };
        let fronts = try_join_all(tables.iter().map(|table| self.reaches_front(txn, *table)));
        if fronts.await?.contains(&false) {
            return Ok(false);
        }
        inspection().await.map(|()| true)
    }

    /// Waits until all that is ahead of a part has its version, or has been aborted.
    async fn reaches_front(&self, txn: TxnId, table: TableId) -> Result<bool> {
        loop {
            let head = self.logs().settled(&self.logs().log(table)).await?;
            let place = head.state.undecided().position(|part| part.txn == txn);
            match place {
                Some(1..) => self.objects().pause(LOOK_EVERY).await,
                place => return Ok(place.is_some()),
            }
        }
    }
}
