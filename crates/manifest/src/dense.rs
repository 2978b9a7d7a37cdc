//! The parts of a set where ids are both many and scattered, as a heavy stream leaves its dead rows.
//!
//! Roaring holds those as bitmaps, which are copied and combined a word at a time. Going through them
//! id by id would take a hundred times as long.

use ledgerline_format::IdSet;

use crate::ranges::Ids;

/// Roaring has a container for each block of so many ids.
const BLOCK: u64 = 1 << 16;
const BITMAP_BYTES: usize = BLOCK as usize / 8;

/// The blocks that `set` needs a bitmap for, ascending.
pub fn dense_blocks(set: &IdSet) -> Vec<Ids> {
    let mut blocks = Vec::new();
    for (high, bitmap) in set.bitmaps() {
        let mut next = bitmap.min();
        while let Some(member) = next {
            let (first, last) = (member & !(BLOCK as u32 - 1), member | (BLOCK as u32 - 1));
            let [start, end] = [first, last].map(|low| u64::from(high) << 32 | u64::from(low));
            if bitmap.range_cardinality(first..=last) > BITMAP_BYTES as u64 / 2
                && is_dense_block(&block_of(set, start..=end))
            {
                blocks.push(start..=end);
            }
            next = last.checked_add(1).and_then(|after| bitmap.range(after..).next());
        }
    }
    blocks
}

/// The members of `set` in one block.
pub fn block_of(set: &IdSet, block: Ids) -> IdSet {
    let mut members = IdSet::new();
    members.insert_range(block);
    members &= set;
    members.optimize();
    members
}

/// Whether an optimised set is one bitmap.
pub fn is_dense_block(set: &IdSet) -> bool {
    let block = |id: Option<u64>| id.map(|id| id / BLOCK);
    block(set.min()) == block(set.max()) && set.serialized_size() >= BITMAP_BYTES
}
