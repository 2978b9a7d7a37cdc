//! Upserts that leave columns out: what they cost, and how they race other writes.

use std::time::Duration;

use futures::future::join_all;
use ledgerline::arrow::array::record_batch;
use ledgerline::{Error, Missing, Rows, Via};
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use tokio::time::sleep;

use super::requests::{count, trace};
use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn key() -> RecordBatch {
    record_batch!(("id", Int64, [1])).unwrap()
}

fn with(column: &str, value: i64) -> RecordBatch {
    let columns = [("id", 1), (column, value)];
    RecordBatch::try_from_iter(
        columns.map(|(name, it)| (name, Arc::new(Int64Array::from(vec![it])) as _)),
    )
    .unwrap()
}

/// The only row of key 1 at a version, without its key.
async fn row_at(table: &Table, version: u64) -> Vec<Option<i64>> {
    let view = table.view(Target::Version(version)).await.unwrap();
    let batches = view.get(key(), None).await.unwrap().collect().await.unwrap();
    assert_eq!(Vec::from_iter(batches.iter().map(RecordBatch::num_rows)), [1]);
    batches[0].columns()[1..].iter().flat_map(|it| it.as_primitive::<Int64Type>()).collect()
}

/// Another process's handle, whose data files take two seconds to store.
async fn slow(world: &World) -> Table {
    slow_by(world, 2 * SECOND).await
}

