//! Upserts that leave a column out, and take too long to copy its values under the lock.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_kit::{on_each_seed, simulate};
use tokio::time::sleep;

use super::*;

const KEYS: i64 = 40_000;
/// The keys that others change are among so many, at each end.
const CONTESTED: u64 = 12;

type Row = (i64, Option<i64>, Option<i64>);

fn batch(columns: &[(&str, &[i64])]) -> RecordBatch {
    let array = |values: &[i64]| Arc::new(Int64Array::from(values.to_vec())) as _;
    RecordBatch::try_from_iter(columns.iter().map(|(name, values)| (name, array(values)))).unwrap()
}

/// Too scattered to compress, so that the rows need an upload.
fn age_of(id: i64) -> i64 {
    id.wrapping_mul(0x1e37_79b9_7f4a_7c15)
}

async fn rows_at(table: &Table, version: u64) -> Vec<Row> {
    let scan = table.view(Target::Version(version)).await.unwrap().scan(None, None).unwrap();
    let mut rows = Vec::new();
    for batch in scan.collect().await.unwrap() {
        let column = |at| batch.column(at).as_primitive::<Int64Type>();
        rows.extend(itertools::izip!(column(0).values().to_vec(), column(1), column(2)));
    }
    rows.sort_unstable();
    rows
}

/// Changes a few keys in every way. The rows of one key always agree, as the upsert needs.
async fn stream(world: &World, table: &Table) -> ! {
    let (mut kg, mut held) = (0, BTreeMap::from_iter((3..KEYS / 2).map(|id| (id, 0))));
    loop {
        kg += 1;
        let chance = |of| (world.env.random() % of) as i64;
        let id = chance(CONTESTED) + chance(2) * (KEYS - CONTESTED as i64 / 2);
        let (how, old) = (chance(5), held.remove(&id));
        match how {
            0 => table.append(rows(&[(id, *held.entry(id).or_insert(old.unwrap_or(kg)))])).await,
            1 => table.delete_keys(batch(&[("id", &[id])])).await,
            2 => table.delete(sql(format!("id = {id}"))).await,
            _ => table.upsert(rows(&[(id, *held.entry(id).or_insert(kg))])).await,
        }
        .unwrap();
        if kg % 16 == 0 {
            table.resolve().await.unwrap();
        }
        sleep(Duration::from_millis(300)).await;
    }
}

async fn race(seed: u64) {
    let world = World::new(seed);
    let old = Vec::from_iter((3..KEYS / 2).map(|id| (id, 0)));
    let (table, other) = (world.table("t", &[&old]).await, world.table("u", &[]).await);
    table.add_column(&Field::new("age", DataType::Int64, true)).await.unwrap();
    let slow = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    slow.script(|verb, key| {
        let is_upload = verb == Verb::Put && key.contains("/data/");
        Some(Fault::Stall(Duration::from_millis(if is_upload { 10_000 } else { 30 })))
    });
    let lake = Lake::new(slow, world.env.clone(), Options { hedge: false, ..Options::default() });
    let ids = Vec::from_iter(0..KEYS);
    let ages = batch(&[("id", &ids), ("age", &Vec::from_iter((0..KEYS).map(age_of)))]);
    let is_alone = seed.is_multiple_of(2);
    let upsert = async {
        if is_alone {
            return lake.table("t").await?.upsert(ages).await;
        }
        let job = lake.transaction(Isolation::default());
        let joined = job.table("t").await?;
        joined.delete_keys(batch(&[("id", &[4, 5])])).await?;
        joined.append(rows(&[(5, -5)])).await?;
        joined.upsert(ages).await?;
        joined.append(rows(&[(6, -6)])).await?;
        job.table("u").await?.append(rows(&[(1, 1)])).await?;
        Ok(job.commit().await?["t"])
    };
    let saved = tokio::select! {
        biased;
        saved = Box::pin(upsert) => saved.unwrap(),
        never = Box::pin(stream(&world, &table)) => never,
    };

    let (mut wanted, mut kept) = (rows_at(&table, saved.version - 1).await, BTreeMap::new());
    kept.extend(wanted.extract_if(.., |row| row.0 < KEYS).map(|(id, kg, _)| (id, kg)));
    if !is_alone {
        kept.extend([(4, None), (5, Some(-5))]);
        wanted.push((6, Some(-6), None));
        assert_eq!(latest(&other).await, [(1, 1)]);
    }
    wanted.extend((0..KEYS).map(|id| (id, kept.get(&id).copied().flatten(), Some(age_of(id)))));
    wanted.sort_unstable();
    let found = rows_at(&table, saved.version).await;
    assert_eq!(found.iter().zip(&wanted).find(|(a, b)| a != b), None);
    assert_eq!((found.len(), saved.rows_added), (wanted.len(), KEYS as u64 + u64::from(!is_alone)));
    table.verify().await.unwrap();
}

#[test]
fn a_slow_upsert_gets_past_a_stream_of_its_keys_and_keeps_their_last_values() {
    on_each_seed(0..6, |seed| simulate(Box::pin(race(seed))));
}
