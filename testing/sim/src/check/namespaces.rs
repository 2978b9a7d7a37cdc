//! An edit of a namespace is a compare-and-swap, and a cut sees those up to its position.

use ledgerline_format::{Action, NamespaceEdit, Position, Record};

use super::{Evidence, Finding, require};
use crate::history::{Namespaces, Properties};

impl Evidence<'_> {
    fn namespace_edits(&self) -> impl Iterator<Item = (Position, &NamespaceEdit)> {
        self.truth.lake_records().filter_map(|(position, record)| match record {
            Record::Accepted { action: Action::Namespace(edit), .. } => Some((position, edit)),
            _ => None,
        })
    }
}

/// Gives what the namespace had.
fn apply(all: &mut Namespaces, edit: &NamespaceEdit) -> Option<Properties> {
    match edit.to.clone() {
        Some(to) => all.insert(edit.name.clone(), to),
        None => all.remove(&edit.name),
    }
}

pub fn swapped(evidence: &Evidence) -> Finding {
    let mut all = Namespaces::new();
    for (_, edit) in evidence.namespace_edits() {
        require!(apply(&mut all, edit) == edit.from, "{edit:?} overwrote an edit that it missed");
    }
    Ok(())
}

/// Two callers may send the same edit if it forgets a namespace, so calls are counted.
pub fn answered(evidence: &Evidence) -> Finding {
    let calls = &evidence.history.declarings;
    for edit in calls.iter().map(|call| &call.edit) {
        let alike = calls.iter().filter(|call| call.edit == *edit);
        let answers = alike.map(|call| call.answer.map(|(_, is_saved)| is_saved));
        let told = answers.clone().filter(|answer| *answer == Some(true)).count();
        let open = answers.filter(|answer| *answer != Some(false)).count();
        let real = evidence.namespace_edits().filter(|(_, real)| *real == edit).count();
        require!(
            (told..=open).contains(&real),
            "{edit:?} happened {real} times, not {told} to {open}"
        );
    }
    Ok(())
}

pub fn read(evidence: &Evidence) -> Finding {
    for read in &evidence.history.reads {
        let Some((position, _)) = read.lake else { continue };
        let mut real = Namespaces::new();
        for (_, edit) in evidence.namespace_edits().filter(|(at, _)| *at <= position) {
            apply(&mut real, edit);
        }
        require!(read.namespaces == real, "read {} got {:?}", read.began, read.namespaces);
        fresh(evidence, read.began, position)?;
    }
    evidence.history.cuts.iter().try_for_each(|&(began, position)| fresh(evidence, began, position))
}

fn fresh(evidence: &Evidence, began: u64, position: Position) -> Finding {
    for (_, edit) in evidence.namespace_edits().filter(|(at, _)| *at > position) {
        let mut calls = evidence.history.declarings.iter().filter(|call| call.edit == *edit);
        let is_known = calls.any(|call| matches!(call.answer, Some((at, true)) if at < began));
        require!(!is_known, "read {began} missed {edit:?}, which was acknowledged");
    }
    Ok(())
}
