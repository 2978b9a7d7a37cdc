//! Maintainers beside a heavy stream of changes by key.

use std::future::pending;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline::CompactOptions;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::{Action, FileId, IdSet, LEASE, Reservation};
use ledgerline_kit::{on_each_seed, simulate};
use ledgerline_maintain::{BacklogLimits, Maintainer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
/// Each change is a heavy backlog by itself.
const KEYS: i64 = 33_000;

fn start(world: &World) -> (Maintainer, JoinHandle<()>) {
    run(Maintainer::new(&world.lake()))
}

fn run(maintainer: Maintainer) -> (Maintainer, JoinHandle<()>) {
    let running = maintainer.clone();
    (maintainer, tokio::spawn(async move { drop(running.run(pending()).await) }))
}

/// Forty files, which is enough for an index, each with one of the rows that [`stream`] deletes.
async fn table(world: &World) -> Table {
    let table = world.uploading_table("t", &[&[(-1, 0)]]).await;
    for id in 0..40 {
        table.append(rows(&[(id, 0)])).await.unwrap();
    }
    table
}

/// Deletes many keys about once a second. Gives the most changes that were unresolved at once.
async fn stream(table: &Table, span: Duration) -> usize {
    let keys = rows(&Vec::from_iter((0..KEYS).map(|id| (id, 0)))).project(&[0]).unwrap();
    let (began, mut most) = (Instant::now(), 0);
    while began.elapsed() < span {
        table.delete_keys(keys.clone()).await.unwrap();
        let view = table.view(Target::Latest).await.unwrap();
        most = most.max(view.log_view().unresolved().await.unwrap().len());
        sleep(SECOND * 3 / 4).await;
    }
    most
}

#[tokio::test(start_paused = true)]
async fn resolves_wait_neither_for_the_index_nor_for_compaction() {
    for seed in 0..3 {
        let world = World::new(seed);
        let table = table(&world).await;
        sleep(40 * SECOND).await;
        world.bucket.script(|verb, key| {
            let is_chore = verb != Verb::Get && (key.contains("/index/") || key.contains("/data/"));
            is_chore.then_some(Fault::Stall(25 * SECOND))
        });
        table
            .delete_keys(rows(&Vec::from_iter((0..KEYS).map(|id| (id, 0)))).project(&[0]).unwrap())
            .await
            .unwrap();
        let (maintainer, running) = start(&world);
        let most = stream(&table, 12 * SECOND).await;
        assert!(most <= 3, "{most} changes were unresolved on seed {seed}");
        assert_eq!(maintainer.report().failures, 0);
        assert_eq!(latest(&table).await, [(-1, 0)]);
        running.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn one_of_several_maintainers_resolves_and_another_takes_over_when_it_dies() {
    for seed in 0..3 {
        let world = World::new(seed);
        let table = table(&world).await;
        let mut all = Vec::from([(); 3].map(|()| start(&world)));
        stream(&table, 10 * SECOND).await;
        let resolves =
            |all: &[(Maintainer, _)]| Vec::from_iter(all.iter().map(|it| it.0.report().resolves));
        let before = resolves(&all);
        stream(&table, 14 * SECOND).await;
        let after = resolves(&all);
        let busy = Vec::from_iter((0..3).filter(|at| after[*at] > before[*at]));
        assert_eq!(busy.len(), 1, "{before:?} and then {after:?} on seed {seed}");

        all.remove(busy[0]).1.abort();
        stream(&table, LEASE + 7 * SECOND).await;
        let most = stream(&table, 3 * SECOND).await;
        assert!(most <= 3, "{most} changes were unresolved on seed {seed}");
        assert_eq!(latest(&table).await, [(-1, 0)]);
        all.iter().for_each(|it| it.1.abort());
    }
}

#[tokio::test(start_paused = true)]
async fn the_small_files_of_a_heavy_stream_are_indexed_once_it_ends() {
    let world = World::new(1);
    let table = table(&world).await;
    let (_, running) = start(&world);
    let runs = Arc::new(AtomicU64::new(0));
    let append = async {
        sleep(8 * SECOND).await;
        let seen = runs.clone();
        world.bucket.script(move |verb, key| {
            seen.fetch_add((verb != Verb::Get && key.contains("/index/")).into(), Relaxed);
            None
        });
        let appends = (1..=40).map(|id| table.append(rows(&[(KEYS + id, 0)])));
        futures::future::try_join_all(appends).await.unwrap();
    };
    tokio::join!(stream(&table, 12 * SECOND), append);
    assert_eq!(runs.load(Relaxed), 0);
    sleep(12 * SECOND).await;
    assert!(runs.load(Relaxed) > 0);
    assert_eq!(table.index_keys().await, Ok(0));
    running.abort();
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_does_not_wait_for_a_writer_that_has_reserved_the_backlog() {
    let world = World::new(1);
    let table = table(&world).await;
    stream(&table, SECOND).await;
    let files = IdSet::from_iter([FileId::MAX]);
    let reserve =
        Action::Reserve(Reservation { id: 1, files, seen: u64::MAX, lock: None, throttle: None });
    table.lake().writer().record(table.id().into(), reserve).await.unwrap().unwrap();
    let (_, running) = start(&world);
    let most = stream(&table, 8 * SECOND).await;
    assert!(most <= 4, "{most} changes were unresolved");
    running.abort();
}

/// Makes one write of any kind, and does the same to `all`.
async fn any_write(table: &Table, dice: &mut SmallRng, all: &mut Vec<(i64, i64)>) {
    let (low, kg) = (dice.random_range(-60..-5), dice.random_range(0..1000));
    let new = Vec::from_iter((low..low + 4).map(|id| (id, kg)));
    let (range, is_in) =
        (format!("id >= {low} AND id < {low} + 4"), |id| (low..low + 4).contains(&id));
    let (takes, adds) = match dice.random_range(0..12) {
        0 => table.append(rows(&new)).await.map(|_| (false, true)),
        1 => table.delete(sql(range)).await.map(|_| (true, false)),
        2 => table.delete_keys(rows(&new)).await.map(|_| (true, false)),
        3 => table.overwrite(rows(&new), only(&range)).await.map(|_| (true, true)),
        4 => merge(table, rows(&new)).await.map(|_| (true, true)),
        5 => table.compact(CompactOptions::default()).await.map(|_| (false, false)),
        6 => {
            let version = table.upsert(rows(&new)).await.unwrap().version;
            sleep(2 * SECOND).await;
            // Upkeep may refuse it.
            let stands = table.restore(version - 1).await.is_err();
            Ok((stands, stands))
        }
        _ => table.upsert(rows(&new)).await.map(|_| (true, true)),
    }
    .unwrap();
    all.retain(|(id, _)| !(takes && is_in(*id)));
    all.extend(new.iter().filter(|_| adds));
    all.sort_unstable();
}

#[test]
fn resolves_from_memory_follow_every_kind_of_write() {
    on_each_seed(0..6, |seed| {
        simulate(async {
            let (world, mut dice) = (World::new(seed), SmallRng::seed_from_u64(seed));
            let (table, mut all) = (world.table("t", &[]).await, Vec::new());
            let (maintainer, running) = start(&world);
            stream(&table, 8 * SECOND).await;
            for _ in 0..20 {
                for _ in 0..3 {
                    any_write(&table, &mut dice, &mut all).await;
                }
                stream(&table, SECOND / 2).await;
                assert_eq!(latest(&table).await, all);
            }
            sleep(6 * SECOND).await;
            assert_eq!(table.view(Target::Latest).await.unwrap().log_view().backlog(), 0);
            assert_eq!((latest(&table).await, maintainer.report().failures), (all, 0));
            running.abort();
            table.verify().await.unwrap();
        });
    });
}

#[tokio::test(start_paused = true)]
async fn resolves_of_a_heavy_stream_read_neither_old_files_nor_the_index() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(-1, 0), (KEYS, 0)]]).await;
    let (maintainer, running) = start(&world);
    stream(&table, 10 * SECOND).await;
    world.bucket.script(|verb, key| {
        let is_old = verb == Verb::Get && (key.contains("/index/") || key.contains("/data/"));
        is_old.then_some(Fault::Stall(25 * SECOND))
    });
    assert!(stream(&table, 8 * SECOND).await <= 2);
    assert_eq!(maintainer.report().throttles, 0);
    running.abort();
}

