//! A process that has forgotten a log still knows how far that had got.

use std::time::Duration;

use ledgerline::{Error, VacuumOptions};
use ledgerline_bucket::Bucket;
use ledgerline_format::layout;
use tokio::time::sleep;

use super::*;

async fn forget(table: &Table) {
    for _ in 0..3 {
        sleep(Duration::from_secs(700)).await;
        table.lake().logs().lake();
    }
    assert!(!table.lake().logs().has_read(table.id()));
}

async fn end(world: &World, table: &Table) -> u64 {
    world.lake().logs().log(table.id()).refresh().await.unwrap().state.position
}

#[tokio::test(start_paused = true)]
async fn a_rollback_is_noticed() {
    for (has_written, later) in [(false, 0), (true, 0), (false, 3), (true, 3)] {
        let world = World::new(1);
        let writer = world.table("t", &[]).await;
        sleep(Duration::from_secs(120)).await;
        let (log, kept) = (writer.id().into(), end(&world, &writer).await);
        let bookmark = world.bucket.get(&layout::bookmark(log), None).await.unwrap().unwrap();
        writer.append(rows(&[(1, 1)])).await.unwrap();
        let reader = world.lake().table("t").await.unwrap();
        assert_eq!(latest(&reader).await, [(1, 1)]);
        let table = if has_written { writer } else { reader };
        forget(&table).await;

        let lost = kept + 1..=end(&world, &table).await;
        let keys = lost.flat_map(|at| [layout::segment(log, at), layout::receipt(log, at)]);
        world.bucket.delete(&Vec::from_iter(keys.chain([layout::hint(log)]))).await.unwrap();
        world.bucket.put(&layout::bookmark(log), bookmark.bytes).await.unwrap();
        let newcomer = world.lake().table("t").await.unwrap();
        for id in 0..later {
            newcomer.append(rows(&[(id, 0)])).await.unwrap();
        }
        for _ in 0..2 {
            assert!(matches!(table.version().await, Err(Error::Corrupt { .. })));
            assert!(table.append(rows(&[(2, 2)])).await.is_err());
            forget(&table).await;
        }
        assert_eq!(newcomer.version().await, Ok(later.cast_unsigned()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_grown_or_been_trimmed_is_not_taken_for_one() {
    for (appends, vacuums) in [(0, 0), (9, 0), (9, 3)] {
        let world = World::new(2);
        let table = world.table("t", &[&[(1, 1)]]).await;
        forget(&table).await;
        let other = world.lake().table("t").await.unwrap();
        for _ in 0..appends {
            other.append(rows(&[(2, 2)])).await.unwrap();
        }
        for _ in 0..vacuums {
            sleep(Duration::from_hours(63 * 24)).await;
            other.lake().vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
        }
        table.append(rows(&[(3, 3)])).await.unwrap();
        assert_eq!(latest(&table).await.len(), appends + 2);
    }
}
