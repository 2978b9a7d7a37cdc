//! The time of the calls: their phases, when each machine's had ended, and which were the slowest.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::{Table, brief, cells};
use crate::phases::Phases;
use crate::plan::Plan;
use crate::record::{Kind, Records, Sought, Warmth};
use crate::report::waits::{Waits, read_wait, streamed, whole_wait};
use crate::rows::LARGE;

const STEPS: f64 = 12.0;

/// A stream's commit, or an analyst's read.
pub struct Call {
    class: &'static str,
    pub is_commit: bool,
    /// Only that of a commit is known.
    machine: Option<usize>,
    is_of_hottest: bool,
    due: f64,
    /// Infinite if it failed.
    pub ended: f64,
    phases: Option<Phases>,
}

impl Call {
    fn wait(&self) -> f64 {
        self.ended - self.due
    }
}

pub fn all(records: &Records) -> Vec<Call> {
    let commits = streamed(records).map(|attempt| {
        let began = &attempt.began;
        let is_of_hottest = began.lots.iter().any(|lot| lot.table == 0);
        Call {
            class: match began.kind {
                _ if began.lots.iter().any(|lot| lot.rows >= LARGE) => "Large commit",
                Kind::MultiTable => "Transaction",
                _ if began.is_first => "First commit to a table",
                _ if is_of_hottest => "Warm commit, hottest table",
                _ => "Warm commit, other tables",
            },
            is_commit: true,
            machine: records.used.get(&began.process).map(|used| used[0].machine),
            is_of_hottest,
            due: began.scheduled,
            ended: began.scheduled + whole_wait(attempt),
            phases: attempt.saved().and_then(|(ended, _)| ended.phases),
        }
    });
    let reads = records.reads.iter().filter(|read| read.sought != Sought::Scan).map(|read| Call {
        class: if read.warmth == Warmth::Warm { "Warm read" } else { "First read" },
        is_commit: false,
        machine: None,
        is_of_hottest: read.seen.iter().flatten().any(|seen| seen.table == 0),
        due: read.due,
        ended: read.due + read_wait(read),
        phases: read.phases.filter(|_| read.seen.is_ok()),
    });
    commits.chain(reads).collect()
}

fn quantiles<const N: usize>(seconds: impl Iterator<Item = f64>, shares: [f64; N]) -> [f64; N] {
    let waits = Waits::of_seconds(seconds);
    shares.map(|share| waits.quantile(share))
}

pub fn course(plan: &Plan, calls: &[Call]) -> Table {
    let step = (plan.workload.duration_s / STEPS).ceil();
    let rows = (0..(plan.deadline() / step).ceil() as u32).filter_map(|number| {
        let span = f64::from(number) * step..f64::from(number + 1) * step;
        let of = |is_commit: bool| {
            let calls = calls.iter().filter(move |call| call.is_commit == is_commit);
            let due = calls.clone().filter(|call| span.contains(&call.due));
            let ended = calls.filter(|call| span.contains(&call.ended)).count() as f64;
            let [p50, p99] = quantiles(due.clone().map(Call::wait), [0.5, 0.99]);
            [due.count() as f64 / step, ended / step, p50, p99]
        };
        let figures = [of(true), of(false)].concat();
        let is_idle = figures.iter().all(|figure| *figure == 0.0 || figure.is_nan());
        (!is_idle).then(|| format!("{} | {}", span.start, cells(figures)))
    });
    Table {
        about: "The course of the run. Rates are for a second, and waits in ms.".to_owned(),
        heads: "From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99",
        rows: rows.collect(),
    }
}

