//! Counts the rare things that a run reached, so that a quiet run is known to have tried.

use std::collections::BTreeSet;

use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Action, Checkpoint, Error, Operation, Record, Refusal, Ruling, STRETCH, Segment,
};

use super::Evidence;
use super::places::floats;
use crate::history::Reply;
use crate::world::{Past, World};

pub fn count(world: &World, evidence: &Evidence, past: &Past) {
    let Evidence { truth, history, .. } = evidence;
    let requests = world.bucket.take_counts();
    world.add("fault: error, 409, lost reply or late write", requests.faults);
    world.add("requests", requests.gets + requests.creates + requests.puts + requests.deletes);

    for (_, commit) in truth.commits() {
        world.count("commits");
        world.count(operation(commit.change.operation));
        world.add("chunks: files added", u64::from(commit.change.add.is_long()));
        world.add("chunks: files revived", u64::from(commit.change.revive.is_long()));
        let is_last = commit.change.sharded.is_some() && commit.change.resolves.is_some();
        world.add("by key: the last shard is resolved", is_last.into());
        if let Some(by_key) = &commit.change.by_key {
            world.count("by key: saved");
            world.add("by key: keys in a file", u64::from(!by_key.keys.files().is_empty()));
        }
    }
    let mut named = BTreeSet::new();
    for (id, table) in &truth.tables {
        for (key, place) in &table.places {
            world.count(if place.pack.is_some() { "shared: in a pack" } else { "shared: carried" });
            let (shared, is_copied) = (place.key(*id), past.lives.contains_key(key));
            let is_reborn = past.lives.get(&shared).is_some_and(|life| life.reborn);
            world.add("shared: its object written again", u64::from(is_reborn));
            world.count(if is_copied { "shared: copied out" } else { "shared: never copied" });
            named.insert(shared);
        }
    }
    let unnamed = past.lives.keys().filter(|key| key.contains("/packs/") && !named.contains(*key));
    world.add("shared: pack that no commit names", unnamed.count() as u64);
    let segments = truth.tables.values().flat_map(|table| &table.segments).chain(&truth.lake);
    for segment in segments {
        world.add("log: segment of several records", u64::from(segment.records.len() > 1));
        world.add("log: segment that holds the next position", u64::from(segment.holds));
        world.add("floating part: a table told how far it had landed", segment.landed.len() as u64);
        segment.records.iter().filter_map(record).for_each(|what| world.count(what));
    }
    for (txn, ruling) in truth.tables.values().flat_map(|table| &table.parts) {
        world.add("log: part of a later attempt", u64::from(txn.attempt > 0));
        let has_lapsed = ruling.is_some() && !truth.verdicts.has(*txn);
        world.add("log: part that lapsed with no verdict", u64::from(has_lapsed));
    }
    for table in truth.tables.values() {
        let passed = table.commits.windows(2).filter(|pair| pair[0].position > pair[1].position);
        for pair in passed {
            let overtaken = &table.segments[pair[1].position as usize - 1];
            let floated = overtaken.records.iter().any(floats);
            world.count(match (floated, truth.verdicts.has_request(pair[0].request)) {
                (false, _) => "open part: a later write went ahead",
                (true, false) => "floating part: a later write went ahead",
                (true, true) => "floating part: a later part went ahead",
            });
        }
    }
    for (table, commit) in truth.commits() {
        let Some(basis) = commit.intent.as_ref().and_then(|intent| intent.basis) else { continue };
        let missed = checkpoints(&truth.tables[&table].segments)
            .filter(|it| (basis + 1..commit.mark.version).contains(&it.mark.version));
        let numbers = Vec::from_iter(missed.map(|checkpoint| checkpoint.number));
        world.add("merge: saved past three checkpoints", u64::from(numbers.len() >= 3));
        let has_crossed = numbers.iter().any(|number| number % STRETCH == 0);
        world.add("merge: saved past the end of a stretch", u64::from(has_crossed));
    }
    for write in &history.writes {
        world.count(outcome(&write.replies));
        if write.intents.iter().any(|intent| intent.operation == Some(Operation::Resolve)) {
            let has_lost =
                matches!(write.replies[..], [Reply::NotSaved(Some(Error::Conflict { .. }))]);
            world.add("resolver: lost to another", u64::from(has_lost));
            world.add("resolver: died as it committed", u64::from(write.replies.is_empty()));
        }
    }
    for (_, seen) in history.reads.iter().flat_map(|read| &read.tables) {
        world.count(match seen {
            Ok(_) => "read: rows",
            Err(Error::Expired(_)) => "read: expired",
            Err(Error::NotFound(_)) => "read: not found",
            Err(_) => "read: unavailable",
        });
    }
    for (key, life) in &past.lives {
        if key.contains("/log/") {
            world.add("cleanup: trimmed position written again", u64::from(life.reborn));
            let log = if key.starts_with("lake/") {
                "cleanup: trimmed a position of the lake"
            } else {
                "cleanup: trimmed a position of a table"
            };
            world.add(log, u64::from(life.deleted.is_some_and(|at| at < history.last_cleanup)));
        }
    }
}

