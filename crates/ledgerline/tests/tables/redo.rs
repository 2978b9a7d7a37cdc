//! Writes that have read, beside streams that never stop: statements, transactions that yield, and
//! upserts that keep old values.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, join_all};
use ledgerline::{Error, NotRedone, OnConflict, Reason, Version, Via};
use ledgerline_commit::{Rebase, Saved};
use ledgerline_format::{LOCK_LEASE, Locking};
use ledgerline_kit::{on_each_seed, simulate};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::*;

type Rows = Vec<(i64, i64)>;

const KEYS: i64 = 400;

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A table `t` on a store as slow as S3.
struct Scene {
    kit: ledgerline_kit::World,
    via: Via,
    /// What each version was meant to do.
    writes: RefCell<BTreeMap<Version, Write>>,
    is_over: Cell<bool>,
}

#[derive(Clone, Debug)]
enum Write {
    Append(Rows),
    Upsert(Rows),
    DeleteKeys(Rows),
    /// Adds 1 to each `kg` that meets the condition.
    Add(When),
    Delete(When),
}

#[derive(Clone, Copy, Debug)]
enum When {
    Always,
    Divisible(i64),
    Keys(i64, i64),
}

impl When {
    fn sql(self) -> Expression {
        sql(match self {
            Self::Always => "true".to_owned(),
            Self::Divisible(by) => format!("kg % {by} = 0"),
            Self::Keys(a, b) => format!("id IN ({a}, {b})"),
        })
    }

    fn holds(self, (id, kg): (i64, i64)) -> bool {
        match self {
            Self::Always => true,
            Self::Divisible(by) => kg % by == 0,
            Self::Keys(a, b) => id == a || id == b,
        }
    }
}

impl Write {
    async fn make(&self, table: &Table) -> Result<Commit> {
        match self {
            Self::Append(new) => table.append(rows(new)).await,
            Self::Upsert(new) => table.upsert(rows(new)).await,
            Self::DeleteKeys(keys) => table.delete_keys(rows(keys)).await,
            Self::Add(when) => table.update(set("kg", "kg + 1"), Some(when.sql())).await,
            Self::Delete(when) => table.delete(when.sql()).await,
        }
    }

    /// Gives how many rows it takes away, and how many it writes.
    fn replay(&self, all: &mut Rows) -> (usize, usize) {
        let goes = |row: &mut (i64, i64)| match self {
            Self::Append(_) => false,
            Self::Upsert(keys) | Self::DeleteKeys(keys) => keys.iter().any(|it| it.0 == row.0),
            Self::Add(when) | Self::Delete(when) => when.holds(*row),
        };
        let gone = Vec::from_iter(all.extract_if(.., goes));
        let new = match self {
            Self::Append(new) | Self::Upsert(new) => new.clone(),
            Self::Add(_) => gone.iter().map(|(id, kg)| (*id, kg + 1)).collect(),
            Self::DeleteKeys(_) | Self::Delete(_) => Vec::new(),
        };
        all.extend(&new);
        all.sort_unstable();
        (gone.len(), new.len())
    }
}

impl Scene {
    async fn new(seed: u64, via: Via, options: TableOptions) -> Self {
        let kit = ledgerline_kit::World::new(Profile::S3, seed);
        if via == Via::Relay {
            kit.start_relay("relay").await;
        }
        let scene = Self { kit, via, writes: RefCell::default(), is_over: Cell::new(false) };
        let table = scene.lake().create_table("t", &schema(), &options).await.unwrap();
        scene.write(&table, Write::Append((0..KEYS).map(|id| (id, id)).collect())).await;
        scene
    }

    fn lake(&self) -> Lake {
        let network = Some(self.kit.wires.clone() as _);
        Lake::new(
            self.kit.bucket(),
            self.kit.env(),
            Options { via: self.via, network, ..Options::default() },
        )
    }

    async fn table(&self) -> Table {
        self.lake().table("t").await.unwrap()
    }

    async fn write(&self, table: &Table, write: Write) -> Commit {
        let commit = write.make(table).await.unwrap_or_else(|error| panic!("{write:?}: {error}"));
        self.writes.borrow_mut().insert(commit.version, write);
        commit
    }

