//! The types that a new table gets for a query's columns, so that other engines can read it.
//!
//! Many functions give unsigned integers or nanoseconds, which Iceberg lacks.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use ledgerline::Result;

use crate::failed;

/// The columns for a query's, unless those will do. The types of the tables that it reads are kept,
/// so that a copy is exact.
pub fn columns(plan: &LogicalPlan) -> Result<Option<Vec<Field>>> {
    let mut kept = HashSet::new();
    let note = |plan: &LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = plan {
            let schema = scan.source.schema();
            kept.extend(schema.flattened_fields().iter().map(|field| field.data_type().clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(note).map_err(failed)?;
    let given = plan.schema().fields();
    let columns = Vec::from_iter(given.iter().map(|field| column(field, &kept)));
    Ok(Some(columns).filter(|columns| !columns.iter().eq(given.iter().map(Arc::as_ref))))
}

fn column(field: &FieldRef, kept: &HashSet<DataType>) -> Field {
    let within = |field| Arc::new(column(field, kept));
    let kind = match field.data_type() {
        kind if kept.contains(kind) => kind.clone(),
        DataType::UInt32 | DataType::UInt64 => DataType::Int64,
        DataType::Time32(_) | DataType::Time64(_) => DataType::Time64(TimeUnit::Microsecond),
        DataType::Timestamp(TimeUnit::Nanosecond, zone) => {
            DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
        }
        DataType::List(item) => DataType::List(within(item)),
        DataType::Map(entries, is_sorted) => DataType::Map(within(entries), *is_sorted),
        DataType::Struct(members) => DataType::Struct(members.iter().map(within).collect()),
        kind => kind.clone(),
    };
    Field::clone(field).with_data_type(kind)
}
