//! Tokens that open some tables and no others.
//!
//! Such a token may list names, load its tables and views, and commit to the tables that it may write.
//! Every other request is refused, so a new endpoint is shut to it until it is named here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Path, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{RequestExt, http};
use ledgerline::{Error, Lake};
use ledgerline_format::Named;
use ledgerline_serve::Access;
use serde::Deserialize;
use serde_json::Value;

use crate::failure::{Failure, Result, invalid};
use crate::mirror::metadata::uuid;
use crate::names::TableName;
use crate::routes::LONGEST_BODY_BYTES;
use crate::write::protocol::Identifier;

const NAMES: [&str; 5] = [
    "/v1/config",
    "/v1/namespaces",
    "/v1/namespaces/{namespace}",
    "/v1/namespaces/{namespace}/tables",
    "/v1/namespaces/{namespace}/views",
];
const TABLE: &str = "/v1/namespaces/{namespace}/tables/{table}";
const VIEW: &str = "/v1/namespaces/{namespace}/views/{view}";
const TRANSACTION: &str = "/v1/transactions/commit";

/// Marks a request that a token for some tables may make.
#[derive(Clone, Copy)]
pub struct Granted;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    token: String,
    #[serde(default)]
    read: BTreeSet<String>,
    #[serde(default)]
    write: BTreeSet<String>,
}

pub struct Grants {
    lake: Lake,
    grants: Vec<(Access, Grant)>,
}

impl Grants {
    /// From a file that lists them in JSON. None of them may be one of the `others`.
    pub fn read(
        lake: Lake,
        file: Option<&std::path::Path>,
        others: &[&String],
    ) -> Result<Self, Error> {
        let Some(file) = file else { return Ok(Self { lake, grants: Vec::new() }) };
        let bad = |why: String| Error::InvalidInput(format!("{}: {why}", file.display()));
        let text = std::fs::read(file).map_err(|error| bad(error.to_string()))?;
        // The parser's own message may quote a token.
        let grants: Vec<Grant> = serde_json::from_slice(&text).map_err(|error| {
            bad(format!(
                "line {}: expected a list of objects with `token`, `read` and `write`",
                error.line()
            ))
        })?;
        let tokens =
            BTreeSet::from_iter(grants.iter().map(|it| &it.token).chain(others.iter().copied()));
        if others.is_empty() || tokens.len() < grants.len() + others.len() {
            return Err(bad(
                "these need --token or --read-token too, and all must differ".to_owned()
            ));
        }
        let grants = grants.into_iter().map(|grant| Ok((Access::new(Some(&grant.token))?, grant)));
        Ok(Self { lake, grants: grants.collect::<Result<_, Error>>()? })
    }
}

/// Keeps a request with such a token to its tables. Any other request passes.
pub async fn confine(State(all): State<Arc<Grants>>, mut request: Request, next: Next) -> Response {
    let found = all.grants.iter().find(|(access, _)| access.check(&request).is_ok());
    let Some((_, grant)) = found else { return next.run(request).await };
    request.extensions_mut().insert(Granted);
    grant.serve(&all.lake, request, next).await.into_response()
}

impl Grant {
    async fn serve(&self, lake: &Lake, mut request: Request, next: Next) -> Result<Response> {
        let route = request.extensions().get::<MatchedPath>().cloned();
        let (reads, posts) = (request.method().is_safe(), request.method() == http::Method::POST);
        let route = route.as_ref().map_or("", MatchedPath::as_str);
        if reads && NAMES.contains(&route) {
            return Ok(next.run(request).await);
        }
        if posts && route == TRANSACTION {
            let (parts, body) = request.into_parts();
            let body = to_bytes(body, LONGEST_BODY_BYTES).await.map_err(invalid)?;
            let Changes { table_changes } = serde_json::from_slice(&body).map_err(invalid)?;
            table_changes
                .iter()
                .try_for_each(|it| self.check(&it.identifier.writable()?, false))?;
            return Ok(next.run(Request::from_parts(parts, body.into())).await);
        }
        if !(route == TABLE && (reads || posts) || route == VIEW && reads) {
            return Err(Failure::NotGranted);
        }
        let Path(path) =
            request.extract_parts::<Path<BTreeMap<String, String>>>().await.map_err(invalid)?;
        let last = path.get("table").or(path.get("view")).map_or("", String::as_str);
        let TableName { name, .. } = TableName::parse(&path["namespace"], last)?;
        self.check(&name, reads)?;
        // A name at a past time, or a commit that is taken for a repeat, may lead to another table.
        let (Named::Table(id) | Named::View(id)) = lake.writer().named(&name).await?;
        let (parts, body) = next.run(request).await.into_parts();
        let body = to_bytes(body, usize::MAX)
            .await
            .map_err(|error| Failure::Unknown(error.to_string()))?;
        let metadata =
            serde_json::from_slice::<Value>(&body).unwrap_or_default()["metadata"].take();
        match ["table-uuid", "view-uuid"].iter().find_map(|key| metadata[key].as_str()) {
            Some(other) if other != uuid(id) && reads => Err(Failure::NotGranted),
            Some(other) if other != uuid(id) => {
                Err(Failure::Unknown("the name stands for another table".into()))
            }
            _ => Ok(Response::from_parts(parts, Body::from(body))),
        }
    }

    fn check(&self, name: &str, only_reads: bool) -> Result<()> {
        let may = self.write.contains(name) || only_reads && self.read.contains(name);
        may.then_some(()).ok_or(Failure::NotGranted)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Changes {
    table_changes: Vec<Change>,
}

#[derive(Deserialize)]
struct Change {
    identifier: Identifier,
}
