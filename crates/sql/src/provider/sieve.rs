//! A scan's filters, as a test that its reader applies before it reads the other columns.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::Schema;
use datafusion::catalog::Session;
use datafusion::common::DFSchema;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::conjunction;
use datafusion::physical_expr::PhysicalExpr;
use ledgerline::{Formula, Result, Shape};
use ledgerline_data::Reader;
use ledgerline_expr::language::with_one_nan;

use crate::failed;
use crate::stack::with_room;

/// A reader that may leave out the rows which fail the filters, if it can test any of them.
pub fn sifting(
    reader: &Reader,
    shape: &Shape,
    filters: &[Expr],
    session: &dyn Session,
) -> Option<Reader> {
    let steady = filters.iter().filter(|filter| !filter.is_volatile());
    let all = conjunction(steady.cloned())?;
    let place = |name| shape.schema().index_of(name).ok();
    let places = all.column_refs().into_iter().map(|column| place(&column.name));
    let places = Vec::from_iter(places.collect::<Option<BTreeSet<_>>>()?);
    if places.is_empty() || places.len() >= reader.schema().fields().len() {
        return None;
    }
    let fields = places.iter().map(|place| shape.definition().fields[*place].clone()).collect();
    let test = Test::of(all, &shape.schema().project(&places).ok()?, session)?;
    Some(reader.clone().sifting(fields, Arc::new(test)))
}

#[derive(Debug)]
pub struct Test(Arc<dyn PhysicalExpr>);

impl Test {
    /// For batches of these columns, if the condition needs nothing else.
    pub fn of(condition: Expr, columns: &Schema, session: &dyn Session) -> Option<Self> {
        let columns = DFSchema::try_from(columns.clone()).ok()?;
        session.create_physical_expr(unnormalize_col(condition), &columns).ok().map(Self)
    }
}

impl Formula for Test {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let test = || self.0.evaluate(&with_one_nan(batch)?)?.into_array(batch.num_rows());
        with_room(test).map_err(failed)
    }
}
