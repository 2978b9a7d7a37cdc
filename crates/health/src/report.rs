//! What servers say of themselves, and reading that from the bucket.

use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Result, TableId, codec};
use serde::{Deserialize, Serialize};

/// Slots are filled in order and never deleted, so they are found without a listing.
pub(crate) const MOST_SLOTS: usize = 512;
const SLOTS_AT_ONCE: usize = 8;
/// A server that has missed two reports, and is late with a third, is taken for dead.
pub(crate) const SILENCE: Duration = Duration::from_secs(35);

/// A kind of server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// `ledgerline maintain`.
    Maintainer,
    /// `ledgerline relay`.
    Relay,
}

/// What one server says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Random, and new at each start.
    pub id: u64,
    /// A relay's address, or a maintainer's host.
    pub name: String,
    /// How long it has run.
    pub uptime: Duration,
    /// Whether it was told to stop, and this is its last.
    pub is_stopped: bool,
    /// How its work is going.
    pub work: Work,
    /// The tables that are most likely to fall behind.
    pub busiest: Vec<TableId>,
    /// The servers that had started just before it, and that no longer answered when it started.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub found_dead: Vec<u64>,
}

codec::kinds!(b'h' => Report);

/// How a server's work is going.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    /// A maintainer's.
    Maintainer(Upkeep),
    /// A relay's.
    Relay(Load),
}

impl Work {
    /// Whose it is.
    pub fn role(&self) -> Role {
        match self {
            Self::Maintainer(_) => Role::Maintainer,
            Self::Relay(_) => Role::Relay,
        }
    }
}

/// How a maintainer's work is going.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Upkeep {
    /// Whether the bucket refused its last report. Only the maintainer itself can know that.
    #[serde(skip)]
    pub is_refused: bool,
    /// How many logs it keeps failing to look after.
    pub failing: u64,
    /// A few of those.
    pub failures: Vec<Failing>,
    /// How many tables' writers it is slowing.
    pub throttled: u64,
    /// The tables that are too much for one resolver, and so are every maintainer's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shared: Vec<TableId>,
}

/// A log that a maintainer keeps failing to look after.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failing {
    /// None for the lake's own.
    pub table: Option<String>,
    /// The last error.
    pub error: String,
}

/// How a relay has fared of late.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Load {
    /// The share of the time, from 0 to 1, for which a task that was ready had to wait.
    pub stalled: f64,
    /// How long commits waited for their turn, on average.
    pub queue: Duration,
    /// How long its small writes to the bucket took.
    pub write: Duration,
    /// Whether it seems that others cannot call it.
    pub is_unreachable: bool,
    /// Whether it has handed its logs to its peers, because it is far slower than they are.
    pub stands_aside: bool,
}

/// A report that has been read.
#[derive(Clone, Debug)]
pub struct Heard {
    /// What it says.
    pub report: Report,
    /// How long ago it was written, by the store's clock.
    pub age: Duration,
}

pub(crate) fn key(slot: usize) -> String {
    format!("lake/reports/{slot}")
}

/// Every slot that is in use, with its report unless that cannot be decoded.
pub(crate) async fn slots(objects: &Objects) -> Result<Vec<(usize, Option<Heard>)>> {
    let mut slots = Vec::new();
    for first in (0..MOST_SLOTS).step_by(SLOTS_AT_ONCE) {
        let keys = Vec::from_iter((first..first + SLOTS_AT_ONCE).map(key));
        let gets = Vec::from_iter(keys.iter().map(|key| objects.get(key, None, Hedging::Normal)));
        let found = try_join_all(gets).await?;
        let now = objects.bucket().date().unwrap_or_else(|| objects.now());
        slots.extend((first..).zip(&found).filter_map(|(slot, object)| {
            let (report, age) = object.as_ref().map(|it| (&it.bytes, now.since(it.modified)))?;
            Some((slot, codec::decode(report).ok().map(|report| Heard { report, age })))
        }));
        if matches!(found.last(), Some(None)) {
            break;
        }
    }
    Ok(slots)
}

/// The last reports of the lake's servers, past ones included.
pub async fn reports(objects: &Objects) -> Result<Vec<Heard>> {
    Ok(slots(objects).await?.into_iter().filter_map(|(_, heard)| heard).collect())
}
