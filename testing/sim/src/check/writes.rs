//! Whether writers were told the truth.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_format::conflict::Reason;
use ledgerline_format::{Action, Error, Mark, Operation, Record, Ruling};

use super::truth::Commit;
use super::{Evidence, Finding, require};
use crate::history::{Intent, Naming, Reply};
use crate::rows::padding_name;

impl Evidence<'_> {
    pub(super) fn replies(&self) -> impl Iterator<Item = (usize, &Reply)> {
        let writes = self.history.writes.iter().enumerate();
        writes.flat_map(|(number, write)| write.replies.iter().map(move |reply| (number, reply)))
    }

    /// How many calls like this one were answered so, and how many such changes there really were.
    fn namings_like(&self, call: &Naming, counts: impl Fn(Option<bool>) -> bool) -> (usize, usize) {
        let is_like = |from, to| (from, to) == (&call.from, &call.to);
        let calls = self.history.namings.iter().filter(|other| is_like(&other.from, &other.to));
        let real = self.truth.namings.iter().filter(|(_, real)| is_like(&real.from, &real.to));
        (calls.filter(|call| counts(call.is_saved)).count(), real.count())
    }
}

pub fn saved(evidence: &Evidence) -> Finding {
    let Evidence { truth, history, .. } = evidence;
    for (write, reply) in evidence.replies() {
        let Reply::Saved { marks, replayed, .. } = reply else { continue };
        for &(table, mark) in marks {
            let mut changed =
                history.writes[write].intents.iter().filter(|i| i.operation.is_some());
            let Some(intent) = changed.find(|intent| intent.table == table) else { continue };
            let there = truth.commit(table, mark.version).filter(|commit| commit.mark == mark);
            let is_right = match replayed {
                false => there.is_some_and(|commit| commit.write == Some(write)),
                true => there.is_some() && is_first_answer(evidence, intent, mark),
            };
            require!(is_right, "write {write} was given {mark:?} of {table}, and is not there");
        }
    }
    for (table, Commit { change, intent, mark, .. }) in truth.commits() {
        let meant = intent.iter().flat_map(|intent| &intent.padding);
        let is_whole = change.add.iter().filter_map(padding_name).eq(meant);
        require!(is_whole, "{mark:?} of {table} lists other padding than its writer did");
    }
    for &(table, mark, request) in &history.listed {
        let there = truth.commit(table, mark.version).map(|commit| (commit.mark, commit.request));
        require!(there == Some((mark, request)), "a history of {table} made up {mark:?}");
    }
    for call in &history.namings {
        let (told, real) = evidence.namings_like(call, |is_saved| is_saved == Some(true));
        require!(told <= real, "{told} calls like {call:?} were saved, and {real} happened");
    }
    for segments in truth.tables.values().map(|table| &table.segments).chain([&truth.lake]) {
        let fork = segments.array_windows().find(|[parent, child]| child.parent != parent.id);
        require!(fork.is_none(), "a log forks: {fork:?}");
    }
    Ok(())
}

/// A replay gets its batch's first mark, or none at all.
fn is_first_answer(evidence: &Evidence, intent: &Intent, mark: Mark) -> bool {
    let has_batch = |commit: &&Commit| {
        commit.intent.as_ref().is_some_and(|other| other.inserted == intent.inserted)
    };
    let first = evidence.truth.commits_of(intent.table).iter().find(has_batch);
    first.is_some_and(|first| first.mark == mark)
}

pub fn not_saved(evidence: &Evidence) -> Finding {
    let Evidence { truth, history, .. } = evidence;
    let queued = truth.tables.values().flat_map(|table| table.queued.iter().copied());
    let saved: BTreeSet<_> = truth.commits().filter_map(|(_, c)| c.write).chain(queued).collect();
    for (write, reply) in evidence.replies() {
        let says_no = matches!(reply, Reply::NotSaved(_) | Reply::Saved { replayed: true, .. });
        require!(!(says_no && saved.contains(&write)), "write {write} is saved despite {reply:?}");
    }
    for call in &history.namings {
        let (open, real) = evidence.namings_like(call, |is_saved| is_saved != Some(false));
        require!(
            real <= open,
            "{real} changes like {call:?} happened, and {open} calls could have"
        );
    }
    Ok(())
}

