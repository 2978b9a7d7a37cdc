//! All that Ledgerline needs of the outside world: a [`Bucket`], and time and chance from an [`Env`].
//!
//! The rest of the code goes through [`Objects`], which adds retries, hedging and the store's clock.

#![warn(clippy::disallowed_methods)]

mod address;
mod budget;
mod cause;
mod clock;
#[cfg(feature = "cloud")]
mod cloud;
pub mod contract;
mod env;
mod folder;
mod latency;
mod leaps;
mod limiter;
mod loan;
mod memory;
mod objects;
mod open;
mod pace;
mod places;
mod progress;
mod race;
mod shared;
mod surroundings;
#[cfg(feature = "testing")]
pub mod testing;
mod voucher;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::Time;

pub use address::address;
pub use cause::Cause;
pub use env::Env;
pub use folder::Folder;
pub use folder::mounts::first_mount_of;
pub use latency::Latency;
pub use leaps::Uptime;
pub use limiter::{CacheShare, ReadLimiter};
pub use loan::{LentKeys, Loan, Way};
pub use memory::Memory;
pub use objects::{Claim, Doubts, Hedging, Objects, Policy, Puts};
pub use open::{is_switched_on, open, open_in, refuse_credentials};
pub use pace::Pace;
pub use surroundings::Surroundings;
pub use voucher::{Access, Errand, Redemption};

/// An object store with no rename and no compare-and-swap. Keys are relative to the lake's root.
///
/// Each call makes one attempt: whether to retry or to hedge is the caller's decision. Every answer
/// is the store's own word. Whatever else stands in its place, or the lack of one, is a [`Failure`].
#[async_trait]
pub trait Bucket: Debug + Send + Sync + 'static {
    /// Reads an object, or a range of it. Never stale, and that goes for `None` too.
    /// A range is cut to fit the object.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure>;

    /// Writes an object unless the key is in use. After an error it may still land, at any time.
    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure>;

    /// Writes an object, over any other.
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure>;

    /// Deletes objects, in no particular order. A missing object is no error.
    async fn delete(&self, keys: &[String]) -> Result<(), Failure>;

    /// As [`Self::delete`], for a store that may delete some of the keys and not others.
    async fn delete_each(&self, keys: &[String]) -> Result<(), Undeleted> {
        self.delete(keys).await.map_err(|why| Undeleted { keys: keys.to_vec(), why })
    }

    /// One page of the objects under a folder (`prefix` ends in a slash) whose keys sort after
    /// `after`, in order. An empty page is the end. May lag for any length of time.
    /// Other programs' objects may have keys that are not [plain](is_plain_key).
    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure>;

    /// One step of [`Self::list`], for a store that may send many pages with nothing in them.
    /// `token` is what the step before gave.
    async fn list_step(
        &self,
        prefix: &str,
        after: Option<&str>,
        _token: Option<String>,
    ) -> Result<ListStep, Failure> {
        self.list(prefix, after).await.map(ListStep::Page)
    }

    /// A digest of the lake's address and of the secret that signs requests, unless it cannot
    /// [sign](Self::sign). It is itself a secret.
    async fn credential(&self) -> Option<[u8; 32]> {
        None
    }

    /// A *voucher*: one request, signed with this process's credentials for another to send.
    async fn sign(&self, _errand: &Errand) -> Option<String> {
        None
    }

    /// Sends the request that another process has signed, with none of this one's rights.
    async fn redeem(&self, _errand: &Errand, _voucher: &str) -> Result<Redemption, Failure> {
        Ok(Redemption::Foreign)
    }

    /// How other clients reach it, if it speaks S3. Makes no request.
    fn way(&self) -> Option<Way> {
        None
    }

    /// Has the store's token service lend keys, for another process to use.
    async fn borrow_keys(&self, _loan: &Loan) -> Result<LentKeys, Failure> {
        Err(Failure::Rejected("only S3 has a token service".to_owned()))
    }

    /// Whether its address is known to mean the same bucket to every signer. In a store with tenants,
    /// each can have a bucket of that name.
    fn has_global_name(&self) -> bool {
        false
    }

    /// Whether requests cross a network, so that a second copy of one may finish sooner.
    fn is_remote(&self) -> bool {
        true
    }

    /// Whether it is a folder, where to ask for a missing object costs next to nothing.
    fn is_folder(&self) -> bool {
        false
    }

    /// Fails if its replies have shown it to be a store that can lose commits. Makes no request.
    fn check_safe_to_write(&self) -> ledgerline_format::Result<()> {
        Ok(())
    }

    /// The `endpoints` of its [`ledgerline_format::Site`]. Credentials have no part in them.
    fn destination(&self) -> BTreeSet<u64> {
        BTreeSet::new()
    }

    /// Whether a listing is known to show every object that was written before it.
    fn lists_at_once(&self) -> bool {
        self.is_folder()
    }

    /// False if [`Self::list`] has to read all that a folder holds, to sort it.
    fn lists_in_order(&self) -> bool {
        true
    }

    /// The names of the folders within one, if it does not list in order.
    async fn folders_at_once(&self, _prefix: &str) -> Result<Option<Vec<String>>, Failure> {
        Ok(None)
    }

    /// Whether its replies should bear dates.
    fn dates_replies(&self) -> bool {
        false
    }

    /// The date on the store's last reply, rounded down to a second. Makes no request.
    fn date(&self) -> Option<Time> {
        None
    }

    /// Present if this machine's own clock dates the objects, which are then no second witness.
    fn uptime(&self) -> Option<Uptime> {
        None
    }
}

