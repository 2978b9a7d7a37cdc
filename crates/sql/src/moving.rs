//! Aggregates over a frame that moves: lists of its rows, and sums and deviations of floats.
//!
//! DataFusion subtracts a row that leaves the frame from a running total. Floats cannot be taken
//! back so: one NaN, infinity or outlier would spoil every later row. Here nothing is subtracted.
//! The frame is a queue in two parts. The newer part has one running total. The older part keeps,
//! for each of its rows, the total from that row to its end, and is refilled when it runs out.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ReversedUDAF, Signature,
};
use datafusion::physical_plan::PhysicalExpr;

/// The same aggregate, but for how it follows a frame.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Moving(pub Arc<AggregateUDF>, pub Way);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    /// For one that lists the rows. If they come sorted the other way, DataFusion would run the
    /// window backwards, and so list each frame backwards too.
    Forwards,
    /// For one whose state is small, and can be read any number of times.
    Queued,
    /// For one that never falls, or never rises, as rows are added. DataFusion would take its
    /// results for sorted, though nulls come first, rows leave a frame, and each partition starts
    /// again.
    Unsorted,
}

impl AggregateUDFImpl for Moving {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field(&self, fields: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field(fields)
    }

    fn default_value(&self, kind: &DataType) -> Result<ScalarValue> {
        self.0.default_value(kind)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(args)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(args)
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if self.1 != Way::Queued {
            return self.0.create_sliding_accumulator(args);
        }
        if args.is_distinct {
            return not_impl_err!("DISTINCT over a sliding window");
        }
        let totals = Totals {
            function: self.0.clone(),
            result: args.return_field.clone(),
            schema: args.schema.clone(),
            values: args.exprs.to_vec(),
            fields: args.expr_fields.to_vec(),
        };
        let newer_total = totals.start()?;
        Ok(Box::new(Queue { totals, older: Vec::new(), newer: Vec::new(), newer_total }))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.1 {
            Way::Forwards => ReversedUDAF::NotSupported,
            Way::Queued | Way::Unsorted => ReversedUDAF::Identical,
        }
    }
}

/// What it takes to start another of the aggregate's totals.
#[derive(Debug)]
struct Totals {
    function: Arc<AggregateUDF>,
    result: FieldRef,
    schema: Schema,
    values: Vec<Arc<dyn PhysicalExpr>>,
    fields: Vec<FieldRef>,
}

impl Totals {
    fn start(&self) -> Result<Box<dyn Accumulator>> {
        self.function.accumulator(AccumulatorArgs {
            return_field: self.result.clone(),
            schema: &self.schema,
            ignore_nulls: false,
            order_bys: &[],
            is_reversed: false,
            name: self.function.name(),
            is_distinct: false,
            exprs: &self.values,
            expr_fields: &self.fields,
        })
    }
}

#[derive(Debug)]
struct Queue {
    totals: Totals,
    /// States, of which the last is that of the whole part.
    older: Vec<Vec<ScalarValue>>,
    /// Rows, in the batches in which they came.
    newer: Vec<Vec<ArrayRef>>,
    newer_total: Box<dyn Accumulator>,
}

impl Queue {
    fn refill(&mut self) -> Result<()> {
        let mut total = self.totals.start()?;
        for batch in self.newer.drain(..).rev() {
            for row in (0..batch[0].len()).rev() {
                total.update_batch(&Vec::from_iter(batch.iter().map(|it| it.slice(row, 1))))?;
                self.older.push(total.state()?);
            }
        }
        self.newer_total = self.totals.start()?;
        Ok(())
    }
}

impl Accumulator for Queue {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.newer.push(values.to_vec());
        self.newer_total.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older.is_empty() {
                self.refill()?;
            }
            self.older.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut total = self.totals.start()?;
        for state in self.older.last().into_iter().chain([&self.newer_total.state()?]) {
            total
                .merge_batch(&state.iter().map(|it| it.to_array()).collect::<Result<Vec<_>>>()?)?;
        }
        total.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is not shared between partitions")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is not shared between partitions")
    }

    fn size(&self) -> usize {
        (self.older.len() + self.newer.len()) * self.newer_total.size()
    }
}
