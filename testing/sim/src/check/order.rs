//! P7: whether snapshots, and serializable readers, saw commits in order.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_format::{TableId, Version};

use super::{Evidence, Finding, require};
use crate::history::{Observation, Read, Way};

/// A committer's clock is at most two seconds fast, and at most four slow.
const CLOCKS_APART: Duration = Duration::from_secs(6);

impl Evidence<'_> {
    fn reads_by(&self, way: Way) -> impl Iterator<Item = &Read> {
        self.history.reads.iter().filter(move |read| read.way == way)
    }

    /// How many commits up to a version added or removed rows.
    fn row_changes(&self, table: TableId, version: Version) -> usize {
        let commits = self.truth.commits_of(table).iter().take(version as usize + 1);
        let intents = commits.filter_map(|commit| commit.intent.as_ref());
        intents.filter(|it| !it.inserted.is_empty() || !it.removed.is_empty()).count()
    }
}

/// No snapshot holds a write and lacks a commit that its writer knew of, or that anyone had known
/// of for longer than clocks can differ.
pub fn snapshots(evidence: &Evidence) -> Finding {
    let Evidence { truth, history, .. } = evidence;
    for read @ Read { began, .. } in evidence.reads_by(Way::Snapshot) {
        let held = BTreeMap::from_iter(read.seen().map(|(table, it)| (table, it.mark.version)));
        let is_lacking = |it: &&Observation| held.get(&it.table).is_some_and(|at| *at < it.version);
        let lacking = Vec::from_iter(history.observations.iter().filter(is_lacking));
        let commits = held.iter().flat_map(|(table, version)| {
            truth.commits_of(*table).iter().take(*version as usize + 1).map(|it| (*table, it))
        });
        for (table, commit) in commits {
            let Some(number) = commit.write else { continue };
            let write = &history.writes[number];
            // See `journal/bugs/B11-order-between-processes.md`.
            let apart = CLOCKS_APART + evidence.believed_lag(table, commit);
            let came_before = |it: &&&Observation| {
                it.process == write.process && it.moment < write.began
                    || it.time + apart < write.sent
            };
            let earlier = lacking.iter().find(came_before);
            require!(earlier.is_none(), "read {began} holds write {number} without {earlier:x?}");
        }
    }
    Ok(())
}

/// Of two serializable readers, one sees every change of rows that the other does.
pub fn serializable_readers(evidence: &Evidence) -> Finding {
    let changes = |read: &Read| {
        let seen =
            read.seen().map(|(table, it)| (table, evidence.row_changes(table, it.mark.version)));
        (read.began, BTreeMap::from_iter(seen))
    };
    let reads = Vec::from_iter(evidence.reads_by(Way::Serializable).map(changes));
    let is_ahead = |one: &BTreeMap<TableId, usize>, other: &BTreeMap<TableId, usize>| {
        one.iter().any(|(table, count)| other.get(table).is_some_and(|fewer| fewer < count))
    };
    for (index, (first, one)) in reads.iter().enumerate() {
        for (second, other) in &reads[..index] {
            let disagree = is_ahead(one, other) && is_ahead(other, one);
            require!(!disagree, "reads {first} and {second} each saw a write before the other's");
        }
    }
    Ok(())
}