/// Also gives when nine machines in ten had finished.
pub fn finishes(plan: &Plan, calls: &[Call]) -> (Table, f64) {
    let (start, end) = (plan.workload.start_s, plan.workload.duration_s);
    let (mut rows, mut most_finished) = (Vec::new(), end);
    for (phase, span) in [("The start", 0.0..start), ("The rest", start..end)] {
        let calls = calls.iter().filter(|call| span.contains(&call.due));
        let ends = calls.filter_map(|call| Some((call.machine?, call.ended)));
        let ends = ends.into_grouping_map().reduce(|a, _, b| a.max(b));
        let last = ends.iter().max_by(|a, b| a.1.total_cmp(b.1));
        let Some((last, _)) = last else { continue };
        let times = quantiles(ends.values().copied(), [0.5, 0.9, 1.0]).map(|ms| ms / 1e3);
        most_finished = most_finished.max(times[1]);
        let times =
            times.map(|time| if time.is_finite() { format!("{time:.2}") } else { brief(time) });
        rows.push(format!("{phase} | {} | {} | {last}", span.end, times.join(" | ")));
    }
    let about = "When machines had saved all the commits of a phase, in seconds.".to_owned();
    let heads = "Phase | The last was due | Half | 90% | The last | Which machine";
    (Table { about, heads, rows }, most_finished)
}

pub fn phases(calls: &[Call]) -> Table {
    let classes = BTreeMap::from_iter(calls.iter().into_group_map_by(|call| call.class));
    let mut rows = Vec::new();
    for (class, calls) in classes {
        let whole = quantiles(calls.iter().map(|call| call.wait()), [0.5, 0.9, 0.99]);
        let timed = Vec::from_iter(calls.iter().filter_map(|it| Some((it.wait(), it.phases?))));
        let (count, never) =
            (calls.len(), calls.iter().filter(|it| it.ended.is_infinite()).count());
        rows.push(format!("**{class}:** {count}, and {never} never ended | {} | |", cells(whole)));
        let [slow] = quantiles(timed.iter().map(|(wait, _)| *wait), [0.99]);
        for (phase, name) in Phases::NAMES.iter().enumerate() {
            let share = |least_ms: f64| {
                let timed = timed.iter().filter(|(wait, _)| wait * 1e3 >= least_ms);
                let whole: f64 = timed.clone().map(|(wait, _)| wait).sum();
                100.0 * timed.map(|(_, phases)| phases.seconds(phase)).sum::<f64>() / whole
            };
            let times = quantiles(timed.iter().map(|it| it.1.seconds(phase)), [0.5, 0.9, 0.99]);
            if share(0.0) >= 0.1 {
                rows.push(format!("{name} | {} | {}", cells(times), cells([0.0, slow].map(share))));
            }
        }
    }
    let about = "The phases of the calls that ended, in ms.".to_owned();
    Table {
        about,
        heads: "Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1%",
        rows,
    }
}

pub fn slowest(plan: &Plan, calls: &[Call]) -> Table {
    let all = Vec::from_iter(calls.iter().filter(|call| call.is_commit));
    let [p99] = quantiles(all.iter().map(|call| call.wait()), [0.99]);
    let slow = Vec::from_iter(all.iter().copied().filter(|call| call.wait() * 1e3 >= p99));
    let mut rows = Vec::new();
    let mut add = |name: &str, is_one: &dyn Fn(&Call) -> bool| {
        let shares = [&all, &slow].map(|calls| {
            100.0 * calls.iter().filter(|call| is_one(call)).count() as f64 / calls.len() as f64
        });
        rows.push(format!("{name} | {}", cells(shares)));
    };
    for class in all.iter().map(|call| call.class).unique().sorted() {
        add(class, &|call| call.class == class);
    }
    add("To the hottest table", &|call| call.is_of_hottest);
    add("Due in the start", &|call| call.due < plan.workload.start_s);
    let seconds = slow.iter().counts_by(|call| call.due as u32);
    for (second, _) in seconds.into_iter().k_largest_by_key(3, |(_, count)| *count) {
        add(&format!("Due in second {second}"), &|call| call.due as u32 == second);
    }
    let machines = slow.iter().filter_map(|call| call.machine).counts();
    for (machine, _) in machines.into_iter().k_largest_by_key(3, |(_, count)| *count) {
        add(&format!("From machine {machine}"), &|call| call.machine == Some(machine));
    }
    let about = "Which commits were the slowest.".to_owned();
    Table { about, heads: "Commits | % of all | % of the slowest 1%", rows }
}
