//! Structured logs on stderr. `LEDGERLINE_LOG` takes a level, or a filter in `tracing`'s syntax.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

const VARIABLE: &str = "LEDGERLINE_LOG";

/// Starts logging only if `LEDGERLINE_LOG` is set: a library stays quiet unless it is asked.
pub fn log_if_asked() {
    if std::env::var_os(VARIABLE).is_some() {
        start("warn", false);
    }
}

pub(crate) fn start(default_filter: &str, as_json: bool) {
    let filter = EnvFilter::try_from_env(VARIABLE).unwrap_or_else(|_| default_filter.into());
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .log_internal_errors(false)
        .with_writer(io::stderr);
    // This fails only if logging has started already.
    let _ = match as_json {
        true => logs.json().flatten_event(true).try_init(),
        false => logs.with_ansi(io::stderr().is_terminal()).try_init(),
    };
}
