//! What DuckDB is told of a version, a time or a pin that cannot be read.
//!
//! After a 404 it reads any Python frame that has the table's name, and it remembers a namespace as
//! missing. So under an `@` a miss is a bad request. It also keeps every namespace that it was asked
//! for, and lists them all for `SHOW TABLES` or to suggest a name. So one that fails is listed as empty.

use axum::Json;
use axum::extract::{MatchedPath, RawPathParams, Request};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use itertools::Itertools;
use ledgerline::Target;
use serde_json::json;

use crate::client::Library;
use crate::failure::invalid;
use crate::names::{Namespace, SEPARATOR, When};
use crate::routes::TABLE_ROUTE;

const LISTINGS: [&str; 2] =
    ["/v1/namespaces/{namespace}/tables", "/v1/namespaces/{namespace}/views"];

pub async fn guard(
    route: MatchedPath,
    path: RawPathParams,
    request: Request,
    next: Next,
) -> Response {
    let name = path.iter().map(|(_, part)| part).join(".");
    if Library::of(request.headers()) != Library::DuckDb
        || request.method() != Method::GET
        || !name.contains('@')
    {
        return next.run(request).await;
    }
    let (response, is_listing) = (next.run(request).await, LISTINGS.contains(&route.as_str()));
    // It loads what is listed to learn the columns, and not every table has a given version.
    let is_of_a_version =
        || Namespace::parse(&name).is_ok_and(|it| matches!(it.when, When::At(Target::Version(_))));
    match response.status() {
        StatusCode::NOT_FOUND if route.as_str() == TABLE_ROUTE => {
            let name = name.replace(SEPARATOR, ".");
            invalid(format!("{name:?} names no table: check the name, and what follows the @"))
                .into_response()
        }
        StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND if is_listing => no_names(),
        StatusCode::OK if is_listing && is_of_a_version() => no_names(),
        _ => response,
    }
}

fn no_names() -> Response {
    Json(json!({"identifiers": []})).into_response()
}
