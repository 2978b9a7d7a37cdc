//! Copiers that are killed at random, beside transactions, compaction and cleanup.
//!
//! After each kill the backup's bucket is cloned as it stands. That clone is read, verified, written
//! to, cleaned and verified again. `BACKUP_SEEDS` sets the number of seeds.

use std::collections::BTreeMap;
use std::future::pending;

use ledgerline::{Snapshot, Via};
use ledgerline_bucket::testing::Listing;
use ledgerline_kit::{Process, edit};
use ledgerline_maintain::Maintainer;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::*;

const KILLS: usize = 14;

/// What the lake's writers have been told.
#[derive(Clone, Default)]
struct Told {
    versions: Arc<Mutex<BTreeMap<String, u64>>>,
    /// Writers rest until then, so that a long time is cheap.
    resting: Arc<Mutex<Option<Instant>>>,
}

impl Told {
    fn note(&self, table: &str, commit: Commit) {
        let mut versions = self.versions.lock();
        let version = versions.entry(table.to_owned()).or_default();
        *version = commit.version.max(*version);
    }

    async fn pause(&self, lake: &Lake, millis: u64) {
        lake.logs().objects().pause(Duration::from_millis(millis)).await;
        let until = self.resting.lock().unwrap_or_else(Instant::now);
        tokio::time::sleep_until(until).await;
    }
}

/// Adds each row to two tables, or to neither.
async fn transact(lake: Lake, told: Told, names: [&str; 2], mark: i64) {
    for n in 0.. {
        let write = async {
            let transaction = lake.transaction(Isolation::default());
            for name in names {
                transaction.table(name).await?.append(rows(&[(3 * n + mark, mark)])).await?;
            }
            transaction.commit().await
        };
        // Some are abandoned half-way.
        let life = if n % 5 == 4 { lake.logs().objects().env().random() % 400 } else { 60_000 };
        if let Ok(Ok(commits)) = timeout(Duration::from_millis(life), write).await {
            commits.into_iter().for_each(|(name, commit)| told.note(&name, commit));
        }
        told.pause(&lake, 500).await;
    }
}

/// A named writer, whose every batch goes to `first` and then to `second`.
async fn chain(lake: Lake, told: Told) {
    for n in 1.. {
        for name in ["first", "second"] {
            let token = Token { name: "chain".to_owned(), epoch: 0, sequence: n as u64 };
            let table = lake.table(name).await.unwrap().once(token);
            told.note(name, table.upsert(rows(&[(n % 7, n)])).await.unwrap());
        }
        told.pause(&lake, 300).await;
    }
}

/// Pins, restores, and has tables come and go.
async fn administer(lake: Lake, told: Told) {
    for n in 0.. {
        let (name, last) = (format!("t{n}"), format!("t{}", n - 2));
        let table = create(&lake, &name, 5 * SECOND, n % 2 == 0).await;
        fill(&table, 0..2).await;
        table.overwrite(rows(&[(9, 9)]), None).await.unwrap();
        let _ = table.restore(2).await;
        if let Ok(snapshot) = lake.snapshot(None, None).await {
            let _ = snapshot.pin(&name, DAY).await;
        }
        let _ = (lake.drop_table(&last).await, lake.unpin(&last).await);
        told.pause(&lake, 12_000).await;
    }
}

async fn read(snapshot: &Snapshot, name: &str) -> Vec<(i64, i64)> {
    pairs(&snapshot.table(name).unwrap().scan(None, None).unwrap()).await
}

async fn assert_whole(snapshot: &Snapshot) {
    let (a, b, c) =
        (read(snapshot, "a").await, read(snapshot, "b").await, read(snapshot, "c").await);
    let marked =
        |rows: &[(i64, i64)], mark| Vec::from_iter(rows.iter().copied().filter(|it| it.1 == mark));
    for (mark, one, other) in [(0, &a, &b), (1, &b, &c), (2, &c, &a)] {
        assert_eq!(marked(one, mark), marked(other, mark), "a transaction is torn");
    }
}

