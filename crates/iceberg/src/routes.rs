//! The REST catalog's endpoints.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, MatchedPath, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures::{FutureExt, TryFutureExt, try_join};
use ledgerline::{Error, TableView};
use ledgerline_format::Named;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Catalog;
use crate::access::Tokens;
use crate::caller::{self, Caller};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::grants::{Grants, confine};
use crate::mirror::metadata::backdate;
use crate::names::{NOW, Namespace, SEPARATOR, TableName, When};
use crate::namespaces::Listing;
use crate::properties::Properties;
use crate::views::{CommitView, CreateView};
use crate::write::protocol::{CommitTable, CreateTable, Identifier};

/// Requests name manifests and hold no lists of files, so only a wide schema is long.
pub const LONGEST_BODY_BYTES: usize = 4 << 20;

const ENDPOINTS: [&str; 21] = [
    "GET /v1/{prefix}/namespaces",
    "POST /v1/{prefix}/namespaces",
    "GET /v1/{prefix}/namespaces/{namespace}",
    "HEAD /v1/{prefix}/namespaces/{namespace}",
    "DELETE /v1/{prefix}/namespaces/{namespace}",
    "POST /v1/{prefix}/namespaces/{namespace}/properties",
    "GET /v1/{prefix}/namespaces/{namespace}/tables",
    "POST /v1/{prefix}/namespaces/{namespace}/tables",
    "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    "POST /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    "DELETE /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    "POST /v1/{prefix}/tables/rename",
    "POST /v1/{prefix}/transactions/commit",
    "GET /v1/{prefix}/namespaces/{namespace}/views",
    "POST /v1/{prefix}/namespaces/{namespace}/views",
    "GET /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "HEAD /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "POST /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "DELETE /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "POST /v1/{prefix}/views/rename",
];

