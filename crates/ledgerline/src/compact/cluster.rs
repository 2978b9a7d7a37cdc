//! Orders rows along a Hilbert curve, so that each file covers a narrow range of several columns.
//!
//! A value's place on its axis is its rank in a sample, so skewed columns and text do as well as
//! evenly spread numbers. The files of one sort are a *cluster*, and carry its mark.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use futures::{StreamExt, TryStreamExt};
use ledgerline_data::{Batches, Reader, Shape, compute_apart};
use ledgerline_format::{ColumnBounds, ColumnId, Value};

use super::sort::sorted;
use crate::{LiveFile, Plan, Result, TableView, invalid};

/// A file's bounds hold its cluster's mark under this id, which no column has.
const MARK: ColumnId = i32::MAX - 1;
/// A sample has about this many rows, and an axis has at most this many places.
const SAMPLE_ROWS: u64 = 1 << 14;
const PLACE: &str = "_row_id, on the curve";

/// Tells the clusters of one set of columns from each other, and from those of any other set.
#[derive(Clone, Copy, Debug)]
pub struct Marks(u32);

impl Marks {
    /// None unless the table is clustered.
    pub fn of(shape: &Shape) -> Option<Self> {
        let ids = shape.cluster_by().map(|field| field.id.cast_unsigned());
        ids.reduce(|hash, id| hash.wrapping_mul(65_599).wrapping_add(id)).map(Self)
    }

    /// The mark for a new cluster.
    pub fn new_mark(self, random: u64) -> ColumnBounds {
        let mark = Some(Value::Int((u64::from(self.0) << 32 | random >> 32).cast_signed()));
        ColumnBounds { column: MARK, min: mark.clone(), max: mark, nulls: false, values: true }
    }

    /// The cluster that a file is in, if that is by these columns.
    pub fn cluster_of(self, live: &LiveFile) -> Option<u32> {
        let Some(Value::Int(mark)) = live.file.bounds.get(MARK)?.min else { return None };
        ((mark >> 32) as u32 == self.0).then_some(mark as u32)
    }
}

/// The rows that `reader` gives of `plan`, in the order of the curve. It reads `columns` twice.
pub async fn clustered(
    view: &TableView,
    (reader, plan): (Reader, Plan),
    columns: &[String],
    memory_bytes: usize,
) -> Result<Batches> {
    let curve = Arc::new(Curve::fit(view, plan.clone(), columns).await?);
    let (fields, place) = (reader.schema().fields(), Field::new(PLACE, DataType::UInt64, false));
    let given = Vec::from_iter(0..fields.len());
    let schema = Schema::new(Vec::from_iter(fields.iter().cloned().chain([place.into()])));
    let (schema, placed_schema) = (SchemaRef::from(schema.clone()), SchemaRef::from(schema));
    let placed = view.read(reader, plan).and_then(move |batch| {
        let (curve, schema) = (curve.clone(), placed_schema.clone());
        compute_apart(batch.num_rows() as u64, move || {
            let places = curve.places(&batch).map_err(invalid)?;
            RecordBatch::try_new(schema, [batch.columns(), &[places]].concat()).map_err(invalid)
        })
    });
    let sorted = sorted(placed.boxed(), schema, &[PLACE.to_owned()], memory_bytes)?;
    Ok(sorted.map(move |batch| batch?.project(&given).map_err(invalid)).boxed())
}

struct Curve(Vec<Axis>);

struct Axis {
    column: String,
    converter: RowConverter,
    sample: Rows,
    /// The sample's rows, ascending.
    order: Vec<usize>,
}

