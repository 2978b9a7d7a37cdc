//! A table's changes as they are saved, and its named subscribers.

use std::io::{self, Write};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{SubscribeOptions, Version};
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;
use crate::output::{Format, grid};

#[derive(Debug, clap::Args)]
pub struct Tail {
    table: String,
    /// Begin after this version [default: the latest]. A name that has a place ignores it.
    #[arg(long, value_name = "N")]
    after: Option<Version>,
    /// Resume where this subscriber left off, and save its place as changes are printed.
    #[arg(long)]
    name: Option<String>,
    /// Look for the rows that changes by key replaced.
    #[arg(long)]
    old_rows: bool,
    /// Stop once this version is printed. A few later ones may come with it.
    #[arg(long, value_name = "N")]
    until: Option<Version>,
    /// How to print them [default: table, or with --json jsonl].
    #[arg(long)]
    format: Option<Format>,
}

impl Tail {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { table, after, name, old_rows, until, format } = self;
        let is_named = name.is_some();
        let format = format.unwrap_or(if context.json { Format::Jsonl } else { Format::Table });
        let table = context.table(&table).await?;
        let mut subscription = table.subscribe(SubscribeOptions { after, old_rows, name }).await?;
        let mut printed = None;
        while until.is_none_or(|until| subscription.through() < until) {
            let changes = subscription.next().await?;
            let (schema, mut batches) = (changes.schema(), changes.stream());
            if let Some(first) = batches.try_next().await? {
                let batches = stream::iter([Ok(first)]).chain(batches).boxed();
                let has_new_columns = printed.replace(schema.clone()).as_ref() != Some(schema);
                context.print_more_rows(schema, batches, format, has_new_columns).await?;
                io::stdout().flush()?;
            }
            if is_named {
                changes.done().await?;
            }
        }
        Ok(())
    }
}

pub async fn subscribers(context: &Context, table: &str) -> Result<()> {
    let places = context.table(table).await?.subscribers().await?;
    let rows = places.iter().map(|(name, version)| vec![name.clone(), version.to_string()]);
    context.print(&places, grid(&["subscriber", "version"], rows))
}

pub async fn unsubscribe(context: &Context, table: &str, name: &str) -> Result<()> {
    context.table(table).await?.unsubscribe(name).await?;
    context.print(json!({ "unsubscribed": name }), format!("unsubscribed {name}"))
}
