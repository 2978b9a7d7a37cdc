//! Backups: what they hold, what they cost, and what they refuse.

mod clocks;
mod damage;
mod forks;
mod kills;
mod losses;
mod pauses;
mod settled;
mod stopped;

use std::time::Duration;

use ledgerline::{Backup, BackupOptions, BackupReport, Error, Token, VacuumOptions};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_kit::{World, on_each_seed, simulate};
use tokio::time::{Instant, sleep, timeout};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// A lake's bucket, and its backup's.
struct Sites {
    home: World,
    away: World,
}

fn open_over(world: &World, bucket: Arc<dyn Bucket>) -> Lake {
    Lake::new(bucket, world.env(), Options { checkpoint_every: 8, ..Options::default() })
}

fn open(world: &World) -> Lake {
    open_over(world, world.bucket())
}

impl Sites {
    fn new(profile: Profile, seed: u64) -> Self {
        Self { home: World::new(profile, 2 * seed), away: World::new(profile, 2 * seed + 1) }
    }

    fn copier(&self) -> Backup {
        open(&self.home).backup_to(&open(&self.away), BackupOptions::default()).unwrap()
    }

    async fn back_up(&self) -> Result<BackupReport> {
        self.copier().run(&|_, _| ()).await
    }
}

fn on_seeds(test: impl AsyncFn(Sites) + Sync) {
    on_each_seed(0..4, |seed| simulate(test(Sites::new(Profile::S3, seed))));
}

async fn keys(memory: &Memory, prefix: &str) -> Vec<String> {
    let mut keys = Vec::<String>::new();
    loop {
        let page = memory.list(prefix, keys.last().map(String::as_str)).await.unwrap();
        if page.is_empty() {
            return keys;
        }
        keys.extend(page.into_iter().map(|it| it.key));
    }
}

async fn create(lake: &Lake, name: &str, retention: Duration, carries: bool) -> Table {
    let (key, grace) = (vec!["id".to_owned()], retention.max(20 * SECOND));
    let properties = [("carry-files".to_owned(), carries.to_string())].into();
    let options = TableOptions { key, retention, grace, properties, ..TableOptions::default() };
    lake.create_table(name, &schema(), &options).await.unwrap()
}

async fn fill(table: &Table, ids: std::ops::Range<i64>) {
    for id in ids {
        table.append(rows(&[(id, id)])).await.unwrap();
    }
}

async fn count(world: &World, name: &str) -> usize {
    latest(&open(world).table(name).await.unwrap()).await.len()
}

const DAY: Duration = Duration::from_hours(24);

#[test]
fn a_later_backup_copies_only_what_is_new_and_an_open_handle_sees_it() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", DAY, false).await;
        fill(&table, 0..100).await;
        table.lake().close().await;
        assert!(sites.back_up().await.unwrap().objects > 200);
        let second = sites.back_up().await.unwrap();
        assert_eq!(second.objects, 0);
        let copy = open(&sites.away).table("t").await.unwrap();
        assert_eq!(copy.view(Target::AsOf(second.time)).await.unwrap().version(), 100);

        fill(&open(&sites.home).table("t").await.unwrap(), 100..101).await;
        sleep(60 * SECOND).await;
        sites.home.take_counts();
        assert!((2..8).contains(&sites.back_up().await.unwrap().objects));
        // It writes one record to each of the two logs, with the probes and receipts of any writer.
        let counts = sites.home.take_counts();
        assert!(counts.gets < 150 && counts.puts + counts.creates <= 10, "{counts:?}");
        assert_eq!(counts.lists, 0);
        assert_eq!(latest(&copy).await.len(), 101);
        assert_eq!(keys(&sites.away.memory, "backup/staged/").await, [""; 0]);
    });
}

#[test]
fn it_keeps_to_its_rate_and_finishes_though_no_copier_lives_long() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", DAY, false).await;
        fill(&table, 0..1000).await;
        table.lake().close().await;
        let options = BackupOptions { requests_per_second: 100, ..BackupOptions::default() };
        for life in 0.. {
            assert!(life < 10);
            let _ = [&sites.home, &sites.away].map(World::take_counts);
            let mut copier = open(&sites.home).backup_to(&open(&sites.away), options).unwrap();
            if let Ok(report) = timeout(20 * SECOND, copier.run(&|_, _| ())).await {
                assert!(life > 2 && report.is_ok(), "{report:?} in life {life}");
                break;
            }
            let counts = [&sites.home, &sites.away].map(World::take_counts);
            let requests: u64 = counts.iter().map(|it| it.gets + it.puts + it.creates).sum();
            assert!(requests < 20 * 115, "{requests}");
            if life == 0 {
                let early = open(&sites.away).tables().await.map(drop).unwrap_err();
                assert!(early.to_string().contains("unfinished"), "{early}");
            }
        }
        assert_eq!(count(&sites.away, "t").await, 1000);
    });
}

