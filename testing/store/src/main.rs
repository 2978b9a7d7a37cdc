//! The store alone, without the rest of the `ledgerline` command.

use std::process::ExitCode;

use clap::Parser;
use ledgerline_store::{ClusterCommand, StoreCommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated stand-in for a cloud object store.
#[derive(Parser)]
struct Cli {
    /// Print results as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run one node
    #[command(subcommand)]
    Store(StoreCommand),
    /// Run a whole store on this machine
    #[command(subcommand)]
    Cluster(ClusterCommand),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let cli = Cli::parse();
    let result = match cli.command {
        Command::Store(command) => command.run().await,
        Command::Cluster(command) => command.store_only().run(cli.json).await,
    };
    result
        .inspect_err(|error| eprintln!("error: {error}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
