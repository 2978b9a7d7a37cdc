//! Why a command failed, and how it says so.

use std::io::{self, Write};

use arrow::error::ArrowError;
use ledgerline::{CommitId, Error, Sent};
use serde_json::json;

pub const EXIT_CODES: &str = "\
Exit codes:
  0 success           4 unknown outcome: run `resolve`   7 already exists
  1 other failure     5 corrupt object                   8 unavailable: try again
  2 invalid input     6 not found                        9 expired
  3 conflict: redo the work                             10 unsupported
 11 saved in part, or perhaps: look at the lake before you run it again
 12 columns changed under `tail`: see --accept";

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Lake(#[from] Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] ledgerline_store::Error),
    #[error("the rows cannot be printed in this format: {0}")]
    Unprintable(#[from] ArrowError),
}

impl Failure {
    /// What Ctrl-C means for work that has sent these commits, and may have meant to send more.
    pub fn interrupted(ids: &[CommitId], sent: &Sent) -> Self {
        match ids {
            [] if sent.has_steps() => {
                Error::Indeterminate("interrupted, perhaps half way: run it again".to_owned())
                    .into()
            }
            [] => io::Error::other("interrupted, and nothing was saved").into(),
            [id] if !sent.expects_more() => Error::CommitUnknown(*id).into(),
            ids => {
                let ids = Vec::from_iter(ids.iter().map(CommitId::to_string)).join(", ");
                Error::Indeterminate(format!(
                    "interrupted, perhaps half way: resolve each of {ids}"
                ))
                .into()
            }
        }
    }

    /// Gives the exit code.
    pub fn report(&self, as_json: bool) -> u8 {
        let (kind, code) = match self {
            // Whoever read the output has seen enough, as `head` does.
            Self::Io(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                return 0;
            }
            Self::Io(_) | Self::Store(_) | Self::Unprintable(_) => ("other", 1),
            Self::Lake(Error::InvalidInput(_) | Error::Denied(_)) => ("invalid_input", 2),
            Self::Lake(Error::Conflict { .. }) => ("conflict", 3),
            Self::Lake(Error::CommitUnknown(_)) => ("commit_unknown", 4),
            Self::Lake(Error::Corrupt { .. }) => ("corrupt", 5),
            Self::Lake(Error::NotFound(_) | Error::NoLake(_)) => ("not_found", 6),
            Self::Lake(Error::AlreadyExists(_)) => ("already_exists", 7),
            Self::Lake(Error::Unavailable(_)) => ("unavailable", 8),
            Self::Lake(Error::Expired(_)) => ("expired", 9),
            Self::Lake(Error::Unsupported(_)) => ("unsupported", 10),
            Self::Lake(Error::Indeterminate(_)) => ("indeterminate", 11),
            Self::Lake(Error::ColumnsChanged { .. }) => ("columns_changed", 12),
        };
        let line = if as_json { self.to_json(kind).to_string() } else { format!("error: {self}") };
        let _ = writeln!(io::stderr(), "{line}");
        code
    }

    fn to_json(&self, kind: &str) -> serde_json::Value {
        let mut fields = match self {
            Self::Lake(Error::Conflict { table, version, reason, .. }) => {
                json!({ "table": table, "version": version, "reason": reason })
            }
            Self::Lake(Error::ColumnsChanged { table, version, columns }) => {
                json!({ "table": table, "version": version, "columns": columns })
            }
            Self::Lake(Error::CommitUnknown(id)) => json!({ "commit_id": id.to_string() }),
            Self::Lake(Error::Corrupt { key, .. }) => json!({ "key": key }),
            _ => json!({}),
        };
        fields["error"] = kind.into();
        fields["message"] = self.to_string().into();
        fields
    }
}
