//! The short form: a few hundred seeds, which must keep every promise and reach every rare branch.

use std::collections::BTreeSet;
use std::ops::Range;
use std::thread;

use ledgerline_kit::on_each_seed;
use ledgerline_sim::{
    CARRYING, FIRST_AIMED_SEED, FIRST_CHAINED_SEED, FIRST_CLOCK_SEED, FIRST_CROWD_SEED,
    FIRST_ENGINE_SEED, FIRST_FLOATING_SEED, FIRST_KEYED_SEED, FIRST_MIXED_SEED, FIRST_OPEN_SEED,
    FIRST_SINK_SEED, FIRST_STATEMENT_SEED, FIRST_SUBSCRIBER_SEED, FIRST_UNDROP_SEED,
    FIRST_WIDE_SEED, Report, run,
};

const SEEDS: u64 = 240;
const WIDE_SEEDS: u64 = 24;
const KEYED_SEEDS: u64 = 80;
const ENGINE_SEEDS: u64 = 24;
const CLOCK_SEEDS: u64 = 12;
const CROWD_SEEDS: u64 = 32;
const CARRYING_SEEDS: u64 = 60;
const AIMED_SEEDS: u64 = 30;

/// Nearly all are reached by one seed in twenty or more, so that no change of timing loses them.
const BRANCHES: &str = include_str!("branches.txt");
const WIDE_BRANCHES: &str = include_str!("wide-branches.txt");
const KEYED_BRANCHES: &str = include_str!("keyed-branches.txt");
const CARRYING_BRANCHES: &str = include_str!("carrying-branches.txt");
const AIMED_BRANCHES: &str = include_str!("aimed-branches.txt");

#[test]
fn every_promise_is_kept_and_every_branch_is_reached() {
    check(0..SEEDS, BRANCHES);
}

#[test]
fn so_too_with_namespaces_filled_tables_and_chunks() {
    check(FIRST_WIDE_SEED..FIRST_WIDE_SEED + WIDE_SEEDS, WIDE_BRANCHES);
}

#[test]
fn so_too_with_changes_by_key_and_their_resolvers() {
    check(FIRST_KEYED_SEED..FIRST_KEYED_SEED + KEYED_SEEDS, KEYED_BRANCHES);
}

#[test]
fn so_too_with_statements_that_are_redone() {
    let branches = "redo: saved under a lock\nredo: saved with rows undone\nredo: looked for older rows\n\
        redo: saved ahead of an upsert";
    check(FIRST_STATEMENT_SEED..FIRST_STATEMENT_SEED + 128, branches);
}

#[test]
fn so_too_with_sinks_that_race_for_an_offset() {
    check(FIRST_SINK_SEED..FIRST_SINK_SEED + 24, "offset: moved\noffset: found moved");
}

#[test]
fn so_too_with_engines_commits_that_reach_two_catalogs() {
    let branches = "engine: commit sent twice\nengine: refused while another copy was on its way";
    check(FIRST_ENGINE_SEED..FIRST_ENGINE_SEED + ENGINE_SEEDS, branches);
}

#[test]
fn so_too_while_the_store_is_behind() {
    check(FIRST_CLOCK_SEED..FIRST_CLOCK_SEED + CLOCK_SEEDS, "fault: a node's clock wrong");
}

#[test]
fn so_too_in_the_races_that_chance_seldom_brings_about() {
    check(FIRST_AIMED_SEED..FIRST_AIMED_SEED + AIMED_SEEDS, AIMED_BRANCHES);
}

#[test]
fn so_too_with_long_queues_of_transactions() {
    check(FIRST_CHAINED_SEED..FIRST_CHAINED_SEED + 12, "log: brief proposal that had to wait");
}

#[test]
fn so_too_with_writes_that_pass_open_parts() {
    check(FIRST_OPEN_SEED..FIRST_OPEN_SEED + 24, "open part: a later write went ahead");
}