/// Claims, names of pins and edits of namespaces have the outcomes of commits.
pub fn records(Evidence { truth, history, .. }: &Evidence) -> Finding {
    let logs = truth.tables.values().map(|table| &table.segments).chain([&truth.lake]);
    let records = logs.flatten().flat_map(|segment| &segment.records);
    let accepted = Vec::from_iter(records.filter_map(|record| match record {
        Record::Accepted { id, action, .. } => Some((*id, action)),
        _ => None,
    }));
    for (id, is_saved) in &history.resolved_records {
        let is_there = accepted.iter().any(|(request, _)| *request == id.request);
        require!(is_there == *is_saved, "{id} was resolved as {is_saved}, and is {is_there}");
    }
    for (_, action) in accepted {
        let (Action::Claim { name, .. } | Action::NamePin(name, _)) = action else { continue };
        require!(!history.failed_records.contains(name), "{action:?} is saved, though it failed");
    }
    Ok(())
}

pub fn once(evidence: &Evidence) -> Finding {
    let (mut writes, mut tags, mut batches) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for (table, commit) in evidence.truth.commits() {
        let (Some(write), Some(intent)) = (commit.write, &commit.intent) else { continue };
        require!(writes.insert((table, write)), "write {write} is in {table} twice");
        if !matches!(commit.change.operation, Operation::Restore(_)) {
            let again = intent.inserted.iter().find(|row| !tags.insert((table, row.tag)));
            require!(again.is_none(), "write {write} put {again:?} in {table} a second time");
        }
        if let Some(token) = &intent.token {
            let next = batches.insert((table, &token.name), token.sequence + 1).unwrap_or(0);
            require!(token.sequence == next, "{token:?} was saved when batch {next} was due");
        }
    }
    // Streams here skip no batch.
    for (write, reply) in evidence.replies() {
        let is_skipped = matches!(
            reply,
            Reply::NotSaved(Some(Error::Conflict { reason: Reason::Sequence, .. }))
        );
        let is_outrun = || offset_was_elsewhere(evidence, write, reply);
        require!(
            !is_skipped || is_outrun(),
            "write {write} was told that its batch was never saved"
        );
    }
    Ok(())
}

/// Whether a write was refused at a version where its offset stood elsewhere than it said.
fn offset_was_elsewhere(evidence: &Evidence, write: usize, reply: &Reply) -> bool {
    let mine = &evidence.history.writes[write].intents[0];
    let (Some(step), Reply::NotSaved(Some(Error::Conflict { version, .. }))) = (mine.offset, reply)
    else {
        return false;
    };
    let mut commits = evidence.truth.commits_of(mine.table).iter().rev();
    let last =
        commits.find_map(|it| it.intent.as_ref()?.offset.filter(|_| it.mark.version <= *version));
    last.and_then(|last| last.to) != step.from
}

pub fn all_or_none(Evidence { truth, .. }: &Evidence) -> Finding {
    for record in truth.lake.iter().flat_map(|segment| &segment.records) {
        let Record::Verdict(verdict, tables) = record else { continue };
        let Ruling::Commit { time, .. } = verdict.ruling else { continue };
        for id in tables.iter() {
            let request = verdict.txn.request;
            let table = truth.tables.get(id).ok_or_else(|| format!("{id} has no log"))?;
            let commit = table.commits.iter().rfind(|commit| commit.request == request);
            let is_there = commit.is_some() || table.only_read.contains_key(&request);
            require!(is_there, "{verdict:?} is not a commit in {id}");
            let is_in_time = commit.is_none_or(|commit| commit.mark.time == time);
            require!(is_in_time, "{verdict:?} has another time in {id}");
        }
    }
    for (id, table) in &truth.tables {
        for record in table.segments.iter().flat_map(|segment| &segment.records) {
            let Record::Note(note) = record else { continue };
            if let Ruling::Later(place) = note.ruling {
                let verdict = truth.verdicts.on(note.txn);
                let is_kept = verdict.is_none_or(|it| {
                    it.position > note.position && it.berth_in(*id).is_none_or(|at| at >= place)
                });
                require!(is_kept, "{id} noted {note:?}, and the lake log says {verdict:?}");
                continue;
            }
            let part = table.parts.iter().find(|(txn, _)| *txn == note.txn);
            let ruling = part.and_then(|(_, ruling)| ruling.as_ref());
            let commits = |ruling: &Ruling| matches!(ruling, Ruling::Commit { .. });
            let agrees = ruling.is_some_and(|ruling| commits(ruling) == commits(&note.ruling));
            require!(agrees, "{id} noted {note:?}, and the lake log says {ruling:?}");
        }
    }
    Ok(())
}
