//! A relay whose network link is full.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_bucket::testing::{Profile, Verb};
use ledgerline_kit::World;
use ledgerline_log::Target;
use ledgerline_relay::Via;
use parking_lot::Mutex;

use crate::at_most;
use crate::load::{Load, Mix, SECOND, at_rate};

async fn surge(seed: u64, mix: Mix, callers: usize) -> Result<(), String> {
    let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
    load.world.wires.limit("a", 1e6);
    // The first callers come all at once, while the relay still sends copies.
    load.best_rate(callers).await;
    let best = load.best_rate(callers).await;
    load.outlasts_a_surge(best, SECOND).await?;
    at_most(0, load.strays(), "writers raced the relay")
}

#[test]
fn transactions_keep_their_rate_when_the_coordinators_link_is_full() {
    crate::meets_its_limit_on(1..5, async |seed| {
        let (bytes, callers) = [(4000, 120), (16_000, 40)][seed as usize % 2];
        surge(seed, Mix { writers: 100, tables: 8, width: 2, bytes }, callers).await
    });
}

const APPENDS: Mix = Mix { writers: 100, tables: 40, width: 1, bytes: 16_000 };

#[test]
fn appends_keep_their_rate_when_their_relays_link_is_full() {
    crate::meets_its_limit_on(1..4, async |seed| surge(seed, APPENDS, 60).await);
}

/// One segment at a time fills the link, and small requests still get by.
#[test]
fn so_do_those_to_one_table() {
    crate::meets_its_limit_on(1..4, async |seed| {
        surge(seed, Mix { tables: 1, ..APPENDS }, 60).await
    });
}

/// The backlog of such a surge takes half a minute to go. Writers who will not wait so long are told
/// that their commits were not saved.
#[test]
fn nine_tenths_are_kept_and_new_commits_are_prompt_ten_seconds_after_the_surge() {
    crate::meets_its_limit_on(1..7, async |seed| {
        let mut world = World::new(Profile::S3, seed);
        world.options.timeout = SECOND * [60, 5][seed as usize % 2];
        let load = Load::start(world, &["a"], APPENDS).await;
        load.world.wires.limit("a", 1e6);
        load.best_rate(60).await;
        let best = load.best_rate(60).await;
        load.offer(best * 2.0, SECOND * 20).await;
        let kept = load.rate(SECOND * 15);
        if kept < best * 0.9 {
            return Err(format!("it saved {kept:.0} a second, and {best:.0} before"));
        }
        load.offer(best / 4.0, SECOND * 10).await;
        load.keeps_up(best / 4.0, SECOND * 2, SECOND).await?;
        at_most(0, load.unknown.load(Relaxed), "commits have unknown outcomes")?;
        at_most(0, load.strays(), "writers raced the relay")
    });
}

/// At 8 MB a second, with no limit on the link.
const HEAVY: f64 = 500.0;

#[test]
fn a_store_that_has_become_slower_does_not_pass_for_a_full_link() {
    crate::meets_its_limit_on(1..5, async |seed| {
        let load = Load::start(World::new(Profile::S3, seed), &["a"], APPENDS).await;
        load.offer(HEAVY, SECOND * 3).await;
        let slower = [SECOND / 7, SECOND / 3][seed as usize % 2];
        load.world.slow_down(slower);
        load.keeps_up(HEAVY, SECOND * 10, SECOND * 5).await?;
        load.keeps_up(HEAVY, SECOND * 2, SECOND / 2 + slower * 6).await?;
        at_most(0, load.strays(), "writers raced the relay")
    });
}

/// One that went without for seconds would double the tail of every commit meanwhile.
#[test]
fn a_relay_soon_sends_copies_again_after_one_stall_of_the_store() {
    crate::meets_its_limit_on(1..7, async |seed| {
        let mix = Mix { tables: 8, ..APPENDS };
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
        load.offer(300.0, SECOND * 3).await;
        let stall = [SECOND / 5, SECOND / 2][seed as usize % 2];
        tokio::join!(load.world.freeze(stall), load.offer(300.0, SECOND * 5 / 2));
        let puts = Arc::new(Mutex::new(Vec::new()));
        let seen = puts.clone();
        load.world.watch(move |verb, key| {
            seen.lock()
                .extend((verb == Verb::Create && key.contains("/log/")).then(|| key.to_owned()));
        });
        load.offer(300.0, SECOND * 2).await;
        let puts = puts.lock();
        let segments = BTreeSet::from_iter(puts.iter()).len();
        let few = || format!("{} puts of {segments} segments", puts.len());
        (puts.len() * 2 > segments * 3).then_some(()).ok_or_else(few)
    });
}

