//! Checkpoints, and the three ways to find one: the index, the hint and the floor.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{FileName, LogId, Manifest, Mark, Position, State, Stretch, Time};

/// Each level of the index holds this many checkpoints, spaced this much wider than the last.
pub(crate) const FAN_OUT: u64 = 64;

/// A new checkpoint holds no values from commits, or from removed files, that are older than this.
/// Otherwise each checkpoint could hand an erased value on to the next, for ever.
pub const SCRUB_AGE: Duration = Duration::from_hours(12);

/// Names a checkpoint's root, and says what it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Counts from 1. Its parent has the number before.
    pub number: u64,
    /// The last position that it covers.
    pub position: Position,
    /// The last commit that it covers.
    pub mark: Mark,
    /// Its root. No new piece is older than this name.
    pub root: FileName,
}

/// Everything that a log says up to one position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Root {
    /// Whose it is.
    pub log: LogId,
    /// The state at that position.
    pub state: State,
    /// The table's files as of the state's last commit.
    pub manifest: Arc<Manifest>,
    /// What its commits and those of recent checkpoints may conflict with. Without it, ask the log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stretch: Option<Arc<Stretch>>,
}

/// Where to start looking. Overwritten at will, and never trusted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hint {
    /// A recent checkpoint.
    pub checkpoint: Checkpoint,
    /// How many floors there were.
    pub floors: u64,
    /// The microseconds between positions before that checkpoint, or 0 if unknown.
    #[serde(default)]
    pub pace: u64,
}

impl Hint {
    /// The length of its frame, which is padded so that it can be fetched without what follows it.
    pub const BYTES: usize = 256;

    /// A hint at the newest checkpoint of `index`.
    pub fn new(index: &Checkpoints, floors: u64) -> Option<Self> {
        let checkpoint = index.newest()?;
        let parent = index.iter().rfind(|earlier| earlier.number < checkpoint.number);
        let pace = parent.and_then(|parent| {
            let micros = checkpoint.root.stamp.0.checked_sub(parent.root.stamp.0)?;
            micros.unsigned_abs().checked_div(checkpoint.position.checked_sub(parent.position)?)
        });
        Some(Self { checkpoint, floors, pace: pace.unwrap_or(0) })
    }

    /// A guess at how many positions follow the checkpoint.
    pub fn expected(&self, now: Time) -> u64 {
        let micros = now.since(self.checkpoint.root.stamp).as_micros();
        u64::try_from(micros).ok().and_then(|m| m.checked_div(self.pace)).unwrap_or(u64::MAX)
    }
}

/// How far cleanup may have trimmed a log (R1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Floor {
    /// Every position that this checkpoint covers.
    At(Checkpoint),
    /// All of it: the table was dropped.
    Gone,
}

impl Floor {
    /// The highest position that may be missing.
    pub fn position(self) -> Position {
        match self {
            Self::At(checkpoint) => checkpoint.position,
            Self::Gone => Position::MAX,
        }
    }
}

/// An index of a log's checkpoints that thins with age.
///
/// Every root holds the index of its own day, so a few hops lead to any checkpoint of a month.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Checkpoints(Arc<Vec<Checkpoint>>);

/// One step of a search through the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The answer. None means the start of the log.
    Found(Option<Checkpoint>),
    /// Go on with the index in this checkpoint's root.
    Open(Checkpoint),
}

impl Checkpoints {
    /// The newest checkpoint.
    pub fn newest(&self) -> Option<Checkpoint> {
        self.0.last().copied()
    }

    /// The number that the next checkpoint must have.
    pub fn next_number(&self) -> u64 {
        self.newest().map_or(1, |newest| newest.number.saturating_add(1))
    }

    /// The indexed checkpoints, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Checkpoint> {
        self.0.iter().copied()
    }

    /// Looks for the newest checkpoint that is `early`, given that all before it are too.
    pub fn search(&self, early: impl Fn(&Checkpoint) -> bool) -> Step {
        let (earlier, later) = self.0.split_at(self.0.partition_point(early));
        let found = earlier.last().copied();
        match later.first() {
            Some(next) if next.number.saturating_sub(1) > found.map_or(0, |c| c.number) => {
                Step::Open(*next)
            }
            _ => Step::Found(found),
        }
    }

    /// The first that is not `early`.
    pub fn first_after(&self, early: impl Fn(&Checkpoint) -> bool) -> Option<Checkpoint> {
        self.0.get(self.0.partition_point(early)).copied()
    }

    pub(crate) fn push(&mut self, newest: Checkpoint) {
        let kept = self.iter().filter(|old| {
            let mut reach = FAN_OUT;
            while old.number % reach == 0 && reach < 1 << 48 {
                reach *= FAN_OUT;
            }
            newest.number.saturating_sub(old.number) < reach
        });
        self.0 = Arc::new(kept.chain([newest]).collect());
    }
}
