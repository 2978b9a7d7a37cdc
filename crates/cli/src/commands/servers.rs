//! The console and the catalog, which print how to reach them.

use std::io;

use ledgerline_console::{Console, Subject};
use ledgerline_serve::{make_private, terminated};
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;

pub async fn console(context: &Context, args: ledgerline_console::Args) -> Result<()> {
    let lake = context.lake()?.clone();
    let uri = lake.uri().to_owned();
    let endpoints = if uri.starts_with("s3://") { context.endpoints() } else { Vec::new() };
    let console = Console::bind(Subject { uri, lake, endpoints }, args).await?;
    let stop = terminated();
    announce(context, &console.url(), console.new_token(), &console.link())?;
    Ok(console.run(stop).await?)
}

pub async fn catalog(context: &Context, args: ledgerline_iceberg::Args) -> Result<()> {
    let (lake, stop) = (context.lake()?.clone(), terminated());
    let catalog = ledgerline_iceberg::Server::bind(args).await?;
    let (url, token) = (catalog.url(), catalog.new_token());
    let text = token.map_or_else(|| url.clone(), |token| format!("{url}\ntoken={token}"));
    announce(context, &url, token, &text)?;
    Ok(catalog.run(lake, stop).await?)
}

/// A token is printed only if the server made it up, and never goes to the log.
fn announce(context: &Context, url: &str, token: Option<&str>, text: &str) -> Result<()> {
    if token.is_some() {
        make_private(io::stdout())?;
    }
    context.print(json!({ "url": url, "token": token }), text)
}