#[test]
fn it_leaves_alone_a_lake_another_lakes_backup_and_one_that_has_been_written_to() {
    on_seeds(async |sites| {
        let other = World::new(Profile::S3, 99);
        for world in [&sites.home, &other] {
            fill(&create(&open(world), "t", DAY, true).await, 0..3).await;
        }
        let refused = async |from: &World, to: &World, why: &str| {
            sleep(60 * SECOND).await;
            let before = keys(&to.memory, "tables/").await;
            let mut copier = open(from).backup_to(&open(to), BackupOptions::default()).unwrap();
            let error = copier.run(&|_, _| ()).await.unwrap_err();
            assert!(matches!(&error, Error::AlreadyExists(it) if it.contains(why)), "{error}");
            assert_eq!(keys(&to.memory, "tables/").await, before);
        };
        refused(&sites.home, &other, "is no backup").await;
        sites.back_up().await.unwrap();
        refused(&other, &sites.away, "of another lake").await;
        for (world, id) in [(&sites.home, 3), (&sites.away, 4)] {
            fill(&open(world).table("t").await.unwrap(), id..id + 1).await;
        }
        refused(&sites.home, &sites.away, "has been written to").await;
    });
}

#[test]
fn a_file_that_the_lake_has_lost_fails_the_backup_and_leaves_the_last_one() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", DAY, false).await;
        fill(&table, 0..3).await;
        sites.back_up().await.unwrap();
        fill(&table, 3..6).await;
        let files = keys(&sites.home.memory, &format!("tables/{}/data/", table.id())).await;
        sites.home.memory.delete(&files).await.unwrap();
        assert!(matches!(sites.back_up().await, Err(Error::Corrupt { .. })));
        assert_eq!(count(&sites.away, "t").await, 3);
        open(&sites.away).verify(|_, _| ()).await.unwrap();
    });
}

#[test]
fn what_the_lake_has_deleted_leaves_its_backup_whether_that_saw_it_go_or_not() {
    on_each_seed(0..8, |seed| {
        simulate(async {
            let (sites, follows, carries) =
                (Sites::new(Profile::S3, seed), seed % 2 == 0, seed % 4 < 2);
            let lake = open(&sites.home);
            let table = create(&lake, "t", SECOND, carries).await;
            fill(&table, 0..20).await;
            fill(&create(&lake, "dropped", SECOND, carries).await, 0..3).await;
            lake.snapshot(None, None).await.unwrap().pin("p", DAY).await.unwrap();
            sites.back_up().await.unwrap();

            table.overwrite(rows(&[(0, 1)]), None).await.unwrap();
            lake.drop_table("dropped").await.unwrap();
            for round in 0..6 {
                sleep(30 * SECOND).await;
                if round == 3 {
                    sites.back_up().await.unwrap();
                    open(&sites.away).verify(|_, _| ()).await.unwrap();
                    lake.unpin("p").await.unwrap();
                }
                let (vacuum, mut copier) =
                    (lake.vacuum(VacuumOptions::default(), |_, _| ()), sites.copier());
                tokio::select! {
                    report = vacuum => drop(report.unwrap()),
                    error = copier.follow::<Error>(&|_, _| (), |_| Ok(())), if follows => panic!("{error}"),
                }
            }
            sites.back_up().await.unwrap();
            let kept = keys(&sites.home.memory, "tables/").await;
            let mut left = keys(&sites.away.memory, "tables/").await;
            left.retain(|key| !kept.contains(key) && !key.contains("/floor/"));
            assert_eq!(left, [""; 0]);
            assert_eq!(keys(&sites.away.memory, "backup/staged/").await, [""; 0]);
            assert_eq!(count(&sites.away, "t").await, 1);
        })
    });
}

#[test]
fn a_write_that_races_a_round_is_kept_and_ends_the_backup() {
    on_each_seed(0..48, |seed| {
        simulate(async {
            let sites = Sites::new(Profile::S3, seed);
            let table = create(&open(&sites.home), "t", DAY, true).await;
            let mut copier = sites.copier();
            copier.run(&|_, _| ()).await.unwrap();
            let copy = open(&sites.away).table("t").await.unwrap();
            fill(&table, 0..20).await;
            let write = async {
                sleep(Duration::from_millis(40 * seed)).await;
                copy.append(rows(&[(-1, -1)])).await.unwrap().version
            };
            let (round, version) = tokio::join!(copier.run(&|_, _| ()), write);
            assert_eq!(version, if round.is_ok() { 21 } else { 1 }, "{round:?}");
            assert_eq!(count(&sites.away, "t").await as u64, version);
            open(&sites.away).verify(|_, _| ()).await.unwrap();
            assert!(matches!(sites.back_up().await, Err(Error::AlreadyExists(_))));
        })
    });
}

#[test]
fn a_saved_round_is_whole_though_only_some_of_its_segments_are_in_place() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", DAY, true).await;
        sites.back_up().await.unwrap();
        fill(&table, 0..40).await;
        let bucket = sites.away.bucket();
        bucket.script(|verb, key| {
            (verb == Verb::Create && key.contains("/log/7/")).then_some(Fault::Rejected)
        });
        let place = open_over(&sites.away, bucket);
        let mut copier = table.lake().backup_to(&place, BackupOptions::default()).unwrap();
        assert!(matches!(copier.run(&|_, _| ()).await, Err(Error::Denied(_))));
        assert_eq!(count(&sites.away, "t").await, 40);
        fill(&open(&sites.away).table("t").await.unwrap(), 40..41).await;
        assert_eq!(count(&sites.away, "t").await, 41);
        assert_eq!(keys(&sites.away.memory, "backup/staged/").await, [""; 0]);
    });
}
