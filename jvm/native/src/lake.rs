//! Lakes and transactions.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline::{Isolation, Lake, Options, Table, TableOptions, TableView, Transaction};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::c_data::SchemaAt;
use crate::failure::Result;
use crate::handles::{Handle, Held, hold_lake};
use crate::runtime::Caller;
use crate::values;

/// How long closing waits for background work, such as a checkpoint. To skip that loses nothing.
const PATIENCE: Duration = Duration::from_secs(3);

impl Held for Lake {
    const NAME: &str = "lake";
}

impl Held for Transaction {
    const NAME: &str = "transaction";
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Open { uri: String, options: LakeOptions },
    Close { lake: Handle<Lake> },
    CreateTable { lake: Handle<Lake>, name: String, schema: SchemaAt, options: NewTable },
    ReserveTable { lake: Handle<Lake>, name: String, schema: SchemaAt, options: NewTable },
    Replacement { view: Handle<TableView>, schema: SchemaAt, options: NewTable },
    Table { lake: Handle<Lake>, name: String },
    Tables { lake: Handle<Lake> },
    RenameTable { lake: Handle<Lake>, from: String, to: String },
    DropTable { lake: Handle<Lake>, name: String },
    Resolve { lake: Handle<Lake>, id: String },
    Begin { lake: Handle<Lake>, isolation: Isolation },
    TableWithin { transaction: Handle<Transaction>, name: String },
    Commit { transaction: Handle<Transaction> },
}

#[derive(Deserialize)]
pub struct LakeOptions {
    create: Option<bool>,
    storage_options: BTreeMap<String, String>,
    allow_imports: Option<Vec<String>>,
    via: Option<String>,
    timeout: Option<Duration>,
    hedge: Option<bool>,
}

#[derive(Deserialize)]
pub struct NewTable {
    partition_by: Vec<String>,
    key: Vec<String>,
    retention: Option<Duration>,
    grace: Option<Duration>,
    isolation: Isolation,
    properties: BTreeMap<String, String>,
}

impl Call {
    pub fn run(self, caller: &mut Caller<'_>) -> Result<Value> {
        match self {
            Self::Open { uri, options } => {
                let lake = caller.wait(open(uri, options))?;
                Ok(json!({ "address": lake.address(), "handle": hold_lake(lake.clone()) }))
            }
            Self::Close { lake } => {
                let lake = lake.get()?;
                let close =
                    async move { tokio::time::timeout(PATIENCE, lake.close()).await.is_ok() };
                caller.wait(async { Ok(close.await.into()) })
            }
            Self::CreateTable { lake, name, schema, options } => {
                let (lake, schema, options) = (lake.get()?, schema.read()?, options.into());
                caller.wait(
                    async move { Ok(id(&lake.create_table(&name, &schema, &options).await?)) },
                )
            }
            Self::ReserveTable { lake, name, schema, options } => {
                let (lake, schema, options) = (lake.get()?, schema.read()?, options.into());
                let reserve = async move { lake.reserve_table(&name, &schema, &options).await };
                Ok(values::destination(&caller.wait(reserve)?))
            }
            Self::Replacement { view, schema, options } => {
                let (view, schema) = (view.get()?, schema.read()?);
                let reserve = async move { view.replacement(&schema, |it| options.over(it)).await };
                Ok(values::destination(&caller.wait(reserve)?))
            }
            Self::Table { lake, name } => {
                let lake = lake.get()?;
                caller.wait(async move { Ok(id(&lake.table(&name).await?)) })
            }
            Self::Tables { lake } => {
                let lake = lake.get()?;
                caller
                    .wait(async move { Ok(lake.tables().await?.iter().map(Table::name).collect()) })
            }
            Self::RenameTable { lake, from, to } => {
                let lake = lake.get()?;
                caller.wait(async move { lake.rename_table(&from, &to).await.map(Value::from) })
            }
            Self::DropTable { lake, name } => {
                let lake = lake.get()?;
                caller.wait(async move { lake.drop_table(&name).await.map(Value::from) })
            }
            Self::Resolve { lake, id } => {
                let (lake, id) = (lake.get()?, id.parse()?);
                caller.wait(async move { Ok(lake.resolve(id).await?.map(values::commit).into()) })
            }
            Self::Begin { lake, isolation } => lake.hold(lake.get()?.transaction(isolation)),
            Self::TableWithin { transaction, name } => {
                let transaction = transaction.get()?;
                caller.wait(async move { Ok(id(transaction.table(&name).await?.table())) })
            }
            Self::Commit { transaction } => {
                let transaction = transaction.get()?;
                let commits = caller.wait(async move { transaction.commit().await })?;
                Ok(commits.into_iter().map(|(name, it)| (name, values::commit(it))).collect())
            }
        }
    }
}

pub fn id(table: &Table) -> Value {
    table.id().0.cast_signed().into()
}

async fn open(uri: String, given: LakeOptions) -> ledgerline::Result<Lake> {
    let usual = Options::default();
    let options = Options {
        create: given.create.unwrap_or(usual.create),
        storage_options: given.storage_options,
        allow_imports: given.allow_imports,
        via: given.via.map_or(Ok(usual.via), |via| via.parse())?,
        timeout: given.timeout.unwrap_or(usual.timeout),
        hedge: given.hedge.unwrap_or(usual.hedge),
        // Engines budget their memory, and would not know of this.
        cache: Some(0),
        ..usual
    };
    let (is_new, lake) = (options.create, Lake::open(&uri, options)?);
    if is_new {
        lake.ready().await?;
    }
    Ok(lake)
}

impl NewTable {
    /// Java cannot leave out the isolation, so the usual one stands for that.
    fn over(self, kept: &mut TableOptions) {
        (kept.partition_by, kept.key) = (self.partition_by, self.key);
        kept.retention = self.retention.unwrap_or(kept.retention);
        kept.grace = self.grace.unwrap_or(kept.grace);
        if self.isolation != Isolation::default() {
            kept.isolation = self.isolation;
        }
        kept.properties.extend(self.properties);
    }
}

impl From<NewTable> for TableOptions {
    fn from(
        NewTable { partition_by, key, retention, grace, isolation, properties }: NewTable,
    ) -> Self {
        let usual = Self::default();
        let (retention, grace) =
            (retention.unwrap_or(usual.retention), grace.unwrap_or(usual.grace));
        Self { partition_by, key, retention, grace, isolation, properties }
    }
}
