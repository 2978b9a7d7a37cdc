//! Plain values, in the forms in which they cross into Java and back.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ledgerline::{Commit, Destination};
use serde::Deserialize;
use serde_json::{Value, json};

/// A `byte[]`.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Blob(pub Vec<u8>);

impl TryFrom<String> for Blob {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        STANDARD.decode(text).map(Self)
    }
}

pub fn blob(bytes: impl AsRef<[u8]>) -> Value {
    STANDARD.encode(bytes).into()
}

pub fn destination(it: &Destination) -> Value {
    let table = it.table();
    json!({ "id": crate::lake::id(table), "name": table.name(), "bytes": blob(it.to_bytes()) })
}

pub fn commit(commit: Commit) -> Value {
    let Commit { version, timestamp, id, replayed, rows_added, rows_removed, .. } = commit;
    json!({
        "version": version,
        "timestamp": timestamp,
        "id": id.to_string(),
        "replayed": replayed,
        "rows_added": rows_added,
        "rows_removed": rows_removed,
    })
}
