//! What may go into a log: only what every reader can decode, wherever it comes to lie.
//!
//! Definitions and filters are the only things that nest. A decoder gives up at 1,024 levels, and a
//! root holds them a few levels deeper than a request does, so their limits are far below that.

use std::slice::from_ref;

use crate::{
    Action, Basis, Change, Definition, Error, Field, Filter, Refusal, Result, State, Type, codec,
};

/// How many structs, lists and maps may enclose a field.
pub const DEEPEST_NESTING: usize = 32;
const DEEPEST_FILTER: usize = 128;
/// What a write may take before packing, apart from its long lists of files.
const MOST_BYTES: usize = 256 << 20;

/// How many named writers a table takes. None is ever forgotten, or its replay would be saved twice.
pub const MOST_WRITERS: usize = 65_536;
/// The feature that a table is said to need for one more. Every release can read that refusal.
pub const MORE_WRITERS: &str = "more-named-writers";

/// The door for every write. Its writer calls this before anything is sent.
pub fn check_limits(action: &Action, basis: Option<&Basis>) -> Result<()> {
    let change = if let Action::Change(change) = action { Some(change) } else { None };
    let mut reads = basis.iter().flat_map(|basis| &basis.read);
    if change.is_some_and(|change| change.nests_too_deep()) || reads.any(Filter::nests_too_deep) {
        return Err(Error::InvalidInput("the commit's columns or conditions nest too deep".into()));
    }
    let lists = change.map_or(0, |change| change.add.packed_bytes() + change.revive.packed_bytes());
    let bytes = codec::body_bytes(&(action, basis)).saturating_sub(lists);
    if bytes > MOST_BYTES {
        return Err(Error::InvalidInput(format!(
            "the commit takes {} MiB to describe, and a log takes {} at most",
            bytes.div_ceil(1 << 20),
            MOST_BYTES >> 20
        )));
    }
    Ok(())
}

impl State {
    /// Refuses a new name in a table that is full. Any entry of the queue may bring one.
    pub(crate) fn check_room_for_writer(&self, name: &str) -> Result<(), Refusal> {
        let streams = &self.table.streams;
        if streams.len() + self.queue.len() < MOST_WRITERS {
            return Ok(());
        }
        let queued = self.queue.iter().filter_map(|entry| match &entry.action {
            Action::Change(change) => change.token.as_ref(),
            _ => None,
        });
        let new = queued.filter(|token| !streams.contains_key(&token.name));
        if streams.contains_key(name) || streams.len() + new.count() < MOST_WRITERS {
            return Ok(());
        }
        Err(Refusal::Unsupported(MORE_WRITERS.to_owned()))
    }
}

impl Change {
    /// A committer asks this too, since it does not know who wrote a request.
    pub(crate) fn nests_too_deep(&self) -> bool {
        let guarded = self.guard.iter().map(|guard| &guard.keys);
        let mut filters = self.replaces.iter().chain(&self.searched).chain(guarded);
        filters.any(Filter::nests_too_deep)
            || self.definition.as_ref().is_some_and(|definition| definition.nests_too_deep())
    }
}

impl Definition {
    /// Whether any field lies deeper than [`DEEPEST_NESTING`].
    pub fn nests_too_deep(&self) -> bool {
        fn is_past(fields: &[Field], depth: usize) -> bool {
            let within = |fields| is_past(fields, depth + 1);
            depth > DEEPEST_NESTING
                || fields.iter().any(|field| match &field.kind {
                    Type::Struct(members) => within(members),
                    Type::List(item) | Type::FixedList(item, _) => within(from_ref(item)),
                    Type::Map { key, value } => within(from_ref(key)) || within(from_ref(value)),
                    _ => false,
                })
        }
        is_past(&self.fields, 0)
    }
}

impl Filter {
    /// Whether it is too deep for a request.
    pub fn nests_too_deep(&self) -> bool {
        fn is_past(filter: &Filter, depth: usize) -> bool {
            let (Filter::And(parts) | Filter::Or(parts)) = filter else { return false };
            depth >= DEEPEST_FILTER || parts.iter().any(|part| is_past(part, depth + 1))
        }
        is_past(self, 0)
    }
}