    /// Writes until it is over, mostly to a few keys. Gives the longest that a write took.
    async fn stream(&self, seed: u64, appends: bool) -> Duration {
        let (table, mut dice) = (self.table().await, SmallRng::seed_from_u64(seed));
        let is_keyed = !table.definition().await.unwrap().key.is_empty();
        self.write(&table, Write::Append(Vec::new())).await;
        let mut longest = Duration::ZERO;
        while !self.is_over.get() {
            let mut row = |keys| (dice.random_range(keys), dice.random_range(0..1000));
            let new = vec![row(0..3), row(3..20), row(20..KEYS + 20)];
            let write = match dice.random_range(0..8) {
                kind if appends && (kind == 0 || !is_keyed) => Write::Append(new),
                1 => Write::DeleteKeys(new),
                _ => Write::Upsert(new),
            };
            let began = Instant::now();
            self.write(&table, write).await;
            longest = longest.max(began.elapsed());
        }
        longest
    }

    /// Does some work beside three streams. Gives the longest that one of their writes took.
    async fn beside_streams(&self, appends: bool, work: impl Future<Output = ()>) -> Duration {
        let work = async {
            sleep(millis(2000)).await;
            work.await;
            self.is_over.set(true);
        };
        let streams = join_all((0..3).map(|seed| self.stream(seed, appends)));
        futures::join!(streams, work).0.into_iter().max().unwrap()
    }

    /// Holds the table against its writes, replayed in the order of their versions.
    async fn check(&self, statements: &[Commit]) {
        let (table, mut all) = (self.table().await, Rows::new());
        let (history, writes) = (table.history(usize::MAX).await.unwrap(), self.writes.take());
        for (version, write) in &writes {
            let (gone, new) = write.replay(&mut all);
            let Some(commit) = statements.iter().find(|it| it.version == *version) else {
                continue;
            };
            let scan = table.scan(ScanOptions::version(*version)).await.unwrap();
            assert_eq!(pairs(&scan).await, all, "{write:?} at {version}");
            assert_eq!((commit.rows_removed, commit.rows_added), (Some(gone as u64), new as u64));
            let entry = history.iter().find(|entry| entry.version == *version).unwrap();
            assert_eq!((entry.rows_deleted, entry.rows_added), (Some(gone as u64), new as u64));
            let changes = table.changes(version - 1, Some(*version)).await.unwrap().collect().await;
            assert_eq!(
                changes.unwrap().iter().map(RecordBatch::num_rows).sum::<usize>(),
                gone + new
            );
        }
        assert_eq!(latest(&table).await, all);
        table.compact(ledgerline::CompactOptions::default()).await.unwrap();
        assert_eq!(latest(&table).await, all);
    }
}

fn keyed() -> TableOptions {
    TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() }
}

async fn statements_beside_streams(seed: u64) {
    let options = match seed % 4 {
        0 => keyed(),
        1 => TableOptions { partition_by: vec!["bucket(3, kg)".to_owned()], ..keyed() },
        2 => TableOptions { partition_by: vec!["bucket(3, id)".to_owned()], ..Default::default() },
        _ => {
            TableOptions { properties: [("carry-files".into(), "false".into())].into(), ..keyed() }
        }
    };
    let via = [Via::Relay, Via::Inbox, Via::Direct][seed as usize % 3];
    let (scene, commits) = (Scene::new(seed, via, options).await, RefCell::new(Vec::new()));
    let run = async |writes: [Write; 3]| {
        let table = scene.table().await;
        for write in writes {
            let commit = scene.write(&table, write).await;
            commits.borrow_mut().push(commit);
        }
    };
    let upkeep = async {
        let table = scene.table().await;
        for _ in 0..3 {
            table.compact(ledgerline::CompactOptions::default()).await.unwrap();
        }
    };
    let (add, delete) = (Write::Add, Write::Delete);
    let work = async {
        futures::join!(
            run([add(When::Always), delete(When::Divisible(7)), add(When::Divisible(2))]),
            run([add(When::Keys(1, 5)), add(When::Divisible(3)), delete(When::Keys(2, 300))]),
            upkeep
        );
    };
    scene.beside_streams(true, work).await;
    scene.check(&commits.take()).await;
}

#[test]
fn a_statement_lands_at_once_and_has_the_result_of_its_own_version() {
    on_each_seed(0..12, |seed| simulate(statements_beside_streams(seed)));
}

