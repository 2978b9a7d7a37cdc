//! What a leader shows on the board, and when it overwrites it.
//!
//! Spans of time are counted in writes: multiples of the time that a put usually takes.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_format::{Answer, Board, Lane, Question, Tail, Version};
use tokio::time::Instant;

/// An answer stays on the board for this many writes. A follower that misses it posts again.
pub(crate) const SHOWN_FOR: u32 = 24;
const MOST_ANSWERS: usize = 4096;
/// While followers wait, a board is written this often even with no news.
const HEARTBEAT: u32 = 3;
/// One slow put must not hold up the next board.
const MOST_IN_FLIGHT: u32 = 2;

#[derive(Default)]
pub(crate) struct Publisher {
    answers: VecDeque<(Instant, Question, Answer)>,
    has_news: bool,
    /// How many lanes the last board promised to poll, and when it was sent.
    promised: Lane,
    sent: Option<Instant>,
    /// Whether it followed the one before so closely that the store may have kept the wrong one.
    may_be_hidden: bool,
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
        self.is_silent() && !self.may_be_hidden
    }

    /// Leaves the board to another leader.
    pub fn abandon(&mut self) {
        (self.has_news, self.may_be_hidden) = (false, false);
        (self.promised, self.succeeded) = (0, None);
    }

    /// Whether a leader of so many lanes should write a board now. With none, it is resigning.
    pub fn is_due(&self, lanes: Lane, is_awaited: bool, write_time: Duration) -> bool {
        let since = self.since_last();
        let repeats = (is_awaited || self.may_be_hidden) && since > write_time * HEARTBEAT;
        // No board follows a resignation, so the one before it must not land later.
        let room = if lanes == 0 { 1 } else { MOST_IN_FLIGHT };
        (self.has_news || lanes != self.promised || repeats)
            && since >= write_time / 2
            && self.in_flight < room
    }

    /// Fills in the answers of the next board. Call [`Self::published`] once its put has ended.
    pub fn publish(&mut self, board: Board, commits: Option<&Tail>, write_time: Duration) -> Board {
        let (now, shown_for) = (Instant::now(), write_time * SHOWN_FOR);
        if self.promised == 0 {
            self.succeeded = Some((now, 0));
        }
        let succeeded = self.succeeded.filter(|(at, _)| now - *at < shown_for);
        if let Some(((at, shown), commits)) = succeeded.zip(commits) {
            self.succeeded = Some((at, self.add_commits(commits, shown)));
        }
        self.answers.retain(|(at, ..)| now - *at < shown_for);
        self.answers.drain(..self.answers.len().saturating_sub(MOST_ANSWERS));

        // A hedged copy of the last board may still be out. If it hid a resignation, writers would
        // post to nobody.
        let resigns = board.polled_lanes == 0 && self.promised > 0;
        self.may_be_hidden =
            self.since_last() < write_time * if resigns { HEARTBEAT * 2 } else { 2 };
        (self.has_news, self.promised, self.sent) = (false, board.polled_lanes, Some(now));
        self.number += 1;
        self.in_flight += 1;
        let answers = self.answers.iter().map(|(_, question, answer)| (*question, answer.clone()));
        Board { number: self.number, answers: answers.collect(), ..board }
    }

    pub fn published(&mut self) {
        self.in_flight -= 1;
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

    fn since_last(&self) -> Duration {
        self.sent.map_or(Duration::MAX, |sent| sent.elapsed())
    }
}
