//! Upserts that leave fields out, which keep their values as of the commit's own version.
//!
//! A draft that has read its table copies the values at once, and conflicts as any merge does. One
//! that has not is sent as it is, on condition that those fields hold no value (R15). If they may,
//! it copies them from the latest version, and guards its keys from there on. It keeps its writes
//! as they were given, and so can do that again whenever the guard refuses it. An upsert that
//! kept the same fields does not, so the writers of one stream never refuse each other.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_commit::Writer;
use ledgerline_data::Keys;
use ledgerline_format::{DataFile, Field, LeftOut};
use ledgerline_log::View;
use tokio::time::Instant;

use super::Draft;
use super::fill::{Filler, holds_any};
use super::keyed::KeyedWrite;
use super::omissions::Omissions;
use super::redo::upserts;
use crate::{Definition, Error, Operation, Reason, Result, Target, Version};

/// A lock holds up every other writer, so it is taken only by a write that has lost this often.
const LOSSES_BEFORE_A_LOCK: u32 = 3;
/// A write whose tries take longer than this would outlast its lock.
const LONGEST_LOCKED_TRY: Duration = Duration::from_secs(4);

/// A write of a draft that has not read its table, as it was given.
#[derive(Clone, Debug)]
pub(super) enum Given {
    Append(Vec<DataFile>),
    ByKey(KeyedWrite),
}

/// What a draft that has not read its table needs, to keep the values that its upserts leave out.
#[derive(Clone, Debug, Default)]
pub(super) struct Partial {
    pub given: Vec<Given>,
    /// Whether some of those need old values whatever the table holds.
    pub must_fill: bool,
    pub copied: Option<Copied>,
}

/// The columns whose values a draft's upserts have copied from the old rows.
#[derive(Clone, Debug)]
pub(super) struct Copied {
    /// The version that had those rows, and its revision.
    pub version: Version,
    pub revision: u32,
    /// Those that any row keeps, in whole or in part.
    pub any: LeftOut,
    /// Those that every row keeps whole. None if some key is deleted, or a row appended.
    pub all: Option<LeftOut>,
    /// The definition by whose names they were chosen.
    pub definition: Arc<Definition>,
}

impl Copied {
    fn of(writes: &[Given], from: &View, definition: &Arc<Definition>) -> Self {
        let (mut kinds, mut are_all_rows) = (Vec::new(), true);
        for write in writes {
            let Given::ByKey(write) = write else {
                are_all_rows = false;
                continue;
            };
            for chunk in &write.chunks {
                let kept = chunk.omissions.kept_in(definition);
                are_all_rows &= chunk.deletes_none() && !kept.is_empty();
                kinds.extend(kept);
            }
        }
        let columns = |test: &dyn Fn(&Field) -> bool| LeftOut {
            fields: definition.fields.iter().filter(|it| test(it)).map(|it| it.id).collect(),
            from: definition.next_column,
        };
        let any = columns(&|column| kinds.iter().any(|kept| holds_any(column, kept)));
        let all = columns(&|column| kinds.iter().all(|kept| kept.contains(&column.id)));
        let (version, revision) = (from.mark.version, from.definition.revision);
        Self {
            version,
            revision,
            any,
            all: are_all_rows.then_some(all),
            definition: definition.clone(),
        }
    }
}

impl Draft {
    /// What its upserts leave out, unless it has read the table.
    pub(super) fn left_out(&self) -> Option<LeftOut> {
        let each = self.partial.given.iter().filter_map(|write| match write {
            Given::Append(_) => None,
            Given::ByKey(write) => write.left_out(),
        });
        each.reduce(LeftOut::union)
    }

    /// The fields that must hold no value if it is to be saved.
    pub(super) fn uncopied(&self) -> Option<LeftOut> {
        self.left_out().filter(|_| self.copied_at().is_none())
    }

    /// The version from which it has copied old values.
    pub(super) fn copied_at(&self) -> Option<Version> {
        self.partial.copied.as_ref().map(|it| it.version)
    }

    /// The same write, with the values that it leaves out of the rows that the draft has so far.
    pub(super) async fn fill(&self, write: KeyedWrite) -> Result<KeyedWrite> {
        self.fill_some(write, None).await
    }

    /// With `only`, its files have just the rows of those keys.
    async fn fill_some(
        &self,
        mut write: KeyedWrite,
        only: Option<&Arc<Keys>>,
    ) -> Result<KeyedWrite> {
        let ground = self.ground().await?;
        if self.is_outrun_by(&ground.definition) {
            return Err(self.redefined().await?);
        }
        let mut view = self.laid_over(ground)?;
        view.reads = None;
        for chunk in &mut write.chunks {
            self.check_fit(view.log_view(), &chunk.files, [chunk.revision])?;
            let filler = Filler::new(&view, &self.effect.unread, &chunk.omissions);
            chunk.files = filler.fill(&chunk.files, only).await?;
        }
        Ok(write)
    }

    /// The same on top of this version, with none of its writes made yet.
    fn restarted(&self, version: View) -> Self {
        let mut draft = Self { start: Some(version), ..self.clone() };
        let Self { effect, conditions, .. } = &mut draft;
        (effect.overlay, effect.unread, effect.spent, conditions.keys) = Default::default();
        draft
    }

    /// Makes its writes again, with the values that they leave out of the rows of this version.
    pub(super) async fn refill(&mut self, version: View) -> Result<()> {
        let mut draft = self.restarted(version);
        for write in self.partial.given.clone() {
            match write {
                Given::Append(files) => draft.record(Operation::Append, files),
                Given::ByKey(write) => draft.replace_unread(draft.fill(write).await?).await?,
            }
        }
        *self = draft;
        Ok(())
    }

