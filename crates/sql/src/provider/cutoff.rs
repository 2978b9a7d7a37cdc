//! A scan of which only the first rows in some order are wanted.
//!
//! While it is planned, it reads that column in the row groups whose bounds promise most, until it has
//! seen enough live rows that meet the query's condition. The last of those is its *cutoff*, and
//! becomes one more filter. So bounds only guide the search and rule rows out, as for any filter.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, new_empty_array};
use arrow::compute::{SortOptions, concat, filter, is_not_null, sort_limit};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result as Outcome, ScalarValue};
use datafusion::logical_expr::{Expr, TableType, ident, lit};
use datafusion::physical_plan::ExecutionPlan;
use futures::TryStreamExt;
use futures::future::try_join_all;
use ledgerline::{Formula, Gone, LiveFile, Result, TableView};
use ledgerline_data::{Reader, Search};
use ledgerline_expr::filter_for;
use ledgerline_expr::language::with_one_nan;
use ledgerline_format::{FileId, Filter};

use super::Provider;
use super::sieve::Test;

/// No more than this is read in one round of requests, which no search could beat.
const FEW_FILES: usize = 16;
const FEW_BYTES: u64 = 4 << 20;
/// Where bounds tell little, a search ends after this fraction of the rows, or after so many.
const SEARCHED_SHARE: u64 = 4;
const MOST_SEARCHED: u64 = 2 << 20;
const MOST_HELD_BYTES: usize = 32 << 20;
/// Each round of a search opens so many times the files of the last.
const WIDENING: usize = 8;
const FILES_AT_ONCE: usize = 128;

/// The first rows in an order of one column.
#[derive(Clone, Copy, Debug)]
pub struct First {
    pub order: SortOptions,
    pub rows: usize,
    /// Whether it matters which are given of the rows that tie.
    pub with_ties: bool,
}

/// A table that may leave out any row but those wanted, among the rows that meet a condition.
#[derive(Debug)]
pub struct FirstRows {
    pub table: Provider,
    pub wanted: Vec<(String, First)>,
    pub condition: Option<Expr>,
}

#[async_trait]
impl TableProvider for FirstRows {
    fn schema(&self) -> SchemaRef {
        self.table.schema()
    }

    fn table_type(&self) -> TableType {
        self.table.table_type()
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Outcome<Arc<dyn ExecutionPlan>> {
        self.table.plan(session, &self.table.names(projection), filters, limit, Some(self)).await
    }
}

/// A scan as it has been planned so far.
pub struct Planned<'a> {
    pub view: &'a TableView,
    pub files: &'a [LiveFile],
    pub gone: &'a Gone,
    pub filter: &'a Filter,
}

impl FirstRows {
    /// A condition that every wanted row meets, and the files that are still needed.
    pub(super) async fn narrow(
        &self,
        scan: Planned<'_>,
        session: &dyn Session,
    ) -> Result<Option<(Expr, Vec<LiveFile>)>> {
        let bytes = scan.files.iter().map(|live| live.file.bytes).fold(0, u64::saturating_add);
        if scan.files.len() <= FEW_FILES && bytes <= FEW_BYTES {
            return Ok(None);
        }
        let searches = self.wanted.iter().map(|(name, first)| {
            Cutoff::find(&scan, (name, *first), self.condition.as_ref(), session)
        });
        let found = try_join_all(searches).await?;
        let Some(found) = found.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let filter = |condition| filter_for(scan.view.shape(), condition);
        let tests =
            Vec::from_iter(found.iter().map(|it| (it, filter(&it.reached), filter(&it.passed))));
        let is_needed = |live: &&LiveFile| {
            tests.iter().any(|(cutoff, reached, passed)| {
                let may_tie = cutoff.with_ties || cutoff.opened.contains(&live.id);
                if may_tie { reached } else { passed }.may_match(&live.file.bounds)
            })
        };
        let files = scan.files.iter().filter(is_needed).cloned().collect();
        Ok(found.into_iter().map(|it| it.reached).reduce(Expr::or).map(|any| (any, files)))
    }
}

struct Cutoff {
    /// True of the rows that come no later than it.
    reached: Expr,
    /// True of those that come before it.
    passed: Expr,
    /// These hold enough rows that reach it.
    opened: BTreeSet<FileId>,
    with_ties: bool,
}

