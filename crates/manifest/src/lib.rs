//! The files and dead rows of a table, kept so that no step costs in proportion to them.
//!
//! Every question is asked of a `base` manifest and the `tail` of commits that follow it, and takes
//! at most two rounds of requests: the indexes of some pieces, then some of their blocks.
//!
//! Files lie in *runs*, each for one range of ids. Removing a file only marks its id, so a
//! checkpoint writes one new run and little else. `spec/format-manifest.md` is the specification.

#![warn(clippy::disallowed_methods)]

mod block;
mod bridge;
mod columns;
mod commits;
mod count;
mod dense;
mod extend;
mod find;
mod gaps;
mod layers;
mod packing;
mod parts;
mod pieces;
mod plan;
mod ranges;
mod recent;
mod run;
mod sets;
mod tail;
mod unresolved;
mod wanted;

use std::ops::RangeInclusive;
use std::sync::Arc;

use ledgerline_bucket::Objects;
use ledgerline_format::{
    Among, Commit, Filter, IdSet, LiveFile, Manifest, Result, RowId, SCRUB_AGE, SetEdit, TableId,
    Time, Unresolved, Version,
};

use crate::pieces::{Pieces, Shared};
use crate::ranges::Ranges;
use crate::tail::FileEdit;
use crate::unresolved::Backlog;
use crate::wanted::Wanted;

pub use block::repack;
pub use commits::CommitColumns;
pub use ledgerline_format::Totals;
pub use pieces::PieceSource;
pub use recent::Commits;
pub use sets::{
    attach_edit, attach_file, attach_ids, attach_keys, attach_more, detach_large_sets, fetch,
    holds_large_sets, inline_set_bytes,
};

/// How large the parts of new manifests are. Readers need not know.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    block_files: usize,
    run_files: usize,
    /// The root holds files itself until they have this many values between them.
    loose_cells: usize,
    /// The root holds the newest edit of a set until it is this long.
    top_bytes: u64,
    /// How many intervals of consecutive ids go into one frame of a layer, at least.
    chunk_intervals: usize,
    /// A reader who goes through all the dead rows holds about so much of them at a time.
    slice_bytes: u64,
}

impl Shape {
    /// For real tables. `journal/manifest.md` has the measurements behind it.
    pub const USUAL: Self = Self {
        block_files: 1024,
        run_files: 256 << 10,
        loose_cells: 512,
        top_bytes: 8 << 10,
        chunk_intervals: 1024,
        slice_bytes: 8 << 20,
    };

    /// For tests: a few dozen files make every kind of piece.
    pub const TINY: Self = Self {
        block_files: 2,
        run_files: 24,
        loose_cells: 8,
        top_bytes: 48,
        chunk_intervals: 3,
        slice_bytes: 64,
    };
}

/// Reads and writes the manifests of a lake's tables. Clones share one cache.
#[derive(Clone, Debug)]
pub struct Manifests(Arc<Shared>);

impl Manifests {
    /// Makes no request.
    pub fn new(objects: Objects) -> Self {
        Self::with_shape(objects, Shape::USUAL)
    }

    /// One that writes manifests of another shape.
    pub fn with_shape(objects: Objects, shape: Shape) -> Self {
        Self(Arc::new(Shared::new(objects, shape)))
    }

    /// Asks `source` for pieces from now on, before the bucket. Only the first call counts.
    pub fn read_through(&self, source: Arc<dyn PieceSource>) {
        let _ = self.0.source.set(source);
    }

    /// Writes the manifest that results from `commits`. It shares what it can with `base`.
    pub async fn extend(
        &self,
        table: TableId,
        base: &Manifest,
        commits: &[Commit],
    ) -> Result<Manifest> {
        self.pieces(table).extend(base, commits, self.0.objects.now() - SCRUB_AGE).await
    }

    /// As [`Self::extend`], but the result holds nothing of any file that is not live.
    pub async fn scrub(
        &self,
        table: TableId,
        base: &Manifest,
        commits: &[Commit],
    ) -> Result<Manifest> {
        self.pieces(table).extend(base, commits, Time(i64::MAX)).await
    }

    /// The live files that may hold a row that meets `filter`, by ascending id.
    pub async fn files(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        filter: &Filter,
    ) -> Result<Vec<LiveFile>> {
        self.pieces(table).find(base, tail, &[], &Wanted::matching(filter)).await
    }

    /// The same, without building the commits that only append.
    pub async fn files_after(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &Commits,
        filter: &Filter,
    ) -> Result<Vec<LiveFile>> {
        let (appended, wanted) = (Vec::from_iter(tail.appended()), Wanted::matching(filter));
        self.pieces(table).find(base, tail.eventful(), &appended, &wanted).await
    }

