//! Verification names whichever object is damaged.

use crate::common::{HOUR, World};
use ledgerline_bucket::Bucket;
use ledgerline_format::{Error, Root, codec};

#[tokio::test(start_paused = true)]
async fn every_object_that_is_altered_or_lost_is_named() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, HOUR).await;
    for _ in 0..3 {
        for _ in 0..4 {
            process.append(table).await.unwrap();
        }
        process.kill_many(table).await.unwrap();
    }
    process.pin("p", table, 4, HOUR).await.unwrap();
    process.compact(table).await.unwrap();
    process.writer.close().await;
    let sound = world.process().verify(table).await.unwrap();
    assert_eq!((sound.commits, sound.files, sound.pins), (17, 13, 1));

    let mut keys = world.keys(table, "").await;
    keys.retain(|key| !key.ends_with("hint") && !key.contains("/end"));
    for key in &keys {
        let whole = world.bucket.get(key, None).await.unwrap().unwrap().bytes;
        let assert_named = async || {
            let outcome = world.process().verify(table).await;
            assert!(
                matches!(&outcome, Err(Error::Corrupt { key: named, .. }) if named == key),
                "{key}: {outcome:?}"
            );
        };
        if !key.contains("/data/") {
            world.bucket.put(key, whole.slice(..whole.len() - 1)).await.unwrap();
            assert_named().await;
        }
        world.bucket.delete(std::slice::from_ref(key)).await.unwrap();
        assert_named().await;
        world.bucket.put(key, whole).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_bookmark_or_receipt_is_named_until_it_is_deleted() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, HOUR).await;
    for _ in 0..3 {
        process.append(table).await.unwrap();
        tokio::time::sleep(HOUR / 600).await;
    }
    process.writer.close().await;
    let mut keys = world.keys(table, "").await;
    keys.retain(|key| key.contains("/end"));
    assert!(keys.len() > 3, "{keys:?}");
    for key in &keys {
        let whole = world.bucket.get(key, None).await.unwrap().unwrap().bytes;
        world.bucket.put(key, whole.slice(..whole.len() - 1)).await.unwrap();
        let outcome = world.process().verify(table).await;
        assert!(
            matches!(&outcome, Err(Error::Corrupt { key: named, .. }) if named == key),
            "{key}: {outcome:?}"
        );
        world.bucket.delete(std::slice::from_ref(key)).await.unwrap();
        world.process().verify(table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_intact_checkpoint_that_disagrees_with_the_log_is_named() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, HOUR).await;
    for _ in 0..20 {
        process.append(table).await.unwrap();
    }
    process.writer.close().await;
    let log = world.process().logs.log(table);
    let checkpoint = log.refresh().await.unwrap().state.checkpoints.iter().next().unwrap();
    let root =
        Root { manifest: Default::default(), ..log.root(checkpoint).await.unwrap().unwrap() };
    world.bucket.put(&log.root_key(checkpoint), codec::encode(&root)).await.unwrap();
    let outcome = world.process().verify(table).await;
    assert!(matches!(outcome, Err(Error::Corrupt { key, .. }) if key == log.root_key(checkpoint)));
}
