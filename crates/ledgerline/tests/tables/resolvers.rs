//! Maintainers beside a heavy stream of changes by key.

use std::future::pending;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline::Maintainer;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::{Action, FileId, IdSet, LEASE, Reservation};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
/// Each change is a heavy backlog by itself.
const KEYS: i64 = 33_000;

fn start(world: &World) -> (Maintainer, JoinHandle<()>) {
    let maintainer = world.lake().maintainer();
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
    let reserve = Action::Reserve(Reservation { id: 1, files, seen: u64::MAX, lock: None });
    table.lake().writer().record(table.id().into(), reserve).await.unwrap().unwrap();
    let (_, running) = start(&world);
    let most = stream(&table, 8 * SECOND).await;
    assert!(most <= 4, "{most} changes were unresolved");
    running.abort();
}
