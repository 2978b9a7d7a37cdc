//! Whether an overload makes the lake collapse, and how soon it recovers.

use itertools::Itertools;

use super::guards::Figures;
use super::waits::{Waits, read_wait, streamed, whole_wait};
use crate::record::Records;
use crate::workload::{Surge, Workload};

impl Figures {
    pub(super) fn add_surges(&mut self, workload: &Workload, records: &Records) {
        let Workload { streams, analysts, duration_s, .. } = workload;
        let commits = streamed(records).map(|it| (it.began.scheduled, whole_wait(it)));
        if let Some(surge) = streams.surge.or(analysts.surge) {
            self.set("surge.recovery_s", recovery(surge, *duration_s, commits.clone()));
            self.set("surge.shortfall_percent", shortfall(surge, streams.rate, commits));
        }
        if let Some(surge) = analysts.surge {
            let reads = records.reads.iter().map(|read| (read.due, read_wait(read)));
            self.set(
                "surge.reads_shortfall_percent",
                shortfall(surge, analysts.rate, reads.clone()),
            );
            // A read that is refused during the surge is no backlog.
            let is_later = |due: f64| due >= surge.at_s + surge.for_s;
            let reads = reads.filter(|(due, wait)| wait.is_finite() || is_later(*due));
            self.set("surge.reads_recovery_s", recovery(surge, *duration_s, reads));
        }
    }
}

/// By how much the calls that succeeded during a surge fell short of the rate from before it.
fn shortfall(surge: Surge, rate: f64, calls: impl Iterator<Item = (f64, f64)>) -> f64 {
    let during = surge.at_s..surge.at_s + surge.for_s;
    let ended = calls.filter(|(time, wait)| during.contains(&(time + wait))).count();
    (100.0 - 100.0 * ended as f64 / (rate * surge.for_s)).max(0.0)
}

/// From the end of a surge until its commits are saved, and every later second is normal: nine in
/// ten of its calls are quick. Endless if the run's last second is not. Takes each call's time and wait.
fn recovery(surge: Surge, run_s: f64, calls: impl Iterator<Item = (f64, f64)> + Clone) -> f64 {
    let over = surge.at_s + surge.for_s;
    let own = calls.clone().filter(|(time, _)| (surge.at_s..over).contains(time));
    let saved = own.map(|(time, wait)| time + wait - over).fold(0.0, f64::max);
    let later = calls.filter(|(time, _)| *time >= over);
    let seconds = later.map(|(time, wait)| ((time - over) as u64, wait)).into_group_map();
    let is_slow = |waits| Waits::of_seconds(waits).quantile(0.9) > surge.normal_ms;
    let slow = seconds.into_iter().filter_map(|(second, waits)| is_slow(waits).then_some(second));
    let normal = slow.max().map_or(0.0, |second| second as f64 + 1.0);
    if over + normal < run_s { saved.max(normal) } else { f64::INFINITY }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_surge_is_over_once_its_commits_are_saved_and_calls_are_quick_again() {
        let surge = Surge { at_s: 2.0, for_s: 2.0, times: 5.0, normal_ms: 160.0 };
        let after = |slow: std::ops::Range<f64>, wait| {
            let times = (0..100).map(|tenth| f64::from(tenth) / 10.0);
            recovery(surge, 10.0, times.map(|it| (it, if slow.contains(&it) { wait } else { 0.1 })))
        };
        assert_eq!(after(2.0..6.5, 0.5), 3.0);
        assert_eq!(after(3.0..3.05, 5.0), 4.0, "one of its own was late");
        assert_eq!(after(0.0..10.0, 0.5), f64::INFINITY);
    }

    #[test]
    fn calls_that_end_after_a_surge_do_not_count_for_its_rate() {
        let surge = Surge { at_s: 2.0, for_s: 2.0, times: 2.0, normal_ms: 160.0 };
        let calls = |wait| (0..40).map(move |call| (2.0 + f64::from(call) / 20.0, wait));
        assert_eq!(shortfall(surge, 10.0, calls(0.1)), 0.0);
        assert_eq!(shortfall(surge, 10.0, calls(1.5)), 50.0);
        assert_eq!(shortfall(surge, 10.0, calls(f64::INFINITY)), 100.0);
    }
}
