//! SQL over a lake. DataFusion runs the queries, and writes become ordinary commits.
//!
//! Text is parsed into [`Statement`]s, which refuses most of what is unsupported before anything
//! runs. A [`Session`] runs each against one snapshot, and gives an [`Answer`]. `UPDATE`, `DELETE`
//! and `MERGE` become a query for the rows that go and come. `docs/sql.md` has the language.

mod aggregates;
mod alike;
mod alter;
mod ambiguity;
mod answer;
mod apart;
mod bare;
mod bound;
mod change;
mod claims;
mod correlated;
mod create;
mod ddl;
mod early;
mod edits;
mod engine;
mod extreme;
mod first_rows;
mod frame;
mod grants;
mod grouping;
mod held;
mod information;
mod inputs;
mod insert;
mod json;
mod kept;
mod lineage;
mod long_rows;
mod lookups;
mod mean;
mod moments;
mod moving;
mod named;
mod namesakes;
mod params;
mod percentile;
mod primary_key;
mod provider;
mod recursive;
mod redo;
mod relations;
mod replaced;
mod running;
mod scopes;
mod script;
mod session;
mod set_operations;
mod settle;
mod shared;
mod single;
mod sort_keys;
mod sorting;
mod spill;
mod stack;
mod stars;
mod statement;
mod sum;
mod tables;
mod twins;
mod unique;
mod unnested;
mod using;
mod uuids;
mod values;
mod views;
mod wildcards;

pub use answer::Answer;
pub use datafusion::common::ScalarValue;
pub use ddl::NewView;
pub use frame::Frame;
pub use inputs::Inputs;
pub use provider::{Provider, from_datafusion, to_datafusion};
pub use script::Script;
pub use session::Session;
pub use stack::{STACK_BYTES, threads};
pub use statement::{Statement, is_complete, parse};

use datafusion::error::DataFusionError;
use ledgerline::{Error, Result};

fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}

fn unsupported(what: impl std::fmt::Display) -> Error {
    invalid(format!("{:.200} is not supported", what.to_string()))
}

/// Refuses the first of these clauses that is present.
fn refuse(clauses: &[(&str, bool)]) -> Result<()> {
    let present = clauses.iter().find(|(_, is_present)| *is_present);
    present.map_or(Ok(()), |(clause, _)| Err(unsupported(clause)))
}

fn failed(error: DataFusionError) -> Error {
    from_datafusion(&error)
}
