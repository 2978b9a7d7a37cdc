//! Data files that only expired versions and released pins needed. The log names them all.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline_format::{
    Action, Bounds, Change, Commit, DataFile, Error, FileId, FileName, IdSet, LiveFile, Manifest,
    Result, State, Version,
};

use crate::sweep::{Kind, Sweep};
use crate::table::Round;

/// How many files are looked up at once.
const BATCH: usize = 32 << 10;

/// The oldest retained version, as a manifest and the commits after it.
#[derive(Default)]
pub struct Oldest {
    pub manifest: Arc<Manifest>,
    pub tail: Vec<Commit>,
    /// Whether a released pin could not be read, so that only a listing finds what it held.
    pub has_unread_pin: bool,
    /// The sets of the commits that the manifest covers, since the floor.
    pub covered_sets: Vec<FileName>,
}

/// What the commits from the floor to the oldest retained version did.
#[derive(Default)]
struct Expiry {
    /// The files that they removed and did not bring back, unless an earlier run dealt with them.
    removed: IdSet,
    /// The same, whichever run dealt with them.
    gone: IdSet,
    /// The files that they added, without their bounds.
    added: BTreeMap<FileId, DataFile>,
    /// The sets of those that the retained checkpoint covers.
    sets: Vec<FileName>,
    /// The rest.
    tail: Vec<Commit>,
}

impl Expiry {
    fn take(&mut self, commit: Commit, swept: Version, covered: Option<Version>) {
        let change = &commit.change;
        if commit.mark.version > swept {
            self.removed |= &change.remove;
        }
        self.gone |= &change.remove;
        let revived = IdSet::from_iter(change.revive.iter().map(|live| live.id));
        self.removed -= &revived;
        self.gone -= revived;
        let added = commit.added().chain(change.revive.iter().cloned());
        let bare = |file| DataFile { bounds: Bounds::default(), ..file };
        self.added.extend(added.map(|live| (live.id, bare(live.file))));
        if Some(commit.mark.version) <= covered {
            self.sets.extend(change.set_files());
        } else {
            self.tail.push(commit);
        }
    }
}

impl Sweep<'_> {
    pub async fn delete_expired(&mut self, round: &Round) -> Result<Oldest> {
        let Expiry { mut removed, mut gone, added, sets, tail } = self.replay(round).await?;
        let retained = round.retained.as_ref().map(|retained| retained.root.manifest.clone());
        let mut oldest =
            Oldest { manifest: retained.unwrap_or_default(), tail, ..Oldest::default() };
        if round.leaves_only_pins() {
            oldest = Oldest::default();
            gone.extend(added.keys());
            // The drop has expired, which is as if it had removed every file.
            if round.head.state.swept.oldest < round.fence.oldest {
                let floor = self.log.base(round.head.floors.checkpoint()).await?;
                removed |= self.logs.manifests().ids(round.table, &floor.manifest, &[]).await?;
                removed.extend(added.keys());
            }
        }

        self.copy_out_needed(round, &added, gone).await?;
        let mut done = removed.clone();
        self.spare(round, &mut removed).await?;
        let young = removed.iter().filter_map(|id| added.get(&id).cloned()).collect();
        self.delete_data(round, young).await?;
        removed -= IdSet::from_iter(added.keys());
        if !removed.is_empty() {
            let floor = self.log.base(round.head.floors.checkpoint()).await?;
            self.delete_from(round, &floor.manifest, &removed).await?;
        }

        // A pin on a retained version holds nothing back: its files expire with the log.
        let manifests = self.logs.manifests();
        for pin in round.released.iter().filter(|pin| pin.mark.version < round.fence.oldest) {
            let delete = async {
                let pinned = self.logs.pinned(&self.log, pin).await?.base.manifest.clone();
                let mut unused = manifests.ids(round.table, &pinned, &[]).await? - &done;
                unused -= manifests.ids(round.table, &oldest.manifest, &oldest.tail).await?;
                done |= &unused;
                self.spare(round, &mut unused).await?;
                self.delete_from(round, &pinned, &unused).await
            };
            match delete.await {
                Err(Error::Corrupt { .. }) => oldest.has_unread_pin = true,
                deleted => deleted?,
            }
        }

        Ok(Oldest { covered_sets: sets, ..oldest })
    }

    async fn replay(&self, round: &Round) -> Result<Expiry> {
        let first =
            round.head.floors.checkpoint().map_or(0, |floor| floor.mark.version.saturating_add(1));
        let covered = round.retained.as_ref().map(|retained| retained.checkpoint.mark.version);
        let mut expiry = Expiry::default();
        let mut batches = pin!(self.log.commits(&round.head, first..=round.fence.oldest));
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                expiry.take(commit, round.head.state.swept.oldest, covered);
            }
        }
        Ok(expiry)
    }

    /// Takes out of `ids` the files that a pin holds, or that a later restore brings back.
    pub async fn spare(&self, round: &Round, ids: &mut IdSet) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        *ids -= IdSet::from_iter(self.revived(round).await?.iter().map(|live| live.id));
        for pin in &round.pins {
            let in_force = &round.head.state.table.pins;
            if !pin.base.pin.as_ref().is_some_and(|pin| in_force.contains_key(&pin.id)) {
                continue;
            }
            for batch in Vec::from_iter(batches(ids)) {
                let held =
                    self.logs.manifests().files_by_id(round.table, &pin.base.manifest, &[], &batch);
                *ids -= IdSet::from_iter(held.await?.iter().map(|live| live.id));
            }
        }
        Ok(())
    }

    /// The files that restores after the oldest retained version bring back, or yet may.
    pub async fn revived(&self, round: &Round) -> Result<Vec<LiveFile>> {
        let state = &round.head.state;
        let mut revived = Vec::from_iter(queued(state).flat_map(|change| change.revive.clone()));
        let restores = state.table.restores.iter().copied().filter(|at| *at > round.fence.oldest);
        for version in Vec::from_iter(restores) {
            let commits = self.log.commits(&round.head, version..=version).try_concat().await?;
            revived.extend(commits.iter().flat_map(|commit| commit.change.revive.clone()));
        }
        Ok(revived)
    }

    async fn delete_from(&mut self, round: &Round, manifest: &Manifest, ids: &IdSet) -> Result<()> {
        for batch in batches(ids) {
            let files =
                self.logs.manifests().files_by_id(round.table, manifest, &[], &batch).await?;
            self.delete_data(round, files.into_iter().map(|live| live.file).collect()).await?;
        }
        Ok(())
    }

    async fn delete_data(&mut self, round: &Round, files: Vec<DataFile>) -> Result<()> {
        // One that shares an object may have a copy, and its length counts when that object goes.
        let length = |file: &DataFile| match file.place() {
            Some(place) if !round.head.floors.cover(place.position) => 0,
            _ => file.bytes,
        };
        let doomed =
            files.iter().filter_map(|it| Some((it.location.key(round.table)?, length(it))));
        self.delete(Kind::Data, doomed.collect()).await
    }
}

/// The changes that a state has accepted and that have no version yet.
pub fn queued(state: &State) -> impl Iterator<Item = &Change> {
    state.queue.iter().filter_map(|entry| match &entry.action {
        Action::Change(change) => Some(change.as_ref()),
        _ => None,
    })
}

/// Splits a set of files so that each part can be held in memory.
pub fn batches(ids: &IdSet) -> impl Iterator<Item = IdSet> + Send {
    let mut ids = ids.iter();
    std::iter::from_fn(move || {
        Some(IdSet::from_iter(ids.by_ref().take(BATCH))).filter(|b| !b.is_empty())
    })
}
