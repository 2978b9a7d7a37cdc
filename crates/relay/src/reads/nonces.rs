//! Proof that a caller has lately read the lake: random numbers in the roster, which relays replace.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_bucket::Env;
use parking_lot::Mutex;
use tokio::time::Instant;

const RENEW_AFTER: Duration = Duration::from_secs(10);
/// Each relay leaves it this much longer than the one before it, so that few write at once.
const STAGGER: Duration = Duration::from_secs(2);
/// A reader whose credentials are revoked is shut out within this long.
const LIFETIME: Duration = Duration::from_mins(15);

pub(crate) type Nonce = [u64; 2];

/// The nonces that a relay has seen in its roster, and when it first did.
#[derive(Debug, Default)]
pub(super) struct Nonces(Mutex<BTreeMap<Nonce, Instant>>);

impl Nonces {
    /// What the roster should hold in place of `listed`, by the relay that has this rank in it.
    ///
    /// The last nonce stays beside a new one, for the relays that have yet to read that.
    pub fn renew(&self, listed: &[Nonce], rank: usize, env: &Env) -> Vec<Nonce> {
        let mut seen = self.0.lock();
        seen.retain(|nonce, at| at.elapsed() < LIFETIME || listed.contains(nonce));
        let ages = listed.iter().map(|it| seen.entry(*it).or_insert_with(Instant::now).elapsed());
        let due = RENEW_AFTER + STAGGER * rank.min(4) as u32;
        if ages.min().is_some_and(|age| age < due) {
            return listed.to_vec();
        }
        let new = [env.random(), env.random()];
        seen.insert(new, Instant::now());
        listed.last().copied().into_iter().chain([new]).collect()
    }

    /// The age of the youngest of these, unless all are unknown or have run out.
    pub fn age(&self, shown: &[Nonce]) -> Option<Duration> {
        let seen = self.0.lock();
        let ages = shown.iter().filter_map(|nonce| Some(seen.get(nonce)?.elapsed()));
        ages.min().filter(|age| *age < LIFETIME)
    }
}
