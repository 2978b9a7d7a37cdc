//! The list of running relays, and which of them a log belongs to.

use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{Error, LogId, Result, layout};
use serde::{Deserialize, Serialize};

/// A relay.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// Where to call it. A restarted relay gets its tables back by having the same address.
    pub address: String,
}

impl Member {
    /// Rendezvous hashing: a log belongs to the member with the highest score, so that a member
    /// which comes or goes moves no logs but its own.
    pub fn score(&self, log: LogId) -> u64 {
        let seed = match log {
            LogId::Lake => 0,
            LogId::Table(table) => table.0,
        };
        xxhash_rust::xxh3::xxh3_64_with_seed(self.address.as_bytes(), seed)
    }
}

#[derive(Serialize, Deserialize)]
struct Roster {
    relays: Vec<Member>,
}

impl Framed for Roster {
    const KIND: u8 = b'L';
}

/// The relays that were running a moment ago.
pub async fn roster(objects: &Objects) -> Result<Vec<Member>> {
    match objects.read::<Roster>(layout::ROSTER, Haste::Normal).await {
        Ok(Some(roster)) => Ok(roster.relays),
        Ok(None) | Err(Error::Corrupt { .. }) => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// Relays overwrite each other's edits freely: each puts itself back when it finds itself missing.
pub(super) async fn write(objects: &Objects, relays: Vec<Member>) -> Result<()> {
    objects.put(layout::ROSTER, codec::encode(&Roster { relays }), Haste::Normal).await
}
