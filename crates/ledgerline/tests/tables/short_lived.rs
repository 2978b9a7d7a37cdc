//! Writers that end as soon as their commits have returned.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Verb};
use tokio::time::Instant;

use super::*;

/// A process whose checkpoints take a second, and never end once it has.
fn process(world: &World, has_ended: Arc<AtomicBool>) -> Lake {
    let dying = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    dying.script(move |_, _| has_ended.load(Relaxed).then_some(Fault::Rejected));
    let slow = Faulty::new(dying, world.env.clone(), Faults::default());
    let stall = Fault::Stall(Duration::from_secs(1));
    slow.script(move |verb, key| {
        (verb == Verb::Put && key.contains("/checkpoints/")).then_some(stall)
    });
    Lake::new(slow, world.env.clone(), Options { hedge: false, ..Options::default() })
}

#[tokio::test(start_paused = true)]
async fn a_log_is_checkpointed_though_none_of_its_writers_closes() {
    let world = World::new(1);
    let (id, mut held_up) = (world.uploading_table("t", &[]).await.id(), 0);
    for job in 0..100 {
        let (has_ended, began) = (Arc::<AtomicBool>::default(), Instant::now());
        let table = process(&world, has_ended.clone()).table_by_id(id, "t");
        for kg in 0..3 {
            table.append(rows(&[(job, kg)])).await.unwrap();
        }
        has_ended.store(true, Relaxed);
        held_up += usize::from(began.elapsed() >= Duration::from_secs(1));
    }
    assert!(held_up <= 4, "{held_up} jobs waited for a checkpoint");

    let reads = Arc::<AtomicUsize>::default();
    let (bucket, counted) =
        (Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default()), reads.clone());
    bucket.script(move |_, key| {
        counted.fetch_add(key.contains("/log/").into(), Relaxed);
        None
    });
    let reader = Lake::new(bucket, world.env.clone(), Options::default()).table_by_id(id, "t");
    assert_eq!(latest(&reader).await.len(), 300);
    assert!(reads.load(Relaxed) < 150, "{reads:?} reads of the log");
}
