//! Listing dropped tables, and bringing one back.

use ledgerline::DroppedTable;
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;
use crate::output::grid;
use crate::time;

#[derive(Debug, clap::Args)]
pub struct Undrop {
    /// Its last name, or its id if other tables were dropped with that name since.
    table: String,
    /// The name to give it, if not its last one.
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
}

impl Undrop {
    pub async fn run(self, context: &Context) -> Result<()> {
        let table = context.lake()?.undrop_table(&self.table, self.to.as_deref()).await?;
        let name = table.name();
        context.print_saved(json!({ "undropped": name }), format!("brought back {name}"))
    }
}

pub async fn list(context: &Context) -> Result<()> {
    let tables = context.lake()?.dropped().await?;
    let row = |DroppedTable { name, id, timestamp, expires }: DroppedTable| {
        [name, id.to_string(), time::show(timestamp), time::show(expires)]
    };
    let rows = Vec::from_iter(tables.into_iter().map(row));
    let values = Vec::from_iter(rows.iter().map(|[name, id, timestamp, expires]| {
        json!({ "name": name, "id": id, "timestamp": timestamp, "expires": expires })
    }));
    let header = ["table", "id", "dropped", "expires"];
    context.print(values, grid(&header, rows.into_iter().map(Vec::from)))
}
