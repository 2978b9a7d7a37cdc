//! The sweeper's way back to its followers: one object, overwritten with the latest answers.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::{
    Answer, Board, Lane, LogId, Question, TableId, Tail, Version, codec, layout,
};
use tokio::time::Instant;

use super::tactics::beat;
use super::{Committer, Event};

/// An answer stays on the board for this many beats. A follower that misses it posts again.
const SHOWN_FOR: u32 = 24;
/// Half of that, for the quickest sweeper. A follower's own beat may be far slower.
pub(super) const LOOK_WITHIN: Duration = Duration::from_millis(300);
const MOST_ANSWERS: usize = 4096;
/// While followers wait, a board is written this often in beats, to show that the sweeper lives.
const PULSE: u32 = 3;
/// One slow put must not hold up the next board.
const MOST_IN_FLIGHT: u32 = 2;

/// The answers that a sweeper has to show.
#[derive(Default)]
pub(super) struct Notices {
    answers: VecDeque<(Instant, Question, Answer)>,
    has_news: bool,
    /// How many lanes the last board promised, and when it was sent.
    promised: Lane,
    sent: Option<Instant>,
    /// Whether that was so soon after the one before that the store may have swapped them.
    may_be_hidden: bool,
    number: u64,
    in_flight: u32,
    /// When it began to sweep, and the last commit that it has shown unasked since.
    heir: Option<(Instant, Version)>,
}

impl Notices {
    pub fn add(&mut self, question: Question, answer: Answer) {
        self.answers.push_back((Instant::now(), question, answer));
        self.has_news = true;
    }

    /// Whether there is something to show, for a sweeper of so many lanes.
    pub fn are_owed(&self, lanes: Lane) -> bool {
        self.has_news || lanes != self.promised
    }

    /// Whether it has resigned, and said so for the last time.
    pub fn are_closed(&self) -> bool {
        !self.are_owed(0) && !self.may_be_hidden
    }

    /// Leaves the board to another sweeper.
    pub fn abandon(&mut self) {
        (self.has_news, self.promised, self.heir) = (false, 0, None);
        self.may_be_hidden = false;
    }

    pub fn published(&mut self) {
        self.in_flight -= 1;
    }

    /// Shows the latest commits too, which an earlier sweeper may have taken and never answered.
    fn inherit(&mut self, tail: &Tail, shown: Version) -> Version {
        let newest = tail.commits().iter().rev().take(MOST_ANSWERS / 16);
        let newest = Vec::from_iter(newest.take_while(|commit| commit.mark.version > shown));
        for commit in newest.iter().rev() {
            self.add(Question::Outcome(commit.request, None), Answer::Saved(commit.mark));
        }
        newest.first().map_or(shown, |commit| commit.mark.version)
    }
}

/// How many answers a table's board shows, if its inbox is being swept.
pub(crate) async fn inbox_traffic(objects: &Objects, table: TableId) -> Option<usize> {
    let key = layout::board(table.into());
    let board: Board = objects.read_advice(&key, Haste::Prompt).await.ok()??;
    board.is_promised(objects.now()).then_some(board.answers.len())
}

impl Committer {
    pub(super) fn publish_if_due(&mut self) {
        // One that has been displaced has not resigned, and a board that said so would start a race.
        if self.is_following() {
            return self.notices.abandon();
        }
        let (notices, objects) = (&mut self.notices, self.log.objects.clone());
        let (now, beat, sweeping) = (Instant::now(), beat(&objects), self.sweeper.width());
        let Some(tip) = self.tip.as_ref().map(|tip| &tip.state) else { return notices.abandon() };
        if !self.tactics.leads(tip) && notices.promised == 0 && !notices.has_news {
            return notices.abandon();
        }
        let since = notices.sent.map_or(Duration::MAX, |sent| now - sent);
        // The driver is dear to replace, and so never leaves a new follower in doubt.
        let has_guests = self.log.id == LogId::Lake || self.waiters.iter().any(|it| !it.is_own());
        // Nor may the last posts of a sweeper that it has relieved wait for news of others.
        let is_heir = notices.heir.is_some_and(|(began, _)| now - began < beat * SHOWN_FOR / 2);
        let is_awaited = sweeping > 0 && (has_guests || is_heir && self.tactics.is_driver());
        let is_due = notices.are_owed(sweeping)
            || (is_awaited || notices.may_be_hidden) && since > beat * PULSE;
        // Nothing follows a resignation, so the board before it must not land later.
        let room = if sweeping == 0 { 1 } else { MOST_IN_FLIGHT };
        if !is_due || since < beat / 2 || notices.in_flight >= room {
            return;
        }

        if notices.promised == 0 {
            notices.heir = Some((now, 0));
        }
        let heir = notices.heir.filter(|(began, _)| now - *began < beat * SHOWN_FOR);
        if let Some(((began, shown), head)) = heir.zip(self.confirmed.as_ref()) {
            notices.heir = Some((began, notices.inherit(&head.tail, shown)));
        }
        notices.answers.retain(|(at, ..)| now - *at < beat * SHOWN_FOR);
        notices.answers.drain(..notices.answers.len().saturating_sub(MOST_ANSWERS));
        // A spare copy of the last board may still be out, and writers would post to nobody.
        let resigns = sweeping == 0 && notices.promised > 0;
        notices.may_be_hidden = since < beat * if resigns { PULSE * 2 } else { 2 };
        (notices.has_news, notices.promised, notices.sent) = (false, sweeping, Some(now));
        notices.number += 1;
        notices.in_flight += 1;
        let board = Board {
            position: tip.position,
            number: notices.number,
            time: objects.now(),
            sweeping,
            lanes: self.sweeper.cursors(tip),
            answers: notices.answers.iter().map(|(_, asked, it)| (*asked, it.clone())).collect(),
        };
        let key = layout::board(self.log.id);
        self.work.push(Box::pin(async move {
            let put = objects.put(&key, codec::encode(&board), Haste::Prompt);
            // By then a later board has the same answers, and this one would only hide it.
            let _ = tokio::time::timeout(beat * SHOWN_FOR, put).await;
            Event::Published
        }));
    }
}