    /// The live files shorter than `below_bytes`, by ascending id.
    pub async fn small_files(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        below_bytes: u64,
    ) -> Result<Vec<LiveFile>> {
        self.pieces(table).find(base, tail, &[], &Wanted::Shorter(below_bytes)).await
    }

    /// Those of the files with these ids that are live, by ascending id.
    pub async fn files_by_id(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        ids: &IdSet,
    ) -> Result<Vec<LiveFile>> {
        self.pieces(table).find(base, tail, &[], &Wanted::numbered(ids)).await
    }

    /// The ids of the live files.
    pub async fn ids(&self, table: TableId, base: &Manifest, tail: &[Commit]) -> Result<IdSet> {
        let (pieces, all) = (self.pieces(table), Filter::ALL);
        let wanted = Wanted::matching(&all);
        let mut ids = IdSet::from_iter(base.loose.iter().map(|live| live.id));
        for run in &base.runs {
            ids |= pieces.listed_ids(run).await?;
        }
        let FileEdit { touched, added } = FileEdit::new(tail, &wanted);
        Ok((ids - pieces.removed_from(base, &wanted).await? - touched)
            | IdSet::from_iter(added.iter().map(|live| live.id)))
    }

    /// The dead rows within `ranges`.
    pub async fn dead_rows(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        ranges: &[RangeInclusive<RowId>],
    ) -> Result<IdSet> {
        let pieces = self.pieces(table);
        let ranges = ranges.iter().cloned().collect();
        pieces.members(&base.dead, &pieces.row_edit(tail).await?, &ranges).await
    }

    /// How many rows are dead. As a rule it reads only the sets of the tail.
    pub async fn dead_count(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
    ) -> Result<u64> {
        let pieces = self.pieces(table);
        pieces.dead_count(base, tail, &pieces.row_edit(tail).await?).await
    }

    /// Of how many consecutive ids to ask for the dead rows at once. None if all of them are few.
    pub fn dead_window(&self, base: &Manifest) -> Option<u64> {
        let (slices, width) = count::slices(&base.dead, &self.0.shape);
        (slices > 1).then_some(width)
    }

    /// The changes by key whose old rows are not among the dead yet, oldest first.
    pub async fn unresolved(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
    ) -> Result<Vec<Unresolved>> {
        self.pieces(table).unresolved(&Backlog::new(base, tail)).await
    }

    /// The same changes, with only some of their keys. It holds few others at a time, and of a
    /// change in several parts it reads only those that may have one.
    pub async fn unresolved_among(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        among: &Among<'_>,
    ) -> Result<Vec<Unresolved>> {
        self.pieces(table).unresolved_among(&Backlog::new(base, tail), among).await
    }

    /// From the version of the first of those changes, or an earlier one, to that of the last.
    pub fn unresolved_versions(
        base: &Manifest,
        tail: &[Commit],
    ) -> Option<RangeInclusive<Version>> {
        Backlog::new(base, tail).versions()
    }

    /// About how much those changes weigh, counted in keys. Zero only if there are none.
    pub fn backlog(base: &Manifest, tail: &[Commit]) -> u64 {
        Backlog::new(base, tail).weight()
    }

    /// The hashes, within `ranges`, of the files that were ever imported.
    pub async fn imported(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        ranges: &[RangeInclusive<u64>],
    ) -> Result<IdSet> {
        let pieces = self.pieces(table);
        let ranges = ranges.iter().cloned().collect();
        pieces.members(&base.imported, &pieces.import_edit(tail).await?, &ranges).await
    }

    /// How much the live files hold. Reads only the blocks of files that the tail removes.
    pub async fn totals(&self, table: TableId, base: &Manifest, tail: &[Commit]) -> Result<Totals> {
        self.pieces(table).totals(base, tail).await
    }

    /// Reads every frame of a manifest from the bucket, whatever the cache holds.
    pub async fn check(&self, table: TableId, manifest: &Manifest) -> Result<()> {
        let uncached = Self::new(self.0.objects.clone());
        let pieces = uncached.pieces(table);
        for run in &manifest.runs {
            pieces.check_run(run).await?;
        }
        for set in [&manifest.removed, &manifest.dead, &manifest.imported] {
            pieces.members(set, &SetEdit::default(), &Ranges::all()).await?;
        }
        uncached.unresolved(table, manifest, &[]).await.map(drop)
    }

    /// How much the cache holds.
    pub fn cached_bytes(&self) -> usize {
        self.0.cached_bytes()
    }

    fn pieces(&self, table: TableId) -> Pieces<'_> {
        Pieces { shared: &self.0, table }
    }
}
