//! P3, judged by the rows that writers meant to change and not by bounds, ids or hashes.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_format::conflict::Reason;
use ledgerline_format::{Error, Operation, Record, Refusal, TableId};

use super::truth::{Commit, Table};
use super::{Evidence, Finding, require};
use crate::history::{Intent, Reply};

pub fn commits(Evidence { truth, history, .. }: &Evidence) -> Finding {
    for (id, commit) in truth.commits() {
        let (table, version) = (&truth.tables[&id], commit.mark.version as usize);
        let ahead = &table.commits[..version];
        let follows_drop = ahead.last().is_some_and(|c| c.change.operation == Operation::Drop);
        let is_undrop = commit.change.operation == Operation::Undrop;
        require!(is_undrop || !follows_drop, "{id} has a commit after its drop");
        require!(follows_drop || !is_undrop, "{id} was undropped, and had not been dropped");
        let (Some(write), Some(intent)) = (commit.write, &commit.intent) else { continue };
        check_unseen(write, intent, ahead)?;
        check_replaces(write, intent, commit, ahead)?;
        check_epoch(id, table, commit)?;
        for intent in history.writes[write].intents.iter().filter(|i| i.operation.is_none()) {
            let table = &truth.tables[&intent.table];
            let place = table.only_read.get(&commit.request).copied().unwrap_or(0);
            check_unseen(write, intent, &table.commits[..place])?;
        }
    }
    Ok(())
}

/// A replace has seen all that is ahead of it, and all that follows one has seen it.
fn check_replaces(write: usize, mine: &Intent, commit: &Commit, ahead: &[Commit]) -> Finding {
    let follows = mine.basis == commit.mark.version.checked_sub(1);
    require!(follows || !commit.change.replaces_table(), "the replace {write} missed a commit");
    let Some(last) = ahead.iter().rfind(|it| it.change.replaces_table()) else { return Ok(()) };
    let revision = last.change.definition.as_ref().map_or(0, |it| it.revision);
    let has_seen = mine.basis.is_none_or(|basis| basis >= last.mark.version)
        && commit.change.add.iter().all(|file| file.revision >= revision);
    require!(has_seen, "write {write} is from before the replace that it follows");
    Ok(())
}

fn check_unseen(write: usize, mine: &Intent, ahead: &[Commit]) -> Finding {
    let Some(basis) = mine.basis else { return Ok(()) };
    for commit in ahead.iter().skip(basis as usize + 1) {
        if let Some(how) = commit.intent.as_ref().and_then(|theirs| conflict(mine, theirs)) {
            let (table, version) = (mine.table, commit.mark.version);
            return Err(format!("write {write} did not see version {version} of {table}: {how}"));
        }
    }
    Ok(())
}

fn conflict(mine: &Intent, theirs: &Intent) -> Option<&'static str> {
    let both = |operation| mine.operation == Some(operation) && theirs.operation == Some(operation);
    // A change by key may take a row that was appended into the range: that leaves nothing to lose.
    let is_restore = matches!(mine.operation, Some(Operation::Restore(_)));
    let is_replaced = match &mine.replaces {
        Some(keys) if theirs.is_by_key && !is_restore => {
            theirs.inserted.iter().any(|row| keys.contains(&row.key))
        }
        _ => replaces(mine, theirs) || replaces(theirs, mine),
    };
    let clashes = [
        (share(&mine.removed, &theirs.removed), "both took the same row"),
        (share(&mine.keys, &theirs.keys), "both wrote or named the same key"),
        (mine.is_by_key && takes_key(theirs, &mine.keys), "one of its keys was deleted"),
        (mine.is_by_key && adds_key(theirs, &mine.keys), "one of its keys was added"),
        (share(&mine.removed_files, &theirs.removed_files), "both removed the same file"),
        (is_replaced, "one replaced what the other changed"),
        (mine.read.as_ref().is_some_and(|keys| touches(theirs, keys)), "it changed what was read"),
        (both(Operation::Alter), "both altered the table"),
    ];
    clashes.into_iter().find_map(|(is_so, how)| is_so.then_some(how))
}

fn share<T: PartialEq>(these: &[T], those: &[T]) -> bool {
    these.iter().any(|one| those.contains(one))
}

fn takes_key(intent: &Intent, keys: &[i64]) -> bool {
    intent.removed.iter().any(|row| keys.contains(&row.key))
}

fn adds_key(intent: &Intent, keys: &[i64]) -> bool {
    intent.inserted.iter().any(|row| keys.contains(&row.key))
}

/// Whether the keys that one adds, from lowest to highest, reach those of a write with `since`.
fn may_add_key(theirs: &Intent, mine: &Intent) -> bool {
    let added = || theirs.inserted.iter().map(|row| &row.key);
    let is_near =
        added().min() <= mine.keys.iter().max() && added().max() >= mine.keys.iter().min();
    mine.is_by_key && (is_near || !theirs.padding.is_empty())
}

/// A write that takes rows or files without claiming keys meets a change by key by their bounds.
fn goes_by_bounds(taker: &Intent, other: &Intent) -> bool {
    let span = |keys: &mut dyn Iterator<Item = i64>| {
        keys.fold((i64::MAX, i64::MIN), |(low, high), key| (low.min(key), high.max(key)))
    };
    let (taken, named) =
        (span(&mut taker.removed.iter().map(|row| row.key)), span(&mut other.keys.iter().copied()));
    other.is_by_key
        && taken.0 <= named.1
        && named.0 <= taken.1
        && taker.keys.is_empty()
        && taker.operation != Some(Operation::Compact)
        && !(taker.removed.is_empty() && taker.removed_files.is_empty())
}

