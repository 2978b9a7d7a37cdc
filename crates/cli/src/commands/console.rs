//! The web page about a lake.

use ledgerline_console::{Args, Console, Subject};
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;

pub async fn run(context: &Context, args: Args) -> Result<()> {
    let lake = context.lake()?;
    let (uri, logs) = (lake.uri().to_owned(), lake.logs().clone());
    let endpoints = if uri.starts_with("s3://") { context.endpoints() } else { Vec::new() };
    let console = Console::bind(Subject { uri, logs, endpoints }, args).await?;
    let stop = ledgerline_serve::terminated();
    context.print(json!({ "url": console.url() }), console.url())?;
    Ok(console.run(stop).await?)
}
