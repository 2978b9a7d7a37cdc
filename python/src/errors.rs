//! Turns errors into the exceptions of `ledgerline.errors`.

use ledgerline::Error;
use pyo3::{PyErr, import_exception};

import_exception!(ledgerline.errors, AlreadyExistsError);
import_exception!(ledgerline.errors, CommitUnknownError);
import_exception!(ledgerline.errors, ConflictError);
import_exception!(ledgerline.errors, CorruptError);
import_exception!(ledgerline.errors, ExpiredError);
import_exception!(ledgerline.errors, IndeterminateError);
import_exception!(ledgerline.errors, InvalidInputError);
import_exception!(ledgerline.errors, NotFoundError);
import_exception!(ledgerline.errors, UnavailableError);
import_exception!(ledgerline.errors, UnsupportedError);

pub fn raise(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Conflict { table, version, reason } => {
            let reason = serde_json::json!(reason).as_str().unwrap_or_default().to_owned();
            ConflictError::new_err((message, table, version, reason))
        }
        Error::CommitUnknown(id) => CommitUnknownError::new_err((message, id.to_string())),
        Error::Indeterminate(_) => IndeterminateError::new_err(message),
        Error::Unavailable(_) => UnavailableError::new_err(message),
        Error::Expired(_) => ExpiredError::new_err(message),
        Error::NotFound(_) => NotFoundError::new_err(message),
        Error::AlreadyExists(_) => AlreadyExistsError::new_err(message),
        // Here the address and the credentials are the caller's own.
        Error::InvalidInput(_) | Error::Denied(_) => InvalidInputError::new_err(message),
        Error::Unsupported(_) => UnsupportedError::new_err(message),
        Error::Corrupt { key, .. } => CorruptError::new_err((message, key)),
    }
}

pub fn invalid(problem: impl std::fmt::Display) -> PyErr {
    InvalidInputError::new_err(problem.to_string())
}
