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
        let (_, name) = context.lake()?.undrop(None, &self.table, self.to.as_deref()).await?;
        context.print_saved(json!({ "undropped": name }), format!("brought back {name}"))
    }
}

pub async fn list(context: &Context) -> Result<()> {
    let tables = context.lake()?.dropped().await?;
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for DroppedTable { name, id, kind, timestamp, expires, damage } in tables {
        let (id, timestamp, expires) = (id.to_string(), time::show(timestamp), time::show(expires));
        values.push(json!({
            "name": name, "id": id, "kind": kind, "timestamp": timestamp, "expires": expires,
            "damage": damage
        }));
        rows.push(vec![name, id, timestamp, expires, damage.unwrap_or_default()]);
    }
    let header = ["table", "id", "dropped", "expires", "damage"];
    context.print(values, grid(&header, rows))
}
