//! Waits, by class. What was refused or never finished waited for ever.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::record::{Attempt, Kind, Outcome, Read, Records, Sought, Struck, Subscriber, Warmth};
use crate::workload::Blow;

/// A group with fewer commits has no p99 to speak of. Its slowest still counts in its class.
const COMMITS_FOR_A_P99: usize = 100;

/// Milliseconds, in order.
#[derive(Clone, Debug, Default)]
pub struct Waits(Vec<f64>);

impl Waits {
    pub fn of_seconds(waits: impl IntoIterator<Item = f64>) -> Self {
        let mut waits: Vec<_> = waits.into_iter().map(|seconds| seconds * 1e3).collect();
        waits.sort_by(f64::total_cmp);
        Self(waits)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn endless(&self) -> usize {
        self.0.iter().filter(|wait| wait.is_infinite()).count()
    }

    /// The least wait that this share of them did not exceed.
    pub fn quantile(&self, share: f64) -> f64 {
        let rank = (share * self.0.len() as f64).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

/// The whole call, less the time until its files were uploaded.
fn commit_wait(attempt: &Attempt) -> f64 {
    attempt.saved().map_or(f64::INFINITY, |(ended, _)| ended.at - ended.due)
}

/// The whole call, from its scheduled time: with opening the table, the upload and the commit.
pub fn whole_wait(attempt: &Attempt) -> f64 {
    attempt.saved().map_or(f64::INFINITY, |(ended, _)| ended.at - attempt.began.scheduled)
}

pub fn read_wait(read: &Read) -> f64 {
    if read.seen.is_ok() { read.at - read.due } else { f64::INFINITY }
}

/// The commits of the run, less those that a blow to their own process cut short or held up.
pub fn counted(records: &Records) -> impl Iterator<Item = &Attempt> + Clone {
    let hit = |Attempt { began, ended }: &Attempt, struck: &Struck| {
        let over = match struck.fault.blow {
            Blow::Kill(_) => f64::INFINITY,
            Blow::Freeze(_) | Blow::Restart(_) => struck.at + struck.fault.for_s,
        };
        began.scheduled < over && ended.as_ref().is_none_or(|ended| ended.at > struck.at)
    };
    let blows = records.struck.iter().into_group_map_by(|struck| &struck.process);
    records.attempts.values().filter(move |attempt| {
        !blows.get(&attempt.began.process).is_some_and(|its| its.iter().any(|it| hit(attempt, it)))
    })
}

/// The counted commits of the streams.
pub fn streamed(records: &Records) -> impl Iterator<Item = &Attempt> + Clone {
    counted(records).filter(|attempt| {
        matches!(attempt.began.kind, Kind::Append | Kind::MultiTable | Kind::Change)
    })
}

pub fn by_class(records: &Records, start_s: f64) -> Vec<(&'static str, Waits)> {
    let of = |kind| counted(records).filter(move |attempt| attempt.began.kind == kind);
    let lost = |attempt: &&Attempt| {
        attempt.ended.as_ref().is_some_and(|ended| matches!(ended.outcome, Outcome::Conflict(_)))
    };
    let reads = |warmth: Warmth, sought: fn(Sought) -> bool| {
        let reads = records.reads.iter().filter(|r| r.warmth == warmth && sought(r.sought));
        Waits::of_seconds(reads.map(read_wait))
    };
    let scans = |when: fn(&&Read) -> bool| {
        let scans = records
            .reads
            .iter()
            .filter(|it| it.sought == Sought::Scan && it.warmth == Warmth::Warm);
        Waits::of_seconds(scans.filter(when).map(read_wait))
    };
    let (warm, first) = (|a: &&Attempt| !a.began.is_first, |a: &&Attempt| a.began.is_first);
    let later = |attempt: &&Attempt| attempt.began.scheduled >= start_s;
    let five_seconds = |attempt: &Attempt| ((attempt.began.scheduled - start_s) / 5.0) as usize;
    let mut classes = vec![
        ("append", Waits::of_seconds(of(Kind::Append).map(whole_wait))),
        ("append.commit_wait", Waits::of_seconds(of(Kind::Append).map(commit_wait))),
        ("append.warm", Waits::of_seconds(of(Kind::Append).filter(warm).map(whole_wait))),
        ("append.after_start", Waits::of_seconds(of(Kind::Append).filter(later).map(whole_wait))),
        ("append.worst_table", worst(of(Kind::Append), |it| it.began.lots[0].table)),
        ("append.worst_5_s", worst(of(Kind::Append).filter(later), five_seconds)),
        ("multi_table", Waits::of_seconds(of(Kind::MultiTable).map(whole_wait))),
        ("multi_table.commit_wait", Waits::of_seconds(of(Kind::MultiTable).map(commit_wait))),
        ("change", Waits::of_seconds(of(Kind::Change).map(whole_wait))),
        ("change.commit_wait", Waits::of_seconds(of(Kind::Change).map(commit_wait))),
        ("change.after_start", Waits::of_seconds(of(Kind::Change).filter(later).map(whole_wait))),
        ("change.worst_5_s", worst(of(Kind::Change).filter(later), five_seconds)),
        ("merge", Waits::of_seconds(of(Kind::Merge).filter(|a| !lost(a)).map(commit_wait))),
        (
            "commit.first_to_table",
            Waits::of_seconds(streamed(records).filter(first).map(whole_wait)),
        ),
        ("commit.new_process", Waits::of_seconds(of(Kind::NewProcess).map(whole_wait))),
        ("commit.herd", Waits::of_seconds(of(Kind::Herd).map(whole_wait))),
        ("read.latest", reads(Warmth::Warm, |sought| sought == Sought::Latest)),
        ("read.snapshot", reads(Warmth::Warm, |sought| sought == Sought::Snapshot)),
        ("read.pinned", reads(Warmth::Warm, |sought| sought == Sought::Pinned)),
        ("read.old", reads(Warmth::Warm, |sought| matches!(sought, Sought::Old(_)))),
        ("read.first", reads(Warmth::First, |sought| !sought.is_query())),
        ("read.new_process", reads(Warmth::NewProcess, |_| true)),
        ("subscriber", deliveries(records, |_| true)),
        ("subscriber.other_tables", deliveries(records, |table| table > 0)),
        ("scan.at_rest", scans(|scan| scan.at < 0.0)),
        ("scan.under_load", scans(|scan| scan.began >= 0.0)),
    ];
    classes.retain(|(_, waits)| waits.count() > 0);
    classes
}

/// For each saved commit and each subscriber of these tables: from the writer's call until it had the rows.
fn deliveries(records: &Records, is_wanted: fn(usize) -> bool) -> Waits {
    let mut calls = BTreeMap::<_, Vec<_>>::new();
    for attempt in counted(records) {
        let versions = attempt.saved().map_or(&[][..], |(_, versions)| versions);
        for (lot, version) in attempt.began.lots.iter().zip(versions) {
            calls.entry(lot.table).or_default().push((*version, attempt.began.scheduled));
        }
    }
    let is_spared = |it: &&Subscriber| records.struck.iter().all(|blow| blow.process != it.process);
    let subscribers = records.subscribers.values().filter(is_spared);
    let subscribers = subscribers.filter(|it| is_wanted(it.table));
    Waits::of_seconds(subscribers.flat_map(|Subscriber { table, received, .. }| {
        calls.get(table).into_iter().flatten().map(|(version, called)| {
            let batch = received.get(received.partition_point(|it| it.through < *version));
            batch.map_or(f64::INFINITY, |batch| batch.at - called)
        })
    }))
}

/// The waits of the group that has the worst p99.
fn worst<'a>(calls: impl Iterator<Item = &'a Attempt>, group: impl Fn(&Attempt) -> usize) -> Waits {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for attempt in calls {
        groups.entry(group(attempt)).or_default().push(whole_wait(attempt));
    }
    let busy = groups.into_values().filter(|waits| waits.len() >= COMMITS_FOR_A_P99);
    let by_p99 = |a: &Waits, b: &Waits| a.quantile(0.99).total_cmp(&b.quantile(0.99));
    busy.map(Waits::of_seconds).max_by(by_p99).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_unfinished_in_a_hundred_make_the_p99_endless() {
        let with = |endless| {
            let finished = (1..=100 - endless).map(f64::from);
            Waits::of_seconds(finished.chain(vec![f64::INFINITY; endless as usize]))
        };
        assert_eq!((with(1).quantile(0.5), with(1).quantile(0.99)), (50e3, 99e3));
        assert_eq!(with(2).quantile(0.99), f64::INFINITY);
    }
}