/// Gives the versions that the backup has, unless its first copy is unfinished.
async fn check(sites: &Sites, has_true_clocks: bool) -> Option<BTreeMap<String, u64>> {
    let clone = Arc::new(Memory::new(sites.away.env()));
    let cloning = async {
        for prefix in ["backup/", "lake/", "tables/"] {
            for key in keys(&sites.away.memory, prefix).await {
                let object = sites.away.memory.get(&key, None).await.unwrap().unwrap();
                clone.put(&key, object.bytes).await.unwrap();
            }
        }
    };
    futures::FutureExt::now_or_never(tokio::task::unconstrained(cloning)).unwrap();
    clone.get("backup/rounds/1", None).await.unwrap()?;

    let reader = Faulty::new(clone.clone(), sites.away.env(), Faults::default());
    reader.script(|verb, _| (!matches!(verb, Verb::Get | Verb::List)).then_some(Fault::Rejected));
    let copy = open_over(&sites.away, reader.clone());
    let snapshot = copy.snapshot(None, None).await.unwrap();
    assert_whole(&snapshot).await;
    open_over(&sites.away, reader).verify(|_, _| ()).await.unwrap();
    let mut batches = Vec::new();
    for name in ["first", "second"] {
        let last = read(&snapshot, name).await.iter().map(|(_, n)| *n as u64).max();
        assert_eq!(copy.table(name).await.unwrap().writer("chain").await.unwrap().sequence, last);
        batches.push(last.unwrap_or(0));
    }
    let is_ordered = (batches[1]..=batches[1] + 1).contains(&batches[0]);
    assert!(is_ordered || !has_true_clocks, "a write lacks an earlier one: {batches:?}");

    let lake = open_over(&sites.away, clone.clone());
    let transaction = lake.transaction(Isolation::default());
    for name in ["a", "b", "c"] {
        transaction.table(name).await.unwrap().append(rows(&[(-1, -1)])).await.unwrap();
    }
    transaction.commit().await.unwrap();
    Maintainer::new(&lake).once(|_, _| ()).await.unwrap();
    lake.close().await;
    let lake = open_over(&sites.away, clone);
    assert_whole(&lake.snapshot(None, None).await.unwrap()).await;
    lake.verify(|_, _| ()).await.unwrap();
    Some(snapshot.versions())
}

async fn run(seed: u64) {
    let mut sites = Sites::new(Profile::S3, seed);
    let (dice, told, mut actors) = (sites.home.env(), Told::default(), JoinSet::new());
    let roll = |sides: u64| dice.random() % sides;
    let has_true_clocks = roll(2) == 0;
    let writer = || {
        let (env, lead) = (sites.home.env(), if has_true_clocks { 0 } else { roll(1500) });
        let env = Env::seeded(dice.random(), move || env.now() + Duration::from_millis(lead));
        Lake::new(sites.home.bucket(), env, Options { checkpoint_every: 8, ..Options::default() })
    };
    for name in ["a", "b", "c", "first", "second"] {
        let retention = [15 * SECOND, 40 * SECOND, DAY][roll(3) as usize];
        create(&open(&sites.home), name, retention, roll(3) > 0).await;
    }
    for (mark, names) in (0..).zip([["a", "b"], ["b", "c"], ["c", "a"]]) {
        actors.spawn(transact(writer(), told.clone(), names, mark));
    }
    actors.spawn(chain(writer(), told.clone()));
    actors.spawn(administer(writer(), told.clone()));
    let maintainer = Maintainer::new(&open(&sites.home));
    actors.spawn(async move { drop(maintainer.run(pending()).await) });

    let (late_by, listing) = (30 * SECOND, Listing::Lagging(5 * SECOND));
    sites.away.faults = Faults {
        errors: 0.01,
        lost_replies: 0.01,
        late_writes: 0.02,
        late_by,
        listing,
        ..sites.away.faults
    };
    let mut promised = BTreeMap::new();
    for kill in 0..KILLS {
        let life = async |millis| {
            let (mut copier, mut saved) = (sites.copier(), None);
            let rounds = async {
                loop {
                    let before = told.versions.lock().clone();
                    copier.run(&|_, _| ()).await.unwrap();
                    saved = Some(before);
                    if kill + 1 == KILLS {
                        break;
                    }
                }
            };
            let _ = timeout(Duration::from_millis(millis), rounds).await;
            saved
        };
        let first = if kill + 1 == KILLS { 120_000 } else { roll(9000) };
        let (first, rival) = tokio::join!(life(first), life(roll(3) / 2 * roll(9000)));
        assert!(first.is_some() || kill + 1 < KILLS, "no copier could finish");
        let found = check(&sites, has_true_clocks).await.unwrap_or_default();
        for (name, version) in [first, rival, Some(promised)].iter().flatten().flatten() {
            assert!(name.starts_with('t') || found.get(name) >= Some(version), "{name} is behind");
        }
        promised = found;
        match roll(14) {
            // Long enough for the lake log to be trimmed too.
            0 => {
                sleep(10 * SECOND).await;
                *told.resting.lock() = Some(Instant::now() + 800 * SECOND);
                sleep(795 * SECOND).await;
            }
            1 | 2 => sleep(30 * SECOND).await,
            _ => {}
        }
        assert!(actors.try_join_next().is_none(), "a writer failed");
    }
}