/// Whether a key is a path of ordinary names. Every operation but a listing may refuse any other.
pub fn is_plain_key(key: &str) -> bool {
    !key.contains(|c: char| c.is_ascii_control())
        && key.split('/').all(|part| !matches!(part, "" | "." | ".."))
}

/// What a get returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The object, or the range of it.
    pub bytes: Bytes,
    /// When it was written, by the store's clock. May be rounded down to a second.
    pub modified: Time,
}

/// An object in a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its key.
    pub key: String,
    /// Its length.
    pub bytes: u64,
    /// When it was written, by the store's clock.
    pub modified: Time,
}

/// What one request for a listing gives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListStep {
    /// The page that was asked for.
    Page(Vec<Listed>),
    /// Nothing yet: ask again with this token.
    Further(String),
}

/// What a delete that failed has left to do.
#[derive(Clone, Debug)]
pub struct Undeleted {
    /// The keys that may still be there.
    pub keys: Vec<String>,
    /// Why one of them is: a refusal, if any was refused.
    pub why: Failure,
}

/// The reply to a put-if-absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Creation {
    /// This very request wrote the object.
    Created,
    /// It did not, as the key was in use: by another's object, or by an earlier copy of ours.
    Contested,
    /// It was turned away with no word on the key, as by S3's 409 when two writes overlap. The key
    /// may hold nothing at all: only a get tells.
    Overlapped,
}

/// Why a request failed. The text never holds a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Trying again may work.
    #[error("the bucket did not answer: {0}")]
    Transient(String),
    /// The store has too much to do, and asks for fewer requests.
    #[error("the bucket is throttling requests: {0}")]
    Throttled(String),
    /// The same of a write, but perhaps only because its key was written less than a second ago.
    #[error("the bucket is throttling writes: {0}")]
    TooOften(String),
    /// The store said no, as to wrong credentials. Another node, or a later try, may say yes. Nor
    /// does it prove that a write had no effect: a proxy may have sent it twice.
    #[error("the bucket refused the request: {0}")]
    Rejected(String),
    /// The storage is not there, or cannot be trusted, until somebody sees to it. Trying again at
    /// once is of no use. A write may have had its effect.
    #[error("the lake is out of reach: {0}")]
    Away(String),
}
