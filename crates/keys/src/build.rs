//! Making runs from data files, merging runs, and putting them in the root.
//!
//! Any number of processes may do this at once, and any may freeze or die. Each root that one of
//! them could write lists only finished runs, and those are true for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledgerline_format::{Error, FileName, IdSet, LiveFile, Result, SCRUB_AGE};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::part::{Entry, Part};
use crate::root::{Live, MOST_INPUTS, Root, Run, fingerprint, next_merge, sift};
use crate::sort::{Batch, SORTS_AT_ONCE, Sorter};
use crate::store::PartWriter;
use crate::{Index, KeySource, Sizes, compute};

/// A run that has left the root stays in the bucket this long, for the lookups under way.
const LINGER: Duration = Duration::from_secs(20);
/// How often a builder makes sure that a run's parts are still there.
const PROBE_EVERY: Duration = Duration::from_hours(1);
const PROBES_AT_ONCE: usize = 16;
/// A job of fewer entries never waits behind large ones.
const LARGE_JOB: u64 = 256 << 10;
/// How many large builds and merges a process runs at once, if it has the memory.
const LARGE_JOBS_AT_ONCE: usize = 4;
const LARGE_JOB_BYTES: u64 = 200 << 20;
const STEPS_AT_ONCE: usize = LARGE_JOBS_AT_ONCE;
/// A build is not cut into steps of fewer sorts than this.
const LEAST_INPUTS: usize = 4;
/// What an entry takes while it is being sorted.
const SORTED_ENTRY_BYTES: u64 = 64;

/// What the builders of all a process's indexes share.
#[derive(Debug)]
pub struct Capacity {
    large_jobs: Semaphore,
    /// The memory for builds that are larger than one sort. A permit is for one sort's entries.
    sorts: OnceLock<Semaphore>,
}

impl Default for Capacity {
    fn default() -> Self {
        Self { large_jobs: Semaphore::new(LARGE_JOBS_AT_ONCE), sorts: OnceLock::new() }
    }
}

impl Capacity {
    /// Only the first call counts.
    pub fn allow(&self, bytes: u64, sizes: Sizes) {
        let sorts = bytes / SORTED_ENTRY_BYTES / sizes.sort_entries as u64;
        self.sorts.get_or_init(|| {
            let jobs = bytes.div_ceil(LARGE_JOB_BYTES).clamp(1, LARGE_JOBS_AT_ONCE as u64);
            self.large_jobs.forget_permits(LARGE_JOBS_AT_ONCE - jobs as usize);
            Semaphore::new(sorts.min(u32::MAX.into()) as usize)
        });
    }
}

/// What a process remembers as the builder of one index.
#[derive(Debug)]
pub struct Builder {
    capacity: Arc<Capacity>,
    /// Held while new files are read, so that they are read once.
    extending: tokio::sync::Mutex<()>,
    /// The runs that are being merged.
    merging: Mutex<BTreeSet<FileName>>,
    published: tokio::sync::Mutex<Published>,
}

#[derive(Debug, Default)]
struct Published {
    root: Root,
    probed: BTreeMap<FileName, Instant>,
    /// The runs that this process took out of the root, and when.
    retired: Vec<(Run, Instant)>,
}

impl Builder {
    pub fn new(capacity: Arc<Capacity>) -> Self {
        let (extending, merging, published) = Default::default();
        Self { capacity, extending, merging, published }
    }

    async fn turn(&self, entries: u64) -> Option<SemaphorePermit<'_>> {
        if entries < LARGE_JOB { None } else { self.capacity.large_jobs.acquire().await.ok() }
    }
}

/// Runs that no other merge of this process takes until this is dropped.
struct Claim<'a> {
    merging: &'a Mutex<BTreeSet<FileName>>,
    runs: Vec<Run>,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.merging.lock().retain(|id| self.runs.iter().all(|run| run.id != *id));
    }
}

