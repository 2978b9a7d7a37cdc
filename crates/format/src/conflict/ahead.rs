//! A write that keeps its place *ahead* of the commits that it has missed (R18).
//!
//! It is saved after them, but leaves its table as if it had come first. So it gives up its work on
//! the keys that they have replaced, and leaves their new rows alone. It is refused by any commit that
//! might have done something else after it. `spec/conflicts.md` has the rules for users.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::conflict::{self, Reason};
use crate::{
    Bounds, Change, ColumnId, Commit, DataFile, Effects, Filter, IdSet, KeySet, LeftOut, Operation,
    RowId,
};

/// Which fields each key of a change by key was not given, and so kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Omitted {
    /// The sets of fields that its rows left out.
    pub kinds: Vec<LeftOut>,
    /// For each of its keys, in the order of their hashes, an index into those. Empty if there is one.
    #[serde(default, skip_serializing_if = "Bytes::is_empty")]
    pub kind_of: Bytes,
}

impl Omitted {
    /// What was left out for the key with this index.
    pub fn of(&self, key: usize) -> Option<&LeftOut> {
        let kind = if self.kind_of.is_empty() { 0 } else { *self.kind_of.get(key)? };
        self.kinds.get(usize::from(kind))
    }
}

/// What such a write remembers from one pass to the next.
#[derive(Debug, Default)]
pub struct Ahead {
    /// How many keys it has given up.
    pub dropped: u64,
    /// If present, it conflicts by this with every commit that does not overrule it.
    made: Option<Change>,
    /// Otherwise it conflicts by these, which are of the keys that it still changes.
    claims: BTreeSet<u64>,
    /// The keys to which it must not give a second row.
    unique: BTreeSet<u128>,
    /// Whether it lays partial upserts over its rows.
    amends: bool,
    /// The columns of the table's key, which no such upsert changes.
    key: Vec<ColumnId>,
    /// Its keys that have been appended since, so that a partial upsert had other rows to go by.
    doubled: BTreeSet<u128>,
}

/// What a pass has read of the rows that the missed commits added: the key of each, by its id.
#[derive(Debug, Default)]
pub struct NewRows {
    /// Those of the files that amend nothing, if the write [minds appends](Ahead::minds_appends).
    pub appended: BTreeMap<RowId, u128>,
    /// Those of the commits that it [may lay over its rows](Ahead::may_amend_by).
    pub upserted: BTreeMap<RowId, u128>,
}

/// One of the write's own rows, and the partial upserts that follow it.
#[derive(Debug)]
pub struct Amendment<'a> {
    /// How many rows the write had written before it.
    pub place: u64,
    /// The row of each upsert, oldest first, and the fields that it was not given.
    pub steps: Vec<(RowId, &'a LeftOut)>,
}

/// Bounds on the rows that a write adds, and on those that it takes away.
#[derive(Clone, Copy, Debug)]
pub struct Outline<'a> {
    /// Its files.
    pub added: &'a [DataFile],
    /// As in [`Change::taken`].
    pub taken: &'a [Bounds],
}

impl Outline<'_> {
    /// Whether a change's conditions might have met other rows, had it followed the write.
    pub fn escapes(self, theirs: &Change) -> bool {
        // A merge may insert for want of a row, and an overwrite does not say which rows it took.
        let minds_taken = theirs.operation == Operation::Merge
            || theirs.replaces.is_some()
            || !theirs.remove.is_empty();
        let taken = self.taken.iter().filter(|_| minds_taken);
        let mut rows = self.added.iter().map(|file| &file.bounds).chain(taken);
        let searched = theirs.conditions();
        rows.any(|bounds| searched.may_match(bounds))
    }
}

impl Change {
    /// Covers the rows that it looked for, other than by the keys that it claims.
    pub(crate) fn conditions(&self) -> Filter {
        let may_have_any = self.by_key.is_none()
            && matches!(self.operation, Operation::Delete | Operation::Update | Operation::Merge);
        let searched = self.searched.clone().or(may_have_any.then_some(Filter::ALL));
        Filter::Or(searched.into_iter().chain(self.replaces.clone()).collect())
    }

    /// Whether it may have claimed the key of a row of this file.
    pub fn may_claim_row_of(&self, file: &DataFile) -> bool {
        match self.by_key {
            Some(_) => Filter::within(&self.taken).may_match(&file.bounds),
            None => self.keys.is_some(),
        }
    }
}

impl Ahead {
    /// For a write whose caller has seen the table, and is told of every conflict with `made`.
    pub fn seen(made: Change) -> Self {
        Self { made: Some(made), ..Self::default() }
    }

    /// For one whose caller has not. An append of a `unique` key refuses it.
    pub fn unseen(effects: &Effects, unique: BTreeSet<u128>, amends: bool) -> Self {
        Self { claims: effects.claims().collect(), unique, amends, ..Self::default() }
    }

