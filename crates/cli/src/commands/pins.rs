//! Named snapshots.

use std::time::Duration;

use ledgerline::{Lake, NoBarrier, Time};
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;
use crate::output::grid;
use crate::time;

#[derive(Debug, clap::Args)]
pub struct Pin {
    pub name: String,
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
        let (pin, no_barrier) = self.make(context.lake()?).await?;
        let (mut json, text) = (to_json(&pin), to_grid(&[pin]) + &remark(no_barrier.as_ref()));
        json["by_dates"] = (self.as_of.is_some() || no_barrier.is_some()).into();
        context.print_saved(json, text)
    }

    pub async fn make(
        &self,
        lake: &Lake,
    ) -> ledgerline::Result<(ledgerline::Pin, Option<NoBarrier>)> {
        let tables = Some(self.tables.as_slice()).filter(|tables| !tables.is_empty());
        let (snapshot, no_barrier) = match self.as_of {
            Some(_) => (lake.snapshot(tables, self.as_of).await?, None),
            None => lake.snapshot_trying_barrier(tables).await?,
        };
        Ok((snapshot.pin(&self.name, self.ttl).await?, no_barrier))
    }
}

/// A line that says why a pin had no barrier, or nothing.
pub fn remark(no_barrier: Option<&NoBarrier>) -> String {
    no_barrier.map_or_else(String::new, |why| {
        format!("\nIt goes by the commits' dates, since {why}. Every transaction in it is whole.")
    })
}

pub async fn unpin(context: &Context, name: &str) -> Result<()> {
    context.lake()?.unpin(name).await?;
    context.print_saved(json!({ "unpinned": name }), format!("unpinned {name}"))
}

pub async fn list(context: &Context) -> Result<()> {
    let pins = context.lake()?.pins().await?;
    context.print(pins.iter().map(to_json).collect::<Vec<_>>(), to_grid(&pins))
}

pub fn to_json(pin: &ledgerline::Pin) -> serde_json::Value {
    json!({ "name": pin.name, "expires": time::show(pin.expires), "versions": pin.versions })
}

fn to_grid(pins: &[ledgerline::Pin]) -> String {
    let rows = pins.iter().map(|pin| {
        let versions = pin.versions.iter().map(|(table, version)| format!("{table}@{version}"));
        vec![pin.name.clone(), time::show(pin.expires), versions.collect::<Vec<_>>().join("\n")]
    });
    grid(&["pin", "expires", "versions"], rows)
}
