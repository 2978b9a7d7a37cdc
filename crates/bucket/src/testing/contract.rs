//! What [`Bucket`] promises, as checks that panic.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;

use crate::{Bucket, Claim, Creation, Env, Hedging, Objects, Policy};

/// Runs every check on an empty bucket whose listings do not lag.
pub async fn check(bucket: Arc<dyn Bucket>) {
    let objects = Objects::new(bucket.clone(), Env::system(), Policy::default());
    objects.prepare_to_write().await.unwrap();
    objects.test_racing_writes().await.unwrap();
    writes_are_read_back(&*bucket).await;
    ranges_are_cut_to_fit(&*bucket).await;
    listings_are_sorted_and_resume(&*bucket).await;
    long_listings_are_whole(&objects).await;
    races_have_one_winner(&objects).await;
    objects_are_never_torn(&*bucket).await;
}

async fn read(bucket: &dyn Bucket, key: &str) -> Option<Bytes> {
    bucket.get(key, None).await.unwrap().map(|object| object.bytes)
}

async fn keys(bucket: &dyn Bucket, prefix: &str, after: Option<&str>) -> Vec<String> {
    let (mut keys, mut after) = (Vec::new(), after.map(str::to_owned));
    loop {
        let page = bucket.list(prefix, after.as_deref()).await.unwrap();
        let Some(last) = page.last() else { return keys };
        after = Some(last.key.clone());
        keys.extend(page.into_iter().map(|object| object.key));
    }
}

async fn writes_are_read_back(bucket: &dyn Bucket) {
    for key in ["basics/a", "basics/day=2027-01-01/ü +%20&.parquet"] {
        assert_eq!(read(bucket, key).await, None);
        assert_eq!(bucket.create(key, "first".into()).await, Ok(Creation::Created));
        assert_eq!(bucket.create(key, "second".into()).await, Ok(Creation::Contested));
        let object = bucket.get(key, None).await.unwrap().unwrap();
        assert_eq!(object.bytes, "first");
        let now = Env::system().now();
        assert!(
            now.since(object.modified).max(object.modified.since(now)) < Duration::from_secs(300)
        );
        assert_eq!(keys(bucket, "basics/", None).await, [key]);
        assert_eq!(read(bucket, "basics").await, None, "a folder is not an object");

        bucket.put(key, Bytes::new()).await.unwrap();
        assert_eq!(read(bucket, key).await, Some(Bytes::new()));
        bucket.delete(&[key.to_owned(), "basics/never".to_owned()]).await.unwrap();
        assert_eq!(read(bucket, key).await, None);
        assert_eq!(bucket.create(key, "third".into()).await, Ok(Creation::Created));
        bucket.delete(&[key.to_owned()]).await.unwrap();
    }
    bucket.delete(&[]).await.unwrap();
}

async fn ranges_are_cut_to_fit(bucket: &dyn Bucket) {
    bucket.put("ranges/a", "0123456789".into()).await.unwrap();
    for (range, expected) in [(2..5, "234"), (8..99, "89"), (3..3, ""), (10..12, ""), (50..60, "")]
    {
        let object = bucket.get("ranges/a", Some(range.clone())).await.unwrap().unwrap();
        assert_eq!(object.bytes, expected, "{range:?}");
        assert!(bucket.get("ranges/b", Some(range)).await.unwrap().is_none());
    }
}

async fn listings_are_sorted_and_resume(bucket: &dyn Bucket) {
    let sorted = ["list/a-1", "list/a/1", "list/a/2/x", "list/a0", "list/b"];
    for key in sorted.iter().rev().chain(&["list-not/a", "listing"]) {
        bucket.put(key, "abc".into()).await.unwrap();
    }
    assert_eq!(keys(bucket, "list/", None).await, sorted);
    assert_eq!(keys(bucket, "list/", Some("a")).await, sorted);
    assert_eq!(keys(bucket, "list/", Some("list/a/15")).await, sorted[2..]);
    for (index, after) in sorted.iter().enumerate() {
        assert_eq!(keys(bucket, "list/", Some(after)).await, sorted[index + 1..]);
    }
    assert!(keys(bucket, "nothing/", None).await.is_empty());
    assert!(keys(bucket, "", None).await.contains(&"listing".to_owned()));
    assert_eq!(bucket.list("list/", None).await.unwrap()[0].bytes, 3);
}

async fn long_listings_are_whole(objects: &Objects) {
    let all: Vec<_> = (0..1100).map(|number| format!("long/{number:04}")).collect();
    for some in all.chunks(32) {
        let puts = some.iter().map(|key| objects.put(key, Bytes::new(), Hedging::Idle));
        join_all(puts).await.into_iter().for_each(Result::unwrap);
    }
    assert_eq!(keys(&**objects.bucket(), "long/", None).await, all);
    objects.delete(&all[1..]).await.unwrap();
    assert_eq!(keys(&**objects.bucket(), "long/", None).await, all[..1]);
}

async fn races_have_one_winner(objects: &Objects) {
    for round in 0..20 {
        let key = format!("races/{round}");
        let bodies: Vec<_> = (0..16).map(|racer| Bytes::from(format!("racer {racer}"))).collect();
        let claims = bodies.iter().map(|body| objects.claim(&key, body.clone(), Hedging::Idle));
        let claims = join_all(claims).await;
        let stored = read(&**objects.bucket(), &key).await.unwrap();
        for (body, claim) in bodies.iter().zip(claims) {
            match claim.unwrap() {
                Claim::Won => assert_eq!(*body, stored),
                Claim::Lost(winner) => assert_eq!(winner, stored),
            }
        }
    }
}

async fn objects_are_never_torn(bucket: &dyn Bucket) {
    const LENGTH: usize = 200_000;
    let write = async {
        for fill in 0..20 {
            bucket.put("torn/a", vec![fill; LENGTH].into()).await.unwrap();
        }
    };
    let watch = async {
        for _ in 0..60 {
            if let Some(bytes) = read(bucket, "torn/a").await {
                assert!(bytes.len() == LENGTH && bytes.iter().all(|byte| *byte == bytes[0]));
            }
        }
    };
    futures::join!(write, watch);
}
