//! Scripted runs of the commit protocol, on a simulated clock.
#![allow(clippy::unwrap_used, clippy::panic, reason = "these are tests")]

mod barriers;
mod clocks;
mod commits;
mod coordinators;
mod crowded;
mod crowds;
mod describing;
mod failover;
mod first_commits;
mod first_versions;
mod full_links;
mod full_stores;
mod giants;
mod inboxes;
mod late_writes;
mod load;
mod long_reports;
mod many_tables;
mod old_parts;
mod order;
mod outcomes;
mod overload;
mod past;
mod reactions;
mod read_parts;
mod receipts;
mod refusals;
mod refused_posts;
mod relayed_reads;
mod relays;
mod resizing;
mod rights;
mod roster;
mod sick_relays;
mod slow_relays;
mod slow_stores;
mod staging;
mod stalled_puts;
mod summaries;
mod surges;
mod thin;
mod transactions;

/// Runs a scenario on 24 seeds. It gives an error if it misses its limit, and panics on anything worse.
fn meets_its_limit_on_every_seed(scenario: impl AsyncFn(u64) -> Result<(), String> + Sync) {
    meets_its_limit_on(1..25, scenario);
}

/// The same on these seeds, for a scenario that is costly.
fn meets_its_limit_on(
    seeds: std::ops::Range<u64>,
    scenario: impl AsyncFn(u64) -> Result<(), String> + Sync,
) {
    let runs = ledgerline_kit::on_each_seed(seeds, |seed| ledgerline_kit::simulate(scenario(seed)));
    let missed =
        Vec::from_iter(runs.into_iter().filter_map(|(seed, run)| Some((seed, run.err()?))));
    assert!(missed.is_empty(), "{} seeds missed the limit: {missed:?}", missed.len());
}

fn at_most(limit: u64, count: u64, what: &str) -> Result<(), String> {
    if count <= limit { Ok(()) } else { Err(format!("{count} {what}")) }
}
