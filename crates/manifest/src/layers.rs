//! Large sets of ids that change a little at a time, anywhere: dead rows, removed files and imports.
//!
//! Each edit joins the top layer, which is in the root. When that grows heavy it becomes a piece,
//! and takes with it the layers that are not much heavier.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline_format::codec;
use ledgerline_format::{Error, IdSet, Layer, Layers, Result, SetEdit};
use serde::{Deserialize, Serialize};

use crate::bridge::{Chunk, bridge};
use crate::dense::{block_of, dense_blocks};
use crate::gaps::Stored;
use crate::pieces::{PieceBuilder, Pieces, Span};
use crate::plan::absorbs;
use crate::ranges::{Ids, Ranges, extent, intervals, split};

/// Every reader of a layer fetches its index, so the chunks of a large one grow instead.
const MOST_CHUNKS: usize = 8192;
/// Unpacking more than this would hold up the other tasks of the thread, so another thread does it.
const INLINE_BYTES: u64 = 256 << 10;

/// The last frame of a layer of several chunks: the ids that each covers, and its place.
#[derive(Serialize, Deserialize)]
struct Index(Vec<(Ids, Span)>);

codec::kinds!(b'Y' => Index);

/// An edit as a layer stores it.
#[derive(Serialize, Deserialize)]
struct StoredEdit {
    cleared: Stored,
    added: Stored,
}

codec::kinds!(b'E' => StoredEdit);

/// Makes `edit` do what it did and then what `cleared` and `added` do.
pub fn follow(edit: &mut SetEdit, cleared: &IdSet, added: &IdSet) {
    if !cleared.is_empty() {
        edit.added -= cleared;
        edit.cleared |= cleared;
    }
    edit.added |= added;
}

pub fn weight(edit: &SetEdit) -> u64 {
    (edit.cleared.serialized_size() + edit.added.serialized_size()) as u64
}

fn reach(edit: &SetEdit) -> Option<Ids> {
    let extents = [&edit.cleared, &edit.added].into_iter().filter_map(extent);
    extents.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()))
}

/// Stops clearing the ids that no layer `below` could hold.
fn tidy(edit: &mut SetEdit, below: &[Layer]) {
    edit.cleared = Ranges::from_iter(below.iter().map(|l| l.ids.clone())).select(&edit.cleared);
    edit.cleared.optimize();
    edit.added.optimize();
}

/// Cuts an edit that reaches over `ids` into chunks: one for each dense block, and elsewhere one for
/// every so many intervals.
fn cut(edit: &SetEdit, ids: &Ids, least_intervals: usize) -> Vec<(Ids, SetEdit)> {
    let whole = [&edit.cleared, &edit.added];
    let dense = whole.into_iter().flat_map(dense_blocks);
    let dense = BTreeMap::from_iter(dense.map(|block| (*block.start().max(ids.start()), block)));
    let mut covered = IdSet::new();
    for block in dense.values() {
        covered.insert_range(block.clone());
    }
    let [cleared, added] = whole.map(|set| set - &covered);

    let starts = |set| intervals(set, ids.clone()).map(|interval| *interval.start());
    let starts = || starts(&cleared).merge(starts(&added));
    let step = least_intervals.max(starts().count().div_ceil(MOST_CHUNKS));
    let edges = dense.iter().flat_map(|(start, block)| [Some(*start), block.end().checked_add(1)]);
    let edges = edges.flatten().filter(|edge| ids.contains(edge));
    let cuts = Vec::from_iter(starts().step_by(step).merge(edges).dedup());
    let ends = cuts.iter().skip(1).map(|next| next - 1).chain([*ids.end()]);
    let ranges = Vec::from_iter(cuts.iter().zip(ends).map(|(start, end)| *start..=end));

    let sparse = split(&cleared, &ranges).into_iter().zip(split(&added, &ranges));
    let chunks = ranges.into_iter().zip(sparse).map(|(ids, sparse)| {
        let [cleared, added] = match dense.get(ids.start()) {
            Some(block) => whole.map(|set| block_of(set, block.clone())),
            None => sparse.into(),
        };
        (ids, SetEdit { cleared, added })
    });
    chunks.collect()
}

