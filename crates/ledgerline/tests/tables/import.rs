//! Importing files in place.

use std::fs;
use std::path::Path;
use std::time::Duration;

use ledgerline::arrow::array::record_batch;
use ledgerline::{CompactOptions, Error, VacuumOptions};
use ledgerline_adopt::{ImportOptions, ImportReport};

use super::*;

pub fn write(folder: &Path, name: &str, batch: &RecordBatch) {
    fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
    let file = fs::File::create(folder.join(name)).unwrap();
    let mut writer = parquet::arrow::ArrowWriter::try_new(file, batch.schema(), None).unwrap();
    writer.write(batch).unwrap();
    writer.close().unwrap();
}

async fn import(lake: &Lake, place: &Path, only_new: bool) -> Result<ImportReport> {
    let table = TableOptions { retention: Duration::from_secs(600), ..TableOptions::default() };
    ledgerline_adopt::import(
        lake,
        "t",
        place.to_str().unwrap(),
        &ImportOptions { only_new, table, ..Default::default() },
        |_, _| (),
    )
    .await
}

fn three_files() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    write(folder.path(), "a.parquet", &rows(&[(1, 1), (2, 2)]));
    write(folder.path(), "kg=3/b c%20.parquet", &rows(&[(3, 3)]));
    write(folder.path(), "empty.parquet", &rows(&[]));
    write(folder.path(), "_temporary/unfinished.parquet", &rows(&[(9, 9)]));
    fs::write(folder.path().join("notes.txt"), "no rows").unwrap();
    folder
}

#[tokio::test(start_paused = true)]
async fn files_are_added_once_and_never_deleted() {
    let (folder, lake) = (three_files(), World::new(1).lake());
    let report = import(&lake, folder.path(), false).await.unwrap();
    assert_eq!((report.created, report.files, report.rows, report.skipped), (true, 2, 3, 1));
    assert_eq!(report.left_out, ["_temporary/unfinished.parquet", "notes.txt"]);
    let table = lake.table("t").await.unwrap();
    assert_eq!(latest(&table).await, [(1, 1), (2, 2), (3, 3)]);
    assert_eq!(table.compact(CompactOptions::background()).await.unwrap().attempts, 0);

    table.delete(sql("id = 2")).await.unwrap();
    for _ in ["live", "rewritten"] {
        for place in ["", "kg=3/..", "a.parquet"] {
            let again = import(&lake, &folder.path().join(place), false).await;
            assert!(matches!(again, Err(Error::AlreadyExists(_))), "{again:?}");
        }
        table.compact(CompactOptions::default()).await.unwrap();
    }
    write(folder.path(), "000000_0", &rows(&[(4, 4)]));
    assert_eq!(import(&lake, folder.path(), true).await.unwrap().files, 1);

    table.compact(CompactOptions::default()).await.unwrap();
    tokio::time::sleep(Duration::from_hours(24)).await;
    let full = VacuumOptions { full: true, ..VacuumOptions::default() };
    assert!(table.vacuum(full).await.unwrap().versions_expired > 0);
    assert!(folder.path().join("a.parquet").exists());
    assert_eq!(import(&lake, folder.path(), true).await.unwrap().files, 0);
    assert_eq!(latest(&table).await, [(1, 1), (3, 3), (4, 4)]);
}

#[tokio::test(start_paused = true)]
async fn a_file_is_remembered_after_any_number_of_imports_and_through_restores() {
    let (folder, world) = (tempfile::tempdir().unwrap(), World::new(4));
    let lake = world.lake();
    // So many that their hashes leave the root for a piece, and a restore's edit for a file.
    for id in 0..1500 {
        write(folder.path(), &format!("{}/{id}.parquet", id % 300), &rows(&[(id, 0)]));
    }
    for part in 0..300 {
        import(&lake, &folder.path().join(part.to_string()), true).await.unwrap();
    }
    let table = lake.table("t").await.unwrap();
    assert!(table.compact(CompactOptions::default()).await.unwrap().files_removed >= 1500);
    let whole = table.view(Target::Latest).await.unwrap().version();
    table.restore(0).await.unwrap();
    table.restore(whole).await.unwrap();
    for id in 0..70 {
        table.append(rows(&[(-1 - id, 0)])).await.unwrap();
        tokio::time::sleep(Duration::from_secs(60)).await;
    }
    tokio::time::sleep(Duration::from_hours(24)).await;
    let full = VacuumOptions { full: true, ..VacuumOptions::default() };
    assert!(table.vacuum(full).await.unwrap().versions_expired > 300);

    write(folder.path(), "new.parquet", &rows(&[(1500, 0)]));
    let report = import(&world.lake(), folder.path(), true).await.unwrap();
    assert_eq!((report.files, report.skipped), (1, 1500));
}

