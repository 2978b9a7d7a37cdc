//! P6, and the other half of P2: nothing goes before its time.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Definition, Error, LogId, Position, Segment, TableId, Time, Version};
use ledgerline_log::Target;

use super::truth::Commit;
use super::{Evidence, Finding, require};
use crate::history::Pin;
use crate::world::Past;

/// Processes read the store's clock to within about a second, each in its own direction.
const CLOCK_ERROR: Duration = Duration::from_secs(2);

impl Evidence<'_> {
    /// The earliest time at which a version may expire. Never, while it is a table's newest.
    pub(super) fn may_expire(&self, table: TableId, version: Version) -> Option<Time> {
        let next = self.truth.commit(table, version + 1).map(|next| next.mark.time);
        let definitions = self.truth.definitions(table, version + 1);
        let retention = definitions.iter().map(|definition| definition.retention).min()?;
        Some(next.or(self.truth.dropped(table))? + retention - CLOCK_ERROR)
    }

    /// The definitions that were in force at some time from a version until `time`.
    fn in_force(&self, table: TableId, version: Version, time: Time) -> Vec<&Definition> {
        let is_later = |it: &&Commit| {
            it.change.definition.is_some()
                && it.mark.version > version
                && it.mark.time > time + CLOCK_ERROR
        };
        let later = self.truth.commits_of(table).iter().filter(is_later).count();
        let mut definitions = self.truth.definitions(table, version);
        definitions.truncate(definitions.len() - later);
        definitions
    }

    /// When the retention of the version before a commit begins: by the true time, once the commit
    /// has landed. If the store may date that too early, a short pause goes unnoticed.
    fn landed(&self, table: TableId, commit: &Commit) -> Time {
        let sent = commit.write.map(|write| self.history.writes[write].sent - CLOCK_ERROR);
        // Its date may be ahead of the true time.
        let dated = (commit.mark.time - CLOCK_ERROR).max(sent.unwrap_or_default());
        let landed = |(log, position)| {
            let at = written(self.past, log, position);
            if self.plan.hazards.may_store_be_behind() { at - CLOCK_ERROR } else { at }
        };
        let verdict = Some((LogId::Lake, commit.mark.lake)).filter(|(_, position)| *position > 0);
        let segments = verdict.into_iter().chain([(table.into(), commit.position)]);
        segments.map(landed).fold(dated, Time::max)
    }

    /// How much too early a commit may be dated: as far as its committer knew the store to be
    /// behind its own clock, if the store really was. It cannot tell which of the two is wrong.
    pub(super) fn believed_lag(&self, table: TableId, commit: &Commit) -> Duration {
        let segment = &self.truth.tables[&table].segments[commit.position as usize - 1];
        let doubt = segment.latest.map_or(Duration::ZERO, |latest| latest.since(segment.time));
        doubt.min(self.plan.hazards.believed_lag())
    }

    /// Whether a version could expire by `time`, under a retention that had been set by then.
    pub(super) fn is_due(&self, table: TableId, version: Version, time: Time) -> bool {
        let drop = self.truth.dropped(table).and(self.truth.commits_of(table).last());
        let Some(next) = self.truth.commit(table, version + 1).or(drop) else { return false };
        let since = self.landed(table, next);
        let definitions = self.in_force(table, version + 1, time);
        definitions.iter().any(|it| since + it.retention <= time)
    }

    /// Whether a table was dropped, and its retention was over, by `time`.
    pub(super) fn may_purge(&self, table: TableId, time: Time) -> bool {
        let drop = self.truth.dropped(table).and(self.truth.commits_of(table).last());
        let due = drop.and_then(|drop| self.may_expire(table, drop.mark.version));
        due.is_some_and(|due| due <= time)
    }

    /// The pins that hold a version until after `time`.
    fn pins_on(&self, version: (TableId, Version), time: Time) -> impl Iterator<Item = &Pin> {
        let pins = self.history.pins.iter().filter(move |pin| pin.until - CLOCK_ERROR > time);
        pins.filter(move |pin| pin.versions.contains(&version))
    }

    /// When each fence of a table reached the store, and the oldest version that it retains.
    fn fences(&self, table: TableId, past: &Past) -> Vec<(Time, Version)> {
        let fences = self.truth.tables[&table].fences.iter();
        fences.map(|(fence, at, _)| (written(past, table.into(), *at), fence.oldest)).collect()
    }
}

/// The true time at which a segment reached the store.
fn written(past: &Past, log: LogId, position: Position) -> Time {
    past.lives[&layout::segment(log, position)].written
}

/// A log that is dated ahead misdates every commit until that time comes.
pub fn log_times(Evidence { truth, .. }: &Evidence, past: &Past) -> Finding {
    let tables = truth.tables.iter().map(|(id, table)| (LogId::from(*id), &table.segments));
    for (log, segments) in tables.chain([(LogId::Lake, &truth.lake)]) {
        for Segment { position, time, .. } in segments {
            let ahead = time.since(written(past, log, *position));
            require!(ahead <= CLOCK_ERROR, "{log:?} dates position {position} {ahead:?} ahead");
        }
    }
    Ok(())
}

