//! A view's definition as Iceberg's metadata, and the requests that make one. No I/O.

use ledgerline::{Definition, Lake, NamedView, SqlView, TableOptions};
use ledgerline_data::replace;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::failure::{Failure, Result, invalid, unsupported};
use crate::mirror::metadata::{any_location, uuid};
use crate::notes::{self, keep_comments};
use crate::properties::Properties;
use crate::schema::Schema;

/// Trino would run a view that has this with its owner's rights, on that owner's mere word.
const OWNER: &str = "trino.run-as-owner";

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct CreateView {
    pub name: String,
    location: Option<String>,
    schema: Schema,
    view_version: ViewVersion,
    #[serde(default)]
    properties: Properties,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct ViewVersion {
    version_id: i64,
    schema_id: i64,
    representations: Vec<Representation>,
    default_catalog: Option<String>,
    default_namespace: Vec<String>,
    /// Only a materialised view has this.
    storage_table: Option<Value>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Representation {
    Sql { dialect: String, sql: String },
}

#[derive(Deserialize)]
pub struct CommitView {
    #[serde(default)]
    requirements: Vec<Requirement>,
    updates: Vec<Update>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case")]
enum Requirement {
    AssertViewUuid { uuid: String },
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "kebab-case", rename_all_fields = "kebab-case")]
enum Update {
    AssignUuid { uuid: String },
    UpgradeFormatVersion { format_version: u32 },
    SetLocation { location: String },
    AddSchema { schema: Schema },
    AddViewVersion { view_version: ViewVersion },
    SetCurrentViewVersion { view_version_id: i64 },
    SetProperties { updates: Properties },
    RemoveProperties { removals: Vec<String> },
}

impl ViewVersion {
    fn query(self) -> Result<SqlView> {
        if self.storage_table.is_some() {
            return Err(unsupported(
                "a view cannot be materialised: create a table from its query",
            ));
        }
        let texts = self.representations.into_iter();
        let texts = texts.map(|Representation::Sql { dialect, sql }| (dialect, sql)).collect();
        Ok(SqlView { texts, catalog: self.default_catalog, namespace: self.default_namespace })
    }
}

/// A view has no files, so any location that leaves the choice to the catalog will do.
fn check_location(lake: &Lake, location: &str) -> Result<()> {
    let refusal = || unsupported("the catalog decides a view's location");
    location.starts_with(&any_location(lake)).then_some(()).ok_or_else(refusal)
}

fn define(
    now: Option<&Definition>,
    (schema, query): (&Schema, SqlView),
    mut options: TableOptions,
) -> Result<Definition> {
    options.properties.retain(|key, _| key != OWNER && !key.starts_with(notes::PREFIX));
    let mut next = replace::view(now, &schema.to_arrow()?, query, &options)?;
    keep_comments(schema, &mut next).map(|()| next)
}

impl CreateView {
    pub fn define(self, lake: &Lake) -> Result<Definition> {
        self.location.iter().try_for_each(|location| check_location(lake, location))?;
        let options = TableOptions { properties: self.properties, ..TableOptions::default() };
        define(None, (&self.schema, self.view_version.query()?), options)
    }
}

impl CommitView {
    /// The view's next revision, unless that would change nothing.
    pub fn revise(self, lake: &Lake, now: &NamedView) -> Result<Option<Definition>> {
        let (definition, own_uuid) = (now.definition(), uuid(now.id()));
        if self.requirements.iter().any(|Requirement::AssertViewUuid { uuid }| *uuid != own_uuid) {
            return Err(Failure::Outdated("Requirement failed: view UUID does not match".into()));
        }
        let (mut schema, mut query) = (Schema::of(definition)?, now.query().clone());
        let (mut options, mut added_schema, mut added) =
            (TableOptions::kept_from(definition), None::<Schema>, None::<ViewVersion>);
        for update in self.updates {
            match update {
                Update::AssignUuid { uuid } if uuid == own_uuid => {}
                Update::UpgradeFormatVersion { format_version: 1 } => {}
                Update::AssignUuid { .. } | Update::UpgradeFormatVersion { .. } => {
                    return Err(unsupported("the catalog decides a view's UUID and format"));
                }
                Update::SetLocation { location } => check_location(lake, &location)?,
                Update::AddSchema { schema } => added_schema = Some(schema),
                Update::AddViewVersion { view_version } => added = Some(view_version),
                Update::SetCurrentViewVersion { view_version_id: id } => {
                    match added.take_if(|it| [-1, it.version_id].contains(&id)) {
                        // A late copy of a request must not undo the replaces that came after it.
                        Some(version) if version.version_id != version_id(now) + 1 => {
                            return Err(outdated());
                        }
                        Some(version) => {
                            schema = schema_meant(version.schema_id, added_schema.take(), now)?;
                            query = version.query()?;
                        }
                        None if id == version_id(now) => {}
                        None => return Err(outdated()),
                    }
                }
                Update::SetProperties { updates } => options.properties.extend(updates),
                Update::RemoveProperties { removals } => {
                    options.properties.retain(|key, _| !removals.contains(key));
                }
            }
        }
        if added.is_some() {
            return Err(invalid("a view's version is kept only if it becomes the current one"));
        }
        let next = define(Some(definition), (&schema, query), options)?;
        let is_same = Definition { revision: definition.revision, ..next.clone() } == **definition;
        Ok((!is_same).then_some(next))
    }
}

/// A request names a schema that it brings, or else the one that its load showed.
fn schema_meant(id: i64, added: Option<Schema>, now: &NamedView) -> Result<Schema> {
    match added.filter(|it| [-1, it.schema_id.into()].contains(&id)) {
        Some(schema) => Ok(schema),
        None if id == i64::from(now.definition().revision) => Schema::of(now.definition()),
        None => Err(outdated()),
    }
}

fn outdated() -> Failure {
    Failure::Outdated("the view has changed since it was loaded".to_owned())
}

fn version_id(view: &NamedView) -> i64 {
    i64::from(view.definition().revision) + 1
}

/// The answer to a load.
pub fn render(lake: &Lake, view: &NamedView) -> Result<Value> {
    let (SqlView { texts, catalog, namespace }, id) = (view.query().clone(), version_id(view));
    let texts = texts.into_iter().map(|(dialect, sql)| Representation::Sql { dialect, sql });
    let (schema, time) = (Schema::of(view.definition())?, view.timestamp().0 / 1000);
    let mut version = json!({
        "version-id": id,
        "timestamp-ms": time,
        "schema-id": schema.schema_id,
        "summary": {},
        "representations": Vec::from_iter(texts),
        "default-namespace": namespace,
    });
    if let Some(catalog) = catalog {
        version["default-catalog"] = catalog.into();
    }
    let mut properties = TableOptions::kept_from(view.definition()).properties;
    properties.remove(OWNER);
    let location = format!("{}/{}", any_location(lake), view.id());
    Ok(json!({
        "metadata-location": format!("{location}/v{id}-is-no-file.metadata.json"),
        "metadata": {
            "view-uuid": uuid(view.id()),
            "format-version": 1,
            "location": location,
            "current-version-id": id,
            "versions": [version],
            "version-log": [{"version-id": id, "timestamp-ms": time}],
            "schemas": [schema],
            "properties": properties,
        },
    }))
}
