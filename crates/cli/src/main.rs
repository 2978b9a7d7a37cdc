//! The `ledgerline` command.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    ledgerline_cli::main(std::env::args_os().collect()).into()
}
