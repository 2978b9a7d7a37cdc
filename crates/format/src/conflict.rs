//! Whether a write may follow a commit that it did not see. `docs/conflicts.md` has the table.

use serde::{Deserialize, Serialize};

use crate::{Attached, Basis, Bounds, Change, Filter, IdSet, KeySet, Operation, Table, Version};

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
    #[error("this writer has saved a later batch, and never saved this one")]
    Sequence,
}

/// The check needs a set that has not been fetched from its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unfetched;

/// The last commit of `table` that could conflict with such a write. Later ones need no check.
pub(crate) fn last_suspect(change: Option<&Change>, basis: &Basis, table: &Table) -> Version {
    match change {
        _ if basis.read.is_some() => table.mark.version,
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
    if read.is_some_and(|read| touches(theirs, read)) {
        return Ok(Some(Reason::ReadChanged));
    }
    let Some(mine) = mine.filter(|mine| !mine.is_blind() && !theirs.is_blind()) else {
        return Ok(None);
    };
    Ok(if replaces(mine, theirs) || replaces(theirs, mine) {
        Some(Reason::Replaced)
    } else if !mine.remove.is_disjoint(&theirs.remove) {
        Some(Reason::SameFile)
    } else if overlap(&mine.kill, &theirs.kill, IdSet::is_disjoint)? {
        Some(Reason::SameRow)
    } else if overlap(&mine.keys, &theirs.keys, KeySet::is_disjoint)? {
        Some(Reason::SameKey)
    } else {
        None
    })
}

/// All that [`check`] needs of a change that came first. None if only a read can conflict with it,
/// and only through [`rows_touched`].
pub(crate) fn footprint(change: &Change) -> Option<Change> {
    if change.is_blind() && !is_restore(change) {
        return None;
    }
    let mut footprint = Change {
        definition: None,
        token: None,
        imported: None,
        idempotency_key: None,
        ..change.clone()
    };
    footprint.revive.truncate(1);
    if change.operation == Operation::Compact {
        footprint.add.clear();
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

/// Whether `change` may add or take away a row that meets `filter`.
fn touches(change: &Change, filter: &Filter) -> bool {
    let mut rows = rows_touched(change);
    is_restore(change)
        || change.operation != Operation::Compact && rows.any(|bounds| filter.may_match(bounds))
}

fn replaces(replacer: &Change, other: &Change) -> bool {
    // A restore sets which rows are dead, so even a compaction's view of them is out of date.
    is_restore(replacer)
        || replacer.replaces.as_ref().is_some_and(|range| {
            touches(other, range) || other.replaces.as_ref().is_some_and(|o| o.may_overlap(range))
        })
}

fn overlap<T>(
    a: &Option<Attached<T>>,
    b: &Option<Attached<T>>,
    is_disjoint: impl Fn(&T, &T) -> bool,
) -> Result<bool, Unfetched> {
    let (Some(a), Some(b)) = (a, b) else { return Ok(false) };
    Ok(!is_disjoint(a.get().ok_or(Unfetched)?, b.get().ok_or(Unfetched)?))
}
