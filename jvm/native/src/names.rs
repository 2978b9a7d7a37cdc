//! Namespaces, and views of SQL.

use std::collections::BTreeMap;

use ledgerline::namespaces::{Listing, Properties, split};
use ledgerline::{Lake, SqlView, TableOptions, Target};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::c_data::SchemaAt;
use crate::failure::Result;
use crate::handles::Handle;
use crate::runtime::Caller;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Namespaces { lake: Handle<Lake> },
    CreateNamespace { lake: Handle<Lake>, name: String, properties: Properties },
    ConfigureNamespace { lake: Handle<Lake>, name: String, given: BTreeMap<String, Option<String>> },
    DropNamespace { lake: Handle<Lake>, name: String },
    View { lake: Handle<Lake>, name: String, schema: SchemaAt },
    SaveView { lake: Handle<Lake>, name: String, schema: SchemaAt, view: Given, replace: bool },
    RenameView { lake: Handle<Lake>, from: String, to: String },
    DropView { lake: Handle<Lake>, name: String },
}

#[derive(Deserialize)]
pub struct Given {
    texts: BTreeMap<String, String>,
    catalog: Option<String>,
    namespace: Vec<String>,
    properties: Properties,
}

impl Call {
    pub fn run(self, caller: &mut Caller<'_>) -> Result<Value> {
        match self {
            Self::Namespaces { lake } => {
                let lake = lake.get()?;
                caller.wait(async move { Ok(namespaces(&lake.listing().await?)) })
            }
            Self::CreateNamespace { lake, name, properties } => {
                let lake = lake.get()?;
                let create = async move { lake.create_namespace(&name, &properties).await };
                caller.wait(create).map(Value::from)
            }
            Self::ConfigureNamespace { lake, name, given } => {
                let lake = lake.get()?;
                caller
                    .wait(async move { Ok(json!(lake.configure_namespace(&name, &given).await?)) })
            }
            Self::DropNamespace { lake, name } => {
                let lake = lake.get()?;
                caller.wait(async move { lake.drop_namespace(&name).await.map(Value::from) })
            }
            Self::View { lake, name, schema } => {
                let lake = lake.get()?;
                let view =
                    caller.wait(async move { lake.sql_view(&name, Target::Latest).await })?;
                schema.write(&view.schema())?;
                let SqlView { texts, catalog, namespace } = view.query().clone();
                let (texts, properties) =
                    (BTreeMap::from_iter(texts), &view.definition().properties);
                Ok(json!({
                    "texts": texts,
                    "catalog": catalog,
                    "namespace": namespace,
                    "properties": properties,
                }))
            }
            Self::SaveView { lake, name, schema, view, replace } => {
                let (lake, schema) = (lake.get()?, schema.read()?);
                let Given { texts, catalog, namespace, properties } = view;
                let query = SqlView { texts: texts.into_iter().collect(), catalog, namespace };
                let given = move |it: &mut TableOptions| it.properties.extend(properties.clone());
                let save =
                    async move { lake.save_view(&name, (&schema, &query), given, replace).await };
                caller.wait(save).map(Value::from)
            }
            Self::RenameView { lake, from, to } => {
                let lake = lake.get()?;
                caller.wait(async move { lake.rename_view(&from, &to).await.map(Value::from) })
            }
            Self::DropView { lake, name } => {
                let lake = lake.get()?;
                caller.wait(async move { lake.drop_view(&name).await.map(Value::from) })
            }
        }
    }
}

fn namespaces(listing: &Listing) -> Value {
    fn by_namespace(names: &[String]) -> BTreeMap<String, Vec<&str>> {
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for (levels, name) in names.iter().map(|it| split(it)) {
            members.entry(levels.join(".")).or_default().push(name);
        }
        members
    }
    let (mut tables, mut views) = (by_namespace(&listing.tables), by_namespace(&listing.views));
    let describe = |name: String| {
        let it = json!({
            "tables": tables.remove(&name).unwrap_or_default(),
            "views": views.remove(&name).unwrap_or_default(),
            "properties": listing.catalog.namespaces.get(&name).cloned().unwrap_or_default(),
        });
        (name, it)
    };
    listing.namespaces().into_iter().map(describe).collect()
}
