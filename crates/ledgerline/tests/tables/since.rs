//! A write with `since`, while appends keep coming whose keys only their files can tell.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use ledgerline::{Commit, Error, Lake, Options, Reason, Result, ScanOptions, Table, Target, Via};
use ledgerline_bucket::{Bucket, Creation, Failure, Listed, Object};
use ledgerline_expr::sql;
use ledgerline_format::codec;

use crate::{World, pairs, rows};

/// Starts a large append whenever a data file is read, and lets that read take its time.
#[derive(Debug)]
struct Provoking {
    bucket: Arc<dyn Bucket>,
    table: Table,
    appends: AtomicUsize,
    /// Which append has the key 7. Up to that one, a read waits until its append is saved.
    seven: Option<usize>,
}

fn evens(more: Option<(i64, i64)>) -> Vec<(i64, i64)> {
    (0..2100).map(|n| (2 * n, 0)).chain(more).collect()
}

#[async_trait::async_trait]
impl Bucket for Provoking {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        if key.contains("/data/") {
            let number = Some(self.appends.fetch_add(1, Ordering::SeqCst));
            let batch = rows(&evens((number == self.seven).then_some((7, 2))));
            let table = self.table.clone();
            let append = tokio::spawn(async move { table.append(batch).await });
            if number <= self.seven {
                append.await.unwrap().unwrap();
            } else {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
        self.bucket.get(key, range).await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.bucket.create(key, bytes).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.bucket.put(key, bytes).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.bucket.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.bucket.list(prefix, after).await
    }
}

/// What becomes of an upsert of the key 7, and that key's rows afterwards.
async fn upsert_beside_appends(seven: Option<usize>) -> (Result<Commit>, Vec<(i64, i64)>) {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(7, 0)], &evens(None)]).await;
    let (bucket, appends) = (world.bucket.clone(), AtomicUsize::new(0));
    let bucket = Arc::new(Provoking { bucket, table: table.clone(), appends, seven });
    let options = Options { via: Via::Direct, hedge: false, ..Options::default() };
    let late = Lake::new(bucket, world.env.clone(), options).table_by_id(table.id(), "t");
    let result = late.since(1).upsert(rows(&[(7, 1)])).await;
    (result, pairs(&table.scan(ScanOptions::matching(sql("id = 7"))).await.unwrap()).await)
}

#[tokio::test(start_paused = true)]
async fn it_is_not_starved() {
    let (result, sevens) = upsert_beside_appends(None).await;
    result.unwrap();
    assert_eq!(sevens, [(7, 1)]);
}

/// The first append lands before the write has a place, and the second once that place is lost.
#[tokio::test(start_paused = true)]
async fn it_sees_a_key_that_is_appended_while_it_looks() {
    for seven in [0, 1] {
        let (result, sevens) = upsert_beside_appends(Some(seven)).await;
        assert!(
            matches!(result, Err(Error::Conflict { reason: Reason::SameKey, .. })),
            "{result:?}"
        );
        assert_eq!(sevens, [(7, 0), (7, 2)]);
    }
}

/// The length of the newest commit's change, as a segment holds it.
async fn record_bytes(table: &Table) -> usize {
    let view = table.view(Target::Latest).await.unwrap();
    let commits = view.log_view().commits_after(view.version() - 1).await.unwrap();
    let commits: Vec<_> = commits.try_concat().await.unwrap();
    codec::body_bytes(&commits[0].change)
}

#[tokio::test(start_paused = true)]
async fn only_an_upsert_pays_for_its_keys_in_the_log() {
    let scattered = Vec::from_iter((0..1000).map(|n| (n * n * 7919, n)));
    let table = World::new(1).table("t", &[&scattered]).await;
    let append = record_bytes(&table).await;
    table.upsert(rows(&scattered)).await.unwrap();
    let upsert = record_bytes(&table).await;
    table.since(2).upsert(rows(&scattered)).await.unwrap();
    assert!(record_bytes(&table).await <= upsert, "the guard is not stored");
    assert!(append < 400 && upsert < 16 * 1000 + 600, "{append}, {upsert}");
}
