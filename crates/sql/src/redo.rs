//! A change that stands alone, as the core redoes it: its plan, run on the rows that have changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::tree_node::TreeNodeRecursion::{Jump, Stop};
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, Operator};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use ledgerline::{Edit, Extent, Filter, NotRedone, Result, Statement, Table};
use ledgerline_data::memory::Allowance;
use ledgerline_data::{Keys, Shape, key_hashes};
use ledgerline_expr::language::{may_vary, with_one_nan};
use ledgerline_expr::{NamedKeys, filter_for};

use crate::change::TARGET;
use crate::edits::Layout;
use crate::engine::Engine;
use crate::kept::{self, Room};
use crate::lookups::Source;
use crate::{Answer, failed, invalid};

/// The name of the column that the planner adds for a subquery under an `OR`.
const MARK: &str = "mark";

/// A statement keeps its sources in at most one part in this many of its process's memory.
const MEMORY_SHARE: u64 = 8;

/// How much of its sources a statement keeps, so that it can be redone.
pub fn room() -> Room {
    let bytes = usize::try_from(Allowance::now().limit() / MEMORY_SHARE).unwrap_or(usize::MAX);
    Room { rows: bytes / 128, bytes }
}

/// What bounds can tell of the rows that a plan reads from its target.
pub fn filter_of(plan: &LogicalPlan, shape: &Shape) -> Filter {
    let scans = kept::scans_of(plan, TARGET).into_iter();
    let each =
        scans.map(|it| Filter::And(it.filters.iter().map(|it| filter_for(shape, it)).collect()));
    Filter::Or(each.collect())
}

/// Whether an optimized plan goes on with a row of its target that matches no row of a source.
/// For a delete, it is enough that a source's own rows depend on what their tables lack.
pub fn minds_absence(plan: &LogicalPlan, is_delete: bool) -> Result<bool> {
    use JoinType::{Full, Left, LeftAnti, LeftMark, Right, RightAnti, RightMark};
    let has_target = |plan: &LogicalPlan| !kept::scans_of(plan, TARGET).is_empty();
    let marks_only_admit = marks_only_admit(plan).map_err(failed)?;
    let search = plan.apply(|step| match step {
        _ if !is_delete && !has_target(step) => Ok(Jump),
        _ if !has_target(step) && may_lose_rows(step) => Ok(Stop),
        LogicalPlan::Join(join) => match (join.join_type, has_target(&join.left)) {
            (LeftMark, true) | (RightMark, false) if marks_only_admit => {
                step.apply_subqueries(|_| Ok(Stop))
            }
            (Full, _) | (Left | LeftAnti | LeftMark, true) => Ok(Stop),
            (Right | RightAnti | RightMark, false) => Ok(Stop),
            _ => step.apply_subqueries(|_| Ok(Stop)),
        },
        _ => step.apply_subqueries(|_| Ok(Stop)),
    });
    Ok(search.map_err(failed)? == Stop)
}

/// Whether the column in which a join marks its matches serves only to let rows through a filter,
/// as in `id IN (...) OR other`.
fn marks_only_admit(plan: &LogicalPlan) -> datafusion::error::Result<bool> {
    fn is_used_otherwise(expr: &Expr, is_filter: bool) -> bool {
        match expr {
            Expr::Column(_) if is_filter => false,
            Expr::BinaryExpr(it) if is_filter && matches!(it.op, Operator::And | Operator::Or) => {
                is_used_otherwise(&it.left, true) || is_used_otherwise(&it.right, true)
            }
            _ => expr.column_refs().iter().any(|it| it.name == MARK),
        }
    }
    let uses_otherwise = |step: &LogicalPlan| {
        let is_filter = matches!(step, LogicalPlan::Filter(_));
        Ok(step.expressions().iter().any(|it| is_used_otherwise(it, is_filter)))
    };
    Ok(!plan.exists(uses_otherwise)?)
}

/// Whether a new row of a step's input can take away or change a row that the step gave.
fn may_lose_rows(step: &LogicalPlan) -> bool {
    use JoinType::{Inner, LeftSemi, RightSemi};
    match step {
        LogicalPlan::Aggregate(it) => !it.aggr_expr.is_empty(),
        LogicalPlan::Join(it) => !matches!(it.join_type, Inner | LeftSemi | RightSemi),
        LogicalPlan::Sort(it) => it.fetch.is_some(),
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) => true,
        _ => false,
    }
}

