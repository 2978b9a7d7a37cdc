//! What a statement must undo and redo, if other commits have changed its table since it read it (R18).
//!
//! What the statement does to a row depends on that row alone, and whether it inserts a key depends
//! on the rows of that key alone. So a *pass* undoes its work on the rows that have gone and on the keys
//! that have changed, and runs it on the rows that have come. `spec/conflicts.md` has the rules for users.

use std::collections::{BTreeMap, BTreeSet};

use crate::conflict::{takes_unclaimed, touches};
use crate::{Change, Commit, Field, Filter, IdSet, KeySet, LiveFile, Operation, RowId};

/// Why a write that met a conflict was refused, where others are redone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum NotRedone {
    #[error("it reads other rows of the table that it changes")]
    ReadsTarget,
    #[error("it changes the key of a row, which no other row may have")]
    SetsKey,
    #[error("it inserts rows, and does not join on the table's whole key")]
    InsertsWithoutKey,
    #[error("one of its subqueries might give other rows a second time")]
    Varies,
    #[error("its source, or a list of the rows that it changes, does not fit in memory")]
    TooLarge,
    #[error(
        "others changed both its source and its table: read the source with VERSION AS OF, or try again"
    )]
    SourceChanged,
    #[error("restores, overwrites or changes of columns kept making it start again")]
    Rewritten,
    #[error("the table's other writers did not wait for its last pass")]
    Overtaken,
}

/// What a statement's result depends on.
#[derive(Clone, Copy, Debug)]
pub struct Reach<'a> {
    /// The columns that it went by.
    pub fields: &'a [Field],
    /// Every row that it depends on meets this.
    pub filter: &'a Filter,
    /// If every such row also has one of some keys, their hashes, ascending.
    pub only: Option<&'a [u128]>,
    /// The keys that it may insert, likewise.
    pub inserts: &'a [u128],
}

impl Reach<'_> {
    /// Whether a change may affect the statement. If not, a pass needs none of its sets.
    pub fn minds(&self, change: &Change) -> bool {
        touches(change, self.filter)
            || change.definition.as_ref().is_some_and(|next| next.fields != self.fields)
    }

    fn may_depend_on(&self, key: u128) -> bool {
        self.only.is_none_or(|keys| keys.binary_search(&key).is_ok())
    }

    /// Whether it may insert this key.
    pub fn may_insert(&self, key: u128) -> bool {
        self.inserts.binary_search(&key).is_ok()
    }
}

/// What some commits have done to the rows within a statement's reach.
#[derive(Debug, Default)]
pub struct Missed {
    /// The files of the rows that they added.
    pub files: Vec<LiveFile>,
    /// The rows that they took away by id.
    killed: IdSet,
    /// The keys that they changed by key, each with the id below which its rows are gone.
    replaced: BTreeMap<u128, RowId>,
    /// Covers the keys of the killed rows, if the statement inserts.
    claimed: BTreeSet<u64>,
}

impl Missed {
    /// Sums up commits that the statement [minds](Reach::minds), oldest first and with their sets
    /// fetched. Fails with the first that no pass can make up for.
    pub fn of<'a>(commits: &'a [Commit], reach: Reach<'_>) -> Result<Self, &'a Commit> {
        let mut missed = Self::default();
        for commit in commits {
            missed.add(commit, reach).ok_or(commit)?;
        }
        Ok(missed)
    }

    /// None if the commit does not tell which rows it took, or gives them other columns.
    fn add(&mut self, commit: &Commit, reach: Reach<'_>) -> Option<()> {
        let change = &commit.change;
        let has_other_columns =
            change.definition.as_ref().is_some_and(|it| it.fields != reach.fields);
        let hides_keys = !reach.inserts.is_empty() && takes_unclaimed(change);
        let hides_rows =
            matches!(change.operation, Operation::Restore(_)) || !change.remove.is_empty();
        if has_other_columns || hides_keys || hides_rows {
            return None;
        }
        if let Some(kill) = &change.kill {
            self.killed |= kill.get()?;
            for claims in change.keys.iter().filter(|_| !reach.inserts.is_empty()) {
                self.claimed.extend(claims.get()?.as_slice());
            }
        }
        let mut amends_others = false;
        if let Some(by_key) = &change.by_key {
            let keys =
                by_key.keys.get()?.as_slice().iter().filter(|key| reach.may_depend_on(**key));
            let keys = Vec::from_iter(keys.map(|key| (*key, commit.first_row)));
            amends_others = keys.is_empty();
            self.replaced.extend(keys);
        }
        self.files.extend(commit.added_if(|file| {
            reach.filter.may_match(&file.bounds) && !(file.amends && amends_others)
        }));
        Some(())
    }

    /// Whether a row has been taken away. It has a key unless its table has none.
    pub fn took(&self, id: RowId, key: Option<u128>) -> bool {
        let below = key.and_then(|key| self.replaced.get(&key));
        self.killed.contains(id) || below.is_some_and(|below| id < *below)
    }