    /// What [`Self::refill`] would make of it, if it had been given only the changes of some keys.
    pub(super) async fn filled_for(&self, keys: &Arc<Keys>, version: View) -> Result<Self> {
        let mut draft = self.restarted(version);
        for write in self.partial.given.clone() {
            match write {
                Given::Append(files) => {
                    let (view, whole) = (draft.peek().await?, Omissions::default());
                    let files = Filler::new(&view, &[], &whole).fill(&files, Some(keys)).await?;
                    draft.record(Operation::Append, files);
                }
                Given::ByKey(mut write) => {
                    for chunk in &mut write.chunks {
                        let is_its = |key: &u128| chunk.keys.hashes().binary_search(key).is_ok();
                        let hashes = keys.hashes().iter().copied().filter(is_its).collect();
                        chunk.keys = Arc::new(Keys::new(hashes, chunk.keys.filter().clone()));
                    }
                    write.chunks.retain(|chunk| !chunk.keys.hashes().is_empty());
                    draft.replace_unread(draft.fill_some(write, Some(keys)).await?).await?;
                }
            }
        }
        Ok(draft)
    }

    /// Makes its files ready to commit. It reads the table only if it is sure to have to.
    pub(super) async fn prepare(&mut self) -> Result<()> {
        let seen = self.uncopied().zip(self.table.lake.logs().log(self.table.id).cached());
        let is_filled = seen.is_some_and(|(it, head)| head.state.table.may_have_values_in(&it));
        match self.base.is_none() && (self.partial.must_fill || is_filled) {
            true => Box::pin(self.fill_from_latest()).await,
            false => self.drop_own_dead_rows().await,
        }
    }

    pub(super) async fn fill_from_latest(&mut self) -> Result<()> {
        let latest = self.table.lake.logs().view(self.table.id, Target::Latest).await?;
        // It does not keep the columns that its own commit adds.
        let columns = self.with_own_columns(latest.clone()).definition;
        self.partial.copied = Some(Copied::of(&self.partial.given, &latest, &columns));
        self.refill(latest).await?;
        self.drop_own_dead_rows().await
    }

    /// Whether an error says that the fields which it leaves out may hold values.
    pub(super) fn must_copy_values(&self, error: &Error) -> bool {
        let Error::Conflict { table, reason: Reason::ReadChanged, .. } = error else {
            return false;
        };
        self.uncopied().is_some() && table == self.table.name()
    }

    /// Whether it guards its keys only because it has copied values.
    pub(super) fn may_fill_again(&self) -> bool {
        self.copied_at().is_some() && self.conditions.since.is_none()
    }

    pub(super) fn has_stale_values(&self, error: &Error) -> bool {
        let Error::Conflict { table, reason, version, .. } = error else { return false };
        // A definition that it has gone by already would refuse the next copy too.
        let is_final = reason.is_final()
            || *reason == Reason::Definition && Some(*version) <= self.copied_at();
        self.may_fill_again() && table == self.table.name() && !is_final
    }
}

/// When the values are copied for the next try.
pub(super) enum Refill {
    /// They have been.
    Done,
    /// While other writers wait.
    Locked,
    /// In passes, each of which copies only those that have changed.
    InPasses,
}

/// Paces the tries of one commit.
pub(super) struct Tries {
    first: Instant,
    last: Instant,
    losses: u32,
    was_redone: bool,
    /// Whether its last answer was to make passes.
    has_just_redone: bool,
}

impl Tries {
    pub fn begin() -> Self {
        let now = Instant::now();
        Self { first: now, last: now, losses: 0, was_redone: false, has_just_redone: false }
    }

    /// Reads the latest values, unless the next try is to do so itself.
    pub async fn answer(
        &mut self,
        by: &Writer,
        drafts: &mut [Draft],
        error: &Error,
    ) -> Result<Refill> {
        // What has stopped passes, as a restore does, would stop them again from the same version.
        let is_fresh = !std::mem::take(&mut self.has_just_redone);
        if let Some(loser) = drafts.iter().find(|draft| draft.has_stale_values(error)) {
            let is_slow = self.last.elapsed() >= LONGEST_LOCKED_TRY;
            let is_over_rows =
                matches!(error, Error::Conflict { reason, .. } if reason.is_over_rows());
            let has_time = !self.was_redone || self.first.elapsed() < by.options().timeout;
            if is_slow && is_over_rows && is_fresh && has_time && upserts::can_begin(drafts) {
                (self.was_redone, self.has_just_redone) = (true, true);
                return Ok(Refill::InPasses);
            }
            let left = by.options().timeout.saturating_sub(self.first.elapsed());
            if left.is_zero() {
                return Err(Error::Unavailable(format!(
                    "others keep changing the rows of {:?} whose values this write must keep; \
                     try again, or give every column",
                    loser.table.name()
                )));
            }
            self.losses += 1;
            if self.losses >= LOSSES_BEFORE_A_LOCK && !is_slow {
                self.last = Instant::now();
                return Ok(Refill::Locked);
            }
            // A pause that grew would favour whoever has just won.
            by.objects().pause(left.min(self.last.elapsed() / 2)).await;
        }
        self.last = Instant::now();
        let due = drafts.iter_mut().filter(|it| it.must_copy_values(error) || it.may_fill_again());
        try_join_all(Vec::from_iter(due.map(Draft::fill_from_latest))).await.map(|_| Refill::Done)
    }
}
