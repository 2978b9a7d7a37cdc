//! A hash join that works in pieces when its left side does not fit in memory: a *Grace* join.
//!
//! The left side is gathered first. If the pool has room for it, DataFusion's join runs as it was
//! planned. If not, both sides are split on disk, and DataFusion joins one pair of pieces at a time.

use std::fmt;
use std::sync::{Arc, Mutex, OnceLock};

use arrow::array::RecordBatch;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::common::{DataFusionError, JoinType, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::joins::{HashJoinExec, HashJoinExecBuilder, PartitionMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PhysicalExpr,
    PlanProperties, execute_stream,
};
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};

use super::pieces::{Pieces, Sieve, split};
use super::{Plan, Spilled};
use crate::provider::narrowed_right;
use crate::stack::with_room;

/// What a hash table takes for each row, beside the row.
const ENTRY_BYTES: usize = 32;
/// DataFusion makes one batch of its left side, and a column of text can hold no more than this.
const MOST_HELD_BYTES: usize = i32::MAX as usize;
/// A piece that is still too large after so many splits holds few keys, and no split will help.
const DEEPEST: u64 = 3;
/// The sieves of one join take this fraction of the pool.
const SIEVES_PER_POOL: usize = 16;
const LARGEST_SIEVE_BYTES: usize = 64 << 20;

type Rows = BoxStream<'static, Result<RecordBatch>>;
type Gathering = Shared<BoxFuture<'static, Result<Arc<Left>, Arc<DataFusionError>>>>;

#[derive(Debug)]
pub struct SpillingJoin {
    join: Plan,
    /// Begun by the first partition to be read, for them all.
    left: OnceLock<Gathering>,
}

/// The whole left side, once it is gathered.
enum Left {
    /// The join, reading it from memory.
    Fits(Plan),
    /// Each of its partitions.
    Split(Vec<Arc<Split>>),
}

/// Some of the left side.
enum Gathered {
    Held(Vec<RecordBatch>, MemoryReservation),
    Split(Split),
}

struct Split {
    pieces: Pieces,
    sieve: Sieve,
    _sieve_memory: MemoryReservation,
}

impl SpillingJoin {
    pub fn around(join: Plan) -> Plan {
        Arc::new(Self { join, left: OnceLock::new() })
    }
}

impl DisplayAs for SpillingJoin {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for SpillingJoin {
    fn name(&self) -> &str {
        "SpillingJoin"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.join.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.join]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        children.pop().map(Self::around).ok_or_else(|| internal_datafusion_err!("no join"))
    }

    fn reset_state(self: Arc<Self>) -> Result<Plan> {
        Ok(Self::around(self.join.clone()))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let join = self.join.downcast_ref::<HashJoinExec>();
        let join = join.ok_or_else(|| internal_datafusion_err!("no hash join"))?;
        let run = Run { join: Arc::new(join.builder().build()?), context };
        let gather = || run.clone().gather_left().map_ok(Arc::new).map_err(Arc::new).boxed();
        let left = self.left.get_or_init(|| gather().shared()).clone();
        let rows = left.map(move |left| match &*left.map_err(DataFusionError::Shared)? {
            Left::Fits(join) => Ok(join.execute(partition, run.context)?.boxed()),
            Left::Split(partitions) => run.in_pieces(partitions, partition),
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows.try_flatten_stream())))
    }
}

/// A join that is being run.
#[derive(Clone)]
struct Run {
    join: Arc<HashJoinExec>,
    context: Arc<TaskContext>,
}

impl Run {
    async fn gather_left(self) -> Result<Left> {
        let left = self.join.left();
        let gather = async |partition| {
            let rows = left.execute(partition, self.context.clone())?.boxed();
            SpawnedTask::spawn(self.clone().gather(rows, 0)).join_unwind().await.map_err(stopped)?
        };
        let all =
            try_join_all((0..left.output_partitioning().partition_count()).map(gather)).await?;
        if all.iter().all(|it| matches!(it, Gathered::Held(..))) {
            let batches = Vec::from_iter(all.iter().flat_map(Gathered::batches));
            let right = with_room(|| narrowed_right(&self.join, &batches))?;
            let held = given(left, all.into_iter().map(Gathered::into_rows))?;
            let held = held.with_output_partitioning(left.output_partitioning().clone())?;
            let join = self.join.builder().with_new_children(vec![Arc::new(held), right]);
            return Ok(Left::Fits(join?.build_exec()?));
        }
        let split = async |gathered| match gathered {
            Gathered::Split(split) => Ok(Arc::new(split)),
            held => self.split_left(held.into_rows(), 0).await.map(Arc::new),
        };
        let partitions = try_join_all(all.into_iter().map(split)).await?;
        Ok(Left::Split(partitions))
    }

    async fn gather(self, mut rows: Rows, depth: u64) -> Result<Gathered> {
        let consumer = MemoryConsumer::new("join").with_can_spill(true);
        let memory = consumer.register(self.context.memory_pool());
        let (mut held, mut counter) = (Vec::new(), RecordBatchMemoryCounter::new());
        while let Some(batch) = rows.try_next().await? {
            let bytes = counter.count_batch(&batch) + batch.num_rows() * ENTRY_BYTES;
            held.push(batch);
            if memory.try_grow(bytes).is_err() || memory.size() > MOST_HELD_BYTES {
                let all = Gathered::Held(held, memory).into_rows().chain(rows).boxed();
                return self.split_left(all, depth).await.map(Gathered::Split);
            }
        }
        Ok(Gathered::Held(held, memory))
    }

