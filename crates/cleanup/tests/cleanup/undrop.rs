//! An undrop gives the whole table or a refusal, whatever cleanup does meanwhile.

use std::sync::atomic::Ordering::SeqCst;

use ledgerline_bucket::Hedging;
use ledgerline_cleanup::{drop_table, vacuum_lake, vacuum_lake_log};
use ledgerline_format::{Action, Change, Error, Result, TableId, layout};
use ledgerline_log::Target;
use tokio::time::sleep;

use crate::common::{FULL, HOUR, MINUTE, Process, World, definition};
use crate::damaged::damage;

/// A dropped table of two files, with a checkpoint after the drop, whose retention is over.
async fn overdue(process: &Process, is_pinned: bool) -> TableId {
    let new = definition(MINUTE, MINUTE);
    let table = process.writer.create_table("t", new).await.unwrap().id.table;
    process.append(table).await.unwrap();
    if is_pinned {
        process.pin("p", table, 1, HOUR * 99).await.unwrap();
    }
    process.append(table).await.unwrap();
    drop_table(&process.writer, "t").await.unwrap();
    process.writer.record(table.into(), Action::Nothing).await.unwrap().unwrap();
    let log = process.logs.log(table);
    let head = log.refresh().await.unwrap();
    assert!(head.state.table.dropped);
    process.writer.checkpoint(&log, &head).await.unwrap();
    sleep(MINUTE * 2).await;
    table
}

async fn undrop(process: &Process, table: TableId) -> Result<()> {
    process.writer.undrop_table(table, "t", Change::default()).await.map(drop)
}

/// Says whether the table is back, and checks that it then has all its files.
async fn is_back(world: &World, table: TableId, outcome: Result<()>) -> bool {
    let reader = world.process();
    let is_named = reader.writer.table_id("t").await.is_ok();
    match outcome {
        Ok(()) => assert!(is_named),
        Err(Error::CommitUnknown(_)) => {}
        Err(Error::NotFound(_) | Error::Unavailable(_)) => assert!(!is_named),
        Err(error) => unreachable!("{error}"),
    }
    if is_named {
        assert_eq!(reader.files(table, Target::Latest).await.unwrap().len(), 2);
        assert_eq!(world.keys(table, "data/").await.len(), 2);
        reader.verify(table).await.unwrap();
    }
    is_named
}

#[tokio::test(start_paused = true)]
async fn either_side_may_freeze_before_any_request() {
    for (is_pinned, cleaner_freezes) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut endings = Vec::new();
        for step in 0.. {
            let world = World::new(step);
            let (user, cleaner) = (world.process(), world.process());
            let table = overdue(&world.process(), is_pinned).await;
            let requests =
                if cleaner_freezes { &cleaner } else { &user }.freeze_at(step, MINUTE / 3);
            let turn = |is_first| sleep(if is_first { Default::default() } else { MINUTE / 6 });
            let (outcome, cleaned) = tokio::join!(
                async {
                    turn(!cleaner_freezes).await;
                    undrop(&user, table).await
                },
                async {
                    turn(cleaner_freezes).await;
                    vacuum_lake(&cleaner.writer, FULL, |_, _| {}).await
                }
            );
            cleaned.unwrap();
            endings.push(is_back(&world, table, outcome).await);
            if requests.load(SeqCst) <= step {
                break;
            }
        }
        assert!(endings.contains(&true) && endings.contains(&false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cleaner_that_slept_through_an_undrop_leaves_the_next_drop_its_retention() {
    for step in 0.. {
        let world = World::new(step);
        let (user, cleaner) = (world.process(), world.process());
        let table = overdue(&user, false).await;
        cleaner.freeze_at(step, MINUTE / 3);
        let again = async {
            sleep(MINUTE / 6).await;
            undrop(&user, table).await?;
            drop_table(&user.writer, "t").await
        };
        let (again, cleaned) = tokio::join!(again, vacuum_lake_log(&cleaner.writer, FULL));
        cleaned.unwrap();
        if again.is_err() {
            return assert!(step > 5);
        }
        assert!(is_back(&world, table, undrop(&user, table).await).await, "step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_table_is_refused() {
    let world = World::new(1);
    let table = overdue(&world.process(), false).await;
    damage(&world, table).await;
    assert!(matches!(undrop(&world.process(), table).await, Err(Error::Corrupt { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_cleaner_that_saw_damage_spares_a_table_that_was_since_mended_and_brought_back() {
    for step in 0.. {
        let world = World::new(step);
        let (user, cleaner) = (world.process(), world.process());
        let table = overdue(&user, false).await;
        let last = user.logs.log(table).refresh().await.unwrap().state.position;
        let (objects, key) = (user.logs.objects(), layout::segment(table.into(), last));
        let sound = objects.get(&key, None, Hedging::Normal).await.unwrap().unwrap().bytes;
        objects.put(&key, "damaged".into(), Hedging::Normal).await.unwrap();
        sleep(MINUTE * 2).await;
        cleaner.freeze_at(step, MINUTE / 3);
        let mend = async {
            sleep(MINUTE / 6).await;
            objects.put(&key, sound, Hedging::Normal).await.unwrap();
            undrop(&world.process(), table).await
        };
        let (outcome, _) = tokio::join!(mend, vacuum_lake_log(&cleaner.writer, FULL));
        if !is_back(&world, table, outcome).await {
            return assert!(step > 5);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pin_does_not_keep_the_list_of_files_that_an_undrop_would_have_needed() {
    let world = World::new(1);
    let process = world.process();
    let table = overdue(&process, true).await;
    process.vacuum(table).await;
    assert!(matches!(undrop(&process, table).await, Err(Error::NotFound(_))));
    let log = world.process().logs.log(table);
    let floor = log.refresh().await.unwrap().floors.checkpoint().unwrap();
    assert!(log.base(Some(floor)).await.unwrap().manifest.last.is_none());
    assert_eq!(world.keys(table, "data/").await.len(), 1);
}
