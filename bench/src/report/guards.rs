//! The figures that a good p99 could hide.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::waits::{Waits, counted, streamed, whole_wait};
use crate::check::Verdict;
use crate::record::{Attempt, Kind, Outcome, Records, Struck};
use crate::workload::{Victim, Workload};

/// A stall is looked for this long after a blow, or after the end of a freeze.
const AFTERMATH_S: f64 = 5.0;
/// After an outage, a commit that took longer than this was part of the backlog.
const BACKLOGGED_S: f64 = 1.0;

/// Named numbers. One that a run does not yield is left out.
#[derive(Clone, Debug, Default)]
pub struct Figures(pub BTreeMap<String, f64>);

impl Figures {
    pub fn set(&mut self, name: impl Into<String>, value: impl Into<Option<f64>>) {
        let value = value.into().filter(|value| !value.is_nan());
        self.0.extend(value.map(|value| (name.into(), value)));
    }

    pub(super) fn raise(&mut self, name: String, value: f64) {
        self.set(name.clone(), self.0.get(&name).map_or(value, |old| old.max(value)));
    }

    pub fn add_guards(&mut self, workload: &Workload, records: &Records, verdict: &Verdict) {
        self.load(workload, records);
        self.add_surges(workload, records);
        self.long_jobs(records, verdict);
        self.statements(workload, records);
        self.stalls(workload, records);
        if workload.streams.jar.is_none() {
            self.add_costs(workload, records);
        }
        self.gauges(workload, records);
        self.usage(workload, records);
    }

    fn load(&mut self, workload: &Workload, records: &Records) {
        let (streams, span) = (streamed(records), workload.duration_s);
        let ends = streams.clone().filter_map(|attempt| attempt.saved());
        let in_time = ends.clone().filter(|(ended, _)| ended.at <= span);
        self.set("load.offered_per_s", streams.count() as f64 / span);
        self.set("load.saved_per_s", in_time.count() as f64 / span);
        let others = counted(records).filter(|attempt| attempt.began.kind != Kind::Merge);
        self.set("load.unsaved", others.clone().filter(|a| a.saved().is_none()).count() as f64);
        let outcomes = others.filter_map(|attempt| Some(&attempt.ended.as_ref()?.outcome));
        let refused =
            outcomes.filter(|it| matches!(it, Outcome::Conflict(_) | Outcome::Refused(_)));
        self.set("load.refused", refused.count() as f64);
        let struck = records.attempts.len() - counted(records).count();
        self.set("load.of_struck_writers", (struck > 0).then_some(struck as f64));

        let lags = Waits::of_seconds(ends.map(|(ended, _)| ended.lag));
        self.set("harness.lag_p99_ms", lags.quantile(0.99));
    }

    /// Each kind's time at rest, and its longest beside the streams, which must have outlasted it.
    fn statements(&mut self, workload: &Workload, records: &Records) {
        let all = Vec::from_iter(counted(records).filter(|it| it.began.kind == Kind::Statement));
        let unsaved = all.iter().filter(|attempt| attempt.saved().is_none()).count();
        self.set("statement.unsaved", (!all.is_empty()).then_some(unsaved as f64));
        let mut at_rest = BTreeMap::new();
        for attempt in all {
            let (lot, took) = (&attempt.began.lots[0], whole_wait(attempt));
            let kind = if lot.deletes { "delete" } else { "merge" };
            let name = format!("statement.{kind}_{}", lot.blocks.clone().count() as u64 * lot.rows);
            let Some(rest) = at_rest.get(&name) else {
                self.set(format!("{name}.at_rest_s"), took);
                at_rest.insert(name, took);
                continue;
            };
            if attempt.ended.as_ref().is_none_or(|ended| ended.at <= workload.duration_s) {
                self.raise("statement.under_load_over_rest".to_owned(), took / rest);
                self.raise(format!("{name}.under_load_s"), took);
            }
        }
    }

