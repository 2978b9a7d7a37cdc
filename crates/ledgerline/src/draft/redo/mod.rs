//! Drafts that are brought up to date, where others are refused (R18).
//!
//! A [statement](alone) that stands alone is redone on the rows that have changed, as are slow [upserts].
//! One whose sources have changed too stays [ahead] of the commits that it missed, as does a
//! transaction that [yields](yielding). All take back parts of a draft, which this does.

mod ahead;
pub mod alone;
pub mod upserts;
pub mod yielding;

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use ledgerline_commit::{Backlog, Edit};
use ledgerline_data::memory::Allowance;
use ledgerline_data::{ROW_ID_COLUMN, Reader, key_hashes, row_ids};
use ledgerline_format::{Attached, Cause, Change, Effects, Filter, IdSet, KeySet, RowId};
use ledgerline_manifest::{attach_file, attach_more, detach_large_sets};

use super::Draft;
use super::commit::Counts;
use crate::view::Overlay;
use crate::{Error, NotRedone, Plan, Reason, Result, TableView, Target, Version, invalid};

/// More claims than this are uploaded once, ahead of the passes, and not with each try at a commit.
const MANY_CLAIMS: usize = 256 << 10;
/// A draft follows one row for every so many bytes that its process may have.
const MEMORY_PER_ROW: u64 = 1024;

/// The writes to one table, as passes bring them up to date.
pub(super) enum Redone {
    Statement(Box<alone::Redoing>),
    Upsert(Box<upserts::Upsert>),
    Yielding(Box<yielding::Giving>),
}

impl Redone {
    /// It has every file that was written.
    pub fn draft(&self) -> &Draft {
        match self {
            Self::Statement(it) => it.draft(),
            Self::Upsert(it) => &it.revised.draft,
            Self::Yielding(it) => &it.revised.draft,
        }
    }

    /// Upserts as they were before their passes.
    pub fn into_upserts(self) -> Option<Draft> {
        if let Self::Upsert(it) = self { Some(it.given) } else { None }
    }

    pub fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        match self {
            Self::Statement(it) => Box::pin(it.pass()),
            Self::Upsert(it) => Box::pin(it.pass()),
            Self::Yielding(it) => Box::pin(it.pass()),
        }
    }

    pub fn edit(&self, lock: Option<u64>) -> BoxFuture<'_, Result<Edit>> {
        match self {
            Self::Statement(it) => Box::pin(it.edit(lock)),
            Self::Upsert(it) => Box::pin(it.edit(lock)),
            Self::Yielding(it) => Box::pin(it.edit(lock)),
        }
    }

    pub fn counts(&self) -> Counts {
        let (revised, ahead) = match self {
            Self::Statement(it) => (it.revised.as_ref(), it.ahead.as_ref()),
            Self::Upsert(it) => (Some(&it.revised), None),
            Self::Yielding(it) => (Some(&it.revised), Some(&it.ahead)),
        };
        let made = self.draft().counts();
        revised.map_or(made, |Revised { effects, .. }| Counts {
            added: made.added - effects.dropped.len(),
            removed: effects.killed.len(),
            keys_dropped: ahead.map_or(0, |it| it.dropped),
        })
    }
}

/// What a draft notes as it is made, in case some of it must be taken back.
#[derive(Clone, Debug)]
pub(super) struct Trail {
    /// The keys of rows that it takes away. Those of a large write are left to be read again.
    pub taken: Vec<(u128, RowId)>,
    /// The keys that it claims whatever the rows are.
    pub named: Vec<u64>,
    /// The cause of each row in its files. None if they are too many, or not known.
    pub causes: Option<Vec<Cause>>,
}

impl Trail {
    pub fn new() -> Self {
        Self { taken: Vec::new(), named: Vec::new(), causes: Some(Vec::new()) }
    }

    /// How many rows it has memory for.
    pub fn most_rows() -> u64 {
        Allowance::now().limit() / MEMORY_PER_ROW
    }
}

/// A draft, and what has been taken back and added since it read its table.
struct Revised {
    /// It has every file that was written. Its killed rows and its claims are kept below.
    draft: Draft,
    /// The version that it first read, whose columns it goes by.
    base: TableView,
    effects: Effects,
    /// It has made up for every commit up to this one.
    seen: Version,
    /// The id of the next row after that version, once a pass has learnt it.
    next_row: Option<RowId>,
    /// It claims these, besides the keys of its effects or those that are `stored`.
    claims: Vec<u64>,
    stored: Option<Attached<KeySet>>,
}

impl Revised {
    /// `trail` must have the causes of all the draft's own rows, of which none may be dead.
    async fn begin(mut draft: Draft, trail: Trail) -> Result<Self> {
        let base = draft.base.clone().ok_or_else(|| invalid("nothing has been read"))?;
        let base = TableView::new(draft.table.clone(), base);
        let Trail { mut taken, named: mut claims, causes } = trail;
        let killed = std::mem::take(&mut Arc::make_mut(&mut draft.effect.overlay).killed);
        taken.retain(|(_, id)| killed.contains(*id));
        let is_keyed = !base.definition().key.is_empty();
        if is_keyed && (taken.len() as u64) < killed.len() {
            let unknown = &killed - IdSet::from_iter(taken.iter().map(|(_, id)| *id));
            let note = |keys: Vec<_>| taken.extend(keys);
            base.keys_of_rows(unknown, &Filter::within(&draft.effect.taken), note).await?;
        }
        let mut effects = Effects::default();
        effects.extend(&killed, taken, &causes.unwrap_or_default());
        (draft.conditions.claims, draft.conditions.claims_taken) = (Vec::new(), is_keyed);

        let mut stored = None;
        if is_keyed && claims.len().max(killed.len() as usize) > MANY_CLAIMS {
            let all = std::mem::take(&mut claims).into_iter().chain(effects.claims()).collect();
            stored =
                Some(attach_file(draft.table.lake.logs().objects(), draft.table.id, all).await?);
        }
        Ok(Self { draft, seen: base.version(), base, effects, next_row: None, claims, stored })
    }