type Shared = State<Arc<Catalog>>;
type TablePath = Path<(String, String)>;
type Body<T> = Result<Json<T>, JsonRejection>;
type Timings = Family<[(&'static str, String); 3], Histogram, fn() -> Histogram>;

pub fn router(catalog: Catalog, tokens: Tokens, grants: Grants) -> Router {
    let timings =
        Timings::new_with_constructor(|| Histogram::new(exponential_buckets(0.004, 2.0, 14)));
    let mut registry = Registry::with_prefix("ledgerline_iceberg");
    registry.register("request_seconds", "How long requests took", timings.clone());
    let table = get(load_table).head(table_exists).post(commit_table).delete(drop_table);
    let namespace = get(load_namespace).head(namespace_exists).delete(drop_namespace);
    let view = get(load_view).head(view_exists).post(commit_view).delete(drop_view);
    Router::new()
        .route("/v1/config", get(config))
        .route("/v1/namespaces", get(list_namespaces).post(create_namespace))
        .route("/v1/namespaces/{namespace}", namespace)
        .route("/v1/namespaces/{namespace}/properties", post(set_namespace))
        .route("/v1/namespaces/{namespace}/tables", get(list_tables).post(create_table))
        .route("/v1/namespaces/{namespace}/tables/{table}", table)
        .route("/v1/tables/rename", post(rename_table))
        .route("/v1/transactions/commit", post(commit_tables))
        .route("/v1/namespaces/{namespace}/views", get(list_views).post(create_view))
        .route("/v1/namespaces/{namespace}/views/{view}", view)
        .route("/v1/views/rename", post(rename_view))
        .fallback(async || unsupported("this catalog has no such endpoint"))
        .layer(middleware::from_fn_with_state((tokens, timings), admit))
        .layer(middleware::from_fn_with_state(Arc::new(grants), confine))
        .layer(middleware::map_request(identify))
        .layer(DefaultBodyLimit::max(LONGEST_BODY_BYTES))
        .route("/metrics", ledgerline_serve::metrics(registry))
        .route("/health", get(health))
        .with_state(Arc::new(catalog))
}

/// Comes before any check of the token, which may bear a stamp.
async fn identify(mut request: Request) -> Result<Request> {
    let caller = Caller::of(&mut request)?;
    request.extensions_mut().insert(caller);
    Ok(request)
}

async fn admit(
    State((tokens, timings)): State<(Tokens, Timings)>,
    request: Request,
    next: Next,
) -> Response {
    let (started, writes) = (Instant::now(), !request.method().is_safe());
    let route =
        request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str).to_owned();
    let response = match tokens.admit(&request) {
        Ok(()) => next.run(request).await,
        Err(failure) => failure.into_response(),
    };
    let status = response.status().as_str().to_owned();
    let labels = [("route", route), ("writes", writes.to_string()), ("status", status)];
    timings.get_or_create(&labels).observe(started.elapsed().as_secs_f64());
    response
}

async fn health(State(catalog): Shared) -> (StatusCode, &'static str) {
    ledgerline_serve::health_by(catalog.lake.logs().lake().recent(Duration::from_secs(1))).await
}

fn read<T>(body: Body<T>) -> Result<T> {
    body.map(|Json(body)| body).map_err(|rejection| invalid(rejection.body_text()))
}

async fn config() -> Json<Value> {
    Json(json!({"defaults": {}, "overrides": {}, "endpoints": ENDPOINTS}))
}

#[derive(Deserialize)]
struct Within {
    parent: Option<String>,
}

async fn list_namespaces(
    State(catalog): Shared,
    Query(within): Query<Within>,
) -> Result<Json<Value>> {
    let parent = within.parent.filter(|parent| !parent.is_empty());
    let parent = parent.as_deref().map(Namespace::parse).transpose()?;
    let listing = catalog.listing(&NOW).await?;
    parent.as_ref().map(|parent| listing.properties(parent)).transpose()?;
    let levels = parent.map(|parent| parent.levels).unwrap_or_default();
    Ok(Json(json!({ "namespaces": listing.children(&levels) })))
}

#[derive(Deserialize)]
struct NewNamespace {
    namespace: Vec<String>,
    #[serde(default)]
    properties: Properties,
}

async fn create_namespace(State(catalog): Shared, body: Body<NewNamespace>) -> Result<Json<Value>> {
    let NewNamespace { namespace, properties } = read(body)?;
    let parsed = Namespace::parse(&namespace.join(SEPARATOR));
    let parsed = parsed.map_err(|_| invalid("that name is not valid"))?;
    catalog.create_namespace(&parsed, &properties).await?;
    Ok(Json(json!({"namespace": namespace, "properties": properties})))
}

async fn load_namespace(State(catalog): Shared, Path(name): Path<String>) -> Result<Json<Value>> {
    let properties = catalog.namespace(&Namespace::parse(&name)?).await?;
    Ok(Json(json!({"namespace": Vec::from_iter(name.split(SEPARATOR)), "properties": properties})))
}

async fn namespace_exists(State(catalog): Shared, Path(name): Path<String>) -> Result<StatusCode> {
    catalog.namespace(&Namespace::parse(&name)?).await.map(|_| StatusCode::NO_CONTENT)
}

async fn drop_namespace(State(catalog): Shared, Path(name): Path<String>) -> Result<StatusCode> {
    catalog.drop_namespace(&Namespace::parse(&name)?).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct NewProperties {
    updates: Properties,
    removals: BTreeSet<String>,
}

async fn set_namespace(
    State(catalog): Shared,
    Path(name): Path<String>,
    body: Body<NewProperties>,
) -> Result<Json<Value>> {
    let NewProperties { updates, removals } = read(body)?;
    let before = catalog.set_namespace(&Namespace::parse(&name)?, &updates, &removals).await?;
    let (removed, missing): (Vec<_>, Vec<_>) =
        removals.iter().partition(|key| before.contains_key(*key));
    let updated = Vec::from_iter(updates.keys());
    Ok(Json(json!({"updated": updated, "removed": removed, "missing": missing})))
}

async fn list_tables(State(catalog): Shared, Path(name): Path<String>) -> Result<Json<Value>> {
    list(&catalog, &name, |listing| &listing.tables).await
}

async fn list(
    catalog: &Catalog,
    name: &str,
    which: fn(&Listing) -> &[String],
) -> Result<Json<Value>> {
    let (namespace, levels) = (Namespace::parse(name)?, Vec::from_iter(name.split(SEPARATOR)));
    let listing = catalog.listing(&namespace.when).await?;
    listing.properties(&namespace)?;
    let members = which(&listing).iter().filter_map(|table| namespace.member(table));
    let identifiers = members.map(|name| json!({"namespace": levels, "name": name}));
    Ok(Json(json!({"identifiers": Vec::from_iter(identifiers)})))
}

async fn load_table(
    State(catalog): Shared,
    Path(path): TablePath,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
) -> Result<Json<Value>> {
    let (TableName { name, when }, lake) = (TableName::parse(&path.0, &path.1)?, &catalog.lake);
    let view = match &when {
        When::At(target) => {
            let view = lake.logs().view_named(&name, *target).await;
            let view = view.map_err(|error| Failure::from(error).about(&name))?;
            let id = Named::by_definition(view.table, &view.definition).table(&name)?;
            TableView::new(lake.table_by_id(id, &name), view)
        }
        When::Pinned(pin) => {
            lake.pinned(pin, Some(std::slice::from_ref(&name))).await?.table(&name)?.clone()
        }
    };
    let (mirrors, format) = (&catalog.mirrors, caller.format(view.definition()));
    let (served, tags) = if when == NOW {
        let (served, head) =
            try_join!(mirrors.latest(&view, format), lake.logs().names().err_into())?;
        let tags = mirrors.tags(&served, &head.state.catalog).await;
        (served, tags)
    } else {
        (mirrors.fixed(view, format).await?, Vec::new())
    };
    let mut response = served.response(&tags);
    caller::stamp(&headers, served.version(), &mut response);
    if headers.get(header::USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"duckdb/")) {
        backdate(&mut response["metadata"]);
    }
    Ok(Json(response))
}

async fn table_exists(State(catalog): Shared, Path(path): TablePath) -> Result<StatusCode> {
    let TableName { name, when } = TableName::parse(&path.0, &path.1)?;
    match catalog.listing(&when).await?.tables.contains(&name) {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(Error::NotFound(format!("there is no table named {name:?}")).into()),
    }
}

async fn create_table(
    State(catalog): Shared,
    Path(namespace): Path<String>,
    Extension(caller): Extension<Caller>,
    body: Body<CreateTable>,
) -> Result<Json<Value>> {
    let request = read(body)?;
    let name = TableName::parse(&namespace, &request.name).map_err(invalid)?.writable()?;
    catalog.namespace(&Namespace::parse(&namespace)?).await?;
    let created = catalog.create(&name, request, caller);
    created
        .or_else(|failure| catalog.explain_taken(failure, &name, "Table").map(Err))
        .await
        .map(Json)
}

async fn commit_table(
    State(catalog): Shared,
    Path(path): TablePath,
    Extension(caller): Extension<Caller>,
    body: Body<CommitTable>,
) -> Result<Json<Value>> {
    let name = TableName::parse(&path.0, &path.1)?.writable()?;
    let saved = catalog.commit_table(&name, CommitTable { caller, ..read(body)? });
    saved.or_else(|failure| catalog.explain_taken(failure, &name, "Table").map(Err)).await.map(Json)
}

/// A purge is a drop too: the files go when the table's retention is over.
async fn drop_table(State(catalog): Shared, Path(path): TablePath) -> Result<StatusCode> {
    catalog.lake.drop_table(&TableName::parse(&path.0, &path.1)?.writable()?).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
struct Rename {
    source: Identifier,
    destination: Identifier,
}

impl Rename {
    /// The two names in the lake.
    async fn names(body: Body<Self>, catalog: &Catalog) -> Result<(String, String)> {
        let Self { source, destination } = read(body)?;
        catalog.namespace(&destination.namespace()?).await?;
        Ok((source.writable()?, destination.writable()?))
    }

    async fn answer(
        catalog: &Catalog,
        from: &str,
        to: &str,
        result: Result<()>,
    ) -> Result<StatusCode> {
        if let Err(Failure::Lake(Error::AlreadyExists(_))) = result {
            let holder = catalog.holder_of(to).await;
            return Err(Failure::Taken(format!(
                "Cannot rename {from} to {to}. {holder} already exists"
            )));
        }
        result.map(|()| StatusCode::NO_CONTENT)
    }
}

async fn rename_table(State(catalog): Shared, body: Body<Rename>) -> Result<StatusCode> {
    let (from, to) = Rename::names(body, &catalog).await?;
    let renamed = catalog.lake.rename_table(&from, &to).err_into().await;
    Rename::answer(&catalog, &from, &to, renamed).await
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Transaction {
    table_changes: Vec<CommitTable>,
}

async fn commit_tables(
    State(catalog): Shared,
    Extension(caller): Extension<Caller>,
    body: Body<Transaction>,
) -> Result<StatusCode> {
    let requests = read(body)?.table_changes.into_iter().map(|it| CommitTable { caller, ..it });
    catalog.commit_tables(requests.collect()).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn list_views(State(catalog): Shared, Path(name): Path<String>) -> Result<Json<Value>> {
    list(&catalog, &name, |listing| &listing.views).await
}

async fn create_view(
    State(catalog): Shared,
    Path(namespace): Path<String>,
    body: Body<CreateView>,
) -> Result<Json<Value>> {
    let request = read(body)?;
    let name = TableName::parse(&namespace, &request.name).map_err(invalid)?.writable()?;
    catalog.namespace(&Namespace::parse(&namespace)?).await?;
    let created = catalog.create_view(&name, request);
    created
        .or_else(|failure| catalog.explain_taken(failure, &name, "View").map(Err))
        .await
        .map(Json)
}

async fn load_view(State(catalog): Shared, Path(path): TablePath) -> Result<Json<Value>> {
    let name = TableName::parse(&path.0, &path.1).map_err(|failure| failure.about_view(&path.1))?;
    catalog.load_view(&name).await.map(Json).map_err(|failure| failure.about_view(&name.name))
}

async fn view_exists(State(catalog): Shared, Path(path): TablePath) -> Result<StatusCode> {
    let TableName { name, when } = TableName::parse(&path.0, &path.1)?;
    match catalog.listing(&when).await?.views.contains(&name) {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(Failure::NoView(name)),
    }
}

async fn commit_view(
    State(catalog): Shared,
    Path(path): TablePath,
    body: Body<CommitView>,
) -> Result<Json<Value>> {
    let name = TableName::parse(&path.0, &path.1)?.writable()?;
    catalog.commit_view(&name, read(body)?).await.map(Json).map_err(|it| it.about_view(&name))
}

async fn drop_view(State(catalog): Shared, Path(path): TablePath) -> Result<StatusCode> {
    let name = TableName::parse(&path.0, &path.1)?.writable()?;
    let dropped = catalog.lake.drop_view(&name).await;
    dropped.map(|()| StatusCode::NO_CONTENT).map_err(|it| Failure::from(it).about_view(&name))
}

async fn rename_view(State(catalog): Shared, body: Body<Rename>) -> Result<StatusCode> {
    let (from, to) = Rename::names(body, &catalog).await?;
    let renamed = catalog.lake.rename_view(&from, &to).await;
    Rename::answer(&catalog, &from, &to, renamed.map_err(|it| Failure::from(it).about_view(&from)))
        .await
}