    fn long_jobs(&mut self, records: &Records, verdict: &Verdict) {
        let merges = counted(records).filter(|attempt| attempt.began.kind == Kind::Merge);
        let landed = merges.clone().filter(|attempt| attempt.saved().is_some()).count() as f64;
        let free = merges.count() as f64 - verdict.real_conflicts as f64;
        self.set("merge.needless_refusals_percent", 100.0 * (free - landed) / free);
        self.set("merge.real_conflicts", (free > 0.0).then_some(verdict.real_conflicts as f64));

        let (compactions, vacuums): (Vec<_>, Vec<_>) =
            records.chores.iter().partition(|chore| chore.is_compaction);
        let sum = |values: &mut dyn Iterator<Item = u64>| values.sum::<u64>() as f64;
        let landed = sum(&mut compactions.iter().map(|chore| chore.commits));
        let failed = sum(&mut compactions.iter().map(|chore| chore.failure.iter().count() as u64));
        self.set("compaction.landed", landed);
        self.set("compaction.files", sum(&mut compactions.iter().map(|chore| chore.files)));
        // Nothing here tells whether a compaction's conflict was real, so none is excused.
        let lost = sum(&mut compactions.iter().map(|chore| chore.conflicts));
        self.set("compaction.conflicts", lost);
        let refused = failed + lost;
        self.set("compaction.needless_refusals_percent", 100.0 * refused / (landed + refused));
        self.set("vacuum.runs", vacuums.len() as f64);
        self.set("vacuum.failed", vacuums.iter().filter(|c| c.failure.is_some()).count() as f64);
        let deleted = sum(&mut vacuums.iter().map(|chore| chore.files));
        let expired = sum(&mut vacuums.iter().map(|chore| chore.versions_expired));
        self.set("vacuum.files", deleted);
        self.set("vacuum.versions_expired", expired);
        self.set("vacuum.did_nothing", f64::from(deleted == 0.0 || expired == 0.0));
    }

    /// Gaps are those of the hottest table, which every blow is aimed at.
    fn stalls(&mut self, workload: &Workload, records: &Records) {
        let on_hottest = |a: &&Attempt| a.began.lots.iter().any(|lot| lot.table == 0);
        let saved = streamed(records).filter(on_hottest).filter_map(Attempt::saved);
        let times: Vec<_> = saved.map(|(ended, _)| ended.at).sorted_by(f64::total_cmp).collect();
        for Struck { fault, at, .. } in records.struck.iter().dedup_by(|a, b| a.fault == b.fault) {
            let over = at + fault.for_s;
            if matches!(fault.blow.victim(), Victim::Store | Victim::Zone) {
                let others = records.struck.iter().filter(|next| next.fault != *fault);
                let later = others.map(|next| next.at).find(|next| *next > over);
                let backlog = streamed(records).filter(|attempt| {
                    let scheduled = attempt.began.scheduled;
                    (at - BACKLOGGED_S..later.unwrap_or(f64::MAX) - BACKLOGGED_S)
                        .contains(&scheduled)
                        && (scheduled < over || whole_wait(attempt) > BACKLOGGED_S)
                });
                let last = backlog.map(|attempt| attempt.began.scheduled + whole_wait(attempt));
                self.raise("outage.drain_s".to_owned(), last.fold(over, f64::max) - over);
                let held_up = records.reads.iter().filter(|read| {
                    read.due < later.unwrap_or(f64::MAX) - BACKLOGGED_S
                        && read.at - read.due > BACKLOGGED_S
                });
                let last = held_up.map(|read| read.at).fold(over, f64::max);
                self.raise("outage.reads_drain_s".to_owned(), last - over);
            }
            if fault.blow.victim() != Victim::Store {
                let until = (over + AFTERMATH_S).min(workload.duration_s);
                self.raise(
                    format!("stall.{}_s", fault.blow.name()),
                    longest_gap(&times, *at, until),
                );
            }
        }
        let missed =
            workload.faults.iter().filter(|f| records.struck.iter().all(|s| s.fault != **f));
        self.set("stall.blows_not_dealt", Some(missed.count() as f64).filter(|count| *count > 0.0));
    }

