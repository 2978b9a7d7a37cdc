//! The way of every request: whose it is, its answer, and its lines in the audit log.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Request};
use axum::http::request::Parts;
use axum::http::{Method, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use chrono::{DateTime, SecondsFormat};
use itertools::Itertools;
use ledgerline::Error;
use serde_json::{Value, json};

use super::{Caller, Gate};
use crate::failure::{Failure, Refused, Result, invalid};
use crate::{Catalog, settings};

/// A stranger chooses the path, and a user the names.
const LONGEST_TEXT_LOGGED: usize = 1024;

/// Answers a request as its caller's, and logs that.
///
/// A change is also logged before it begins, since it may be saved by a server that does not live to
/// answer. It then runs to its end on its own task, whether or not its client waits.
pub async fn admit(catalog: &Catalog, mut request: Request, next: Next, writes: bool) -> Response {
    let (catalog, method, uri) = (catalog.clone(), request.method().clone(), request.uri().clone());
    let mut visit = Visit { catalog, method, uri, writes, caller: None };
    let caller = match visit.catalog.identify(&mut request, writes).await {
        Ok(caller) => visit.caller.insert(Arc::new(caller)).clone(),
        Err(failure) => {
            return visit.end(settings::advise(failure, request.headers()).into_response());
        }
    };
    request.extensions_mut().insert(Gate::new(visit.catalog.for_caller(caller.clone())));
    if !writes {
        return visit.end(next.run(request).await);
    }
    let (parts, body) = match visit.receive(&caller, request).await {
        Ok(whole) => whole,
        Err(failure) => return visit.end(failure.into_response()),
    };
    let turn = visit.catalog.access.changes.clone().acquire_owned().await;
    let change = tokio::spawn(async move {
        let _turn = turn;
        let response = match visit.begin().await {
            Ok(()) => next.run(Request::from_parts(parts, Body::from(body))).await,
            Err(failure) => failure.into_response(),
        };
        visit.end(response)
    });
    change.await.unwrap_or_else(|error| Failure::Unknown(error.to_string()).into_response())
}

/// One request, as the audit log tells of it.
struct Visit {
    catalog: Catalog,
    method: Method,
    uri: Uri,
    writes: bool,
    caller: Option<Arc<Caller>>,
}

impl Visit {
    /// Reads all of a change, and notes what it names.
    async fn receive(&self, caller: &Caller, request: Request) -> Result<(Parts, Bytes)> {
        settings::check_writing(request.headers())?;
        let (parts, body) = request.into_parts();
        let body = Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await;
        let body = body.map_err(|rejection| invalid(rejection.body_text()))?;
        if self.catalog.access.audit.is_some() && !body.is_empty() {
            caller.deeds.lock().names = names_in(&serde_json::from_slice(&body).map_err(invalid)?)?;
        }
        Ok((parts, body))
    }

    async fn begin(&self) -> Result<()> {
        let Some(log) = self.catalog.access.audit.clone() else { return Ok(()) };
        let event = self.event(None);
        let write = tokio::task::spawn_blocking(move || log.write_and_sync(&event));
        write.await.unwrap_or_else(|error| Err(error.into())).map_err(|it| unlogged(&it))
    }

    fn end(&self, response: Response) -> Response {
        let log = self.catalog.access.audit.as_ref();
        match log.map(|log| log.write(&self.event(Some(&response))).map_err(|it| unlogged(&it))) {
            Some(Err(failure)) if self.writes => {
                Failure::Unknown(failure.to_string()).into_response()
            }
            Some(Err(failure)) => failure.into_response(),
            _ => response,
        }
    }

    fn event(&self, response: Option<&Response>) -> Value {
        let now = self.catalog.lake.logs().objects().now();
        let now = DateTime::from_timestamp_micros(now.0).unwrap_or_default();
        let mut event = self.caller.as_deref().map_or(json!({}), Caller::account);
        event["time"] = now.to_rfc3339_opts(SecondsFormat::Micros, true).into();
        event["method"] = self.method.as_str().into();
        event["path"] = cut(self.uri.path()).into();
        event["status"] = response.map(|it| it.status().as_u16()).into();
        if let Some(Refused(why)) = response.and_then(|it| it.extensions().get()) {
            event["refused"] = why.as_str().into();
        }
        event
    }
}

fn unlogged(error: &std::io::Error) -> Failure {
    Error::Unavailable(format!("the audit log cannot be written: {error}")).into()
}

fn cut(text: &str) -> &str {
    &text[..text.floor_char_boundary(LONGEST_TEXT_LOGGED)]
}

/// What a body names: a new table, view or namespace, the two ends of a rename, and the tables of a
/// transaction. A handler would take a list of values for an object, so that is refused here.
fn names_in(body: &Value) -> Result<Vec<String>> {
    let changes = body["table-changes"].as_array().map(Vec::as_slice).unwrap_or_default();
    let tables = changes.iter().map(|it| &it["identifier"]);
    let named =
        Vec::from_iter([body, &body["source"], &body["destination"]].into_iter().chain(tables));
    if named.iter().copied().chain(changes).any(Value::is_array) {
        return Err(invalid("the body has a list where the protocol has an object"));
    }
    let name = |it: &Value| {
        let levels = it["namespace"].as_array().into_iter().flatten().chain([&it["name"]]);
        cut(&levels.filter_map(Value::as_str).join(".")).to_owned()
    };
    Ok(named.into_iter().map(name).filter(|it| !it.is_empty()).collect())
}
