//! Whether subscribers got every commit once, and were stopped only with cause.

use std::collections::BTreeMap;

use ledgerline_format::{Error, Operation, Time};

use super::{Evidence, Finding, require};
use crate::history::{Delivery, Placing, Stop};
use crate::rows;

/// Each batch is the true commits that follow the last, with their writers' rows and their columns.
pub fn delivered(Evidence { truth, history, .. }: &Evidence) -> Finding {
    for Delivery { table, after, batch, tags } in &history.deliveries {
        let which = format!("the batch after version {after} of {table}");
        require!(batch.after == *after && !batch.commits.is_empty(), "{which} is {batch:?}");
        let revision = truth.definitions(*table, *after).first().map(|it| it.revision);
        require!(revision == Some(batch.definition.revision), "{which} has the wrong columns");
        for ((commit, tags), version) in batch.commits.iter().zip(tags).zip(after + 1..) {
            let real = truth.commit(*table, version);
            let real = real.filter(|it| (it.mark, it.request) == (commit.mark, commit.request));
            let real = real.ok_or_else(|| format!("{which} has {:?} out of turn", commit.mark))?;
            let is_alone = real.change.definition.is_none() || batch.commits.len() == 1;
            require!(is_alone, "{which} spans a change of definition");
            let is_new =
                !matches!(real.change.operation, Operation::Compact | Operation::Restore(_));
            let written = real.intent.iter().filter(|_| is_new).flat_map(|it| &it.inserted);
            let mut written = Vec::from_iter(written.map(|row| row.tag));
            written.sort_unstable();
            require!(*tags == written, "{which} has rows {tags:?} at {version}, not {written:?}");
        }
    }
    Ok(())
}

/// However its instances die and race, a name's outputs cover each version once from its first place.
pub fn once(Evidence { truth, history, .. }: &Evidence) -> Finding {
    let mut places = BTreeMap::new();
    for Placing { name, version, .. } in &history.placings {
        places.entry(*name).and_modify(|first| *first = *version.min(first)).or_insert(*version);
    }
    let outputs = history.copies.iter().flat_map(|table| truth.commits_of(*table));
    for (name, after, through) in outputs.filter_map(|it| rows::receipt_among(&it.change.taken)) {
        let place = places.insert(name, through);
        require!(place == Some(after), "subscriber {name} went from {place:?} on to {after}");
    }
    for Placing { name, version, .. } in &history.placings {
        require!(*version <= places[name], "subscriber {name} was at {version} with no output");
    }
    Ok(())
}

pub fn stopped(evidence: &Evidence) -> Finding {
    for stop @ Stop { table, after, name, error, time } in &evidence.history.stops {
        let is_fair = match (error, after) {
            (Error::NotFound(_), _) => evidence.truth.dropped(*table).is_some(),
            (Error::Expired(_), Some(after)) if !evidence.is_due(*table, *after, *time) => false,
            (Error::Expired(_), _) => name.is_none_or(|name| evidence.may_lose_hold(stop, name)),
            _ => true,
        };
        require!(is_fair, "a subscriber was stopped with no cause: {stop:?}");
    }
    Ok(())
}

impl Evidence<'_> {
    /// Whether its first place came too late to count, or it stayed at any for longer than its hold.
    /// An instance that has been shut out holds nothing: the place has moved on without it.
    fn may_lose_hold(&self, Stop { table, after, time, .. }: &Stop, name: u64) -> bool {
        let placings = Vec::from_iter(self.history.placings.iter().filter(|it| it.name == name));
        let is_due = |it: &Placing, by: Time| self.is_due(*table, it.version, by);
        let left = |it: &Placing| {
            let later = placings.iter().find(|later| later.version > it.version);
            later.map_or(*time, |later| later.time)
        };
        let hold = self.plan.subscriber_hold.unwrap_or_default();
        let is_past_hold = |it: &Placing| {
            self.may_expire(*table, it.version).is_some_and(|due| due + hold <= left(it))
        };
        let outputs = self.history.copies.iter().flat_map(|table| self.truth.commits_of(*table));
        let mut outputs = outputs.filter_map(|it| rows::receipt_among(&it.change.taken));
        let is_stale =
            outputs.any(|(of, _, through)| of == name && Some(through) > *after && after.is_some());
        is_stale
            || placings.first().is_none_or(|first| is_due(first, first.time))
            || placings.iter().any(|it| is_past_hold(it))
    }
}
