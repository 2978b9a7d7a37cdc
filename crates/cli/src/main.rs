//! The `ledgerline` command.

fn main() -> std::process::ExitCode {
    ledgerline_cli::main()
}