/// What a layer's chunks do within `ranges`. None if one is malformed.
fn select(chunks: Vec<StoredEdit>, ranges: &Ranges) -> Option<SetEdit> {
    let mut whole = SetEdit::default();
    for StoredEdit { cleared, added } in chunks {
        whole.cleared |= &cleared.select(ranges)?;
        whole.added |= &added.select(ranges)?;
    }
    Some(whole)
}

impl Pieces<'_> {
    /// The members of a set that lie in `ranges`, once `later` has been applied to it.
    pub async fn members(self, set: &Layers, later: &SetEdit, ranges: &Ranges) -> Result<IdSet> {
        let mut edit = SetEdit::default();
        for later in [&set.top, later] {
            follow(&mut edit, &later.cleared, &ranges.select(&later.added));
        }
        Ok(self.flatten(&set.layers, edit, ranges).await?.added)
    }

    /// What some layers and then `later` together do within `ranges`.
    async fn flatten(self, layers: &[Layer], later: SetEdit, ranges: &Ranges) -> Result<SetEdit> {
        let layers = Vec::from_iter(layers.iter().filter(|layer| ranges.overlap(&layer.ids)));
        let indexes = try_join_all(layers.iter().map(|layer| self.chunks(layer, ranges))).await?;
        let spans = bridge(&indexes);
        let reads = layers.iter().zip(&spans).map(async |(layer, spans)| {
            Result::<_>::Ok((
                self.read(&layer.piece, spans, &Ok).await?,
                self.malformed(&layer.piece),
            ))
        });
        let (stored, ranges) = (try_join_all(Vec::from_iter(reads)).await?, ranges.clone());
        // Newest first, so that the heaviest layer is gone through only once.
        let unite = move || {
            stored.into_iter().try_rfold(later, |later, (chunks, malformed)| {
                let mut edit = select(chunks, &ranges).ok_or(malformed)?;
                follow(&mut edit, &later.cleared, &later.added);
                Ok(edit)
            })
        };
        let bytes = spans.iter().flatten().map(|span| span.end.saturating_sub(span.start));
        if bytes.fold(0, u64::saturating_add) <= INLINE_BYTES {
            return unite();
        }
        let stopped = |error| Error::Unavailable(format!("a background task stopped: {error}"));
        tokio::task::spawn_blocking(unite).await.map_err(stopped)?
    }

    async fn chunks(self, layer: &Layer, ranges: &Ranges) -> Result<Vec<Chunk>> {
        let only = || Index(vec![(layer.ids.clone(), 0..layer.piece.bytes)]);
        let Index(chunks) = self.index(&layer.piece).await?.unwrap_or_else(only);
        let chunk = |(ids, span)| Chunk { span, is_needed: ranges.overlap(&ids) };
        Ok(chunks.into_iter().map(chunk).collect())
    }

    /// Applies an edit, with at most one put.
    pub async fn edit_set(self, set: &Layers, edit: &SetEdit) -> Result<Layers> {
        let (mut layers, mut top) = (set.layers.clone(), set.top.clone());
        follow(&mut top, &edit.cleared, &edit.added);
        tidy(&mut top, &layers);
        let mut merged = weight(&top);
        if merged <= self.shared.shape.top_bytes {
            return Ok(Layers { layers, top });
        }
        let mut absorbed = Vec::new();
        while let Some(layer) = layers.pop_if(|layer| absorbs(merged, layer.weight)) {
            merged = merged.saturating_add(layer.weight);
            absorbed.insert(0, layer);
        }
        let mut whole = self.flatten(&absorbed, top, &Ranges::all()).await?;
        tidy(&mut whole, &layers);
        layers.extend(self.write_layer(&whole).await?);
        Ok(Layers { layers, top: SetEdit::default() })
    }

    async fn write_layer(self, edit: &SetEdit) -> Result<Option<Layer>> {
        let Some(ids) = reach(edit) else { return Ok(None) };
        let (mut builder, mut chunks) = (PieceBuilder::default(), Vec::new());
        for (ids, SetEdit { cleared, added }) in cut(edit, &ids, self.shared.shape.chunk_intervals)
        {
            let chunk = StoredEdit { cleared: Stored::new(cleared), added: Stored::new(added) };
            chunks.push((ids, builder.push(&chunk).await));
        }
        if chunks.len() > 1 {
            builder.push(&Index(chunks)).await;
        }
        Ok(Some(Layer { piece: self.write(builder).await?, ids, weight: weight(edit) }))
    }
}
