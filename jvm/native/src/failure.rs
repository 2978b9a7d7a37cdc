//! Why a call failed, in the terms of Java's exceptions.

use std::any::Any;

use ledgerline::Error;
use serde_json::{Value, json};

pub type Result<T> = std::result::Result<T, Failure>;

pub enum Failure {
    Core(Error),
    /// The caller's thread was interrupted before any commit left.
    Interrupted,
    /// The named kind of thing has been closed.
    Closed(&'static str),
    Panic(String),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Core(error)
    }
}

pub fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}

impl Failure {
    pub fn of_panic(payload: &(dyn Any + Send)) -> Self {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        Self::Panic(text.or(payload.downcast_ref().copied()).unwrap_or("no message").to_owned())
    }

    pub fn describe(self) -> Value {
        let (kind, message) = match self {
            Self::Core(error) => return describe(&error),
            Self::Interrupted => {
                ("interrupted", "the call was interrupted, and saved nothing".into())
            }
            Self::Closed(what) => ("closed", format!("this {what} has been closed, or has ended")),
            Self::Panic(text) => ("panic", format!("a bug in Ledgerline stopped the call: {text}")),
        };
        json!({ "kind": kind, "message": message })
    }
}

fn describe(error: &Error) -> Value {
    let mut fields = match error {
        Error::Conflict { table, version, reason, .. } => {
            let kind = if reason.is_final() { "fenced" } else { "conflict" };
            json!({ "kind": kind, "table": table, "version": version, "reason": reason })
        }
        Error::CommitUnknown(id) => json!({ "kind": "commit_unknown", "id": id.to_string() }),
        Error::Indeterminate(_) => json!({ "kind": "indeterminate" }),
        Error::Unavailable(_) => json!({ "kind": "unavailable" }),
        Error::Expired(_) => json!({ "kind": "expired" }),
        Error::ColumnsChanged { table, version, columns } => {
            json!({ "kind": "columns_changed", "table": table, "version": version, "columns": columns })
        }
        Error::NotFound(_) | Error::NoLake(_) => json!({ "kind": "not_found" }),
        Error::AlreadyExists(_) => json!({ "kind": "already_exists" }),
        // Here the address and the credentials are the caller's own.
        Error::InvalidInput(_) | Error::Denied(_) => json!({ "kind": "invalid_input" }),
        Error::Unsupported(_) => json!({ "kind": "unsupported" }),
        Error::Corrupt { key, .. } => json!({ "kind": "corrupt", "key": key }),
    };
    let message =
        error.to_string().replace("pass create=True or --create", "set the option create");
    fields["message"] = message.into();
    fields
}
