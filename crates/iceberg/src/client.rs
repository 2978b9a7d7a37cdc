//! What a request tells of the engine that sent it. No I/O.

use axum::http::{HeaderMap, HeaderValue, header};
use ledgerline::{Time, Version};
use ledgerline_serve::bearer;

use crate::settings::caches_nothing;

const CLIENT_HEADER: &str = "x-ledgerline-client";
const CONNECTED_HEADER: &str = "x-ledgerline-connected";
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
    /// When it was given its id.
    pub connected: Time,
    /// Whether it says that each of its statements opens its tables afresh.
    pub caches_nothing: bool,
    /// The one that sent this request, if its token says.
    pub handle: Option<Handle>,
}

/// A table as a client has opened it: for one statement, or for a stream.
#[derive(Clone, Copy, Debug)]
pub struct Handle {
    pub id: u64,
    pub opened: Version,
}

impl Client {
    /// None but for Iceberg's Java library. Only that moves a snapshot before it is first refused.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let id = text(headers, CLIENT_HEADER).filter(|_| Library::of(headers) == Library::Java)?;
        let connected = text(headers, CONNECTED_HEADER).and_then(|time| time.parse().ok());
        Some(Self {
            id: id.parse().ok()?,
            connected: Time(connected.unwrap_or(0)),
            caches_nothing: caches_nothing(headers),
            handle: Handle::of(headers),
        })
    }

    /// The settings that have a new client send its id, and the time of that, with each request.
    pub fn overrides(id: u64, now: Time) -> [(String, String); 2] {
        [(CLIENT_HEADER, id.to_string()), (CONNECTED_HEADER, now.0.to_string())]
            .map(|(name, value)| (format!("header.{name}"), value))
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

pub fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}
