//! A commit that takes its place first, and is saved only if its writer approves of what lies ahead.
//!
//! Some checks only a writer can make, since they read rows. On a busy table more commits come during
//! any such check, so checking and then committing would never end. Instead the write goes in as a
//! transaction that only its own writer coordinates. Once its parts are placed nothing more can get
//! ahead of them. The writer inspects the tables, and asks for one verdict or the other. Later commits
//! wait meanwhile, as behind any part, and abort it if it takes too long.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use ledgerline_format::conflict::Reason;
use ledgerline_format::{Error, Operation, Result, TableId, TxnId};

use crate::{Edit, Saved, Writer};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Reads the latest versions of a commit's tables, and fails if the commit must not follow them.
pub type Inspection<'a> = &'a (dyn Fn() -> BoxFuture<'a, Result<()>> + Sync);

/// What a writer checks for itself.
#[derive(Clone, Copy)]
pub(crate) struct Checks<'a, 'b> {
    pub rows: Option<Inspection<'b>>,
    /// The edits whose premises a committer of an earlier release would pass over.
    pub premises: &'a [Edit],
}

impl Checks<'_, '_> {
    pub const NONE: Self = Self { rows: None, premises: &[] };

    pub fn is_none(self) -> bool {
        self.rows.is_none() && self.premises.is_empty()
    }
}

/// Lets any committer place these edits. Says whether only some could before.
pub(crate) fn take_over_premises(edits: &mut [Edit]) -> bool {
    let mut has_any = false;
    let changes = edits.iter_mut().filter_map(|edit| edit.change.as_mut());
    for change in changes.filter(|it| it.leaves_premise_to_committer()) {
        Arc::make_mut(Arc::make_mut(change).premise.get_or_insert_default()).is_inspected = true;
        has_any = true;
    }
    has_any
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
        checks: Checks<'_, '_>,
    ) -> Result<bool> {
        try_join_all(checks.premises.iter().map(|edit| self.check_premise(edit))).await?;
        let Some(inspection) = checks.rows else { return Ok(true) };
        let fronts = try_join_all(tables.iter().map(|table| self.reaches_front(txn, *table)));
        if fronts.await?.contains(&false) {
            return Ok(false);
        }
        inspection().await.map(|()| true)
    }

    /// A part is placed behind no queued definition, so the latest is the one that it would be saved on.
    async fn check_premise(&self, edit: &Edit) -> Result<()> {
        let Some(change) = edit.change.as_ref().filter(|it| it.operation != Operation::Create)
        else {
            return Ok(());
        };
        let definition = self.latest_definition(edit.table).await?;
        let fits = definition.keeps_meaning_of(change);
        if fits && definition.keeps_omissions_of(change) {
            return Ok(());
        }
        let table = &self.logs().settled(&self.logs().log(edit.table)).await?.state.table;
        let reason = if fits { Reason::ReadChanged } else { Reason::Definition };
        Err(Error::conflict(&edit.name, table.defined_at, reason))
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
