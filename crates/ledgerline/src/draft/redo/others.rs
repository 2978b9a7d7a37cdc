//! The tables of a yielding transaction in which it takes nothing back by itself.
//!
//! A transaction that it has yielded to elsewhere, a *rival*, must follow it here too, or the tables
//! would be what neither order gives. So must whatever then changes a key that it has yielded here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline_format::{Change, Commit, DataFile, Filter, IdSet, KeySet, RequestId, conflict};

use crate::draft::Draft;
use crate::view::Overlay;
use crate::{Error, Operation, Reason, Result, TableId, Target, Time, Version};

/// A write that the transaction has to come before, as the table with this name has it.
#[derive(Clone)]
pub(super) struct Rival {
    pub table: String,
    pub commit: Commit,
}

pub(super) type Rivals = BTreeMap<RequestId, Rival>;

impl Rival {
    /// The error for a transaction that cannot come before it.
    pub fn conflict(&self) -> Error {
        Error::conflict(&self.table, self.commit.mark.version, Reason::SameKey)
    }
}

/// Whether it may have had a condition, which the log lacks and which any new row may meet.
pub(super) fn may_have_condition(change: &Change) -> bool {
    change.by_key.is_none()
        && matches!(change.operation, Operation::Delete | Operation::Update | Operation::Merge)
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

/// What has been saved in one of these tables since the first rival.
#[derive(Default)]
pub(super) struct Followed {
    /// The time of that rival. None until there is one.
    from: Option<Time>,
    commits: Vec<Commit>,
    /// The version that those go up to.
    fetched: Version,
    /// Every rival up to this version has been found.
    pub searched: Version,
    /// The draft's change before it yielded anything.
    first: Change,
    /// The keys that it can yield.
    keys: BTreeSet<u128>,
}

/// Has drafts yield the keys that rivals have changed in their tables, and gives all the rivals that
/// these lead to. Fails if one changed a key in a way that nothing yields to.
pub(super) async fn come_before(
    drafts: &mut [Draft],
    followed: &mut [Followed],
    mut rivals: Rivals,
) -> Result<Rivals> {
    let mut tables =
        Vec::from_iter(drafts.iter_mut().zip(followed).filter(|it| it.0.has_written()));
    let is_ours = |id: &TableId| tables.iter().any(|(draft, _)| draft.table.id == *id);
    let here = rivals.values().filter(|it| it.commit.tables.iter().any(is_ours));
    let Some(from) = here.map(|it| it.commit.mark.time).min() else { return Ok(rivals) };
    fetch_all(&mut tables, from).await?;
    tables.iter_mut().for_each(|(_, it)| it.searched = it.fetched);
    if tables.len() > 1 {
        // This has the other parts of every transaction that the first read showed.
        fetch_all(&mut tables, from).await?;
    }
    let (mut drafts, followed): (Vec<_>, Vec<_>) = tables.into_iter().unzip();
    let mut claims = vec![BTreeSet::new(); drafts.len()];
    let parts = followed.iter().enumerate();
    let parts = parts.map(|(index, it)| it.commits.iter().map(move |part| (index, part)));
    // A transaction has one time in all its tables (R8).
    for (_, parts) in
        &parts.kmerge_by(|a, b| a.1.mark.time < b.1.mark.time).chunk_by(|it| it.1.mark.time)
    {
        let parts = Vec::from_iter(parts);
        for &(index, part) in &parts {
            if followed[index].changes_any(part, &claims[index]) {
                let table = drafts[index].table.name().to_owned();
                rivals.entry(part.request).or_insert(Rival { table, commit: part.clone() });
            }
        }
        for (index, part) in parts {
            let Some(rival) = rivals.get(&part.request) else { continue };
            let keys = followed[index].to_yield(drafts[index], &part.change, &claims[index]);
            let keys = keys.ok_or_else(|| rival.conflict())?;
            claims[index].extend(keys.iter().copied().map(KeySet::claim));
            drafts[index].yielded.extend(keys);
        }
    }
    Ok(rivals)
}

async fn fetch_all(tables: &mut [(&mut Draft, &mut Followed)], from: Time) -> Result<()> {
    let mut fetches = Vec::new();
    for (draft, followed) in tables {
        fetches.push(followed.fetch(draft, from));
    }
    try_join_all(fetches).await.map(drop)
}

impl Followed {
    async fn fetch(&mut self, draft: &Draft, from: Time) -> Result<()> {
        let (lake, id) = (&draft.table.lake, draft.table.id);
        if self.from.is_none() {
            let first = draft.edit()?.change.map(Arc::unwrap_or_clone).unwrap_or_default();
            self.first = Change { copied: None, guard: None, ..first };
            self.keys = draft.keys_to_yield().await?;
        }
        if self.from.is_none_or(|known| from < known) {
            let before = Target::AsOf(from - Duration::from_micros(1));
            self.fetched = lake.logs().view(id, before).await?.mark.version;
            (self.from, self.commits) = (Some(from), Vec::new());
        }
        loop {
            let wanted = |it: &Change| !it.operation.keeps_rows();
            let mut backlog = lake.writer().backlog(id, self.fetched, &wanted).await?;
            self.commits.append(&mut backlog.commits);
            self.fetched = backlog.version;
            if backlog.is_whole {
                return Ok(());
            }
        }
    }

    /// Whether a commit is found to follow the draft, by changing one of the keys that it has yielded.
    fn changes_any(&self, Commit { mark, change, .. }: &Commit, yielded: &BTreeSet<u64>) -> bool {
        if yielded.is_empty() || mark.version > self.searched {
            return false;
        }
        let has_any = |keys: &KeySet| keys.as_slice().iter().any(|it| yielded.contains(it));
        let changes_one = match change.by_key.as_ref().and_then(|it| it.keys.get()) {
            Some(keys) => has_any(keys.claims()),
            None if change.claims_taken && change.replaces.is_none() => {
                change.keys.as_ref().and_then(|it| it.get()).is_some_and(has_any)
            }
            None if change.replaces.is_some() && may_touch_unclaimed(change, &self.first) => true,
            None => conflict::check(Some(&self.first), None, change) != Ok(None),
        };
        let may_add_one = || may_touch_unclaimed(&self.first, change);
        changes_one || change.appended.as_ref().map_or_else(may_add_one, has_any)
    }

    /// The keys that the draft must yield to come before this change. None if that would not do.
    fn to_yield(
        &self,
        draft: &Draft,
        theirs: &Change,
        yielded: &BTreeSet<u64>,
    ) -> Option<Vec<u128>> {
        let own = &self.first;
        // One that has read takes rows away by id, and so none that came later.
        if !draft.has_read() && may_touch_unclaimed(own, theirs)
            || may_have_condition(theirs) && !own.add.is_empty()
        {
            return None;
        }
        let by_key = theirs.by_key.as_ref().filter(|_| draft.is_blind());
        if let Some(keys) = by_key.and_then(|it| it.keys.get()) {
            let keys =
                Vec::from_iter(keys.as_slice().iter().copied().filter(|it| self.keys.contains(it)));
            if theirs.overrules || keys.iter().all(|it| yielded.contains(&KeySet::claim(*it))) {
                return Some(keys);
            }
        }
        let is_apart = !may_touch_unclaimed(theirs, own)
            && conflict::check(Some(own), None, theirs) == Ok(None);
        is_apart.then(Vec::new)
    }
}

impl Draft {
    fn is_blind(&self) -> bool {
        !self.has_read() && self.since.is_none()
    }

    /// The keys that it writes, if it can yield them without having read its table.
    async fn keys_to_yield(&self) -> Result<BTreeSet<u128>> {
        let mut keys = BTreeSet::new();
        if self.is_blind() {
            keys.extend(self.by_key.iter().flat_map(|it| it.hashes()));
            self.own_keys(|rows| keys.extend(rows.into_iter().map(|(key, _)| key))).await?;
        }
        Ok(keys)
    }

    /// Gives `note` the key and id of each of its own rows, if its table has a key.
    async fn own_keys(&self, note: impl FnMut(Vec<(u128, u64)>)) -> Result<()> {
        let (view, mut all) = (self.peek().await?, IdSet::new());
        if view.definition().key.is_empty() {
            return Ok(());
        }
        all.insert_range(Overlay::FIRST_ID..self.overlay.next_row());
        view.keys_of_rows(all, &Filter::ALL, note).await
    }

    /// The same without the rows of the keys that it has yielded, and how many those are.
    pub(super) async fn less_yielded(&self) -> Result<(Self, u64)> {
        let (mut draft, mut dead) = (self.clone(), IdSet::new());
        if self.yielded.is_empty() {
            return Ok((draft, 0));
        }
        let if_yielded = |(key, id)| self.yielded.contains(&key).then_some(id);
        self.own_keys(|rows| dead.extend(rows.into_iter().filter_map(if_yielded))).await?;
        Arc::make_mut(&mut draft.overlay).killed |= dead;
        draft.drop_own_dead_rows().await?;
        Ok((draft, self.yielded.len() as u64))
    }
}
