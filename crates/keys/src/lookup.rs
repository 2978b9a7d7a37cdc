//! Finding the rows of some keys.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_bucket::Hedging;
use ledgerline_format::{IdSet, LiveFile, Result};
use tokio::sync::Semaphore;

use crate::directory::{self, Directory, Known};
use crate::part::{Blocks, Entry, Part, Span};
use crate::root::{Root, Run};
use crate::{Index, compute};

/// The longest gap between blocks that one request takes in, and about the longest request.
const REQUEST_BYTES: (usize, usize) = (128 << 10, 1 << 20);
/// With a directory, up to so many keys are cheap enough in requests to take in only short gaps.
const FEW_KEYS: usize = 4096;
const SHORT_GAP_BYTES: usize = 16 << 10;
/// A call has so many turns at once. A request takes one for every so many bytes, up to a limit.
const TURNS: usize = 512;
const TURN_BYTES: u64 = 16 << 10;
const MOST_TURNS: u32 = 10;
/// Fences take one more round of requests, so they are fetched only to save this much.
const WORTH_A_ROUND_BYTES: u64 = 256 << 10;
/// A request for one block costs as much as scanning so many rows.
const ROWS_PER_REQUEST: u64 = 1024;
/// A part's tags are fetched once it has been searched in vain for one key in so many of its entries.
const ENTRIES_PER_MISS: u64 = 32 << 10;
const PARTS_AT_ONCE: usize = 64;
/// Copying a part to disk takes the place of this many requests.
const REQUESTS_PER_COPY: u32 = 6;
/// A root that leaves much to scan is read again, unless it is younger than this.
const FRESH: Duration = Duration::from_millis(500);

/// Whether more lookups like this one will follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reuse {
    /// Only the blocks that it needs are fetched.
    Unlikely,
    /// Whole parts are fetched, if the process [keeps them on disk](crate::Indexes::keep_on_disk).
    Likely,
}

/// What the index knows of some keys in some files.
#[derive(Debug, Default)]
pub struct Found {
    /// The files that it has answered for.
    pub indexed: IdSet,
    /// All their rows in those files, dead or not, in no particular order.
    pub entries: Vec<Entry>,
    /// The other files, which must be scanned.
    pub unindexed: Vec<LiveFile>,
}

/// One call's questions, and its share of the bucket.
struct Lookup<'a> {
    index: &'a Index,
    hashes: &'a [u128],
    copies_parts: bool,
    requests: Semaphore,
}

impl Index {
    /// Reads the root unless it is known, so that a [`Self::find`] to come need not wait for it.
    pub async fn prepare(&self) -> Result<()> {
        self.known_root(Duration::MAX).await.map(drop)
    }

    /// Those of some files that no run covers.
    pub async fn uncovered(&self, mut files: Vec<LiveFile>) -> Result<Vec<LiveFile>> {
        let root = self.known_root(FRESH).await?;
        files.retain(|live| !root.covers(live));
        Ok(files)
    }

    async fn known_root(&self, oldest: Duration) -> Result<Arc<Root>> {
        let known = self.root.lock().clone().filter(|(_, read)| read.elapsed() < oldest);
        match known {
            Some((root, _)) => Ok(root),
            None => self.read_root().await,
        }
    }

    /// Looks for keys in `files`, which are of any one version. `hashes` ascend and do not repeat.
    pub async fn find(&self, hashes: &[u128], files: Vec<LiveFile>, reuse: Reuse) -> Result<Found> {
        let copies_parts = reuse == Reuse::Likely && self.store.disk.has_room();
        let requests = Semaphore::new(TURNS);
        let lookup = Lookup { index: self, hashes, copies_parts, requests };
        let mut found = Found { unindexed: files, ..Found::default() };

        let (mut root, sizes) = (self.known_root(Duration::MAX).await?, self.store.sizes);
        let uncovered = found.unindexed.iter().filter(|live| !root.covers(live));
        if sizes.cost_of(uncovered) >= sizes.least_rows {
            root = self.known_root(FRESH).await?;
        }
        // A run that is gone has most likely been merged into one that a later root lists.
        if !lookup.ask(&root, &mut found).await? {
            lookup.ask(&*self.read_root().await?, &mut found).await?;
        }
        Ok(found)
    }
}