#[test]
fn one_of_several_maintainers_resolves_a_light_stream() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let world = World::new(seed);
            let table = world.table("t", &[]).await;
            let (all, mut counts) = ([(); 3].map(|()| start(&world)), Vec::new());
            for _ in 0..2 {
                for id in 0..40 {
                    table.upsert(rows(&[(id, 0)])).await.unwrap();
                    sleep(SECOND).await;
                }
                counts.push(all.each_ref().map(|it| it.0.report().resolves));
            }
            assert_eq!(
                (0..3).filter(|at| counts[1][*at] > counts[0][*at]).count(),
                1,
                "{counts:?}"
            );
            all.iter().for_each(|it| it.1.abort());
        });
    });
}

/// Offers ten upserts a second, each of which weighs 33. Gives how many were saved.
async fn upserts(table: &Table, span: Duration) -> u32 {
    let (began, mut saved) = (Instant::now(), 0);
    while began.elapsed() < span {
        tokio::join!(table.upsert(rows(&[(0, 0)])), sleep(SECOND / 10)).0.unwrap();
        saved += 1;
    }
    saved
}

/// A maintainer cannot read the table's files for a while, and then either recovers or dies.
async fn falling_behind(seed: u64, limits: BacklogLimits) {
    let world = World::new(seed);
    let table = world.uploading_table("t", &[&[(-1, 0), (KEYS, 0)]]).await;
    upserts(&table, 15 * SECOND).await;
    stream(&table, SECOND / 2).await;
    world.bucket.script(|verb, key| {
        (verb == Verb::Get && key.contains("/data/")).then_some(Fault::Stall(25 * SECOND))
    });
    let (maintainer, running) = run(Maintainer::new(&world.lake()).within(limits));
    upserts(&table, 14 * SECOND).await;
    let saved = upserts(&table, 8 * SECOND).await;
    assert!((1..35).contains(&saved), "{saved} of 80 were saved");
    assert_eq!(maintainer.report().throttles, 1);

    match seed % 2 {
        0 => running.abort(),
        _ => world.bucket.script(|_, _| None),
    }
    upserts(&table, if seed.is_multiple_of(2) { LEASE } else { 45 * SECOND }).await;
    assert!(upserts(&table, 5 * SECOND).await >= 48);
    running.abort();
}