#[test]
fn racing_increments_are_neither_lost_nor_doubled() {
    on_each_seed(0..6, |seed| {
        simulate(async {
            let via = [Via::Relay, Via::Inbox, Via::Direct][seed as usize % 3];
            let scene = Scene::new(seed, via, keyed()).await;
            let count = async |_| {
                let table = scene.table().await;
                for _ in 0..3 {
                    scene.write(&table, Write::Add(When::Keys(0, 0))).await;
                }
            };
            join_all((0..8).map(count)).await;
            assert_eq!(latest(&scene.table().await).await[0], (0, 24));
        });
    });
}

/// The longest write of a stream, if a process takes the lock and is heard of no more.
async fn longest_wait_behind_the_dead(seed: u64) -> Duration {
    let via = [Via::Relay, Via::Inbox][seed as usize % 2];
    let scene = Scene::new(seed, via, keyed()).await;
    let table = scene.table().await;
    let die = async {
        let take = table.lake().writer().record(table.id().into(), Locking::Take.action(7));
        take.await.unwrap().unwrap();
        sleep(millis(3000)).await;
    };
    scene.beside_streams(false, die).await
}

#[test]
fn a_statement_that_dies_with_the_lock_delays_the_streams_for_a_second() {
    for (seed, longest) in on_each_seed(0..8, |seed| simulate(longest_wait_behind_the_dead(seed))) {
        let allowed =
            LOCK_LEASE * 3 / 4..LOCK_LEASE + millis(if seed % 2 == 0 { 400 } else { 1000 });
        assert!(allowed.contains(&longest), "seed {seed}: {longest:?}");
    }
}

/// A statement whose process stops for five seconds just after it has taken the lock.
async fn frozen_with_the_lock(seed: u64) -> Duration {
    let (scene, commit) = (Scene::new(seed, Via::Relay, keyed()).await, Cell::new(None));
    let (table, onlooker) = (scene.table().await, scene.table().await);
    let log = onlooker.lake().logs().log(table.id());
    let work = async {
        let mut update = std::pin::pin!(scene.write(&table, Write::Add(When::Always)));
        let is_locked = async { while log.refresh().await.unwrap().state.table.lock.is_none() {} };
        commit.set(Some(tokio::select! {
            biased;
            commit = &mut update => commit,
            () = is_locked => {
                sleep(millis(5000)).await;
                update.await
            }
        }));
    };
    let longest = scene.beside_streams(false, work).await;
    scene.check(&[commit.get().unwrap()]).await;
    longest
}

#[test]
fn one_that_freezes_with_it_does_no_more_and_then_lands() {
    let waits = on_each_seed(0..6, |seed| simulate(frozen_with_the_lock(seed)));
    let longest = waits.iter().map(|(_, wait)| *wait).max().unwrap();
    assert!((LOCK_LEASE * 3 / 4..LOCK_LEASE + millis(400)).contains(&longest), "{waits:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_update_writes_its_rows_once() {
    let scene = Scene::new(1, Via::Relay, keyed()).await;
    let table = scene.table().await;
    scene.write(&table, Write::Append((1000..301_000).map(|id| (id, id)).collect())).await;
    let commit = Cell::new(None);
    let update = async { commit.set(Some(scene.write(&table, Write::Add(When::Always)).await)) };
    scene.beside_streams(false, update).await;
    let view = table.view(Target::Version(commit.get().unwrap().version)).await.unwrap();
    let saved = view.log_view().commits_after(view.version() - 1).await.unwrap().try_concat().await;
    let change = saved.unwrap().remove(0).change;
    assert!(change.undone > 0 && change.spent.len() < 8, "its first file has stayed");
    let mut all = Rows::new();
    scene.writes.take().range(..=view.version()).for_each(|(_, write)| _ = write.replay(&mut all));
    assert!(pairs(&view.scan(None, None).unwrap()).await == all);
    let stale = table.since(view.version() - 1).upsert(rows(&[(300_000, 0)])).await;
    assert!(
        matches!(stale, Err(Error::Conflict { reason: Reason::SameKey, .. })),
        "it claims its keys"
    );
}

#[tokio::test(start_paused = true)]
async fn an_update_of_the_key_is_refused_and_says_why() {
    let scene = Scene::new(1, Via::Relay, keyed()).await;
    let table = scene.table().await;
    let update = async {
        let error = table.update(set("id", "id + 1000"), None).await.unwrap_err();
        assert!(matches!(error, Error::Conflict { not_redone: Some(NotRedone::SetsKey), .. }));
        assert!(
            error.to_string().contains("could not be redone, since it changes the key"),
            "{error}"
        );
    };
    scene.beside_streams(false, update).await;
}

/// Adds 1 to every row in a transaction, and lets some other write come first.
async fn overtaken(
    on_conflict: OnConflict,
    first: impl AsyncFnOnce(&Table),
) -> (Result<Commit>, Rows) {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20), (3, 30)]]).await;
    let transaction = table.lake().transaction_with(Isolation::default(), on_conflict).unwrap();
    let joined = transaction.join(&table).unwrap();
    joined.update(set("kg", "kg + 1"), None).await.unwrap();
    joined.upsert(rows(&[(4, 41)])).await.unwrap();
    first(&table).await;
    (transaction.commit().await.map(|commits| commits["t"]), latest(&table).await)
}

