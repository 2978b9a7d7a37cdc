//! The REST catalog's endpoints.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, MatchedPath, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use ledgerline::grants::Right;
use ledgerline::{Error, Kind, Version};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::access::{self, Answer, Gate};
use crate::client::{Client, Library, is_duckdb_1};
use crate::duckdb::{misses, past};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::loads::Occasion;
use crate::mirror::metadata::any_location;
use crate::names::{NOW, Namespace, SEPARATOR, TableName};
use crate::old_spark::steer;
use crate::properties::Properties;
use crate::write::protocol::{CommitTable, CreateTable, Identifier};
use crate::{Catalog, settings, views};

/// Requests name manifests and hold no lists of files, so only a wide schema is long.
const LONGEST_BODY_BYTES: usize = 4 << 20;

const ENDPOINTS: [&str; 14] = [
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
];

const REPORT_ENDPOINT: &str = "POST /v1/{prefix}/namespaces/{namespace}/tables/{table}/metrics";
const KEYS_ENDPOINT: &str = "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}/credentials";
pub const NAMESPACE_ROUTE: &str = "/v1/namespaces/{namespace}";
pub const TABLE_ROUTE: &str = "/v1/namespaces/{namespace}/tables/{table}";
pub const TRANSACTION_ROUTE: &str = "/v1/transactions/commit";
const REPORT_ROUTE: &str = "/v1/namespaces/{namespace}/tables/{table}/metrics";
const TOKEN_ROUTE: &str = "/v1/oauth/tokens";
const USERS_TOKEN: &str = "subject_token_type=urn%3Aietf%3Aparams%3Aoauth%3Atoken-type%3Ajwt";
/// A reader posts to these.
const READS: [&str; 2] = [REPORT_ROUTE, TOKEN_ROUTE];

