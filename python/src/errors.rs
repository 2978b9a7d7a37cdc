//! Turns errors into the exceptions of `ledgerline.errors`.

use ledgerline::{CommitId, Error, Sent};
use pyo3::import_exception;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

import_exception!(ledgerline.errors, AlreadyExistsError);
import_exception!(ledgerline.errors, ColumnsChangedError);
import_exception!(ledgerline.errors, CommitUnknownError);
import_exception!(ledgerline.errors, ConflictError);
import_exception!(ledgerline.errors, CorruptError);
import_exception!(ledgerline.errors, ExpiredError);
import_exception!(ledgerline.errors, FencedError);
import_exception!(ledgerline.errors, IndeterminateError);
import_exception!(ledgerline.errors, InvalidInputError);
import_exception!(ledgerline.errors, NotFoundError);
import_exception!(ledgerline.errors, UnavailableError);
import_exception!(ledgerline.errors, UnsupportedError);

pub fn raise(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Conflict { table, version, reason, .. } => {
            let word = serde_json::json!(reason).as_str().unwrap_or_default().to_owned();
            match reason.is_final() {
                true => FencedError::new_err((message, table, version, word)),
                false => ConflictError::new_err((message, table, version, word)),
            }
        }
        Error::CommitUnknown(id) => CommitUnknownError::new_err((message, id.to_string())),
        Error::Indeterminate(_) => IndeterminateError::new_err(message),
        Error::Unavailable(_) => UnavailableError::new_err(message),
        Error::Expired(_) => ExpiredError::new_err(message),
        Error::ColumnsChanged { table, version, columns } => {
            ColumnsChangedError::new_err((message, table, version, columns))
        }
        Error::NotFound(_) | Error::NoLake(_) => NotFoundError::new_err(message),
        Error::AlreadyExists(_) => AlreadyExistsError::new_err(message),
        // Here the address and the credentials are the caller's own.
        Error::InvalidInput(_) | Error::Denied(_) => InvalidInputError::new_err(message),
        Error::Unsupported(_) => UnsupportedError::new_err(message),
        Error::Corrupt { key, .. } => CorruptError::new_err((message, key)),
    }
}

/// Stands for the id of a call that was stopped between its steps, as no commit speaks for it.
const UNFINISHED: &str = "unfinished-call";

/// Reads what an exception gave as its `commit_id`.
pub fn commit_id(text: &str) -> Result<CommitId, Error> {
    if text == UNFINISHED {
        let problem = "the call was stopped part of the way: for a script, resolve each of \
                       `commit_ids`, and for `unpin`, call it again";
        return Err(Error::Indeterminate(problem.to_owned()));
    }
    text.parse()
}

/// The id that speaks for the whole of a call, and those of all its commits.
fn names(sent: &Sent) -> (Option<String>, Vec<String>) {
    let ids = sent.inspect(|ids| Vec::from_iter(ids.iter().map(CommitId::to_string)));
    let is_unfinished = sent.has_steps() || sent.expects_more() && !ids.is_empty();
    (if is_unfinished { Some(UNFINISHED.to_owned()) } else { ids.first().cloned() }, ids)
}

/// Tells `names_commits` what its call has sent. Nothing that fails here may hide the call's result.
pub fn note_sent(py: Python<'_>, sent: &Sent) {
    static CALL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    if let names @ (Some(_), _) = names(sent) {
        let call = CALL.import(py, "ledgerline._interrupts", "call");
        let _ = call.and_then(|call| call.setattr("sent", names));
    }
}

/// Tells the exception that interrupted a call which commits `resolve` has to settle.
pub fn interrupted(py: Python<'_>, error: PyErr, sent: &Sent) -> PyErr {
    note_sent(py, sent);
    let (value, (id, ids)) = (error.value(py), names(sent));
    // A signal's handler may raise anything, and that must arrive even if it takes no attributes.
    let _ = value.setattr("commit_id", id);
    let _ = value.setattr("commit_ids", &ids);
    if !ids.is_empty() {
        let note = format!("a commit may be saved: ask lake.resolve about {}", ids.join(", "));
        let _ = value.call_method1("add_note", (note,));
    }
    error
}

pub fn invalid(problem: impl std::fmt::Display) -> PyErr {
    InvalidInputError::new_err(problem.to_string())
}
