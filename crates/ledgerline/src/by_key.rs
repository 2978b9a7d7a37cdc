//! Finding the rows that changes by key have superseded.
//!
//! A change by key commits without looking for its old rows. A reader gets their ids from the
//! resolve that follows it, and where there is none it goes by their keys. `spec/format.md` has the rules.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use ledgerline_data::memory::check_keys;
use ledgerline_data::{
    Keys, ROW_ID_COLUMN, Reader, Superseded, Task, compute, key_hashes, row_ids,
};
use ledgerline_format::{Among, IdSet, KEYS_PER_OBJECT, LEASE, RowId, Shards, Unresolved};
use ledgerline_keys::Found;
use ledgerline_log::Patience;
use tokio::sync::OnceCell;

use crate::chore::Chore;
use crate::{LiveFile, Plan, Result, TableView};

/// A reader takes in so many unresolved keys at once, in about 200 MB.
pub(crate) const MOST_KEYS_HELD: u64 = 4 << 20;
/// About how long it takes to fetch a row's key and to test it. A reader waits for a resolver as
/// long as that would take for all its rows, so it never loses more than half its time.
const TIME_PER_ROW: Duration = Duration::from_nanos(50);
/// A resolver that keeps up is seldom slower than this.
const LEAST_WAIT: Duration = Duration::from_secs(2);
/// Reading a commit from the log costs as much as so many rows' keys.
const ROWS_PER_COMMIT: u64 = 512;
const LEAST_COMMITS: u64 = 1024;
/// A view that is older than this knows too little of what has come since.
const FRESH: Duration = Duration::from_secs(1);
/// Up to so many rows are looked up among the dead one by one.
const MOST_SINGLE_ROWS: usize = 64 << 10;

/// What a view has worked out about its unresolved changes.
#[derive(Default)]
pub(crate) struct Known {
    keys: OnceCell<Arc<Superseded>>,
    rows: OnceCell<IdSet>,
    hindsight: OnceCell<Option<IdSet>>,
}

/// The keys that a view has been narrowed to, and what it has worked out about their changes.
pub(crate) struct Named {
    hashes: Vec<u128>,
    known: OnceCell<(Vec<Unresolved>, Arc<Superseded>)>,
}

impl Named {
    pub fn new(hashes: &[u128]) -> Self {
        Self { hashes: hashes.to_vec(), known: OnceCell::new() }
    }
}

impl TableView {
    /// If it is narrowed and has unresolved changes: those with only its keys, and what tells their rows.
    pub(crate) async fn named(&self) -> Result<Option<&(Vec<Unresolved>, Arc<Superseded>)>> {
        let Some(Named { hashes, known }) =
            self.among.as_deref().filter(|_| self.view.backlog() > 0)
        else {
            return Ok(None);
        };
        let load = async || {
            check_keys(self.view.backlog().min(KEYS_PER_OBJECT as u64))?;
            let changes = self.view.unresolved_among(&Among::Keys(hashes)).await?;
            let superseded = Arc::new(Superseded::among(&changes, hashes.clone()));
            Ok((changes, superseded))
        };
        known.get_or_try_init(|| Box::pin(load())).await.map(Some)
    }

    /// What tells the superseded rows by their keys. None if every change is resolved.
    pub async fn superseded(&self) -> Result<Option<&Arc<Superseded>>> {
        if self.view.backlog() == 0 {
            return Ok(None);
        }
        let load = async || {
            check_keys(self.view.backlog())?;
            let (changes, bytes) = (self.view.unresolved().await?, self.backlog_bytes());
            compute(bytes, move || Ok(Arc::new(Superseded::new(&changes)))).await
        };
        self.table()
            .lake
            .logs()
            .objects()
            .in_time_at(self.table().id.into(), self.known.keys.get_or_try_init(load))
            .await
            .map(Some)
    }

    /// About how long the keys of its unresolved changes are.
    pub fn backlog_bytes(&self) -> u64 {
        self.view.backlog().saturating_mul(size_of::<u128>() as u64)
    }