/// Keeps the other sides of a plan, as far as they fit. Fails if what is left may vary.
pub async fn keep_sides(
    plan: &mut LogicalPlan,
    mut room: Room,
    engine: &Engine,
) -> Result<Result<(), NotRedone>> {
    let mut outcome = Ok(());
    for (side, number) in kept::sides(plan).into_iter().zip(0..) {
        if matches!(&side, LogicalPlan::TableScan(it) if it.table_name.table() == crate::lookups::SOURCE)
        {
            continue;
        }
        let rows = match kept::stands_alone(&side) {
            true => room.fill(&side, engine).await,
            false => Ok(None),
        };
        match rows {
            Ok(Some(rows)) => {
                let scan = kept::scan_of(&format!("@kept {number}"), rows, side.schema())?;
                *plan = kept::replace(plan.clone(), &side, &scan)?;
            }
            // The statement may never need the value that failed.
            Ok(None) | Err(ledgerline::Error::InvalidInput(_)) => {
                if may_vary(&side).map_err(failed)? {
                    outcome = Err(NotRedone::Varies);
                }
            }
            Err(error) => return Err(error),
        }
    }
    Ok(outcome)
}

pub struct Rerun {
    /// Optimized, and with its other sides kept.
    pub plan: LogicalPlan,
    pub source: Option<Source>,
    pub extent: Extent,
    pub shape: Shape,
    pub layout: Arc<Layout>,
    pub answer: Answer,
    pub engine: Engine,
}

/// What the result of an optimized plan depends on. If it inserts, `source` must be present.
pub fn extent_of(
    plan: &LogicalPlan,
    shape: &Shape,
    source: Option<&Source>,
    inserts: bool,
    sources: Vec<(Table, ledgerline::Version)>,
    minds_absence: bool,
) -> Extent {
    let joined = source.filter(|it| it.drops_the_rest).map(|it| it.keys.clone());
    let by_key = joined.as_ref().map_or(Filter::ALL, |keys| keys.filter().clone());
    if inserts {
        // A row that it does not match may still have a key that it would insert.
        let inserts = source.map(|it| it.keys.clone());
        return Extent { filter: by_key, only: joined, inserts, sources, minds_absence };
    }
    let filter = Filter::And(vec![filter_of(plan, shape), by_key]);
    let named = || match &kept::scans_of(plan, TARGET)[..] {
        [scan] if shape.key().next().is_some() => {
            NamedKeys::new(shape, &scan.filters).only_hashes()
        }
        _ => None,
    };
    let only = joined.or_else(|| Some(Arc::new(Keys::new(named()?, filter.clone()))));
    Extent { filter, only, inserts: None, sources, minds_absence }
}

impl Statement for Rerun {
    fn extent(&self) -> &Extent {
        &self.extent
    }

    fn edits(
        &self,
        rows: Vec<RecordBatch>,
        keys: Vec<u128>,
    ) -> BoxFuture<'_, Result<BoxStream<'_, Result<Edit>>>> {
        Box::pin(async move {
            let mut plan = self.plan.clone();
            if let Some(source) = &self.source {
                let mut keys = BTreeSet::from_iter(keys);
                for batch in &rows {
                    keys.extend(key_hashes(&self.shape, batch)?);
                }
                plan = source.cut_down(plan, &Vec::from_iter(keys)).await?;
            }
            let schema = rows.first().ok_or_else(|| invalid("a pass needs a batch"))?.schema();
            let rows = rows.iter().map(|batch| with_one_nan(batch).map_err(failed));
            let target = kept::table_of(rows.collect::<Result<_>>()?, &schema)?;
            let plan = kept::redirect(plan, TARGET, target)?;
            let rows = self.answer.guard(self.engine.run_optimized(&plan).await?);
            Ok(rows.map(|batch| self.layout.split(&batch?)).boxed())
        })
    }
}

impl std::fmt::Debug for Rerun {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Rerun").finish_non_exhaustive()
    }
}
