//! Writes a golden lake that uses every part of the format. `scripts/write-golden` runs it.

use std::sync::Arc;
use std::time::Duration;

use ledgerline::arrow::array::RecordBatch;
use ledgerline::arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use ledgerline::arrow::json::ReaderBuilder;
use ledgerline::{
    CompactOptions, Isolation, Lake, Options, Result, Table, TableOptions, Target, Token,
    VacuumOptions,
};
use ledgerline_bucket::{Bucket, Hedging, Memory};
use ledgerline_commit::{Edit, Local, Writer};
use ledgerline_expr::sql;
use ledgerline_format::{
    Action, Change, DataFile, Filter, Location, LogId, NamespaceEdit, Reservation, TableId,
};

use crate::{DAY, WRITTEN, env, options, resolves, root, transcript};

#[tokio::test(start_paused = true)]
#[ignore = "writes to tests/golden: run scripts/write-golden"]
async fn write_a_golden_lake() {
    let name = std::env::var("LEDGERLINE_GOLDEN").unwrap();
    let release = root().join(&name);
    std::fs::create_dir(&release).unwrap();
    let env = env(1, WRITTEN);
    let bucket = Arc::new(Memory::new(env.clone()));
    let index_sizes = if name == resolves::NAME { resolves::SIZES } else { options().index_sizes };
    let lake = Lake::new(bucket.clone(), env, Options { index_sizes, ..options() });
    if name == resolves::NAME { resolves::fill(&lake).await } else { fill(&lake).await }.unwrap();
    std::fs::write(release.join("expected.txt"), transcript(&lake).await.unwrap()).unwrap();
    lake.close().await;
    for object in bucket.list("", None).await.unwrap() {
        let path = release.join("lake").join(&object.key);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bucket.get(&object.key, None).await.unwrap().unwrap().bytes).unwrap();
    }
}

async fn fill(lake: &Lake) -> Result<()> {
    let key = vec!["id".to_owned()];
    let brief = TableOptions { key: key.clone(), retention: DAY, ..TableOptions::default() };
    let trimmed = lake.create_table("trimmed", &plain_schema(), &brief).await?;
    expire_some(lake, &trimmed).await?;

    let partition_by = vec!["depot".to_owned(), "bucket(2, id)".to_owned()];
    let options = TableOptions { key, partition_by, ..TableOptions::default() };
    let shipments = lake.create_table("shipments", &plain_schema(), &options).await?;
    change_rows(lake, &shipments).await?;

    let tx = lake.transaction(Isolation::Serializable);
    tx.table("trimmed").await?.append(plain([9])).await?;
    tx.table("shipments").await?.delete(sql("id = 2")).await?;
    tx.commit().await?;
    change_columns(&shipments).await?;

    let options = TableOptions { partition_by: vec!["day(seen)".into()], ..Default::default() };
    let types = lake.create_table("draft", &rich_schema(), &options).await?;
    types.append(parse(rich_schema(), RICH_ROWS)).await?;
    checkpoint(lake, types.id().into()).await?;
    let sparse = lake.create_table("sparse", &plain_schema(), &TableOptions::default()).await?;
    sparse.append(plain(0..24)).await?;
    sparse.delete(sql("id % 2 = 0")).await?;
    add_foreign(lake, &sparse).await?;
    add_packed(lake, &sparse).await?;
    reserve_all(lake, &sparse).await?;
    checkpoint(lake, sparse.id().into()).await?;
    create_filled(lake, &sparse).await?;
    list_keys(lake).await?;
    checkpoint(lake, LogId::Lake).await?;
    lake.rename_table("draft", "types").await?;
    add_chunks(&lake.create_table("dropped", &plain_schema(), &TableOptions::default()).await?)
        .await?;
    lake.drop_table("dropped").await
}

/// Leaves a fence, a floor, and a pin on a version that is under both.
async fn expire_some(lake: &Lake, table: &Table) -> Result<()> {
    table.append(plain([1, 2])).await?;
    lake.snapshot(None, None).await?.pin("opening", DAY * 365_000).await?;
    table.overwrite(plain([3, 4]), None).await?;
    for id in [5, 6] {
        table.append(plain([id])).await?;
        checkpoint(lake, table.id().into()).await?;
    }
    checkpoint(lake, LogId::Lake).await?;
    tokio::time::sleep(DAY * 3).await;
    table.delete(sql("id = 4")).await?;
    assert!(lake.vacuum(VacuumOptions::default(), |_, _| ()).await?.versions_expired > 0);
    Ok(())
}

