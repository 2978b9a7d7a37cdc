//! What a request tells of the engine that sent it. No I/O.

use axum::http::{HeaderMap, HeaderValue, header};
use ledgerline::Version;
use ledgerline_serve::bearer;

pub const CLIENT_HEADER: &str = "x-ledgerline-client";
/// A client may repeat its setting `cache-enabled` in this. Nothing else that it sends tells.
const CACHE_HEADER: &str = "x-ledgerline-cache-enabled";
/// In the token of a handle, this comes between its client's token and its name.
const HANDLE: &str = ";ledgerline-handle=";
/// Where that name is put once it has been taken off the token.
const HANDLE_HEADER: &str = "x-ledgerline-handle";

/// Each of these is shown a little more than a table's plain metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Library {
    /// Iceberg's own, which Spark and Trino use.
    Java,
    PyIceberg,
    DuckDb,
    Other,
}

impl Library {
    pub fn of(headers: &HeaderMap) -> Self {
        let says = |name, start| text(headers, name).is_some_and(|it| it.starts_with(start));
        if says("user-agent", "duckdb/") {
            Self::DuckDb
        } else if says("user-agent", "PyIceberg/") {
            Self::PyIceberg
        } else if says("x-client-version", "Apache Iceberg") {
            Self::Java
        } else {
            Self::Other
        }
    }
}

/// A client whose [loads](crate::loads) are noted.
#[derive(Clone, Copy, Debug)]
pub struct Client {
    pub id: u64,
    /// Whether a job may rest on a load that was made before it began, as Spark's do by default.
    pub may_cache: bool,
    /// The one that sent this request, if its token says.
    pub handle: Option<Handle>,
}

/// A table as a client has opened it: for one statement, for a stream, or for its cache.
#[derive(Clone, Copy, Debug)]
pub struct Handle {
    pub id: u64,
    pub opened: Version,
}

impl Client {
    /// None but for Iceberg's Java library. Only that moves a snapshot before it is first refused.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let id = text(headers, CLIENT_HEADER).filter(|_| Library::of(headers) == Library::Java)?;
        let caches = text(headers, CACHE_HEADER);
        let may_cache = !caches.is_some_and(|it| it.eq_ignore_ascii_case("false"));
        Some(Self { id: id.parse().ok()?, may_cache, handle: Handle::of(headers) })
    }
}

impl Handle {
    fn of(headers: &HeaderMap) -> Option<Self> {
        let (id, opened) = text(headers, HANDLE_HEADER)?.split_once('-')?;
        Some(Self { id: id.parse().ok()?, opened: opened.parse().ok()? })
    }

    /// The token of the request that opens it, with its name added, for all its later requests.
    ///
    /// A client's threads share its id and its connections. A table's token is the only part of a
    /// load's answer that outlasts the load which Spark makes to commit, and that it then sends back.
    pub fn token(self, headers: &HeaderMap) -> Option<String> {
        Some(format!("{}{HANDLE}{}-{}", bearer(headers)?, self.id, self.opened))
    }

    /// Takes such a token apart again.
    pub fn split_token(headers: &mut HeaderMap) -> Option<()> {
        let (token, name) = text(headers, header::AUTHORIZATION.as_str())?.split_once(HANDLE)?;
        let (token, name) = (HeaderValue::from_str(token).ok()?, name.parse().ok()?);
        headers.insert(header::AUTHORIZATION, token);
        headers.insert(HANDLE_HEADER, name);
        Some(())
    }
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}
