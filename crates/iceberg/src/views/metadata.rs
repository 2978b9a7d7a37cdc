//! Iceberg's view metadata, both ways. No I/O.

use itertools::Itertools;
use ledgerline::{NamedView, Time, ViewVersion};
use ledgerline_format::Representation;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::uuid;
use crate::notes;
use crate::properties::Properties;
use crate::schema::Schema;

/// The property that keeps the location which an engine gave. Nothing is stored there.
pub const LOCATION: &str = "iceberg.location";
/// As an id, the schema or the version that the same request added last.
const LAST_ADDED: i64 = -1;

#[derive(Clone, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Version {
    timestamp_ms: i64,
    schema_id: i64,
    #[serde(default)]
    summary: Properties,
    representations: Vec<Representation>,
    default_catalog: Option<String>,
    default_namespace: Vec<String>,
}

impl Version {
    /// It has no ids yet.
    pub fn with_columns(self, schema: &Schema) -> Result<ViewVersion> {
        let dialects = self.representations.iter().map(|it| it.dialect.to_lowercase());
        if let Some(dialect) = dialects.duplicates().next() {
            return Err(Failure::DialectTwice(dialect));
        }
        Ok(ViewVersion {
            time: Time(self.timestamp_ms.saturating_mul(1000)),
            sql: self.representations,
            columns: schema.to_fields()?,
            comments: notes::comments(schema),
            default_catalog: self.default_catalog,
            default_namespace: self.default_namespace,
            summary: self.summary,
            ..ViewVersion::default()
        })
    }
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "kebab-case", rename_all_fields = "kebab-case")]
pub enum Update {
    AssignUuid { uuid: String },
    UpgradeFormatVersion { format_version: u32 },
    SetLocation { location: String },
    AddSchema { schema: Schema },
    AddViewVersion { view_version: Version },
    SetCurrentViewVersion { view_version_id: i64 },
    SetProperties { updates: Properties },
    RemoveProperties { removals: Vec<String> },
}

/// A view after some updates. A version that is added and never made current is not kept.
pub fn apply(mut named: NamedView, updates: &[Update], now: Time) -> Result<NamedView> {
    let (mut added_schema, mut added_version) = (None, None);
    for update in updates {
        match update {
            Update::AssignUuid { uuid: it } if *it == uuid(named.id) => {}
            Update::UpgradeFormatVersion { format_version: 1 } => {}
            Update::AssignUuid { .. } | Update::UpgradeFormatVersion { .. } => {
                return Err(unsupported("the catalog decides a view's UUID and format version"));
            }
            Update::SetLocation { location } => {
                named.properties.insert(LOCATION.to_owned(), location.clone());
            }
            Update::AddSchema { schema } => added_schema = Some(schema.clone()),
            Update::AddViewVersion { view_version } => {
                let id = view_version.schema_id;
                let known = named.view.versions.iter().find(|it| i64::from(it.schema_id) == id);
                let schema = added_schema
                    .clone()
                    .filter(|it| [LAST_ADDED, it.schema_id.into()].contains(&id));
                let schema = schema.map(Ok).or_else(|| known.map(schema_of));
                let schema =
                    schema.ok_or_else(|| invalid(format!("the view has no schema {id}")))?;
                added_version = Some(view_version.clone().with_columns(&schema?)?);
            }
            Update::SetCurrentViewVersion { view_version_id: id } => {
                let known = named.view.versions.iter().find(|it| i64::from(it.id) == *id);
                match (added_version.take(), known.map(|it| it.id)) {
                    // A repeat of the request finds its version current.
                    (Some(version), _)
                        if named.view.current().is_some_and(|it| is_same(it, &version)) => {}
                    (Some(version), _) => named.view = named.view.followed_by(version),
                    (None, Some(id)) if id == named.view.current => {}
                    (None, Some(id)) => {
                        named.view.current = id;
                        named.view.log.push((now, id));
                    }
                    (None, None) => return Err(invalid(format!("the view has no version {id}"))),
                }
            }
            Update::SetProperties { updates } => named.properties.extend(updates.clone()),
            Update::RemoveProperties { removals } => {
                named.properties.retain(|key, _| !removals.contains(key));
            }
        }
    }
    Ok(named)
}

fn is_same(known: &ViewVersion, new: &ViewVersion) -> bool {
    *known == ViewVersion { id: known.id, schema_id: known.schema_id, ..new.clone() }
}

fn schema_of(version: &ViewVersion) -> Result<Schema> {
    let comment = |id| version.comments.iter().find(|it| it.0 == id).map(|it| it.1.clone());
    Schema::of_fields(version.schema_id, &version.columns, &comment)
}

pub fn render(NamedView { id, view, properties, .. }: &NamedView, home: &str) -> Result<Value> {
    let versions = view.versions.iter().map(|version| {
        let sql =
            |it: &Representation| json!({"type": "sql", "dialect": it.dialect, "sql": it.sql});
        let mut rendered = json!({
            "version-id": version.id,
            "timestamp-ms": version.time.0 / 1000,
            "schema-id": version.schema_id,
            "summary": version.summary,
            "representations": Vec::from_iter(version.sql.iter().map(sql)),
            "default-namespace": version.default_namespace,
        });
        if let Some(catalog) = &version.default_catalog {
            rendered["default-catalog"] = json!(catalog);
        }
        rendered
    });
    let schemas = view.versions.iter().unique_by(|version| version.schema_id).map(schema_of);
    let log =
        view.log.iter().map(|(time, id)| json!({"timestamp-ms": time.0 / 1000, "version-id": id}));
    let mut properties = properties.clone();
    Ok(json!({
        "view-uuid": uuid(*id),
        "format-version": 1,
        "location": properties.remove(LOCATION).as_deref().unwrap_or(home),
        "current-version-id": view.current,
        "versions": Vec::from_iter(versions),
        "version-log": Vec::from_iter(log),
        "schemas": schemas.collect::<Result<Vec<_>>>()?,
        "properties": properties,
    }))
}
