//! The list of running relays, and which of them a log belongs to.

use std::time::Duration;

use ledgerline_bucket::{Env, Haste, Objects};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{LogId, Result, Time, layout};
use serde::{Deserialize, Serialize};

const KEY_LIFE: Duration = Duration::from_secs(1800);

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

/// Known to whoever can read the roster, and so the lake.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Key(pub String);

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(..)")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Roster {
    pub relays: Vec<Member>,
    #[serde(default)]
    pub key: Option<Key>,
    /// When the key was made, and the key before it, which is still good.
    #[serde(default)]
    pub keyed: Time,
    #[serde(default)]
    pub old_key: Option<Key>,
}

impl Framed for Roster {
    const KIND: u8 = b'L';
}

impl Roster {
    /// Replaces an old key, so that a reader whose credentials are revoked is soon shut out.
    pub fn renew_key(&mut self, now: Time, env: &Env) {
        if self.key.is_none() || now.since(self.keyed) > KEY_LIFE {
            let key = Key(format!("{:016x}{:016x}", env.random(), env.random()));
            let old_key = self.key.replace(key).filter(|_| now.since(self.keyed) < KEY_LIFE * 2);
            (self.old_key, self.keyed) = (old_key, now);
        }
    }

    pub async fn read(objects: &Objects) -> Result<Self> {
        Ok(objects.read_advice(layout::ROSTER, Haste::Normal).await?.unwrap_or_default())
    }

    /// Relays overwrite each other's edits freely: each puts itself back when it finds itself missing.
    pub async fn write(&self, objects: &Objects) -> Result<()> {
        objects.put(layout::ROSTER, codec::encode(self), Haste::Normal).await
    }
}

/// The relays that were running a moment ago.
pub async fn roster(objects: &Objects) -> Result<Vec<Member>> {
    Ok(Roster::read(objects).await?.relays)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_outlives_one_renewal_and_not_two() {
        let (env, mut roster) = (Env::seeded(1, Time::default), Roster::default());
        let mut keys_at = |minutes: u64| {
            roster.renew_key(Time(0) + Duration::from_secs(minutes * 60), &env);
            [roster.key.clone(), roster.old_key.clone()]
        };
        let [first, _] = keys_at(1000);
        assert_eq!(keys_at(1029)[0], first);
        assert_eq!(keys_at(1031)[1], first);
        assert!(!keys_at(1062).contains(&first));
        assert_eq!(keys_at(2000)[1], None, "no relay ran in between");
    }
}
