//! Receipts, which show that a segment was written even once the bucket has lost it.
//!
//! A *run* is a series of consecutive segments by one committer. Its receipt lies under the run's first
//! position and names its last segment. A [`Trail`] says which receipts bear on a head, and judges them.

use serde::{Deserialize, Serialize};

use crate::{Position, Segment, State, Time};

/// Names one segment. A log's *bookmark* is one of these that is overwritten at will, and may be old.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Bookmark {
    /// Where the segment lay.
    pub position: Position,
    /// Its id.
    pub segment: u64,
}

/// Segments that one committer won in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Won {
    /// The first one's position.
    from: Position,
    /// The last one.
    through: Bookmark,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    late: Option<Time>,
}

/// The object that tells of a run. Release 0.1.0 wrote one for each segment, with no `run`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    position: Position,
    segment: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    run: Option<Won>,
}

impl Receipt {
    /// The receipt for a run of this one segment. If that landed late, `late` says by when.
    pub fn new(first: Bookmark, late: Option<Time>) -> Self {
        // 0.1.0 takes any segment that these two fields name for a prompt one.
        let Bookmark { position, segment } =
            if late.is_some() { Bookmark::default() } else { first };
        Self { position, segment, run: Some(Won { from: first.position, through: first, late }) }
    }

    /// Adds the next segment to its run.
    pub fn extend(&mut self, through: Bookmark, late: Option<Time>) {
        self.run = Some(Won { from: self.from(), through, late: late.max(self.late()) });
    }

    /// The position under which it belongs.
    pub fn from(&self) -> Position {
        self.run.map_or(self.position, |run| run.from)
    }

    /// The last segment of its run.
    pub fn through(&self) -> Bookmark {
        self.run.map_or(self.first(), |run| run.through)
    }

    /// If any of its segments landed well after its date: by when those had all landed (R13).
    pub fn late(&self) -> Option<Time> {
        self.run?.late
    }

    /// Whether its committer said apart from it, in a [`Late`](crate::Late) note, if it landed late.
    pub fn may_have_note(&self) -> bool {
        self.run.is_none()
    }

    /// The segments that it names.
    pub fn names(&self) -> impl Iterator<Item = Bookmark> + use<> {
        let (first, through) = (self.first(), self.through());
        (first.position > 0 && first != through).then_some(first).into_iter().chain([through])
    }

    fn first(&self) -> Bookmark {
        Bookmark { position: self.position, segment: self.segment }
    }
}

/// A segment, and where to look for its receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Link {
    /// The segment.
    pub at: Bookmark,
    /// Where its run began. If that run's receipt ends before it, it begins a run of its own.
    pub run: Position,
}

impl Link {
    fn new(position: Position, segment: u64, run: Position) -> Self {
        Self { at: Bookmark { position, segment }, run: if run == 0 { position } else { run } }
    }
}

impl Segment {
    /// Names it.
    pub fn link(&self) -> Link {
        Link::new(self.position, self.id, self.run)
    }
}

impl State {
    /// Names its last segment.
    pub fn link(&self) -> Link {
        Link::new(self.position, self.segment, self.run)
    }
}

/// The last segments of a chain. The first of them is *checked*: it is known to be the first that
/// was ever written at its position. Any later one may lie in the place of one that was lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Trail {
    earlier: Vec<Link>,
    last: Link,
}

impl Trail {
    /// The trail of these consecutive segments.
    pub fn new(earlier: Vec<Link>, last: Link) -> Self {
        Self { earlier, last }
    }

    /// The trail of segments that were read apart from any head. The first must be known to be true.
    pub fn of(segments: &[Segment]) -> Self {
        let start = segments.first().filter(|first| first.position > 1).map(Segment::link);
        let mut trail = Self::new(Vec::new(), start.unwrap_or_default());
        for segment in &segments[usize::from(start.is_some())..] {
            trail.push(segment.link(), segment.checked);
        }
        trail
    }

    /// Its checked segment.
    pub fn checked(&self) -> Link {
        self.earlier.first().copied().unwrap_or(self.last)
    }

    /// Its last segment.
    pub fn last(&self) -> Link {
        self.last
    }

    /// All but the last.
    pub fn into_earlier(self) -> Vec<Link> {
        self.earlier
    }

    /// Adds the next segment, whose committer had checked the log up to `checked`.
    pub fn push(&mut self, next: Link, checked: Position) {
        // The next segment knows better where their run began, and the first guess may be trimmed.
        if next.run <= self.last.at.position {
            self.last.run = next.run;
        }
        self.earlier.push(std::mem::replace(&mut self.last, next));
        self.earlier.retain(|link| link.at.position >= checked);
    }

    /// Takes this segment for checked, if it is one of its own.
    pub fn check(&mut self, segment: Bookmark) {
        if self.links().any(|link| link.at == segment) {
            self.earlier.retain(|link| link.at.position >= segment.position);
        }
    }

    /// Where a run may have begun since its checked segment, the empty position at its end included.
    /// With the checked segment's own run, those are all that can show a loss.
    pub fn later_runs(&self) -> impl Iterator<Item = Position> + use<> {
        self.checked().at.position.saturating_add(1)..=self.last.at.position.saturating_add(1)
    }

    /// Whether it has another segment in the place of this one.
    pub fn contradicts(&self, told: Bookmark) -> bool {
        self.links().any(|link| link.at.position == told.position && link.at != told)
    }

    fn links(&self) -> impl Iterator<Item = &Link> {
        self.earlier.iter().chain([&self.last])
    }
}