/// With five copies of each segment it would put five times their bytes, up to the rate for packs.
#[test]
fn a_relay_that_carries_many_files_puts_little_over_twice_their_bytes() {
    crate::meets_its_limit_on(1..4, async |seed| {
        let (rate, mix) = ([500.0, 700.0, 1000.0][seed as usize % 3], Mix { tables: 1, ..APPENDS });
        let mix = Mix { bytes: 40_000, ..mix };
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
        load.offer(rate, SECOND * 3).await;
        load.world.take_counts();
        load.offer(rate, SECOND * 2).await;
        let rows = rate as u64 * 2 * mix.bytes as u64;
        at_most(rows * 5 / 2, load.world.take_counts().bytes_written, "bytes were put")
    });
}

/// A caller that asks for its turn makes two calls for each commit.
#[test]
fn callers_soon_stop_asking_for_turns_after_one_stall_of_the_store() {
    crate::meets_its_limit_on(1..7, async |seed| {
        let mix = Mix { tables: 1, ..APPENDS };
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
        load.offer(300.0, SECOND * 3).await;
        tokio::join!(load.world.freeze(SECOND * 7 / 10), load.offer(300.0, SECOND * 4));
        let before = load.world.wires.calls.load(Relaxed);
        load.offer(300.0, SECOND).await;
        at_most(330, load.world.wires.calls.load(Relaxed) - before, "calls for 300 commits")
    });
}

#[derive(Default)]
struct Reads {
    answered: AtomicU64,
    /// Those that read the log in the bucket.
    strayed: AtomicU64,
}

async fn read_as_a_new_process(load: Arc<Load>, reads: Arc<Reads>) {
    let (me, segments) = (load.world.process(Via::Auto), Arc::new(AtomicU64::new(0)));
    let count = segments.clone();
    me.bucket.script(move |_, key| {
        count.fetch_add(key.contains("/log/").into(), Relaxed);
        None
    });
    let is_answered = me.writer.view_named("t0", Target::Latest).await.is_ok();
    reads.answered.fetch_add(is_answered.into(), Relaxed);
    reads.strayed.fetch_add(segments.load(Relaxed).min(1), Relaxed);
}

#[test]
fn readers_who_fill_a_relays_link_neither_crowd_out_commits_nor_go_to_the_bucket() {
    crate::meets_its_limit_on(1..4, async |seed| {
        let mix = Mix { writers: 50, tables: 1, width: 1, bytes: 1000 };
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
        load.world.wires.limit("a", 1e6);
        load.offer(50.0, SECOND * 5).await;
        let reads = Arc::new(Reads::default());
        let read = |_| read_as_a_new_process(load.clone(), reads.clone());
        let commits = load.keeps_up(50.0, SECOND * 20, SECOND * 3);
        let (commits, ()) = tokio::join!(commits, at_rate(300.0, SECOND * 20, read));
        commits?;
        assert!(reads.answered.load(Relaxed) > 1200, "seed {seed}: {:?}", reads.answered);
        at_most(60, reads.strayed.load(Relaxed), "reads went to the bucket")
    });
}

#[test]
fn readers_of_a_relay_that_is_only_far_away_are_not_rationed() {
    crate::meets_its_limit_on(1..3, async |seed| {
        let mix = Mix { writers: 50, tables: 1, width: 1, bytes: 1000 };
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
        load.offer(50.0, SECOND * 5).await;
        load.world.wires.delay(SECOND * 9 / 100);
        if seed % 2 == 0 {
            load.world.slow_down(SECOND / 5);
        }
        let reads = Arc::new(Reads::default());
        let read = |_| read_as_a_new_process(load.clone(), reads.clone());
        let commits = load.keeps_up(50.0, SECOND * 15, SECOND * 4);
        tokio::join!(commits, at_rate(100.0, SECOND * 15, read)).0?;
        at_most(0, 1500 - reads.answered.load(Relaxed), "reads were refused or held up")
    });
}

#[test]
fn a_relay_whose_link_is_far_too_narrow_does_not_hold_its_writers() {
    crate::meets_its_limit_on(1..20, async |seed| {
        let mix = Mix { writers: 4, tables: 4, width: 1, bytes: 4000 };
        let relays = &["a", "b"][..1 + seed as usize % 2];
        let load = Load::start(World::new(Profile::S3, seed), relays, mix).await;
        load.offer(100.0, SECOND * 5).await;
        load.world.wires.limit("a", 4e5);
        load.offer(100.0, SECOND * 5).await;
        load.world.wires.limit("a", [11e4, 2e5][seed as usize / 2 % 2]);
        load.offer(100.0, SECOND * 30).await;
        let saved = load.rate(SECOND * 20) as u64;
        at_most(20, 100u64.saturating_sub(saved), "of 100 commits a second were not saved")
    });
}
