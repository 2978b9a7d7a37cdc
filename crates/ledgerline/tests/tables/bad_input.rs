use futures::stream;
use ledgerline::arrow::array::{RecordBatch, record_batch};
use ledgerline::arrow::datatypes::{DataType, Field};
use ledgerline::{Error, Isolation, Rows, ScanOptions, TableOptions, Target, Time, Token};
use ledgerline_bucket::Bucket;
use ledgerline_expr::sql;

use crate::{World, latest, only, rows, schema, set};

macro_rules! assert_fails {
    ($kind:ident: $($call:expr),+ $(,)?) => {$({
        let result = Box::pin($call).await.map(drop);
        assert!(matches!(result, Err(Error::$kind { .. })), "{}: {result:?}", stringify!($call));
    })+};
}

fn misfits() -> [RecordBatch; 4] {
    [
        record_batch!(("id", Int64, [1]), ("typo", Int64, [1])),
        record_batch!(("id", Utf8, ["1"])),
        record_batch!(("id", Int64, [None::<i64>])),
        record_batch!(("kg", Int64, [1])),
    ]
    .map(Result::unwrap)
}

#[tokio::test(start_paused = true)]
async fn a_bad_write_changes_nothing() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10), (2, 0)]]).await;
    for batch in misfits() {
        assert_fails!(InvalidInput:
            table.append(vec![rows(&[(5, 50)]), batch.clone()]),
            table.upsert(batch.clone()),
            table.overwrite(batch, None),
        );
    }
    let nameless = table.once(Token { name: String::new(), epoch: 0, sequence: 0 });
    assert_fails!(InvalidInput:
        table.upsert(vec![rows(&[(5, 50)]), rows(&[(6, 60), (5, 51)])]),
        table.overwrite(rows(&[(5, 50)]), only("id < 5")),
        table.delete(sql("kg >")),
        table.delete(sql("weight > 1")),
        table.delete(sql("id / kg = 1")),
        table.update(set("kg", "id / kg"), None),
        table.update(set("kg", "'heavy'"), None),
        table.update(set("id", "null"), None),
        table.update(set("weight", "1"), None),
        table.update(Vec::new(), None),
        table.drop_column("id"),
        table.widen_column("kg", &DataType::Int32),
        nameless.append(rows(&[])),
    );
    let taken = Field::new("kg", DataType::Int8, true);
    assert_fails!(AlreadyExists: table.add_column(&taken), table.rename_column("kg", "id"));
    assert_fails!(NotFound: table.restore(2), table.drop_column("weight"));
    let broken = [Ok(rows(&[(5, 50)])), Err(Error::Unavailable("the source broke".to_owned()))];
    assert_fails!(Unavailable: table.append(Rows::stream(stream::iter(broken))));
    assert_eq!((table.version().await, latest(&table).await), (Ok(1), vec![(1, 10), (2, 0)]));
}

#[tokio::test(start_paused = true)]
async fn a_bad_read_or_name_says_so() {
    let world = World::new(1);
    let (table, lake) = (world.table("t", &[&[(1, 10)]]).await, world.lake());
    let (schema, plain, unknown) = (schema(), TableOptions::default(), ["nope".to_owned()]);
    let keyless = lake.create_table("keyless", &schema, &plain).await.unwrap();
    assert_fails!(InvalidInput:
        lake.table("../x"),
        lake.create_table("../x", &schema, &plain),
        lake.rename_table("t", ""),
        keyless.upsert(rows(&[(1, 10)])),
        table.scan(ScanOptions { columns: Some(unknown.to_vec()), ..Default::default() }),
        table.scan(ScanOptions::matching(sql("kg"))),
        table.changes(1, Some(0)),
    );
    assert_fails!(AlreadyExists: lake.create_table("t", &schema, &plain), lake.rename_table("keyless", "t"));
    assert_fails!(NotFound:
        lake.table("nope"),
        lake.drop_table("nope"),
        lake.snapshot(Some(&unknown), None),
        table.scan(ScanOptions::version(2)),
        table.view(Target::AsOf(Time(0))),
        table.changes(u64::MAX, None),
    );
    assert!(lake.snapshot(None, Some(Time(0))).await.unwrap().tables().is_empty());
    assert!(table.history(0).await.unwrap().is_empty());
    assert_eq!(table.history(usize::MAX).await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_handle_follows_a_rename_and_ends_with_a_drop() {
    let world = World::new(1);
    let (table, lake) = (world.table("t", &[]).await, world.lake());
    lake.rename_table("t", "u").await.unwrap();
    table.append(rows(&[(1, 10)])).await.unwrap();
    assert_eq!(latest(&lake.table("u").await.unwrap()).await, [(1, 10)]);

    lake.drop_table("u").await.unwrap();
    let successor = world.table("u", &[]).await;
    assert_fails!(NotFound:
        table.append(rows(&[(2, 20)])),
        table.version(),
        table.scan(ScanOptions::default()),
        table.scan(ScanOptions::version(2)),
        table.history(1),
    );
    assert_eq!(table.scan(ScanOptions::version(1)).await.unwrap().count().await, Ok(1));
    assert_eq!(latest(&successor).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_failed_in_a_transaction_does_not_count_as_saved() {
    let table = World::new(1).table("t", &[]).await;
    let transaction = table.lake().transaction(Isolation::default());
    let inside = transaction.join(&table).unwrap();
    let batch = inside.once(Token { name: "w".to_owned(), epoch: 0, sequence: 1 });
    batch.append(misfits().to_vec()).await.unwrap_err();
    inside.append(rows(&[(1, 10)])).await.unwrap();
    transaction.commit().await.unwrap();
    assert_eq!(table.writer("w").await.unwrap().sequence, None);
}

#[tokio::test(start_paused = true)]
async fn a_missing_file_of_a_retained_version_is_corruption() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    let scan = table.scan(ScanOptions::default()).await.unwrap();
    let key = table.lake().path(table.id(), &scan.files().await.unwrap()[1].file.location);
    world.bucket.delete(std::slice::from_ref(&key)).await.unwrap();
    assert_eq!(scan.collect().await, Err(Error::missing(&key)));
}

#[tokio::test(start_paused = true)]
async fn changes_cannot_span_a_restore_that_narrows_a_column() {
    let lake = World::new(1).lake();
    let narrow = record_batch!(("id", Int8, [1])).unwrap();
    let table = lake.create_table("t", &narrow.schema(), &TableOptions::default()).await.unwrap();
    table.widen_column("id", &DataType::Int64).await.unwrap();
    table.append(record_batch!(("id", Int64, [1000])).unwrap()).await.unwrap();
    table.restore(0).await.unwrap();
    assert_eq!(table.schema().await.unwrap(), narrow.schema());
    assert_fails!(InvalidInput: table.changes(0, None));
    table.changes(0, Some(2)).await.unwrap().collect().await.unwrap();
}
