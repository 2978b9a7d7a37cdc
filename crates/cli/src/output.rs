//! What commands print, for people or as JSON.

use std::fmt::Display;
use std::io::{self, Write};

use ledgerline::Commit;
use serde::Serialize;
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;
use crate::time;

impl Context {
    /// Prints `value` with `--json`, and `text` without.
    pub fn print(&self, value: impl Serialize, text: impl Display) -> Result<()> {
        let json = || serde_json::to_string(&value).map_err(io::Error::from);
        Ok(writeln!(io::stdout(), "{}", if self.json { json()? } else { text.to_string() })?)
    }

    /// Prints what a command has changed. That stays changed if it cannot be printed, so the command
    /// still succeeds: any other exit code would have its caller do the work again.
    #[allow(clippy::unnecessary_wraps, reason = "it is what commands end with")]
    pub fn print_saved(&self, value: impl Serialize, text: impl Display) -> Result<()> {
        if let Err(error) = self.print(value, &text) {
            let warning = format!("done, but that cannot be printed ({error}): {text}");
            let line = if self.json { json!({ "warning": warning }).to_string() } else { warning };
            let _ = writeln!(io::stderr(), "{line}");
        }
        Ok(())
    }

    /// Prints a commit, after saying what it did.
    pub fn print_commit(&self, did: impl Display, commit: Commit) -> Result<()> {
        let Commit { version, replayed, .. } = commit;
        let text = match replayed {
            true => format!("nothing added: this writer had saved as far, by version {version}"),
            false => format!("{did}: version {version}"),
        };
        self.print_saved(commit_json(commit), text)
    }
}

pub fn commit_json(commit: Commit) -> serde_json::Value {
    json!({
        "version": commit.version,
        "timestamp": time::show(commit.timestamp),
        "id": commit.id.to_string(),
        "replayed": commit.replayed,
        "rows_added": commit.rows_added,
    })
}

/// Aligned columns under a header.
pub fn grid(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = comfy_table::Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}
