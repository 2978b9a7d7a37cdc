//! One side of a join, split on disk by the hash of its keys. Rows that match are in like pieces.

use std::collections::BTreeMap;
use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::DataType;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::{Accumulator, Operator};
use datafusion::physical_expr::conjunction;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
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

/// The lowest and the highest value of each key, by its place. Floats and nested keys have none.
#[derive(Default)]
pub struct KeyRange(BTreeMap<usize, (ScalarValue, ScalarValue)>);

impl KeyRange {
    pub fn add(&mut self, batch: &RecordBatch, keys: &Keys) -> Result<()> {
        for (place, column) in columns(batch, keys)?.iter().enumerate() {
            let kind = column.data_type();
            if kind.is_integer()
                || kind.is_string()
                || matches!(kind, DataType::Date32 | DataType::Timestamp(..))
            {
                let (mut low, mut high) =
                    (MinAccumulator::try_new(kind)?, MaxAccumulator::try_new(kind)?);
                low.update_batch(from_ref(column)).and(high.update_batch(from_ref(column)))?;
                self.widen(place, low.evaluate()?, high.evaluate()?);
            }
        }
        Ok(())
    }

    pub fn cover(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|(place, (low, high))| self.widen(*place, low.clone(), high.clone()));
    }

    fn widen(&mut self, place: usize, low: ScalarValue, high: ScalarValue) {
        if low.is_null() {
            return;
        }
        let known = self.0.entry(place).or_insert_with(|| (low.clone(), high.clone()));
        if low < known.0 {
            known.0 = low;
        }
        if high > known.1 {
            known.1 = high;
        }
    }

    /// What the rows meet whose `keys` are within it.
    pub fn condition(&self, keys: &Keys) -> Arc<dyn PhysicalExpr> {
        conjunction(self.0.iter().flat_map(|(place, (low, high))| {
            [(Operator::GtEq, low), (Operator::LtEq, high)].map(|(op, end)| {
                Arc::new(BinaryExpr::new(keys[*place].clone(), op, lit(end.clone()))) as _
            })
        }))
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
