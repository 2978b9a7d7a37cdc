//! Proof that the bucket lets a caller read or write one log's folder, and did so within a minute.
//!
//! The caller signs a request for an object in that folder, and the relay sends that
//! [voucher](vouchers) to its own store. A reader's goes with each call. A writer first has its right
//! [granted](grants), so no commit leaves a process that the bucket would refuse. A writer that cannot
//! sign puts the [permit](permits) itself. [`claims`] is the caller's end.

mod claims;
mod forecast;
mod grants;
mod lapses;
mod nonces;
mod opening;
mod permits;
mod vouchers;

use std::time::Duration;

use ledgerline_bucket::{Env, Objects};
use ledgerline_format::LogId;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

pub(crate) use self::claims::Claims;
use self::forecast::Forecast;
use self::grants::Grants;
pub(crate) use self::nonces::Nonce;
use self::nonces::Nonces;
pub(crate) use self::opening::Opened;
pub(crate) use self::permits::Challenge;
use self::permits::Permits;
pub(crate) use self::vouchers::{Door, Voucher};
use self::vouchers::{Right, Vouchers};
use crate::sharing::Sharing;
use crate::{Member, Reply};

/// A right counts for this long after the request that showed it was sent.
const LIFETIME: Duration = Duration::from_mins(1);
/// A relay has the store judge a right again once it has less than this left.
const RENEWED_WITH: Duration = Duration::from_secs(15);

/// The key with which a caller seals its calls. A network within one process has none, and checks
/// nothing but the proofs themselves.
pub(crate) type CallerKey = Option<[u8; 32]>;

/// A writer's call to have its right to a log granted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proof {
    log: LogId,
    evidence: Evidence,
    intent: Intent,
    /// Those of the caller's roster.
    nonces: Vec<Nonce>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Evidence {
    Voucher(Voucher),
    /// It cannot sign, and asks which permit to put.
    None,
    /// It has put the one that this challenge named.
    Permit(Challenge),
}

/// Whether a caller that proves a right is going to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Intent {
    /// It is a new process that is opening its first table, and may only read it.
    Perhaps,
    Write,
}

/// What a relay knows of its callers' rights.
#[derive(Debug)]
pub(crate) struct Rights {
    pub nonces: Nonces,
    pub vouchers: Vouchers,
    pub grants: Grants,
    pub forecast: Forecast,
    pub permits: Permits,
    /// The looks for lost segments that go beside proofs.
    rechecks: Sharing<LogId, ()>,
}

impl Rights {
    pub fn new(objects: &Objects, me: &Member) -> Self {
        Self {
            nonces: Nonces::default(),
            vouchers: Vouchers::new(objects.clone(), me.clone()),
            grants: Grants::default(),
            forecast: Forecast::new(),
            rechecks: Sharing::new(1),
            permits: Permits::new(objects.clone(), me.clone()),
        }
    }

    /// The store judges a voucher by the relay's place in the network. So its signer must also show
    /// that it has lately reached the bucket itself.
    pub fn check_nonces(&self, shown: &[Nonce]) -> Result<(), Box<Reply>> {
        match self.nonces.age(shown) {
            Some(_) => Ok(()),
            None if self.nonces.have_lapsed() => Err(Box::new(Reply::Unproven)),
            None => Err(Box::new(Reply::Stranger)),
        }
    }

    /// Whether a reader is known to have the right to a log, for long enough to need no renewal.
    pub fn may_read(&self, log: LogId, voucher: &Voucher) -> bool {
        self.vouchers.left(Right::to_read(log, voucher)) >= RENEWED_WITH
    }
}

type Digest = [u8; 32];

/// A digest that is of no use at any other relay, or for any other `purpose`.
fn digest(purpose: &str, relay: &Member, parts: &[&[u8]]) -> Digest {
    let first = [purpose.as_bytes(), relay.address.as_bytes(), &relay.public_key];
    let add = |all: Sha256, part: &&[u8]| {
        all.chain_update((part.len() as u64).to_le_bytes()).chain_update(part)
    };
    first.iter().chain(parts).fold(Sha256::new(), add).finalize().into()
}

fn secret(env: &Env) -> [u8; 16] {
    (u128::from(env.random()) << 64 | u128::from(env.random())).to_le_bytes()
}