    /// The ids of the rows that changes by key have taken away, and that are not marked dead yet.
    ///
    /// Unless a resolve gives them, finding them may take every key of the table. So only a few
    /// callers look at once, and the others wait their turn with nothing in hand.
    pub async fn superseded_rows(&self) -> Result<&IdSet> {
        let objects = self.table().lake.logs().objects();
        if let Some(rows) = self.superseded_in_hindsight(self.stored().rows).await {
            return Ok(rows);
        }
        let find = async || {
            if self.view.backlog() == 0 {
                return Ok(IdSet::new());
            }
            let view = self.clone();
            Task::spawn(async move {
                let _turn = view.table().lake.logs().objects().turn_to_search().await?;
                view.find_superseded(None).await
            })
            .await
        };
        objects.in_time_at(self.table().id.into(), self.known.rows.get_or_try_init(find)).await
    }

    /// Whether it takes longer to tell so many rows by their keys than to wait for a resolve.
    pub(crate) fn is_worth_a_wait(&self, rows: u64) -> bool {
        self.table().lake.indexes().is_worthwhile(0, rows / 4)
    }

    /// Whether it is so large that its readers wait for resolves, which should therefore be prompt.
    pub fn readers_await_resolves(&self) -> bool {
        self.is_worth_a_wait(self.stored().rows)
    }

    /// The same ids, if later resolves give them sooner than the keys of so many rows would. It
    /// waits for those only while a maintainer has reserved the chore and keeps up with it.
    pub(crate) async fn superseded_in_hindsight(&self, rows: u64) -> Option<&IdSet> {
        if self.view.backlog() == 0 || !self.is_worth_a_wait(rows) {
            return None;
        }
        let (table, logs) = (self.table(), self.table().lake.logs());
        let find = async || {
            let head = match self.made.elapsed() < FRESH {
                true => table.last_head().await.ok()?,
                false => logs.glance(&logs.log(table.id)).await.ok()?,
            };
            let is_promised =
                Chore::KeepResolving.holder(&head.state, logs.objects().now()).is_some();
            let wait = TIME_PER_ROW.saturating_mul(rows.try_into().unwrap_or(u32::MAX));
            let wait = if is_promised { wait.clamp(LEAST_WAIT, LEASE) } else { Duration::ZERO };
            let commits = LEAST_COMMITS.max(rows / ROWS_PER_COMMIT);
            self.view.superseded_in_hindsight(&head, Patience { wait, commits }).await
        };
        self.known.hindsight.get_or_init(|| Box::pin(find())).await.as_ref()
    }

    /// Adds to a plan's dead rows the superseded rows of its files.
    pub(crate) async fn with_superseded(&self, mut plan: Plan) -> Result<Plan> {
        if self.view.backlog() == 0 {
            return Ok(plan);
        }
        let rows = match self.superseded_in_hindsight(self.rows_in_doubt(&plan.files)).await {
            Some(rows) => rows.clone(),
            None => self.find_superseded(Some(&plan.files)).await?,
        };
        *Arc::make_mut(&mut plan.dead) |= rows;
        Ok(Plan { superseded: None, ..plan })
    }

    /// Looks for the superseded rows that are not dead, in some files or in all.
    pub(crate) async fn find_superseded(&self, files: Option<&[LiveFile]>) -> Result<IdSet> {
        let mut all = IdSet::new();
        for slice in self.slices(MOST_KEYS_HELD, Shards::ALL)? {
            let (rows, _) = self.superseded_among(slice, files).await?;
            all |= set_of(rows.into_iter().map(|(_, id)| id).collect());
        }
        Ok(all)
    }