    /// The same, for a table whose key has these columns.
    pub fn keyed_by(self, key: &[ColumnId]) -> Self {
        Self { key: key.to_vec(), ..self }
    }

    /// What still holds of a file's rows once upserts are laid over them.
    fn bounds_of_keys(&self, file: &DataFile) -> Bounds {
        Bounds(file.bounds.0.iter().filter(|it| self.key.contains(&it.column)).cloned().collect())
    }

    /// Whether a pass must read the keys of appended rows.
    pub fn minds_appends(&self) -> bool {
        self.amends || !self.unique.is_empty()
    }

    /// Whether a pass needs the new rows of this key.
    pub fn minds(&self, key: u128) -> bool {
        self.claims.contains(&KeySet::claim(key)) || self.unique.contains(&key)
    }

    /// Whether a change of this key may have it give up some of its work.
    pub fn has_claimed(&self, key: u128) -> bool {
        let mut seen = self.made.iter().flat_map(|made| &made.keys);
        self.minds(key) || seen.any(|it| it.get().is_none_or(|it| it.contains(KeySet::claim(key))))
    }

    /// Whether a pass must read the rows of this change.
    pub fn may_amend_by(&self, change: &Change) -> bool {
        let keys = change.by_key.as_ref().and_then(|it| it.keys.get());
        self.amends
            && change.omitted.is_some()
            && keys.is_some_and(|keys| keys.as_slice().iter().any(|key| self.minds(*key)))
    }

    /// Puts a write ahead of some commits, which change rows and have their sets fetched. Gives the
    /// rows that it must write again, whose keys it has undone. Fails with a commit that refuses it.
    pub fn pass<'a>(
        &mut self,
        effects: &mut Effects,
        own: Outline<'_>,
        commits: &'a [Commit],
        new: &NewRows,
    ) -> Result<Vec<Amendment<'a>>, (&'a Commit, Reason)> {
        let mut due = BTreeMap::new();
        for commit in commits {
            let (change, ids) = (&*commit.change, commit.first_row..commit.next_row());
            let refuse = |reason| Err((commit, reason));
            if !change.overrules {
                let is_met = |file| change.conditions().may_match(&self.bounds_of_keys(file));
                let is_unbounded = !due.is_empty() && own.added.iter().any(is_met);
                if let Some(reason) = self.conflict(effects, change) {
                    return refuse(reason);
                } else if is_unbounded || own.escapes(change) {
                    return refuse(Reason::ReadChanged);
                }
            }
            let rows =
                BTreeMap::from_iter(new.upserted.range(ids.clone()).map(|(id, key)| (*key, *id)));
            let keys = change.by_key.as_ref().and_then(|it| it.keys.get());
            for (index, key) in keys.iter().flat_map(|it| it.as_slice()).copied().enumerate() {
                if change.overrules {
                    due.remove(&key);
                    self.give_up(effects, key);
                } else if self.claims.contains(&KeySet::claim(key)) {
                    let omitted = change.omitted.as_ref().filter(|_| self.amends);
                    let Some(kept) = omitted.and_then(|it| it.of(index)) else {
                        return refuse(Reason::SameKey);
                    };
                    let place = effects.only_row_of(key).filter(|_| !self.doubled.contains(&key));
                    match (rows.get(&key), place) {
                        (Some(row), Some(place)) => {
                            let first = Amendment { place, steps: Vec::new() };
                            due.entry(key).or_insert(first).steps.push((*row, kept));
                        }
                        (Some(_), None) => return refuse(Reason::SameKey),
                        (None, _) => {
                            due.remove(&key);
                            self.give_up(effects, key);
                        }
                    }
                }
            }
            for key in new.appended.range(ids).map(|(_, key)| *key) {
                if self.unique.contains(&key) {
                    return refuse(Reason::SameKey);
                }
                self.doubled.insert(key);
            }
        }
        due.keys().for_each(|key| _ = effects.undo_key(*key));
        Ok(due.into_values().collect())
    }

    fn give_up(&mut self, effects: &mut Effects, key: u128) {
        self.dropped += u64::from(effects.undo_key(key));
        self.claims.remove(&KeySet::claim(key));
        self.unique.remove(&key);
    }

    /// Whether both have changed a row or a key, apart from the keys of a change by key.
    fn conflict(&self, effects: &Effects, theirs: &Change) -> Option<Reason> {
        if let Some(made) = &self.made {
            return conflict::check(Some(made), None, theirs).unwrap_or(Some(Reason::SameKey));
        }
        let kills_ours = |ids: &IdSet| !ids.is_disjoint(&effects.killed);
        let claims_ours = |keys: &KeySet| keys.as_slice().iter().any(|it| self.claims.contains(it));
        if theirs.kill.iter().any(|it| it.get().is_none_or(kills_ours)) {
            return Some(Reason::SameRow);
        }
        theirs.keys.iter().any(|it| it.get().is_none_or(claims_ours)).then_some(Reason::SameKey)
    }
}
