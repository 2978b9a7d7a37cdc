//! Random operations from several processes, against plain lists of rows, at every version.
//!
//! Transactions and compactions are begun and then left while other writes pass them, so that
//! they commit against a stale version. Cleanup runs in between, with a retention and a grace
//! period of a few steps. `SEEDS=0..1000` runs other seeds than the usual ones.

mod check;
mod maintenance;
mod plain;
mod replica;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline::arrow::datatypes::{DataType, Field, Schema};
use ledgerline::{Commit, Error, Isolation, Lake, Reason, TableOptions, Target, Time, Transaction};
use ledgerline_expr::sql;
use ledgerline_format::{Basis, Change};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::plain::{Column, Plain, Write};
use self::replica::Replica;
use crate::{World, only, rewrite, set};

const NAMES: [&str; 2] = ["t0", "t1"];
const ONCE_FAILED: [u64; 2] = [369, 645];
const STEPS: usize = 80;
const STEP: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(20);
const GRACE: Duration = Duration::from_secs(8);

/// Makes a write through a table, or a table in a transaction.
macro_rules! send {
    ($table:expr, $plain:expr, $write:expr) => {
        match $write {
            Write::Append(rows) => $table.append($plain.batch(rows)).await,
            Write::Upsert(rows) => $table.upsert($plain.batch(rows)).await,
            Write::DeleteKeys(rows) => $table.delete_keys($plain.batch(rows)).await,
            Write::Apply(changes) => $table.apply($plain.changes(changes), Some("is_gone")).await,
            Write::Delete(condition) => $table.delete(sql(condition.sql())).await,
            Write::Update(Column { name, .. }, condition) => {
                $table.update(set(name, &format!("{name} + 1")), only(&condition.sql())).await
            }
            Write::Overwrite(rows, condition) => {
                $table.overwrite($plain.batch(rows), condition.as_ref().map(|c| sql(c.sql()))).await
            }
        }
    };
}

/// What a transaction did to one table.
struct Part {
    before: Plain,
    after: Plain,
    writes: Vec<Write>,
    version: usize,
    has_read: bool,
}

enum Pending {
    Transaction(Transaction, Isolation, BTreeMap<usize, Part>),
    Compaction(usize, Box<Change>, Option<Basis>),
}

struct Run {
    world: World,
    random: StdRng,
    lakes: [Lake; 2],
    /// Each table at each version.
    versions: [Vec<Plain>; 2],
    /// When each of those was made, or an earlier time.
    times: [Vec<Time>; 2],
    pinned: BTreeMap<String, [usize; 2]>,
    /// Each with the time at which it began.
    pending: Vec<(Time, Pending)>,
    next_place: usize,
    /// The rare things that have happened.
    seen: BTreeSet<&'static str>,
}

impl Run {
    async fn new(seed: u64) -> Self {
        let (world, mut random) = (World::new(seed), StdRng::seed_from_u64(seed));
        let fields = ["id", "zone", "a"].map(|name| Field::new(name, DataType::Int16, true));
        for name in NAMES {
            let partitions: [&[_]; 4] = [&[], &[], &["zone"], &["bucket(2, id)", "zone"]];
            let partition_by =
                partitions[random.random_range(0..4)].iter().map(ToString::to_string);
            let (partition_by, key) = (partition_by.collect(), vec!["id".to_owned()]);
            let options = TableOptions {
                partition_by,
                key,
                retention: RETENTION,
                grace: GRACE,
                ..TableOptions::default()
            };
            world.lake().create_table(name, &Schema::new(fields.to_vec()), &options).await.unwrap();
        }
        let (lakes, versions) =
            ([world.caching_lake(), world.caching_lake()], [(); 2].map(|()| vec![Plain::new()]));
        Self {
            world,
            random,
            lakes,
            versions,
            pending: Vec::new(),
            next_place: 3,
            times: [(); 2].map(|()| vec![Time(0)]),
            pinned: BTreeMap::new(),
            seen: BTreeSet::new(),
        }
    }

