//! A grant lasts until it is revoked or its table is dropped. Only one who has seen that can make it again.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_format::grants::{Grant, GrantEdit, Privilege, Scope};
use ledgerline_format::{Action, Naming, Position, Record, Ruling, TableId};

use super::{Evidence, Finding, require};
use crate::history::{Granting, GrantsRead};

/// What the lake log has said so far.
#[derive(Default)]
struct Replay {
    names: BTreeMap<String, TableId>,
    held: BTreeSet<Grant>,
    /// Where each grant last came to an end.
    ended: BTreeMap<Grant, Position>,
}

fn table_of((_, privilege): &Grant) -> Option<TableId> {
    match privilege {
        Privilege::Right(Scope::Table(table), _) => Some(*table),
        _ => None,
    }
}

impl Replay {
    fn name_of(&self, grant: &Grant) -> Option<&String> {
        self.names.iter().find(|(_, it)| Some(**it) == table_of(grant)).map(|(name, _)| name)
    }

    fn end(&mut self, is_ended: impl Fn(&Grant) -> bool, position: Position) {
        let ended = self.held.extract_if(.., is_ended);
        self.ended.extend(ended.map(|grant| (grant, position)));
    }

    fn apply(&mut self, position: Position, record: &Record) {
        if let Some(GrantEdit::Change { add, remove, .. }) = edit_in(record) {
            self.held.extend(add.iter().cloned());
            self.end(|grant| remove.contains(grant), position);
        } else if let Record::Verdict(verdict, _) = record
            && let Ruling::Commit { naming: Some(naming), .. } = &verdict.ruling
        {
            let Naming { table, to, .. } = &**naming;
            self.names.retain(|_, it| it != table);
            match to {
                Some(to) => drop(self.names.insert(to.clone(), *table)),
                None => self.end(|grant| table_of(grant) == Some(*table), position),
            }
        }
    }
}

fn edit_in(record: &Record) -> Option<&GrantEdit> {
    match record {
        Record::Accepted { action: Action::Grants(edit), .. } => Some(edit),
        _ => None,
    }
}

impl Evidence<'_> {
    fn positions_of(&self, edit: &GrantEdit) -> impl Iterator<Item = Position> {
        self.truth.lake_records().filter(move |(_, it)| edit_in(it) == Some(edit)).map(|(at, _)| at)
    }
}

pub fn none_returns(evidence: &Evidence) -> Finding {
    let mut replay = Replay::default();
    for (position, record) in evidence.truth.lake_records() {
        if let Some(GrantEdit::Change { add, seen, .. }) = edit_in(record) {
            for grant in add {
                let ended = replay.ended.get(grant).filter(|at| *at > seen);
                require!(
                    ended.is_none(),
                    "{grant:?} ended at {ended:?}, and returned at {position}"
                );
                require!(replay.name_of(grant).is_some(), "{grant:?} came after its table's drop");
            }
        }
        replay.apply(position, record);
    }
    Ok(())
}

pub fn answered(evidence: &Evidence) -> Finding {
    for Granting { edit, answer } in &evidence.history.grantings {
        let times = evidence.positions_of(edit).count();
        let is_true = answer.map_or(times <= 1, |(_, is_saved)| times == usize::from(is_saved));
        require!(is_true, "{edit:?} happened {times} times, and its answer was {answer:?}");
    }
    Ok(())
}

/// A name is open to a user only by a grant on the very table that has it, and not on an earlier one.
pub fn exact(evidence: &Evidence) -> Finding {
    let mut reads = Vec::from_iter(&evidence.history.grants_read);
    reads.sort_by_key(|read| read.position);
    let (mut replay, mut records) = (Replay::default(), evidence.truth.lake_records().peekable());
    for GrantsRead { began, position, held, readable } in reads {
        while let Some((at, record)) = records.next_if(|(at, _)| at <= position) {
            replay.apply(at, record);
        }
        require!(*held == replay.held, "read {began} got {held:?}, and not {:?}", replay.held);
        let open =
            replay.held.iter().filter_map(|it| Some((it.0.clone(), replay.name_of(it)?.clone())));
        require!(*readable == open.collect(), "read {began} opened {readable:?} by {held:?}");
    }
    Ok(())
}

pub fn fresh(evidence: &Evidence) -> Finding {
    for Granting { edit, answer } in &evidence.history.grantings {
        let (Some((told, true)), Some(at)) = (*answer, evidence.positions_of(edit).next()) else {
            continue;
        };
        let stale =
            evidence.history.grants_read.iter().find(|it| it.began > told && it.position < at);
        require!(stale.is_none(), "{stale:?} missed {edit:?}, which was acknowledged");
    }
    Ok(())
}
