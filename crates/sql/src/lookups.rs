//! A change that joins its table on the whole key. It need read only the rows of its source's keys,
//! and a later pass needs only the source's rows of the keys that have changed.
//!
//! The other side of the join is run first and kept, so that the keys which are looked up in the
//! key index are exactly those that the join will meet, even if that side draws them at random.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{cast, filter_record_batch, interleave_record_batch, take_record_batch};
use arrow::datatypes::{DataType, FieldRef, Float64Type, SchemaRef};
use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::{Cast, Expr, Join, JoinType, LogicalPlan};
use datafusion::physical_plan::PhysicalExpr;
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Located, NotRedone, Result, TableView};
use ledgerline_data::memory::BATCH_ROWS;
use ledgerline_data::{
    KeyCollector, Keys, ROW_ID_COLUMN, Shape, Task, arrow_type, compute, key_hashes, parallelism,
};
use ledgerline_expr::column_of;
use ledgerline_format::{Field, RowId};
use tokio::sync::OnceCell;

use crate::change::TARGET;
use crate::edits::WithIds;
use crate::engine::Engine;
use crate::kept::{self, Room};
use crate::{failed, invalid, redo};

/// The name of the other side, once it is kept.
pub const SOURCE: &str = "@source";
/// The index is asked for no more keys than this.
const MOST_LOOKUPS: usize = 1 << 20;
/// Gathering a key takes as long as decoding so many bytes.
const EFFORT_PER_KEY: u64 = 64;
/// What is worth keeping for the index's sake alone.
pub const ROOM_FOR_LOOKUPS: Room = Room { rows: MOST_LOOKUPS, bytes: 256 << 20 };

/// A join in which a row of the target meets only those of the other side that give its key.
pub struct KeyJoin {
    join: Join,
    other_side: LogicalPlan,
    /// For each column of the key, what it must equal.
    values: Vec<Expr>,
    /// Whether it drops each row of the target whose key the other side does not give.
    pub drops_the_rest: bool,
}

impl KeyJoin {
    /// The first that the target's rows meet in an optimized plan. Later joins are those of subqueries.
    pub fn of(plan: &LogicalPlan, shape: &Shape) -> Option<Self> {
        use JoinType::{Full, Inner, Left, LeftSemi, Right, RightSemi};
        let mut node = Some(plan).filter(|plan| kept::scans_of(plan, TARGET).len() == 1)?;
        while !node.inputs().into_iter().any(is_target) {
            node = node.inputs().into_iter().find(|it| !kept::scans_of(it, TARGET).is_empty())?;
        }
        let LogicalPlan::Join(join) = node else { return None };
        let is_left = is_target(&join.left);
        let other = if is_left { &join.right } else { &join.left };
        let drops_the_rest = match (join.join_type, is_left) {
            (Inner | LeftSemi | RightSemi, _) | (Right, true) | (Left, false) => true,
            (Full | Left | Right, _) => false,
            _ => return None,
        };
        let values = shape.key().map(|field| {
            let pairs = join.on.iter().map(|(a, b)| if is_left { (a, b) } else { (b, a) });
            let is_it =
                |mine| column_compared(shape, mine).is_some_and(|column| column.id == field.id);
            let mut pairs = pairs.filter(|(mine, value)| is_it(mine) && !value.is_volatile());
            pairs.next().map(|(_, value)| value.clone())
        });
        let values = values.collect::<Option<Vec<_>>>().filter(|values| !values.is_empty())?;
        let other_side = kept::stands_alone(other).then(|| (**other).clone())?;
        Some(Self { join: join.clone(), other_side, values, drops_the_rest })
    }

    /// Runs the other side, and has `plan` read it from memory. Or else says why that is of no use.
    pub async fn keep(
        self,
        plan: &mut LogicalPlan,
        shape: &Shape,
        room: &mut Room,
        engine: &Engine,
    ) -> Result<Result<Source, NotRedone>> {
        let Some(rows) = room.fill(&self.other_side, engine).await? else {
            return Ok(Err(NotRedone::TooLarge));
        };
        let schema = self.other_side.schema().clone();
        let values = self.values.iter().map(|value| engine.compile(value, &schema));
        let keying = Keying { shape: shape.clone(), values: values.collect::<Result<_>>()? };
        let Some(keys) = keying.keys(&rows).await?.map(Arc::new) else {
            return Ok(Err(NotRedone::InsertsWithoutKey));
        };
        let scan = kept::scan_of(SOURCE, rows.clone(), &schema)?;
        // A subquery may have an equal part, which must not be cut down with this one.
        let join = LogicalPlan::Join(self.join);
        *plan = kept::replace(
            plan.clone(),
            &join,
            &kept::replace(join.clone(), &self.other_side, &scan)?,
        )?;
        let (drops_the_rest, places) = (self.drops_the_rest, OnceCell::new());
        Ok(Ok(Source { keys, drops_the_rest, rows, schema, keying, places }))
    }
}

