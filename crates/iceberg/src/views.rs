//! Views, which are the lake's own: `lake.sql` and engines see the same ones.

mod metadata;

use ledgerline::{Error, NamedView, SqlView};
use ledgerline_format::layout;
use serde::Deserialize;
use serde_json::{Value, json};

use self::metadata::{Update, Version};
use crate::Catalog;
use crate::failure::{Failure, Result};
use crate::mirror::metadata::uuid;
use crate::names::{TableName, When};
use crate::properties::Properties;
use crate::schema::Schema;

const ATTEMPTS: usize = 8;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct CreateView {
    pub name: String,
    location: Option<String>,
    schema: Schema,
    view_version: Version,
    #[serde(default)]
    properties: Properties,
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

impl Catalog {
    pub async fn create_view(&self, name: &str, request: CreateView) -> Result<Value> {
        let CreateView { location, schema, view_version, mut properties, .. } = request;
        properties.extend(location.map(|at| (metadata::LOCATION.to_owned(), at)));
        let view = SqlView::new(view_version.with_columns(&schema)?);
        self.view_response(&self.lake.create_view(name, view, properties).await?)
    }

    pub async fn load_view(&self, TableName { name, when }: &TableName) -> Result<Value> {
        let view = match when {
            When::At(target) => {
                NamedView::of(name, &self.lake.logs().view_named(name, *target).await?)?
            }
            When::Pinned(pin) => {
                let pinned = self.lake.pinned(pin, Some(std::slice::from_ref(name))).await?;
                pinned.sql_views()?.pop().ok_or_else(|| Failure::NoView(name.clone()))?
            }
        };
        self.view_response(&view)
    }

    /// The updates name no revision, so they are made again if another commit comes first.
    pub async fn commit_view(&self, name: &str, request: CommitView) -> Result<Value> {
        for _ in 0..ATTEMPTS {
            let view = self.lake.sql_view(name).await?;
            let is_met = |Requirement::AssertViewUuid { uuid: it }: &_| *it == uuid(view.id);
            if !request.requirements.iter().all(is_met) {
                return Err(Failure::Outdated(
                    "Requirement failed: view UUID does not match".into(),
                ));
            }
            let edited =
                metadata::apply(view.clone(), &request.updates, self.lake.logs().objects().now())?;
            if edited == view {
                return self.view_response(&view);
            }
            match self.lake.save_view(edited).await {
                Err(Error::Conflict { .. }) => {}
                saved => return self.view_response(&saved?),
            }
        }
        Err(Failure::Outdated("others keep changing the view".to_owned()))
    }

    /// Engines ask where its metadata lies, and never read that.
    fn view_response(&self, view: &NamedView) -> Result<Value> {
        let home = format!("{}{}", self.lake.uri(), layout::home(view.id.into()));
        Ok(json!({
            "metadata-location": format!("{home}/revision-{}.metadata.json", view.revision),
            "metadata": metadata::render(view, &home)?,
        }))
    }
}
