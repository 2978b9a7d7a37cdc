//! Which chunks of some layers to read. No I/O.
//!
//! A request costs more than a few kilobytes do, so short gaps between the chunks that are needed
//! are read too. A budget keeps that from growing into a read of the whole set.

use itertools::Itertools;

use crate::pieces::Span;

/// The most that one question reads for nothing.
const SPARE_BYTES: u64 = 3_000_000;
/// A longer gap is worth a request.
const LONGEST_GAP: u64 = 64 << 10;

/// One frame of a layer.
pub struct Chunk {
    pub span: Span,
    pub is_needed: bool,
}

/// The spans to read of each layer: those needed, and the shortest gaps between them.
pub fn bridge(layers: &[Vec<Chunk>]) -> Vec<Vec<Span>> {
    let needs = |chunks: &Vec<Chunk>| chunks.iter().map(|chunk| chunk.is_needed).collect_vec();
    let mut is_read = layers.iter().map(needs).collect_vec();
    let gaps = layers.iter().enumerate().flat_map(|(layer, chunks)| {
        let needed = chunks.iter().positions(|chunk| chunk.is_needed);
        needed.tuple_windows().map(move |(before, after)| {
            let bytes = chunks[after].span.start.saturating_sub(chunks[before].span.end);
            (bytes, layer, before, after)
        })
    });
    let mut spare = SPARE_BYTES;
    for (bytes, layer, before, after) in gaps.sorted_unstable() {
        if bytes > spare.min(LONGEST_GAP) {
            break;
        }
        spare -= bytes;
        is_read[layer][before..after].fill(true);
    }
    let spans = |(chunks, is_read): (&Vec<Chunk>, Vec<bool>)| {
        let read = chunks.iter().zip(is_read).filter(|(_, is_read)| *is_read);
        read.map(|(chunk, _)| chunk.span.clone()).collect()
    };
    layers.iter().zip(is_read).map(spans).collect()
}
