//! Compaction: what it rewrites, and what it leaves.

use ledgerline::{CompactOptions, Effort};

use super::*;

async fn file_rows(table: &Table) -> Vec<u64> {
    let mut files = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
    files.sort_by_key(|live| live.first_row);
    files.iter().map(|live| live.file.rows).collect()
}

#[tokio::test(start_paused = true)]
async fn small_files_become_one_without_their_dead_rows() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 1), (2, 2)], &[(3, 3)], &[(4, 4), (5, 5)]]).await;
    let before = table.delete("id = 2 or id = 3").await.unwrap().version;
    let report = table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!((report.files_removed, report.files_added, report.rows_dropped), (3, 1, 2));
    assert_eq!(file_rows(&table).await, [3]);
    assert_eq!(latest(&table).await, [(1, 1), (4, 4), (5, 5)]);
    assert_eq!(pairs(&table.scan(ScanOptions::version(before)).await.unwrap()).await.len(), 3);
    let full = CompactOptions { effort: Effort::Full, ..CompactOptions::default() };
    assert_eq!(table.compact(full).await.unwrap().attempts, 0);

    table.delete("id > 0").await.unwrap();
    table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!((file_rows(&table).await, latest(&table).await), (vec![], vec![]));
}

#[tokio::test(start_paused = true)]
async fn forty_compactors_that_start_together_write_nothing_twice() {
    let world = World::new(2);
    let table = world.table("t", &[]).await;
    let mut staged = Vec::new();
    for id in 0..600 {
        staged.push(table.stage(rows(&[(id, id)])).await.unwrap());
    }
    table.commit(staged).await.unwrap();
    let options = CompactOptions { target_bytes: Some(16 << 10), ..CompactOptions::default() };
    let runs = (0..40).map(|_| {
        let (table, options) = (world.lake().table_by_id(table.id(), "t"), options.clone());
        tokio::spawn(async move { table.compact(options).await.unwrap() })
    });
    let reports = futures::future::try_join_all(Vec::from_iter(runs)).await.unwrap();
    assert!(reports.iter().all(|report| report.conflicts == 0 && report.bytes_wasted == 0));
    assert!(reports.iter().filter(|report| report.commits > 0).count() > 3, "they share the work");
    assert!(reports.iter().any(|report| report.yielded > 0), "they did race");
    assert!(file_rows(&table).await.len() < 10);
    assert_eq!(latest(&table).await, Vec::from_iter((0..600).map(|id| (id, id))));
}
