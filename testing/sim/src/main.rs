//! Runs many seeds, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use clap::Parser;
use ledgerline_sim::{Checker, Report, run, run_watched};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Ledgerline through seeded faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed. Those from 4294967296 add namespaces, grants, CREATE TABLE AS and long lists of files.
    /// Those from 8589934592 add changes by key instead, and from 1099511627776 engines' commits too.
    /// In those from 2199023255552 the store is behind. Those from 4398046511104 aim at rare races.
    /// Those from 35184372088832 have crowds that read through relays.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once. By default, one for each core.
    #[arg(long)]
    jobs: Option<usize>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: u64,
    /// Run only this seed, and print all that happens.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from"])]
    replay: Option<u64>,
}

#[derive(Default)]
struct Tally {
    seeds: u64,
    failed: u64,
    /// How many seeds each checker failed.
    checkers: BTreeMap<Checker, u64>,
    /// How often each thing happened, and in how many seeds.
    counts: BTreeMap<&'static str, (u64, u64)>,
}

impl Tally {
    fn add(&mut self, seed: u64, mut report: Report) {
        self.seeds += 1;
        for (what, count) in report.counts {
            let (times, seeds) = self.counts.entry(what).or_default();
            (*times, *seeds) = (*times + count, *seeds + u64::from(count > 0));
        }
        if report.violations.is_empty() {
            return;
        }
        self.failed += 1;
        report.violations.sort_by_key(|violation| violation.checker);
        report.violations.dedup_by_key(|violation| violation.checker);
        for violation in report.violations {
            println!("seed {seed} breaks {}: {}", violation.checker, violation.what);
            *self.checkers.entry(violation.checker).or_default() += 1;
        }
        println!("  replay: cargo run --release -p ledgerline-sim -- --replay {seed}");
    }

    fn print(&self) {
        println!("{:>12} {:>8}", "times", "seeds");
        for (what, (times, seeds)) in &self.counts {
            println!("{times:>12} {seeds:>8}  {what}");
        }
        let checkers = self.checkers.iter().map(|(checker, seeds)| format!("; {checker}: {seeds}"));
        println!("{} of {} seeds failed{}", self.failed, self.seeds, String::from_iter(checkers));
    }
}

fn run_many(args: &Args, tally: &mut Tally) {
    let jobs = args.jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, Into::into));
    let (next, end) = (Arc::new(AtomicU64::new(args.from)), args.from.saturating_add(args.seeds));
    let (sender, reports) = mpsc::channel();
    for sender in std::iter::repeat_n(sender, jobs) {
        let next = next.clone();
        let seeds = std::iter::repeat_with(move || next.fetch_add(1, Relaxed));
        let mut seeds = seeds.take_while(move |seed| *seed < end);
        thread::spawn(move || seeds.try_for_each(|seed| sender.send((seed, run_watched(seed)))));
    }
    for (seed, report) in reports {
        tally.add(seed, report);
        if tally.failed >= args.failures {
            break;
        }
        if tally.seeds.is_multiple_of(10_000) {
            eprintln!("{} seeds so far", tally.seeds);
        }
    }
}

fn main() -> ExitCode {
    let (args, began, mut tally) = (Args::parse(), Instant::now(), Tally::default());
    match args.replay {
        Some(seed) => tally.add(seed, run(seed, true)),
        None => run_many(&args, &mut tally),
    }
    tally.print();
    eprintln!("took {:.0?}", began.elapsed());
    if tally.failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
