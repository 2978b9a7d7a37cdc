//! Whether a write may follow a commit that it did not see. `spec/conflicts.md` has the table.

pub mod ahead;

use serde::{Deserialize, Serialize};

use self::ahead::Outline;
use crate::{
    Attached, Basis, Bounds, Change, Filter, Guard, IdSet, KeyHashes, KeySet, Operation, Table,
    Version,
};

/// Why two commits cannot both succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Reason {
    #[error("both deleted or updated the same row")]
    SameRow,
    #[error("both wrote or named the same key")]
    SameKey,
    #[error("both removed the same file")]
    SameFile,
    #[error("one replaced a range of rows in which the other made changes")]
    Replaced,
    #[error("rows were added to or removed from what was read")]
    ReadChanged,
    #[error("the table's definition changed")]
    Definition,
    #[error("a newer instance of this writer has taken over")]
    Epoch,
    #[error(
        "this writer or subscriber has saved a later batch or other offsets, and never saved this one"
    )]
    Sequence,
    /// Only the rows themselves can tell, so a writer reads them and asks again. No user is told this.
    #[error("rows were added that may have one of its keys")]
    NewRows,
}

impl Reason {
    /// Whether the two disagree on rows, so that going by newer ones may answer it.
    pub fn is_over_rows(self) -> bool {
        use Reason::{NewRows, ReadChanged, Replaced, SameKey, SameRow};
        matches!(self, SameRow | SameKey | Replaced | ReadChanged | NewRows)
    }

    /// Whether the write is refused for who sent it, so that redoing it cannot help.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Epoch | Self::Sequence)
    }
}

/// The check needs a set that has not been fetched from its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unfetched;

/// The last commit of `table` that could conflict with such a write. Later ones need no check.
pub(crate) fn last_suspect(change: Option<&Change>, basis: &Basis, table: &Table) -> Version {
    match change {
        _ if basis.read.is_some() => table.mark.version,
        Some(change) if new_rows_minded(change).is_some() => table.mark.version,
        Some(change) if change.minds_conditions => table.mark.version,
        // The state alone tells what a resolve conflicts with.
        Some(change) if is_resolve(change) => 0,
        Some(change) if minds_compaction(change) => table.last_rewrite,
        Some(change) if !change.is_blind() => table.last_row_change,
        _ => 0,
    }
}

/// Checks a write, which may change nothing, against a change that came first.
pub fn check(
    mine: Option<&Change>,
    read: Option<&Filter>,
    theirs: &Change,
) -> Result<Option<Reason>, Unfetched> {
    let changes = if mine.is_some_and(|mine| mine.is_row_by_row) { adds_to } else { touches };
    let escapes = |mine: &Change| {
        // An overwrite does not claim the keys that it writes.
        let names_keys = theirs.operation != Operation::Append && claims(theirs).is_some();
        mine.minds_conditions
            && (mine.replaces.is_some() && names_keys
                || Outline { added: &mine.add, taken: &mine.taken }.escapes(theirs))
    };
    if read.is_some_and(|read| changes(theirs, read)) || mine.is_some_and(escapes) {
        return Ok(Some(Reason::ReadChanged));
    }
    let Some(mine) = mine.filter(|mine| !mine.is_blind()) else { return Ok(None) };
    if theirs.kept.as_ref().zip(mine.copied.as_ref()).is_some_and(|(kept, it)| kept.covers(it)) {
        return Ok(None);
    }
    match (check_changes(mine, theirs)?, &mine.guard) {
        (None, Some(guard)) => check_guard(mine, guard, theirs),
        (reason, _) => Ok(reason),
    }
}

fn check_changes(mine: &Change, theirs: &Change) -> Result<Option<Reason>, Unfetched> {
    if theirs.is_blind() {
        return Ok(None);
    }
    if mine.inserts.is_some() || theirs.inserts.is_some() {
        let shares_a_key = may_bring_unclaimed(mine, theirs)
            || may_bring_unclaimed(theirs, mine)
            || overlap(claims(mine), claims(theirs), KeySet::is_disjoint)?;
        return Ok(shares_a_key.then_some(Reason::SameKey));
    }
    let is_replaced = match &mine.replaces {
        // Which old rows a change by key took, its keys tell better than its bounds.
        Some(range) if theirs.by_key.is_some() && !is_restore(mine) => {
            theirs.add.iter().any(|file| range.may_match(&file.bounds))
        }
        _ => replaces(mine, theirs) || replaces(theirs, mine),
    };
    Ok(if is_replaced {
        Some(Reason::Replaced)
    } else if is_resolve(mine) || is_resolve(theirs) {
        // Whoever else kills a superseded row conflicts with the change that superseded it.
        (is_resolve(mine) && is_resolve(theirs)).then_some(Reason::SameRow)
    } else if !mine.remove.is_disjoint(&theirs.remove) {
        Some(Reason::SameFile)
    } else if overlap(kills(mine), kills(theirs), IdSet::is_disjoint)? {
        Some(Reason::SameRow)
    } else if may_take_unclaimed(mine, theirs)
        || may_take_unclaimed(theirs, mine)
        || overlap(claims(mine), claims(theirs), KeySet::is_disjoint)?
    {
        Some(Reason::SameKey)
    } else {
        None
    })
}

