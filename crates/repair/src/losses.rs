//! What it would cost to close a gap, beyond commits that are lost with all their rows.
//!
//! Nothing here guesses what a lost segment held. Whatever the later ones cannot show to be whole is
//! put to the user.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ledgerline_cleanup::steps::queued;
use ledgerline_commit::Feeder;
use ledgerline_format::{
    Action, Answer, Change, Commit, DataFile, Filter, Record, Result, Root, Segment, State, TableId,
};

use super::Repair;
use super::gaps::Gap;

/// A message names so many files.
pub const NAMED_FILES: usize = 20;

impl Gap {
    /// The state at a position if the lost segments had been empty, and the commits since the gap.
    fn replay(&self, through: u64) -> (State, Vec<Commit>) {
        let (mut state, mut commits) = (self.before.clone(), Vec::new());
        for segment in self.rest.range(..=through).filter_map(|(_, it)| it.as_ref()) {
            state.apply(segment, &mut commits);
        }
        (state, commits)
    }

    /// The named writers whose later batches leave room for a lost one, which would pass for saved.
    fn broken_sequences(&self) -> Vec<String> {
        let ((state, commits), mut broken) = (self.replay(u64::MAX), BTreeMap::new());
        let mut streams = self.before.table.streams.clone();
        let saved = commits.iter().map(|it| (&*it.change, Some(it.mark)));
        for (change, mark) in saved.chain(queued(&state).map(|it| (it, None))) {
            // A feeder's sequences have gaps, and none of its batches passes for a repeat.
            let own = change.token.as_ref().filter(|it| Feeder::parse(&it.name).is_none());
            let Some(token) = own else { continue };
            let stream = streams.entry(token.name.clone()).or_default();
            let next = stream.saved.map_or(0, |(sequence, _)| sequence.saturating_add(1));
            if next < token.sequence {
                broken.entry(&token.name).or_insert((next, 0)).1 = token.sequence - 1;
            }
            stream.saved = mark.map(|mark| (token.sequence, mark)).or(stream.saved);
        }
        let tell = |(name, (first, last))| {
            format!("a lost batch of the writer {name:?}, from {first} to {last}, counts as saved")
        };
        broken.into_iter().map(tell).collect()
    }
}

impl Repair {
    /// What a table would lose that readers can still see, or that nobody would write again.
    pub(super) async fn losses_of_table(&self, table: TableId, gap: &Gap) -> Result<Vec<String>> {
        let mut losses = gap.broken_sequences();
        let Some(newest) = gap.later_checkpoints().pop() else { return Ok(losses) };
        let root = gap.log.root(newest).await?.ok_or_else(|| gap.refusal())?;
        let (without, _) = gap.replay(newest.position);
        losses.extend(undone(&root.state, &without).map(|it| format!("it undoes {it}")));
        let files = self.files_left(table, gap, &root).await?;
        if !files.is_empty() {
            let rows: u64 = files.iter().map(|it| it.rows).sum();
            let key = |it: &DataFile| it.place().map(|at| at.key(table)).or(it.location.key(table));
            let keys = Vec::from_iter(files.iter().filter_map(key).take(NAMED_FILES));
            losses.push(format!(
                "{rows} rows of lost commits leave the table, though their {} files are still \
                 there (such as {keys:?}), so copy them out first",
                files.len()
            ));
        }
        Ok(losses)
    }

    /// The files of lost commits that a later checkpoint has, and that no lost segment carried.
    async fn files_left(&self, table: TableId, gap: &Gap, root: &Root) -> Result<Vec<DataFile>> {
        let later = gap.actions().filter_map(|it| match it {
            Action::Change(change) => Some(&**change),
            _ => None,
        });
        let known = queued(&gap.before).chain(later).flat_map(|it: &Change| &it.add);
        let known: HashSet<_> = known.map(|file| &file.location).collect();
        let live = self.logs.manifests().files(table, &root.manifest, &[], &Filter::ALL).await?;
        let live = live.into_iter().filter(|it| it.id >= gap.before.table.next_file);
        let waiting = queued(&root.state).flat_map(|it| &it.add).cloned();
        let is_left = |it: &DataFile| {
            !known.contains(&it.location)
                && it.place().is_none_or(|at| at.pack.is_some() || !gap.has_lost(at.position))
        };
        Ok(live.map(|it| it.file).chain(waiting).filter(is_left).collect())
    }

    /// The transactions whose verdicts may have been in the lake log's gap, and are known nowhere.
    pub(super) fn losses_of_lake(&self, gap: &Gap, fillers: &[Segment]) -> Vec<String> {
        let records = gap.records().chain(fillers.iter().flat_map(|it| &it.records));
        let decided = records.filter_map(|record| match record {
            Record::Verdict(verdict, _) => Some(verdict.txn),
            _ => None,
        });
        let decided = BTreeSet::from_iter(decided);
        let last_lost = fillers.last().map_or(0, |it| it.position);
        let mut losses = Vec::new();
        for (&table, head) in &self.heads {
            let unknown = head.state.undecided().filter(|part| {
                part.since < last_lost
                    && !decided.contains(&part.txn)
                    && !matches!(gap.before.catalog.answer(*part), Some(Answer::Decided(_)))
            });
            if let count @ 1.. = unknown.count() {
                let label = self.label(table);
                losses
                    .push(format!("{count} transactions on {label} are lost, if they were saved"));
            }
        }
        losses
    }
}

/// What else than appends the lost segments did, by a state with them and one without.
fn undone(with: &State, without: &State) -> impl Iterator<Item = &'static str> {
    let (had, has) = (&with.table, &without.table);
    let epoch = |name| has.streams.get(name).map_or(0, |it| it.epoch);
    let is_lost = |id| !without.queue.iter().any(|it| it.id == id);
    let waits = with.queue.iter().any(|entry| {
        is_lost(entry.id) && matches!(&entry.action, Action::Change(it) if !is_append(it))
    });
    let effects = [
        (had.last_rewrite > has.last_rewrite, "a delete, an update or a compaction"),
        (had.defined_at > has.defined_at, "a change of the table's definition"),
        (waits, "a change that was waiting for a transaction"),
        (had.streams.iter().any(|(name, it)| it.epoch > epoch(name)), "the claim of a writer"),
        (had.offsets != has.offsets, "a move of a writer's offsets"),
        (had.resumed_at > has.resumed_at, "the resuming of stopped jobs"),
        (had.subscribers != has.subscribers, "the record of a subscriber"),
        (had.barred != has.barred, "the withdrawal of a write"),
        (with.fence != without.fence, "the record of a vacuum"),
    ];
    effects.into_iter().filter_map(|(is_undone, what)| is_undone.then_some(what))
}

/// Whether a change only adds rows.
pub fn is_append(change: &Change) -> bool {
    !change.needs_basis()
        && change.definition.is_none()
        && change.offsets.is_none()
        && change.resumes.is_none()
}
