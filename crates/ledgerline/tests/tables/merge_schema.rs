//! Writers that race to add and widen columns while another drops them, held against a plain model.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline::arrow::array::{Array, ArrayRef};
use ledgerline::arrow::compute::cast;
use ledgerline::{Error, Reason, Rows, Version, Via};
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_kit::{on_each_seed, simulate};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::*;

const NAMES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];

/// A row's values by column, without its nulls.
type Row = BTreeMap<String, i64>;

enum Event {
    /// Upserts, and the version that their writer knew before it began. An append has a new key.
    Wrote(Vec<Row>, Version),
    Dropped(&'static str),
}

fn random_row(random: &mut SmallRng, is_new: bool) -> Row {
    let id = if is_new { random.random_range(10..i64::MAX) } else { random.random_range(0..3) };
    let mut row = Row::from([("id".to_owned(), id)]);
    for _ in 0..2 {
        let name = NAMES[random.random_range(0..NAMES.len())];
        let bits = if random.random_bool(0.2) { 60 } else { 30 };
        row.insert(name.to_owned(), random.random_range(0..1 << bits));
    }
    row
}

/// Each column has the narrowest type that holds its value.
fn merging(row: &Row) -> Rows {
    let column = |value: i64| {
        let kind = if i32::try_from(value).is_ok() { DataType::Int32 } else { DataType::Int64 };
        cast(&Int64Array::from(vec![value]), &kind).unwrap()
    };
    let batch = RecordBatch::try_from_iter(row.iter().map(|(name, it)| (name, column(*it))));
    Rows::from(batch.unwrap()).merge_schema(true)
}

async fn write(table: &Table, other: &Table, random: &mut SmallRng) -> Result<(Version, Vec<Row>)> {
    let [new, old, again] = [true, false, false].map(|is_new| random_row(random, is_new));
    Ok(match random.random_range(0..6) {
        0 => (table.append(merging(&new)).await?.version, vec![new]),
        1 => (table.upsert(merging(&old)).await?.version, vec![old]),
        2 => {
            let staged = [
                table.stage(merging(&new)).await?,
                table.stage_changes(merging(&old), None).await?,
            ];
            (table.commit(staged).await?.version, vec![new, old])
        }
        reads => {
            let transaction = table.lake().transaction(Isolation::default());
            let own = transaction.join(table)?;
            own.upsert(merging(&old)).await?;
            transaction.join(other)?.append(rows(&[(1, 1)])).await?;
            if reads == 3 {
                own.view().await?;
            }
            own.append(merging(&new)).await?;
            own.upsert(merging(&again)).await?;
            (transaction.commit().await?["t"].version, vec![old, new, again])
        }
    })
}

async fn content(table: &Table, version: Version) -> BTreeSet<Row> {
    let mut all = BTreeSet::new();
    for batch in table.scan(ScanOptions::version(version)).await.unwrap().collect().await.unwrap() {
        for at in 0..batch.num_rows() {
            let value = |it: &ArrayRef| {
                cast(it, &DataType::Int64).unwrap().as_primitive::<Int64Type>().value(at)
            };
            let cells = batch.schema_ref().fields().iter().zip(batch.columns());
            let cells = cells.filter(|(_, column)| column.is_valid(at));
            assert!(
                all.insert(cells.map(|(it, column)| (it.name().clone(), value(column))).collect())
            );
        }
    }
    all
}

/// Every version must be one call's, and show just what the calls so far wrote.
async fn check(table: &Table, events: BTreeMap<Version, Event>, seed: u64) {
    assert!(events.keys().copied().eq(1..=table.version().await.unwrap()), "{seed}");
    let (mut model, mut dropped_at) = (BTreeMap::<i64, Row>::new(), BTreeMap::new());
    for (version, event) in events {
        let columns = table.view(Target::Version(version)).await.unwrap().shape().names();
        match event {
            Event::Dropped(name) => {
                model.values_mut().for_each(|row| _ = row.remove(name));
                dropped_at.insert(name, version);
            }
            Event::Wrote(rows, began) => {
                for mut row in rows {
                    // A column that is dropped during a write may take that write's values with it.
                    row.retain(|it, _| {
                        columns.contains(it) || dropped_at.get(&**it) <= Some(&began)
                    });
                    model.entry(row["id"]).or_default().extend(row);
                }
            }
        }
        let expected = BTreeSet::from_iter(model.values().cloned());
        assert_eq!(content(table, version).await, expected, "seed {seed}, version {version}");
    }
    table.verify().await.unwrap();
}

async fn race(seed: u64) {
    let (kit, drops) = (ledgerline_kit::World::new(Profile::S3, seed), seed % 2 * 8);
    let via = [Via::Relay, Via::Inbox, Via::Direct][seed as usize % 3];
    if via == Via::Relay {
        kit.start_relay("relay").await;
    }
    let options = Options { via, network: Some(kit.wires.clone()), ..Options::default() };
    let lake = || {
        let (bucket, env) = (kit.bucket(), kit.env());
        bucket.script(move |verb, key| {
            let is_lost =
                verb != Verb::Get && key.contains("/log/") && env.random().is_multiple_of(8);
            is_lost.then_some(Fault::LostReply)
        });
        Lake::new(bucket, kit.env(), options.clone())
    };
    let keyed = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
    let events = RefCell::new(BTreeMap::new());
    let writer = async |number: u64| {
        let (lake, mut random) = (lake(), SmallRng::seed_from_u64(seed << 8 | number));
        let table = lake.ensure_table("t", &schema(), &keyed).await.unwrap();
        let other = lake.ensure_table("other", &schema(), &keyed).await.unwrap();
        for _ in 0..5 {
            let began = table.version().await.unwrap();
            match Box::pin(write(&table, &other, &mut random)).await {
                Ok((version, rows)) => {
                    _ = events.borrow_mut().insert(version, Event::Wrote(rows, began))
                }
                Err(Error::Conflict { reason: Reason::Definition, .. }) if drops > 0 => {}
                Err(Error::Conflict { reason: Reason::SameKey | Reason::SameRow, .. }) => {}
                Err(error) => panic!("seed {seed}: {error}"),
            }
        }
    };
    let dropper = async {
        let table = lake().ensure_table("t", &schema(), &keyed).await.unwrap();
        for _ in 0..drops {
            sleep(Duration::from_millis(700)).await;
            let name = NAMES[kit.env().random() as usize % NAMES.len()];
            if let Ok(commit) = table.drop_column(name).await {
                events.borrow_mut().insert(commit.version, Event::Dropped(name));
            }
        }
    };
    join(join_all((0..4).map(writer)), dropper).await;
    assert!(events.borrow().len() >= 8, "{seed}");
    check(&lake().table("t").await.unwrap(), events.take(), seed).await;
}

/// `RACES=2000` runs more.
#[test]
fn no_value_lands_in_the_wrong_column() {
    let seeds = std::env::var("RACES").map_or(36, |it| it.parse().unwrap());
    on_each_seed(0..seeds, |seed| simulate(Box::pin(race(seed))));
}

#[test]
fn a_racing_upsert_keeps_the_value_that_came_with_a_new_column() {
    let row = |cells: &[(&str, i64)]| {
        Row::from_iter(cells.iter().chain(&[("id", 1)]).map(|(name, it)| (name.to_string(), *it)))
    };
    let race = async |seed: u64| {
        let kit = ledgerline_kit::World::new(Profile::S3, seed);
        let options = Options { via: Via::Direct, ..Options::default() };
        let keyed = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
        let lake = || Lake::new(kit.bucket(), kit.env(), options.clone());
        let adder = lake().ensure_table("t", &schema(), &keyed).await.unwrap();
        adder.upsert(merging(&row(&[("a", 0), ("b", 0)]))).await.unwrap();
        let other = lake().table("t").await.unwrap();
        let plain = async {
            sleep(Duration::from_millis(seed * 10)).await;
            other.upsert(merging(&row(&[("a", 1)])).merge_schema(false)).await.unwrap()
        };
        let (added, plain) = join(adder.upsert(merging(&row(&[("a", 1), ("c", 7)]))), plain).await;
        let found = content(&adder, added.unwrap().version.max(plain.version)).await;
        assert_eq!(found, [row(&[("a", 1), ("b", 0), ("c", 7)])].into(), "{seed}");
    };
    on_each_seed(0..24, |seed| simulate(Box::pin(race(seed))));
}
