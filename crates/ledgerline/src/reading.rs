//! How a scan learns which rows to leave out, in the least time and in bounded memory.
//!
//! For superseded rows it prefers, in this order: the keys that it names; the ids that a later resolve
//! gives, unless it reads the key anyway; the key index; and the key columns of its files. Dead rows
//! come a few files at a time.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, MOST_RANGES, Reader, Superseded, Task};
use ledgerline_format::{Bounds, Filter, IdSet};
use ledgerline_keys::Found;
use ledgerline_manifest::Manifests;

use crate::by_key::MOST_KEYS_HELD;
use crate::{LiveFile, Plan, Result, TableView};

/// Looking a key up in the index costs as much as testing the keys of so many rows.
const ROWS_PER_LOOKUP: u64 = 8 << 10;
/// Where more files' ranges of ids overlap than this, their dead rows are best read once for all.
const MOST_OVERLAP: u64 = 16;

/// The rows that a scan leaves out of its files.
#[derive(Clone, Debug, Default)]
pub struct Gone {
    ids: Arc<IdSet>,
    keys: Option<Arc<Superseded>>,
    /// Present if `ids` lacks the dead rows. They are fetched for about so many ids at a time.
    window: Option<u64>,
}

impl TableView {
    /// The files that may hold a row that meets `filter`, and what to leave out of them.
    ///
    /// Unlike [`Self::plan`] it spares `reader` the key's columns, for which it may wait briefly.
    pub fn plan_scan<'a>(
        &'a self,
        filter: &'a Filter,
        reader: &'a Reader,
    ) -> BoxFuture<'a, Result<(Vec<LiveFile>, Gone)>> {
        Box::pin(async move {
            let window = self.table().lake.logs().manifests().dead_window(&self.view.base.manifest);
            if window.is_none() && (self.view.backlog() == 0 || self.among.is_some()) {
                let Plan { files, dead, superseded } = self.plan(filter).await?;
                return Ok((files, Gone { ids: dead, keys: superseded, window }));
            }
            let files = self.files(filter).await?;
            let window = window.filter(|window| are_apart(&files, *window));
            let dead = async {
                Ok(if window.is_some() {
                    self.overlay.killed.clone()
                } else {
                    self.dead_in(&files).await?
                })
            };
            let (dead, (ids, keys)) =
                futures::try_join!(dead, self.superseded_for(&files, reader))?;
            Ok((files, Gone { ids: Arc::new(dead | ids), keys, window }))
        })
    }

    /// Whether a resolve's ids would spare `reader` enough to wait for. One that has each row's key
    /// in hand tests it sooner, unless there are too many unresolved keys to hold.
    fn gains_by_ids(&self, reader: &Reader) -> bool {
        !reader.reads_the_key() || self.view.backlog() > MOST_KEYS_HELD
    }

    /// A plan with all its dead rows, and with the superseded ones too if a resolve gives them.
    pub(crate) async fn plan_in_hindsight(&self, filter: &Filter, reader: &Reader) -> Result<Plan> {
        if self.view.backlog() > 0 && self.readers_await_resolves() && self.gains_by_ids(reader) {
            let files = self.files(filter).await?;
            if let Some(rows) = self.superseded_in_hindsight(self.rows_in_doubt(&files)).await {
                let dead = Arc::new(self.dead_in(&files).await? | rows);
                return Ok(Plan { files, dead, superseded: None });
            }
        }
        self.plan(filter).await
    }

    /// Some files' superseded rows: those that are known by id, and what tells the others.
    async fn superseded_for(
        &self,
        files: &[LiveFile],
        reader: &Reader,
    ) -> Result<(IdSet, Option<Arc<Superseded>>)> {
        if self.view.backlog() == 0 || self.among.is_some() {
            return Ok((IdSet::new(), self.named().await?.map(|(_, it)| it.clone())));
        }
        let (rows, backlog) = (self.rows_in_doubt(files), self.view.backlog());
        if self.gains_by_ids(reader)
            && let Some(ids) = self.superseded_in_hindsight(rows).await
        {
            return Ok((ids.clone(), None));
        } else if backlog > MOST_KEYS_HELD {
            return Ok((self.find_superseded(Some(files)).await?, None));
        }
        let view = self.clone();
        let keys = self.in_turn(async move { Ok(view.superseded().await?.cloned()) }).await?;
        let is_few = self.is_worth_a_wait(rows) && backlog <= rows / ROWS_PER_LOOKUP;
        let Some(superseded) = keys.as_ref().filter(|_| is_few) else {
            return Ok((IdSet::new(), keys));
        };
        let files = files.iter().filter(|live| superseded.may_be_in(live)).cloned().collect();
        let Found { entries, indexed, .. } =
            self.look_up(superseded.keys().hashes(), files).await?;
        let gone = entries.iter().filter(|entry| superseded.holds(entry.hash, entry.row));
        Ok((gone.map(|entry| entry.row).collect(), Some(Arc::new(superseded.outside(indexed)))))
    }

    /// About how many rows of these files a reader would have to tell by their keys.
    pub(crate) fn rows_in_doubt(&self, files: &[LiveFile]) -> u64 {
        let (base, tail) = (&self.view.base, &self.view.tail);
        let first =
            Manifests::unresolved_versions(&base.manifest, tail).map_or(0, |it| *it.start());
        // Only the commits after the checkpoint give their bounds for nothing.
        let near = tail.first().filter(|commit| commit.mark.version <= first).map(|_| {
            let changes =
                tail.iter().filter(|it| it.mark.version >= first && it.change.by_key.is_some());
            let taken =
                Vec::from_iter(changes.flat_map(|commit| commit.change.taken.iter().cloned()));
            Filter::within(&Bounds::at_most(MOST_RANGES, &taken))
        });
        let files = files
            .iter()
            .filter(|live| near.as_ref().is_none_or(|it| it.may_match(&live.file.bounds)));
        let rows = |live: &LiveFile| {
            self.positions.get(&live.id).map_or(live.file.rows, |it| it.len() as u64)
        };
        files.map(rows).fold(0, u64::saturating_add)
    }

    /// Plans for some of a scan's files, which together have them all, in their order.
    pub(crate) fn plans(
        &self,
        files: Vec<LiveFile>,
        gone: Gone,
    ) -> BoxStream<'static, Result<Plan>> {
        let Gone { ids, keys: superseded, window } = gone;
        let Some(window) = window else {
            return stream::iter([Ok(Plan { files, dead: ids, superseded })]).boxed();
        };
        let view = self.clone();
        let plan = move |files: Vec<LiveFile>| {
            let (view, ids, superseded) = (view.clone(), ids.clone(), superseded.clone());
            Task::spawn(async move {
                let dead = Arc::new(view.dead_in(&files).await? | &*ids);
                Ok(Plan { files, dead, superseded })
            })
        };
        stream::iter(groups(files, window)).map(plan).buffered(2).boxed()
    }

    /// The same for a reader who leaves out only the rows that are marked dead.
    pub fn marked_plans(&self, files: Vec<LiveFile>) -> BoxStream<'static, Result<Plan>> {
        let window = self.table().lake.logs().manifests().dead_window(&self.view.base.manifest);
        let window = window.filter(|window| are_apart(&files, *window)).or(Some(u64::MAX));
        self.plans(files, Gone { window, ..Gone::default() })
    }

    /// Streams the live rows of some of the files that [`Self::plan_scan`] gave.
    pub fn read_without(&self, reader: Reader, files: Vec<LiveFile>, gone: Gone) -> Batches {
        let view = self.clone();
        self.plans(files, gone)
            .map_ok(move |plan| view.read(reader.clone(), plan))
            .try_flatten()
            .boxed()
    }
}

fn span(live: &LiveFile) -> u64 {
    let ids = live.row_range();
    ids.end().saturating_sub(*ids.start()).saturating_add(1)
}

/// Whether these files span several windows, and their ranges of ids overlap little.
fn are_apart(files: &[LiveFile], window: u64) -> bool {
    let ends = files.iter().map(|live| live.row_range().into_inner());
    let (lowest, highest) = ends.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or_default();
    let spanned = files.iter().map(span).fold(0, u64::saturating_add);
    spanned > window && spanned / MOST_OVERLAP <= highest.saturating_sub(lowest)
}

/// Runs of files that each span about a window of ids.
fn groups(files: Vec<LiveFile>, window: u64) -> Vec<Vec<LiveFile>> {
    let (mut groups, mut spanned) = (Vec::<Vec<_>>::new(), 0_u64);
    for live in files {
        spanned = spanned.saturating_add(span(&live));
        match groups.last_mut().filter(|_| spanned <= window) {
            Some(group) => group.push(live),
            None => {
                spanned = span(&live);
                groups.push(vec![live]);
            }
        }
    }
    groups
}