#[test]
fn a_maintainer_that_is_behind_slows_the_writers_until_it_catches_up_or_dies() {
    let usual = BacklogLimits::default();
    for limits in [BacklogLimits { keys: 1000, ..usual }, BacklogLimits { files: 32, ..usual }] {
        on_each_seed(0..4, |seed| simulate(falling_behind(seed, limits)));
    }
}

#[test]
fn a_stream_that_begins_during_a_slow_resolve_is_soon_throttled() {
    on_each_seed(0..3, |seed| {
        simulate(async {
            let world = World::new(seed);
            let table = world.uploading_table("t", &[&[(-1, 0), (KEYS, 0)]]).await;
            table.upsert(rows(&[(0, 0)])).await.unwrap();
            world.bucket.script(|verb, key| {
                (verb == Verb::Get && key.contains("/data/")).then_some(Fault::Stall(25 * SECOND))
            });
            let limits = BacklogLimits { keys: 3 * KEYS as u64, ..BacklogLimits::default() };
            let (maintainer, running) = run(Maintainer::new(&world.lake()).within(limits));
            sleep(SECOND).await;
            stream(&table, 8 * SECOND).await;
            assert_eq!(maintainer.report().throttles, 1);
            running.abort();
        });
    });
}

#[test]
fn under_a_heavy_stream_only_the_files_that_are_worn_out_are_rewritten() {
    on_each_seed(0..2, |seed| {
        simulate(async {
            let world = World::new(seed);
            // The stream deletes a quarter of the first, and three quarters of the second.
            let [worn, worn_out] =
                [-3..1, KEYS - 3..KEYS + 1].map(|ids| Vec::from_iter(ids.map(|id| (id, 0))));
            let table = world.uploading_table("t", &[&worn, &worn_out]).await;
            sleep(25 * SECOND).await;
            stream(&table, SECOND / 2).await;
            let (maintainer, running) = start(&world);
            stream(&table, 12 * SECOND).await;
            assert_eq!(maintainer.report().compaction.rows_dropped, 3);
            sleep(60 * SECOND).await;
            assert_eq!(maintainer.report().compaction.rows_dropped, 4);
            running.abort();
        });
    });
}
