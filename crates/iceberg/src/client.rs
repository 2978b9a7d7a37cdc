//! What a request tells of the engine that sent it. No I/O.

use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, header};
use itertools::Itertools;
use ledgerline::{TableId, Time, Version};
use ledgerline_format::Position;
use ledgerline_serve::bearer;
use xxhash_rust::xxh3::xxh3_64;

use crate::settings::{caches_nothing, runs_trinos_java};

const CLIENT_HEADER: &str = "x-ledgerline-client";
const CONNECTED_HEADER: &str = "x-ledgerline-connected";
const REPORTS_HEADER: &str = "x-ledgerline-reports";
/// DuckDB and ClickHouse send no header that a catalog asks for. So their paths have this, an id and a time.
const PREFIX: &str = "client-";
/// In the token of a handle, this comes between its client's token and its name.
const HANDLE: &str = ";ledgerline-handle=";
/// Where that name is put once it has been taken off the token.
const HANDLE_HEADER: &str = "x-ledgerline-handle";
/// The same two for the token of a query.
const QUERY: &str = ";ledgerline-query=";
const QUERY_HEADER: &str = "x-ledgerline-query";

/// Each of these is shown a little more than a table's plain metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Library {
    /// Iceberg's own, which Spark and Trino use.
    Java,
    PyIceberg,
    DuckDb,
    ClickHouse,
    Other,
}

impl Library {
    pub fn of(headers: &HeaderMap) -> Self {
        let says = |name, start| text(headers, name).is_some_and(|it| it.starts_with(start));
        if says("user-agent", "duckdb/") {
            Self::DuckDb
        } else if says("user-agent", "ClickHouse/") {
            Self::ClickHouse
        } else if says("user-agent", "PyIceberg/") {
            Self::PyIceberg
        } else if says("x-client-version", "Apache Iceberg") {
            Self::Java
        } else {
            Self::Other
        }
    }
}

/// As in `duckdb/v1.5.5(linux_amd64)`.
pub fn is_duckdb_1(headers: &HeaderMap) -> bool {
    text(headers, "user-agent").is_some_and(|it| it.starts_with("duckdb/v1."))
}

/// A client whose [loads](crate::loads) are noted.
#[derive(Clone, Copy, Debug)]
pub struct Client {
    pub id: u64,
    /// When it was given its id.
    pub connected: Time,
    /// Whether it says that each of its statements opens its tables afresh.
    pub caches_nothing: bool,
    /// Whether it reports its scans. False if it connected to an earlier release.
    pub reports: bool,
    pub is_trino: bool,
    /// The query that sent this request, if its token says.
    pub query: Option<Query>,
    /// The one that sent this request, if its token says.
    pub handle: Option<Handle>,
}

/// A table as a client has opened it: for one statement, or for a stream.
#[derive(Clone, Copy, Debug)]
pub struct Handle {
    pub id: u64,
    pub opened: Version,
    pub table: TableId,
}

/// A statement of Trino's. Its token tells all that the catalog [needs to know](crate::whole) of it.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub id: u64,
    pub began: Time,
    /// How far the lake log had got by then.
    pub position: Position,
}

/// Whether a client follows a table's history, or checks its rewrites by that.
pub fn needs_history(library: Library, client: Option<Client>) -> bool {
    match library {
        Library::Java => client.is_none_or(|client| client.query.is_none()),
        Library::PyIceberg => true,
        Library::DuckDb | Library::ClickHouse | Library::Other => false,
    }
}