fn checkpoints(segments: &[Segment]) -> impl Iterator<Item = &Checkpoint> {
    segments.iter().flat_map(|segment| &segment.records).filter_map(|record| match record {
        Record::Accepted { action: Action::Checkpoint(checkpoint), .. } => Some(checkpoint),
        _ => None,
    })
}

fn operation(operation: Operation) -> &'static str {
    match operation {
        Operation::Create => "commit: create",
        Operation::Alter => "commit: alter",
        Operation::Drop => "commit: drop",
        Operation::Undrop => "commit: undrop",
        Operation::Append | Operation::Import => "commit: append",
        Operation::Delete => "commit: delete",
        Operation::Update | Operation::Upsert | Operation::Merge => "commit: upsert",
        Operation::Overwrite => "commit: overwrite",
        Operation::Restore(_) => "commit: restore",
        Operation::Compact => "commit: compact",
        Operation::Resolve => "commit: resolve",
    }
}

fn record(record: &Record) -> Option<&'static str> {
    Some(match record {
        Record::Accepted { action: Action::Nothing, .. } => "log: part that changes nothing",
        Record::Accepted { action: Action::Checkpoint(checkpoint), .. } => {
            return (checkpoint.number % STRETCH == 0).then_some("write set: a stretch ended");
        }
        Record::Accepted { part: Some(part), .. } if part.open_in.is_some() => "open part: saved",
        Record::Accepted { .. } if floats(record) => "floating part: saved",
        Record::Note(note) if !note.is_final() => "floating part: noted as later",
        Record::Accepted { .. } | Record::Note(_) => return None,
        Record::Refused { refusal: why, .. } => return refusal(why),
        Record::Proposal(it) if !it.afloat.is_empty() => "floating part: waited behind a barrier",
        Record::Proposal(it) if it.is_brief() => "log: brief proposal that had to wait",
        Record::Proposal(_) => "log: proposal that had to wait",
        Record::Verdict(verdict, _) => match verdict.ruling {
            Ruling::Commit { .. } => "verdict: commit",
            Ruling::Abort | Ruling::Later(_) => "verdict: abort",
            Ruling::Refuse(_) => "verdict: name refused",
        },
    })
}

fn refusal(refusal: &Refusal) -> Option<&'static str> {
    Some(match refusal {
        Refusal::Conflict(_, Reason::SameRow) => "refused: same row",
        Refusal::Conflict(_, Reason::SameKey) => "refused: same key",
        Refusal::Conflict(_, Reason::SameFile) => "refused: same file",
        Refusal::Conflict(_, Reason::Replaced) => "refused: range replaced",
        Refusal::Conflict(_, Reason::ReadChanged) => "refused: read changed",
        Refusal::Conflict(_, Reason::Definition) => "refused: definition changed",
        Refusal::Conflict(_, Reason::Epoch) => "refused: old epoch",
        Refusal::Behind => "refused: must catch up",
        Refusal::Replayed(..) => "refused: batch replayed",
        Refusal::FileCommitted => "refused: file already committed",
        Refusal::BehindFence => "refused: behind the fence",
        Refusal::NotRetained(_) => "refused: version not retained",
        Refusal::NoTable => "refused: table dropped",
        Refusal::Outrun => "refused: checkpoint outrun",
        Refusal::Taken => "refused: files reserved",
        Refusal::Withdrawn => "refused: withdrawn",
        Refusal::ClockAhead => "refused: clock ahead",
        _ => return None,
    })
}

fn outcome(replies: &[Reply]) -> &'static str {
    match replies {
        [] => "write: its process died",
        [Reply::Saved { replayed: true, .. }] => "write: replayed",
        [Reply::Saved { .. }, ..] => "write: saved",
        [Reply::NotSaved(Some(Error::Conflict { .. }))] => "write: conflict",
        [Reply::NotSaved(Some(Error::Expired(_)))] => "write: expired",
        [Reply::NotSaved(_)] => "write: not saved for another reason",
        [.., Reply::Saved { .. }] => "write: unknown, then saved",
        [.., Reply::NotSaved(_)] => "write: unknown, then not saved",
        [.., Reply::Unknown] => "write: unknown for good",
    }
}
