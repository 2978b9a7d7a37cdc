//! The endpoints for views. Only a view's present text is shown, and never an owner.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Json, Router};
use ledgerline::{Error, NamedView, Target};
use serde_json::{Value, json};

use self::protocol::{CommitView, CreateView, render};
use crate::Catalog;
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

type Shared = State<Arc<Catalog>>;
type ViewPath = Path<(String, String)>;

pub fn routes() -> Router<Arc<Catalog>> {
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

async fn list(State(catalog): Shared, Path(name): Path<String>) -> Result<Json<Value>> {
    let (namespace, levels) = (Namespace::parse(&name)?, Vec::from_iter(name.split(SEPARATOR)));
    let listing = catalog.listing(&namespace.when).await?;
    listing.properties(&namespace)?;
    let views = listing.views.iter().filter(|_| namespace.when == NOW);
    let members = views.filter_map(|view| namespace.member(view));
    let identifiers = members.map(|name| json!({"namespace": levels, "name": name}));
    Ok(Json(json!({"identifiers": Vec::from_iter(identifiers)})))
}

async fn find(catalog: &Catalog, (namespace, name): &(String, String)) -> Result<NamedView> {
    let TableName { name, when } = TableName::parse(namespace, name).map_err(of_view)?;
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

async fn load(
    State(catalog): Shared,
    Path(path): ViewPath,
    headers: HeaderMap,
) -> Result<Json<Value>> {
    let view = find(&catalog, &path).await?;
    // Spark would run another dialect's text as its own, in which "a" is a string and 7 / 2 is 3.5.
    if Library::of(&headers) == Library::Java && !Client::of(&headers).is_some_and(|it| it.is_trino)
    {
        view.query().text(view.name(), "spark")?;
    }
    render(&catalog.lake, &view).map(Json)
}

async fn exists(State(catalog): Shared, Path(path): ViewPath) -> Result<StatusCode> {
    find(&catalog, &path).await.map(|_| StatusCode::NO_CONTENT)
}

async fn create(
    State(catalog): Shared,
    Path(namespace): Path<String>,
    body: Body<CreateView>,
) -> Result<Json<Value>> {
    let request = read(body)?;
    let name = TableName::parse(&namespace, &request.name).map_err(invalid)?.writable()?;
    catalog.namespace(&Namespace::parse(&namespace)?).await?;
    let id = catalog.lake.create_view(&name, request.define(&catalog.lake)?).await?;
    saved(&catalog, id, &name).await
}

async fn commit(
    State(catalog): Shared,
    Path(path): ViewPath,
    body: Body<CommitView>,
) -> Result<Json<Value>> {
    let (request, name) = (read(body)?, TableName::parse(&path.0, &path.1)?.writable()?);
    let now = find(&catalog, &path).await?;
    if let Some(next) = request.revise(&catalog.lake, &now)? {
        catalog.lake.redefine_view(&now, next).await.map_err(of_view)?;
    }
    saved(&catalog, now.id(), &name).await
}

/// The answer to a write, which is saved whatever has become of the view since.
async fn saved(catalog: &Catalog, id: ledgerline::TableId, name: &str) -> Result<Json<Value>> {
    let answer = async { render(&catalog.lake, &catalog.lake.sql_view_by_id(id, name).await?) };
    answer.await.map(Json).map_err(|error| Failure::Unknown(error.to_string()))
}

async fn drop_view(State(catalog): Shared, Path(path): ViewPath) -> Result<StatusCode> {
    let name = TableName::parse(&path.0, &path.1).map_err(of_view)?.writable()?;
    catalog.lake.drop_view(&name).await.map_err(of_view).map(|()| StatusCode::NO_CONTENT)
}

async fn rename(State(catalog): Shared, body: Body<Rename>) -> Result<StatusCode> {
    let Rename { source, destination } = read(body)?;
    catalog.namespace(&destination.namespace()?).await?;
    let (from, to) = (source.writable()?, destination.writable()?);
    catalog.lake.rename_view(&from, &to).await.map_err(of_view).map(|()| StatusCode::NO_CONTENT)
}