#[tokio::test]
async fn no_part_of_another_formats_table_is_imported() {
    let lake = Lake::open("memory://", Options::default()).unwrap();
    for (marker, format) in [
        ("_delta_log/00000000000000000000.json", "Delta"),
        ("metadata/00001-3f2a.metadata.json", "Iceberg"),
        ("metadata/3f2a-m0.avro", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("snapshot/snapshot-1", "Paimon"),
        ("_spark_metadata/0", "Spark"),
    ] {
        let home = tempfile::tempdir().unwrap();
        write(home.path(), "t/data/0/a.parquet", &rows(&[(1, 1)]));
        write(&home.path().join("t"), marker, &rows(&[]));
        for place in ["", "t", "t/data", "t/data/0", "t/data/0/a.parquet"] {
            let error = import(&lake, &home.path().join(place), false).await.unwrap_err();
            assert!(matches!(&error, Error::InvalidInput(why) if why.contains(format)), "{error}");
        }
    }
    // A neighbour of tables is no table, even where a namespace has a marker's name.
    let home = tempfile::tempdir().unwrap();
    write(home.path(), "metadata/t/metadata/1.metadata.json", &rows(&[]));
    write(home.path(), "snapshot", &rows(&[]));
    write(home.path(), "plain/a.parquet", &rows(&[(1, 1)]));
    assert_eq!(import(&lake, &home.path().join("plain"), false).await.unwrap().rows, 1);
}

#[tokio::test(start_paused = true)]
async fn of_racing_imports_one_is_saved_and_a_restore_undoes_it() {
    let (folder, world) = (three_files(), World::new(2));
    let lakes = Vec::from_iter((0..8).map(|_| world.lake()));
    let imports = lakes.iter().map(|lake| import(lake, folder.path(), false));
    let results = futures::future::join_all(imports).await;
    assert_eq!(results.iter().filter(|r| matches!(r, Err(Error::AlreadyExists(_)))).count(), 7);
    let table = lakes[0].table("t").await.unwrap();
    assert_eq!(latest(&table).await.len(), 3);
    table.restore(0).await.unwrap();
    assert_eq!(import(&lakes[0], folder.path(), false).await.unwrap().rows, 3);
}

#[tokio::test(start_paused = true)]
async fn compaction_sorts_imported_rows_into_their_partitions() {
    let (folder, lake) = (three_files(), World::new(3).lake());
    let options = TableOptions { partition_by: vec!["kg".to_owned()], ..TableOptions::default() };
    let table = lake.create_table("t", &schema(), &options).await.unwrap();
    import(&lake, folder.path(), false).await.unwrap();
    for id in 10..20 {
        table.append(rows(&[(id, 2)])).await.unwrap();
    }
    let twos = ScanOptions { filter: only("kg = 2"), ..ScanOptions::default() };
    assert_eq!(pairs(&table.scan(twos.clone()).await.unwrap()).await.len(), 11);
    table.compact(CompactOptions::default()).await.unwrap();
    let scan = table.scan(twos).await.unwrap();
    assert_eq!((scan.files().await.unwrap().len(), pairs(&scan).await.len()), (1, 11));
}

#[tokio::test]
async fn folders_that_would_give_wrong_rows_are_refused_and_make_no_table() {
    let home = tempfile::tempdir().unwrap();
    let lake =
        Lake::open(home.path().to_str().unwrap(), Options { create: true, ..Options::default() })
            .unwrap();
    let text = record_batch!(("id", Utf8, ["x"]), ("kg", Int64, [1])).unwrap();
    for (name, batch, word) in [
        ("day=1/z.parquet", rows(&[(1, 1)]), "Hive"),
        ("_delta_log/0.checkpoint.parquet", rows(&[]), "Delta"),
        ("z.parquet", text, "does not fit"),
    ] {
        let folder = three_files();
        write(folder.path(), name, &batch);
        let error = import(&lake, folder.path(), false).await.unwrap_err();
        assert!(matches!(&error, Error::InvalidInput(why) if why.contains(word)), "{error}");
    }
    let folder = three_files();
    write(folder.path(), "day=1/z.parquet", &rows(&[(1, 1)]));
    std::os::unix::fs::symlink("../kg=3", folder.path().join("day=1/more")).unwrap();
    fs::write(folder.path().join("kg=3/rows.csv"), "id,kg\n5,3\n").unwrap();
    for (place, word) in [("day=1/z.parquet", "Hive"), ("day=1", "link"), ("kg=3", "rows.csv")] {
        let error = import(&lake, &folder.path().join(place), false).await.unwrap_err();
        assert!(matches!(&error, Error::InvalidInput(why) if why.contains(word)), "{error}");
    }
    let other = lake.create_table("other", &schema(), &TableOptions::default()).await.unwrap();
    other.append(rows(&[(1, 1)])).await.unwrap();
    for place in ["", "tables"] {
        let own = import(&lake, &home.path().join(place), false).await.unwrap_err();
        assert!(own.to_string().contains("cleanup may delete"), "{own}");
    }
    assert!(matches!(import(&lake, &home.path().join("no"), false).await, Err(Error::NotFound(_))));
    assert_eq!(lake.tables().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_restore_copies_an_imported_file_by_the_names_that_its_columns_had() {
    let (folder, lake) = (three_files(), World::new(1).lake());
    import(&lake, folder.path(), false).await.unwrap();
    let table = lake.table("t").await.unwrap();
    table.rename_column("kg", "weight").await.unwrap();
    let deleted = table.delete(sql("id = 2")).await.unwrap().version;
    table.rename_column("id", "kg").await.unwrap();
    table.compact(CompactOptions::default()).await.unwrap();
    table.restore(deleted).await.unwrap();
    assert_eq!(latest(&table).await, [(1, 1), (3, 3)]);
    let view = table.view(ledgerline::Target::Latest).await.unwrap();
    let files = view.files(&ledgerline::Filter::ALL).await.unwrap();
    let copies = files.iter().filter(|live| live.file.stored_ids.is_some());
    assert_eq!(copies.map(|live| live.file.rows).sum::<u64>(), 1);
    let again = import(&lake, folder.path(), false).await;
    assert!(matches!(again, Err(Error::AlreadyExists(_))), "{again:?}");
    table.verify().await.unwrap();
}
