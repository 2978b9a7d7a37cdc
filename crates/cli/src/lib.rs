//! The `ledgerline` command. Results go to stdout; progress, logs and errors go to stderr.
//!
//! The Python package shares its [`Progress`] bar and its logging.

mod commands;
mod context;
mod export;
mod failure;
mod files;
mod logging;
mod output;
mod progress;
mod rows;
mod secrets;
mod time;
mod upkeep_runtime;

use std::ffi::OsString;
use std::{io, process};

use clap::Parser;
use ledgerline::Sent;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use commands::Command::{CheckBucket, Cluster, Demo, Store};
use failure::Failure;

pub use logging::log_if_asked;
pub use progress::Progress;

/// Transactional tables on plain object storage.
#[derive(Parser)]
#[command(name = "ledgerline", version, after_help = failure::EXIT_CODES)]
struct Arguments {
    #[command(flatten)]
    context: context::Context,
    #[command(subcommand)]
    command: commands::Command,
}

/// Runs a command line, whose first word is the program's name, and gives its exit code.
///
/// If this were generic, every command would be compiled in the crate that calls it.
pub fn main(words: Vec<OsString>) -> u8 {
    let Arguments { mut context, command } =
        secrets::parse(words).unwrap_or_else(|error| error.exit());
    logging::start(command.log_filter(), context.json);
    hush_damaged_files();
    if command.acts_for_others() {
        context.distrust_writers();
    }
    if !matches!(command, commands::Command::Sql(_)) {
        context.do_without_cache();
    }
    context.limit_memory();
    let runtime = match command {
        // A store node starts its own threads.
        commands::Command::Store(_) => Builder::new_current_thread().enable_all().build(),
        commands::Command::Sql(_) => ledgerline_sql::threads().enable_all().build(),
        commands::Command::Maintain(_) | commands::Command::Compact(_) => {
            upkeep_runtime::builder().enable_all().build()
        }
        _ => Builder::new_multi_thread().enable_all().build(),
    };
    let result = runtime.map_err(Into::into).and_then(|runtime| {
        let result = runtime.block_on(async {
            let sent = Sent::default();
            if command.may_commit() {
                exit_on_ctrl_c(sent.clone(), context.json)?;
            }
            let names_lake = !matches!(command, Store(_) | Cluster(_) | Demo(_) | CheckBucket(_));
            let is_server = command.acts_for_others();
            let run = Box::pin(sent.watch(command.run(&context)));
            let result = if names_lake { context.on_lake(is_server, run).await } else { run.await };
            context.close().await;
            result
        });
        ledgerline_serve::end_threads(runtime);
        result
    });
    result.map_or_else(|failure| failure.report(context.json), |()| 0)
}

/// A decoder's panic is reported as the error that it becomes, and not as a crash too.
fn hush_damaged_files() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !ledgerline_data::is_decoding() {
            report(panic);
        }
    }));
}

/// Has Ctrl-C say which commits are in doubt. It is a task apart, as the command may be computing.
fn exit_on_ctrl_c(sent: Sent, as_json: bool) -> io::Result<()> {
    let mut ctrl_c = signal(SignalKind::interrupt())?;
    tokio::spawn(async move {
        if ctrl_c.recv().await.is_some() {
            sent.inspect(|ids| {
                process::exit(Failure::interrupted(ids, &sent).report(as_json).into())
            });
        }
    });
    Ok(())
}