#[test]
fn so_too_with_open_parts_beside_the_other_kinds_of_work() {
    let branches = "open part: a later write went ahead\noffset: moved\ncommit: undrop\n\
        read: a cut through a relay\nredo: saved with rows undone";
    for first in [FIRST_MIXED_SEED, CARRYING + FIRST_MIXED_SEED] {
        check(first..first + 24, branches);
    }
}

#[test]
fn so_too_with_parts_that_float() {
    let branches = "floating part: a later write went ahead\nfloating part: a later part went ahead\n\
        floating part: noted as later\nfloating part: waited behind a barrier";
    for first in [FIRST_FLOATING_SEED, CARRYING + FIRST_FLOATING_SEED] {
        check(first..first + 24, branches);
    }
}

#[test]
fn so_too_with_crowds_that_read_through_relays() {
    let branches = "relay: answered a reader late\nread: a copy of the lake\n\
        read: a cut through a relay\nrelay: its head was trimmed\nloss: a relay's reader was refused\n\
        relay: passed on a head";
    check(FIRST_CROWD_SEED..FIRST_CROWD_SEED + CROWD_SEEDS, branches);
}

#[test]
fn so_too_with_files_in_segments_and_packs() {
    check(CARRYING..CARRYING + CARRYING_SEEDS, CARRYING_BRANCHES);
    for first in
        [FIRST_KEYED_SEED, FIRST_AIMED_SEED, FIRST_CHAINED_SEED].map(|first| CARRYING + first)
    {
        check(first..first + 12, "shared: carried");
    }
}

#[test]
fn so_too_with_such_files_in_every_other_kind_of_seed() {
    let kinds = [
        FIRST_OPEN_SEED,
        FIRST_CROWD_SEED,
        FIRST_STATEMENT_SEED,
        FIRST_SINK_SEED,
        FIRST_ENGINE_SEED,
        FIRST_WIDE_SEED,
        FIRST_CLOCK_SEED,
    ];
    for first in kinds.map(|first| CARRYING + first) {
        check(first..first + 8, "shared: carried");
    }
}

#[test]
fn so_too_with_subscribers() {
    let branches = "subscriber: got a file from a relay\nsubscriber: got a transaction\n\
        subscriber: found its place moved\nsubscriber: fell behind";
    let first = CARRYING + FIRST_SUBSCRIBER_SEED;
    check(first..first + 40, branches);
}

#[test]
fn so_too_with_undrops_that_race_cleanup() {
    let branches = "commit: undrop\nundrop: after a checkpoint\nundrop: too late";
    check(FIRST_UNDROP_SEED..FIRST_UNDROP_SEED + 64, branches);
    check(CARRYING + FIRST_UNDROP_SEED..CARRYING + FIRST_UNDROP_SEED + 8, "commit: undrop");
}

fn check(seeds: Range<u64>, branches: &str) {
    let reports = on_each_seed(seeds.clone(), |seed| run(seed, false));
    assert_eq!(reports.len(), seeds.count());
    for (seed, Report { violations, .. }) in &reports {
        let replay = format!("cargo run --release -p ledgerline-sim -- --replay {seed}");
        assert!(violations.is_empty(), "{violations:#?}\nreplay: {replay}");
    }
    let counts = reports.iter().flat_map(|(_, report)| &report.counts);
    let reached: BTreeSet<_> = counts.filter(|(_, count)| **count > 0).map(|(at, _)| *at).collect();
    let missed: Vec<_> = branches.lines().filter(|branch| !reached.contains(branch)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    let mut digests = BTreeSet::new();
    for seed in (0..20).chain(FIRST_WIDE_SEED..FIRST_WIDE_SEED + 2) {
        // Another thread has other keys for its hash maps, and other chance within Tokio.
        let again = thread::spawn(move || run(seed, false));
        let report = run(seed, false);
        assert_eq!(report, again.join().unwrap(), "seed {seed}");
        assert!(digests.insert(report.digest), "seed {seed} is the same as an earlier one");
    }
}