type TablePath = Path<(String, String)>;
pub type Body<T> = Result<Json<T>, JsonRejection>;
type Timings = Family<[(&'static str, String); 3], Histogram, fn() -> Histogram>;

pub fn router(catalog: Catalog) -> Router {
    let timings =
        Timings::new_with_constructor(|| Histogram::new(exponential_buckets(0.004, 2.0, 14)));
    let mut registry = Registry::with_prefix("ledgerline_iceberg");
    registry.register("request_seconds", "How long requests took", timings.clone());
    let table = get(load_table).head(table_exists).post(commit_table).delete(drop_table);
    let namespace = get(load_namespace).head(namespace_exists).delete(drop_namespace);
    let routes = Router::new()
        .route("/v1/config", get(config))
        .route("/v1/namespaces", get(list_namespaces).post(create_namespace))
        .route(NAMESPACE_ROUTE, namespace)
        .route("/v1/namespaces/{namespace}/properties", post(set_namespace))
        .route("/v1/namespaces/{namespace}/tables", get(list_tables).post(create_table))
        .route(TABLE_ROUTE, table)
        .route(REPORT_ROUTE, post(report))
        .route("/v1/tables/rename", post(rename_table))
        .route(TRANSACTION_ROUTE, post(commit_tables))
        .route(TOKEN_ROUTE, post(name_query))
        .merge(views::routes())
        .merge(access::routes())
        // In this order, only a miss that DuckDB is told of is noted as one.
        .route_layer(middleware::from_fn(past::guard))
        .route_layer(middleware::from_fn(misses::guard))
        .fallback(async || unsupported("this catalog has no such endpoint"))
        .layer(middleware::from_fn_with_state((catalog.clone(), timings), admit))
        .layer(DefaultBodyLimit::max(LONGEST_BODY_BYTES))
        .route("/metrics", ledgerline_serve::metrics(registry))
        .route("/health", get(health).with_state(catalog));
    let split_path = async |mut request: Request| {
        Client::split_path(&mut request);
        request
    };
    Router::new().fallback_service(routes).layer(middleware::map_request(split_path))
}

async fn admit(
    State((catalog, timings)): State<(Catalog, Timings)>,
    request: Request,
    next: Next,
) -> Response {
    let route =
        request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str).to_owned();
    let (started, writes) =
        (Instant::now(), !request.method().is_safe() && !READS.contains(&&*route));
    let response = access::admit(&catalog, request, next, writes).await;
    let status = response.status().as_str().to_owned();
    let labels = [("route", route), ("writes", writes.to_string()), ("status", status)];
    timings.get_or_create(&labels).observe(started.elapsed().as_secs_f64());
    response
}

async fn health(State(catalog): State<Catalog>) -> (StatusCode, &'static str) {
    ledgerline_serve::health_by(catalog.lake.logs().lake().recent(Duration::from_secs(1))).await
}

pub fn read<T>(body: Body<T>) -> Result<T> {
    body.map(|Json(body)| body).map_err(|rejection| invalid(rejection.body_text()))
}

async fn config(gate: Gate, headers: HeaderMap) -> Result<Json<Value>> {
    let catalog = gate.for_anyone();
    let (mut overrides, objects) =
        (settings::check_connecting(&headers)?, catalog.lake.logs().objects());
    overrides.extend(Client::overrides(&headers, objects.env().random(), objects.now()));
    let reports = (Library::of(&headers) == Library::Java).then_some(REPORT_ENDPOINT);
    let keys = catalog.access.lends().then_some(KEYS_ENDPOINT);
    let endpoints =
        Vec::from_iter(ENDPOINTS.into_iter().chain(views::ENDPOINTS).chain(reports).chain(keys));
    Ok(Json(json!({"defaults": {}, "overrides": overrides, "endpoints": endpoints})))
}

#[derive(Deserialize)]
struct Within {
    parent: Option<String>,
}

async fn list_namespaces(gate: Gate, Query(within): Query<Within>) -> Result<Json<Value>> {
    let parent = within.parent.filter(|parent| !parent.is_empty());
    let parent = parent.as_deref().map(Namespace::parse).transpose()?;
    let listing = gate.listing(&NOW).await?;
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

async fn create_namespace(gate: Gate, body: Body<NewNamespace>) -> Result<Json<Value>> {
    let NewNamespace { namespace, properties } = read(body)?;
    let parsed = Namespace::parse(&namespace.join(SEPARATOR));
    let parsed = parsed.map_err(|_| invalid("that name is not valid"))?;
    gate.namespace(Right::Create, &parsed).await?.create_namespace(&parsed, &properties).await?;
    Ok(Json(json!({"namespace": namespace, "properties": properties})))
}

async fn load_namespace(
    gate: Gate,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>> {
    let mut properties = gate.properties(&Namespace::parse(&name)?).await?;
    if Library::of(&headers) == Library::Java {
        properties
            .entry("location".to_owned())
            .or_insert_with(|| any_location(&gate.for_anyone().lake));
    }
    Ok(Json(json!({"namespace": Vec::from_iter(name.split(SEPARATOR)), "properties": properties})))
}

async fn namespace_exists(gate: Gate, Path(name): Path<String>) -> Result<StatusCode> {
    gate.properties(&Namespace::parse(&name)?).await.map(|_| StatusCode::NO_CONTENT)
}

async fn drop_namespace(gate: Gate, Path(name): Path<String>) -> Result<StatusCode> {
    let namespace = Namespace::parse(&name)?;
    let catalog = gate.namespace(Right::Manage, &namespace).await?;
    catalog.drop_namespace(&namespace).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct NewProperties {
    updates: Properties,
    removals: BTreeSet<String>,
}

async fn set_namespace(
    gate: Gate,
    Path(name): Path<String>,
    body: Body<NewProperties>,
) -> Result<Json<Value>> {
    let NewProperties { updates, removals } = read(body)?;
    let namespace = Namespace::parse(&name)?;
    let catalog = gate.namespace(Right::Manage, &namespace).await?;
    let before = catalog.set_namespace(&namespace, &updates, &removals).await?;
    let (removed, missing): (Vec<_>, Vec<_>) =
        removals.iter().partition(|key| before.contains_key(*key));
    let updated = Vec::from_iter(updates.keys());
    Ok(Json(json!({"updated": updated, "removed": removed, "missing": missing})))
}

async fn list_tables(gate: Gate, Path(name): Path<String>) -> Result<Json<Value>> {
    let (namespace, levels) = (Namespace::parse(&name)?, Vec::from_iter(name.split(SEPARATOR)));
    let listing = gate.listing(&namespace.when).await?;
    listing.properties(&namespace)?;
    let members = listing.tables.iter().filter_map(|table| namespace.member(table));
    let identifiers = members.map(|name| json!({"namespace": levels, "name": name}));
    Ok(Json(json!({"identifiers": Vec::from_iter(identifiers)})))
}

#[derive(Deserialize)]
struct LoadOptions {
    /// Iceberg's Java library sends this to open a handle, and not when a handle loads again.
    snapshots: Option<String>,
}

async fn load_table(
    gate: Gate,
    Path(path): TablePath,
    Query(options): Query<LoadOptions>,
    headers: HeaderMap,
) -> Result<Response> {
    let name = TableName::parse(&path.0, &path.1)?;
    let (catalog, table) = gate.to_load(&name, &headers).await?;
    let load = catalog.load(name.clone(), options.snapshots.is_some(), &headers);
    let (answer, ()) = futures::join!(load, catalog.lend_ahead(table, &name));
    catalog.deliver(answer?, &name, &headers).await
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Report {
    report_type: String,
}

/// Iceberg's Java library reports each scan that it has planned, and each commit. It does not wait.
async fn report(
    gate: Gate,
    Path(path): TablePath,
    headers: HeaderMap,
    body: Body<Report>,
) -> Result<StatusCode> {
    let table = TableName::parse(&path.0, &path.1)?;
    let ((catalog, _), TableName { name, when }) = (gate.to_load(&table, &headers).await?, table);
    if let Some(client) = Client::of(&headers).filter(|it| it.reports && it.query.is_none())
        && when == NOW
    {
        let is_scan = !body.is_ok_and(|report| report.report_type == "commit-report");
        catalog.note_report(client, &name, is_scan).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// With `session=USER`, Trino exchanges its token at the start of each query. It gets one that
/// names the query.
async fn name_query(gate: Gate, headers: HeaderMap, form: String) -> Result<Json<Value>> {
    let refusal = || unsupported("give the catalog's token as a token, and no credential");
    // Any other client would keep its token, and so be shown nothing new.
    let is_of_a_user = form.split('&').any(|field| field == USERS_TOKEN);
    if !is_of_a_user || !settings::runs_trinos_java(&headers) {
        return Err(refusal());
    }
    let subject = form.split('&').find_map(|field| field.strip_prefix("subject_token="));
    let token = gate.for_anyone().token_of_query(subject.unwrap_or_default(), &headers).await?;
    let token = token.ok_or_else(refusal)?;
    let kind = "urn:ietf:params:oauth:token-type:access_token";
    Ok(Json(json!({"access_token": token, "token_type": "bearer", "issued_token_type": kind})))
}

async fn table_exists(gate: Gate, Path(path): TablePath) -> Result<StatusCode> {
    let TableName { name, when } = TableName::parse(&path.0, &path.1)?;
    match gate.listing(&when).await?.tables.contains(&name) {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(Error::NotFound(format!("there is no table named {name:?}")).into()),
    }
}

async fn create_table(
    gate: Gate,
    Path(namespace): Path<String>,
    headers: HeaderMap,
    body: Body<CreateTable>,
) -> Result<Response> {
    let request = read(body)?;
    let name = TableName::parse(&namespace, &request.name).map_err(invalid)?.writable()?;
    let (namespace, library) = (Namespace::parse(&namespace)?, Library::of(&headers));
    let catalog = gate.namespace(Right::Create, &namespace).await?;
    let listing = catalog.listing(&namespace.when).await?;
    listing.properties(&namespace)?;
    if library == Library::DuckDb {
        listing.check_namespace_for_duckdb(&namespace)?;
    }
    // It sends the tables of a transaction one by one if it has staged any.
    if request.stage_create && is_duckdb_1(&headers) {
        return Err(unsupported(
            "DuckDB would save this transaction table by table, and so perhaps in part: attach \
             the lake with STAGE_CREATE_TABLES false",
        ));
    }
    let created = catalog.create(&name, request, (library, Client::of(&headers))).await;
    let (table, json, served) = created.map_err(|failure| failure.about(&name))?;
    let handle = Some(catalog.handle(table, 0));
    after_write(
        catalog,
        &headers,
        (name, None),
        &json,
        Answer { json: json.to_string().into(), table, served, handle },
    )
    .await
}

async fn commit_table(
    gate: Gate,
    Path(path): TablePath,
    headers: HeaderMap,
    body: Body<CommitTable>,
) -> Result<Response> {
    let name = TableName::parse(&path.0, &path.1)?.writable()?;
    let (catalog, request, library) = (gate.to_commit(), read(body)?, Library::of(&headers));
    let sender = (library, Client::of_any(&headers));
    let (served, made) = catalog.commit_table(&name, request, sender).await?;
    let answer = catalog.with_history(&served, &headers).await;
    let mut answer = answer.map_err(|error| Failure::Unknown(error.to_string()))?;
    steer(&mut answer, &headers, served.view().definition());
    after_write(
        catalog,
        &headers,
        (name, made),
        &answer,
        Answer::new(answer.to_string(), served, None),
    )
    .await
}

/// The answer to a write is a load too.
async fn after_write(
    catalog: &Catalog,
    headers: &HeaderMap,
    (name, made): (String, Option<Version>),
    json: &Value,
    answer: Answer,
) -> Result<Response> {
    let deliver = async {
        let occasion = Occasion { opens: None, made, is_latest: true };
        catalog.note_load(Client::of(headers), json, occasion).await?;
        if let Some(served) = &answer.served {
            let sender = (Library::of(headers), Client::of_any(headers));
            catalog.note_shown(sender, (answer.table, served.version()), made).await?;
        }
        catalog.deliver(answer, &TableName { name, when: NOW }, headers).await
    };
    deliver.await.map_err(|error| Failure::Unknown(error.to_string()))
}

/// A purge is a drop too: the files go when the table's retention is over.
async fn drop_table(gate: Gate, Path(path): TablePath) -> Result<StatusCode> {
    gate.drop(Kind::Table, &TableName::parse(&path.0, &path.1)?.writable()?).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
pub struct Rename {
    pub source: Identifier,
    pub destination: Identifier,
}

async fn rename_table(gate: Gate, body: Body<Rename>) -> Result<StatusCode> {
    let Rename { source, destination } = read(body)?;
    gate.rename(Kind::Table, &source.writable()?, &destination).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Transaction {
    table_changes: Vec<CommitTable>,
}

async fn commit_tables(
    gate: Gate,
    headers: HeaderMap,
    body: Body<Transaction>,
) -> Result<StatusCode> {
    gate.to_commit()
        .commit_tables(read(body)?.table_changes, (Library::of(&headers), Client::of_any(&headers)))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}
