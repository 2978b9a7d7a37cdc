//! Backups and repairs beside writers, cleanup, drops and a subscriber, with paused copiers. Then each
//! kind of object is lost or damaged in turn, in the lake and in its backup.
//!
//! `LOSS_SEEDS` sets the number of seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use bytes::Bytes;
use ledgerline::{Repaired, SubscribeOptions};
use ledgerline_format::layout;

use super::damage::{content, damage, kind_of};
use super::*;

/// Transactions write the first two. A named writer writes `in`, and a subscriber copies that to `out`.
const NAMES: [&str; 4] = ["a", "b", "in", "out"];

type Image = BTreeMap<String, Bytes>;

async fn image(world: &World) -> Image {
    let mut image = Image::new();
    for key in keys(&world.memory, "").await {
        if !key.starts_with("lake/probes") {
            image.insert(key.clone(), content(&world.memory, &key).await);
        }
    }
    image
}

async fn reset(world: &World, image: &Image) {
    world.memory.delete(&keys(&world.memory, "").await).await.unwrap();
    for (key, bytes) in image {
        world.memory.put(key, bytes.clone()).await.unwrap();
    }
}

async fn write_batch(lake: &Lake, n: i64) {
    let token = Token { name: "w".to_owned(), epoch: 0, sequence: n as u64 };
    lake.table("in").await.unwrap().once(token).append(rows(&[(n, n)])).await.unwrap();
}

async fn copy_news(lake: &Lake) {
    let (after, name, source) = (Some(0), Some("copy".to_owned()), lake.table("in").await.unwrap());
    let options = SubscribeOptions { after, name, old_rows: false };
    let mut subscription = source.subscribe(options).await.unwrap();
    let at = async |version| {
        pairs(&source.view(Target::Version(version)).await.unwrap().scan(None, None).unwrap()).await
    };
    let last = source.view(Target::Latest).await.unwrap().version();
    while subscription.version() < last {
        let old = at(subscription.version()).await;
        let batch = subscription.next().await.unwrap();
        let mut new = at(subscription.version()).await;
        new.retain(|row| !old.contains(row));
        let transaction = lake.transaction(Isolation::default());
        transaction.table("out").await.unwrap().append(rows(&new)).await.unwrap();
        batch.done_with(&transaction).unwrap();
        transaction.commit().await.unwrap();
    }
}

async fn work(world: &World, turns: std::ops::Range<i64>) {
    let [bank, stream, admin] = [(); 3].map(|()| open(world));
    for n in turns {
        let transact = async {
            let transaction = bank.transaction(Isolation::default());
            for name in ["a", "b"] {
                transaction.table(name).await.unwrap().append(rows(&[(n, n)])).await.unwrap();
            }
            transaction.commit().await.unwrap();
        };
        let flow = async {
            write_batch(&stream, n).await;
            copy_news(&stream).await;
        };
        let administer = async {
            admin.table("brief").await.unwrap().overwrite(rows(&[(n, n)]), None).await.unwrap();
            match n % 4 {
                0 => fill(&create(&admin, "passing", SECOND, true).await, 0..2).await,
                1 => drop(admin.snapshot(None, None).await.unwrap().pin("p", DAY).await.unwrap()),
                2 => admin.drop_table("passing").await.unwrap(),
                _ => {
                    admin.unpin("p").await.unwrap();
                    sleep(30 * SECOND).await;
                    admin.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
                }
            }
        };
        tokio::join!(Box::pin(transact), Box::pin(flow), Box::pin(administer));
    }
    for lake in [bank, stream, admin] {
        lake.close().await;
    }
}

/// Leaves a lake that is a little ahead of its backup.
async fn live(sites: &Sites) {
    let (lake, dice) = (open(&sites.home), sites.home.env());
    for name in NAMES {
        let carries = name != "a" && dice.random().is_multiple_of(2);
        let properties = [("carry-files".to_owned(), carries.to_string())].into();
        let options = TableOptions { properties, ..TableOptions::default() };
        lake.create_table(name, &schema(), &options).await.unwrap();
    }
    create(&lake, "brief", SECOND, true).await;
    let operate = async {
        for _ in 0..3 {
            let mut copier = sites.copier();
            let mut paused = pin!(copier.run(&|_, _| ()));
            let ended = timeout(Duration::from_millis(dice.random() % 5000), &mut paused).await;
            assert_eq!(open(&sites.home).repair(false).await, Ok(Repaired::default()));
            sites.back_up().await.unwrap();
            if ended.is_err() {
                let _ = paused.await;
            }
            assert_whole(&contents(&sites.away).await, "beside writers");
        }
    };
    tokio::join!(Box::pin(work(&sites.home, 0..9)), Box::pin(operate));
    sites.back_up().await.unwrap();
    Box::pin(work(&sites.home, 9..11)).await;
    sleep(60 * SECOND).await;
}