    /// The `wanted` commits that it has not made up for.
    async fn backlog(&self, wanted: &(dyn Fn(&Change) -> bool + Sync)) -> Result<Backlog> {
        let table = &self.draft.table;
        match table.lake.writer().backlog(table.id, self.seen, wanted).await {
            Err(error) => Err(self.base.log_view().explain(error).await),
            backlog => backlog,
        }
    }

    fn stop(&self, version: Version, why: NotRedone) -> Error {
        Error::conflict(self.draft.table.name(), version, Reason::ReadChanged).not_redone(why)
    }

    fn has_made_up_for(&mut self, backlog: &Backlog) {
        (self.seen, self.next_row) = (backlog.version, backlog.next_row.or(self.next_row));
    }

    /// The draft as it stands, with its undone rows among its own dead, but for the stored claims.
    fn as_it_stands(&self) -> Draft {
        let mut draft = self.draft.clone();
        let overlay = Arc::make_mut(&mut draft.effect.overlay);
        overlay.killed = self.effects.killed.clone();
        let files = std::mem::take(&mut overlay.added);
        for live in files {
            let (first, mut undone) = (live.first_row - Overlay::FIRST_ID, IdSet::new());
            undone.insert_range(first..first + live.file.rows);
            undone &= &self.effects.dropped;
            if undone.len() == live.file.rows {
                draft.effect.spend(&live);
                continue;
            }
            let next = draft.effect.overlay.next_row();
            let killed = &mut Arc::make_mut(&mut draft.effect.overlay).killed;
            killed.extend(undone.iter().map(|place| next + place - first));
            draft.add_files([live.file].into_iter());
        }
        draft.conditions.claims.clone_from(&self.claims);
        if self.stored.is_none() {
            draft.conditions.claims.extend(self.effects.claims());
        }
        draft
    }

    fn stored_claims(&self) -> &[u64] {
        self.stored.as_ref().and_then(Attached::get).map_or(&[], KeySet::as_slice)
    }

    /// The draft as it stands, for a commit that is judged as any other draft's is.
    async fn into_draft(self) -> Result<Draft> {
        let (mut draft, table) = (self.as_it_stands(), self.base.table());
        draft.conditions.claims.extend(self.stored_claims());
        draft.base = Some(table.lake.logs().view(table.id, Target::Version(self.seen)).await?);
        Ok(draft)
    }

    /// Its edit of the table. `depend` says what it depends on beyond its rows and claims.
    ///
    /// Writing large files again without their undone rows would make every pass as long as the first.
    /// So it kills those rows by the ids that they will get, on condition that no row is added first.
    async fn edit(&self, lock: Option<u64>, depend: impl FnOnce(&mut Edit)) -> Result<Edit> {
        let mut draft = self.as_it_stands();
        let mut own = draft.effect.overlay.killed.clone();
        own.remove_range(..Overlay::FIRST_ID);
        let next_row = self.next_row.filter(|_| !own.is_empty());
        match next_row {
            Some(_) => Arc::make_mut(&mut draft.effect.overlay).killed -= &own,
            None => draft.drop_own_dead_rows().await?,
        }
        let mut edit = draft.edit()?;
        edit.basis.iter_mut().for_each(|basis| basis.version = self.seen);
        depend(&mut edit);
        if let Some(next_row) = next_row {
            edit.kill_own_rows(own.iter().map(|id| id - Overlay::FIRST_ID), next_row);
        }
        let Some(mut change) = edit.change.take().map(Arc::unwrap_or_clone) else {
            return Ok(edit);
        };
        (change.lock, change.claims_taken) = (lock, draft.conditions.claims_taken);
        edit.change = Some(Arc::new(self.with_sets_stored(change).await?));
        Ok(edit)
    }

    async fn with_sets_stored(&self, mut change: Change) -> Result<Change> {
        let (objects, table) = (self.draft.table.lake.logs().objects(), self.draft.table.id);
        let Some(stored) = &self.stored else {
            return detach_large_sets(objects, table, change).await;
        };
        let more = change.keys.take().and_then(|keys| keys.get().cloned()).unwrap_or_default();
        let (change, keys) = futures::try_join!(
            detach_large_sets(objects, table, change),
            attach_more(objects, table, stored, more)
        )?;
        Ok(Change { keys: Some(keys), ..change })
    }
}

impl TableView {
    /// Gives `note` the key and id of each of some rows, which lie in files that may meet `filter`.
    pub(super) async fn keys_of_rows(
        &self,
        ids: IdSet,
        filter: &Filter,
        mut note: impl FnMut(Vec<(u128, RowId)>),
    ) -> Result<()> {
        let (shape, mut files) = (self.shape(), self.files(filter).await?);
        files.retain(|live| ids.range_cardinality(live.row_range()) > 0);
        let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?.only(Arc::new(ids));
        let mut batches = self.read(reader, Plan { files, ..Plan::default() });
        while let Some(batch) = batches.try_next().await? {
            note(key_hashes(shape, &batch)?.into_iter().zip(row_ids(&batch)).collect());
        }
        Ok(())
    }
}
