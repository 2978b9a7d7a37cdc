//! Plain values, in the forms in which they cross into Python and back.

use pyo3::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::errors::invalid;

/// The fields of `ledgerline.Commit`, in order.
pub type Commit = (u64, i64, String, bool, u64, Option<u64>, u64);
/// A caller's labels for history.
pub type Labels = std::collections::BTreeMap<String, String>;
/// A named writer, its epoch and its sequence.
pub type Token = Option<(String, u64, u64)>;

pub fn commit(commit: ledgerline::Commit) -> Commit {
    let ledgerline::Commit { version, timestamp, id, replayed, rows_added, rows_removed, .. } =
        commit;
    (version, timestamp.0, id.to_string(), replayed, rows_added, rows_removed, commit.keys_dropped)
}

pub fn token(token: Token) -> Option<ledgerline::Token> {
    token.map(|(name, epoch, sequence)| ledgerline::Token { name, epoch, sequence })
}

/// Reports cross as JSON, and become dataclasses on the other side.
pub fn json(report: impl Serialize) -> PyResult<String> {
    serde_json::to_string(&report).map_err(invalid)
}

/// The variant of an enum that has this name.
pub fn variant<T: DeserializeOwned>(name: &str) -> PyResult<T> {
    serde_json::from_value(name.into()).map_err(invalid)
}