impl Curve {
    async fn fit(view: &TableView, plan: Plan, columns: &[String]) -> Result<Self> {
        let reader = Reader::new(view.shape(), columns, None)?.decoding(2);
        let axes = reader.schema().fields().iter().map(Axis::new).collect::<Result<Vec<_>, _>>();
        let rows = plan.files.iter().map(|live| live.file.rows).fold(0, u64::saturating_add);
        let (mut axes, mut batches) = (axes.map_err(invalid)?, view.read(reader, plan));
        // Multiples of the golden ratio pick rows evenly, and in step with no pattern in them.
        let (mut turn, share) = (0_u64, (u64::MAX / rows.max(1)).saturating_mul(SAMPLE_ROWS));
        while let Some(batch) = batches.try_next().await? {
            let picked = UInt64Array::from_iter_values((0..batch.num_rows() as u64).filter(|_| {
                turn = turn.wrapping_add(0x9e37_79b9_7f4a_7c15);
                turn <= share
            }));
            for (axis, column) in axes.iter_mut().zip(batch.columns()) {
                let values = take(column, &picked, None).map_err(invalid)?;
                axis.converter.append(&mut axis.sample, &[values]).map_err(invalid)?;
            }
        }
        for Axis { sample, order, .. } in &mut axes {
            order.extend(0..sample.num_rows());
            order.sort_unstable_by_key(|row| sample.row(*row));
        }
        Ok(Self(axes))
    }

    /// How far along the curve each row lies.
    fn places(&self, batch: &RecordBatch) -> Result<ArrayRef, ArrowError> {
        let bits = SAMPLE_ROWS.ilog2().min(u64::BITS / self.0.len() as u32);
        let ranks = self.0.iter().map(|axis| axis.ranks(batch, bits));
        let (ranks, mut point) = (ranks.collect::<Result<Vec<_>, _>>()?, Vec::new());
        let places = (0..batch.num_rows()).map(|row| {
            point.clear();
            point.extend(ranks.iter().map(|axis| axis[row]));
            hilbert_index(&mut point, bits)
        });
        Ok(Arc::new(UInt64Array::from_iter_values(places)))
    }
}

impl Axis {
    fn new(field: &FieldRef) -> Result<Self, ArrowError> {
        let converter = RowConverter::new(vec![SortField::new(field.data_type().clone())])?;
        let (column, sample) = (field.name().clone(), converter.empty_rows(0, 0));
        Ok(Self { column, converter, sample, order: Vec::new() })
    }

    /// For each row, how much of the sample is lower, as a fraction of so many bits.
    fn ranks(&self, batch: &RecordBatch, bits: u32) -> Result<Vec<u32>, ArrowError> {
        let column = batch.column(batch.schema_ref().index_of(&self.column)?);
        let values = self.converter.convert_columns(std::slice::from_ref(column))?;
        let ranks = values.iter().map(|value| {
            let lower = self.order.partition_point(|row| self.sample.row(*row) < value);
            ((lower << bits) / (self.order.len() + 1)) as u32
        });
        Ok(ranks.collect())
    }
}

/// A point's distance along the curve, by Skilling's method ("Programming the Hilbert curve", 2004).
fn hilbert_index(point: &mut [u32], bits: u32) -> u64 {
    // From the coarsest level down, turn and mirror what is finer, as the curve's part there is.
    for level in (1..bits).rev() {
        let finer = (1 << level) - 1;
        for axis in 0..point.len() {
            if point[axis] >> level & 1 == 1 {
                point[0] ^= finer;
            } else {
                let differing = (point[0] ^ point[axis]) & finer;
                point[0] ^= differing;
                point[axis] ^= differing;
            }
        }
    }
    // The bits, interleaved, are now the distance in Gray code.
    let code = (0..bits).rev().flat_map(|level| point.iter().map(move |it| it >> level & 1));
    code.fold(0, |index, bit| index << 1 | (index & 1) ^ u64::from(bit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_curve_visits_every_cell_and_never_jumps() {
        for (axes, bits) in [(1, 5), (2, 4), (3, 3), (4, 2)] {
            let cell =
                |n: u32| Vec::from_iter((0..axes).map(|it| (n >> (it * bits)) % (1 << bits)));
            let mut cells = Vec::from_iter((0..1 << (axes * bits)).map(cell));
            cells.sort_by_key(|cell| hilbert_index(&mut cell.clone(), bits));
            for pair in cells.windows(2) {
                let steps = pair[0].iter().zip(&pair[1]).map(|(a, b)| a.abs_diff(*b));
                assert_eq!(steps.sum::<u32>(), 1, "{pair:?}");
            }
        }
    }
}
