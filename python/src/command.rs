//! The `ledgerline` command as the wheel has it. `../ledgerline_command` is its entry point.

use std::ffi::OsString;
use std::{panic, process};

use pyo3::prelude::*;

/// The exit code of any Rust program that panics.
const PANICKED: u8 = 101;

/// Runs the command, and ends the process with its exit code.
#[pyfunction]
pub fn run_command(arguments: Vec<OsString>) {
    let code = panic::catch_unwind(|| ledgerline_cli::main(arguments));
    process::exit(code.unwrap_or(PANICKED).into())
}
