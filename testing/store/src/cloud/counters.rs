//! Requests and bytes, as a cloud would bill them.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Verb;

/// The kind of an object, going by the last segment of its key that names one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Log,
    Floor,
    Inbox,
    Hint,
    Checkpoints,
    Sets,
    Data,
    Other,
}

impl Kind {
    pub fn of(key: &str) -> Self {
        let named = |segment| match segment {
            "log" => Some(Self::Log),
            "floor" => Some(Self::Floor),
            "inbox" => Some(Self::Inbox),
            "hint" => Some(Self::Hint),
            "checkpoints" => Some(Self::Checkpoints),
            "sets" => Some(Self::Sets),
            "data" => Some(Self::Data),
            _ => None,
        };
        key.rsplit('/').find_map(named).unwrap_or(Self::Other)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Count {
    pub verb: Verb,
    pub kind: Kind,
    /// 0 if the client hung up or the reply was lost.
    pub status: u16,
    pub requests: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Counters(Mutex<BTreeMap<(Verb, Kind, u16), Count>>);

/// The counts, and their sums by verb and then by kind.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub requests: BTreeMap<Verb, BTreeMap<Kind, u64>>,
    pub bytes: BTreeMap<Verb, BTreeMap<Kind, u64>>,
    pub rows: Vec<Count>,
}

impl Counters {
    pub fn add(&self, count: Count) {
        let add = |sum: &mut Count| {
            (sum.requests, sum.bytes) = (sum.requests + count.requests, sum.bytes + count.bytes)
        };
        self.0
            .lock()
            .entry((count.verb, count.kind, count.status))
            .and_modify(add)
            .or_insert(count);
    }

    pub fn counts(&self) -> Counts {
        let mut counts =
            Counts { rows: self.0.lock().values().copied().collect(), ..Counts::default() };
        for row in &counts.rows {
            *counts.requests.entry(row.verb).or_default().entry(row.kind).or_default() +=
                row.requests;
            *counts.bytes.entry(row.verb).or_default().entry(row.kind).or_default() += row.bytes;
        }
        counts
    }
}
