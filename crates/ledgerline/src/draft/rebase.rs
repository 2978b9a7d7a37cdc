//! Answering a refusal: which of a write's conditions it names, and another way to meet that.

use futures::future::{join_all, try_join_all};
use ledgerline_commit::Retry;

use super::Draft;
use super::commit::Write;
use super::partial::Refill;
use super::redo::{Redone, upserts, yielding};
use super::since::catch_up_with_reads;
use crate::alter::is_out_of_date;
use crate::{Error, NotRedone, Reason, Result};

/// A condition that a refusal names, and that need not be the end of the write. If two tables were
/// opened by one name, a refusal is taken for the first of these that fits either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Unmet {
    /// Its reads were judged from its `since`, which is older than they are.
    Since,
    /// No new row may have one of its keys, and only those rows can tell.
    NewRows,
    /// The fields that its upserts leave out must hold no value, or still those that it has copied.
    Values,
    /// Its keys must be unchanged, unless it yields them.
    Keys,
    /// The files that it removes must be live, though their rows could be taken away by id.
    Files,
    /// No change by key may fall within the bounds of the rows that it takes away, which it has not claimed.
    Bounds,
}

impl Draft {
    fn unmet(&self, refusal: &Error, is_in_doubt: bool) -> Option<Unmet> {
        let Error::Conflict { version, reason, .. } = refusal else { return None };
        Some(match reason {
            Reason::ReadChanged if self.has_read_since(*version) => Unmet::Since,
            Reason::NewRows if !is_in_doubt => Unmet::NewRows,
            _ if self.must_copy_values(refusal) || self.has_stale_values(refusal) => Unmet::Values,
            Reason::SameKey if self.may_yield() => Unmet::Keys,
            Reason::SameFile if !self.effect.overlay.removed.is_empty() => Unmet::Files,
            Reason::SameKey if self.lacks_claims() => Unmet::Bounds,
            _ => return None,
        })
    }

    pub(super) fn is_named_by(&self, error: &Error) -> bool {
        matches!(error, Error::Conflict { table, .. } if table == self.table.name())
    }
}

impl Write {
    /// Rebases it, or gives the error that its caller is told.
    pub(super) async fn answer(&mut self, error: Error) -> Result<Retry> {
        let answered = match self.meet_conditions(error).await {
            Err(error) if is_out_of_date(&error) => self.grow_again(error).await,
            answered => answered,
        };
        answered.map_err(|error| self.explain(error))
    }

    async fn meet_conditions(&mut self, mut error: Error) -> Result<Retry> {
        if matches!(error, Error::Conflict { not_redone: Some(NotRedone::SetsKey), .. })
            && let Some(Redone::Statement(work)) = self.redone.pop()
        {
            self.drafts.insert(0, work.into_draft().await?);
            (self.statement, self.is_prepared) = (Some(Err(NotRedone::SetsKey)), false);
            return Ok(Retry::Now);
        }
        // What stops the passes of upserts need not stop a copy of all their values.
        let upserts = self.redone.extract_if(.., |it| matches!(it, Redone::Upsert(_)));
        self.drafts.extend(upserts.filter_map(Redone::into_upserts));
        if is_out_of_date(&error) && self.has_learnt_properties().await {
            return Ok(Retry::Now);
        }
        // A remedy may run into a refusal of its own, with no try.
        while let Some(unmet) = self.unmet(&error) {
            match self.meet(unmet, error).await? {
                Ok(retry) => return Ok(retry),
                Err(refusal) => error = refusal,
            }
        }
        Err(error)
    }

    /// Reads its tables' definitions, and says whether it has gone by other properties. Those say how
    /// rows are stored, and not what they mean.
    async fn has_learnt_properties(&self) -> bool {
        join_all(self.drafts.iter().map(|draft| draft.table.learn_definition())).await;
        let known = self.drafts.iter().map(Draft::known_properties);
        self.is_prepared && known.zip(&self.properties).any(|(now, then)| now != *then)
    }

    fn unmet(&self, refusal: &Error) -> Option<Unmet> {
        let named = self.drafts.iter().filter(|it| self.is_prepared && it.is_named_by(refusal));
        let each = Vec::from_iter(named.map(|draft| draft.unmet(refusal, self.is_in_doubt)));
        // Values can be copied again and again, so that must be sure to answer it.
        let are_all_values = each.iter().all(|it| *it == Some(Unmet::Values));
        each.into_iter().flatten().filter(|it| *it != Unmet::Values || are_all_values).min()
    }

    /// The inner error is another refusal.
    async fn meet(&mut self, unmet: Unmet, refusal: Error) -> Result<Result<Retry>> {
        let named = self.drafts.iter_mut().filter(|it| it.is_named_by(&refusal));
        match unmet {
            Unmet::Since => {
                let moved = catch_up_with_reads(&self.writer, Vec::from_iter(named), &refusal);
                return Ok(moved.await.map(|()| Retry::Now));
            }
            Unmet::NewRows => self.is_in_doubt = true,
            Unmet::Values => return self.copy_values(refusal).await,
            Unmet::Keys => {
                let drafts = std::mem::take(&mut self.drafts);
                (self.drafts, self.fixed, self.redone) = yielding::begin(drafts, &refusal).await?;
                self.is_in_doubt = false;
                return Ok(Ok(Retry::AfterPasses(refusal)));
            }
            Unmet::Files => named.for_each(|draft| draft.effect.keep_files()),
            Unmet::Bounds => {
                drop(try_join_all(Vec::from_iter(named.map(Draft::claim_taken))).await?)
            }
        }
        Ok(Ok(Retry::Now))
    }

    async fn copy_values(&mut self, refusal: Error) -> Result<Result<Retry>> {
        self.is_in_doubt = false;
        Ok(match self.tries.answer(&self.writer, &mut self.drafts, &refusal).await? {
            Refill::Done => Ok(Retry::Now),
            Refill::Locked => Ok(Retry::Locked),
            Refill::InPasses => upserts::begin(&mut self.drafts).await.map(|upserts| {
                self.redone.extend(upserts);
                Retry::AfterPasses(refusal)
            }),
        })
    }

    /// If it has lost a race to change a table's columns, it begins again from the winner's.
    async fn grow_again(&mut self, refusal: Error) -> Result<Retry> {
        let Some(growth) = &mut self.growth else { return Err(refusal) };
        self.drafts = growth.catch_up().await?.ok_or(refusal)?;
        (self.redone, self.fixed, self.is_prepared) = (Vec::new(), Vec::new(), false);
        Ok(Retry::Now)
    }

    fn explain(&self, error: Error) -> Error {
        match (&error, self.statement) {
            (Error::Conflict { reason, .. }, Some(Err(why))) if reason.is_over_rows() => {
                error.not_redone(why)
            }
            (_, Some(_)) if is_out_of_date(&error) => error.not_redone(NotRedone::Rewritten),
            _ => self.drafts.iter().find_map(|it| it.lacks_room(&error)).unwrap_or(error),
        }
    }
}
