//! Stopping DuckDB 1.5 from reading something else in place of a table's past.
//!
//! If `AT (TIMESTAMP => ...)` finds a [twin](super::logs), DuckDB takes the table for missing, and
//! reads any Python frame of that name. But after each miss it first asks whether the namespace
//! exists, and an error ends the query. So that question is refused once for each load that succeeded.
//!
//! A miss with no such question is for the new name of a table. It sends that rename only after its
//! transaction's rows are saved, so those are refused.

use std::time::Duration;

use axum::extract::{MatchedPath, RawPathParams, Request};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use futures::future::OptionFuture;
use ledgerline::Time;

use crate::Catalog;
use crate::access::Gate;
use crate::client::{Client, is_duckdb_1};
use crate::failure::{Failure, Result, unsupported};
use crate::mirror::twins::LONGEST_TRANSACTION;
use crate::names::{NOW, Namespace};
use crate::routes::{NAMESPACE_ROUTE, TABLE_ROUTE, TRANSACTION_ROUTE};
use crate::session::{Event, Opening, Session};

/// DuckDB gives up on a request after this long.
const LONGEST_LOAD: Duration = Duration::from_secs(30);

pub async fn guard(
    gate: Gate,
    route: MatchedPath,
    path: RawPathParams,
    request: Request,
    next: Next,
) -> Result<Response> {
    let (catalog, headers) = (gate.for_anyone(), request.headers());
    let Some(Client { id, .. }) = Client::of_any(headers).filter(|_| is_duckdb_1(headers)) else {
        return Ok(next.run(request).await);
    };
    let (method, route) = (request.method().clone(), route.as_str());
    if route == TRANSACTION_ROUTE && catalog.session(id).await?.may_rename {
        catalog.record(id, Event::MovedOn).await?;
        return Err(unsupported(
            "DuckDB would save this transaction's rows before it renames a table, and so perhaps in \
             part: rename in a transaction of its own, or run it again if it renames none",
        ));
    }
    if route == NAMESPACE_ROUTE && method.is_safe() {
        catalog.record(id, Event::Explained).await?;
    }
    if let Some((_, namespace)) = path.iter().next()
        && route == NAMESPACE_ROUTE
        && method.is_safe()
        && let Some(suspect) = catalog.suspect_in(id, namespace).await?
    {
        // After a refused HEAD it sends a GET.
        if method == Method::GET {
            catalog.record(id, Event::Blamed(suspect.handle)).await?;
        }
        let advice =
            "put the time in the table's name after an @, or run it again if it names none";
        return Err(Failure::Outdated(advice.to_owned()));
    }
    // A failure to note either only leaves the next question refused.
    let moved_on =
        OptionFuture::from((!method.is_safe()).then(|| catalog.record(id, Event::MovedOn)));
    let (response, _) = futures::join!(next.run(request), moved_on);
    if route == TABLE_ROUTE && response.status() == StatusCode::NOT_FOUND {
        catalog.record(id, Event::Missed).await.ok();
    }
    Ok(response)
}

impl Catalog {
    /// The oldest, since each cursor may yet ask about its own.
    async fn suspect_in(&self, client: u64, namespace: &str) -> Result<Option<Opening>> {
        let objects = self.lake.logs().objects();
        let tables = suspects(&self.session(client).await?, objects.now(), objects.is_backup());
        let Some(namespace) =
            Namespace::parse(namespace).ok().filter(|it| it.when == NOW && !tables.is_empty())
        else {
            return Ok(None);
        };
        let listing = self.listing(&NOW).await?;
        let is_within = |name| namespace.member(name).is_some();
        Ok(tables.into_iter().rfind(|it| listing.name_of(it.table).is_some_and(is_within)))
    }
}

/// The openings whose twins DuckDB may just have found. A transaction loads each table once, so other
/// loads may have come between that and its miss.
///
/// It also remembers that a table does not exist, and asks about the namespace again with no load.
/// It began after the previous load of any table that it has loaded.
/// In a backup every table has a twin.
fn suspects(session: &Session, now: Time, is_backup: bool) -> Vec<Opening> {
    let openings = || session.openings.iter().rev();
    let may_know_of_a_miss = |last: &Opening| {
        let previous = openings().find(|it| it.table == last.table && it.number < last.number);
        session.missed_after >= Some(previous.map_or(0, |it| it.number))
    };
    openings()
        .take_while(|it| it.number > session.moved_on_after && it.asked > now - LONGEST_LOAD)
        .take_while(|it| !may_know_of_a_miss(it))
        .filter(|it| is_backup || it.version > 0 && it.time > it.asked - LONGEST_TRANSACTION)
        .filter(|it| it.is_pending)
        .copied()
        .collect()
}