async fn contents(world: &World) -> [Vec<(i64, i64)>; 4] {
    let (snapshot, mut all) =
        (open(world).snapshot(None, None).await.unwrap(), NAMES.map(|_| vec![]));
    for (name, rows) in NAMES.iter().zip(&mut all) {
        *rows = pairs(&snapshot.table(name).unwrap().scan(None, None).unwrap()).await;
    }
    all
}

fn assert_whole([a, b, source, output]: &[Vec<(i64, i64)>; 4], case: &str) {
    assert_eq!(a, b, "{case}: a transaction is torn");
    assert!(source.starts_with(output), "{case}: {output:?} is no copy of {source:?}");
}

/// A few objects of each kind, and some of each log's last segments.
fn victims(world: &World, image: &Image) -> BTreeSet<String> {
    let (mut all, dice) = (Vec::from_iter(image.keys().cloned()), world.env());
    all.sort_by_cached_key(|key| (kind_of(key), dice.random()));
    let kinds = all.chunk_by(|a, b| kind_of(a) == kind_of(b));
    let mut victims = BTreeSet::from_iter(kinds.flat_map(|it| it.iter().take(2)).cloned());
    let segments = BTreeSet::from_iter(all.iter().filter_map(|key| layout::segment_at(key)));
    for (log, end) in BTreeMap::from_iter(segments) {
        let places = [end, end.saturating_sub(1 + dice.random() % 5)];
        victims.extend(places.map(|at| layout::segment(log, at)));
    }
    victims.retain(|key| image.contains_key(key) && !key.starts_with("lake/marker"));
    victims
}

async fn harm(world: &World, key: &str, is_lost: bool) {
    match is_lost {
        true => world.memory.delete(&[key.to_owned()]).await.unwrap(),
        false => damage(&world.memory, key).await,
    }
}

/// Gives up whatever it is asked to. Says how it ended.
async fn repair(world: &World, key: &str) -> &'static str {
    let (before, mut given_up) = (image(world).await, Vec::<String>::new());
    loop {
        let refusal = match open(world).repair_giving_up(false, given_up.clone()).await {
            Ok(it) if it.unrepaired.is_empty() && given_up.is_empty() => return "whole",
            Ok(it) if !it.repaired.is_empty() && !given_up.is_empty() => return "given up",
            Ok(it) => it.unrepaired.concat(),
            Err(error @ Error::Corrupt { .. }) => error.to_string(),
            Err(error) => panic!("{key}: {error}"),
        };
        assert!(image(world).await == before, "{key}: it changed the lake, and said {refusal}");
        let ids = refusal.split("--give-up ").skip(1).filter_map(|it| it.split('`').next());
        let count = given_up.len();
        given_up.extend(ids.map(str::to_owned));
        if given_up.len() == count {
            return "refused";
        }
    }
}

fn on_loss_seeds<T: Send + Ord>(
    test: impl AsyncFn(Sites, bool) -> BTreeSet<T> + Sync,
) -> BTreeSet<T> {
    let seeds = std::env::var("LOSS_SEEDS").map_or(30, |seeds| seeds.parse().unwrap());
    let run = |seed| simulate(Box::pin(test(Sites::new(Profile::S3, seed), seed % 3 < 2)));
    on_each_seed(0..seeds, run).into_iter().flat_map(|(_, found)| found).collect()
}