impl Client {
    /// None but for Iceberg's Java library. Only that moves a snapshot before it is first refused.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        Self::of_any(headers).filter(|_| Library::of(headers) == Library::Java)
    }

    pub fn of_any(headers: &HeaderMap) -> Option<Self> {
        let id = text(headers, CLIENT_HEADER)?;
        let connected = text(headers, CONNECTED_HEADER).and_then(|time| time.parse().ok());
        Some(Self {
            id: id.parse().ok()?,
            connected: Time(connected.unwrap_or(0)),
            caches_nothing: caches_nothing(headers),
            reports: headers.contains_key(REPORTS_HEADER),
            is_trino: runs_trinos_java(headers) && !caches_nothing(headers),
            query: Query::of(headers),
            handle: Handle::of(headers),
        })
    }

    /// Whether its writes may bring rows that it read by an earlier load: from a cache, a checkpoint
    /// or a frame. Trino's and DuckDB's statements read their tables afresh.
    pub fn keeps_copies(self, library: Library) -> bool {
        match library {
            Library::Java => self.query.is_none(),
            Library::PyIceberg | Library::Other => true,
            Library::DuckDb | Library::ClickHouse => false,
        }
    }

    /// Its handle, if that is shown one version for as long as it lasts. A named query then finds
    /// nothing to check its commit by, and the log alone judges that.
    pub fn frozen(self) -> Option<Handle> {
        self.query.and(self.handle)
    }

    /// The settings that have a new client send its id, and the time of that, with each request.
    pub fn overrides(headers: &HeaderMap, id: u64, now: Time) -> Vec<(String, String)> {
        if matches!(Library::of(headers), Library::DuckDb | Library::ClickHouse) {
            return vec![("prefix".to_owned(), format!("{PREFIX}{id}-{}", now.0))];
        }
        // Polars makes catalog objects from another's properties, and passes rows between them.
        if Library::of(headers) == Library::PyIceberg && headers.contains_key(CLIENT_HEADER) {
            return Vec::new();
        }
        let mut sent = vec![(CLIENT_HEADER, id.to_string()), (CONNECTED_HEADER, now.0.to_string())];
        sent.extend(
            (Library::of(headers) == Library::Java).then(|| (REPORTS_HEADER, true.to_string())),
        );
        sent.into_iter().map(|(name, value)| (format!("header.{name}"), value)).collect()
    }

    /// Moves the names of a handle and a query from a request's token to its headers.
    pub fn split_token(headers: &mut HeaderMap) {
        split_off(headers, HANDLE, HANDLE_HEADER);
        split_off(headers, QUERY, QUERY_HEADER);
    }

    /// Whether its headers name a query or a handle.
    pub fn has_names(headers: &HeaderMap) -> bool {
        headers.contains_key(QUERY_HEADER) || headers.contains_key(HANDLE_HEADER)
    }

    /// Puts in the names that a user's token has. No user's id is another's, so none can touch
    /// another's notes.
    pub fn name(headers: &mut HeaderMap, user: &str, query: Option<&str>, handle: Option<&str>) {
        let id = text(headers, CLIENT_HEADER).map(|id| xxh3_64(format!("{id}:{user}").as_bytes()));
        let id = id.map(|it| it.to_string());
        for (header, name) in
            [(QUERY_HEADER, query), (HANDLE_HEADER, handle), (CLIENT_HEADER, id.as_deref())]
        {
            name.and_then(|it| it.parse().ok()).map(|name| headers.insert(header, name));
        }
    }

    /// Moves a client's id and time from a request's path to its headers.
    pub fn split_path(request: &mut Request) -> Option<()> {
        let path = request.uri().path_and_query()?.as_str().strip_prefix("/v1/")?;
        let (name, rest) = path.strip_prefix(PREFIX)?.split_once('/')?;
        let (id, connected) = name.split_once('-')?;
        let (id, connected) = (id.parse().ok()?, connected.parse().ok()?);
        *request.uri_mut() = format!("/v1/{rest}").parse().ok()?;
        request.headers_mut().insert(CLIENT_HEADER, id);
        request.headers_mut().insert(CONNECTED_HEADER, connected);
        Some(())
    }
}

impl Query {
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let (id, began, position) = three_numbers(text(headers, QUERY_HEADER)?)?;
        Some(Self { id, began: Time(began.cast_signed()), position })
    }

    /// The token of the request that names it, with that name added.
    pub fn token(self, headers: &HeaderMap) -> Option<String> {
        Some(format!("{}{QUERY}{}", bearer(headers)?, self.name()))
    }

    pub fn name(self) -> String {
        format!("{}-{}-{}", self.id, self.began.0.cast_unsigned(), self.position)
    }
}

impl Handle {
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let (id, opened, table) = three_numbers(text(headers, HANDLE_HEADER)?)?;
        Some(Self { id, opened, table: TableId(table) })
    }

    /// The token of the request that opens it, with its name added, for all its later requests.
    ///
    /// A client's threads share its id and its connections. A table's token is the only part of a
    /// load's answer that outlasts the load which Spark makes to commit, and that it then sends back.
    pub fn token(self, headers: &HeaderMap) -> Option<String> {
        let query =
            text(headers, QUERY_HEADER).map(|id| format!("{QUERY}{id}")).unwrap_or_default();
        Some(format!("{}{query}{HANDLE}{}", bearer(headers)?, self.name()))
    }

    pub fn name(self) -> String {
        format!("{}-{}-{}", self.id, self.opened, self.table.0)
    }
}

fn three_numbers(name: &str) -> Option<(u64, u64, u64)> {
    let (first, second, third) = name.split('-').map(|it| it.parse().ok()).collect_tuple()?;
    Some((first?, second?, third?))
}

fn split_off(headers: &mut HeaderMap, mark: &str, to: &'static str) -> Option<()> {
    let (token, name) = text(headers, header::AUTHORIZATION.as_str())?.split_once(mark)?;
    let (token, name) = (HeaderValue::from_str(token).ok()?, name.parse().ok()?);
    headers.insert(header::AUTHORIZATION, token);
    headers.insert(to, name);
    Some(())
}

pub fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}
