//! The rows that changes by key have superseded, and how a reader finds them.
//!
//! A change by key commits without looking for its old rows. Until it is resolved, a scan leaves
//! them out by their keys. Whoever needs their ids, as a count does, has three ways to them, in
//! rising order of cost: the resolves that came `later`, the key index, and a scan of the keys.
//! `docs/format.md` has the rules.

mod later;
mod resolve;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_data::{Keys, ROW_ID_COLUMN, Reader, Superseded, key_hashes, row_ids};
use ledgerline_format::{Filter, IdSet, RowId};
use ledgerline_keys::Found;
use tokio::sync::OnceCell;

use crate::{LiveFile, Plan, Result, TableView};

/// About how many keys a reader scans in a second, and how many it looks up in the bucket's index.
const SCANNED_PER_SECOND: f64 = 20e6;
const LOOKED_UP_PER_SECOND: f64 = 1e3;
/// A scan of fewer times the rows that are worth an index takes no longer than a read of the log.
const WORTH_AVOIDING: u64 = 16;

/// What a view has worked out about its unresolved changes.
#[derive(Default)]
pub(crate) struct Known {
    keys: OnceCell<Arc<Superseded>>,
    rows: OnceCell<IdSet>,
}

impl TableView {
    /// What tells the superseded rows by their keys. None if every change is resolved.
    pub(crate) async fn superseded(&self) -> Result<Option<&Arc<Superseded>>> {
        if self.view.backlog() == 0 {
            return Ok(None);
        }
        let load = async || Ok(Arc::new(Superseded::new(&self.view.unresolved().await?)));
        self.known.keys.get_or_try_init(load).await.map(Some)
    }

    /// The ids of the rows that changes by key have taken away, and that are not marked dead yet.
    pub async fn superseded_rows(&self) -> Result<&IdSet> {
        let find = async || {
            if self.view.backlog() == 0 {
                return Ok(IdSet::new());
            }
            let mut committed = Self::new(self.table().clone(), self.view.clone());
            committed.known = self.known.clone();
            committed.superseded_in(&committed.plan(&Filter::ALL).await?).await
        };
        self.known.rows.get_or_try_init(find).await
    }

    /// Those of them that lie in a plan's files, and perhaps the others.
    pub(crate) async fn superseded_in(&self, plan: &Plan) -> Result<IdSet> {
        match self.superseded_without_scan(plan).await? {
            Some(rows) => Ok(rows),
            None => self.search_superseded(plan).await,
        }
    }

    /// The same, if there is a way to them that is much cheaper than scanning the keys.
    pub(crate) async fn superseded_without_scan(&self, plan: &Plan) -> Result<Option<IdSet>> {
        if let Some(rows) = self.known.rows.get() {
            return Ok(Some(rows.clone()));
        }
        let Some(superseded) = self.superseded().await? else { return Ok(None) };
        let suspects = plan.files.iter().filter(|live| superseded.may_be_in(live));
        let rows = suspects.map(|live| live.file.rows).fold(0, u64::saturating_add);
        let is_large = self.table().lake.indexes().is_worthwhile(0, rows / WORTH_AVOIDING);
        if !is_large || !self.positions.is_empty() {
            return Ok(None);
        }
        let scan = rows as f64 / SCANNED_PER_SECOND;
        let lookups = superseded.keys().hashes().len() as f64 / LOOKED_UP_PER_SECOND;
        let uses_index = self.may_have_index() && lookups < scan / 4.0;
        let patience = Duration::from_secs_f64(if uses_index { lookups } else { scan });
        match self.superseded_by_later_resolves(patience).await? {
            None if uses_index => self.search_superseded(plan).await.map(Some),
            told => Ok(told),
        }
    }

    async fn search_superseded(&self, plan: &Plan) -> Result<IdSet> {
        let Some(superseded) = self.superseded().await? else { return Ok(IdSet::new()) };
        let suspects = plan.files.iter().filter(|live| superseded.may_be_in(live)).cloned();
        let found = self.scan_keys(superseded.keys(), suspects.collect(), plan.dead.clone());
        let found = found.await?.into_iter().filter(|(hash, id)| superseded.holds(*hash, *id));
        Ok(found.map(|(_, id)| id).collect())
    }

    /// The ids of the rows that have these keys, whatever a transaction has done since.
    pub(crate) async fn rows_with(&self, keys: &Arc<Keys>) -> Result<IdSet> {
        let (found, superseded) = futures::try_join!(self.find_keys(keys), self.superseded())?;
        let is_live = |&(hash, id): &_| !superseded.is_some_and(|rows| rows.holds(hash, id));
        Ok(found.into_iter().filter(is_live).map(|(_, id)| id).collect())
    }

    /// The hash and id of each committed row that has one of these keys and is not marked dead.
    /// Superseded rows are among them.
    pub(crate) async fn find_keys(&self, keys: &Arc<Keys>) -> Result<Vec<(u128, RowId)>> {
        let committed = Self::new(self.table().clone(), self.view.clone());
        let Plan { files, dead, .. } = committed.plan_marked(keys.filter()).await?;
        committed.scan_keys(keys, files, dead).await
    }

    /// The same for the rows of some files. Reads the key columns of those that are not indexed.
    pub(crate) async fn scan_keys(
        &self,
        keys: &Arc<Keys>,
        files: Vec<LiveFile>,
        dead: Arc<IdSet>,
    ) -> Result<Vec<(u128, RowId)>> {
        let Found { entries, unindexed, .. } = self.look_up(keys.hashes(), files).await?;
        let live = entries.into_iter().filter(|entry| !dead.contains(entry.row));
        let mut found = Vec::from_iter(live.map(|entry| (entry.hash, entry.row)));

        let shape = self.shape();
        let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?.with_keys(keys.clone());
        let mut batches = self.read(reader, Plan { files: unindexed, dead, superseded: None });
        while let Some(batch) = batches.try_next().await? {
            found.extend(key_hashes(shape, &batch)?.into_iter().zip(row_ids(&batch)));
        }
        Ok(found)
    }
}
