//! Upserts that leave fields out, which keep their values as of the commit's own version.
//!
//! A draft that has read its table copies the values at once, and conflicts as any merge does. One
//! that has not is sent as it is, on condition that those fields hold no value (R15). If they may,
//! it copies them from the latest version, and guards its keys from there on. It keeps its writes
//! as they were given, and so can do that again whenever the guard refuses it.

use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_commit::{Writer, explain};
use ledgerline_format::{DataFile, LeftOut, Refusal};
use ledgerline_log::View;
use tokio::time::Instant;

use super::Draft;
use super::fill::Filler;
use super::keyed::KeyedWrite;
use crate::{Error, Operation, Reason, Result, Target};

/// A write of a draft that has not read its table, as it was given.
#[derive(Clone, Debug)]
pub(super) enum Given {
    Append(Vec<DataFile>),
    ByKey(KeyedWrite),
}

impl Draft {
    /// What its upserts leave out, unless it has read the table.
    pub(super) fn left_out(&self) -> Option<LeftOut> {
        let each = self.given.iter().filter_map(|write| match write {
            Given::Append(_) => None,
            Given::ByKey(write) => write.left_out(),
        });
        each.reduce(LeftOut::union)
    }

    /// The fields that must hold no value if it is to be saved.
    pub(super) fn condition(&self) -> Option<LeftOut> {
        self.left_out().filter(|_| self.filled_at.is_none())
    }

    /// The same write, with the values that it leaves out of the rows that the draft has so far.
    pub(super) async fn fill(&self, mut write: KeyedWrite) -> Result<KeyedWrite> {
        let mut view = self.peek().await?;
        view.reads = None;
        for chunk in &mut write.chunks {
            self.check_fit(view.log_view(), &chunk.files, [chunk.revision])?;
            let filler = Filler::new(&view, &self.unread, &chunk.omissions);
            chunk.files = filler.fill(&chunk.files).await?;
        }
        Ok(write)
    }

    /// Makes its writes again, with the values that they leave out of the rows of this version.
    pub(super) async fn refill(&mut self, version: View) -> Result<()> {
        let (start, overlay) = (Some(version), Arc::default());
        let (unread, by_key, spent) = Default::default();
        let mut draft = Self { start, overlay, unread, by_key, spent, ..self.clone() };
        for write in self.given.clone() {
            match write {
                Given::Append(files) => draft.record(Operation::Append, files),
                Given::ByKey(write) => draft.replace_unread(draft.fill(write).await?).await?,
            }
        }
        *self = draft;
        Ok(())
    }

    /// Makes its files ready to commit. It reads the table only if it is sure to have to.
    pub(super) async fn prepare(&mut self) -> Result<()> {
        let seen = self.condition().zip(self.table.lake.logs().log(self.table.id).cached());
        let is_filled = seen.is_some_and(|(it, head)| head.state.table.may_have_values_in(&it));
        match self.base.is_none() && (self.must_fill || is_filled) {
            true => Box::pin(self.fill_from_latest()).await,
            false => self.drop_own_dead_rows().await,
        }
    }

    async fn fill_from_latest(&mut self) -> Result<()> {
        let latest = self.table.lake.logs().view(self.table.id, Target::Latest).await?;
        self.filled_at = Some(latest.mark.version);
        self.refill(latest).await?;
        self.drop_own_dead_rows().await
    }

    /// Whether an error says that its condition was not met, or that an older release lost it.
    fn has_unmet_condition(&self, error: &Error) -> bool {
        let name = self.table.name();
        self.condition().is_some()
            && match error {
                Error::Conflict { table, reason: Reason::ReadChanged, .. } => table == name,
                error => *error == explain(name, Refusal::Malformed),
            }
    }

    /// Whether it guards its keys only because it has copied values.
    fn may_fill_again(&self) -> bool {
        self.filled_at.is_some() && self.since.is_none()
    }

    fn has_stale_values(&self, error: &Error) -> bool {
        let Error::Conflict { table, reason, .. } = error else { return false };
        self.may_fill_again() && table == self.table.name() && !reason.is_final()
    }
}

/// Paces the tries of one commit.
pub(super) struct Tries {
    first: Instant,
    last: Instant,
}

impl Tries {
    pub fn begin() -> Self {
        Self { first: Instant::now(), last: Instant::now() }
    }

    /// Whether reading the latest values would answer this refusal.
    pub fn can_answer(drafts: &[Draft], error: &Error) -> bool {
        drafts.iter().any(|it| it.has_unmet_condition(error) || it.has_stale_values(error))
    }

    pub async fn answer(&mut self, by: &Writer, drafts: &mut [Draft], error: &Error) -> Result<()> {
        if let Some(loser) = drafts.iter().find(|draft| draft.has_stale_values(error)) {
            let left = by.options().timeout.saturating_sub(self.first.elapsed());
            if left.is_zero() {
                return Err(Error::Unavailable(format!(
                    "others keep changing the rows of {:?} whose values this write must keep; \
                     try again, or give every column",
                    loser.table.name()
                )));
            }
            // A pause that grew would favour whoever has just won.
            by.objects().pause(left.min(self.last.elapsed() / 2)).await;
        }
        self.last = Instant::now();
        let due =
            drafts.iter_mut().filter(|it| it.has_unmet_condition(error) || it.may_fill_again());
        try_join_all(Vec::from_iter(due.map(Draft::fill_from_latest))).await.map(drop)
    }
}
