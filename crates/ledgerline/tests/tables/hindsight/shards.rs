//! Maintainers that share a table by the shards of its keys.

use ledgerline::chore::Seat;
use ledgerline_format::Shards;
use ledgerline_format::feature::SHARDED_RESOLVES;
use ledgerline_keys::RowMap;
use ledgerline_maintain::BacklogLimits;

use super::*;

/// Memory for a tenth of the table's rows, and disk for so many.
fn room(rows: u64) -> KeyRoom {
    KeyRoom { memory: 20 * RowMap::BYTES_PER_ROW, disk: rows * RowMap::DISK_BYTES_PER_ROW }
}

/// Makes a stream heavy for some seconds, and changes no row.
async fn weigh_down(table: &Table) {
    let keys = KeyHashes::from_iter((0..33_000).map(|at| u128::MAX / 33_000 * at));
    let (by_key, taken) = (Some(ByKey::new(keys, 0)), vec![Bounds::default()]);
    let change = Change { operation: Operation::Delete, by_key, taken, ..Change::default() };
    table.commit_change(change, None).await.unwrap();
}

async fn stream(table: &Table, dice: &mut SmallRng, all: &mut Contents, span: Duration) {
    let began = Instant::now();
    while began.elapsed() < span {
        weigh_down(table).await;
        for _ in 0..8 {
            change(table, dice, all).await;
            sleep(SECOND * 2 / 5).await;
        }
    }
}

/// How many shards each seat has, ascending.
async fn shares(table: &Table) -> Vec<u32> {
    let (logs, log) = (table.lake().logs(), table.lake().logs().log(table.id()));
    let seats = Seat::all(&logs.glance(&log).await.unwrap().state, logs.objects().now());
    let mut shares = Vec::from_iter(seats.iter().map(|(_, seat)| seat.shards.len()));
    shares.sort_unstable();
    shares
}

/// Fails unless readers get ids, and the resolves that give them are of these many shards.
async fn check_prompt(
    world: &World,
    table: &Table,
    dice: &mut SmallRng,
    all: &mut Contents,
    due: &[u32],
) {
    assert_eq!(late_reads(world, table, dice, all, due).await, 0);
}

/// The same, but it counts the reads that went by keys once the table's lag had lasted two seconds.
async fn late_reads(
    world: &World,
    table: &Table,
    dice: &mut SmallRng,
    all: &mut Contents,
    due: &[u32],
) -> usize {
    assert_eq!(shares(table).await, due);
    let mut late = 0;
    for _ in 0..5 {
        let version = change(table, dice, all).await;
        let (lake, bucket) = process(world);
        let view = lake.table_by_id(table.id(), "t").view(Target::Version(version)).await.unwrap();
        let scan = view.scan(None, None).unwrap();
        let head = lake.logs().log(table.id()).last_seen().unwrap();
        let (count, files) = gets(&bucket, "/data/", scan.count()).await;
        assert_eq!(count, Ok(all.len() as u64));
        let lasted = head.state.table.lag.map(|lag| lake.logs().objects().now().since(lag.since));
        assert!(files == 0 || lasted >= Some(2 * SECOND), "it went by keys after {lasted:?}");
        late += usize::from(files > 0);
        check(&view, all).await;
        let latest = table.view(Target::Latest).await.unwrap();
        let commits: Vec<_> =
            latest.log_view().commits_after(version).await.unwrap().try_concat().await.unwrap();
        let mut scopes = commits.iter().filter_map(|commit| commit.change.scope());
        assert!(scopes.all(|scope| due.contains(&scope.shards.len())), "{commits:?}");
    }
    late
}

