//! Printing a table's changes as they are saved.

use ledgerline::{Error, SubscribeOptions, Version};

use crate::context::Context;
use crate::failure::Result;
use crate::rows::{Destination, Format};

#[derive(Debug, clap::Args)]
pub struct Tail {
    table: String,
    /// Begin after this version, and not after the latest. A name goes by it only the first time.
    #[arg(long, value_name = "N")]
    after: Option<Version>,
    /// Begin where this subscriber left off, and save its place once changes are printed.
    #[arg(long)]
    name: Option<String>,
    /// Show the rows that each change by key replaced.
    #[arg(long)]
    old_rows: bool,
    /// Print only these columns and the key's, and stop only where one of these changes.
    #[arg(long, value_delimiter = ',')]
    columns: Option<Vec<String>>,
    /// Up to this version, do not stop where a column is dropped or brought back, or its name reused.
    #[arg(long, value_name = "N")]
    accept: Option<Version>,
    /// How to print them. With --json the default is jsonl.
    #[arg(long)]
    format: Option<Format>,
}

impl Tail {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { table, after, name, old_rows, columns, accept, format } = self;
        if format == Some(Format::Parquet) {
            return Err(
                Error::InvalidInput("a Parquet file must end, and `tail` does not".into()).into()
            );
        }
        let options = SubscribeOptions { after, name: name.clone(), old_rows };
        let mut subscription = context.table(&table).await?.subscribe_to(columns, options).await?;
        subscription.accept(accept.unwrap_or(0));
        let (format, mut last_schema) = (format.or(context.json.then_some(Format::Jsonl)), None);
        loop {
            let changes = subscription.next().await?;
            let has_header = last_schema.replace(changes.schema().clone()) == last_schema;
            let format = match format {
                Some(Format::Csv) if has_header => Some(Format::MoreCsv),
                format => format,
            };
            let to = Destination { format, output: None };
            to.write(context, changes.schema(), changes.stream()).await?;
            if name.is_some() {
                changes.done().await?;
            }
        }
    }
}

pub async fn unsubscribe(context: &Context, table: &str, name: &str) -> Result<()> {
    context.table(table).await?.unsubscribe(name).await?;
    context.print_saved(serde_json::json!({ "unsubscribed": name }), format!("unsubscribed {name}"))
}