/// The other side of a [`KeyJoin`], in memory.
#[derive(Debug)]
pub struct Source {
    pub keys: Arc<Keys>,
    pub drops_the_rest: bool,
    rows: Vec<RecordBatch>,
    schema: DFSchemaRef,
    keying: Keying,
    /// Ascending.
    places: OnceCell<Vec<Place>>,
}

/// The key of a row, with its batch and its place in that.
type Place = (u128, u32, u32);

impl Source {
    /// A plan with the same result, which reads from `view` only the rows that the index finds. If it
    /// wants only their keys and ids, it reads none of them, and they are given too.
    pub async fn narrow(
        &self,
        plan: LogicalPlan,
        view: &TableView,
    ) -> Result<(LogicalPlan, Option<Arc<Located>>)> {
        let Self { keys, drops_the_rest, .. } = self;
        if !drops_the_rest || keys.hashes().len() > MOST_LOOKUPS {
            return Ok((plan, None));
        }
        // Floats that are equal need not be the same.
        let is_known = |field: &FieldRef| {
            field.name() == ROW_ID_COLUMN
                || view.shape().key().any(|key| key.name == *field.name())
                    && !field.data_type().is_floating()
        };
        let scan = kept::scans_of(&plan, TARGET).pop().filter(|scan| {
            view.may_have_index() && scan.projected_schema.fields().iter().all(is_known)
        });
        let Some(scan) = scan else {
            let target = WithIds::new(&view.narrowed(keys.hashes(), keys.filter()).await?);
            return Ok((kept::redirect(plan, TARGET, Arc::new(target))?, None));
        };
        view.note_read(&redo::filter_of(&plan, view.shape()));
        let (located, places) = futures::try_join!(view.locate(keys), self.places())?;
        let rows = located.rows.chunks(BATCH_ROWS as usize);
        let rows = rows.map(|rows| self.as_target(rows, places, scan.projected_schema.inner()));
        let known = kept::scan_of(TARGET, rows.collect::<Result<_>>()?, &scan.projected_schema)?;
        Ok((kept::replace(plan, &LogicalPlan::TableScan(scan), &known)?, Some(Arc::new(located))))
    }

    /// Rows of the target with these ids and hashes, whose keys' values are taken from its own rows.
    fn as_target(
        &self,
        rows: &[(RowId, u128)],
        places: &[Place],
        schema: &SchemaRef,
    ) -> Result<RecordBatch> {
        let place = |(_, key): &(RowId, u128)| {
            let found = places.binary_search_by_key(key, |place| place.0).map(|at| places[at]);
            found.map(|(_, batch, row)| (batch as usize, row as usize)).map_err(invalid)
        };
        let picked = rows.iter().map(place).collect::<Result<Vec<_>>>()?;
        let given = interleave_record_batch(&Vec::from_iter(&self.rows), &picked);
        let (keys, _) = self.keying.of(&given.map_err(invalid)?)?;
        let ids = Int64Array::from_iter_values(rows.iter().map(|(id, _)| id.cast_signed()));
        let ids: ArrayRef = Arc::new(ids);
        let column = |field: &FieldRef| keys.column_by_name(field.name()).unwrap_or(&ids).clone();
        let columns = schema.fields().iter().map(column).collect();
        RecordBatch::try_new(schema.clone(), columns).map_err(invalid)
    }

    async fn places(&self) -> Result<&Vec<Place>> {
        self.places.get_or_try_init(|| self.find_places()).await
    }

    /// A plan in which it has only the rows of these keys, which must differ.
    pub async fn cut_down(&self, plan: LogicalPlan, keys: &[u128]) -> Result<LogicalPlan> {
        let places = self.places().await?;
        let of_key = |key: &u128| {
            let first = places.partition_point(|(other, ..)| other < key);
            places[first..]
                .iter()
                .take_while(|it| it.0 == *key)
                .map(|it| (it.1, it.2))
                .collect::<Vec<_>>()
        };
        let mut wanted = Vec::from_iter(keys.iter().flat_map(of_key));
        wanted.sort_unstable();
        let batches = wanted.chunk_by(|a, b| a.0 == b.0).map(|of_batch| {
            let rows = UInt32Array::from_iter_values(of_batch.iter().map(|(_, row)| *row));
            take_record_batch(&self.rows[of_batch[0].0 as usize], &rows).map_err(invalid)
        });
        let schema = self.rows.first().map_or(self.schema.inner(), RecordBatch::schema_ref);
        kept::redirect(plan, SOURCE, kept::table_of(batches.collect::<Result<_>>()?, schema)?)
    }

    async fn find_places(&self) -> Result<Vec<Place>> {
        let each = self.rows.iter().cloned().zip(0..).map(|(batch, number)| {
            let keying = self.keying.clone();
            Task::spawn(compute(ledgerline_data::weight(&batch), move || {
                let (keys, is_whole) = keying.of(&batch)?;
                let rows = key_hashes(&keying.shape, &keys)?
                    .into_iter()
                    .zip(is_whole.values().set_indices());
                Ok(Vec::from_iter(rows.map(|(key, row)| (key, number, row as u32))))
            }))
        });
        let mut places = try_join_all(Vec::from_iter(each)).await?.concat();
        compute(size_of_val(&places[..]) as u64, move || {
            places.sort_unstable();
            Ok(places)
        })
        .await
    }
}