#[tokio::test(start_paused = true)]
async fn a_transaction_yields_to_blind_changes_and_to_nothing_else() {
    let blind = async |table: &Table| {
        table.upsert(rows(&[(1, 0), (4, 0), (5, 0)])).await.unwrap();
        table.delete_keys(rows(&[(2, 0)])).await.unwrap();
    };
    let (commit, all) = overtaken(OnConflict::Yield, blind).await;
    let Commit { keys_dropped, rows_added, rows_removed, .. } = commit.unwrap();
    assert_eq!((keys_dropped, rows_added, rows_removed), (3, 1, Some(1)));
    assert_eq!(all, [(1, 0), (3, 31), (4, 0), (5, 0)]);
    assert!(overtaken(OnConflict::Refuse, blind).await.0.is_err());

    for kind in ["since", "some columns", "update"] {
        let other = async |table: &Table| {
            table.upsert(rows(&[(3, 0)])).await.unwrap();
            let saved = match kind {
                "since" => table.since(1).upsert(rows(&[(1, 0)])).await,
                "some columns" => table.upsert(rows(&[(1, 0)]).project(&[0]).unwrap()).await,
                _ => table.update(set("kg", "0"), only("id = 1")).await,
            };
            saved.unwrap();
        };
        let (commit, all) = overtaken(OnConflict::Yield, other).await;
        assert!(matches!(commit, Err(Error::Conflict { version: 3, .. })), "{kind}: {commit:?}");
        assert_eq!(all[1..], [(2, 20), (3, 0)]);
    }
    let lake = World::new(1).lake();
    assert!(lake.transaction_with(Isolation::Serializable, OnConflict::Yield).is_err());
}

async fn yielding_beside_streams(seed: u64) {
    let scene = Scene::new(seed, [Via::Relay, Via::Inbox][seed as usize % 2], keyed()).await;
    let (table, saved) = (scene.table().await, Cell::new(None));
    let other = table.lake().create_table("other", &schema(), &keyed()).await.unwrap();
    let work = async {
        let transaction =
            table.lake().transaction_with(Isolation::default(), OnConflict::Yield).unwrap();
        let joined = transaction.join(&table).unwrap();
        joined.update(set("kg", "-1"), None).await.unwrap();
        transaction.join(&other).unwrap().append(rows(&[(1, 1)])).await.unwrap();
        let read = joined.view().await.unwrap().version();
        sleep(millis(1000)).await;
        saved.set(Some((read, transaction.commit().await.unwrap()["t"])));
    };
    scene.beside_streams(false, work).await;
    // It is as if the transaction had come just after the version that it read.
    let ((read, commit), mut all) = (saved.get().unwrap(), Rows::new());
    let mut marked = 0;
    for (version, write) in scene.writes.take().range(..commit.version) {
        write.replay(&mut all);
        if *version == read {
            all.iter_mut().for_each(|row| row.1 = -1);
            marked = all.len();
        }
    }
    assert_eq!(pairs(&table.scan(ScanOptions::version(commit.version)).await.unwrap()).await, all);
    assert_eq!(commit.keys_dropped as usize, marked - all.iter().filter(|row| row.1 == -1).count());
    assert_eq!(latest(&other).await, [(1, 1)]);
}

#[test]
fn a_transaction_that_yields_lands_beside_streams() {
    on_each_seed(0..6, |seed| simulate(yielding_beside_streams(seed)));
}

