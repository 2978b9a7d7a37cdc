//! The tables of a yielding transaction in which it takes nothing back by itself.
//!
//! A transaction that it has yielded to elsewhere must follow it here too, or the tables would be what
//! neither order gives.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{Change, Commit, DataFile, Filter, IdSet, conflict};

use crate::draft::Draft;
use crate::view::Overlay;
use crate::{Error, Operation, Reason, Result, Target};

/// A transaction to which a draft has yielded, as the table with this name has it.
pub(super) struct Rival {
    pub table: String,
    pub commit: Commit,
}

/// An append or an overwrite claims no key of its new rows, so no rule of conflicts tells whether a
/// change touches them. Nor does the log have a change's condition, which may have matched no row.
fn may_touch_unclaimed(change: &Change, other: &Change) -> bool {
    let may_touch = |file: &DataFile| match change.by_key {
        Some(_) => Filter::within(&change.taken).may_match(&file.bounds),
        None => change.needs_basis() || change.operation != Operation::Append,
    };
    other.add.iter().filter(|file| !file.amends || other.replaces.is_some()).any(may_touch)
}

impl Draft {
    /// Yields the keys that these have changed here. Fails if one did so in a way that nothing yields to.
    pub(super) async fn come_before(&mut self, rivals: &[Rival]) -> Result<()> {
        let (lake, id) = (self.table.lake.clone(), self.table.id);
        let rivals =
            rivals.iter().filter(|it| self.has_written() && it.commit.tables.contains(&id));
        let mut rivals = BTreeMap::from_iter(rivals.map(|it| (it.commit.request, it)));
        let Some(first) = rivals.values().map(|it| it.commit.mark.time).min() else {
            return Ok(());
        };
        let before = Target::AsOf(first - Duration::from_micros(1));
        let mut seen = lake.logs().view(id, before).await?.mark.version;
        loop {
            let backlog = lake.writer().backlog(id, seen, &|it| !it.operation.keeps_rows()).await?;
            for part in &backlog.commits {
                if let Some(Rival { table, commit }) = rivals.remove(&part.request)
                    && !self.yield_to(&part.change)?
                {
                    return Err(Error::conflict(table, commit.mark.version, Reason::SameKey));
                }
            }
            if rivals.is_empty() || backlog.version == seen {
                return Ok(());
            }
            seen = backlog.version;
        }
    }

    /// Says whether the table can now be as if the draft had come before this change.
    fn yield_to(&mut self, theirs: &Change) -> Result<bool> {
        let Some(own) = self.edit()?.change.map(Arc::unwrap_or_clone) else { return Ok(true) };
        let own = Change { copied: None, guard: None, ..own };
        // One that has read takes rows away by id, and so none that came later.
        if !self.has_read() && may_touch_unclaimed(&own, theirs) {
            return Ok(false);
        }
        let is_blind = !self.has_read() && self.since.is_none();
        let by_key = theirs.by_key.as_ref().filter(|_| is_blind && theirs.overrules);
        if let Some(keys) = by_key.and_then(|it| it.keys.get()) {
            self.yielded.extend(keys.as_slice());
            return Ok(true);
        }
        Ok(!may_touch_unclaimed(theirs, &own)
            && conflict::check(Some(&own), None, theirs) == Ok(None))
    }

    /// The same without the rows of the keys that it has yielded, and how many of those it had changed.
    pub(super) async fn less_yielded(&self) -> Result<(Self, u64)> {
        let mut draft = self.clone();
        if self.yielded.is_empty() {
            return Ok((draft, 0));
        }
        let (mut untouched, mut all, mut dead) = (self.yielded.clone(), IdSet::new(), IdSet::new());
        untouched
            .retain(|key| !self.by_key.iter().any(|it| it.hashes().binary_search(key).is_ok()));
        all.insert_range(Overlay::FIRST_ID..self.overlay.next_row());
        let note = |rows: Vec<(u128, u64)>| {
            for (key, id) in rows.into_iter().filter(|(key, _)| self.yielded.contains(key)) {
                untouched.remove(&key);
                dead.insert(id);
            }
        };
        self.peek().await?.keys_of_rows(all, &Filter::ALL, note).await?;
        Arc::make_mut(&mut draft.overlay).killed |= dead;
        draft.drop_own_dead_rows().await?;
        Ok((draft, (self.yielded.len() - untouched.len()) as u64))
    }
}
