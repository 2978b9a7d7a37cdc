//! Splits and simple conditions give the rows that a scan with SQL does.

use ledgerline::arrow::array::{ArrayRef, Float64Array, StringArray};
use ledgerline::{Comparison, Error, Split, Where};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const FLOATS: [f64; 7] = [f64::NEG_INFINITY, -1.5, -0.0, 0.0, 2.0, f64::INFINITY, f64::NAN];
const TEXTS: [&str; 6] = ["", "a", "ab", "b", "é", "éa"];

fn constant(dice: &mut StdRng, column: &str) -> (ArrayRef, String) {
    let (float, text) = (*FLOATS.choose(dice).unwrap(), *TEXTS.choose(dice).unwrap());
    let whole = dice.random_range(0..6);
    match column {
        "f" => (Arc::new(Float64Array::from(vec![float])), format!("CAST('{float:?}' AS DOUBLE)")),
        "s" => (Arc::new(StringArray::from(vec![text])), format!("'{text}'")),
        _ => (Arc::new(Int64Array::from(vec![whole])), whole.to_string()),
    }
}

/// A condition, and the same in SQL.
fn condition(dice: &mut StdRng, depth: u32) -> (Where, String) {
    let column = *["kg", "f", "s"].choose(dice).unwrap();
    let ((value, text), name) = (constant(dice, column), column.to_owned());
    match dice.random_range(0..if depth == 0 { 4 } else { 7 }) {
        0 => (Where::IsNull(name), format!("{column} IS NULL")),
        1 => {
            let (other, more) = constant(dice, column);
            let both = ledgerline::arrow::compute::concat(&[&value, &other]).unwrap();
            (Where::In(name, both), format!("({column} = {text} OR {column} = {more})"))
        }
        2 => {
            let prefix = *TEXTS.choose(dice).unwrap();
            (Where::StartsWith("s".to_owned(), prefix.to_owned()), format!("s LIKE '{prefix}%'"))
        }
        3 => {
            use Comparison::*;
            let all = [(Less, "<"), (LessOrEqual, "<="), (Greater, ">"), (GreaterOrEqual, ">=")];
            let (how, sign) = *all.choose(dice).unwrap();
            (Where::Compare(name, how, value), format!("{column} {sign} {text}"))
        }
        kind => {
            let ((a, left), (b, right)) = (condition(dice, depth - 1), condition(dice, depth - 1));
            match kind {
                4 => (Where::Not(Box::new(a)), format!("NOT ({left})")),
                5 => (Where::And(vec![a, b]), format!("({left} AND {right})")),
                _ => (Where::Or(vec![a, b]), format!("({left} OR {right})")),
            }
        }
    }
}

fn some_rows(dice: &mut StdRng, first: i64) -> RecordBatch {
    let mut column = |name| {
        let values = Vec::from_iter((0..3).map(|_| {
            let value = constant(dice, name).0;
            let null = ledgerline::arrow::array::new_null_array(value.data_type(), 1);
            if dice.random_bool(0.2) { null } else { value }
        }));
        let values = Vec::from_iter(values.iter().map(AsRef::as_ref));
        (name, ledgerline::arrow::compute::concat(&values).unwrap(), true)
    };
    let ids = ("id", Arc::new(Int64Array::from_iter_values(first..first + 3)) as ArrayRef, true);
    RecordBatch::try_from_iter_with_nullable([ids, column("kg"), column("f"), column("s")]).unwrap()
}

fn ids(batches: Vec<RecordBatch>) -> Vec<i64> {
    let each = |batch: RecordBatch| batch.column(0).as_primitive::<Int64Type>().values().to_vec();
    let mut ids = Vec::from_iter(batches.into_iter().flat_map(each));
    ids.sort_unstable();
    ids
}

async fn read(lake: &Lake, splits: &[Split]) -> Vec<RecordBatch> {
    let mut batches = Vec::new();
    for split in splits {
        let split = Split::from_bytes(&split.to_bytes()).unwrap();
        batches.extend(split.read(lake).unwrap().try_collect::<Vec<_>>().await.unwrap());
    }
    batches
}

