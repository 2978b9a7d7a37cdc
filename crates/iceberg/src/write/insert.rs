//! An engine's append to a table with a key.
//!
//! Nothing tells it from an upsert that found none of its keys. So it claims them, and is refused
//! if a write that it missed has left a row with one. A native append claims no key, and may have
//! come after it.

use futures::TryStreamExt;
use ledgerline::{Error, Result, Table, TableView, Target, Version};
use ledgerline_data::{Reader, key_hashes};
use ledgerline_format::{Bounds, Change, DataFile, Filter, IdSet, KeySet};
use ledgerline_manifest::attach_keys;

use super::rewrite::{MOST_BOUNDS, end_of_rows};

pub struct Insert {
    table: Table,
    claims: KeySet,
    /// Every row with one of the keys meets this.
    pub within: Filter,
    rows: usize,
}

impl Insert {
    /// None if the rows have no keys.
    pub fn of(now: &TableView, append: &Change, claims: Vec<u64>) -> Option<Self> {
        let key = &now.definition().key;
        let of_key = |file: &DataFile| {
            Bounds(key.iter().filter_map(|column| file.bounds.get(*column).cloned()).collect())
        };
        (!claims.is_empty()).then(|| {
            let bounds = Vec::from_iter(append.add.iter().map(of_key));
            let within = Filter::within(&Bounds::at_most(MOST_BOUNDS, &bounds));
            let (table, rows) = (now.table().clone(), claims.len());
            Self { table, claims: claims.into_iter().collect(), within, rows }
        })
    }

    pub async fn claim(&self, append: Change) -> Result<Change> {
        let objects = self.table.lake().logs().objects();
        let keys = attach_keys(objects, self.table.id(), self.claims.clone()).await?;
        Ok(Change { keys, inserts: Some(self.within.clone()), ..append })
    }

    /// Whether it would put a key in a second row of this version.
    pub async fn doubles_a_key(&self, view: &TableView) -> Result<bool> {
        Ok(self.claims.len() < self.rows || self.is_taken_besides(IdSet::new(), view).await?)
    }

    /// The latest version, if it is after `seen` and no row with one of the keys has come since.
    ///
    /// An upsert that had read it would have sent just the same. The log refuses more than it must,
    /// as it cannot tell which keys a restore brought back, nor judge by a version that has expired.
    pub async fn later_basis(&self, seen: Version) -> Result<Option<Version>> {
        let view = self.table.view(Target::Latest).await?;
        let is_free = view.version() > seen && !self.is_taken_since(seen, &view).await?;
        Ok(is_free.then_some(view.version()))
    }

    /// Whether `view` has a row with one of the keys that came after `seen`. If that version has
    /// expired, any row may have.
    pub async fn is_taken_since(&self, seen: Version, view: &TableView) -> Result<bool> {
        let old = match self.old_rows(seen, view).await {
            Err(Error::Expired(_)) => IdSet::new(),
            old => old?,
        };
        self.is_taken_besides(old, view).await
    }

    /// Ids such that a row of `view` which has one was in every version from `seen` on. Only rows
    /// that may have one of the keys are sure to be listed.
    ///
    /// A row keeps its id through a compaction, and only a restore brings an old id back. The engine
    /// may have read a later version than `seen`, so a row that left and came back is not old.
    async fn old_rows(&self, seen: Version, view: &TableView) -> Result<IdSet> {
        let logs = self.table.lake().logs();
        let head = logs.settled(&logs.log(self.table.id())).await?;
        // A pin may keep that version readable, but the log forgets the restores that followed it.
        if seen < head.state.swept.oldest {
            return Err(Error::Expired(format!("version {seen} has expired")));
        }
        let mut old = IdSet::new();
        old.insert_range(..end_of_rows(&self.table, seen).await?);
        let restores = head.state.table.restores.range(seen + 1..).copied();
        for restore in Vec::from_iter(restores.take_while(|it| *it <= view.version())) {
            let before = self.table.view(Target::Version(restore - 1)).await?;
            let files = before.files(&self.within).await?;
            old &= before.row_ids(&files).await? - &*before.plan_for(files).await?.dead;
        }
        Ok(old)
    }

    /// Whether `view` has a row with one of the keys, other than those `ignored`.
    async fn is_taken_besides(&self, ignored: IdSet, view: &TableView) -> Result<bool> {
        let mut plan = view.plan(&self.within).await?;
        plan.files.retain(|live| !ignored.contains_range(live.row_range()));
        plan.dead = (ignored | &*plan.dead).into();
        let shape = view.shape();
        let reader = Reader::new(shape, &shape.key_names(), None)?.skipping(self.within.clone());
        let mut batches = view.read(reader, plan);
        while let Some(batch) = batches.try_next().await? {
            let held = KeySet::from_iter(key_hashes(shape, &batch)?.into_iter().map(KeySet::claim));
            if !held.is_disjoint(&self.claims) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
