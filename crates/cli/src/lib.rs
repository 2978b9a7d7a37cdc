//! The `ledgerline` command. Results go to stdout; progress, logs and errors go to stderr.
//!
//! The Python package shares its [`Progress`] bar and its logging.

mod commands;
mod context;
mod failure;
mod files;
mod logging;
mod output;
mod progress;
mod time;

use std::process::ExitCode;

use clap::Parser;
use tokio::runtime::Builder;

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

/// Runs the command that this process was started with.
pub fn main() -> ExitCode {
    let Arguments { mut context, command } = Arguments::parse();
    logging::start(command.log_filter(), context.json);
    if command.acts_for_others() {
        context.distrust_imports();
    }
    let runtime = match command {
        // A store node starts its own threads.
        commands::Command::Store(_) => Builder::new_current_thread().enable_all().build(),
        commands::Command::Sql(_) => Builder::new_multi_thread()
            .thread_stack_size(ledgerline_sql::STACK_BYTES)
            .enable_all()
            .build(),
        _ => Builder::new_multi_thread().enable_all().build(),
    };
    let result = runtime.map_err(Into::into).and_then(|runtime| {
        let result = runtime.block_on(async {
            let result = command.run(&context).await;
            context.close().await;
            result
        });
        runtime.shutdown_background();
        result
    });
    result.map_or_else(|failure| failure.report(context.json), |()| ExitCode::SUCCESS)
}