impl Cutoff {
    /// None if too few rows were seen. An error in the condition is left for the scan to meet.
    async fn find(
        Planned { view, files, gone, filter }: &Planned<'_>,
        (name, first): (&String, First),
        condition: Option<&Expr>,
        session: &dyn Session,
    ) -> Result<Option<Self>> {
        let rows = files.iter().map(|live| live.file.rows).fold(0, u64::saturating_add);
        let (shape, mut allowed) = (view.shape(), (rows / SEARCHED_SHARE).min(MOST_SEARCHED));
        let condition = condition.cloned().unwrap_or(lit(true));
        let tested = condition.column_refs().into_iter().map(|column| &column.name);
        let others = BTreeSet::from_iter(tested.filter(|other| *other != name));
        let columns = Vec::from_iter([name].into_iter().chain(others).cloned());
        // What it fetches ahead is wasted when it ends early.
        let reader = Reader::new(shape, &columns, None)?.one_of(usize::MAX).opening(FILES_AT_ONCE);
        let test = Test::of(condition, reader.schema(), session);
        let Some(test) = test.filter(|_| first.rows as u64 <= allowed) else { return Ok(None) };

        let search = Arc::new(Search::new(shape.column(name)?.id, first.order));
        let mut left = Vec::from_iter(files.iter());
        left.sort_by(|one, other| search.by_promise(&one.file.bounds, &other.file.bounds));
        let values = new_empty_array(reader.schema().field(0).data_type());
        let (mut best, mut opened, mut width) = (Best { first, values }, BTreeSet::new(), 1);
        while allowed > 0 {
            let better = best.conditions(name).map(|(_, passed)| filter_for(shape, &passed));
            let better = Filter::And(better.into_iter().chain([(*filter).clone()]).collect());
            left.retain(|live| better.may_match(&live.file.bounds));
            let round = Vec::from_iter(left.iter().take(width).map(|live| (*live).clone()));
            let ids = BTreeSet::from_iter(round.iter().map(|live| live.id));
            if round.is_empty() {
                break;
            }
            let reader = reader.clone().searching(search.clone(), width.div_ceil(WIDENING));
            let mut batches = view.read_without(reader.skipping(better), round, (*gone).clone());
            while allowed > 0
                && let Some(batch) = batches.try_next().await?
            {
                allowed = allowed.saturating_sub(batch.num_rows() as u64);
                if best.add(&batch, &test).is_none() {
                    return Ok(None);
                }
            }
            let unfinished = search.take_unfinished();
            left.retain(|live| !ids.contains(&live.id) || unfinished.contains(&live.id));
            opened.extend(ids);
            width = width.saturating_mul(WIDENING);
        }
        let with_ties = first.with_ties;
        Ok(best.conditions(name).map(|(reached, passed)| Self {
            reached,
            passed,
            opened,
            with_ties,
        }))
    }
}

/// The values of the first rows so far, in order. Nulls are left out unless they come first.
struct Best {
    first: First,
    values: ArrayRef,
}

impl Best {
    /// Takes in the first column of the rows that pass. None if it cannot.
    fn add(&mut self, batch: &RecordBatch, test: &(dyn Formula + 'static)) -> Option<()> {
        let First { order, rows, .. } = self.first;
        let values = with_one_nan(&batch.project(&[0]).ok()?).ok()?;
        let mut values = filter(values.column(0), &test.test(batch).ok()?).ok()?;
        if !order.nulls_first {
            values = filter(&values, &is_not_null(&values).ok()?).ok()?;
        }
        let all = concat(&[&self.values, &values]).ok()?;
        self.values = sort_limit(&all, Some(order), Some(rows)).ok()?;
        (self.values.get_array_memory_size() <= MOST_HELD_BYTES).then_some(())
    }

    /// Those of [`Cutoff`], once it has enough rows. None for a NaN, which bounds cannot place.
    fn conditions(&self, name: &str) -> Option<(Expr, Expr)> {
        let First { order: SortOptions { descending, nulls_first }, rows, .. } = self.first;
        let last = (self.values.len() == rows).then(|| rows - 1)?;
        // The two zeros tie, so the later one stands for both.
        let zero = if descending { -0.0_f32 } else { 0.0 };
        let last = match ScalarValue::try_from_array(&self.values, last).ok()? {
            last if last.is_null() => return Some((ident(name).is_null(), lit(false))),
            ScalarValue::Float32(Some(it)) if it.is_nan() => return None,
            ScalarValue::Float64(Some(it)) if it.is_nan() => return None,
            ScalarValue::Float32(Some(0.0)) => lit(zero),
            ScalarValue::Float64(Some(0.0)) => lit(f64::from(zero)),
            last => lit(last),
        };
        let (reached, passed) = match descending {
            true => (ident(name).gt_eq(last.clone()), ident(name).gt(last)),
            false => (ident(name).lt_eq(last.clone()), ident(name).lt(last)),
        };
        let with_nulls = |it: Expr| if nulls_first { it.or(ident(name).is_null()) } else { it };
        Some((with_nulls(reached), with_nulls(passed)))
    }
}
