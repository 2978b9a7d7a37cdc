//! What the Python tests, which have the real writers of other formats, cannot reach.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::path::Path;
use std::sync::Once;

use arrow::array::{AsArray, RecordBatch, record_batch};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use ledgerline::{Batches, ChangeSplit, Error, Lake, Options, Result, ScanOptions, Split};
use ledgerline_adopt::{AdoptOptions, AdoptReport, adopt};
use parquet::arrow::ArrowWriter;
use tempfile::TempDir;

struct Rig {
    home: TempDir,
    lake: Lake,
}

impl Rig {
    /// A table that has adopted the rows 1 in Oslo and 2 in Lyon.
    async fn new() -> Self {
        let home = TempDir::new().unwrap();
        let options = Options { create: true, ..Options::default() };
        let lake = Lake::open(home.path().join("lake").to_str().unwrap(), options).unwrap();
        let rig = Self { home, lake };
        write(&rig.file("oslo"), 1);
        write(&rig.file("lyon"), 2);
        rig.adopt(&|_, _| {}).await.unwrap();
        rig
    }

    fn file(&self, depot: &str) -> std::path::PathBuf {
        self.home.path().join(format!("source/depot={depot}/a.parquet"))
    }

    async fn adopt(&self, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<AdoptReport> {
        let (source, mut options) = (self.home.path().join("source"), AdoptOptions::default());
        options.table.key = vec!["id".into()];
        adopt(&self.lake, "t", source.to_str().unwrap(), &options, progress).await
    }
}

fn write(path: &Path, id: i64) {
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    let (rows, file) = (record_batch!(("id", Int64, [id])).unwrap(), std::fs::File::create(path));
    let mut writer = ArrowWriter::try_new(file.unwrap(), rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    writer.close().unwrap();
}

async fn rows(streams: impl IntoIterator<Item = Batches>) -> Vec<String> {
    let mut rows = Vec::new();
    for stream in streams {
        for batch in stream.try_collect::<Vec<RecordBatch>>().await.unwrap() {
            let ids = batch["id"].as_primitive::<Int64Type>().values().iter();
            let depots = batch["depot"].as_string::<i32>().iter().flatten();
            rows.extend(ids.zip(depots).map(|(id, depot)| format!("{id} {depot}")));
        }
    }
    rows.sort();
    rows
}

#[tokio::test(flavor = "multi_thread")]
async fn splits_have_the_values_of_partitions() {
    let rig = Rig::new().await;
    let table = rig.lake.table("t").await.unwrap();
    let splits = table.scan(ScanOptions::default()).await.unwrap().splits(1).await.unwrap();
    let read = |it: &Split| Split::from_bytes(&it.to_bytes()).unwrap().read(&rig.lake).unwrap();
    assert_eq!(rows(splits.iter().map(read)).await, ["1 oslo", "2 lyon"]);

    let splits = table.changes(0, None).await.unwrap().splits(1).await.unwrap();
    let read = |it: &ChangeSplit| {
        ChangeSplit::from_bytes(&it.to_bytes()).unwrap().read(&rig.lake).unwrap()
    };
    assert_eq!(rows(splits.iter().map(read)).await, ["1 oslo", "2 lyon"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_lands_during_a_catch_up_stays() {
    for (is_append, expected) in [(true, &["1 oslo", "2 lyon", "9 rome"][..]), (false, &["2 lyon"])]
    {
        let (rig, once) = (Rig::new().await, Once::new());
        let table = rig.lake.table("t").await.unwrap();
        write(&rig.file("bern"), 1);
        let meanwhile = async || match is_append {
            true => {
                table
                    .append(record_batch!(("id", Int64, [9]), ("depot", Utf8, ["rome"])).unwrap())
                    .await
            }
            false => table.delete_keys(record_batch!(("id", Int64, [1])).unwrap()).await,
        };
        let runtime = tokio::runtime::Handle::current();
        let write = || _ = tokio::task::block_in_place(|| runtime.block_on(meanwhile())).unwrap();
        let outcome = rig.adopt(&|_, _| once.call_once(write)).await;
        assert!(matches!(outcome, Err(Error::AlreadyExists(_))), "{outcome:?}");
        assert_eq!(
            rows([table.scan(ScanOptions::default()).await.unwrap().stream()]).await,
            expected
        );
    }
}
