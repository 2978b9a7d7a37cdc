//! A fault that passes is no reason to give up a dropped table, though the user has named it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_bucket::Bucket;
use ledgerline_format::{DataFile, Error, TableId, layout};
use ledgerline_repair::{Repaired, repair_giving_up, repair_verifying};
use tokio::time::sleep;

use crate::common::{HOUR, MINUTE, World};
use crate::damaged::damage;

async fn dropped(world: &World) -> TableId {
    let process = world.process();
    let table = process.create("t", HOUR, HOUR).await;
    process.append(table).await.unwrap();
    process.writer.drop_table("t").await.unwrap();
    sleep(MINUTE).await;
    table
}

#[tokio::test(start_paused = true)]
async fn a_segment_reads_badly_for_a_moment() {
    let world = World::new(1);
    let (table, writer) = (dropped(&world).await, world.process().writer);
    let (key, ids) = (layout::segment(table.into(), 1), [table.to_string()]);
    let sound = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    damage(&world, table).await;
    let passes = async {
        sleep(Duration::from_millis(500)).await;
        world.bucket.put(&key, sound).await.unwrap();
    };
    let (report, ()) = tokio::join!(repair_giving_up(&writer, false, &ids), passes);
    assert_eq!(report, Ok(Repaired::default()));
    world.process().verify(table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_file_reads_badly_once() {
    let world = World::new(1);
    let (table, was_read) = (dropped(&world).await, AtomicBool::new(false));
    let check = |table, file: DataFile| {
        let bad = Error::corrupt(&file.location.key(table).unwrap(), "a bad read");
        let outcome = if was_read.swap(true, Relaxed) { Ok(()) } else { Err(bad) };
        std::future::ready(outcome).boxed()
    };
    let (writer, ids) = (world.process().writer, [table.to_string()]);
    assert_eq!(repair_verifying(&writer, false, &ids, &check).await, Ok(Repaired::default()));
    assert!(was_read.load(Relaxed));
    world.process().verify(table).await.unwrap();
}