#[test]
fn a_backup_is_whole_whenever_its_copiers_are_killed() {
    let seeds = std::env::var("BACKUP_SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    let passes = |seed| std::panic::catch_unwind(|| simulate(Box::pin(run(seed)))).is_ok();
    let failed = on_each_seed(0..seeds, passes).into_iter().filter(|(_, passed)| !passed);
    assert_eq!(Vec::from_iter(failed.map(|(seed, _)| seed)), [0; 0]);
}

/// Saves round after round beside a stream to each of two tables, and one of transactions on both.
async fn assert_no_round_tears(sites: &Sites, process: impl Fn(u64) -> Process, pause: Duration) {
    let tables = [process(0).create("a").await, process(1).create("b").await];
    let mut actors = JoinSet::new();
    for (which, tables) in (0..).zip([&tables[..1], &tables[1..], &tables, &tables, &tables]) {
        let (writer, tables) = (process(which.min(2)).writer, tables.to_vec());
        actors.spawn(async move {
            loop {
                let edits = tables.iter().map(|table| edit(*table, Change::default()));
                writer.commit(edits.collect()).await.unwrap();
                writer.objects().pause(pause).await;
            }
        });
    }
    let options = BackupOptions { requests_per_second: 1000, ..BackupOptions::default() };
    let mut copier = open(&sites.home).backup_to(&open(&sites.away), options).unwrap();
    for _ in 0..15 {
        copier.run(&|_, _| ()).await.unwrap();
        let copy = open_over(&sites.away, sites.away.memory.clone());
        let (logs, mut verdicts) = (copy.logs(), Vec::new());
        for table in tables {
            verdicts.push(logs.settled(&logs.log(table)).await.unwrap().state.table.mark.lake);
        }
        assert_eq!(verdicts[0], verdicts[1]);
        assert!(verdicts[0] <= logs.lake().refresh().await.unwrap().state.position);
        assert!(logs.objects().is_backup(), "a reader had to write");
    }
    assert!(actors.try_join_next().is_none(), "a writer failed");
}

#[test]
fn no_clock_can_make_a_round_tear_a_transaction() {
    on_each_seed(0..6, |seed| {
        simulate(async {
            let sites = Sites::new(Profile::S3, seed);
            let lead = |which| u32::from(seed % 3 == which) * 3 * SECOND / 2;
            let process = |which| sites.home.process_ahead(Via::Direct, lead(which));
            assert_no_round_tears(&sites, process, SECOND / 2).await;
        })
    });
}

#[test]
fn no_round_leaves_a_committed_part_open() {
    on_seeds(async |mut sites| {
        sites.home.options.opens_among = 1;
        let _relay = sites.home.start_relay("r").await;
        assert_no_round_tears(&sites, |_| sites.home.process(Via::Relay), SECOND / 50).await;
    });
}

#[test]
fn no_round_leaves_a_committed_part_afloat() {
    on_seeds(async |mut sites| {
        sites.home.options.floats_among = 1;
        let _relay = sites.home.start_relay("r").await;
        assert_no_round_tears(&sites, |_| sites.home.process(Via::Relay), SECOND / 50).await;
    });
}
