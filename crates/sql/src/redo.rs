//! A change that stands alone, as the core redoes it: its plan, run on the rows that have changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::logical_expr::LogicalPlan;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use ledgerline::{Edit, Extent, Filter, NamedView, NotRedone, Result, Searched, Statement};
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

/// A statement keeps its sources in at most one part in this many of its process's memory.
const MEMORY_SHARE: u64 = 8;

/// How much of its sources a statement keeps, so that it can be redone.
pub fn room(memory_limit: Option<u64>) -> Room {
    let bytes = usize::try_from(Allowance::now().within(memory_limit).limit() / MEMORY_SHARE)
        .unwrap_or(usize::MAX);
    Room { rows: bytes / 128, bytes }
}

/// What bounds can tell of the rows that a plan reads from its target.
pub fn filter_of(plan: &LogicalPlan, shape: &Shape) -> Filter {
    let scans = kept::scans_of(plan, TARGET).into_iter();
    let each =
        scans.map(|it| Filter::And(it.filters.iter().map(|it| filter_for(shape, it)).collect()));
    Filter::Or(each.collect())
}

/// The keys that a plan names by constants, if it reads no row of its target that has another.
pub fn only_keys(plan: &LogicalPlan, shape: &Shape) -> Option<Vec<u128>> {
    match &kept::scans_of(plan, TARGET)[..] {
        [scan] if shape.key().next().is_some() => {
            NamedKeys::new(shape, &scan.filters).only_hashes()
        }
        _ => None,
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
    (sources, views): (Vec<Searched>, Vec<NamedView>),
) -> Extent {
    let joined = source.filter(|it| it.drops_the_rest).map(|it| it.keys.clone());
    let by_key = joined.as_ref().map_or(Filter::ALL, |keys| keys.filter().clone());
    if inserts {
        // A row that it does not match may still have a key that it would insert.
        let inserts = source.map(|it| it.keys.clone());
        return Extent { filter: by_key, only: joined, inserts, sources, views, is_by_name: true };
    }
    let filter = Filter::And(vec![filter_of(plan, shape), by_key]);
    let only =
        joined.or_else(|| Some(Arc::new(Keys::new(only_keys(plan, shape)?, filter.clone()))));
    Extent { filter, only, inserts: None, sources, views, is_by_name: true }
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
