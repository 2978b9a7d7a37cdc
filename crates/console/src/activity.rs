//! How fast a table is being written, and by whom. No I/O.

use std::cmp::Reverse;
use std::time::Duration;

use itertools::Itertools;
use ledgerline_format::{Digest, Mark, Time, Version};
use ledgerline_log::Head;
use serde::Serialize;

/// A process that follows a log keeps about this much of it in memory anyway.
pub const WINDOW: Duration = Duration::from_secs(30);
const WRITERS_SHOWN: usize = 8;

/// The versions whose times a head knows: those of its checkpoints and of its tail.
pub struct Landmarks(Vec<Mark>);

impl Landmarks {
    pub fn of(head: &Head) -> Self {
        let checkpoints = head.state.checkpoints.iter().map(|checkpoint| checkpoint.mark);
        let commits = head.tail.commits().iter().map(|commit| commit.mark);
        let marks = checkpoints.chain(commits).chain([head.state.table.mark]);
        Self(marks.sorted_by_key(|mark| mark.version).collect())
    }

    /// No commit before this one is later than `time`.
    pub fn first_after(&self, time: Time) -> Version {
        let before = self.0.iter().rfind(|mark| mark.time <= time);
        before.map_or(0, |mark| mark.version.saturating_add(1))
    }

    /// Commits a second in the window, supposing that those between two landmarks came evenly.
    pub fn rate(&self, now: Time) -> f64 {
        let start = now - WINDOW;
        let (outside, inside) = self.0.split_at(self.0.partition_point(|mark| mark.time <= start));
        let (Some(first), Some(last)) = (inside.first(), inside.last()) else { return 0.0 };
        let unseen = outside.last().map_or(first.version as f64, |before| {
            let share = first.time.since(start).div_duration_f64(first.time.since(before.time));
            share * (first.version - before.version).saturating_sub(1) as f64
        });
        ((last.version - first.version) as f64 + 1.0 + unseen) / WINDOW.as_secs_f64()
    }
}

/// The commits in the window, counted one by one.
#[derive(Serialize)]
pub struct Activity {
    /// Oldest first. Shorter than the window if there were too many commits to read.
    per_second: Vec<u64>,
    writer_count: usize,
    busiest: Vec<Writer>,
}

#[derive(Serialize)]
struct Writer {
    name: String,
    commits: usize,
}

impl Activity {
    /// `commits` are all those since `start`, and perhaps some before.
    pub fn new(commits: &[Digest], start: Time, now: Time) -> Self {
        let seconds = now.since(start).as_secs().clamp(1, WINDOW.as_secs()) as usize;
        let age = |commit: &Digest| now.since(commit.mark.time).as_secs() as usize;
        let recent = commits.iter().filter(|commit| age(commit) < seconds);
        let mut per_second = vec![0; seconds];
        recent.clone().for_each(|commit| per_second[seconds - 1 - age(commit)] += 1);
        let writers = recent.map(author).counts();
        let writer_count = writers.len();
        let ranked = writers.into_iter().map(|(name, commits)| (Reverse(commits), name));
        let busiest = ranked.k_smallest(WRITERS_SHOWN);
        let busiest = busiest.map(|(Reverse(commits), name)| Writer { name, commits }).collect();
        Self { per_second, writer_count, busiest }
    }
}

/// A named writer's name, or else the start of the random id of the client.
pub fn author(commit: &Digest) -> String {
    let unnamed = || format!("client {:08x}", commit.request.client.0 >> 32);
    commit.token.as_ref().map_or_else(unnamed, |token| token.name.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Time {
        Time(0) + Duration::from_secs(second)
    }

    fn landmarks(marks: &[(Version, u64)]) -> Landmarks {
        let mark = |&(version, second): &(_, _)| Mark { version, time: at(second), lake: 0 };
        Landmarks(marks.iter().map(mark).collect())
    }

    #[test]
    fn a_steady_rate_shows_through_sparse_landmarks() {
        let steady = landmarks(&[(0, 0), (5000, 50), (9000, 90), (10_000, 100)]);
        assert!((steady.rate(at(100)) - 100.0).abs() < 0.1);
        assert_eq!(steady.first_after(at(70)), 5001);
        assert_eq!(steady.rate(at(130)), 0.0);
    }

    #[test]
    fn neighbouring_commits_are_counted_exactly() {
        assert_eq!(landmarks(&[(7, 0), (8, 80), (9, 90), (10, 95)]).rate(at(100)), 0.1);
    }
}