/// Works out which key each row of the other side gives.
#[derive(Clone, Debug)]
struct Keying {
    shape: Shape,
    values: Vec<Arc<dyn PhysicalExpr>>,
}

impl Keying {
    /// The keys that a batch gives, and which of its rows give them. A value that is null, or out of
    /// its column's range, is no row's key.
    fn of(&self, batch: &RecordBatch) -> Result<(RecordBatch, BooleanArray)> {
        let mut columns = Vec::new();
        for (field, value) in self.shape.key().zip(&self.values) {
            columns.push((&field.name, evaluate(value, batch, &arrow_type(&field.kind))?));
        }
        let all = RecordBatch::try_from_iter(columns).map_err(invalid)?;
        let is_whole = |row| Some(all.columns().iter().all(|column| column.is_valid(row)));
        let is_whole = (0..all.num_rows()).map(is_whole).collect();
        Ok((filter_record_batch(&all, &is_whole).map_err(invalid)?, is_whole))
    }

    /// Whether a float is so large that several whole numbers equal it.
    fn is_vague(&self, batch: &RecordBatch) -> Result<bool> {
        for (field, value) in self.shape.key().zip(&self.values) {
            let digits = match value.data_type(batch.schema_ref()).map_err(failed)? {
                _ if !arrow_type(&field.kind).is_integer() => continue,
                DataType::Float32 => f32::MANTISSA_DIGITS,
                DataType::Float64 => f64::MANTISSA_DIGITS,
                _ => continue,
            };
            let (numbers, least) =
                (evaluate(value, batch, &DataType::Float64)?, f64::from(digits).exp2());
            let mut numbers = numbers.as_primitive::<Float64Type>().iter().flatten();
            if numbers.any(|it| it.is_finite() && it.abs() >= least) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// None if a row may give several.
    async fn keys(&self, rows: &[RecordBatch]) -> Result<Option<Keys>> {
        let of_batch = |batch: &RecordBatch| {
            let (this, batch) = (self.clone(), batch.clone());
            compute(batch.num_rows() as u64 * EFFORT_PER_KEY, move || {
                let mut keys = KeyCollector::new(&this.shape)?;
                if this.is_vague(&batch)? {
                    return Ok(None);
                }
                keys.add(&this.shape, &this.of(&batch)?.0).map(|()| Some(keys))
            })
        };
        let mut each =
            stream::iter(Vec::from_iter(rows.iter().map(of_batch))).buffered(parallelism());
        let mut all = KeyCollector::new(&self.shape)?;
        while let Some(keys) = each.try_next().await? {
            let Some(keys) = keys else { return Ok(None) };
            all.join(keys)?;
        }
        compute(size_of_val(all.hashes()) as u64, move || Ok(Some(all.distinct()))).await
    }
}

fn evaluate(value: &Arc<dyn PhysicalExpr>, batch: &RecordBatch, to: &DataType) -> Result<ArrayRef> {
    let given = value.evaluate(batch).and_then(|it| it.into_array(batch.num_rows()));
    cast(&given.map_err(failed)?, to).map_err(invalid)
}

/// The column that one side of an equality is, perhaps in a type from which a cast gives it back.
fn column_compared<'a>(shape: &'a Shape, side: &Expr) -> Option<&'a Field> {
    use DataType::{Date32, Decimal128, Decimal256, Float32, Float64, Timestamp};
    let Expr::Cast(Cast { expr, field: to }) = side else { return column_of(shape, side) };
    let field = column_of(shape, expr)?;
    let is_utc = |zone: &Option<Arc<str>>| zone.as_deref().is_none_or(|it| it == "UTC");
    let comes_back = match (&arrow_type(&field.kind), to.data_type()) {
        (Decimal128(_, from), Decimal128(_, to) | Decimal256(_, to)) => from <= to,
        (Decimal128(digits, _), Float64) => u32::from(*digits) <= f64::DIGITS,
        (from, Decimal128(_, 0..) | Decimal256(_, 0..) | Float32 | Float64) => from.is_integer(),
        (Timestamp(from, own), Timestamp(to, zone)) => {
            from <= to && if own.is_some() { zone.is_some() } else { is_utc(zone) }
        }
        (Date32, Timestamp(_, zone)) => is_utc(zone),
        _ => false,
    };
    column_of(shape, side).or(comes_back.then_some(field))
}

/// Whether a plan gives rows of the target, with their columns as they are.
fn is_target(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => scan.table_name.table() == TARGET,
        LogicalPlan::SubqueryAlias(alias) => is_target(&alias.input),
        LogicalPlan::Filter(filter) => is_target(&filter.input),
        LogicalPlan::Projection(projection) => {
            projection.expr.iter().all(|expr| matches!(expr, Expr::Column(_)))
                && is_target(&projection.input)
        }
        _ => false,
    }
}
