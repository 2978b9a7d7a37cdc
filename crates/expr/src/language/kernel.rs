//! The little that one of our own scalar functions has to say of itself.

use std::fmt::Debug;
use std::hash::Hash;

use arrow::array::{ArrayRef, new_empty_array};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};

use super::constants;

/// A function of whole arrays, which takes its arguments in the types that they have.
pub trait Kernel: Debug + Eq + Hash + Send + Sync + Sized + 'static {
    /// As plans show it.
    const NAME: &str;

    /// Most give what they are given first.
    fn gives(&self, given: &[DataType]) -> DataType {
        given[0].clone()
    }

    /// Its arguments are of one length.
    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef>;

    /// For [`Self::gives`]: the type of what it makes of no rows.
    fn tried_on(&self, given: &DataType) -> DataType {
        self.run(&[new_empty_array(given)]).map_or(given.clone(), |it| it.data_type().clone())
    }

    /// The same in a form that the optimiser knows more of, if there is one.
    fn plainer(&self, _arguments: &[Expr]) -> Option<Expr> {
        None
    }

    /// As DataFusion takes it.
    fn function(self) -> ScalarUDF {
        Function(self, Signature::variadic_any(Volatility::Immutable)).into()
    }

    /// A call of it.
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
        constants::check(&call)?;
        let result = self.0.run(&ColumnarValue::values_to_arrays(&call.args)?)?;
        if call.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_))) {
            return ScalarValue::try_from_array(&result, 0).map(ColumnarValue::Scalar);
        }
        Ok(result.into())
    }
}

/// Something to do in the place of each call of one of DataFusion's functions. The function keeps
/// its name and its types, and the optimiser no longer gives it another form.
pub trait Around: Debug + Eq + Hash + Send + Sync + Sized + 'static {
    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue>;

    /// Whether the optimiser may do so after all.
    fn may_simplify(&self, _arguments: &[Expr]) -> bool {
        false
    }

    fn wrap(self, call: &mut ScalarFunction) {
        call.func = ScalarUDF::from(Wrapped((*call.func).clone(), self)).into();
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Wrapped<A>(ScalarUDF, A);

impl<A: Around> ScalarUDFImpl for Wrapped<A> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(given)
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn return_field_from_args(&self, given: ReturnFieldArgs<'_>) -> Result<FieldRef> {
        self.0.return_field_from_args(given)
    }

    fn simplify(&self, given: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        match self.1.may_simplify(&given) {
            true => self.0.simplify(given, context),
            false => Ok(ExprSimplifyResult::Original(given)),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.1.invoke(&self.0, call)
    }
}
