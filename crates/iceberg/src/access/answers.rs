//! What leaves with a table's metadata: a handle's token, and for a user keys and a folder of its own.

use std::time::Duration;

use axum::extract::{Path, Query};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use futures::future::OptionFuture;
use ledgerline::grants::Right;
use ledgerline::{Error, Kind, TableId, Version};
use ledgerline_access::{Imports, Reach, Use, upload_folder};
use ledgerline_format::{Location, layout};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::Gate;
use crate::Catalog;
use crate::client::{Client, Handle, is_duckdb_1};
use crate::failure::{Result, unsupported};
use crate::mirror::Served;
use crate::mirror::metadata::location;
use crate::names::{NOW, TableName};
use crate::properties::{DATA_PATH, METADATA_PATH};

/// The answer to a load, a create or a commit, before it is anybody's.
pub struct Answer {
    /// An object that has no `config`.
    pub json: Bytes,
    pub table: TableId,
    /// None if the table is only staged.
    pub served: Option<Served>,
    /// The one that it opens.
    pub handle: Option<Handle>,
}

impl Answer {
    pub fn new(json: impl Into<Bytes>, served: Served, handle: Option<Handle>) -> Self {
        Self { json: json.into(), table: served.view().table().id(), served: Some(served), handle }
    }
}

pub fn routes() -> Router {
    Router::new()
        .route("/v1/namespaces/{namespace}/tables/{table}/credentials", get(by_name))
        .route("/v1/tables/{id}/credentials", get(by_id))
}

/// Keys, with the URIs that they serve.
struct Lent {
    settings: Value,
    prefixes: Vec<String>,
}

impl Lent {
    fn credentials(&self, most: usize) -> Value {
        let each = |prefix| json!({"prefix": prefix, "config": self.settings});
        self.prefixes.iter().take(most).map(each).collect()
    }
}

impl Catalog {
    /// The one way by which a table's metadata leaves. So it judges the table once more, by its id.
    pub async fn deliver(
        &self,
        answer: Answer,
        name: &TableName,
        headers: &HeaderMap,
    ) -> Result<Response> {
        let Answer { mut json, table, served, handle } = answer;
        if let Some(served) = &served {
            self.require(Right::Read, table, &name.name).await?;
            if !self.caller.writes {
                self.caller.deeds.lock().version = Some(served.version());
            }
        }
        let is_saved = self.caller.writes && served.is_some();
        // The answer to a commit opens no handle, and the protocol gives it no keys.
        let wants_keys = !is_saved || handle.is_some();
        let handle = handle.filter(|_| Client::of(headers).is_some());
        let token = handle.and_then(|it| self.token_of_handle(it, headers));
        let mut members = Map::new();
        let mut lent = None;
        if self.lends_to_caller() {
            let purpose =
                if served.is_none() { Use::Fill } else { self.use_of(table, name).await? };
            if purpose != Use::Read {
                json = self.with_own_folder(&String::from_utf8_lossy(&json)).into();
            }
            let loan = wants_keys.then(|| self.lend(table, served.as_ref(), purpose));
            lent = match OptionFuture::from(loan).await {
                // An error would leave the create in doubt. The next load lends them, or says why not.
                Some(Err(_)) if is_saved => None,
                loan => loan.transpose()?,
            };
        }
        if let Some(mut lent) = lent {
            // Trino renews keys with only what came beside them.
            token.into_iter().for_each(|token| lent.settings["token"] = token.into());
            // Given only one, it would ignore its prefix, and use it only within the table's location.
            lent.prefixes.extend(is_duckdb_1(headers).then(|| location(&self.lake, table)));
            members.insert("storage-credentials".into(), lent.credentials(usize::MAX));
            members.insert("config".into(), lent.settings);
        } else if let Some(token) = token {
            members.insert("config".into(), json!({ "token": token }));
        }
        if !members.is_empty() {
            let members = Value::Object(members).to_string();
            json = [&members.as_bytes()[..members.len() - 1], b",", &json[1..]].concat().into();
        }
        Ok(([(header::CONTENT_TYPE, "application/json")], json).into_response())
    }

    fn lends_to_caller(&self) -> bool {
        self.access.lends() && self.user().is_some()
    }

    async fn use_of(&self, table: TableId, name: &TableName) -> Result<Use> {
        let writes = name.when == NOW && self.may(Right::Write, table, &name.name).await?;
        Ok(if writes { Use::Write } else { Use::Read })
    }

