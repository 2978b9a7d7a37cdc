//! One side of a join, split on disk by the hash of its keys. Rows that match are in like pieces.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::interleave_record_batch;
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::physical_plan::PhysicalExpr;
use futures::{Stream, TryStreamExt};

use super::{SpillFile, Spilled};

pub const PIECES: usize = 32;
/// Rows wait until they make this much, so that each piece gets a batch worth writing.
const WAITING_BYTES: usize = 4 << 20;

pub type Keys = Vec<Arc<dyn PhysicalExpr>>;
pub type Pieces = Vec<Vec<Spilled>>;

/// One bit for each of many ranges of hashes, set if the left side has a key in that range.
/// It spares the disk most of the right side's rows that match nothing.
pub struct Sieve(Vec<u64>);

impl Sieve {
    pub fn new(bytes: usize) -> Self {
        Self(vec![0; bytes.div_ceil(8).max(1)])
    }

    pub fn add(&mut self, hash: u64) {
        let (word, bit) = self.place(hash);
        self.0[word] |= bit;
    }

    pub fn may_hold(&self, hash: u64) -> bool {
        let (word, bit) = self.place(hash);
        self.0[word] & bit != 0
    }

    /// It goes by the high bits, and the choice of a piece by the low ones.
    fn place(&self, hash: u64) -> (usize, u64) {
        let index = (u128::from(hash) * (self.0.len() as u128 * 64)) >> 64;
        ((index / 64) as usize, 1 << (index % 64))
    }
}

/// Splits the rows whose hashes `keep` accepts. Each `depth` hashes in its own way.
pub async fn split(
    mut rows: impl Stream<Item = Result<RecordBatch>> + Unpin,
    keys: &Keys,
    depth: u64,
    mut keep: impl FnMut(u64) -> bool,
) -> Result<Pieces> {
    // DataFusion has used the seed 0 to deal the rows to its partitions.
    let (hasher, mut file) = (RandomState::with_seed(depth + 1), SpillFile::new()?);
    let (mut pieces, mut places) = (vec![Vec::new(); PIECES], vec![Vec::new(); PIECES]);
    let (mut waiting, mut bytes) = (Vec::new(), 0);
    loop {
        let next = rows.try_next().await?;
        if let Some(batch) = &next {
            for (row, hash) in hashes(batch, keys, &hasher)?.into_iter().enumerate() {
                if keep(hash) {
                    places[hash as usize % PIECES].push((waiting.len(), row));
                }
            }
            bytes += batch.get_array_memory_size();
            waiting.push(batch.clone());
        }
        if bytes >= WAITING_BYTES || next.is_none() {
            let batches = Vec::from_iter(&waiting);
            for (piece, places) in pieces.iter_mut().zip(&mut places) {
                if !places.is_empty() {
                    piece.push(file.write(&interleave_record_batch(&batches, places)?)?);
                    places.clear();
                }
            }
            (waiting, bytes) = (Vec::new(), 0);
        }
        if next.is_none() {
            return Ok(pieces);
        }
    }
}

fn columns(batch: &RecordBatch, keys: &Keys) -> Result<Vec<ArrayRef>> {
    keys.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows())).collect()
}

fn hashes(batch: &RecordBatch, keys: &Keys, hasher: &RandomState) -> Result<Vec<u64>> {
    let mut hashes = vec![0; batch.num_rows()];
    create_hashes(&columns(batch, keys)?, hasher, &mut hashes)?;
    Ok(hashes)
}
