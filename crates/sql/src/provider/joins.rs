//! Tells a scan which keys the other side of its join has, so that it can leave out the other rows.
//!
//! A hash join gathers all its left side before it starts its right. In between, the right side's
//! plan is rebuilt around a narrower scan. Only steps that are known to allow that are passed.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, filter_record_batch, max, min};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result, ScalarValue};
use datafusion::datasource::source::DataSourceExec;
use datafusion::logical_expr::{ident, lit};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::build_join_schema;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryFutureExt};
use ledgerline::{Batches, Formula, Gone, LiveFile, TableView};
use ledgerline_data::Reader;
use ledgerline_expr::{NamedKeys, filter_for};
use ledgerline_format::{Filter, IdSet};
use tokio::sync::OnceCell;

use super::Shares;
use super::deal::Hand;
use crate::{failed, to_datafusion};

/// One thread goes through the left side's keys, while the others wait.
const MOST_KEYS: usize = 2 << 20;
/// Files and row groups are skipped by each of so many keys, or else by the lowest and highest.
const MOST_LISTED: usize = 256;
/// With this many rows for each key, the key's column is read first.
const ROWS_A_RARE_KEY: usize = 1024;
const MOST_BITS: u64 = 32 << 20;
/// So about one row in this many passes by chance, where keys go by their hashes.
const BITS_A_HASH: u64 = 4096;
/// Steps that give the rows of their one input, in the same columns.
const PASSING: [&str; 7] = [
    "CoalescePartitionsExec",
    "CooperativeExec",
    "RepartitionExec",
    "SortExec",
    "SpillingJoin",
    "Unsorted",
    "Watched",
];

type Plan = Arc<dyn ExecutionPlan>;

/// A join's right side, less some of the rows that match none of these, which are all its left.
pub fn narrowed_right(join: &HashJoinExec, left: &[&RecordBatch]) -> Result<Plan> {
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi, RightSemi};
    let mut right = join.right().clone();
    if !matches!(join.join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark | RightSemi)
        || join.null_equality != NullEquality::NullEqualsNothing
        || join.null_aware
    {
        return Ok(right);
    }
    for (from, to) in join.on().iter().filter_map(|(from, to)| place(from).zip(place(to))) {
        if join.left().schema().field(from).data_type() == right.schema().field(to).data_type() {
            let keys = Vec::from_iter(left.iter().map(|batch| batch.column(from)));
            right = narrowed(&right, to, &keys)?.unwrap_or(right);
        }
    }
    Ok(right)
}

fn place(expr: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    expr.downcast_ref::<Column>().map(Column::index)
}

/// A plan that may lack the rows whose `column` has none of the keys.
fn narrowed(plan: &Plan, column: usize, keys: &[&ArrayRef]) -> Result<Option<Plan>> {
    if plan.fetch().is_some() {
        return Ok(None);
    }
    if let Some(source) = plan.downcast_ref::<DataSourceExec>() {
        let Some(shares) = source.data_source().downcast_ref::<Shares>() else { return Ok(None) };
        return Ok(shares.among(column, keys)?.map(|it| DataSourceExec::from_data_source(it) as _));
    }
    let Some((input, column)) = origin(plan, column) else { return Ok(None) };
    let mut inputs = Vec::from_iter(plan.children().into_iter().cloned());
    let Some(narrower) = narrowed(&inputs[input], column, keys)? else { return Ok(None) };
    inputs[input] = narrower;
    replace_children_if_necessary(plan.clone(), inputs).map(Some)
}

/// The input and the column that a step copies one of its columns from, if to leave out the rows with
/// some value there only leaves out those with that value here.
fn origin(plan: &Plan, column: usize) -> Option<(usize, usize)> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
    if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        Some((0, filter.projection().as_ref().map_or(column, |places| places[column])))
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        Some((0, place(&projection.expr()[column].expr)?))
    } else if let Some(groups) = plan.downcast_ref::<AggregateExec>() {
        let is_plain = groups.group_expr().is_single() && groups.limit_options().is_none();
        Some((0, place(&groups.group_expr().expr().get(column).filter(|_| is_plain)?.0)?))
    } else if let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|it| !it.null_aware) {
        let (_, all) =
            build_join_schema(&join.left.schema(), &join.right.schema(), &join.join_type);
        let from = &all[join.projection.as_ref().map_or(column, |places| places[column])];
        match (from.side, join.join_type) {
            (JoinSide::Left, Inner | Left | LeftSemi | LeftAnti) => Some((0, from.index)),
            (JoinSide::Right, Inner | Right | RightSemi | RightAnti) => Some((1, from.index)),
            _ => None,
        }
    } else {
        PASSING.contains(&plan.name()).then_some((0, column))
    }
}

