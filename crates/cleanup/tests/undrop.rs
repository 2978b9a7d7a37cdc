//! An undrop races with the purge of its table.
#![allow(clippy::unwrap_used)]

mod common;

use std::sync::atomic::Ordering::SeqCst;

use common::{HOUR, MINUTE, Process, World};
use ledgerline_cleanup::{Options, vacuum_lake};
use ledgerline_format::{Error, TableId};
use ledgerline_log::Target;
use tokio::time::sleep;

/// A table with two files, whose drop is past its retention.
async fn overdue(process: &Process) -> TableId {
    let table = process.create("t", MINUTE, HOUR).await;
    process.append(table).await.unwrap();
    process.append(table).await.unwrap();
    process.writer.drop_table("t").await.unwrap();
    sleep(MINUTE * 2).await;
    table
}

async fn clean(process: Process) {
    vacuum_lake(&process.writer, Options::default(), |_, _| {}).await.unwrap();
}

async fn assert_whole(world: &World, table: TableId) {
    let reader = world.process();
    assert_eq!(reader.writer.table_id("t").await.unwrap(), table);
    assert_eq!(reader.files(table, Target::Latest).await.unwrap().len(), 2);
    reader.verify(table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_frozen_cleaner_erases_no_table_that_was_undropped_meanwhile() {
    let mut endings = Vec::new();
    for drops_again in [false, true] {
        for step in 0.. {
            let world = World::new(step);
            let (user, cleaner) = (world.process(), world.process());
            let table = overdue(&user).await;
            let requests = cleaner.freeze_at(step, MINUTE / 2);
            let cleaning = tokio::spawn(clean(cleaner));
            sleep(MINUTE / 4).await;
            let undrop = user.writer.undrop_table(table, "t").await;
            if drops_again && undrop.is_ok() {
                user.writer.drop_table("t").await.unwrap();
            }
            cleaning.await.unwrap();
            match &undrop {
                Ok(_) if drops_again => drop(user.writer.undrop_table(table, "t").await.unwrap()),
                Ok(_) => {}
                Err(Error::NotFound(_)) => assert!(world.keys(table, "data/").await.is_empty()),
                Err(error) => unreachable!("step {step}: {error}"),
            }
            if undrop.is_ok() {
                assert_whole(&world, table).await;
            }
            endings.push(undrop.is_ok());
            if requests.load(SeqCst) <= step {
                break;
            }
        }
    }
    assert!(endings.contains(&true) && endings.contains(&false));
}

#[tokio::test(start_paused = true)]
async fn a_frozen_undrop_brings_back_the_whole_table_or_says_that_it_did_not() {
    for step in 0.. {
        let world = World::new(step);
        let user = world.process();
        let table = overdue(&world.process()).await;
        let requests = user.freeze_at(step, MINUTE * 5);
        let undrop = tokio::spawn(async move { user.writer.undrop_table(table, "t").await });
        sleep(MINUTE).await;
        clean(world.process()).await;
        match undrop.await.unwrap() {
            Ok(_) => assert_whole(&world, table).await,
            Err(Error::NotFound(_) | Error::CommitUnknown(_)) => {
                assert!(world.process().writer.table_id("t").await.is_err(), "step {step}");
            }
            Err(error) => unreachable!("step {step}: {error}"),
        }
        if requests.load(SeqCst) <= step {
            break;
        }
    }
}