    fn gauges(&mut self, workload: &Workload, records: &Records) {
        let series = |name: &'static str| {
            let values = records.gauges.iter();
            values.filter_map(move |gauge| Some((gauge.at, *gauge.values.get(name)?)))
        };
        for name in
            ["checkpoint_lag", "small_files", "unresolved_keys", "garbage_files", "metadata_bytes"]
        {
            self.set(format!("level.{name}_max"), series(name).map(|(_, v)| v).reduce(f64::max));
            self.set(format!("growth.{name}"), growth(workload, series(name)));
        }
        self.set("harness.sockets_max", series("sockets").map(|(_, v)| v).reduce(f64::max));
        self.set("harness.out_of_memory", series("out_of_memory").count() as f64);
        self.set(
            "maintainer.failures",
            series("maintainer_failures").map(|(_, v)| v).sum1::<f64>(),
        );
        self.set("memory.writer_mb", series("writer_mb").map(|(_, v)| v).reduce(f64::max));
        self.set("memory.maintainer_mb", series("maintainer_mb").map(|(_, v)| v).reduce(f64::max));
        let [put, get] =
            ["put_s", "get_s"].map(|name| Waits::of_seconds(series(name).map(|s| s.1)));
        for (verb, waits) in [("put", &put), ("get", &get)] {
            self.set(format!("store.{verb}_p50_ms"), waits.quantile(0.5));
            self.set(format!("store.{verb}_p99_ms"), waits.quantile(0.99));
        }
        self.set("append.p50_over_put", self.0.get("append.p50").map(|p| p / put.quantile(0.5)));
        let [loaded, resting] =
            ["scan.under_load.p50", "scan.at_rest.p50"].map(|it| self.0.get(it));
        self.set("scan.under_load_over_rest", loaded.zip(resting).map(|(a, b)| a / b));
    }

    fn usage(&mut self, workload: &Workload, records: &Records) {
        let during = records.usage.iter().filter(|u| (0.0..=workload.duration_s).contains(&u.at));
        let mut memory = Vec::new();
        for (group, usage) in during.into_group_map_by(|usage| usage.group.as_str()) {
            let machines = usage.iter().into_group_map_by(|usage| usage.machine);
            let cores = machines.values().filter_map(|usage| mean(usage.iter().map(|u| u.cores)));
            self.set(format!("cores.{group}"), cores.sum::<f64>());
            if group == "machine" {
                self.set("cores.machine_peak", usage.iter().map(|u| u.cores).reduce(f64::max));
                continue;
            }
            let megabytes = usage.iter().map(|usage| (usage.at, usage.megabytes));
            self.set(format!("memory.{group}_mb"), megabytes.clone().map(|m| m.1).reduce(f64::max));
            let growth = growth(workload, megabytes);
            self.set(format!("growth.memory_of_{group}"), growth);
            memory.extend(growth.filter(|_| !matches!(group, "store" | "newcomers" | "observer")));
        }
        self.set("growth.memory", memory.into_iter().reduce(f64::max));
    }
}

pub fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (count, sum) = values.fold((0.0, 0.0), |(count, sum), value| (count + 1.0, sum + value));
    (count > 0.0).then_some(sum / count)
}

/// The mean of the last third of the run, over that of the middle third.
fn growth(workload: &Workload, series: impl Iterator<Item = (f64, f64)> + Clone) -> Option<f64> {
    let third = |number: f64| {
        let is_in = |(at, _): &(f64, f64)| (at * 3.0 / workload.duration_s).floor() == number;
        mean(series.clone().filter(is_in).map(|(_, value)| value))
    };
    Some(third(2.0)? / third(1.0)?)
}

/// The longest time with no commit that reaches into `from..until`. Endless if commits never resume.
fn longest_gap(times: &[f64], from: f64, until: f64) -> f64 {
    let first = times.partition_point(|time| *time <= from).saturating_sub(1);
    let gaps = times[first..].iter().tuple_windows().take_while(|(before, _)| **before < until);
    let before_any = times.first().map_or(0.0, |first| first - from).max(0.0);
    let longest = gaps.map(|(before, after)| after - before).fold(before_any, f64::max);
    if times.last().is_some_and(|last| *last > until - 1.0) { longest } else { f64::INFINITY }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Chore;

    #[test]
    fn a_gap_counts_in_full_even_where_it_leaves_the_window() {
        let times = [1.0, 8.0, 9.0, 11.0, 12.0, 18.0, 30.0];
        assert_eq!(longest_gap(&times, 10.0, 11.5), 2.0);
        assert_eq!(longest_gap(&times, 10.0, 15.0), 6.0);
        assert_eq!(longest_gap(&times[..4], 10.0, 15.0), f64::INFINITY);
        assert_eq!(longest_gap(&[14.0, 14.5, 15.0], 10.0, 15.0), 4.0, "with none before the blow");
    }

    #[test]
    fn a_compaction_that_loses_counts_against_the_limit() {
        let chore = Chore { is_compaction: true, commits: 3, conflicts: 1, ..Chore::default() };
        let (mut figures, chores) = (Figures::default(), vec![chore]);
        figures.long_jobs(&Records { chores, ..Records::default() }, &Verdict::default());
        assert_eq!(figures.0["compaction.needless_refusals_percent"], 25.0);
    }
}
