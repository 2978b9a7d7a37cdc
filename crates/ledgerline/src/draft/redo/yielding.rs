//! A transaction that drops its changes to the keys of blind changes that it missed.
//!
//! Once it yields, it has one place in the order: it stays ahead of every commit since the snapshot
//! that it read, in every table that it writes.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use futures::future::try_join_all;
use ledgerline_commit::Edit;
use ledgerline_format::conflict::ahead::{Ahead, Outline};
use ledgerline_format::{Cause, Change, Commit, DataFile, Filter, IdSet, KeySet};
use ledgerline_log::View;

use super::{Redone, Revised, Trail};
use crate::draft::{Draft, together};
use crate::view::{Overlay, Reads};
use crate::{Error, Reason, Result, Table, Version, invalid};

/// What a transaction does if it has missed a change to a key that it changes too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnConflict {
    /// It is refused.
    #[default]
    Refuse,
    /// If that was an upsert of whole rows or a delete by key, with no `since`, the transaction drops
    /// its own changes to the key and saves the rest. That is not serializable, so it is never the
    /// default. Choose it for a long job whose rows a stream may overrule.
    Yield,
}

impl FromStr for OnConflict {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "refuse" => Ok(Self::Refuse),
            "yield" => Ok(Self::Yield),
            _ => Err(invalid(format!(r#"on_conflict must be "refuse" or "yield", not {text:?}"#))),
        }
    }
}

impl Draft {
    /// One that may yield notes the keys of the rows that it takes away.
    pub fn on_conflict(self, on_conflict: OnConflict) -> Self {
        let trail =
            (on_conflict == OnConflict::Yield).then(|| Trail { causes: None, ..Trail::new() });
        Self { trail, on_conflict, ..self }
    }

    pub(in crate::draft) fn may_yield(&self) -> bool {
        self.base.as_ref().is_some_and(|base| self.may_yield_from(base))
    }

    /// An overwrite, a `since` and a serializable read each ask to be refused.
    fn may_yield_from(&self, place: &View) -> bool {
        let is_keyed = !place.definition.key.is_empty();
        let minds_more = self.conditions.since.is_some()
            || !self.conditions.replaces.is_empty()
            || self.conditions.has_reads();
        self.on_conflict == OnConflict::Yield
            && self.effect.operation.is_some()
            && is_keyed
            && !minds_more
    }

    /// Has a missed change of a key that it appends refuse it, and so make it yield.
    pub(in crate::draft) async fn claim_appended(&mut self) -> Result<()> {
        if !self.may_yield() || self.cut.is_none() {
            return Ok(());
        }
        let mut rows = IdSet::new();
        for live in self.effect.overlay.added.iter().filter(|live| !live.file.amends) {
            rows.insert_range(live.row_range());
        }
        if rows.is_empty() {
            return Ok(());
        }
        let (view, claim) = (Box::pin(self.peek()).await?, |(key, _)| KeySet::claim(key));
        let note = |keys: Vec<_>| self.conditions.claims.extend(keys.into_iter().map(claim));
        Box::pin(view.keys_of_rows(rows, &Filter::ALL, note)).await
    }

    /// Each of its own rows, told by its key.
    pub(super) async fn causes(&self) -> Result<Vec<Cause>> {
        let rows = self.effect.overlay.next_row() - Overlay::FIRST_ID;
        let (mut own, mut causes) = (IdSet::new(), vec![Cause::Key(0); rows as usize]);
        own.insert_range(Overlay::FIRST_ID..Overlay::FIRST_ID + rows);
        let note = |keys: Vec<(u128, u64)>| {
            for (key, id) in keys {
                causes[(id - Overlay::FIRST_ID) as usize] = Cause::Key(key);
            }
        };
        self.peek().await?.keys_of_rows(own, &Filter::ALL, note).await?;
        Ok(causes)
    }