    fn now(&self, table: usize) -> Plain {
        self.versions[table].last().unwrap().clone()
    }

    fn saved(&mut self, table: usize, commit: Commit, plain: Plain) {
        assert_eq!(commit.version, self.versions[table].len() as u64);
        self.versions[table].push(plain);
        self.times[table].push(commit.timestamp);
    }

    /// Whether a version may be gone: it is not pinned, and its successor is older than retention.
    fn may_expire(&self, table: usize, version: usize) -> bool {
        let replaced = self.times[table].get(version + 1);
        self.pinned.values().all(|pinned| pinned[table] != version)
            && replaced.is_some_and(|time| self.world.env.now().since(*time) >= RETENTION)
    }

    fn note(&mut self, what: &'static str) {
        self.seen.insert(what);
    }

    async fn step(&mut self) {
        tokio::time::sleep(STEP).await;
        let (index, process) = (self.random.random_range(0..2), self.random.random_range(0..2));
        let table = self.lakes[process].table(NAMES[index]).await.unwrap();
        // The model writes the newest columns, so the process must have heard of them.
        table.definition().await.unwrap();
        match self.random.random_range(0..120) {
            0..36 => {
                let mut plain = self.now(index);
                let write = plain.random_write(&mut self.random);
                let sent = send!(table, plain, &write);
                let Some(commit) = unless_refused(sent, plain.refuses(&write)) else { return };
                let before = plain.clone();
                plain.apply(&write, &mut self.random);
                let counts = [plain.without(&before).count(), before.without(&plain).count()];
                let [added, removed] = counts.map(|n| n as u64);
                let removed = (!write.is_by_key()).then_some(removed);
                assert_eq!((commit.rows_added, commit.rows_removed), (added, removed));
                self.saved(index, commit, plain);
            }
            36..54 => Box::pin(self.begin(process)).await,
            54..62 => {
                let (change, basis) = rewrite(&table.view(Target::Latest).await.unwrap()).await;
                let compaction = Pending::Compaction(index, Box::new(change), basis);
                self.pending.push((self.world.env.now(), compaction));
            }
            62..88 => Box::pin(self.finish()).await,
            88..94 => Box::pin(self.restore(index, &table)).await,
            94..100 => Box::pin(self.alter(index, &table)).await,
            100..118 => Box::pin(self.upkeep(index, &table)).await,
            _ => self.lakes[process] = self.world.caching_lake(),
        }
    }

    async fn begin(&mut self, process: usize) {
        let is_strict = self.random.random_ratio(1, 3);
        let isolation = if is_strict { Isolation::Serializable } else { Isolation::default() };
        let (transaction, mut parts) =
            (self.lakes[process].transaction(isolation), BTreeMap::new());
        for _ in 0..self.random.random_range(1..5) {
            let index = self.random.random_range(0..2);
            let table = transaction.table(NAMES[index]).await.unwrap();
            table.table().definition().await.unwrap();
            let (before, version) = (self.now(index), self.versions[index].len());
            let (after, writes) = (before.clone(), Vec::new());
            let part = Part { after, before, writes, version, has_read: false };
            let part = parts.entry(index).or_insert(part);
            let write = part.after.random_write(&mut self.random);
            let sent = send!(table, part.after, &write);
            if unless_refused(sent, part.after.refuses(&write)).is_none() {
                part.has_read = true;
                continue;
            }
            part.after.apply(&write, &mut self.random);
            part.has_read |= !write.is_by_key() && !matches!(write, Write::Append(_));
            part.writes.push(write);
            if self.random.random_ratio(1, 4) {
                part.has_read = true;
                check::view(&table.view().await.unwrap(), &part.after, &mut self.random).await;
            }
        }
        let transaction = Pending::Transaction(transaction, isolation, parts);
        self.pending.push((self.world.env.now(), transaction));
    }

