//! The console and the catalog, which print how to reach them.

use std::io::{self, Write};

use ledgerline_console::{Console, Subject};
use ledgerline_serve::{make_private, terminated};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::context::Context;
use crate::failure::Result;

pub async fn console(context: &Context, args: ledgerline_console::Args) -> Result<()> {
    let lake = context.lake()?.clone();
    let uri = lake.uri().to_owned();
    let endpoints = if uri.starts_with("s3://") { context.endpoints() } else { Vec::new() };
    let console = Console::bind(Subject { uri, lake, endpoints }, args).await?;
    let stop = terminated();
    let _file = announce(context, &console.url(), console.new_token(), &console.link())?;
    Ok(console.run(stop).await?)
}

pub async fn catalog(context: &Context, args: ledgerline_iceberg::Args) -> Result<()> {
    let (lake, stop) = (context.lake()?.clone(), terminated());
    let catalog = ledgerline_iceberg::Server::bind(lake, args).await?;
    let (url, token) = (catalog.url(), catalog.new_token());
    let text = token.map_or_else(|| url.clone(), |token| format!("{url}\ntoken={token}"));
    let _file = announce(context, &url, token, &text)?;
    Ok(catalog.run(stop).await?)
}

/// A token is printed only if the server made it up. A pipe or a socket may lead to a log, so it is
/// given the name of a private file instead, which lasts as long as the result.
fn announce(
    context: &Context,
    url: &str,
    token: Option<&str>,
    text: &str,
) -> Result<Option<NamedTempFile>> {
    match token {
        Some(token) if !make_private(io::stdout())? => {
            let file = NamedTempFile::with_prefix("ledgerline-token-")
                .and_then(|mut file| file.write_all(token.as_bytes()).map(|()| file))
                .inspect_err(|error| {
                    tracing::warn!(%error, "nobody can learn the token: give one, or set TMPDIR");
                })
                .ok();
            let path = file.as_ref().map(|file| file.path().display().to_string());
            let text = path.as_ref().map_or(url.into(), |path| format!("{url}\ntoken_file={path}"));
            context.print(json!({ "url": url, "token": null, "token_file": path }), text)?;
            Ok(file)
        }
        _ => context.print(json!({ "url": url, "token": token }), text).map(|()| None),
    }
}