/// Eight writers give some hot keys an `id` alone for five seconds. Gives how many commits they made.
async fn older_stream(scene: &Scene) -> usize {
    let until = Instant::now() + millis(5000);
    let write = async |_| {
        let (table, mut commits) = (scene.table().await, 0);
        while Instant::now() < until {
            table.upsert(rows(&[(1, 0), (2, 0)]).project(&[0]).unwrap()).await.unwrap();
            commits += 1;
        }
        commits
    };
    join_all((0..8).map(write)).await.into_iter().sum()
}

#[test]
fn upserts_that_keep_the_same_columns_do_not_refuse_each_other() {
    let run = async |seed| {
        let scene = Scene::new(seed, Via::Relay, keyed()).await;
        let commits = older_stream(&scene).await;
        assert_eq!(latest(&scene.table().await).await[1..3], [(1, 1), (2, 2)]);
        commits
    };
    for (seed, commits) in on_each_seed(0..4, |seed| simulate(run(seed))) {
        // One after another, they would make about 25.
        assert!(commits > 80, "seed {seed}: {commits}");
    }
}

#[test]
fn an_upsert_that_keeps_values_is_not_starved_by_whole_rows() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let scene = Scene::new(seed, Via::Relay, keyed()).await;
            let (table, keys) = (scene.table().await, Vec::from_iter((0..3).map(|id| (id, 0))));
            let versions = RefCell::new(Vec::new());
            let keep = async {
                for _ in 0..3 {
                    let began = Instant::now();
                    let commit = table.upsert(rows(&keys).project(&[0]).unwrap()).await.unwrap();
                    versions.borrow_mut().push(commit.version);
                    assert!(began.elapsed() < millis(4000), "{:?}", began.elapsed());
                }
            };
            scene.beside_streams(false, keep).await;
            for version in versions.take() {
                let at = async |version| {
                    let filter = only("kg IS NOT NULL");
                    pairs(
                        &table
                            .scan(ScanOptions { filter, ..ScanOptions::version(version) })
                            .await
                            .unwrap(),
                    )
                    .await
                };
                assert_eq!(at(version).await, at(version - 1).await);
            }
        });
    });
}

/// A write whose every pass outlasts its lock.
struct Slow {
    passes: u32,
}

impl Rebase for Slow {
    fn tables_to_lock(&self) -> Vec<ledgerline_format::TableId> {
        Vec::new()
    }

    fn makes_passes_in(&self, _: &str) -> bool {
        true
    }

    fn pass(&mut self) -> BoxFuture<'_, ledgerline::Result<u64>> {
        self.passes += 1;
        Box::pin(sleep(Duration::from_secs(20)).map(|()| Ok(10)))
    }

    fn send(&mut self, _: Option<u64>) -> BoxFuture<'_, ledgerline::Result<Saved>> {
        Box::pin(async { Err(Error::conflict("t", 1, Reason::SameKey)) })
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_keeps_losing_its_lock_gives_up_after_the_timeout() {
    let table = Scene::new(1, Via::Direct, keyed()).await.table().await;
    let mut write = Slow { passes: 0 };
    let error = table.lake().writer().commit_rebasing(&mut write).await.unwrap_err();
    assert!(matches!(error, Error::Unavailable(_)), "{error}");
    assert_eq!(write.passes, 4, "the second locked pass ends 60 s after the first began");
}

/// The times of updates by four processes at once, beside streams that change the same rows.
async fn lone_updates(seed: u64, via: Via) -> Vec<Duration> {
    let (scene, times) = (Scene::new(seed, via, keyed()).await, RefCell::new(Vec::new()));
    let update = async |first: u64| {
        let table = scene.table().await;
        for when in [When::Keys(1, 5), When::Divisible(3), When::Keys(10, 300)] {
            sleep(millis(1000 + 300 * first)).await;
            let began = Instant::now();
            scene.write(&table, Write::Add(when)).await;
            times.borrow_mut().push(began.elapsed());
        }
    };
    scene.beside_streams(false, join_all((0..4).map(update)).map(drop)).await;
    times.take()
}

#[test]
fn an_update_that_is_overtaken_takes_few_round_trips() {
    let means = [Via::Relay, Via::Inbox, Via::Direct].map(|via| {
        let times = on_each_seed(0..4, |seed| simulate(lone_updates(seed, via)));
        let times = Vec::from_iter(times.into_iter().flat_map(|(_, times)| times));
        (times.iter().sum::<Duration>() / times.len() as u32).as_millis()
    });
    assert!(means.iter().zip([640, 1600, 2100]).all(|(mean, most)| *mean < most), "{means:?}");
}