    async fn finish(&mut self) {
        if self.pending.is_empty() {
            return;
        }
        let (began, pending) =
            self.pending.swap_remove(self.random.random_range(0..self.pending.len()));
        let is_late = self.world.env.now().since(began) >= GRACE;
        match pending {
            Pending::Compaction(index, change, basis) => {
                let table = self.lakes[0].table(NAMES[index]).await.unwrap();
                match table.commit_change(*change, basis).await {
                    Ok(commit) => self.saved(index, commit, self.now(index)),
                    Err(Error::Expired(_)) if is_late => {}
                    Err(Error::Conflict { .. }) => self.note("a compaction was refused"),
                    Err(error) => panic!("{error}"),
                }
            }
            Pending::Transaction(transaction, isolation, parts) => match transaction.commit().await
            {
                Ok(commits) => {
                    for (index, part) in parts.into_iter().filter(|it| !it.1.writes.is_empty()) {
                        let merged = self.merge(index, &part, isolation);
                        self.saved(index, commits[NAMES[index]], merged);
                    }
                }
                Err(Error::Expired(_)) if is_late => self.note("a transaction was too late"),
                Err(Error::Conflict { table, version, reason, .. }) => {
                    let index = NAMES.iter().position(|name| *name == table).unwrap();
                    assert!(version as usize >= parts[&index].version, "it saw that version");
                    assert!(parts[&index].has_read || reason == Reason::Definition, "{reason}");
                    self.note("a transaction was refused");
                }
                Err(error) => panic!("{error}"),
            },
        }
    }

    /// What a saved transaction makes of the table as it is now. Checks that it was safe to save.
    fn merge(&mut self, index: usize, part: &Part, isolation: Isolation) -> Plain {
        let mut now = self.now(index);
        if !part.has_read {
            part.writes.iter().for_each(|write| now.apply(write, &mut self.random));
            return now;
        }
        let gone: Vec<_> = part.before.without(&part.after).collect();
        assert!(gone.iter().all(|row| now.rows.contains(row)), "a row was taken away twice");
        if !gone.is_empty() && part.version < self.versions[index].len() {
            self.note("a transaction took rows from a stale version");
        }
        let mut serial = now.clone();
        now.rows.retain(|row| !gone.contains(&row));
        now.rows.extend(part.after.without(&part.before).cloned());
        if isolation == Isolation::Serializable {
            part.writes.iter().for_each(|write| serial.apply(write, &mut self.random));
            assert_eq!(now.show(&now.rows), now.show(&serial.rows), "it is not serializable");
        }
        now
    }
}

fn unless_refused<T>(sent: Result<T, Error>, doubles_a_key: bool) -> Option<T> {
    if doubles_a_key {
        assert!(matches!(sent, Err(Error::InvalidInput(why)) if why.contains("duplicate key")));
        return None;
    }
    Some(sent.unwrap())
}

async fn run(seeds: impl Iterator<Item = u64>) {
    let mut seen = BTreeSet::new();
    for seed in seeds {
        println!("seed {seed}");
        let mut run = Run::new(seed).await;
        let mut replicas = Vec::new();
        for (index, old_rows, steps) in [(0, false, 0), (0, true, 5), (1, false, 5), (1, true, 0)] {
            let table = run.world.lake().table(NAMES[index]).await.unwrap();
            replicas.push((index, Replica::begin(table, old_rows, STEP * steps).await));
        }
        for _ in 0..STEPS {
            Box::pin(run.step()).await;
        }
        Box::pin(run.check(0)).await;
        Box::pin(run.check(1)).await;
        tokio::time::sleep(RETENTION * 2).await;
        replicas.into_iter().for_each(|(index, replica)| replica.check(&run.versions[index]));
        seen.append(&mut run.seen);
    }
    assert_eq!(seen.len(), 6, "some cases never came up: {seen:?}");
}

#[tokio::test(start_paused = true)]
async fn random_operations_match_the_model() {
    let Ok(seeds) = std::env::var("SEEDS") else { return run((0..24).chain(ONCE_FAILED)).await };
    let (first, end) = seeds.split_once("..").unwrap();
    run(first.parse().unwrap()..end.parse().unwrap()).await;
}