fn touches(intent: &Intent, keys: &Range<i64>) -> bool {
    intent.inserted.iter().chain(&intent.removed).any(|row| keys.contains(&row.key))
}

/// A plain append conflicts with no change of rows.
fn replaces(replacer: &Intent, other: &Intent) -> bool {
    other.operation != Some(Operation::Append)
        && replacer.replaces.as_ref().is_some_and(|keys| touches(other, keys))
}

/// "Range" and "read" go by bounds, and may refuse a write that would have been safe.
pub fn refusals(evidence: &Evidence) -> Finding {
    for (write, reply) in evidence.replies() {
        let Reply::NotSaved(Some(Error::Conflict { table, version, reason, .. })) = reply else {
            continue;
        };
        let mut intents = evidence.history.writes[write].intents.iter();
        let mine = intents.find(|intent| intent.table.to_string() == *table);
        let mine = mine.ok_or_else(|| format!("write {write} was refused by another's table"))?;
        let theirs = evidence.truth.commit(mine.table, *version).and_then(|c| c.intent.as_ref());
        let unseen = theirs.filter(|_| mine.basis.is_some_and(|basis| basis < *version));
        let resolves =
            |it: &Intent| matches!(it.operation, Some(Operation::Resolve | Operation::Restore(_)));
        let is_resolve = |it: &Intent| it.operation == Some(Operation::Resolve);
        let is_undrop = evidence.truth.is_drop(mine.table, version.saturating_sub(1));
        let commit = evidence.truth.commit(mine.table, *version);
        let is_replace = commit.is_some_and(|it| it.change.replaces_table());
        let is_fair = match reason {
            // Only those that say which rows are dead mind a resolve, or are minded by one.
            _ if !matches!(reason, Reason::Epoch | Reason::Sequence)
                && (is_resolve(mine) || theirs.is_some_and(is_resolve)) =>
            {
                resolves(mine) && unseen.is_some_and(resolves)
            }
            // It is refused by whatever may have changed its result, and then redone.
            _ if mine.statement.is_some() && reason.is_over_rows() => {
                unseen.is_some_and(|it| it.operation != Some(Operation::Compact))
            }
            Reason::SameRow => unseen.is_some_and(|it| share(&mine.removed, &it.removed)),
            Reason::SameKey => unseen.is_some_and(|it| {
                share(&mine.keys, &it.keys) || goes_by_bounds(mine, it) || goes_by_bounds(it, mine)
            }),
            Reason::SameFile => {
                unseen.is_some_and(|it| share(&mine.removed_files, &it.removed_files))
            }
            Reason::NewRows => unseen.is_some_and(|it| may_add_key(it, mine)),
            Reason::Replaced | Reason::ReadChanged => unseen.is_some(),
            // An undrop brings a definition too, which a write that brings its own must follow.
            Reason::Definition if is_undrop => {
                let defines = mine.operation == Some(Operation::Alter) || mine.is_replace;
                // A write from before a replace is told of the newest definition.
                let mut earlier =
                    evidence.truth.commits_of(mine.table).iter().take(*version as usize);
                let is_outdated = earlier
                    .any(|it| it.change.replaces_table() && mine.basis < Some(it.mark.version));
                defines && mine.basis < Some(*version) || is_outdated
            }
            Reason::Definition if is_replace => mine.basis < Some(*version),
            Reason::Definition => theirs.is_some_and(|it| it.operation == Some(Operation::Alter)),
            Reason::Epoch => mine.token.as_ref().is_some_and(|token| {
                let mut claims = evidence.truth.tables[&mine.table].claims.iter();
                claims.any(|(name, epoch, _)| *name == token.name && *epoch > token.epoch)
            }),
            // Streams here skip no batch, which `once` holds them to.
            Reason::Sequence => mine.offset.is_none_or(|step| {
                let commits = evidence.truth.tables[&mine.table].commits.iter();
                commits.filter_map(|it| it.intent.as_ref()?.offset).any(|it| it.from == step.from)
            }),
        };
        require!(is_fair, "write {write} was refused for version {version} of {table}: {reason}");
    }
    for (id, table) in &evidence.truth.tables {
        let mut records = table.segments.iter().flat_map(|segment| &segment.records);
        let malformed =
            records.find(|it| matches!(it, Record::Refused { refusal: Refusal::Malformed, .. }));
        require!(malformed.is_none(), "nobody sends nonsense, yet {id} has {malformed:?}");
    }
    Ok(())
}

fn check_epoch(id: TableId, table: &Table, commit: &Commit) -> Finding {
    let Some(token) = &commit.change.token else { return Ok(()) };
    let shuts_out = |(name, epoch, ahead): &(String, u64, usize)| {
        *name == token.name && *epoch > token.epoch && *ahead as u64 <= commit.mark.version
    };
    require!(!table.claims.iter().any(shuts_out), "{id} took {token:?} after a later epoch");
    Ok(())
}

pub fn names(Evidence { truth, .. }: &Evidence) -> Finding {
    let mut names = BTreeMap::new();
    for (_, naming) in &truth.namings {
        let had_it = naming.from.iter().all(|from| names.remove(from) == Some(naming.table));
        let was_free = naming.to.iter().all(|to| names.insert(to, naming.table).is_none());
        require!(had_it && was_free, "{naming:?} took or gave up the name of another table");
    }
    Ok(())
}
