//! What an update does to rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use ledgerline_format::{Result, Time};

use crate::conform::{Conform, Origin};
use crate::types::Form;
use crate::{Expression, Formula, Shape, invalid};

/// The new values of an update.
#[derive(Clone, Debug)]
pub struct Assignments {
    shape: Shape,
    values: Vec<Option<Arc<dyn Formula>>>,
}

impl Assignments {
    /// Each pair is a column and its new value, which is computed from the row as it was.
    pub fn new(shape: &Shape, pairs: Vec<(String, Expression)>, now: Time) -> Result<Self> {
        let mut values = vec![None; shape.schema().fields().len()];
        if pairs.is_empty() {
            return Err(invalid("an update needs a column to set"));
        }
        for (name, expr) in pairs {
            shape.column(&name)?;
            let at = shape.schema().index_of(&name).map_err(invalid)?;
            if values[at].replace(expr.value(shape, &name, now)?).is_some() {
                return Err(invalid(format!("the column {name:?} is set twice")));
            }
        }
        Ok(Self { shape: shape.clone(), values })
    }

    /// Whether it sets a column of the table's key.
    pub fn sets_key(&self) -> bool {
        let definition = self.shape.definition();
        let mut columns = definition.fields.iter().zip(&self.values);
        columns.any(|(field, value)| value.is_some() && definition.key.contains(&field.id))
    }

    /// The rows after the update. `batch` starts with the table's columns, in order.
    pub fn apply(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let fields = self.shape.definition().fields.iter();
        let columns = fields.zip(&self.values).zip(batch.columns()).map(|((field, value), old)| {
            let column = value.as_ref().map_or(Ok(old.clone()), |value| value.evaluate(batch));
            Ok((&field.name, column?))
        });
        let updated = RecordBatch::try_from_iter(columns.collect::<Result<Vec<_>>>()?);
        self.shape.conform(&updated.map_err(invalid)?)
    }
}

impl Shape {
    /// A user's values in the type of one column. They must fit it as they would in an append.
    pub fn conform_column(&self, column: &str, values: &ArrayRef) -> Result<ArrayRef> {
        Conform { origin: Origin::User, form: Form::Plain }.array(values, self.column(column)?)
    }
}
