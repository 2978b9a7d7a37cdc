//! An engine's append to a table with a key.
//!
//! Nothing tells it from an upsert that found none of its keys. So it claims them, and is refused
//! if a write that it missed has left a row with one. A native append claims no key, and may have
//! come after it.

use futures::TryStreamExt;
use ledgerline::{Plan, Result, Table, TableView, Target, Version};
use ledgerline_data::{Reader, key_hashes};
use ledgerline_format::{Bounds, Change, DataFile, Filter, KeySet};
use ledgerline_manifest::attach_keys;

use super::rewrite::MOST_BOUNDS;

pub struct Insert {
    table: Table,
    claims: KeySet,
    /// Every row with one of the keys meets this.
    within: Filter,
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
            Self { table: now.table().clone(), claims: claims.into_iter().collect(), within }
        })
    }

    pub async fn claim(&self, append: Change) -> Result<Change> {
        let objects = self.table.lake().logs().objects();
        let keys = attach_keys(objects, self.table.id(), self.claims.clone()).await?;
        Ok(Change { keys, inserts: Some(self.within.clone()), ..append })
    }

    /// The latest version, if it is after `seen` and has none of the keys either.
    ///
    /// An upsert that had read it would have sent just the same. The log refuses more than it must,
    /// as it cannot tell which keys a restore brought back, nor judge by a version that has expired.
    pub async fn later_basis(&self, seen: Version) -> Result<Option<Version>> {
        let view = self.table.view(Target::Latest).await?;
        let is_free = view.version() > seen && !self.is_taken_in(&view).await?;
        Ok(is_free.then_some(view.version()))
    }

    /// Whether a version has a row with one of the keys.
    pub async fn is_taken_in(&self, view: &TableView) -> Result<bool> {
        self.is_taken_among(view, self.plan(view).await?).await
    }

    /// The rows of a version that may have one of the keys.
    pub async fn plan(&self, view: &TableView) -> Result<Plan> {
        view.plan(&self.within).await
    }

    pub async fn is_taken_among(&self, view: &TableView, plan: Plan) -> Result<bool> {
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
