//! What subscribers were given, and what became of the named one's place (R20).

use ledgerline_format::{Action, Record};

use super::{Evidence, Finding, require};
use crate::history::Delivery;

/// Each commit is the one that follows the last, and a file that came with it is its own.
pub fn exact(Evidence { history, truth, .. }: &Evidence) -> Finding {
    for delivery @ Delivery { table, after, mark, request, enclosed } in &history.deliveries {
        let due = truth.commit(*table, after + 1);
        let inserted = due.and_then(|it| it.intent.as_ref()).map_or(&[][..], |it| &it.inserted);
        require!(
            due.is_some_and(|due| (due.mark, due.request) == (*mark, *request))
                && enclosed.iter().all(|row| inserted.contains(row)),
            "a subscriber got {delivery:?}, where {due:?} was due"
        );
    }
    Ok(())
}

/// No subscriber loses a version before its time, and no place moves but from where it stands.
pub fn kept(evidence: &Evidence) -> Finding {
    for &(table, after, time) in &evidence.history.fallen_behind {
        require!(evidence.is_due(table, after, time), "version {after} of {table} expired early");
    }
    for (id, table) in &evidence.truth.tables {
        let mut place = None;
        for record in table.segments.iter().flat_map(|segment| &segment.records) {
            match record {
                Record::Accepted { action: Action::Subscriber(edit), .. } => {
                    require!(edit.from == place, "{edit:?} was saved over {place:?}");
                    place = edit.to;
                }
                Record::Accepted { action: Action::Fence(fence), .. } => require!(
                    place.is_none_or(|place| fence.oldest <= place.version),
                    "{fence:?} of {id} passed {place:?}"
                ),
                _ => {}
            }
        }
    }
    Ok(())
}
