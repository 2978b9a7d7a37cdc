//! The list of running relays, and which of them a log belongs to.

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::codec;
use ledgerline_format::{LogId, Result, layout};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::rights::Nonce;
use crate::site::Site;

/// A relay.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// Where to call it. A restarted relay gets its tables back by having the same address.
    pub address: String,
    /// What tells this process from whatever else may listen there. Each start makes a new one.
    #[serde(with = "serde_bytes")]
    pub public_key: [u8; 32],
}

impl Member {
    /// Tells it from any other, and from an earlier start at its address.
    pub fn id(&self) -> u64 {
        xxh3_64(self.address.as_bytes()) ^ xxh3_64(&self.public_key)
    }

    /// Rendezvous hashing: a log belongs to the member with the highest score, so that a member
    /// which comes or goes moves no logs but its own.
    pub fn score(&self, log: LogId) -> u64 {
        let seed = match log {
            LogId::Lake => 0,
            LogId::Table(table) => table.0,
        };
        xxh3_64_with_seed(self.address.as_bytes(), seed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Roster {
    pub relays: Vec<Member>,
    /// What callers must show beside their vouchers, the newest last.
    #[serde(default)]
    pub nonces: Vec<Nonce>,
    /// Which lake they serve. A copy of the lake has this roster too, and another site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<Site>,
}

codec::kinds!(b'L' => Roster [2..=2]);

impl Roster {
    pub async fn read(objects: &Objects, hedging: Hedging) -> Result<Self> {
        Ok(objects.read_advice(layout::ROSTER, hedging).await?.unwrap_or_default())
    }

    /// Relays overwrite each other's edits freely: each puts itself back when it finds itself missing.
    pub async fn write(&self, objects: &Objects) -> Result<()> {
        objects.put(layout::ROSTER, codec::encode(self), Hedging::Normal).await
    }
}

/// The relays that were running a moment ago.
pub async fn roster(objects: &Objects) -> Result<Vec<Member>> {
    Ok(Roster::read(objects, Hedging::Normal).await?.relays)
}
