//! Checks and copies what arrives by Arrow's C data interface, for Python and Java.

mod copy;
mod receive;

use arrow::ffi::FFI_ArrowSchema;
pub use copy::copy;
use ledgerline_data::extension;
use ledgerline_format::{Error, Result};
pub use receive::Receiver;

/// More than a table may hold, even of maps, which take two levels each.
const DEEPEST: usize = 80;

/// Arrow reads a schema by recursion, and drops the extension type of a dictionary's values.
pub fn check_schema(schema: &FFI_ArrowSchema) -> Result<()> {
    let mut unseen = vec![(schema, 0)];
    while let Some((field, depth)) = unseen.pop() {
        if depth > DEEPEST {
            return Err(invalid(format!("a type nests more than {DEEPEST} deep")));
        }
        let of_values = field.dictionary().map(FFI_ArrowSchema::metadata).transpose();
        if let Some(name) = of_values.map_err(invalid)?.unwrap_or_default().get(extension::NAME) {
            return Err(invalid(format!(
                "tables cannot hold a dictionary or a categorical of the extension type {name}: \
                 cast it to text"
            )));
        }
        unseen.extend(field.children().chain(field.dictionary()).map(|it| (it, depth + 1)));
    }
    Ok(())
}

fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}
