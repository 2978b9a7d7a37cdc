//! Runs every search, then removes each rule in turn.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use ledgerline_model::{Case, Report, Rule};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Searches models of Ledgerline's protocol for a broken promise.
#[derive(Parser)]
struct Args {
    /// Run only the searches whose names start with this.
    search: Option<String>,
    /// Remove one rule, and show the steps that break a promise.
    #[arg(long)]
    without: Option<Rule>,
}

fn main() -> ExitCode {
    let Args { search, without } = Args::parse();
    let prefix = search.as_deref().or(without.map(|rule| rule.witness().0));
    let cases: Vec<_> = Case::all().filter(|c| c.name.starts_with(prefix.unwrap_or(""))).collect();
    if cases.is_empty() {
        eprintln!("there is no such search; try one of these:");
        Case::all().for_each(|case| eprintln!("  {}", case.name));
        return ExitCode::FAILURE;
    }
    let mut failures = cases.iter().filter(|case| !passes(case, without)).count();
    if prefix.is_none() {
        println!();
        failures += Rule::all().filter(|rule| !is_as_expected(*rule)).count();
    }
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[allow(clippy::disallowed_methods, reason = "the time is only printed")]
fn passes(case: &Case, without: Option<Rule>) -> bool {
    let began = Instant::now();
    let Report { states, violation, unreached } = case.run(without);
    println!("{:30} {states:>11} states {:>6.1} s", case.name, began.elapsed().as_secs_f64());
    if let Some((promise, steps)) = &violation {
        println!("  {promise} is broken by:");
        steps.iter().for_each(|step| println!("    {step}"));
        return false;
    }
    unreached.iter().for_each(|branch| println!("  never reached: {branch}"));
    unreached.is_empty()
}

fn is_as_expected(rule: Rule) -> bool {
    let (name, expected) = rule.witness();
    let Some(case) = Case::named(name) else {
        println!("without {rule:27} {name:24} there is no such search");
        return false;
    };
    let violation = case.run(Some(rule)).violation;
    match &violation {
        Some((promise, steps)) => {
            println!("without {rule:27} {name:24} {promise} breaks in {} steps", steps.len());
        }
        None => println!("without {rule:27} {name:24} nothing breaks"),
    }
    violation.map(|(promise, _)| promise) == expected
}
