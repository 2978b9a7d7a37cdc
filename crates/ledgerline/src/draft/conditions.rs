//! What must not have changed if a draft is to be saved. `spec/conflicts.md` has the rules for users.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_data::Keys;
use ledgerline_format::{Filter, KeySet, Premise, Seen};

use super::together::Spared;
use crate::Version;
use crate::view::Reads;

/// Those on rows hold from the version that the draft has read, unless it has a `since`.
#[derive(Clone, Debug)]
pub(super) struct Conditions {
    /// No other write has claimed one of these keys.
    pub claims: Vec<u64>,
    /// Whether those include the key of every row that it takes away. If not, their bounds stand in.
    pub claims_taken: bool,
    /// The keys of its writes by key. With a `since`, or once it has copied values, no write of any
    /// kind has changed them.
    pub keys: Vec<Arc<Keys>>,
    /// The oldest version since which its keys must not have changed.
    pub since: Option<Version>,
    /// The commits after that which its own script has made, and which may have changed them.
    pub own: BTreeSet<Version>,
    /// Cover the keys to which its one statement gives a first row. They join `keys` unless it is redone.
    pub inserted: Vec<Arc<Keys>>,
    /// No other write has changed a row within these ranges, which it replaces.
    pub replaces: Vec<Filter>,
    /// No row that meets one of these has come or gone.
    pub reads: Reads,
    /// What else those reads depend on.
    pub seen: Option<Box<Seen>>,
    /// Cover the rows that it has looked for, other than by keys that it claims. This binds the later
    /// writes that would stay ahead of it.
    pub searched: Vec<Filter>,
    /// No other write has looked for one of its rows, even if that found none.
    pub minds_conditions: bool,
    /// It takes away none of these rows. Its writer checks that.
    pub spared: Vec<Spared>,
    /// The definition is still as its writes took it to be.
    pub premise: Premise,
    /// The oldest revision that its values were given by. A file that is written again forgets that.
    pub oldest_revision: u32,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            claims: Vec::new(),
            claims_taken: true,
            keys: Vec::new(),
            since: None,
            own: BTreeSet::new(),
            inserted: Vec::new(),
            replaces: Vec::new(),
            reads: Reads::default(),
            seen: None,
            searched: Vec::new(),
            minds_conditions: false,
            spared: Vec::new(),
            premise: Premise::default(),
            oldest_revision: u32::MAX,
        }
    }
}

impl Conditions {
    /// Claims the keys with these hashes.
    pub fn claim(&mut self, hashes: impl IntoIterator<Item = u128>) {
        self.claims.extend(hashes.into_iter().map(KeySet::claim));
    }

    /// Has its keys hold from this version, unless they hold from an older one.
    pub fn hold_since(&mut self, version: Option<Version>) {
        self.since = self.since.into_iter().chain(version).min();
    }

    /// Guards the keys that an insert has claimed, as with `since`, so that an append of one refuses it.
    pub fn guard(&mut self, keys: Arc<Keys>, seen: Version) {
        self.hold_since(Some(seen));
        self.keys.push(keys);
    }

    pub fn has_reads(&self) -> bool {
        !self.reads.lock().is_empty()
    }
}
