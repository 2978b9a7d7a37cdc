//! Random operations from several processes, against plain lists of rows, at every version.
//!
//! Transactions and compactions are begun and then left while other writes pass them, so that
//! they commit against a stale version. `SEEDS=0..1000` runs other seeds than the usual ones.

mod check;
mod plain;

use std::collections::BTreeMap;

use ledgerline::arrow::datatypes::{DataType, Field, Schema};
use ledgerline::{Commit, Error, Isolation, Lake, Table, TableOptions, Target, Transaction};
use ledgerline_format::{Basis, Change};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::plain::{Column, Plain, Write};
use crate::{World, only, rewrite, set};

const NAMES: [&str; 2] = ["t0", "t1"];
const STEPS: usize = 70;

/// Makes a write through a table, or a table in a transaction.
macro_rules! send {
    ($table:expr, $plain:expr, $write:expr) => {
        match $write {
            Write::Append(rows) => $table.append($plain.batch(rows)).await,
            Write::Upsert(rows) => $table.upsert($plain.batch(rows)).await,
            Write::Delete(condition) => $table.delete(condition.sql()).await,
            Write::Update(Column { name, .. }, condition) => {
                $table.update(set(name, &format!("{name} + 1")), only(&condition.sql())).await
            }
            Write::Overwrite(rows, condition) => {
                $table
                    .overwrite($plain.batch(rows), condition.as_ref().map(|c| c.sql().into()))
                    .await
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
    pending: Vec<Pending>,
    next_place: usize,
    /// How often each rare thing happened.
    seen: BTreeMap<&'static str, usize>,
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
            let options = TableOptions { partition_by, key, ..TableOptions::default() };
            world.lake().create_table(name, &Schema::new(fields.to_vec()), &options).await.unwrap();
        }
        let (lakes, versions) =
            ([world.lake(), world.lake()], [(); 2].map(|()| vec![Plain::new()]));
        Self {
            world,
            random,
            lakes,
            versions,
            pending: Vec::new(),
            next_place: 3,
            seen: BTreeMap::new(),
        }
    }

    fn now(&self, table: usize) -> Plain {
        self.versions[table].last().unwrap().clone()
    }

    fn saved(&mut self, table: usize, commit: Commit, plain: Plain) {
        assert_eq!(commit.version, self.versions[table].len() as u64);
        self.versions[table].push(plain);
    }

    fn note(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    async fn step(&mut self) {
        let (index, process) = (self.random.random_range(0..2), self.random.random_range(0..2));
        let table = self.lakes[process].table(NAMES[index]).await.unwrap();
        // The model writes the newest columns, so the process must have heard of them.
        table.definition().await.unwrap();
        match self.random.random_range(0..100) {
            0..36 => {
                let mut plain = self.now(index);
                let write = plain.random_write(&mut self.random);
                let commit = send!(table, plain, &write).unwrap();
                let before = plain.clone();
                plain.apply(&write, &mut self.random);
                let counts = [plain.without(&before).count(), before.without(&plain).count()];
                assert_eq!([commit.rows_added, commit.rows_removed], counts.map(|n| n as u64));
                self.saved(index, commit, plain);
            }
            36..54 => Box::pin(self.begin(process)).await,
            54..62 => {
                let (change, basis) = rewrite(&table.view(Target::Latest).await.unwrap()).await;
                self.pending.push(Pending::Compaction(index, Box::new(change), basis));
            }
            62..88 => Box::pin(self.finish()).await,
            88..92 => {
                let version = self.random.random_range(0..self.versions[index].len());
                let commit = table.restore(version as u64).await.unwrap();
                self.saved(index, commit, self.versions[index][version].clone());
            }
            92..98 => Box::pin(self.alter(index, &table)).await,
            _ => self.lakes[process] = self.world.lake(),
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
            let part = Part { after: before.clone(), before, writes: Vec::new(), version };
            let part = parts.entry(index).or_insert(part);
            let write = part.after.random_write(&mut self.random);
            send!(table, part.after, &write).unwrap();
            part.after.apply(&write, &mut self.random);
            part.writes.push(write);
            if self.random.random_ratio(1, 4) {
                check::view(&table.view().await.unwrap(), &part.after, &mut self.random).await;
            }
        }
        self.pending.push(Pending::Transaction(transaction, isolation, parts));
    }

    async fn finish(&mut self) {
        if self.pending.is_empty() {
            return;
        }
        match self.pending.swap_remove(self.random.random_range(0..self.pending.len())) {
            Pending::Compaction(index, change, basis) => {
                let table = self.lakes[0].table(NAMES[index]).await.unwrap();
                match table.commit_change(*change, basis).await {
                    Ok(commit) => self.saved(index, commit, self.now(index)),
                    Err(Error::Conflict { .. }) => self.note("a compaction was refused"),
                    Err(error) => panic!("{error}"),
                }
            }
            Pending::Transaction(transaction, isolation, parts) => match transaction.commit().await
            {
                Ok(commits) => {
                    for (index, part) in parts {
                        let merged = self.merge(index, &part, isolation);
                        self.saved(index, commits[NAMES[index]], merged);
                    }
                }
                Err(Error::Conflict { table, version, .. }) => {
                    let index = NAMES.iter().position(|name| *name == table).unwrap();
                    assert!(version as usize >= parts[&index].version, "it saw that version");
                    self.note("a transaction was refused");
                }
                Err(error) => panic!("{error}"),
            },
        }
    }

    /// What a saved transaction makes of the table as it is now. Checks that it was safe to save.
    fn merge(&mut self, index: usize, part: &Part, isolation: Isolation) -> Plain {
        let mut now = self.now(index);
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

    async fn alter(&mut self, index: usize, table: &Table) {
        let mut plain = self.now(index);
        let at = self.random.random_range(0..plain.columns.len());
        let Column { name, place, .. } = plain.columns[at].clone();
        let mut unused =
            ["a", "b", "c", "d"].into_iter().filter(|n| plain.columns.iter().all(|c| c.name != *n));
        let commit = match (self.random.random_range(0..4), unused.next()) {
            (0, Some(new)) => {
                plain.columns.push(Column {
                    place: self.next_place,
                    name: new.into(),
                    is_wide: false,
                });
                self.next_place += 1;
                table.add_column(&Field::new(new, DataType::Int16, true)).await
            }
            (1, Some(new)) => {
                plain.columns[at].name = new.into();
                table.rename_column(&name, new).await
            }
            (2, _) if place >= 2 => {
                plain.columns.remove(at);
                table.drop_column(&name).await
            }
            _ => {
                plain.columns[at].is_wide = true;
                table.widen_column(&name, &DataType::Int64).await
            }
        };
        self.saved(index, commit.unwrap(), plain);
    }
}

async fn run(seeds: impl Iterator<Item = u64>) {
    let mut seen = BTreeMap::new();
    for seed in seeds {
        println!("seed {seed}");
        let mut run = Run::new(seed).await;
        for _ in 0..STEPS {
            Box::pin(run.step()).await;
        }
        for (name, versions) in NAMES.iter().zip(&run.versions) {
            let table = run.world.lake().table(name).await.unwrap();
            Box::pin(check::table(&table, versions, &mut run.random)).await;
        }
        seen.append(&mut run.seen);
    }
    assert_eq!(seen.len(), 3, "some cases never came up: {seen:?}");
}

#[tokio::test(start_paused = true)]
async fn random_operations_match_the_model() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..24".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    run(first.parse().unwrap()..end.parse().unwrap()).await;
}