#[tokio::test(start_paused = true)]
async fn splits_agree_with_sql() {
    for seed in 0..3 {
        let (world, dice) = (World::new(seed), &mut StdRng::seed_from_u64(seed));
        let (key, partition_by) = (vec!["id".to_owned()], vec!["bucket(2, kg)".to_owned()]);
        let options = TableOptions { key, partition_by, ..TableOptions::default() };
        let schema = some_rows(dice, 0).schema();
        let table = world.lake().create_table("t", &schema, &options).await.unwrap();
        for first in (0..24).step_by(3) {
            table.append(some_rows(dice, first)).await.unwrap();
        }
        table.delete(sql("id % 7 = 0")).await.unwrap();
        compact(&table).await.unwrap();
        for first in [2, 3, 20, 30, 33, 36, 39] {
            table.upsert(some_rows(dice, first)).await.unwrap();
        }
        table.delete(sql("id % 5 = 0")).await.unwrap();
        let (view, worker) = (table.view(Target::Latest).await.unwrap(), world.lake());
        for _ in 0..60 {
            let (simple, text) = condition(dice, 2);
            let scan = |filter| view.scan(Some(vec!["id".to_owned()]), Some(filter)).unwrap();
            let wanted = ids(scan(sql(&text)).collect().await.unwrap());
            let splits = scan(Arc::new(simple)).splits(3 << 20).await.unwrap();
            assert_eq!(ids(read(&worker, &splits).await), wanted, "{seed}: {text}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn splits_of_a_transactions_view_have_its_writes() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 1), (2, 2)]]).await;
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(&table).unwrap();
    joined.append(rows(&[(3, 3), (4, 4)])).await.unwrap();
    joined.delete_keys(rows(&[(1, 0), (4, 0)])).await.unwrap();
    let splits = joined.scan(None, None).await.unwrap().splits(1).await.unwrap();
    assert_eq!(ids(read(&world.lake(), &splits).await), [2, 3]);
}

#[tokio::test(start_paused = true)]
async fn splits_skip_files_and_share_out_a_large_one() {
    let world = World::new(1);
    let mut dice = StdRng::seed_from_u64(1);
    let many = Vec::from_iter((10..300_010).map(|id| (id, dice.random())));
    let table = world.table("t", &[&[(1, 1)], &[(2, 2)], &many]).await;
    let view = table.view(Target::Latest).await.unwrap();
    let splits = view.scan(None, None).unwrap().splits(1 << 20).await.unwrap();
    assert!(splits.len() > 3);
    assert_eq!(ids(read(&world.lake(), &splits).await).len(), 300_002);

    let second = Where::In("id".to_owned(), Arc::new(Int64Array::from(vec![2])));
    let splits = view.scan(None, Some(Arc::new(second))).unwrap().splits(1).await.unwrap();
    assert_eq!(splits.len(), 1);
    let by_sql = view.scan(None, only("id = 2")).unwrap().splits(1).await;
    assert!(matches!(by_sql, Err(Error::InvalidInput(_))));
    let inexact = Where::In("id".to_owned(), Arc::new(Float64Array::from(vec![2.5])));
    assert!(matches!(view.scan(None, Some(Arc::new(inexact))), Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
async fn splits_give_rows_oldest_first_however_they_are_stored() {
    use ledgerline::{CompactOptions, Effort};

    let (world, mut dice) = (World::new(1), StdRng::seed_from_u64(1));
    let table = world.lake().create_table("t", &schema(), &Default::default()).await.unwrap();
    let mut append = async |ids: std::ops::Range<i64>| {
        table.append(rows(&Vec::from_iter(ids.map(|id| (id, dice.random()))))).await.unwrap();
    };
    append(0..100_000).await;
    append(100_000..200_000).await;
    let (sort_by, target_bytes) = (vec!["kg".to_owned()], Some(1 << 20));
    let options =
        CompactOptions { sort_by, target_bytes, effort: Effort::Full, ..Default::default() };
    assert!(table.compact(options).await.unwrap().files_added > 1);
    append(200_000..600_000).await;
    table.delete(sql("id % 1000 = 7")).await.unwrap();

    let view = table.view(Target::Latest).await.unwrap();
    for columns in [vec!["id"], vec!["_row_id", "id"]] {
        let scan =
            view.scan(Some(columns.iter().map(|it| (*it).to_owned()).collect()), None).unwrap();
        let (splits, mut found) = (scan.splits_oldest_first(1).await.unwrap(), Vec::<i64>::new());
        assert!(splits.len() > 1);
        for split in splits {
            let mut batches =
                Split::from_bytes(&split.to_bytes()).unwrap().read(table.lake()).unwrap();
            while let Some(batch) = batches.try_next().await.unwrap() {
                assert_eq!(batch.schema(), *scan.schema());
                found.extend(batch["id"].as_primitive::<Int64Type>().values());
            }
        }
        assert!(found.into_iter().eq((0..600_000).filter(|id| id % 1000 != 7)));
    }
}