impl Lookup<'_> {
    /// Asks a root's runs about the files that are still open. Says whether all of them answered.
    async fn ask(&self, root: &Root, found: &mut Found) -> Result<bool> {
        let (damaged, mut taken) = (self.index.damaged.lock().clone(), IdSet::new());
        let (mut chosen, mut is_complete) = (Vec::new(), true);
        for run in root.runs.iter().filter(|run| !damaged.contains(&run.id)) {
            let is_its = |live: &&LiveFile| run.covers(live) && !taken.contains(live.id);
            let files = Vec::from_iter(found.unindexed.iter().filter(is_its));
            if !files.is_empty() && self.cost(run) <= self.index.store.sizes.cost_of(files.clone())
            {
                let ids = IdSet::from_iter(files.iter().map(|live| live.id));
                taken |= &ids;
                chosen.push((run, ids));
            }
        }
        let answers = try_join_all(chosen.iter().map(|(run, _)| self.search(run))).await?;
        for ((_, ids), entries) in chosen.iter().zip(answers) {
            let Some(entries) = entries else {
                is_complete = false;
                continue;
            };
            found.entries.extend(entries.into_iter().filter(|entry| ids.contains(entry.file)));
            found.unindexed.retain(|live| !ids.contains(live.id));
            found.indexed |= ids;
        }
        Ok(is_complete)
    }

    /// What it would fetch of a part with no directory.
    fn spans(&self, part: &Part) -> Vec<Span<'_>> {
        part.spans(part.among(self.hashes), |hash| part.blocks_of(hash), REQUEST_BYTES)
    }

    /// The part's directory, as far as that is known or is worth fetching.
    async fn directory(&self, part: Part) -> Result<Option<Arc<Directory>>> {
        let (store, length) = (&self.index.store, |range: Range<u64>| range.end - range.start);
        let Known { directory, misses } = store.directories.get(part.name);
        if !part.has_directory || directory.as_ref().is_some_and(|it| it.has_tags()) {
            return Ok(directory);
        }
        let with_tags = misses > u64::from(part.entries) / ENTRIES_PER_MISS;
        let saves_bytes = || {
            let without = self.spans(&part).into_iter().map(|it| length(part.bytes(&it.blocks)));
            let blocks = part.among(self.hashes).len() as u64 * length(part.bytes(&(0..1)));
            let with = length(directory::bytes(&part, false)) + blocks;
            with + WORTH_A_ROUND_BYTES < without.sum()
        };
        if !with_tags && (directory.is_some() || !saves_bytes()) {
            return Ok(directory);
        }
        let _turn = self.requests.acquire_many(MOST_TURNS).await;
        store.directory(part, with_tags).await.map(Some)
    }

    /// How many entries a search would fetch for itself alone. Many keys that lie in a few files
    /// are found sooner by a scan.
    fn cost(&self, run: &Run) -> u64 {
        let is_fetched =
            |part: &&Part| !self.copies_parts && !self.index.store.disk.holds(part.name);
        let entries = |part: &Part| {
            let blocks: usize = self.spans(part).iter().map(|span| span.blocks.len()).sum();
            let by_line = blocks as u64 * u64::from(part.block_entries);
            let by_fences = part.among(self.hashes).len() as u64 * ROWS_PER_REQUEST;
            if part.has_directory { by_line.min(by_fences) } else { by_line }
        };
        run.parts.iter().filter(is_fetched).map(entries).sum()
    }

    /// None if the run is damaged.
    async fn search(&self, run: &Run) -> Result<Option<Vec<Entry>>> {
        let parts = run.parts.iter().filter(|part| !part.among(self.hashes).is_empty());
        let searches = Vec::from_iter(parts.map(|part| self.search_part(*part)));
        let entries = stream::iter(searches).buffer_unordered(PARTS_AT_ONCE).try_concat().await;
        self.index.unless_damaged(run.id, entries)
    }

    async fn search_part(&self, part: Part) -> Result<Vec<Entry>> {
        let store = &self.index.store;
        if self.copies_parts && !store.disk.holds(part.name) {
            let _turn = self.requests.acquire_many(REQUESTS_PER_COPY * MOST_TURNS).await;
            if store.disk.has_room() {
                store.copy_to_disk(part).await?;
            }
        }
        if let Some(local) = store.disk.get(part.name) {
            let hashes = part.among(self.hashes).to_vec();
            let entries = hashes.len().saturating_mul(part.block_entries as usize);
            match compute(entries, move || Ok(local.find(&hashes))).await? {
                Some(entries) => return Ok(entries),
                None => store.disk.remove(part.name),
            }
        }
        let (directory, mut hashes) =
            (self.directory(part).await?, part.among(self.hashes).to_vec());
        let spans = match &directory {
            None => self.spans(&part),
            Some(directory) => {
                hashes.retain(|hash| directory.may_hold(*hash));
                let (gap, most) = REQUEST_BYTES;
                let gap = if self.hashes.len() <= FEW_KEYS { SHORT_GAP_BYTES } else { gap };
                part.spans(&hashes, |hash| directory.blocks_of(hash), (gap, most))
            }
        };
        let fetches = spans.into_iter().map(|span| self.fetch(part, span));
        let entries = try_join_all(Vec::from_iter(fetches)).await?.concat();
        let misses = hashes.len() - entries.chunk_by(|a, b| a.hash == b.hash).count();
        store.directories.update(part.name, |known| known.misses += misses as u64);
        Ok(entries)
    }

    async fn fetch(&self, part: Part, span: Span<'_>) -> Result<Vec<Entry>> {
        let (Range { start, end }, hashes) = (part.bytes(&span.blocks), span.hashes.to_vec());
        let turns = (end - start).div_ceil(TURN_BYTES).min(MOST_TURNS.into());
        let _turn = self.requests.acquire_many(turns as u32).await;
        let find = move |blocks: Blocks<'_>, _: &[u8]| {
            hashes.iter().flat_map(|hash| blocks.find(*hash)).collect()
        };
        self.index.store.read(part, span.blocks, Hedging::Prompt, find).await
    }
}