    /// Has metadata, as compact JSON, name the user's own folder within that of its load.
    pub fn with_own_folder(&self, json: &str) -> String {
        let Some((_, user)) = self.user().filter(|_| self.access.lends()) else {
            return json.into();
        };
        let (mut json, folder) = (json.to_owned(), format!("/{}", upload_folder(&user.name)));
        for key in [DATA_PATH, METADATA_PATH] {
            // The URI's own quotes, if it had any, would be escaped in the text.
            let start = format!("\"{key}\":{}", json!(self.lake.uri()));
            let start = &start[..start.len() - 1];
            let ends = json
                .match_indices(start)
                .filter_map(|(at, _)| Some(at + start.len() + json[at + start.len()..].find('"')?));
            Vec::from_iter(ends).into_iter().rev().for_each(|end| json.insert_str(end, &folder));
        }
        json
    }

    /// Has the keys ready that a load is likely to need, so that it waits for no token service.
    pub async fn lend_ahead(&self, table: Option<TableId>, name: &TableName) {
        let Some((table, (users, user))) = table.zip(self.user()) else { return };
        if let (Some(lender), Ok(purpose)) = (&users.lender, self.use_of(table, name).await) {
            let imports = Imports::default();
            // The load meets any error for itself.
            let _ =
                lender.lend(&Reach { user: user.name.to_string(), table, purpose, imports }).await;
        }
    }

    async fn lend(&self, table: TableId, served: Option<&Served>, purpose: Use) -> Result<Lent> {
        let lender = self.user().and_then(|(users, user)| Some((users.lender.as_ref()?, user)));
        let (lender, user) = lender.ok_or_else(|| {
            unsupported("this catalog lends keys only to users, and only if it has --lend-role")
        })?;
        let (mut imports, mut renewal) =
            (Imports::default(), format!("writes={}", purpose != Use::Read));
        if let Some(served) = served.filter(|it| it.has_imports()) {
            let root = served.view().definition().adoption.as_ref().map(|it| it.root.as_str());
            let (root, files) =
                (root.and_then(|it| lender.whole_folder(it)), served.imports().await?);
            // Keys reach nothing that this process may not read itself.
            for uri in files.iter().chain(&root) {
                self.lake.source(table, &Location::Imported(uri.clone()))?;
            }
            imports = Imports::new(self.lake.uri(), root.as_deref(), files)?;
            renewal += &format!("&version={}", served.version());
        }
        let home = format!("{}{}/", self.lake.uri(), layout::home(table.into()));
        let prefixes = [home].into_iter().chain(imports.prefixes.iter().cloned()).collect();
        let keys =
            lender.lend(&Reach { user: user.name.to_string(), table, purpose, imports }).await?;
        let mut settings = json!(lender.settings(&keys));
        settings["client.refresh-credentials-endpoint"] =
            format!("v1/tables/{table}/credentials?{renewal}").into();
        self.caller.deeds.lock().lent = Some(keys.id);
        Ok(Lent { settings, prefixes })
    }
}

/// Iceberg's Java library takes exactly one.
fn renewed(lent: &Lent) -> Json<Value> {
    Json(json!({"storage-credentials": lent.credentials(1)}))
}

async fn by_name(gate: Gate, Path(path): Path<(String, String)>) -> Result<Json<Value>> {
    let name = TableName::parse(&path.0, &path.1)?;
    let (catalog, _) = gate.table(Right::Read, &name).await?;
    let view = catalog.view(&name.name, &name.when).await?;
    let (table, mirrors) = (view.table().id(), &catalog.mirrors);
    let served =
        if name.when == NOW { mirrors.brief(&view).await? } else { mirrors.fixed(view).await? };
    let purpose = catalog.use_of(table, &name).await?;
    Ok(renewed(&catalog.lend(table, Some(&served), purpose).await?))
}

#[derive(Deserialize)]
struct Renewal {
    #[serde(default)]
    writes: bool,
    /// That whose imported files they are for too.
    version: Option<Version>,
}

/// What a load names for its renewals, since a query outlasts a rename and a staged table has no name.
async fn by_id(
    gate: Gate,
    Path(id): Path<String>,
    Query(renewal): Query<Renewal>,
) -> Result<Json<Value>> {
    let table = u64::from_str_radix(&id, 16).map(TableId);
    let table = table.map_err(|_| Error::NotFound(format!("no table has the id {id:?}")))?;
    let (catalog, purpose) = gate.table_by_id(table, renewal.writes).await?;
    let head = catalog.lake.logs().lake().recent(Duration::MAX).await?;
    head.state.catalog.kind_of(table).require(Kind::Table, &id)?;
    let served = match renewal.version {
        Some(at) => {
            Some(catalog.mirrors.brief_at(&catalog.lake.table_by_id(table, &id), at).await?)
        }
        None => None,
    };
    Ok(renewed(&catalog.lend(table, served.as_ref(), purpose).await?))
}
