//! Named snapshots.

use std::time::Duration;

use ledgerline::Time;
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;
use crate::output::grid;
use crate::time;

#[derive(Debug, clap::Args)]
pub struct Pin {
    name: String,
    /// Without any, all of them.
    tables: Vec<String>,
    /// How long to keep them.
    #[arg(long, default_value = "90d", value_name = "SPAN", value_parser = time::span)]
    ttl: Duration,
    /// Keep them as they were at this time.
    #[arg(long, value_name = "TIME", value_parser = time::instant)]
    as_of: Option<Time>,
}

impl Pin {
    pub async fn run(self, context: &Context) -> Result<()> {
        let tables = Some(self.tables.as_slice()).filter(|tables| !tables.is_empty());
        let (snapshot, no_barrier) = match self.as_of {
            Some(_) => (context.lake()?.snapshot(tables, self.as_of).await?, None),
            None => context.lake()?.snapshot_trying_barrier(tables).await?,
        };
        let pin = snapshot.pin(&self.name, self.ttl).await?;
        let (mut json, mut text) = (to_json(&pin), to_grid(&[pin]));
        json["by_dates"] = (self.as_of.is_some() || no_barrier.is_some()).into();
        if let Some(why) = no_barrier {
            text += &format!(
                "\nIt goes by the commits' dates, since {why}. Every transaction in it is whole."
            );
        }
        context.print_saved(json, text)
    }
}

pub async fn unpin(context: &Context, name: &str) -> Result<()> {
    context.lake()?.unpin(name).await?;
    context.print_saved(json!({ "unpinned": name }), format!("unpinned {name}"))
}

pub async fn list(context: &Context) -> Result<()> {
    let pins = context.lake()?.pins().await?;
    context.print(pins.iter().map(to_json).collect::<Vec<_>>(), to_grid(&pins))
}

fn to_json(pin: &ledgerline::Pin) -> serde_json::Value {
    json!({ "name": pin.name, "expires": time::show(pin.expires), "versions": pin.versions })
}

fn to_grid(pins: &[ledgerline::Pin]) -> String {
    let rows = pins.iter().map(|pin| {
        let versions = pin.versions.iter().map(|(table, version)| format!("{table}@{version}"));
        vec![pin.name.clone(), time::show(pin.expires), versions.collect::<Vec<_>>().join("\n")]
    });
    grid(&["pin", "expires", "versions"], rows)
}
