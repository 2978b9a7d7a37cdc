//! Structured logs on stderr. `LEDGERLINE_LOG` takes a level, or a filter in `tracing`'s syntax.

use std::io::{self, IsTerminal};

use tracing_subscriber::filter::{EnvFilter, filter_fn};
use tracing_subscriber::prelude::*;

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
    let no_secrets = filter_fn(ledgerline_store::may_be_logged);
    // This fails only if logging has started already.
    let _ = match as_json {
        true => logs.json().flatten_event(true).finish().with(no_secrets).try_init(),
        false => logs.with_ansi(io::stderr().is_terminal()).finish().with(no_secrets).try_init(),
    };
}