    /// Makes ready to take back any key.
    pub(super) async fn revised(mut self) -> Result<Revised> {
        let causes = self.causes().await?;
        let taken = self.trail.take().map(|trail| trail.taken).unwrap_or_default();
        let named = std::mem::take(&mut self.conditions.claims);
        Revised::begin(self, Trail { taken, named, causes: Some(causes) }).await
    }
}

/// Has drafts yield, which are ready and have been refused once. Gives those that cannot, their new
/// rows, and the rest.
pub(in crate::draft) async fn begin(
    drafts: Vec<Draft>,
    refusal: &Error,
) -> Result<(Vec<Draft>, Vec<Fixed>, Vec<Redone>)> {
    let places = places_of(&drafts, refusal).await?;
    let (mut others, mut fixed, mut giving) = (Vec::new(), Vec::new(), Vec::new());
    for (draft, place) in drafts.into_iter().zip(places) {
        match place {
            Some(place) if draft.may_yield_from(&place) => giving.push(Giving::begin(draft, place)),
            place => {
                fixed.extend(place.and_then(|place| Fixed::of(&draft, &place)));
                others.push(draft);
            }
        }
    }
    let giving = try_join_all(giving).await?.into_iter();
    Ok((others, fixed, giving.map(|it| Redone::Yielding(Box::new(it))).collect()))
}

/// For each draft that has a write, the version that its table had in the snapshot that was read.
/// Fails if the versions that it has read are not one snapshot, or if the others fit no one place.
async fn places_of(drafts: &[Draft], refusal: &Error) -> Result<Vec<Option<View>>> {
    let base_of = |draft: &Draft| draft.base.clone().filter(|_| draft.has_written());
    let Some(shared) = drafts.iter().find_map(|it| it.cut.as_ref()) else {
        return Ok(drafts.iter().map(base_of).collect());
    };
    drafts.iter().for_each(|it| shared.note_shown(it.table.id));
    together::check_one_snapshot(shared, &Vec::from_iter(drafts), None).await?;
    if drafts.iter().all(|it| it.has_read() || !it.has_written()) {
        return Ok(drafts.iter().map(base_of).collect());
    }
    let cut = shared.get(&drafts[0].table.lake).await?;
    let mut read = shared.only_read();
    read.extend(drafts.iter().flat_map(|it| &it.base).map(|it| (it.table, it.mark)));
    let blind = drafts.iter().filter(|it| it.has_written() && !it.has_read());
    let blind = Vec::from_iter(blind.map(|it| (it.table.id, shared.first_written(it.table.id))));
    let found = cut.views_beside(&read, &blind).await?.ok_or_else(|| refusal.clone())?;
    let beside = |draft: &Draft| found.iter().find(|view| view.table == draft.table.id).cloned();
    let place = |draft| beside(draft).or_else(|| base_of(draft));
    Ok(drafts.iter().map(place).collect())
}

/// A table in which the transaction can give up keys.
pub struct Giving {
    pub(super) revised: Revised,
    pub(super) ahead: Ahead,
    /// Whether the transaction had not read it.
    was_blind: bool,
    /// Only their dates say that the commits up to this version followed the transaction's first read.
    /// Giving up a key to one that did not would lose a write.
    doubtful: Version,
}

impl Giving {
    async fn begin(mut draft: Draft, place: View) -> Result<Self> {
        if draft.has_read() {
            let revised = draft.revised().await?;
            let mut whole = revised.as_it_stands();
            whole.conditions.claims.extend(revised.stored_claims());
            let made = whole.edit()?.change.map(Arc::unwrap_or_clone).unwrap_or_default();
            return Ok(Self { revised, ahead: Ahead::seen(made), was_blind: false, doubtful: 0 });
        }
        let (id, cut) = (draft.table.id, draft.cut.clone().unwrap_or_default());
        let doubtful = match cut.fixed().is_some_and(|it| it.covers(id)) {
            true => 0,
            false => cut.first_written(id).unwrap_or(Version::MAX),
        };
        let keys =
            BTreeSet::from_iter(draft.conditions.keys.iter().flat_map(|it| it.hashes()).copied());
        let amends = draft.effect.overlay.added.iter().all(|live| live.file.amends);
        (draft.start, draft.partial.copied) = (Some(place), None);
        Box::pin(draft.view()).await?;
        draft.conditions.reads = Reads::default();
        draft.drop_own_dead_rows().await?;
        draft.claim_appended().await?;
        let revised = draft.revised().await?;
        let ahead =
            Ahead::unseen(&revised.effects, keys, amends).keyed_by(&revised.base.definition().key);
        Ok(Self { revised, ahead, was_blind: true, doubtful })
    }

