//! Which logs a snapshot must read again before it is in order (R10).
//!
//! A snapshot reads its logs one by one, so it may find a commit in one log and miss an earlier
//! commit in a log that it read before. It therefore *cuts* them all at one time, the newest that
//! its first round of reads finds, and reads again until a round shows nothing new up to the cut.
//!
//! That is enough because whatever came before a commit is dated before it (R9), and was in its log
//! before anyone could see that commit. The reader's own clock plays no part.
//!
//! Busy logs bring news until the cut's time has come, and a misdated commit may put that far off.
//! But a round need only find what came before the last round's news, so the cut may be *lowered* to
//! that. Each log keeps what it had up to the cut under which it was last read.

use std::collections::BTreeMap;

use crate::{LogId, State, Tail, Time};

/// What one read of a log showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reading {
    /// The log.
    pub log: LogId,
    /// Whatever the log gains from now on is dated after this.
    pub complete_to: Time,
    /// The time of the newest thing in it.
    pub newest: Time,
    /// The time of the oldest thing in it that the reader did not know before this round.
    pub news: Option<Time>,
}

impl Reading {
    /// A table, with every verdict applied. The reader knew it as `before`, if at all.
    pub fn of_table(log: LogId, before: Option<&State>, now: &State, tail: &Tail) -> Self {
        let table = &now.table;
        let known = before.map(|before| &before.table).filter(|known| known.definition.is_some());
        let commit = match known.map(|known| known.mark) {
            Some(known) if known.time >= table.mark.time => None,
            Some(known) => {
                let next = tail.after(known.version).and_then(|new| new.front().cloned());
                Some(next.map_or(known.time, |commit| commit.mark.time))
            }
            None => Some(Time::MIN),
        };
        let is_renamed = known.is_some_and(|known| known.named_at < table.named_at);
        let news = commit.into_iter().chain(is_renamed.then_some(Time::MIN)).min();
        Self { log, complete_to: table.mark.time, newest: now.newest_time(), news }
    }

    /// The lake log. It has news only if the snapshot's names now stand for other tables.
    pub fn of_lake(now: &State, has_other_names: bool) -> Self {
        let (newest, news) = (now.newest_time(), has_other_names.then_some(Time::MIN));
        Self { log: LogId::Lake, complete_to: newest, newest, news }
    }
}

/// The rounds of one snapshot so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Collect {
    cut: Time,
    complete_to: BTreeMap<LogId, Time>,
    /// The cut under which each log was last read.
    read_under: BTreeMap<LogId, Time>,
    /// The logs in which the last round found news up to the cut.
    with_news: Vec<LogId>,
    /// None of that news is dated later.
    newest_news: Option<Time>,
}

impl Collect {
    /// Begins with a first round, which read every log after the snapshot was asked for. So the cut
    /// is behind nothing that had been acknowledged (P5), unless `as_of` is.
    pub fn new(first: &[Reading], as_of: Time) -> Self {
        let cut = first.iter().map(|it| it.newest).max().map_or(as_of, |time| time.min(as_of));
        let (complete_to, read_under, with_news, newest_news) = Default::default();
        let mut collect = Self { cut, complete_to, read_under, with_news, newest_news };
        collect.add_round(first);
        collect
    }

    /// The next round takes in what is dated no later than this.
    pub fn cut(&self) -> Time {
        self.cut
    }

    /// The snapshot holds what this log has up to this time. It is the cut, unless that was lowered.
    pub fn cut_of(&self, log: LogId) -> Time {
        self.read_under.get(&log).copied().unwrap_or(self.cut)
    }

    /// Lowers the cut to the last round's news, if that is earlier. Not for a read at a given time.
    pub fn lower_cut(&mut self) -> bool {
        let lower = self.newest_news.filter(|time| *time < self.cut);
        self.cut = lower.unwrap_or(self.cut);
        lower.is_some()
    }

    /// Takes in the reads of all the logs that were due, which began after the last round ended.
    pub fn add_round(&mut self, readings: &[Reading]) {
        self.complete_to.extend(readings.iter().map(|it| (it.log, it.complete_to)));
        let has_news = |it: &&Reading| it.news.is_some_and(|time| time <= self.cut);
        self.with_news = readings.iter().filter(has_news).map(|it| it.log).collect();
        self.read_under.extend(readings.iter().map(|it| (it.log, self.cut)));
        // A new name's table has yet to be read, and may hold what came before any earlier news.
        let newest = |it: &Reading| if it.log == LogId::Lake { self.cut } else { it.newest };
        self.newest_news = readings.iter().filter(has_news).map(newest).max();
    }

    /// Whether the next round must read this log. The snapshot is in order once none is due.
    pub fn is_due(&self, log: LogId) -> bool {
        self.complete_to.get(&log).is_none_or(|complete_to| {
            *complete_to < self.cut && self.with_news.iter().any(|other| *other != log)
        })
    }
}
