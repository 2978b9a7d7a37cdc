//! The one condition that the benchmark needs, in plain Rust, so that it links no SQL planner.

use std::fmt;
use std::ops::Bound::Included;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Int64Type, SchemaRef};
use ledgerline::{
    Condition, Error, Expression, Filter, Formula, Plannable, Predicate, Result, Shape, Time,
};
use ledgerline_format::Value;

/// The rows in which a column of 64-bit integers has one of these values.
pub fn between(column: &str, values: RangeInclusive<i64>) -> Expression {
    Arc::new(Between { column: column.to_owned(), values, filter: Filter::ALL })
}

#[derive(Clone, Debug)]
struct Between {
    column: String,
    values: RangeInclusive<i64>,
    /// It skips nothing until it has been planned.
    filter: Filter,
}

impl Plannable for Between {
    fn condition(&self, shape: &Shape, _: Time) -> Result<Predicate> {
        let [low, high] = [self.values.start(), self.values.end()].map(|it| Value::Int(*it));
        let filter = Filter::Between(shape.column(&self.column)?.id, Included(low), Included(high));
        Ok(Arc::new(Self { filter, ..self.clone() }))
    }

    fn value(&self, shape: &Shape, _: &str, _: Time) -> Result<Arc<dyn Formula>> {
        self.formula(shape.schema())
    }
}

impl Condition for Between {
    fn columns(&self) -> Vec<String> {
        vec![self.column.clone()]
    }

    fn formula(&self, _: &SchemaRef) -> Result<Arc<dyn Formula>> {
        Ok(Arc::new(self.clone()))
    }

    fn filter(&self) -> &Filter {
        &self.filter
    }
}

impl Formula for Between {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let column = batch.column_by_name(&self.column);
        let Some(numbers) = column.and_then(|column| column.as_primitive_opt::<Int64Type>()) else {
            return Err(Error::InvalidInput(format!("{self} needs 64-bit integers")));
        };
        Ok(Arc::new(BooleanArray::from_unary(numbers, |number| self.values.contains(&number))))
    }
}

impl fmt::Display for Between {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} in {:?}", self.column, self.values)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::record_batch;
    use ledgerline::{Lake, Options, ScanOptions, TableOptions};

    #[tokio::test]
    async fn a_condition_in_plain_rust_skips_files_and_picks_rows() -> anyhow::Result<()> {
        let rows =
            record_batch!(("id", Int64, [Some(1), Some(2), Some(3), None, Some(4), Some(5)]))?;
        let lake = Lake::open("memory://", Options::default())?;
        let table = lake.create_table("t", &rows.schema(), &TableOptions::default()).await?;
        for first in [0, 2, 4] {
            table.append(rows.slice(first, 2)).await?;
        }
        let scan = table.scan(ScanOptions::matching(super::between("id", 2..=3))).await?;
        assert_eq!((scan.files().await?.len(), scan.count().await?), (2, 2));
        assert_eq!(table.delete(super::between("id", 2..=4)).await?.rows_removed, Some(3));
        Ok(())
    }
}
