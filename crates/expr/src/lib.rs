//! SQL expressions as conditions and new values, as in `table.delete(sql("kg > 50"))`.
//!
//! It implements [`ledgerline_data::Plannable`] with the planner that whole statements use, so an
//! expression means the same in both. A program that has no use for SQL need not link it.

pub mod language;
mod named;
mod plan;
mod prune;
pub mod walk;

pub use datafusion;
pub use named::{NamedKeys, Sought};
pub use plan::{parsed, sql, value};
pub use prune::{column_of, filter_for};

use datafusion::error::DataFusionError;
use ledgerline_data::memory::TOO_LITTLE;
use ledgerline_format::Error;

fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}

/// A refusal of [`ledgerline_data::memory`], as the error on which DataFusion's operators spill.
pub fn exhausted(_: Error) -> DataFusionError {
    DataFusionError::ResourcesExhausted(TOO_LITTLE.to_owned())
}