#[test]
fn whatever_the_lake_loses_a_repair_is_whole_or_refuses_and_the_backup_loses_nothing() {
    let outcomes = on_loss_seeds(async |sites, is_lost| {
        Box::pin(live(&sites)).await;
        let (home, away) = (image(&sites.home).await, image(&sites.away).await);
        let (saved, mut outcomes) = (contents(&sites.away).await, BTreeSet::new());
        for key in victims(&sites.home, &home) {
            sleep(60 * SECOND).await;
            reset(&sites.home, &home).await;
            reset(&sites.away, &away).await;
            harm(&sites.home, &key, is_lost).await;
            let outcome = Box::pin(repair(&sites.home, &key)).await;
            outcomes.insert(outcome);
            let verified = open(&sites.home).verify(|_, _| ()).await;
            // A repair reads no data file, and mends only logs.
            let is_log = layout::is_segment(&key) && is_lost;
            assert!(verified.is_ok() || outcome == "refused" || !is_log, "{key}: {verified:?}");
            if outcome == "whole" && verified.is_ok() {
                let lake = open(&sites.home);
                for n in 0..12 {
                    write_batch(&lake, n).await;
                }
                Box::pin(copy_news(&lake)).await;
                lake.close().await;
                let all = contents(&sites.home).await;
                assert_whole(&all, &key);
                assert_eq!(all[3], Vec::from_iter((0..12).map(|n| (n, n))), "{key}");
            }
            let is_copied = sites.back_up().await.is_ok();
            assert_eq!(open(&sites.away).verify(|_, _| ()).await.err(), None, "{key}");
            let copied = contents(&sites.away).await;
            assert!(copied.iter().zip(&saved).all(|(new, old)| new.starts_with(old)), "{key}");
            if is_copied && verified.is_ok() {
                assert_eq!(copied, contents(&sites.home).await, "{key}");
            }
        }
        outcomes
    });
    assert_eq!(outcomes, ["given up", "refused", "whole"].into());
}

#[test]
fn whatever_the_backup_loses_the_next_run_mends_it_or_fails() {
    let mended = on_loss_seeds(async |sites, is_lost| {
        Box::pin(live(&sites)).await;
        let (away, mut mended) = (image(&sites.away).await, BTreeSet::new());
        for key in victims(&sites.away, &away) {
            reset(&sites.away, &away).await;
            harm(&sites.away, &key, is_lost).await;
            let is_in_lake = sites.home.memory.get(&key, None).await.unwrap().is_some();
            match sites.back_up().await {
                Err(error) => assert!(!is_in_lake || key.contains("/floor/"), "{key}: {error}"),
                Ok(_) => {
                    assert_eq!(open(&sites.away).verify(|_, _| ()).await.err(), None, "{key}");
                    assert_eq!(contents(&sites.away).await, contents(&sites.home).await, "{key}");
                    mended.insert(kind_of(&key));
                }
            }
        }
        mended
    });
    for kind in ["checkpoints", "data", "end", "lake/log", "log"] {
        assert!(mended.contains(kind), "{kind} was not tried: {mended:?}");
    }
}

#[test]
fn a_follower_mends_its_backup_and_ends_if_it_cannot() {
    on_seeds(async |sites| {
        let table = create(&open(&sites.home), "t", DAY, false).await;
        fill(&table, 0..3).await;
        let files = keys(&sites.home.memory, &format!("tables/{}/data/", table.id())).await;
        let mut copier = sites.copier();
        let mut follower = pin!(copier.follow::<Error>(&|_, _| (), |_| Ok(())));
        timeout(10 * SECOND, &mut follower).await.unwrap_err();
        sites.away.memory.delete(&files).await.unwrap();
        timeout(100 * SECOND, &mut follower).await.unwrap_err();
        assert_eq!(count(&sites.away, "t").await, 3);
        for world in [&sites.home, &sites.away] {
            world.memory.delete(&files).await.unwrap();
        }
        assert!(matches!(timeout(1000 * SECOND, follower).await, Ok(Error::Corrupt { .. })));
    });
}

#[test]
fn a_follower_ends_if_a_log_that_it_began_is_lost_whole() {
    for folder in ["tables/", "lake/"] {
        on_seeds(async |sites| {
            fill(&create(&open(&sites.home), "t", DAY, false).await, 0..3).await;
            let mut copier = sites.copier();
            let mut follower = pin!(copier.follow::<Error>(&|_, _| (), |_| Ok(())));
            timeout(20 * SECOND, &mut follower).await.unwrap_err();
            sites.away.memory.delete(&keys(&sites.away.memory, folder).await).await.unwrap();
            assert!(matches!(timeout(300 * SECOND, follower).await, Ok(Error::Corrupt { .. })));
            sites.back_up().await.unwrap();
            assert_eq!(count(&sites.away, "t").await, 3);
        });
    }
}