    /// Of the keys that the statement may insert, those whose rows have changed, ascending.
    /// `added` are the keys of the new rows.
    pub fn changed_keys(&self, added: impl Iterator<Item = u128>, reach: Reach<'_>) -> Vec<u128> {
        let named = self.replaced.keys().copied().chain(added).filter(|key| reach.may_insert(*key));
        let all = if self.claimed.is_empty() { &[] } else { reach.inserts };
        let claimed = all.iter().copied().filter(|key| self.claimed.contains(&KeySet::claim(*key)));
        Vec::from_iter(BTreeSet::from_iter(named.chain(claimed)))
    }

    /// Whether a key may still have a row from before these commits.
    pub fn may_have_older_rows(&self, key: u128) -> bool {
        !self.replaced.contains_key(&key)
    }
}

/// Why a statement wrote a row.
#[derive(Clone, Copy, Debug)]
pub enum Cause {
    /// In place of the row with this id.
    Row(RowId),
    /// Because it found no row with this key.
    Key(u128),
}

/// What a statement has done, arranged so that any of it can be undone.
#[derive(Clone, Debug, Default)]
pub struct Effects {
    /// The rows that it takes away.
    pub killed: IdSet,
    /// The rows that it has written and undone, each by how many it had written before.
    pub dropped: IdSet,
    /// The keys of the killed rows, and of some that are killed no longer.
    keys: BTreeSet<(u128, RowId)>,
    /// For a killed row, the one that is written in its place.
    successors: BTreeMap<RowId, u64>,
    inserts: BTreeSet<(u128, u64)>,
    written: u64,
}

impl Effects {
    /// Notes more rows that it takes away, their keys, and the cause of each row in its next files.
    pub fn extend(&mut self, killed: &IdSet, keys: Vec<(u128, RowId)>, written: &[Cause]) {
        let causes = || written.iter().copied().zip(self.written..);
        let successors = causes().filter_map(|(cause, place)| match cause {
            Cause::Row(id) => Some((id, place)),
            Cause::Key(_) => None,
        });
        let inserts = causes().filter_map(|(cause, place)| match cause {
            Cause::Row(_) => None,
            Cause::Key(key) => Some((key, place)),
        });
        // The first pass may bring millions, which are far quicker to collect than to insert.
        if self.written == 0 && self.keys.is_empty() {
            (self.successors, self.inserts) = (successors.collect(), inserts.collect());
            self.keys = keys.into_iter().collect();
        } else {
            self.successors.extend(successors);
            self.inserts.extend(inserts);
            self.keys.extend(keys);
        }
        self.killed |= killed;
        self.written += written.len() as u64;
    }

    /// Undoes its work on the rows that others took away, and on the `changed` keys that it may insert.
    pub fn undo(&mut self, missed: &Missed, changed: &[u128]) {
        for id in &missed.killed & &self.killed {
            self.undo_row(id);
        }
        for key in missed.replaced.keys().chain(changed) {
            self.undo_key(*key);
        }
    }

    /// The place of the row that it writes for a key, if that stands for all that it does to the key.
    pub(crate) fn only_row_of(&self, key: u128) -> Option<u64> {
        let all = (key, 0)..=(key, u64::MAX);
        let inserts = Vec::from_iter(self.inserts.range(all.clone()).map(|(_, place)| *place));
        let taken = self.keys.range(all).map(|(_, id)| *id).filter(|id| self.killed.contains(*id));
        match (&inserts[..], &Vec::from_iter(taken)[..]) {
            ([place], _) => Some(*place),
            ([], [id]) => self.successors.get(id).copied(),
            _ => None,
        }
    }

    /// Undoes all that it did to a key. Says whether that was anything.
    pub(crate) fn undo_key(&mut self, key: u128) -> bool {
        let (all, before) = ((key, 0)..=(key, u64::MAX), self.dropped.len());
        let rows = Vec::from_iter(self.keys.extract_if(all.clone(), |_| true));
        let spared = rows.into_iter().filter(|(_, id)| self.undo_row(*id)).count();
        self.dropped.extend(self.inserts.extract_if(all, |_| true).map(|(_, place)| place));
        spared > 0 || self.dropped.len() > before
    }

    fn undo_row(&mut self, id: RowId) -> bool {
        self.dropped.extend(self.successors.remove(&id));
        self.killed.remove(id)
    }

    /// The keys that it inserts.
    pub fn inserted(&self) -> impl ExactSizeIterator<Item = u128> {
        self.inserts.iter().map(|(key, _)| *key)
    }

    /// The keys whose rows it takes away or inserts.
    pub fn claims(&self) -> impl Iterator<Item = u64> {
        let taken = self.keys.iter().filter(|(_, id)| self.killed.contains(*id));
        taken.map(|(key, _)| *key).chain(self.inserted()).map(KeySet::claim)
    }
}