/// By the true time, a fence obeys the definition ahead of it in the log. So it shuts no writer out.
pub fn fences(evidence @ Evidence { truth, .. }: &Evidence, past: &Past) -> Finding {
    for (&id, table) in &truth.tables {
        let (mut stamp, mut oldest) = (Time::default(), 0);
        for &(fence, position, ahead) in &table.fences {
            let Some(version) = (ahead as Version).checked_sub(1) else { continue };
            let Definition { retention, grace, .. } = truth.definitions(id, version)[0];
            let at = written(past, id.into(), position);
            let is_over = |commit: &Commit| evidence.landed(id, commit) + *retention <= at;
            require!(
                (fence.stamp <= stamp || fence.stamp + *grace <= at)
                    && (fence.oldest <= oldest
                        || truth.commit(id, fence.oldest).is_some_and(is_over)),
                "{id} took {fence:?} at {at:?}, with a retention of {retention:?} and a grace of {grace:?}"
            );
            (stamp, oldest) = (stamp.max(fence.stamp), oldest.max(fence.oldest));
        }
    }
    Ok(())
}

/// A commit is dated about when it was made, unless the whole store is behind and is believed.
pub fn dates(evidence @ Evidence { truth, history, .. }: &Evidence) -> Finding {
    for (table, commit) in truth.commits() {
        let Some(write) = commit.write else { continue };
        let early = history.writes[write].sent.since(commit.mark.time);
        require!(
            early <= CLOCK_ERROR * 2 + evidence.believed_lag(table, commit),
            "{table} dates write {write} {early:?} before it was sent"
        );
    }
    Ok(())
}

/// When a file's own object was deleted, and when its shared one was if the file had no copy yet.
fn losses(past: &Past, key: &str, shared: Option<String>) -> Result<Vec<(String, Time)>, String> {
    let own = past.lives.get(key);
    let mut losses = Vec::from_iter(own.and_then(|life| Some((key.to_owned(), life.deleted?))));
    if let Some(shared) = shared {
        let life =
            past.lives.get(&shared).ok_or(format!("{key} is in {shared}, which never was"))?;
        let deleted = life.deleted.filter(|at| own.is_none_or(|copy| copy.written > *at));
        losses.extend(deleted.map(|at| (format!("{shared}, with the only copy of {key},"), at)));
    }
    Ok(losses)
}

pub fn files(evidence: &Evidence, past: &Past) -> Finding {
    let Evidence { truth, history, plan, .. } = evidence;
    let (mut committed, mut sets) = (BTreeSet::new(), BTreeSet::new());
    for &table in truth.tables.keys() {
        let (fences, is_dropped) = (evidence.fences(table, past), truth.dropped(table).is_some());
        for commit in truth.commits_of(table) {
            let version = commit.mark.version;
            sets.extend(
                commit.change.set_files().map(|set| layout::file(table.into(), Area::Sets, set)),
            );
            for key in commit.files.values() {
                committed.insert(&**key);
                let place = truth.tables[&table].places.get(&**key);
                for (key, deleted) in losses(past, key, place.map(|place| place.key(table)))? {
                    let is_fenced =
                        fences.iter().any(|&(at, oldest)| at <= deleted && oldest > version);
                    let is_due = evidence.is_due(table, version, deleted);
                    let pin = evidence.pins_on((table, version), deleted).next();
                    require!(
                        (is_fenced || is_dropped) && is_due && pin.is_none(),
                        "{key} was deleted at {deleted:?} under version {version}: \
                         fenced {is_fenced}, due {is_due}, pin {pin:?}"
                    );
                }
            }
        }
    }
    for (table, key, began) in &history.uploads {
        let Some(deleted) = past.lives.get(key).and_then(|life| life.deleted) else { continue };
        let grace =
            evidence.in_force(*table, 0, deleted).iter().map(|definition| definition.grace).min();
        require!(
            committed.contains(key.as_str())
                || sets.contains(key)
                || truth.dropped(*table).is_some()
                || *began + grace.unwrap_or(plan.settings.grace) <= deleted,
            "{key} was deleted {:?} after it began, within its grace period",
            deleted.since(*began)
        );
    }
    Ok(())
}

pub fn versions(evidence: &Evidence) -> Finding {
    for read in &evidence.history.reads {
        for &(table, ref seen) in &read.tables {
            let Err(error @ (Error::Expired(_) | Error::NotFound(_))) = seen else { continue };
            let Some(version) = evidence.oldest_fit(read, table) else { continue };
            let mut pins = evidence.pins_on((table, version), read.ended_at);
            let is_pinned = pins.any(|pin| pin.made < read.began);
            let is_due = evidence.is_due(table, version, read.ended_at);
            require!(
                !(is_pinned && read.target == Target::Version(version))
                    && (is_due || matches!(error, Error::NotFound(_))),
                "read {} of version {version} of {table} was told {error:?}: \
                 due {is_due}, pinned {is_pinned}",
                read.began
            );
        }
    }
    Ok(())
}