#[test]
fn maintainers_share_a_table_that_fits_none_and_take_over_from_one_that_dies() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let (world, mut dice) = (World::new(Profile::S3, seed), SmallRng::seed_from_u64(seed));
            if seed % 2 == 0 {
                world.start_relay("relay").await;
            }
            let (table, mut all) = loaded(&world, Duration::from_hours(1)).await;
            let mut running = Vec::from([(); 3].map(|()| maintainer_with(&world, room(130)).0));
            stream(&table, &mut dice, &mut all, 35 * SECOND).await;
            let mut late = late_reads(&world, &table, &mut dice, &mut all, &[21, 21, 22]).await;

            running.push(maintainer_with(&world, room(130)).0);
            stream(&table, &mut dice, &mut all, 25 * SECOND).await;
            late += late_reads(&world, &table, &mut dice, &mut all, &[16; 4]).await;

            running.drain(..2).for_each(|it| it.abort());
            // A resolve by hand takes only the shards that are left behind, and so is not starved.
            let version = change(&table, &mut dice, &mut all).await;
            tokio::join!(stream(&table, &mut dice, &mut all, 30 * SECOND), async {
                table.resolve().await.unwrap();
                let view = table.view(Target::Latest).await.unwrap();
                assert!(
                    view.log_view()
                        .unresolved()
                        .await
                        .unwrap()
                        .iter()
                        .all(|it| it.version > version)
                );
            });
            late += late_reads(&world, &table, &mut dice, &mut all, &[32; 2]).await;
            // With no relay, a resolve can lose its races for longer than a reader waits. Keys on disk are
            // worked on in other threads, so no seed rules that out.
            assert!(late <= seed as usize % 2, "{late} of 15 reads went by keys");
            running.iter().for_each(JoinHandle::abort);
            table.verify().await.unwrap();
        });
    });
}

#[tokio::test(start_paused = true)]
async fn a_lone_maintainer_keeps_its_keys_on_disk_and_gives_up_its_seat_when_the_stream_ends() {
    for disk_rows in [1000, 0] {
        let (world, mut dice) = (World::new(Profile::S3, 1), SmallRng::seed_from_u64(1));
        let (table, mut all) = loaded(&world, Duration::from_hours(1)).await;
        let (running, _) = maintainer_with(&world, room(disk_rows));
        stream(&table, &mut dice, &mut all, 25 * SECOND).await;
        check_prompt(&world, &table, &mut dice, &mut all, &[Shards::COUNT]).await;
        sleep(330 * SECOND).await;
        assert_eq!(shares(&table).await, [0; 0]);
        running.abort();
    }
}

#[test]
fn a_maintainer_that_is_behind_reads_no_key_again_when_another_resolves() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let (world, mut dice) = (World::new(Profile::S3, seed), SmallRng::seed_from_u64(seed));
            let (table, mut all) = loaded(&world, Duration::from_hours(1)).await;
            let left_alone = [("auto-compact".into(), Some("false".into()))].into();
            table.configure(None, None, None, left_alone).await.unwrap();
            let files = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await;
            let old = files.unwrap().into_iter().filter_map(|it| it.file.location.key(table.id()));
            let old = Vec::from_iter(old);

            let (lake, bucket) = process(&world);
            let limits = BacklogLimits { keys: 50_000, ..BacklogLimits::default() };
            let maintainer = Maintainer::new(&lake).within(limits);
            let running = tokio::spawn(async move { drop(maintainer.run(pending()).await) });
            stream(&table, &mut dice, &mut all, 20 * SECOND).await;

            // It cannot read new rows for a while, and so asks for help.
            let (thaw, read_again) = (Instant::now() + 9 * SECOND, Arc::new(Mutex::new(0)));
            let count = read_again.clone();
            bucket.script(move |_, key| {
                *count.lock() += usize::from(old.iter().any(|it| it == key));
                let stall = thaw.checked_duration_since(Instant::now()).map(Fault::Stall);
                stall.filter(|_| key.contains("/data/"))
            });
            table.upsert(rows(&[(1, 1)])).await.unwrap();
            all.insert(1, 1);
            for _ in 0..4 {
                weigh_down(&table).await;
                sleep(SECOND).await;
            }
            while shares(&table).await.is_empty() {
                assert!(thaw.elapsed() < LEASE, "it took no seat");
            }
            while table.view(Target::Latest).await.unwrap().resolve().await.unwrap().is_none() {}

            stream(&table, &mut dice, &mut all, 15 * SECOND).await;
            assert_eq!(*read_again.lock(), 0);
            check_prompt(&world, &table, &mut dice, &mut all, &[Shards::COUNT]).await;
            running.abort();
        });
    });
}

#[test]
fn no_row_is_doubled_lost_or_revived_while_they_come_and_go() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let between = async |table: &Table, step: u64| {
                if step.is_multiple_of(16) {
                    weigh_down(table).await;
                }
            };
            let table = come_and_go(seed, room(160), between).await;
            assert!(table.last_head().await.unwrap().state.required.has(SHARDED_RESOLVES));
        });
    });
}