/// Whether `theirs` may have changed one of the guarded keys without claiming it.
fn check_guard(mine: &Change, guard: &Guard, theirs: &Change) -> Result<Option<Reason>, Unfetched> {
    if theirs.operation.keeps_rows() {
        return Ok(None);
    }
    Ok(if theirs.replaces.as_ref().is_some_and(|range| range.may_overlap(&guard.keys)) {
        Some(Reason::Replaced)
    } else if takes_unclaimed(theirs) && guard.keys.may_overlap(&Filter::within(&theirs.taken)) {
        Some(Reason::SameKey)
    } else if guard.doubts(theirs).next().is_none() {
        None
    } else if let Some(appended) = &theirs.appended {
        overlap(claims(mine), Some(Ok(appended)), KeySet::is_disjoint)?.then_some(Reason::SameKey)
    } else {
        check_files_read(mine, guard, theirs)?
    })
}

fn check_files_read(
    mine: &Change,
    guard: &Guard,
    theirs: &Change,
) -> Result<Option<Reason>, Unfetched> {
    for file in guard.doubts(theirs) {
        let Some(keys) = guard.keys_in(file) else { return Ok(Some(Reason::NewRows)) };
        if overlap(claims(mine), Some(Ok(keys)), KeySet::is_disjoint)? {
            return Ok(Some(Reason::SameKey));
        }
    }
    Ok(None)
}

/// The new rows that can refuse a change, even if a blind one adds them.
pub(crate) fn new_rows_minded(change: &Change) -> Option<&Filter> {
    change.guard.as_ref().filter(|guard| guard.minds_new_rows).map(|guard| &guard.keys)
}

/// All that [`check`] needs of a change that came first. None if only a read or a guard can conflict
/// with it, and only through [`rows_touched`].
pub(crate) fn footprint(change: &Change) -> Option<Change> {
    if change.is_blind() && !is_restore(change) {
        return None;
    }
    let mut footprint = Change {
        definition: None,
        token: None,
        by: None,
        note: None,
        offsets: None,
        restoring: None,
        imported: None,
        idempotency_key: None,
        guard: None,
        omitted: None,
        searched: None,
        spent: Vec::new(),
        ..change.clone()
    };
    footprint.revive.truncate(1);
    if change.operation == Operation::Compact {
        footprint.add.clear();
    }
    if is_resolve(change) {
        (footprint.kill, footprint.superseded_at) = (None, None);
    }
    if !change.remove.is_empty() {
        footprint.retire = None;
    }
    Some(footprint)
}

/// Whether it can conflict with a change that only moves rows.
pub(crate) fn minds_compaction(change: &Change) -> bool {
    !change.remove.is_empty() || is_restore(change)
}

/// Together these cover the rows that it adds or takes away.
pub(crate) fn rows_touched(change: &Change) -> impl Iterator<Item = &Bounds> {
    change.add.iter().map(|file| &file.bounds).chain(&change.taken)
}

fn is_restore(change: &Change) -> bool {
    matches!(change.operation, Operation::Restore(_))
}

fn is_resolve(change: &Change) -> bool {
    change.operation == Operation::Resolve
}

/// Whether `change` may add or take away a row that meets `filter`.
pub fn touches(change: &Change, filter: &Filter) -> bool {
    let mut rows = rows_touched(change);
    is_restore(change)
        || !change.operation.keeps_rows() && rows.any(|bounds| filter.may_match(bounds))
}

/// Whether `change` may add a row that meets `filter`.
fn adds_to(change: &Change, filter: &Filter) -> bool {
    let mut files = change.add.iter();
    is_restore(change)
        || !change.operation.keeps_rows() && files.any(|file| filter.may_match(&file.bounds))
}

fn replaces(replacer: &Change, other: &Change) -> bool {
    // A restore sets which rows are dead, so even a compaction's view of them is out of date.
    is_restore(replacer)
        || replacer.replaces.as_ref().is_some_and(|range| {
            touches(other, range) || other.replaces.as_ref().is_some_and(|o| o.may_overlap(range))
        })
}

/// Whether `taker` may take away a row that `other` names by key, without claiming that key.
fn may_take_unclaimed(taker: &Change, other: &Change) -> bool {
    other.by_key.is_some()
        && takes_unclaimed(taker)
        && Filter::within(&taker.taken).may_overlap(&Filter::within(&other.taken))
}

pub(crate) fn takes_unclaimed(change: &Change) -> bool {
    let takes_rows = change.changes_rows() && (change.kill.is_some() || !change.remove.is_empty());
    takes_rows && !change.claims_taken
}

/// Whether `writer` may bring in a row with a key that `other` inserts, without claiming that key.
fn may_bring_unclaimed(writer: &Change, other: &Change) -> bool {
    other.inserts.as_ref().is_some_and(|keys| {
        let is_within = writer.add.iter().any(|file| keys.may_match(&file.bounds));
        is_restore(writer) || writer.replaces.is_some() && is_within
    })
}

/// A set that a change may lack, and that may not have been fetched.
type Set<'a, T> = Option<Result<&'a T, Unfetched>>;

fn kills(change: &Change) -> Set<'_, IdSet> {
    change.kill.as_ref().map(fetched)
}

fn claims(change: &Change) -> Set<'_, KeySet> {
    match &change.by_key {
        Some(by_key) => Some(fetched(&by_key.keys).map(KeyHashes::claims)),
        None => change.keys.as_ref().map(fetched),
    }
}

fn fetched<T>(set: &Attached<T>) -> Result<&T, Unfetched> {
    set.get().ok_or(Unfetched)
}

fn overlap<T>(
    a: Set<'_, T>,
    b: Set<'_, T>,
    is_disjoint: impl Fn(&T, &T) -> bool,
) -> Result<bool, Unfetched> {
    let (Some(a), Some(b)) = (a, b) else { return Ok(false) };
    Ok(!is_disjoint(a?, b?))
}