impl Shares {
    /// The same scan, less some of the rows whose `column` has none of the keys.
    fn among(&self, column: usize, keys: &[&ArrayRef]) -> Result<Option<Self>> {
        let count: usize = keys.iter().map(|keys| keys.len()).sum();
        let rows = self.statistics.num_rows.get_value().copied().unwrap_or_default();
        let (shape, field) = (self.view.shape(), self.reader.schema().field(column));
        let (name, kind) = (field.name(), field.data_type());
        if count > MOST_KEYS.min(rows) || kind.is_floating() || kind.is_nested() {
            return Ok(None);
        }
        let (mut narrower, mut condition) = (self.clone(), lit(true));
        let is_rare = count < rows / ROWS_A_RARE_KEY;
        // To hash a row costs about as much as to join it, so it pays only by what is not read.
        if (is_number(kind) || is_rare)
            && let Some(bits) = KeyBits::of(keys)?.map(Arc::new)
        {
            if is_number(kind) {
                let end = |end| ScalarValue::Int64(Some(end)).cast_to(kind).map(lit);
                condition = ident(name).between(end(bits.low)?, end(bits.high)?);
                narrower.joined.push((column, bits.clone()));
            }
            if is_rare {
                let field = shape.column(name).map_err(to_datafusion)?;
                narrower.reader = narrower.reader.sifting(vec![field.clone()], bits);
            }
        }
        if count <= MOST_LISTED {
            let cells = keys.iter().flat_map(|keys| (0..keys.len()).map(move |row| (keys, row)));
            let cells = cells.filter(|(keys, row)| keys.is_valid(*row));
            let list = cells.map(|(keys, row)| ScalarValue::try_from_array(keys, row).map(lit));
            condition = ident(name).in_list(list.collect::<Result<_>>()?, false);
        }
        let filter = filter_for(shape, &condition);
        if is_rare
            && self.view.gains_by_narrowing()
            && let Some(hashes) = NamedKeys::new(shape, [&condition]).only_hashes()
        {
            let (view, filter, found) = (self.view.clone(), filter.clone(), OnceCell::new());
            narrower.lookup = Some(Arc::new(Lookup { view, hashes, filter, found }));
        }
        let narrow = |mut hand: Hand| {
            hand.files.retain(|live| filter.may_match(&live.file.bounds));
            hand
        };
        let hands = self.hands.iter().cloned().map(narrow).collect();
        Ok(Some(Self { hands, reader: narrower.reader.skipping(filter), ..narrower }))
    }
}

/// Keys to look up in the key index, once for all of a scan's partitions.
#[derive(Debug)]
pub struct Lookup {
    view: TableView,
    hashes: Vec<u128>,
    filter: Filter,
    /// The view that is narrowed to them, and its files.
    found: OnceCell<(TableView, IdSet)>,
}

impl Lookup {
    /// The live rows of some files that have those keys, and perhaps others.
    pub fn read(self: Arc<Self>, reader: Reader, mut files: Vec<LiveFile>, gone: Gone) -> Batches {
        let rows = async move {
            let find = || async {
                let view = self.view.narrowed(&self.hashes, &self.filter).await?;
                let files = view.files(&self.filter).await?.iter().map(|live| live.id).collect();
                ledgerline::Result::<_>::Ok((view, files))
            };
            let (view, holders) = self.found.get_or_try_init(find).await?;
            files.retain(|live| holders.contains(live.id));
            Ok(view.read_without(reader, files, gone))
        };
        rows.try_flatten_stream().boxed()
    }
}

/// A bit for each whole number in the range of some keys. In a wide range, numbers share bits.
/// A key of another type goes by its hash.
#[derive(Debug)]
pub struct KeyBits {
    low: i64,
    high: i64,
    /// There are a power of two of them.
    words: Vec<u64>,
}

impl KeyBits {
    /// None if there are no keys but nulls.
    fn of(keys: &[&ArrayRef]) -> Result<Option<Self>> {
        let most_bits = match keys.iter().all(|keys| is_number(keys.data_type())) {
            true => MOST_BITS,
            false => {
                keys.iter().map(|keys| keys.len() as u64 * BITS_A_HASH).sum::<u64>().min(MOST_BITS)
            }
        };
        let keys = keys.iter().map(|keys| numbers(keys)).collect::<Result<Vec<_>>>()?;
        let ends = keys.iter().filter_map(min).min().zip(keys.iter().filter_map(max).max());
        let Some((low, high)) = ends else { return Ok(None) };
        let words = (high.abs_diff(low).min(most_bits - 1) / 64 + 1).next_power_of_two();
        let mut bits = Self { low, high, words: vec![0; words as usize] };
        for key in keys.iter().flatten().flatten() {
            let (word, bit) = bits.place(key);
            bits.words[word] |= bit;
        }
        Ok(Some(bits))
    }

    fn place(&self, key: i64) -> (usize, u64) {
        let offset = key.wrapping_sub(self.low).cast_unsigned();
        ((offset / 64) as usize & (self.words.len() - 1), 1 << (offset % 64))
    }

    /// What it says of a null means nothing.
    fn may_hold(&self, values: &ArrayRef) -> Result<BooleanArray> {
        let values = numbers(values)?;
        let may_hold = |row| {
            let (key, (word, bit)) = (values.value(row), self.place(values.value(row)));
            (self.words[word] & bit != 0) & (key >= self.low) & (key <= self.high)
        };
        Ok(BooleanBuffer::collect_bool(values.len(), may_hold).into())
    }

    /// A batch without the rows that match nothing, if they are enough to pay for the copy.
    pub fn thin(&self, batch: RecordBatch, column: usize) -> Result<RecordBatch> {
        let stay = self.may_hold(batch.column(column))?;
        match stay.true_count() * 4 > batch.num_rows() * 3 {
            true => Ok(batch),
            false => Ok(filter_record_batch(&batch, &stay)?),
        }
    }
}

impl Formula for KeyBits {
    fn evaluate(&self, batch: &RecordBatch) -> ledgerline::Result<ArrayRef> {
        Ok(Arc::new(self.may_hold(batch.column(0)).map_err(failed)?))
    }
}

fn is_number(kind: &DataType) -> bool {
    kind.is_signed_integer() || *kind == DataType::Date32
}

fn numbers(values: &ArrayRef) -> Result<Int64Array> {
    if !is_number(values.data_type()) {
        let mut hashes = vec![0; values.len()];
        create_hashes([values], &RandomState::with_seed(0), &mut hashes)?;
        let hashes = hashes.into_iter().map(u64::cast_signed).collect();
        return Ok(Int64Array::new(hashes, values.logical_nulls()));
    }
    Ok(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}
