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
const LIFETIME: Duration = Duration::from_mins(1);
/// Every relay has seen a new nonce within this long.
const SPREAD: Duration = Duration::from_secs(5);

pub(crate) type Nonce = [u64; 2];

/// The nonces that a relay has seen in its roster.
#[derive(Debug, Default)]
pub(crate) struct Nonces(Mutex<Seen>);

#[derive(Debug, Default)]
struct Seen {
    /// When it first saw each, or made it.
    first: BTreeMap<Nonce, Instant>,
    /// The same of the youngest that the roster was last seen to hold.
    youngest_listed: Option<Instant>,
    last_overdue: Option<Instant>,
}

impl Seen {
    fn is_overdue(&self) -> bool {
        self.youngest_listed.is_some_and(|at| at.elapsed() >= LIFETIME)
    }
}

impl Nonces {
    /// What the roster should hold in place of `listed`, by the relay that has this rank in it.
    ///
    /// The last nonce stays beside a new one, for the relays that have yet to read that.
    pub fn renew(&self, listed: &[Nonce], rank: usize, env: &Env) -> Vec<Nonce> {
        let mut seen = self.0.lock();
        if seen.is_overdue() {
            seen.last_overdue = Some(Instant::now());
        }
        seen.first.retain(|nonce, at| at.elapsed() < LIFETIME || listed.contains(nonce));
        seen.youngest_listed =
            listed.iter().map(|it| *seen.first.entry(*it).or_insert_with(Instant::now)).max();
        let due = RENEW_AFTER + STAGGER * rank.min(4) as u32;
        if seen.youngest_listed.is_some_and(|at| at.elapsed() < due) {
            return listed.to_vec();
        }
        let new = [env.random(), env.random()];
        seen.first.insert(new, Instant::now());
        listed.last().copied().into_iter().chain([new]).collect()
    }

    /// Whether the roster could not be renewed in time, until lately. An old nonce is then no sign
    /// that its caller reads another lake.
    pub fn have_lapsed(&self) -> bool {
        let seen = self.0.lock();
        seen.is_overdue() || seen.last_overdue.is_some_and(|at| at.elapsed() < SPREAD)
    }

    /// The age of the youngest of these, unless all are unknown or have run out.
    pub fn age(&self, shown: &[Nonce]) -> Option<Duration> {
        let seen = self.0.lock();
        let ages = shown.iter().filter_map(|nonce| Some(seen.first.get(nonce)?.elapsed()));
        ages.min().filter(|age| *age < LIFETIME)
    }
}
