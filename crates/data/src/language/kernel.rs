//! The little that one of our own scalar functions has to say of itself.

use std::fmt::Debug;
use std::hash::Hash;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

/// A function of whole arrays, which takes its arguments in the types that they have.
pub trait Kernel: Debug + Eq + Hash + Send + Sync + Sized + 'static {
    const NAME: &str;

    fn gives(&self, given: &[DataType]) -> DataType;

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef>;

    /// The same in a form that the optimiser knows more of, if there is one.
    fn plainer(&self, _arguments: &[Expr]) -> Option<Expr> {
        None
    }

    fn function(self) -> ScalarUDF {
        Function(self, Signature::variadic_any(Volatility::Immutable)).into()
    }

    fn of(self, arguments: impl Into<Vec<Expr>>) -> Expr {
        self.function().call(arguments.into())
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function<K>(K, Signature);

impl<K: Kernel> ScalarUDFImpl for Function<K> {
    fn name(&self) -> &str {
        K::NAME
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(self.0.gives(given))
    }

    fn simplify(&self, arguments: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let plainer = self.0.plainer(&arguments);
        Ok(plainer.map_or(ExprSimplifyResult::Original(arguments), ExprSimplifyResult::Simplified))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let result = self.0.run(&ColumnarValue::values_to_arrays(&call.args)?)?;
        if call.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_))) {
            return ScalarValue::try_from_array(&result, 0).map(ColumnarValue::Scalar);
        }
        Ok(result.into())
    }
}
