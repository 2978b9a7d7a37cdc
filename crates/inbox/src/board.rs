//! What a leader shows on the board, and when it writes one.
//!
//! Spans of time are counted in writes: multiples of the time that a put usually takes.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_format::{Answer, Board, Lane, Question, Tail, Time, Version};
use tokio::time::Instant;

use crate::ring::{self, Tick};

/// An answer stays on the board for this many writes. A follower that misses it posts again.
pub(crate) const SHOWN_FOR: u32 = 24;
const MOST_ANSWERS: usize = 4096;
/// Slow puts must not hold up the next board, nor pile up in an outage.
const MOST_IN_FLIGHT: u32 = 6;
/// A follower may miss any one board, so the last news goes on this many.
const FAREWELLS: u32 = 2;
const FIXED_KEY_EVERY: Duration = Duration::from_secs(1);

/// A board, and the keys to put it at.
pub(crate) struct Issue {
    pub board: Board,
    pub tick: Tick,
    pub is_for_fixed_key: bool,
}

#[derive(Default)]
pub(crate) struct Publisher {
    answers: VecDeque<(Instant, Question, Answer)>,
    has_news: bool,
    /// How many lanes the last board promised to poll, and its tick.
    promised: Lane,
    tick: Tick,
    published_at: Option<Instant>,
    /// How many more boards it owes once it has resigned.
    farewells: u32,
    /// When it last wrote to the fixed key, whether that was a promise, and whether the put is under way.
    fixed_at: Option<Instant>,
    is_promise_fixed: bool,
    is_fixing: bool,
    number: u64,
    in_flight: u32,
    /// When it began to lead, and the last commit that it has shown unasked since.
    succeeded: Option<(Instant, Version)>,
}

impl Publisher {
    pub fn add(&mut self, question: Question, answer: Answer) {
        self.answers.push_back((Instant::now(), question, answer));
        self.has_news = true;
    }

    /// Whether its last board promised nothing, and it has nothing new to show.
    pub fn is_silent(&self) -> bool {
        !self.has_news && self.promised == 0
    }

    /// Whether it has resigned, and said so for the last time.
    pub fn is_closed(&self) -> bool {
        self.is_silent() && self.farewells == 0 && !self.is_promise_fixed
    }

    /// Leaves the board to another leader.
    pub fn abandon(&mut self) {
        (self.has_news, self.is_promise_fixed) = (false, false);
        (self.promised, self.farewells, self.succeeded) = (0, 0, None);
    }

    /// Whether a leader of so many lanes should write a board now. With none, it is resigning.
    pub fn is_due(&self, lanes: Lane, now: Time, stride: u8) -> bool {
        // A clock that is behind a fence stands still, and with it the tick.
        let is_key_free = self.published_at.is_none_or(|at| at.elapsed() >= FIXED_KEY_EVERY);
        (lanes > 0 || !self.is_closed())
            && (ring::tick(now, stride) != self.tick || is_key_free)
            && self.in_flight < MOST_IN_FLIGHT
    }

    /// Fills in the answers of the next board. Call [`Self::published`] as each of its puts ends.
    pub fn publish(&mut self, board: Board, commits: Option<&Tail>, write_time: Duration) -> Issue {
        let (now, shown_for) = (Instant::now(), write_time * SHOWN_FOR);
        let owed = if self.is_silent() { self.farewells } else { FAREWELLS };
        self.farewells = owed.saturating_sub(1);
        if self.promised == 0 {
            self.succeeded = Some((now, 0));
        }
        let succeeded = self.succeeded.filter(|(at, _)| now - *at < shown_for);
        if let Some(((at, shown), commits)) = succeeded.zip(commits) {
            self.succeeded = Some((at, self.add_commits(commits, shown)));
        }
        self.answers.retain(|(at, ..)| now - *at < shown_for);
        self.answers.drain(..self.answers.len().saturating_sub(MOST_ANSWERS));

        let is_promise = board.polled_lanes > 0;
        // One put at a time, or a promise could land after the resignation, and draw posts to nobody.
        let is_for_fixed_key = !self.is_fixing
            && (is_promise != self.is_promise_fixed
                || self.fixed_at.is_none_or(|at| now - at >= FIXED_KEY_EVERY));
        if is_for_fixed_key {
            (self.fixed_at, self.is_promise_fixed, self.is_fixing) = (Some(now), is_promise, true);
        }
        (self.has_news, self.promised) = (false, board.polled_lanes);
        self.tick = ring::tick(board.time, board.stride);
        self.published_at = Some(now);
        self.number += 1;
        self.in_flight += 1;
        let answers = self.answers.iter().map(|(_, question, answer)| (*question, answer.clone()));
        let board = Board { number: self.number, answers: answers.collect(), ..board };
        Issue { board, tick: self.tick, is_for_fixed_key }
    }

    pub fn published(&mut self, was_for_fixed_key: bool) {
        match was_for_fixed_key {
            true => self.is_fixing = false,
            false => self.in_flight -= 1,
        }
    }

    /// Shows the latest commits after `shown`, which the leader before may have made and never
    /// answered. Returns the newest that it has now shown.
    fn add_commits(&mut self, confirmed: &Tail, shown: Version) -> Version {
        let newest = confirmed.commits().iter().rev().take(MOST_ANSWERS / 16);
        let newest = Vec::from_iter(newest.take_while(|commit| commit.mark.version > shown));
        for commit in newest.iter().rev() {
            self.add(Question::Outcome(commit.request, None), Answer::Saved(commit.mark));
        }
        newest.first().map_or(shown, |commit| commit.mark.version)
    }
}
