//! A scalar function that users call by name, and whose arguments are cast to fit it.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{Result, plan_datafusion_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

#[derive(Debug)]
pub struct Function {
    pub name: &'static str,
    /// For the error when its arguments do not fit.
    pub takes: &'static str,
    /// The types to which arguments of these types are cast, if it takes them.
    pub fit: fn(&[DataType]) -> Option<Vec<DataType>>,
    pub gives: DataType,
    /// Its arguments are of one length, and there is at least one.
    pub run: fn(&[ArrayRef]) -> Result<ArrayRef>,
}

/// Whether it is text, or a bare `NULL`.
pub fn is_text(kind: &DataType) -> bool {
    kind.is_string() || kind.is_null()
}

impl Function {
    pub fn into_udf(self) -> Arc<ScalarUDF> {
        Arc::new(self.into())
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> =
            LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        (self.fit)(given).ok_or_else(|| plan_datafusion_err!("{} takes {}", self.name, self.takes))
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.gives.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.into_iter().map(|it| it.into_array(call.number_rows));
        (self.run)(&columns.collect::<Result<Vec<_>>>()?).map(ColumnarValue::Array)
    }
}
