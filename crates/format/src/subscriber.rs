//! Named subscribers, and where their places are saved (R20).
//!
//! A place that is saved with a transaction is an offset in one of that transaction's tables, its
//! *output*. So the table that is followed takes no part, and its commits wait for no verdict.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::conflict::Reason;
use crate::place::Reached;
use crate::{Action, Definition, Fence, Position, Refusal, State, Table, TableId, Time, Version};

/// How many named subscribers a table may have. Each of its checkpoints has them all.
pub const MOST_SUBSCRIBERS: usize = 4096;
/// The most bytes in a name.
pub const LONGEST_NAME: usize = 255;
/// The writer whose offsets are subscribers' places.
pub const WRITER: &str = "ledgerline.subscribers";
/// The property that says for how long a place holds back expiry.
pub const HOLD: &str = "subscriber-hold-seconds";
const USUAL_HOLD: Duration = Duration::from_hours(7 * 24);

/// What a table remembers of a named subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscriber {
    /// Random, to tell it from an earlier one of the same name.
    pub id: u64,
    /// It is done with this version, and perhaps with later ones.
    pub version: Version,
    /// The time of that version's commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<Time>,
    /// The table in which its place moves, if not in this record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<TableId>,
    /// The latest version of the output that a writer of this record had read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<Version>,
    /// The offset that the output must have reached for `version` to count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<Version>,
    /// If `version` has passed the drop of a field with no batch since: the version before that drop.
    /// Only 0.3.0 writes it, since a subscription now stops at a drop.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub untold: Option<Version>,
    /// Where its output had the place when that table was last dropped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_drop: Option<PlaceAtDrop>,
}

/// A copy of a place, which counts only if its output is gone and this drop was its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceAtDrop {
    /// The time of the drop.
    pub dropped: Time,
    /// The place.
    pub reached: Reached,
}

impl Subscriber {
    /// One that has no output.
    pub fn at(id: u64, Reached { version, time }: Reached) -> Self {
        Self {
            id,
            version,
            time,
            output: None,
            seen: None,
            follows: None,
            untold: None,
            at_drop: None,
        }
    }

    /// The same subscriber, once its output has handed this place back.
    pub fn back_at(&self, reached: Reached) -> Self {
        let untold = self.untold.filter(|_| reached.version == self.version);
        Self { untold, ..Self::at(self.id, reached) }
    }

    /// The commit that it names.
    pub fn reached(&self) -> Reached {
        Reached { version: self.version, time: self.time }
    }

    /// Whether it is the record that someone has read. An older release drops the other fields from
    /// requests and checkpoints, so they cannot be expected to be equal.
    pub fn is_still(&self, read: &Self) -> bool {
        (self.id, self.version, self.output) == (read.id, read.version, read.output)
            && (read.seen.is_none() || self.seen <= read.seen)
    }
}

/// Adds, moves or removes a named subscriber.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubscriberEdit {
    /// Its name.
    pub name: String,
    /// What the table must have under that name now.
    pub from: Option<Subscriber>,
    /// What it will have.
    pub to: Option<Subscriber>,
    /// If it gives the name an output: a position of this log from before that was seen to be live.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<Position>,
}

impl SubscriberEdit {
    /// One that no purge refuses.
    pub fn new(name: String, from: Option<Subscriber>, to: Option<Subscriber>) -> Self {
        Self { name, from, to, since: None }
    }

    /// Changes no name, but shuts out the edits under way that may give a name this output.
    pub fn purge_notice(output: TableId) -> Self {
        Self::new(format!("{WRITER}/{output}"), None, None)
    }
}

impl From<SubscriberEdit> for Action {
    fn from(edit: SubscriberEdit) -> Self {
        Self::Subscriber(Box::new(edit))
    }
}

impl Definition {
    /// For how long past its retention a version is kept, if a named subscriber needs it.
    pub fn subscriber_hold(&self) -> Duration {
        let seconds = self.properties.get(HOLD).and_then(|it| it.parse::<u32>().ok());
        seconds.map_or(USUAL_HOLD, |seconds| Duration::from_secs(seconds.into()))
    }
}

impl State {
    pub(crate) fn check_subscriber(&self, edit: &SubscriberEdit) -> Result<(), Refusal> {
        let table = &self.table;
        match (table.subscribers.get(&edit.name), edit.from, edit.to) {
            (Some(held), Some(from), _) if held.is_still(&from) => {}
            (None, None, Some(new)) if new.version < self.fence.oldest => {
                return Err(Refusal::NotRetained(new.version));
            }
            (None, None, _) => {}
            _ => return Err(Refusal::Conflict(table.mark.version, Reason::Sequence)),
        }
        if edit.since.is_some_and(|since| since < table.purge_notice_at) {
            return Err(Refusal::Conflict(table.mark.version, Reason::Sequence));
        }
        let has_room = edit.from.is_some() || table.subscribers.len() < MOST_SUBSCRIBERS;
        match table.definition.is_some()
            && has_room
            && (1..=LONGEST_NAME).contains(&edit.name.len())
        {
            true => Ok(()),
            false => Err(Refusal::Malformed),
        }
    }

    /// Whether a fence's cleaner knew of every subscriber whose versions it may expire.
    pub(crate) fn has_weighed_subscribers(&self, fence: &Fence) -> bool {
        let behind = self.table.subscribers_before(fence.oldest);
        fence.oldest <= self.fence.oldest || fence.subscribers.is_none_or(|it| it == behind)
    }
}

impl Table {
    /// A checksum of the subscribers whose records are short of this version.
    pub fn subscribers_before(&self, version: Version) -> u64 {
        let behind = self.subscribers.values().filter(|it| it.version < version);
        behind.fold(0, |sum, it| sum.wrapping_add(it.id))
    }

    pub(crate) fn edit_subscriber(&mut self, edit: &SubscriberEdit, position: Position) {
        let SubscriberEdit { name, from, to, .. } = edit;
        if from.is_none() && to.is_none() {
            self.purge_notice_at = position;
        }
        if from.is_none_or(|it| it.seen.is_none())
            && from.iter().chain(to).any(|it| it.output.is_some())
        {
            self.subscribers_at = Some(position);
        }
        match to {
            Some(subscriber) => self.subscribers.insert(name.clone(), *subscriber),
            None => self.subscribers.remove(name),
        };
    }
}
