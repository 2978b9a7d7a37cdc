//! Lakes that are rolled back, and then go another way until cleanup has passed their backups.

use ledgerline_format::{Floor, codec};

use super::damage::{clone_of, content};
use super::*;

async fn write_and_trim(world: &World, ids: std::ops::Range<i64>, pause: Duration) {
    let table = open(world).table("t").await.unwrap();
    fill(&table, ids).await;
    sleep(pause).await;
    table.lake().vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
    table.lake().close().await;
}

/// Gives a copy of the lake that lacks the last row of its backup. Its clock begins anew.
async fn fork(sites: &Sites) -> World {
    let early = clone_of(&sites.home, 99).await;
    let table = open(&sites.home).table("t").await.unwrap();
    fill(&table, -1..0).await;
    table.lake().close().await;
    sites.back_up().await.unwrap();
    early
}

/// Both lakes have the same address.
async fn assert_only_the_fork_is_refused(sites: &Sites, fork: &World) {
    let before = count(&sites.away, "t").await;
    let mut copier = open(fork).backup_to(&open(&sites.away), BackupOptions::default()).unwrap();
    let error = copier.run(&|_, _| ()).await.unwrap_err();
    assert!(error.to_string().contains("does not go on"), "{error}");
    assert_eq!(count(&sites.away, "t").await, before);
    sites.back_up().await.unwrap();
    assert_eq!(count(&sites.away, "t").await, count(&sites.home, "t").await);
    open(&sites.away).verify(|_, _| ()).await.unwrap();
}

#[test]
fn a_fork_is_refused_however_far_cleanup_has_gone() {
    on_each_seed(0..12, |seed| {
        simulate(Box::pin(async move {
            let (sites, each) = (Sites::new(Profile::S3, seed), [10, 300][seed as usize % 2]);
            create(&open(&sites.home), "t", SECOND, seed % 4 < 2).await.lake().close().await;
            let trims = async |world: &World, lots: std::ops::Range<i64>| {
                for lot in lots {
                    write_and_trim(world, lot * each..(lot + 1) * each, 60 * SECOND).await;
                }
            };
            trims(&sites.home, 0..seed as i64 / 4).await;
            let fork = fork(&sites).await;
            for world in [&fork, &sites.home] {
                trims(world, 5..6 + 2 * (seed as i64 % 3)).await;
            }
            assert_only_the_fork_is_refused(&sites, &fork).await;
        }))
    });
}

#[test]
fn so_is_one_that_lacks_many_segments_of_a_busy_log() {
    on_seeds(async |sites| {
        let fork = World::new(Profile::S3, 99);
        let table = create(&open(&sites.home), "t", SECOND, true).await;
        fill(&table, 0..200).await;
        table.lake().close().await;
        for key in keys(&sites.home.memory, "").await {
            fork.memory.put(&key, content(&sites.home.memory, &key).await).await.unwrap();
        }
        // With no checkpoint that the fork could be known by.
        let options = Options { checkpoint_every: 1000, ..Options::default() };
        let lake = Lake::new(sites.home.bucket(), sites.home.env(), options);
        fill(&lake.table("t").await.unwrap(), 200..250).await;
        sites.back_up().await.unwrap();
        for world in [&fork, &sites.home] {
            write_and_trim(world, 300..500, 60 * SECOND).await;
        }
        assert_only_the_fork_is_refused(&sites, &fork).await;
    });
}

async fn back_up(from: &World, to: &World) -> Result<BackupReport> {
    open(from).backup_to(&open(to), BackupOptions::default())?.run(&|_, _| ()).await
}

/// Backs each up to the next.
async fn pass_on(chain: &[World]) {
    for pair in chain.windows(2) {
        back_up(&pair[0], &pair[1]).await.unwrap();
    }
}

#[test]
fn so_is_one_that_comes_through_other_backups() {
    on_each_seed(0..12, |seed| {
        simulate(Box::pin(async move {
            let (length, is_remade, trims) = (2 + seed % 2, seed % 4 < 2, 1 + seed as i64 / 4 * 3);
            let new = |number| World::new(Profile::S3, 100 * seed + number);
            let (chain, last) = (Vec::from_iter((0..length).map(new)), new(9));
            create(&open(&chain[0]), "t", SECOND, true).await.lake().close().await;
            write_and_trim(&chain[0], 0..10, 60 * SECOND).await;
            pass_on(&chain).await;
            let mut forks = vec![clone_of(&chain[0], 99).await];
            for (backup, number) in chain[1..].iter().zip(10..) {
                forks.push(if is_remade { new(number) } else { clone_of(backup, number).await });
            }
            let table = open(&chain[0]).table("t").await.unwrap();
            fill(&table, -1..0).await;
            table.lake().close().await;
            pass_on(&chain).await;
            back_up(chain.last().unwrap(), &last).await.unwrap();
            for worlds in [&forks, &chain] {
                for lot in 1..=trims {
                    write_and_trim(&worlds[0], lot * 150..(lot + 1) * 150, DAY).await;
                }
                pass_on(worlds).await;
            }
            let error = back_up(forks.last().unwrap(), &last).await.unwrap_err();
            assert!(error.to_string().contains("does not go on"), "{error}");
            assert_eq!(count(&last, "t").await, 11);
            back_up(chain.last().unwrap(), &last).await.unwrap();
            assert_eq!(count(&last, "t").await, count(&chain[0], "t").await);
            open(&last).verify(|_, _| ()).await.unwrap();
        }))
    });
}

