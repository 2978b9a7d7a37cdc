//! A table whose log is damaged holds up nothing else, and can be dropped.

use crate::common::{FULL, HOUR, MINUTE, Process, World};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Listing, Profile, Verb};
use ledgerline_cleanup::{drop_table, pin, unpin, vacuum_lake, vacuum_lake_log, verify_agreement};
use ledgerline_commit::{Options, Writer};
use ledgerline_format::{Error, TableId, layout};
use ledgerline_log::Target;
use ledgerline_relay::{Router, Via};
use tokio::time::sleep;

async fn filled(process: &Process, name: &str) -> TableId {
    let table = process.create(name, MINUTE, MINUTE).await;
    process.append(table).await.unwrap();
    table
}

pub async fn damage(world: &World, table: TableId) {
    world.bucket.delete(&[layout::hint(table.into())]).await.unwrap();
    world.bucket.put(&layout::segment(table.into(), 1), "damaged".into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn other_tables_are_purged() {
    let world = World::new(1);
    let (process, mut dropped) = (world.process(), Vec::new());
    let live = filled(&process, "live").await;
    for name in 0..9 {
        dropped.push(filled(&process, &format!("t{name}")).await);
        process.writer.drop_table(&format!("t{name}")).await.unwrap();
    }
    dropped.sort();
    damage(&world, live).await;
    damage(&world, dropped[0]).await;
    sleep(HOUR).await;
    let outcome = vacuum_lake_log(&world.process().writer, FULL).await;
    assert!(matches!(outcome, Err(Error::Corrupt { .. })), "{outcome:?}");
    for table in &dropped[1..] {
        assert_eq!(world.keys(*table, "data/").await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn it_can_be_dropped_once_no_pin_holds_it_and_then_takes_no_commit() {
    let world = World::new(1);
    let (holder, process) = (world.process(), world.process());
    holder.faulty.set(|faults| faults.profile = Profile::S3);
    let (table, _) = (filled(&holder, "t").await, filled(&holder, "other").await);
    holder.pin("p", table, 1, HOUR).await.unwrap();
    for _ in 0..40 {
        holder.append(table).await.unwrap();
    }
    sleep(MINUTE / 60).await;
    damage(&world, table).await;
    assert!(matches!(drop_table(&process.writer, "t").await, Err(Error::InvalidInput(_))));
    unpin(&process.writer, "p").await.unwrap();
    drop_table(&process.writer, "t").await.unwrap();
    assert!(holder.append(table).await.is_err());

    assert_ne!(filled(&process, "t").await, table);
    let views = process.logs.snapshot(None, None).await.unwrap().into_iter().collect();
    pin(&process.writer, "all", &views, HOUR).await.unwrap();
    verify_agreement(&process.logs).await.unwrap();
    for (days, purged) in [(61, 0), (2, 1)] {
        sleep(HOUR * 24 * days).await;
        let report = vacuum_lake(&process.writer, FULL, |_, _| ()).await.unwrap();
        assert_eq!(report.tables_purged, purged);
        assert_eq!(world.keys(table, "data/").await.is_empty(), purged == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_stops_a_holder_however_far_the_listing_lags() {
    let world = World::new(1);
    let (holder, process) = (world.process(), world.process());
    holder.faulty.set(|faults| faults.profile = Profile::S3);
    process.faulty.set(|faults| faults.listing = Listing::Lagging(HOUR));
    let table = filled(&holder, "t").await;
    for _ in 0..105 {
        holder.append(table).await.unwrap();
    }
    sleep(MINUTE / 60).await;
    damage(&world, table).await;
    drop_table(&process.writer, "t").await.unwrap();
    assert!(holder.append(table).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn damage_that_passes_does_not_cost_a_dropped_table_its_past() {
    let world = World::new(1);
    let table = filled(&world.process(), "t").await;
    let key = layout::segment(table.into(), 1);
    let sound = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    damage(&world, table).await;
    let process = world.process();
    let mend = async {
        sleep(MINUTE / 120).await;
        world.bucket.put(&key, sound).await.unwrap();
    };
    tokio::join!(drop_table(&process.writer, "t"), mend).0.unwrap();
    assert_eq!(world.process().files(table, Target::Version(1)).await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_lake_keeps_the_verdicts_of_a_table_whose_log_is_lost() {
    let world = World::new(1);
    let process = world.process();
    let lost = filled(&process, "lost").await;
    for name in 0..70 {
        process.create(&format!("t{name}"), MINUTE, MINUTE).await;
    }
    process.writer.close().await;
    world.bucket.delete(&world.keys(lost, "").await).await.unwrap();
    sleep(HOUR).await;
    let outcome = vacuum_lake(&world.process().writer, FULL, |_, _| ()).await;
    assert!(matches!(outcome, Err(Error::Corrupt { .. })), "{outcome:?}");
    assert_eq!(world.process().logs.lake().refresh().await.unwrap().floors.count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_drop_whose_verdict_is_late_is_not_called_a_failure() {
    let world = World::new(1);
    let table = filled(&world.process(), "t").await;
    damage(&world, table).await;
    let process = world.process();
    process.faulty.script(|verb, key| {
        (verb == Verb::Create && key.starts_with("lake/log/")).then_some(Fault::Stall(HOUR))
    });
    let router = Router::new(process.logs.objects().clone(), Via::Direct, None);
    let options =
        Options { timeout: MINUTE, checkpoint_every: 6, is_server: false, ..Default::default() };
    let outcome = drop_table(&Writer::new(process.logs.clone(), router, options), "t").await;
    assert!(matches!(outcome, Err(Error::Indeterminate(_))), "{outcome:?}");
    drop_table(&world.process().writer, "t").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_that_is_damaged_after_its_drop_stays_for_its_own_retention_and_its_pins() {
    const DAY: std::time::Duration = std::time::Duration::from_hours(24);
    for (retention, pinned) in [(DAY * 100, MINUTE), (MINUTE, DAY * 100)] {
        let world = World::new(1);
        let process = world.process();
        let table = process.create("t", retention, MINUTE).await;
        process.append(table).await.unwrap();
        process.pin("p", table, 1, pinned).await.unwrap();
        drop_table(&process.writer, "t").await.unwrap();
        process.writer.close().await;
        damage(&world, table).await;
        for (days, is_purged) in [(99, false), (2, true)] {
            sleep(DAY * days).await;
            let outcome = vacuum_lake_log(&world.process().writer, FULL).await;
            assert_eq!(world.keys(table, "data/").await.is_empty(), is_purged, "{outcome:?}");
        }
        vacuum_lake_log(&world.process().writer, FULL).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_cleaner_that_paused_before_it_was_created_leaves_its_files() {
    let world = World::new(1);
    let (process, cleaner) = (world.process(), world.process());
    filled(&process, "other").await;
    cleaner
        .faulty
        .script(|verb, key| (verb == Verb::List && key == "tables/").then_some(Fault::Stall(HOUR)));
    let meanwhile = async {
        sleep(MINUTE).await;
        let table = filled(&process, "t").await;
        sleep(MINUTE).await;
        damage(&world, table).await;
        drop_table(&world.process().writer, "t").await.unwrap();
        table
    };
    let (report, table) = tokio::join!(vacuum_lake_log(&cleaner.writer, FULL), meanwhile);
    report.unwrap();
    assert_eq!(world.keys(table, "data/").await.len(), 1);
}
