//! What a floor remembers of the segments under it, so that a backup can tell whether a trimmed log
//! went through its copy of that log.
//!
//! A lake that is rolled back gives its positions again: by a new process, after a pause, and at later
//! times. So any one segment from between the fork and the copy's end tells the two apart.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Bookmark, Checkpoint, Position, Segment, State, Time, codec};

/// Every reader fetches a log's last floor, so that stays within a few kilobytes.
const MOST_SAMPLES: usize = 128;
/// To save a backup, stop a lake and put an older copy in its place takes longer than this.
const SHORTEST_ROLLBACK: Duration = Duration::from_secs(1);

/// A segment's position, id and time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sample(Position, u64, Time);

impl Sample {
    /// Names its segment.
    pub fn at(self) -> Bookmark {
        Bookmark { position: self.0, segment: self.1 }
    }

    /// Whether no log can have had both this segment and that state. No segment is dated before its
    /// parent, so a wrong clock cannot make this true.
    pub fn contradicts(self, state: &State) -> bool {
        let Self(position, id, time) = self;
        position == state.position && id != state.segment
            || position < state.position && time > state.time
            || position > state.position && time < state.time
    }
}

/// Of consecutive segments, keeps those at which a fork is likeliest: where another process took
/// over, and then where the log paused longest. It always keeps the first.
#[derive(Debug, Default)]
pub struct Sampler {
    kept: BTreeSet<((bool, Duration), Sample)>,
    more: BTreeSet<Sample>,
    last: Option<(u64, Time)>,
}

impl Sampler {
    /// Takes in the next segment.
    pub fn add(&mut self, &Segment { position, id, time, by, checked, .. }: &Segment) {
        let rank = match self.last.replace((by, time)) {
            None => (true, Duration::MAX),
            // A repair forks a log with no pause: its segments have their parents' times, and no `checked`.
            Some((other, then)) if other != by && time == then && checked == 0 => {
                (true, SHORTEST_ROLLBACK)
            }
            Some((other, then)) => (other != by, time.since(then)),
        };
        self.kept.insert((rank, Sample(position, id, time)));
        if self.kept.len() > MOST_SAMPLES
            && let Some((rank, sample)) = self.kept.pop_first()
            && rank >= (true, SHORTEST_ROLLBACK)
        {
            self.more.insert(sample);
        }
    }

    /// The segments at which a rollback or a repair may have forked the log, if a floor has no room.
    pub fn take_overflow(&mut self) -> Option<SampledFloor> {
        (!self.more.is_empty()).then(|| SampledFloor::Apart(std::mem::take(&mut self.more)))
    }

    /// All its samples, for a log that gets no floor to hold any.
    pub fn all(self) -> SampledFloor {
        SampledFloor::Apart(self.kept.into_iter().map(|(_, it)| it).chain(self.more).collect())
    }

    /// The floor that covers those segments.
    pub fn floor_at(self, checkpoint: Checkpoint) -> SampledFloor {
        SampledFloor::At { checkpoint, samples: self.kept.into_iter().map(|(_, it)| it).collect() }
    }
}

/// A [`crate::Floor`] with all that is stored in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SampledFloor {
    /// As [`crate::Floor::At`].
    At {
        /// The checkpoint there.
        #[serde(flatten)]
        checkpoint: Checkpoint,
        /// Some of the segments since the floor before. Earlier releases kept none.
        #[serde(default)]
        samples: BTreeSet<Sample>,
    },
    /// As [`crate::Floor::Gone`].
    Gone,
    /// No floor, but samples in an object beside one.
    Apart(BTreeSet<Sample>),
}

impl SampledFloor {
    /// Its samples.
    pub fn into_samples(self) -> BTreeSet<Sample> {
        match self {
            Self::At { samples, .. } | Self::Apart(samples) => samples,
            Self::Gone => BTreeSet::new(),
        }
    }

    /// Its checkpoint and its samples, unless the log is gone.
    pub fn into_parts(self) -> Option<(Checkpoint, BTreeSet<Sample>)> {
        let Self::At { checkpoint, samples } = self else { return None };
        Some((checkpoint, samples))
    }
}

codec::kinds!(b'F' => SampledFloor [1..=2]);

impl State {
    /// Whether `later` has forgotten so much that [`Self::may_lead_to`] would pass any history.
    pub fn is_forgotten_by(&self, later: &Self) -> bool {
        let mut marks = later.checkpoints.iter().map(|it| it.mark).chain([later.table.mark]);
        !marks.any(|mark| mark == self.table.mark)
            && self.last_requests().all(|request| request.stamp < later.fence.stamp)
    }

    /// Whether nothing in the two states shows that `later` is of another history.
    pub fn may_lead_to(&self, later: &Self) -> bool {
        let fits = |theirs: Checkpoint| {
            self.checkpoints.iter().all(|ours| ours.number != theirs.number || ours == theirs)
        };
        let (ours, theirs) = (self.table.mark, later.table.mark);
        later.checkpoints.iter().all(fits)
            && (self.table.definition.is_none() || ours.version < theirs.version || ours == theirs)
            && self.last_requests().all(|request| later.has_heard_of(request))
    }
}