    /// Ranges of hashes that each have about so many unresolved keys of some shards. None stands for all.
    pub(crate) fn slices(
        &self,
        most_keys: u64,
        shards: Shards,
    ) -> Result<Vec<Option<Among<'static>>>> {
        /// So that a damaged count cannot keep a search going for ever.
        const MOST: u64 = 4096;
        let count = shards.share_of(self.view.backlog()).div_ceil(most_keys).clamp(1, MOST);
        check_keys(shards.share_of(self.view.backlog()) / count)?;
        Ok(Among::slices(count, shards)
            .map(|slice| (count > 1 || shards != Shards::ALL).then_some(slice))
            .collect())
    }

    /// The hash and id of each such row of one of those slices, and the changes with its keys.
    #[allow(clippy::type_complexity)]
    pub(crate) fn superseded_among<'a>(
        &'a self,
        slice: Option<Among<'static>>,
        files: Option<&'a [LiveFile]>,
    ) -> BoxFuture<'a, Result<(Vec<(u128, RowId)>, Arc<Vec<Unresolved>>)>> {
        Box::pin(async move {
            let changes = Arc::new(match &slice {
                Some(slice) => self.view.unresolved_among(slice).await?,
                None => self.view.unresolved().await?,
            });
            let (count, all): (u64, _) =
                (changes.iter().map(|it| it.keys.as_slice().len() as u64).sum(), changes.clone());
            let superseded = match self.known.keys.get() {
                Some(known) if slice.is_none() => known.clone(),
                _ => compute(count * 16, move || Ok(Arc::new(Superseded::new(&all)))).await?,
            };
            let committed = Self::new(self.table().clone(), self.view.clone());
            let (view, mut files) = match files {
                Some(files) => (self, files.to_vec()),
                None => (&committed, committed.files(superseded.keys().filter()).await?),
            };
            // An upsert's file need not be opened unless one of its keys has been changed again.
            files.retain(|live| {
                let is_gone = |key: &u128| superseded.holds(*key, live.first_row);
                superseded.may_be_in(live)
                    && Unresolved::keys_of(&changes, live)
                        .is_none_or(|keys| keys.iter().any(is_gone))
            });
            let mut rows =
                view.scan_keys(superseded.keys(), Plan { files, ..Plan::default() }).await?;
            rows.retain(|(hash, id)| superseded.holds(*hash, *id));
            let dead = self.view.dead_rows(&ranges_of(&rows)).await?;
            rows.retain(|(_, id)| !dead.contains(*id));
            Ok((rows, changes))
        })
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
        committed.scan_keys(keys, committed.plan_marked(keys.filter()).await?).await
    }

    /// The same for the rows of a plan. Reads the key columns of the files that are not indexed.
    pub(crate) async fn scan_keys(
        &self,
        keys: &Arc<Keys>,
        Plan { files, dead, .. }: Plan,
    ) -> Result<Vec<(u128, RowId)>> {
        let Found { entries, unindexed, .. } = self.look_up(keys.hashes(), files).await?;
        let live = entries.into_iter().filter(|entry| !dead.contains(entry.row));
        let mut found = Vec::from_iter(live.map(|entry| (entry.hash, entry.row)));

        let shape = self.shape();
        let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?.with_keys(keys.clone());
        let mut batches = self.read_small_first(reader, unindexed, dead);
        while let Some((_, batch)) = batches.try_next().await? {
            found.extend(key_hashes(shape, &batch)?.into_iter().zip(row_ids(&batch)));
        }
        Ok(found)
    }
}

/// Ranges that hold the ids of some rows.
fn ranges_of(rows: &[(u128, RowId)]) -> Vec<RangeInclusive<RowId>> {
    let ids = rows.iter().map(|(_, id)| *id);
    match ids.clone().min().zip(ids.clone().max()) {
        Some((lowest, highest)) if rows.len() > MOST_SINGLE_ROWS => vec![lowest..=highest],
        _ => ids.map(|id| id..=id).collect(),
    }
}

/// A set takes ids far sooner in order.
pub fn set_of(mut ids: Vec<RowId>) -> IdSet {
    ids.sort_unstable();
    ids.dedup();
    IdSet::from_sorted_iter(ids.iter().copied()).unwrap_or_else(|_| IdSet::from_iter(ids))
}