async fn change_rows(lake: &Lake, table: &Table) -> Result<()> {
    let epoch = table.claim_writer("gps-7").await?.epoch;
    let token = Token { name: "gps-7".to_owned(), epoch, sequence: 812 };
    table.once(token).append(plain([1, 2, 3, 4])).await?;
    let kept = table.upsert(plain([4, 5])).await?.version;
    table.overwrite(plain([7]), Some(sql("depot = 'oslo'"))).await?;
    checkpoint(lake, table.id().into()).await?;
    table.restore(kept).await?;
    // Many keys, in rows that are gone again at once.
    let tx = lake.transaction(Isolation::default());
    tx.join(table)?.upsert(plain(1000..3200)).await?;
    tx.join(table)?.delete(sql("id >= 1000")).await?;
    tx.commit().await?;
    table.update(vec![("kg".to_owned(), sql("kg * 2"))], Some(sql("id = 1"))).await?;
    checkpoint(lake, table.id().into()).await?;
    assert!(table.compact(CompactOptions::default()).await?.files_added > 0);
    table.delete(sql("id = 5")).await?;
    // One change by key is resolved. Another is left to a manifest.
    table.upsert(plain([2])).await?;
    table.resolve().await?;
    table.delete_keys(plain([3])).await?;
    checkpoint(lake, table.id().into()).await
}

async fn change_columns(table: &Table) -> Result<()> {
    table.add_column(&Field::new("note", DataType::Utf8, true)).await?;
    table.rename_column("kg", "weight").await?;
    table.widen_column("weight", &DataType::Int64).await?;
    let row = r#"{"id": 8, "depot": null, "weight": 5000000000, "note": "fragile"}"#;
    table.append(parse(table.schema().await?, row)).await?;
    table.drop_column("note").await.map(drop)
}

/// Adds a copy of the table's first file, as another engine would have written it.
async fn add_foreign(lake: &Lake, table: &Table) -> Result<()> {
    let file = table.view(Target::Latest).await?.files(&Filter::ALL).await?.remove(0).file;
    let add = vec![copy_as_foreign(lake, table, file, table.id()).await?].into();
    table.commit_change(Change { add, ..Change::default() }, None).await.map(drop)
}

async fn copy_as_foreign(lake: &Lake, of: &Table, file: DataFile, to: TableId) -> Result<DataFile> {
    let objects = lake.logs().objects();
    let location = Location::Foreign { path: "copy.parquet".to_owned(), modified: objects.now() };
    let (_, original) = objects.read_shared(of.id(), vec![&file]).await?.remove(0);
    objects.put(&location.key(to).unwrap(), original, Hedging::Normal).await?;
    Ok(DataFile { location, within: None, ..file })
}

/// Adds rows through a committer that puts even one file in a pack.
async fn add_packed(lake: &Lake, table: &Table) -> Result<()> {
    let options = ledgerline_commit::Options { pack_bytes: 1, ..Default::default() };
    let writer = Writer::new(lake.logs().clone(), Arc::new(Local), options);
    let file = table.stage(plain([30, 31])).await?.files.remove(0);
    let key = file.location.key(table.id()).unwrap();
    let content = writer.objects().get(&key, None, Hedging::Normal).await?.unwrap().bytes;
    writer.objects().delete(&[key]).await?;
    let change = Change::from(vec![file.enclosing(content)]);
    let name = table.name().to_owned();
    let edit = Edit { table: table.id(), name, change: Some(change.into()), basis: None };
    writer.commit(vec![edit]).await?;
    writer.close().await;
    Ok(())
}

/// A table whose first list of keys is a file.
async fn list_keys(lake: &Lake) -> Result<()> {
    let options = TableOptions { key: vec!["id".to_owned()], ..Default::default() };
    let table = lake.create_table("listed", &plain_schema(), &options).await?;
    table.append(plain([1, 2, 3])).await?;
    table.delete_keys(plain([3].into_iter().chain(1000..2100))).await?;
    table.append(plain([4])).await?;
    checkpoint(lake, table.id().into()).await
}