    pub(super) async fn pass(&mut self) -> Result<u64> {
        let backlog = self.revised.all_missed().await?;
        // An upsert that was whole for the columns of its day would have kept its values in newer ones.
        let had = self.revised.base.definition().next_column;
        let has_newer_fields =
            self.revised.draft.effect.grown.iter().any(|it| it.definition.next_column > had);
        let cannot_yield_to = |commit: &&Commit| {
            commit.mark.version <= self.doubtful
                || has_newer_fields && !commit.change.add.is_empty()
        };
        for commit in backlog.commits.iter().filter(cannot_yield_to) {
            let keys = commit.change.by_key.as_ref().and_then(|it| it.keys.get());
            if keys
                .is_some_and(|keys| keys.as_slice().iter().any(|key| self.ahead.has_claimed(*key)))
            {
                let table = self.revised.draft.table.name();
                return Err(Error::conflict(table, commit.mark.version, Reason::SameKey));
            }
        }
        self.revised.stay_ahead(&mut self.ahead, &backlog).await.map(|()| backlog.weight)
    }

    pub(super) async fn edit(&self, lock: Option<u64>) -> Result<Edit> {
        let mut edit = self.revised.edit(lock, Edit::depend_on_all).await?;
        if let Some(change) = &mut edit.change {
            Arc::make_mut(change).was_by_key =
                self.was_blind && !self.revised.draft.conditions.keys.is_empty();
        }
        Ok(edit)
    }
}

/// The new rows of a table in which the transaction can give up nothing. Committers check the rest.
pub struct Fixed {
    table: Table,
    added: Vec<DataFile>,
    /// Whether it claims the keys of none of them, as an overwrite does.
    claims_none: bool,
    /// No commit up to this version has looked for them.
    seen: AtomicU64,
}

impl Fixed {
    fn of(draft: &Draft, place: &View) -> Option<Self> {
        let added = Vec::from_iter(draft.effect.overlay.added.iter().map(|live| live.file.clone()));
        let (table, seen) = (draft.table.clone(), place.mark.version.into());
        (!added.is_empty()).then_some(Self {
            table,
            added,
            claims_none: !draft.conditions.replaces.is_empty(),
            seen,
        })
    }

    /// Fails if a commit so far might have deleted or updated one of those rows, had it followed them.
    pub async fn look(&self) -> Result<()> {
        let (writer, own) = (self.table.lake.writer(), Outline { added: &self.added, taken: &[] });
        let unclaimed = || self.added.iter().filter(|file| self.claims_none || !file.amends);
        let is_rival = |it: &Change| {
            !it.operation.keeps_rows()
                && (own.escapes(it) || unclaimed().any(|file| it.may_claim_row_of(file)))
        };
        loop {
            let backlog = writer.backlog(self.table.id, self.seen.load(SeqCst), &is_rival).await?;
            if let Some(rival) = backlog.commits.first() {
                return Err(Error::conflict(
                    self.table.name(),
                    rival.mark.version,
                    Reason::ReadChanged,
                ));
            }
            self.seen.store(backlog.version, SeqCst);
            if backlog.is_whole {
                return Ok(());
            }
        }
    }
}
