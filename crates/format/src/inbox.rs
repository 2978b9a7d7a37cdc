//! What passes through a log's inbox: posts on the way in, and the board on the way out.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Answer, Lane, Position, Question, Request, Time};

/// A leader that finds nothing resigns well within this time, so an older promise is void.
pub const PROMISE: Duration = Duration::from_secs(4);

/// No leader polls more lanes.
pub const MOST_LANES: Lane = 512;

/// The requests in one slot of an inbox.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Post {
    /// Random, so that its writer knows it after a lost reply.
    pub id: u64,
    /// The requests.
    pub requests: Vec<Request>,
}

/// What a leader tells the writers who post to it, so that they need not read the log.
///
/// It is overwritten at will, so any copy may be old. Its answers are from confirmed states, and
/// stay true.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Board {
    /// The leader's last position.
    pub position: Position,
    /// Counts that leader's boards.
    pub number: u64,
    /// When it was written.
    pub time: Time,
    /// How many lanes the leader polls. Zero if the leader has resigned.
    pub polled_lanes: Lane,
    /// In every how many ticks its leader writes to the ring of keys. Zero if it has only the one key.
    #[serde(default)]
    pub stride: u8,
    /// The next slot of each lane that has been used.
    pub cursors: Vec<(Lane, u64)>,
    /// The answers of the last moments.
    pub answers: Vec<(Question, Answer)>,
}

impl Board {
    /// Whether its leader could be counted on at this time.
    pub fn is_promised(&self, at: Time) -> bool {
        self.polled_lanes > 0 && at.since(self.time) < PROMISE
    }

    /// The answer to a question, if it is here.
    pub fn answer(&self, question: Question) -> Option<&Answer> {
        let fits = |(asked, answer): &&(Question, Answer)| {
            // These end a request, whichever of its attempts is asked about.
            let is_final = matches!(answer, Answer::Saved(_) | Answer::Refused(_));
            *asked == question || is_final && asked.request() == question.request()
        };
        self.answers.iter().rev().find(fits).map(|(_, answer)| answer)
    }
}