impl Index {
    /// Drops the runs that are damaged or of no more use, and covers the live files that no run
    /// does, if they are enough to be worth it. Says how many rows it indexed.
    pub async fn extend(&self, live: &Live, source: &impl KeySource) -> Result<u64> {
        let (_alone, sizes) = (self.builder.extending.lock().await, self.store.sizes);
        let root = self.publish(live, None).await?;
        let is_new = |live: &&LiveFile| !root.covers(live) && source.may_read(live);
        let mut files = Vec::from_iter(live.files.iter().filter(is_new));
        if sizes.cost_of(files.clone()) < sizes.least_rows {
            return Ok(0);
        }
        // Small files are soon merged and deleted, which a long build must not come too late for.
        files.sort_by_key(|live| live.file.rows);
        let all = files.iter().map(|live| live.file.rows).fold(0, u64::saturating_add);
        if let room @ Some(_) = self.room_for(all) {
            self.step(live, files.into_iter().cloned().collect(), source, room).await?;
            return Ok(all);
        }
        // A long build is saved in steps, each of which takes one merge. Several go at once, since
        // until they are done each resolve has to read every key.
        let [least, most] = [LEAST_INPUTS, MOST_INPUTS].map(|it| (it * sizes.sort_entries) as u64);
        let (most_rows, mut steps) =
            ((all / (2 * STEPS_AT_ONCE as u64)).clamp(least, most), vec![]);
        while !files.is_empty() {
            let mut rows = 0_u64;
            let fitting = files.iter().take_while(|live| {
                rows = rows.saturating_add(live.file.rows);
                rows <= most_rows
            });
            let count = fitting.count().max(1);
            steps.push(self.step(live, files.drain(..count).cloned().collect(), source, None));
        }
        stream::iter(steps).buffer_unordered(STEPS_AT_ONCE).try_collect::<()>().await?;
        Ok(all)
    }