    async fn split_left(&self, rows: Rows, depth: u64) -> Result<Split> {
        let pool = self.context.memory_pool();
        let partitions = self.join.left().output_partitioning().partition_count();
        let bytes = match pool.memory_limit() {
            MemoryLimit::Finite(size) if depth == 0 => {
                (size / SIEVES_PER_POOL / partitions).min(LARGEST_SIEVE_BYTES)
            }
            _ => 0,
        };
        let (mut sieve, memory) = (Sieve::new(bytes), MemoryConsumer::new("sieve").register(pool));
        memory.grow(bytes);
        let keys = self.join.on().iter().map(|(left, _)| left.clone()).collect();
        let note = |hash| {
            sieve.add(hash);
            true
        };
        let pieces = split(rows, &keys, depth, note).await?;
        Ok(Split { pieces, sieve, _sieve_memory: memory })
    }

    /// One partition of the result, in the order and of the length that the plan counts on.
    fn in_pieces(self, left: &[Arc<Split>], partition: usize) -> Result<Rows> {
        use JoinType::{Full, Left, LeftAnti, LeftMark, LeftSemi};
        let (join, context) = (self.join.clone(), self.context.clone());
        let is_shared = join.mode != PartitionMode::Partitioned;
        let left = left[if is_shared { 0 } else { partition }].clone();
        let right = match join.join_type {
            // What becomes of a left row depends on the whole right side, so one partition does all.
            Left | Full | LeftSemi | LeftAnti | LeftMark if is_shared => match partition {
                0 => execute_stream(join.right().clone(), context.clone())?,
                _ => return Ok(stream::empty().boxed()),
            },
            _ => join.right().execute(partition, context.clone())?,
        };
        let rows = self.join_pieces(left, right.boxed(), 0);
        let mut plan: Plan = Arc::new(given(&(join.clone() as Plan), [rows])?);
        if let Some(order) = join.properties().output_ordering() {
            plan = Arc::new(SortExec::new(order.clone(), plan));
        }
        if let Some(rows) = join.fetch() {
            plan = Arc::new(LocalLimitExec::new(plan, rows));
        }
        Ok(plan.execute(0, context)?.boxed())
    }

    fn join_pieces(self, left: Arc<Split>, right: Rows, depth: u64) -> Rows {
        use JoinType::{Full, Right, RightAnti, RightMark};
        let pairs = async move {
            let keys = self.join.on().iter().map(|(_, right)| right.clone()).collect();
            let keeps_all = matches!(self.join.join_type, Right | Full | RightAnti | RightMark);
            let right =
                split(right, &keys, depth, |it| keeps_all || left.sieve.may_hold(it)).await?;
            let pairs = stream::iter(left.pieces.clone().into_iter().zip(right));
            let joined = pairs.then(move |(left, right)| {
                self.clone().join_pair(read(left), read(right), depth + 1)
            });
            Result::<_>::Ok(joined.try_flatten())
        };
        pairs.try_flatten_stream().boxed()
    }

    async fn join_pair(self, mut left: Rows, right: Rows, depth: u64) -> Result<Rows> {
        if depth < DEEPEST {
            left = match self.clone().gather(left, depth).await? {
                Gathered::Split(left) => return Ok(self.join_pieces(left.into(), right, depth)),
                held => held.into_rows(),
            };
        }
        let Self { join, context } = self;
        let (left, right) = (given(join.left(), [left])?, given(join.right(), [right])?);
        let pair = HashJoinExecBuilder::new(
            Arc::new(left),
            Arc::new(right),
            join.on.clone(),
            join.join_type,
        )
        .with_filter(join.filter.clone())
        .with_projection_ref(join.projection.clone())
        .with_null_equality(join.null_equality)
        .with_partition_mode(PartitionMode::CollectLeft);
        Ok(pair.build()?.execute(0, context)?.boxed())
    }
}

impl Gathered {
    /// Those of its rows that are in memory.
    fn batches(&self) -> &[RecordBatch] {
        if let Self::Held(batches, _) = self { batches } else { &[] }
    }

    /// The memory is given back as the rows are handed on, to one who reserves it anew.
    fn into_rows(self) -> Rows {
        match self {
            Self::Held(batches, memory) => {
                let each = memory.size() / batches.len().max(1);
                stream::iter(batches).inspect(move |_| memory.shrink(each)).map(Ok).boxed()
            }
            Self::Split(split) => read(split.pieces.concat()),
        }
    }
}

fn read(piece: Vec<Spilled>) -> Rows {
    stream::iter(piece).map(|batch| batch.read()).boxed()
}

fn stopped(error: impl std::error::Error + Send + Sync + 'static) -> DataFusionError {
    DataFusionError::External(error.into())
}

/// A plan with the columns of `like`, whose partitions give these rows once.
fn given(like: &Plan, partitions: impl IntoIterator<Item = Rows>) -> Result<StreamingTableExec> {
    let once = |rows| Arc::new(Once { schema: like.schema(), rows: Mutex::new(Some(rows)) }) as _;
    let partitions = partitions.into_iter().map(once).collect();
    StreamingTableExec::try_new(like.schema(), partitions, None, [], false, None)
}

struct Once {
    schema: arrow::datatypes::SchemaRef,
    rows: Mutex<Option<Rows>>,
}

impl fmt::Debug for Once {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Once")
    }
}

impl PartitionStream for Once {
    fn schema(&self) -> &arrow::datatypes::SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let rows = self.rows.lock().ok().and_then(|mut rows| rows.take());
        let rows = rows.ok_or_else(|| internal_datafusion_err!("a join's rows were read twice"));
        Box::pin(RecordBatchStreamAdapter::new(
            self.schema.clone(),
            stream::iter([rows]).try_flatten(),
        ))
    }
}
