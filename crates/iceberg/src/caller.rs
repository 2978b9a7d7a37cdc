//! What an engine says of itself in its requests' headers.

use axum::extract::Request;
use axum::http::{HeaderMap, header};
use ledgerline::{Definition, Version};
use ledgerline_serve::bearer;
use serde_json::{Value, json};

use crate::failure::Result;
use crate::format::Format;

/// The header by which an engine asks for another format version than the table's own.
const FORMAT: &str = "ledgerline-format-version";
/// The header by which an engine says that it keeps no loaded table from one query to the next.
const LOADS: &str = "ledgerline-loads";
const PER_QUERY: &str = "per-query";
const STAMP: &str = "@v";

#[derive(Clone, Copy, Debug, Default)]
pub struct Caller {
    format: Option<Format>,
    /// The version that the table had when this engine loaded it, by the [`stamp`] on its token.
    pub loaded: Option<Version>,
}

impl Caller {
    /// Takes any stamp off the request's token.
    pub fn of(request: &mut Request) -> Result<Self> {
        let split = token_to_stamp(request.headers()).and_then(|stamped| {
            let (token, version) = stamped.rsplit_once(STAMP)?;
            Some((format!("Bearer {token}").parse().ok()?, version.parse().ok()?))
        });
        let (plain, loaded) = split.unzip();
        if let Some(plain) = plain {
            request.headers_mut().insert(header::AUTHORIZATION, plain);
        }
        let format = text(request.headers(), FORMAT).map(str::parse).transpose()?;
        Ok(Self { format, loaded })
    }

    /// The format in which it is shown a table.
    pub fn format(self, definition: &Definition) -> Format {
        self.format.unwrap_or_else(|| Format::of(definition))
    }
}

/// Has the commit that follows a load say which version that gave, if the engine asks for this.
///
/// Trino reloads a table between reading and writing, so the folder that it writes to names too late
/// a version. But it goes on with any token in the first load's answer, so that gives its own back.
pub fn stamp(headers: &HeaderMap, version: Version, response: &mut Value) {
    if let Some(token) = token_to_stamp(headers) {
        response["config"] = json!({"token": format!("{token}{STAMP}{version}")});
    }
}

fn token_to_stamp(headers: &HeaderMap) -> Option<&str> {
    bearer(headers).filter(|_| text(headers, LOADS) == Some(PER_QUERY))
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    Some(headers.get(name)?.to_str().ok()?.trim())
}
