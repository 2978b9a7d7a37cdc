//! Errors as the protocol names them.
//!
//! After any answer but a 5xx, an engine takes its commit for unsaved, and may do it again. So whatever
//! might have been saved must be [`Failure::Unknown`].

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use ledgerline::Error;
use serde_json::json;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("send this catalog's token as a bearer token")]
    NoToken,
    #[error("the token is missing or wrong: {0}")]
    NoJavaToken(&'static str),
    #[error("the token is refused: {0}")]
    BadToken(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("a catalog without a token answers only to localhost")]
    NotLocal,
    #[error("this token may only read")]
    ReadOnly,
    #[error("Namespace does not exist: {0}")]
    NoNamespace(String),
    #[error("View does not exist: {0}")]
    NoView(String),
    #[error("Namespace already exists: {0}")]
    NamespaceExists(String),
    #[error("Namespace {0} is not empty")]
    NotEmpty(String),
    #[error("the property {0:?} is both set and removed")]
    SetAndRemoved(String),
    /// The table is no longer as the engine requires. It may load it again and retry.
    #[error("{0}")]
    Outdated(String),
    #[error("the commit may have been saved: {0}")]
    Unknown(String),
    #[error(transparent)]
    Lake(#[from] Error),
}

/// Why a caller was turned away. It is among a response's extensions, for the audit log.
#[derive(Clone)]
pub struct Refused(pub String);

pub fn invalid(problem: impl std::fmt::Display) -> Failure {
    Error::InvalidInput(problem.to_string()).into()
}

pub fn unsupported(problem: impl std::fmt::Display) -> Failure {
    Error::Unsupported(problem.to_string()).into()
}

impl Failure {
    /// Puts the table's name where Iceberg's own catalogs have it.
    pub fn about(self, table: &str) -> Self {
        match self {
            Self::Lake(Error::NotFound(why)) => Error::NotFound(format!("{table}: {why}")).into(),
            Self::Lake(Error::AlreadyExists(_)) => Error::AlreadyExists(table.to_owned()).into(),
            other => other,
        }
    }

    /// A commit that rests on an expired version is outdated, where a read of one is a bad request.
    pub fn of_commit(self) -> Self {
        match self {
            Self::Lake(Error::Expired(why)) => Self::Outdated(why),
            other => other,
        }
    }

    /// Whether it tells an engine that nothing is saved.
    pub fn is_refusal(&self) -> bool {
        self.status_and_type().0.is_client_error()
    }

    fn status_and_type(&self) -> (StatusCode, &'static str) {
        use StatusCode as Is;
        match self {
            Self::NoToken | Self::NoJavaToken(_) | Self::BadToken(_) => {
                (Is::UNAUTHORIZED, "NotAuthorizedException")
            }
            Self::ReadOnly | Self::NotLocal | Self::Forbidden(_) => {
                (Is::FORBIDDEN, "ForbiddenException")
            }
            Self::NoNamespace(_) => (Is::NOT_FOUND, "NoSuchNamespaceException"),
            Self::NoView(_) => (Is::NOT_FOUND, "NoSuchViewException"),
            Self::NotEmpty(_) => (Is::CONFLICT, "NamespaceNotEmptyException"),
            Self::SetAndRemoved(_) => (Is::UNPROCESSABLE_ENTITY, "UnprocessableEntityException"),
            Self::Outdated(_) | Self::Lake(Error::Conflict { .. }) => {
                (Is::CONFLICT, "CommitFailedException")
            }
            Self::Unknown(_) | Self::Lake(Error::CommitUnknown(_) | Error::Indeterminate(_)) => {
                (Is::INTERNAL_SERVER_ERROR, "CommitStateUnknownException")
            }
            Self::Lake(Error::NotFound(_)) => (Is::NOT_FOUND, "NoSuchTableException"),
            Self::NamespaceExists(_) | Self::Lake(Error::AlreadyExists(_)) => {
                (Is::CONFLICT, "AlreadyExistsException")
            }
            Self::Lake(
                Error::InvalidInput(_) | Error::Expired(_) | Error::ColumnsChanged { .. },
            ) => (Is::BAD_REQUEST, "BadRequestException"),
            Self::Lake(Error::Unsupported(_)) => {
                (Is::NOT_ACCEPTABLE, "UnsupportedOperationException")
            }
            Self::Lake(Error::Unavailable(_) | Error::Denied(_) | Error::NoLake(_)) => {
                (Is::SERVICE_UNAVAILABLE, "ServiceUnavailableException")
            }
            Self::Lake(Error::Corrupt { .. }) => (Is::INTERNAL_SERVER_ERROR, "InternalServerError"),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (status, kind) = self.status_and_type();
        if status.is_server_error() {
            tracing::warn!(error = %self, "a request failed");
        }
        // Some clients look for these words.
        let message = match self {
            Self::Lake(Error::NotFound(detail)) => format!("Table does not exist: {detail}"),
            Self::Lake(Error::AlreadyExists(detail)) => format!("Table already exists: {detail}"),
            other => other.to_string(),
        };
        let error = json!({"message": message, "type": kind, "code": status.as_u16()});
        let is_of_access = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&status);
        let refused = is_of_access.then(|| Extension(Refused(message.lines().take(1).collect())));
        (status, refused, Json(json!({ "error": error }))).into_response()
    }
}