/// Has a lake trimmed, after a pause, by a release whose floors have no samples.
async fn trim_as_an_earlier_release(world: &World, pause: Duration) {
    write_and_trim(world, 0..10, pause).await;
    for key in keys(&world.memory, "").await.iter().filter(|it| it.contains("/floor/")) {
        let floor: Floor = codec::decode(&content(&world.memory, key).await).unwrap();
        world.memory.put(key, codec::encode(&floor)).await.unwrap();
    }
}

async fn fork_under_an_earlier_release(sites: &Sites, pause: Duration) -> World {
    let options = TableOptions { retention: SECOND, grace: DAY, ..TableOptions::default() };
    open(&sites.home).create_table("t", &schema(), &options).await.unwrap().lake().close().await;
    let fork = fork(sites).await;
    trim_as_an_earlier_release(&fork, pause).await;
    fork
}

#[test]
fn one_that_an_earlier_release_trimmed_is_known_by_the_request_that_it_lacks() {
    on_seeds(async |sites| {
        let fork = fork_under_an_earlier_release(&sites, 60 * SECOND).await;
        trim_as_an_earlier_release(&sites.home, 60 * SECOND).await;
        assert_only_the_fork_is_refused(&sites, &fork).await;
    });
}

#[test]
fn once_that_request_is_forgotten_only_samples_let_a_lake_go_on() {
    on_seeds(async |sites| {
        let fork = fork_under_an_earlier_release(&sites, 2 * DAY).await;
        write_and_trim(&sites.home, 0..10, 2 * DAY).await;
        assert_only_the_fork_is_refused(&sites, &fork).await;
    });
}

#[test]
fn a_fork_that_has_purged_the_table_in_which_it_differs_is_refused() {
    on_seeds(async |sites| {
        create(&open(&sites.home), "t", SECOND, true).await.lake().close().await;
        let fork = fork(&sites).await;
        pauses::purge(&open(&fork), "t").await;
        back_up(&fork, &sites.away).await.unwrap_err();
        assert_eq!(count(&sites.away, "t").await, 1);
        pauses::purge(&open(&sites.home), "t").await;
        assert_eq!(sites.back_up().await.unwrap().tables, 0);
    });
}

#[test]
fn a_fork_is_refused_though_a_floor_has_no_room_for_its_sample() {
    on_seeds(async |sites| {
        create(&open(&sites.home), "t", SECOND, true).await.lake().close().await;
        let fork = fork(&sites).await;
        for world in [&fork, &sites.home] {
            for id in 0..140 {
                sleep(if id == 0 { SECOND * 5 } else { SECOND * 600 }).await;
                let table = open(world).table("t").await.unwrap();
                fill(&table, id..id + 1).await;
                table.lake().close().await;
            }
            write_and_trim(world, 200..210, 60 * SECOND).await;
        }
        assert_only_the_fork_is_refused(&sites, &fork).await;
    });
}

#[test]
fn a_repaired_gap_is_refused_however_many_writers_take_turns_after_it() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", SECOND, true).await;
        fill(&table, 0..2).await;
        table.lake().close().await;
        let segments = keys(&sites.home.memory, &format!("tables/{}/log/", table.id())).await;
        let last = segments.into_iter().max_by_key(|it| ledgerline_format::layout::segment_at(it));
        sites.back_up().await.unwrap();
        let table = open(&sites.home).table("t").await.unwrap();
        fill(&table, 2..3).await;
        table.lake().close().await;
        sites.home.memory.delete(&[last.unwrap()]).await.unwrap();
        assert!(open(&sites.home).repair(false).await.unwrap().unrepaired.is_empty());
        for id in 3..200 {
            let table = open(&sites.home).table("t").await.unwrap();
            fill(&table, id..id + 1).await;
            table.lake().close().await;
        }
        write_and_trim(&sites.home, 200..210, 2 * DAY).await;
        let error = sites.back_up().await.unwrap_err();
        assert!(error.to_string().contains("does not go on"), "{error}");
        assert_eq!(count(&sites.away, "t").await, 2);
    });
}

#[test]
fn a_stopped_copy_outlasts_the_backup_that_it_came_through() {
    on_each_seed(0..4, |seed| {
        simulate(Box::pin(async move {
            let mut chain = [0, 1, 2].map(|it| World::new(Profile::S3, 10 * seed + it));
            let table = create(&open(&chain[0]), "t", DAY, true).await;
            fill(&table, 0..1).await;
            table.lake().close().await;
            let then = chain[0].env().now();
            sleep(10 * SECOND).await;
            pass_on(&chain).await;
            let first = ledgerline_format::layout::segment(table.id().into(), 1);
            damage::damage(&chain[0].memory, &first).await;
            open(&chain[0]).drop_table("t").await.unwrap();
            chain[1] = World::new(Profile::S3, 99);
            pass_on(&chain).await;
            let past = open(&chain[2]).snapshot(None, Some(then)).await.unwrap();
            assert_eq!(pairs(&past.table("t").unwrap().scan(None, None).unwrap()).await, [(0, 0)]);
        }))
    });
}