    /// The memory to sort so many entries at once, if they need more than usual and it is free.
    fn room_for(&self, entries: u64) -> Option<SemaphorePermit<'_>> {
        let sorts = u32::try_from(entries.div_ceil(self.store.sizes.sort_entries as u64)).ok()?;
        self.builder.capacity.sorts.get().filter(|_| sorts > 1)?.try_acquire_many(sorts).ok()
    }

    async fn step(
        &self,
        live: &Live,
        files: Vec<LiveFile>,
        source: &impl KeySource,
        room: Option<SemaphorePermit<'_>>,
    ) -> Result<()> {
        let run = Box::pin(self.build(live, files, source, room)).await?;
        self.publish(live, Some(run)).await.map(drop)
    }

    /// How many runs the root that [`Self::extend`] left has.
    pub fn runs(&self) -> usize {
        self.root.lock().as_ref().map_or(0, |(root, _)| root.runs.len())
    }

    /// Does one merge, if the root that [`Self::extend`] left calls for any. Says whether it did.
    pub async fn merge(&self, live: &Live) -> Result<bool> {
        let Some((root, _)) = self.root.lock().clone() else { return Ok(false) };
        let claim = {
            let mut merging = self.builder.merging.lock();
            let free = root.runs.iter().filter(|run| !merging.contains(&run.id));
            let runs = Vec::from_iter(next_merge(free, live).into_iter().cloned());
            merging.extend(runs.iter().map(|run| run.id));
            Claim { merging: &self.builder.merging, runs }
        };
        if !claim.runs.is_empty() {
            self.replace(&claim.runs, live).await?;
        }
        Ok(!claim.runs.is_empty())
    }

    /// Rewrites each old run that lists a removed file, so that erased keys leave the index.
    pub async fn scrub(&self, live: &Live) -> Result<()> {
        let old = self.store.objects.now() - SCRUB_AGE;
        for run in &self.publish(live, None).await?.runs {
            if run.id.stamp < old && live.has_outlived(run) {
                self.replace(std::slice::from_ref(run), live).await?;
            }
        }
        Ok(())
    }

    /// Puts one run in the place of several. If one of them is damaged, only takes that one out.
    async fn replace(&self, inputs: &[Run], live: &Live) -> Result<()> {
        let files = Vec::from_iter(inputs.iter().flat_map(|run| live.within(run)));
        let turn = self.builder.turn(inputs.iter().map(Run::entries).sum()).await;
        let mut run = self.new_run(live, files);
        let still_live = |input: &Run| live.within(input).map(|live| live.id).collect();
        let parts = self.merge_parts(inputs, still_live).await?;
        drop(turn);
        let merged = parts.map(|parts| {
            run.parts = parts;
            run
        });
        self.publish(live, merged).await.map(drop)
    }

    fn new_run<'a>(&self, live: &Live, files: impl IntoIterator<Item = &'a LiveFile>) -> Run {
        let by_id = BTreeMap::from_iter(files.into_iter().map(|live| (live.id, fingerprint(live))));
        let mut files = IdSet::from_iter(by_id.keys());
        files.optimize();
        Run {
            id: self.store.objects.upload_name(),
            version: live.version,
            files,
            fingerprints: by_id.into_values().collect(),
            parts: Vec::new(),
        }
    }

    /// Whether lookups are using copies on disk, and so will want those of a new run.
    fn is_hot(&self) -> bool {
        let root = self.root.lock().clone();
        root.is_some_and(|(root, _)| root.parts().any(|part| self.store.disk.holds(part.name)))
    }

    /// Sorts the entries of some files. What does not fit in memory waits in the bucket.
    async fn build(
        &self,
        live: &Live,
        files: Vec<LiveFile>,
        source: &impl KeySource,
        room: Option<SemaphorePermit<'_>>,
    ) -> Result<Run> {
        let rows = files.iter().map(|live| live.file.rows).fold(0, u64::saturating_add);
        let _turn = self.builder.turn(rows).await;
        let mut run = self.new_run(live, &files);
        let room = room.or_else(|| self.room_for(rows));
        let most = if room.is_some() { rows } else { self.store.sizes.sort_entries as u64 };
        let sorter = Sorter::new(most.min(rows));
        let batches = source.entries(files).map_ok(move |entries| sorter.batch(entries));
        let mut batches = batches.try_buffered(SORTS_AT_ONCE).boxed();
        let (mut waiting, mut held, mut spills) = (Vec::new(), 0, Vec::new());
        while let Some(batch) = batches.try_next().await? {
            if held + batch.entries() > most {
                let parts = self.sort(sorter, std::mem::take(&mut waiting), false).await?;
                spills.push(Run { parts, ..self.new_run(live, []) });
                held = 0;
            }
            held += batch.entries();
            waiting.push(batch);
        }
        run.parts = self.sort(sorter, waiting, spills.is_empty() && self.is_hot()).await?;
        if !spills.is_empty() {
            spills.push(Run { parts: run.parts, ..self.new_run(live, []) });
            run.parts = self.merge_parts(&spills, |_| run.files.clone()).await?.unwrap_or_default();
            self.delete(&spills).await?;
        }
        if run.entries() != rows {
            let problem =
                format!("only {} of {rows} keys reached the index; try again", run.entries());
            return Err(Error::Unavailable(problem));
        }
        Ok(run)
    }

    async fn sort(&self, sorter: Sorter, batches: Vec<Batch>, is_hot: bool) -> Result<Vec<Part>> {
        let entries = batches.iter().map(Batch::entries).sum();
        let mut writer = PartWriter::new(&self.store, is_hot).expecting(entries);
        let mut shares = pin!(sorter.sorted(batches));
        while let Some(share) = shares.try_next().await? {
            writer.write(share).await?;
        }
        writer.finish().await
    }

    /// Writes the entries that each of some runs has for its `files`. None if one is damaged.
    async fn merge_parts(
        &self,
        runs: &[Run],
        files: impl Fn(&Run) -> IdSet,
    ) -> Result<Option<Vec<Part>>> {
        let input = |run: &Run| Input {
            id: run.id,
            files: Arc::new(files(run)),
            rest: Some(self.store.read_through(run)),
            next: Vec::new(),
            piece: 0,
        };
        let mut inputs = Vec::from_iter(runs.iter().map(input));
        let mut writer = PartWriter::new(&self.store, self.is_hot());
        loop {
            let refills = Vec::from_iter(inputs.iter_mut().map(|input| input.refill(self)));
            if try_join_all(refills).await?.contains(&None) {
                return Ok(None);
            }
            // No entry that has yet to be read comes before this one.
            let unfinished = inputs.iter().filter(|input| input.rest.is_some());
            let bound = unfinished.filter_map(|input| input.next.last()).min().copied();
            let mut stretches = Vec::new();
            for Input { next, files, .. } in &mut inputs {
                let count = next.partition_point(|entry| bound.is_none_or(|bound| *entry <= bound));
                stretches.push((Vec::from_iter(next.drain(..count)), files.clone()));
            }
            let count = stretches.iter().map(|(stretch, _)| stretch.len()).sum();
            let merged = compute(count, move || {
                let mut entries = Vec::with_capacity(count);
                for (stretch, files) in stretches {
                    entries.extend(stretch.into_iter().filter(|entry| files.contains(entry.file)));
                }
                // The stable sort finds the stretches that are in order already, and merges them.
                entries.sort();
                entries.dedup();
                Ok(entries)
            });
            writer.write(merged.await?).await?;
            if bound.is_none() {
                return writer.finish().await.map(Some);
            }
        }
    }

    /// Reads the root, adds a run, takes out those that should go, and writes it if it has changed.
    pub(crate) async fn publish(&self, live: &Live, new: Option<Run>) -> Result<Arc<Root>> {
        let turn = async { Ok(self.builder.published.lock().await) };
        let published = &mut *self.store.objects.in_time(turn).await?;
        let found = self.read_root().await?;
        let Root { number, mut runs } = published.root.overwritten_by(&found);
        runs.extend(new);
        self.probe(&runs, &mut published.probed).await?;
        let damaged = self.damaged.lock().clone();
        let (broken, runs): (Vec<_>, _) =
            runs.into_iter().partition(|run| damaged.contains(&run.id));
        let (runs, spare) = sift(runs, live);

        let ids = |runs: &[Run]| BTreeSet::from_iter(runs.iter().map(|run| run.id));
        let kept = ids(&runs);
        published.root = if kept == ids(&found.runs) {
            Root::clone(&found)
        } else {
            let root = Root { number: number.saturating_add(1), runs };
            self.store.write_root(&root).await?;
            root
        };
        let root = self.remember(published.root.clone());

        published.retired.retain(|(run, _)| !kept.contains(&run.id));
        published.retired.extend(broken.into_iter().chain(spare).map(|run| (run, Instant::now())));
        let due = published.retired.extract_if(.., |(_, since)| since.elapsed() >= LINGER);
        self.delete(&Vec::from_iter(due.map(|(run, _)| run))).await?;
        Ok(root)
    }

    /// A builder that was frozen may bring runs whose parts have since been deleted.
    async fn probe(&self, runs: &[Run], probed: &mut BTreeMap<FileName, Instant>) -> Result<()> {
        probed.retain(|id, at| at.elapsed() < PROBE_EVERY && runs.iter().any(|run| run.id == *id));
        let due = Vec::from_iter(runs.iter().filter(|run| !probed.contains_key(&run.id)));
        let parts = due.iter().flat_map(|run| run.parts.iter().map(|part| (run.id, *part)));
        let probes = Vec::from_iter(parts.map(|(id, part)| async move {
            let end = part.all_blocks().end;
            self.unless_damaged(id, self.store.entries(part, end - 1..end).await).map(drop)
        }));
        stream::iter(probes).buffer_unordered(PROBES_AT_ONCE).try_collect::<()>().await?;
        let damaged = self.damaged.lock();
        let sound = due.iter().filter(|run| !damaged.contains(&run.id));
        probed.extend(sound.map(|run| (run.id, Instant::now())));
        Ok(())
    }

    async fn delete(&self, runs: &[Run]) -> Result<()> {
        let parts = || runs.iter().flat_map(|run| &run.parts);
        parts().for_each(|part| self.store.disk.remove(part.name));
        self.store.objects.delete(&Vec::from_iter(parts().map(|part| self.store.key(part)))).await
    }
}

/// A run on its way through a merge.
struct Input<'a> {
    id: FileName,
    /// The files whose entries are kept.
    files: Arc<IdSet>,
    /// None once it has all been read.
    rest: Option<BoxStream<'a, Result<Vec<Entry>>>>,
    next: Vec<Entry>,
    /// The length of the last piece read.
    piece: usize,
}

impl Input<'_> {
    /// Reads on once half a piece is left, so that inputs wait for the bucket together rather than
    /// in turn. None if the run is damaged.
    async fn refill(&mut self, index: &Index) -> Result<Option<()>> {
        if let Some(rest) = self.rest.as_mut().filter(|_| self.next.len() <= self.piece / 2) {
            match index.unless_damaged(self.id, rest.try_next().await)? {
                None => return Ok(None),
                Some(None) => self.rest = None,
                Some(Some(piece)) => {
                    self.piece = piece.len();
                    self.next.extend(piece);
                }
            }
        }
        Ok(Some(()))
    }
}
