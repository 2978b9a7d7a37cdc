//! MinIO passes any test of put-if-absent, and then skips the condition while it lacks a read quorum.
//! Its replies do not tell its version, so only the user can say that theirs has the fix.

use http::HeaderMap;
use ledgerline_format::Error;

/// Whether MinIO sent these headers. A proxy may have put its own name in `Server`.
pub fn has_sent(headers: &HeaderMap) -> bool {
    let mut servers = headers.get_all(http::header::SERVER).iter().flat_map(|it| it.to_str());
    servers.any(|name| name.to_ascii_lowercase().contains("minio"))
        || headers.keys().any(|name| name.as_str().starts_with("x-minio-"))
}

pub fn refusal() -> Error {
    Error::Unsupported(
        "this bucket is on MinIO, whose releases up to RELEASE.2025-10-15 skip put-if-absent while \
         they lack a read quorum, which can destroy a saved commit. If yours has the fix \
         (github.com/minio/minio/issues/21603), set the storage option trust_minio=true or \
         LEDGERLINE_TRUST_MINIO=1"
            .to_owned(),
    )
}
