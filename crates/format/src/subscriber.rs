//! Named subscribers, and where their places are saved (R20).
//!
//! A place that is saved with a transaction is an offset in one of that transaction's tables, its
//! *output*. So the table that is followed takes no part, and its commits wait for no verdict.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::conflict::Reason;
use crate::feature::SUBSCRIBERS;
use crate::{Definition, Refusal, Table, TableId, Version};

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
    /// The table whose offsets may say so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<TableId>,
}

impl Subscriber {
    /// How the sources begin of all the subscribers that a table has had by this name.
    pub fn source_prefix(table: TableId, name: &str) -> String {
        format!("{table}/{name}")
    }

    /// The source of its offset, given the table that it follows.
    pub fn source(&self, table: TableId, name: &str) -> String {
        format!("{}/{:016x}", Self::source_prefix(table, name), self.id)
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
}

impl Definition {
    /// For how long past its retention a version is kept, if a named subscriber needs it.
    pub fn subscriber_hold(&self) -> Duration {
        let seconds = self.properties.get(HOLD).and_then(|it| it.parse::<u32>().ok());
        seconds.map_or(USUAL_HOLD, |seconds| Duration::from_secs(seconds.into()))
    }
}

impl Table {
    pub(crate) fn check_subscriber(&self, edit: &SubscriberEdit) -> Result<(), Refusal> {
        let has_feature = self.definition.as_ref().is_some_and(|it| it.has_feature(SUBSCRIBERS));
        if self.subscribers.get(&edit.name) != edit.from.as_ref() {
            return Err(Refusal::Conflict(self.mark.version, Reason::Sequence));
        }
        let has_room = edit.from.is_some() || self.subscribers.len() < MOST_SUBSCRIBERS;
        match has_feature && has_room && (1..=LONGEST_NAME).contains(&edit.name.len()) {
            true => Ok(()),
            false => Err(Refusal::Malformed),
        }
    }

    pub(crate) fn edit_subscriber(&mut self, SubscriberEdit { name, to, .. }: &SubscriberEdit) {
        match to {
            Some(subscriber) => self.subscribers.insert(name.clone(), *subscriber),
            None => self.subscribers.remove(name),
        };
    }
}