async fn slow_by(world: &World, delay: Duration) -> Table {
    let slow = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    slow.script(move |verb, key| {
        (verb == Verb::Put && key.contains("/data/")).then_some(Fault::Stall(delay))
    });
    let lake = Lake::new(slow, world.env.clone(), Options { hedge: false, ..Options::default() });
    lake.table("t").await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_upsert_that_leaves_out_only_empty_columns_makes_the_requests_of_an_append() {
    let world = World::new(1);
    let other = world.uploading_table("t", &[&[(1, 10)]]).await;
    // Most of these lie past the columns that have bounds, and the last is nested.
    let list = DataType::new_list(DataType::Int64, true);
    for (number, kind) in vec![DataType::Int64; 20].into_iter().chain([list]).enumerate() {
        other.add_column(&Field::new(format!("c{number}"), kind, true)).await.unwrap();
    }
    other.update(set("kg", "11"), None).await.unwrap();
    compact(&other).await.unwrap();
    let options =
        Options { via: Via::Direct, hedge: false, checkpoint_every: 1000, ..Options::default() };
    let table =
        Lake::new(world.bucket.clone(), world.env.clone(), options).table("t").await.unwrap();
    for kg in 0..40 {
        table.upsert(rows(&[(1, kg)])).await.unwrap();
    }
    let append = trace(&world, table.append(rows(&[(4, 40)]))).await;
    let upsert = trace(&world, table.upsert(rows(&[(1, 11)]))).await;
    let whole =
        trace(&world, table.upsert(Rows::from(with("c19", 7)).missing(Missing::Null))).await;
    assert_eq!([upsert.len(), whole.len()], [append.len(); 2]);
    let reading = trace(&world, table.upsert(rows(&[(1, 12)]))).await;
    assert_eq!(count(&reading, Verb::Put, "/data/"), 2);
    let kept = ScanOptions { filter: only("c19 = 7"), ..ScanOptions::default() };
    assert_eq!(pairs(&table.scan(kept).await.unwrap()).await, [(1, 12)]);
}

#[tokio::test(start_paused = true)]
async fn an_upsert_keeps_the_value_that_a_racing_write_leaves() {
    let rivals =
        ["append", "large append", "upsert", "update", "overwrite"].map(|it| (it, Some(7)));
    let others = [("delete", None), ("delete by key", None), ("restore", Some(10))];
    let upkeep = [("compact", Some(11)), ("resolve", Some(11))];
    // The rival comes during the first upload, or during that of the rows with their old values.
    for ((rival, kg), delay) in
        itertools::iproduct!([&rivals[..], &others, &upkeep].concat(), [1, 3])
    {
        let world = World::new(2);
        let table = world.uploading_table("t", &[&[(1, 10)]]).await;
        table.upsert(rows(&[(1, 11)])).await.unwrap();
        let (slow, many) = (slow(&world).await, Vec::from_iter((0..3000).map(|id| (id, 7))));
        let race = async {
            sleep(delay * SECOND).await;
            match rival {
                "append" => table.append(rows(&[(1, 7)])).await,
                "large append" => table.append(rows(&many)).await,
                "upsert" => table.upsert(rows(&[(1, 7)])).await,
                "update" => table.update(set("kg", "7"), None).await,
                "overwrite" => table.overwrite(rows(&[(1, 7)]), None).await,
                "delete" => table.overwrite(rows(&[]), only("kg > 0")).await,
                "delete by key" => table.delete_keys(key()).await,
                "restore" => table.restore(1).await,
                "compact" => compact(&table).await,
                _ => return table.resolve().await.map(drop),
            }
            .map(drop)
        };
        let (saved, raced) = futures::join!(slow.upsert(key()), Box::pin(race));
        raced.unwrap();
        if rival.ends_with("append") {
            assert!(saved.unwrap_err().to_string().contains("several rows"), "{rival} {delay}");
            assert_eq!(table.version().await.unwrap(), 3);
        } else {
            let found = (saved.unwrap().version, row_at(&table, 4).await);
            assert_eq!(found, (4, vec![kg]), "{rival} {delay}");
        }
        table.verify().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_column_that_is_added_and_filled_during_the_upload_keeps_its_value() {
    let world = World::new(3);
    let table = world.uploading_table("t", &[&[(1, 10)]]).await;
    let slow = slow(&world).await;
    let fill = async {
        sleep(SECOND).await;
        table.add_column(&Field::new("age", DataType::Int64, true)).await?;
        table.upsert(with("age", 7)).await
    };
    let (saved, _) = futures::try_join!(slow.upsert(rows(&[(1, 11)])), fill).unwrap();
    assert_eq!((saved.version, row_at(&table, 4).await), (4, vec![Some(11), Some(7)]));
}

#[tokio::test(start_paused = true)]
async fn an_upsert_is_unavailable_only_if_even_its_contested_rows_outlast_the_lock() {
    for (upload, is_saved) in [(5 * SECOND, true), (7 * SECOND, false)] {
        let world = World::new(4);
        let table = world.uploading_table("t", &[&[(1, 10)]]).await;
        let slow = slow_by(&world, upload).await;
        let stream = async {
            for kg in 0..70 {
                table.upsert(rows(&[(1, kg)])).await.unwrap();
                sleep(SECOND).await;
            }
        };
        match futures::join!(slow.upsert(key()), stream).0 {
            Ok(Commit { version, .. }) if is_saved => {
                assert_eq!(row_at(&table, version).await, row_at(&table, version - 1).await);
            }
            lost => assert!(!is_saved && matches!(lost, Err(Error::Unavailable(_))), "{lost:?}"),
        }
        assert_eq!(table.version().await, Ok(71 + u64::from(is_saved)));
    }
}

#[tokio::test(start_paused = true)]
async fn six_writers_of_their_own_columns_of_one_key_all_land() {
    for (seed, via) in itertools::iproduct!(0..2, [Via::Direct, Via::Inbox]) {
        let world = World::new(seed);
        let table = world.uploading_table("t", &[]).await;
        let names = Vec::from_iter((1..=6).map(|number| format!("c{number}")));
        for name in &names {
            table.add_column(&Field::new(name, DataType::Int64, true)).await.unwrap();
        }
        world.bucket.set(|faults| faults.profile = Profile::S3);
        let write = async |(name, place): (&String, usize)| {
            let options = Options { via, ..Options::default() };
            let lake = Lake::new(world.bucket.clone(), world.env.clone(), options);
            let (table, mut saved) = (lake.table("t").await.unwrap(), Vec::new());
            for value in 0..3 {
                saved.push((table.upsert(with(name, value)).await.unwrap().version, place, value));
            }
            saved
        };
        let mut saved = join_all(names.iter().zip(1..).map(write)).await.concat();
        saved.sort_unstable();
        let mut row = vec![None; 7];
        for (version, place, value) in saved {
            row[place] = Some(value);
            assert_eq!(row_at(&table, version).await, row, "{seed} {via:?} {version}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_value_follows_a_name_that_is_freed_before_the_old_values_are_read_and_then_reused() {
    for (is_dropped, reused) in itertools::iproduct!([false, true], ["age", "spare"]) {
        let world = World::new(5);
        let table = world.uploading_table("t", &[&[(1, 10)]]).await;
        let column = |name| Field::new(name, DataType::Int64, true);
        for name in ["age", "spare"] {
            table.add_column(&column(name)).await.unwrap();
        }
        let slow = slow(&world).await;
        // One change comes during the first upload, and one during that of the row with its old values.
        let race = async {
            sleep(SECOND).await;
            match is_dropped {
                true => table.drop_column(reused).await.unwrap(),
                false => table.rename_column(reused, "other").await.unwrap(),
            };
            sleep(2 * SECOND).await;
            table.add_column(&column(reused)).await.unwrap();
        };
        let (saved, ()) = futures::join!(slow.upsert(with("age", 7)), race);
        saved.unwrap();
        let named = ScanOptions { filter: only("age = 7"), ..ScanOptions::default() };
        let found = pairs(&table.scan(named).await.unwrap()).await;
        assert_eq!(found, [(1, 10)], "{is_dropped} {reused}");
    }
}
