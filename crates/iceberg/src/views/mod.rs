//! The endpoints for views. Only a view's present text is shown, and never an owner.

use axum::extract::Path;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Json, Router};
use ledgerline::grants::Right;
use ledgerline::{Error, Kind, NamedView, Target};
use serde_json::{Value, json};

use self::protocol::{CommitView, CreateView, render};
use crate::Catalog;
use crate::access::Gate;
use crate::client::{Client, Library};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::names::{NOW, Namespace, SEPARATOR, TableName, When};
use crate::routes::{Body, Rename, read};

mod protocol;

pub const ENDPOINTS: [&str; 7] = [
    "GET /v1/{prefix}/namespaces/{namespace}/views",
    "POST /v1/{prefix}/namespaces/{namespace}/views",
    "GET /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "HEAD /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "POST /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "DELETE /v1/{prefix}/namespaces/{namespace}/views/{view}",
    "POST /v1/{prefix}/views/rename",
];

type ViewPath = Path<(String, String)>;

pub fn routes() -> Router {
    let view = get(load).head(exists).post(commit).delete(drop_view);
    Router::new()
        .route("/v1/namespaces/{namespace}/views", get(list).post(create))
        .route("/v1/namespaces/{namespace}/views/{view}", view)
        .route("/v1/views/rename", post(rename))
}

/// Engines ask for a view by the name of every table, and go on only after this error.
fn of_view(failure: impl Into<Failure>) -> Failure {
    match failure.into() {
        Failure::Lake(Error::NotFound(why)) | Failure::NoNamespace(why) => Failure::NoView(why),
        other => other,
    }
}

async fn list(gate: Gate, Path(name): Path<String>) -> Result<Json<Value>> {
    let (namespace, levels) = (Namespace::parse(&name)?, Vec::from_iter(name.split(SEPARATOR)));
    let listing = gate.listing(&namespace.when).await?;
    listing.properties(&namespace)?;
    let views = listing.views.iter().filter(|_| namespace.when == NOW);
    let members = views.filter_map(|view| namespace.member(view));
    let identifiers = members.map(|name| json!({"namespace": levels, "name": name}));
    Ok(Json(json!({"identifiers": Vec::from_iter(identifiers)})))
}

async fn find<'a>(
    gate: &'a Gate,
    right: Right,
    (namespace, name): &(String, String),
) -> Result<(&'a Catalog, NamedView)> {
    let name = TableName::parse(namespace, name).map_err(of_view)?;
    // A table's name must be no view's to whoever may only read that table.
    let (catalog, _) = gate.table(Right::Read, &name).await.map_err(of_view)?;
    let view = named(catalog, name).await?;
    catalog.require(right, view.id(), view.name()).await.map_err(of_view)?;
    Ok((catalog, view))
}

async fn named(catalog: &Catalog, TableName { name, when }: TableName) -> Result<NamedView> {
    let lake = &catalog.lake;
    let is_view = match when {
        NOW => return lake.sql_view(&name, Target::Latest).await.map_err(of_view),
        When::At(Target::Version(_)) => lake.sql_view(&name, Target::Latest).await.is_ok(),
        past => catalog.listing(&past).await.is_ok_and(|it| it.views.contains(&name)),
    };
    Err(match is_view {
        true => unsupported(format!(
            "the view {name:?} would read its tables as they are now: put the version on the \
             tables, or read the view from a snapshot in Ledgerline's own SQL"
        )),
        false => Failure::NoView(name),
    })
}

async fn load(gate: Gate, Path(path): ViewPath, headers: HeaderMap) -> Result<Json<Value>> {
    let (catalog, view) = find(&gate, Right::Read, &path).await?;
    // Spark would run another dialect's text as its own, in which "a" is a string and 7 / 2 is 3.5.
    if Library::of(&headers) == Library::Java && !Client::of(&headers).is_some_and(|it| it.is_trino)
    {
        view.query().text(view.name(), "spark")?;
    }
    render(&catalog.lake, &view).map(Json)
}

async fn exists(gate: Gate, Path(path): ViewPath) -> Result<StatusCode> {
    find(&gate, Right::Read, &path).await.map(|_| StatusCode::NO_CONTENT)
}

async fn create(
    gate: Gate,
    Path(namespace): Path<String>,
    body: Body<CreateView>,
) -> Result<Json<Value>> {
    let request = read(body)?;
    let name = TableName::parse(&namespace, &request.name).map_err(invalid)?.writable()?;
    let namespace = Namespace::parse(&namespace)?;
    let catalog = gate.namespace(Right::Create, &namespace).await?;
    catalog.namespace(&namespace).await?;
    let id = catalog.lake.create_view(&name, request.define(&catalog.lake)?).await?;
    catalog.caller.note_saved(&name, 0);
    catalog.grant_to_creator(id, &name).await?;
    saved(catalog, id, &name).await
}

async fn commit(gate: Gate, Path(path): ViewPath, body: Body<CommitView>) -> Result<Json<Value>> {
    let (request, name) = (read(body)?, TableName::parse(&path.0, &path.1)?.writable()?);
    let (catalog, now) = find(&gate, Right::Manage, &path).await?;
    if let Some(next) = request.revise(&catalog.lake, &now)? {
        catalog.lake.redefine_view(&now, next).await.map_err(of_view)?;
    }
    saved(catalog, now.id(), &name).await
}

/// The answer to a write, which is saved whatever has become of the view since.
async fn saved(catalog: &Catalog, id: ledgerline::TableId, name: &str) -> Result<Json<Value>> {
    let answer = async { render(&catalog.lake, &catalog.lake.sql_view_by_id(id, name).await?) };
    answer.await.map(Json).map_err(|error| Failure::Unknown(error.to_string()))
}

async fn drop_view(gate: Gate, Path(path): ViewPath) -> Result<StatusCode> {
    let name = TableName::parse(&path.0, &path.1).map_err(of_view)?.writable()?;
    gate.drop(Kind::View, &name).await.map_err(of_view).map(|()| StatusCode::NO_CONTENT)
}

async fn rename(gate: Gate, body: Body<Rename>) -> Result<StatusCode> {
    let Rename { source, destination } = read(body)?;
    match gate.rename(Kind::View, &source.writable()?, &destination).await {
        Err(missing @ Failure::Lake(_)) => Err(of_view(missing)),
        renamed => renamed.map(|()| StatusCode::NO_CONTENT),
    }
}