/// As an engine's `CREATE TABLE AS` does, in a namespace. Then keeps it busy enough for a summary.
async fn create_filled(lake: &Lake, like: &Table) -> Result<()> {
    let (writer, to) = (lake.writer(), Some([("owner".to_owned(), "Ada".to_owned())].into()));
    let edit = NamespaceEdit { name: "sales".to_owned(), from: None, to };
    writer.record(LogId::Lake, Action::Namespace(edit)).await?.unwrap();

    let id = writer.reserve_table(std::time::Duration::ZERO).await?;
    let file = like.view(Target::Latest).await?.files(&Filter::ALL).await?.remove(0).file;
    let file = copy_as_foreign(lake, like, file, id).await?;
    let definition = like.definition().await?.as_ref().clone();
    writer.create_table_at(id, "sales.filled", definition, vec![file]).await?;
    let table = lake.table("sales.filled").await?;
    table.delete(sql("id = 0")).await?;
    checkpoint(lake, id.into()).await?;
    for row in 1..6 {
        tokio::time::sleep(Duration::from_millis(50)).await;
        table.delete(sql(format!("id = {row}"))).await?;
    }
    Ok(())
}

/// Adds a list long enough for chunks. Its files do not exist, so the table must not be read.
async fn add_chunks(table: &Table) -> Result<()> {
    let like = table.stage(plain([1])).await?.files.remove(0);
    let file =
        |n| DataFile { location: Location::Imported(format!("s3://old/{n}")), ..like.clone() };
    let change = Change { add: (0..2049).map(file).collect(), ..Change::default() };
    table.commit_change(change, None).await.map(drop)
}

/// Leaves the reservation of a compactor that died.
async fn reserve_all(lake: &Lake, table: &Table) -> Result<()> {
    let view = table.view(Target::Latest).await?;
    let files = view.files(&Filter::ALL).await?.iter().map(|live| live.id).collect();
    let reservation =
        Reservation { id: 7, files, seen: view.version(), lock: None, throttle: None };
    lake.writer().record(table.id().into(), Action::Reserve(reservation)).await?.unwrap();
    Ok(())
}

pub async fn checkpoint(lake: &Lake, log: LogId) -> Result<()> {
    let log = lake.logs().log(log);
    lake.writer().checkpoint(&log, &*log.refresh().await?).await.map(drop)
}

pub fn plain_schema() -> SchemaRef {
    let columns = [("id", DataType::Int64), ("depot", DataType::Utf8), ("kg", DataType::Int32)];
    Arc::new(Schema::new(columns.map(|(name, kind)| Field::new(name, kind, true)).to_vec()))
}

pub fn plain(ids: impl IntoIterator<Item = usize>) -> Vec<RecordBatch> {
    let depot = |id| ["lyon", "oslo"][id % 2];
    let row = |id| format!(r#"{{"id": {id}, "depot": "{}", "kg": {}}}"#, depot(id), id * 10);
    parse(plain_schema(), &ids.into_iter().map(row).collect::<String>())
}

fn rich_schema() -> SchemaRef {
    let field = |name, kind| Field::new(name, kind, true);
    let name = Field::new("keys", DataType::Utf8, false);
    Arc::new(Schema::new(vec![
        field("id", DataType::UInt64),
        field("open", DataType::Boolean),
        field("ratio", DataType::Float64),
        field("price", DataType::Decimal128(30, 2)),
        field("due", DataType::Date32),
        field("seen", DataType::Timestamp(TimeUnit::Microsecond, Some("+01:00".into()))),
        Field::new_list("stops", field("item", DataType::Utf8), true),
        Field::new_struct("size", vec![field("w", DataType::Int16)], true),
        Field::new_map("tags", "entries", name, field("values", DataType::Int8), false, true),
    ]))
}

const RICH_ROWS: &str = r#"
    {"id": 18446744073709551615, "open": true, "ratio": -0.5, "price": "12345678901234567890.25",
     "due": "1969-12-31", "seen": "2026-03-01T00:30:00+01:00", "stops": ["Gdańsk", null],
     "size": {"w": -3}, "tags": {"a": 1, "b": null}}
    {"id": 3}
"#;

fn parse(schema: SchemaRef, lines: &str) -> Vec<RecordBatch> {
    ReaderBuilder::new(schema).build(lines.as_bytes()).unwrap().map(Result::unwrap).collect()
}
