//! Pins outlive the log, and give their files back when they end.

use crate::common::{FULL, HOUR, MINUTE, Process, World};
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_cleanup::{pin, pin_named, pins, unpin, vacuum_table};
use ledgerline_format::{Action, Error, LogId, NamedPin, Pin, Refusal, TableId, Version};
use ledgerline_log::Target;
use tokio::time::sleep;

/// A table whose returned version has nine files, and some dead rows.
async fn filled(process: &Process) -> (TableId, Version) {
    let table = process.create("t", MINUTE, MINUTE).await;
    for _ in 0..9 {
        process.append(table).await.unwrap();
    }
    (table, process.kill_many(table).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_pinned_version_can_be_read_pinned_again_and_restored_after_its_log_is_gone() {
    let world = World::new(1);
    let process = world.process();
    let (table, version) = filled(&process).await;
    let files = process.files(table, Target::Version(version)).await.unwrap();
    process.pin("first", table, version, HOUR * 2).await.unwrap();
    process.compact(table).await.unwrap();
    sleep(HOUR).await;
    assert_eq!(vacuum_table(&process.writer, table, FULL).await.unwrap().data_files, 0);

    process.pin("second", table, version, HOUR * 9).await.unwrap();
    sleep(HOUR * 2).await;
    let report = process.vacuum(table).await;
    assert_eq!((report.pins_expired, report.data_files), (1, 0));
    assert!(matches!(pin_named(&process.logs, "first").await, Err(Error::Expired(_))));
    assert_eq!(Vec::from_iter(pins(&process.logs).await.unwrap().into_keys()), ["second"]);

    let reader = world.process();
    let view = reader.logs.view(table, Target::Version(version)).await.unwrap();
    assert_eq!(view.dead_rows(&[0..=u64::MAX]).await.unwrap().len(), 30);
    assert_eq!(reader.verify(table).await.unwrap().files, 10);
    assert!(matches!(
        reader.files(table, Target::Version(version - 1)).await,
        Err(Error::Expired(_))
    ));

    reader.restore(table, version).await.unwrap();
    unpin(&process.writer, "second").await.unwrap();
    assert_eq!(process.vacuum(table).await.data_files, 0);
    sleep(HOUR).await;
    assert_eq!(process.vacuum(table).await.data_files, 1);
    assert_eq!(world.process().files(table, Target::Latest).await.unwrap(), files);
    world.assert_no_garbage(table).await;
}

#[tokio::test(start_paused = true)]
async fn releasing_a_pin_frees_only_what_nothing_else_holds() {
    let world = World::new(1);
    let process = world.process();
    let (table, version) = filled(&process).await;
    process.pin("three", table, 3, HOUR * 9).await.unwrap();
    process.pin("nine", table, version, HOUR * 9).await.unwrap();
    process.compact(table).await.unwrap();
    sleep(HOUR).await;
    process.vacuum(table).await;
    for (name, freed) in [("nine", 6), ("three", 3)] {
        unpin(&process.writer, name).await.unwrap();
        assert_eq!(process.vacuum(table).await.data_files, freed);
        process.verify(table).await.unwrap();
    }
    world.assert_no_garbage(table).await;
    assert_eq!(world.keys(table, "checkpoints/").await.len(), 2, "a root and the dead rows");
    assert!(matches!(unpin(&process.writer, "nine").await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_view_whose_checkpoint_was_retired_is_pinned_from_a_newer_one() {
    let world = World::new(1);
    let process = world.process();
    let (table, version) = filled(&process).await;
    let stale = process.logs.view(table, Target::Latest).await.unwrap();
    sleep(HOUR).await;
    world.process().vacuum(table).await;
    pin(&process.writer, "late", &[("t".to_owned(), stale)].into(), HOUR * 9).await.unwrap();
    let head = process.logs.log(table).refresh().await.unwrap();
    assert!(head.state.table.pin_on(version).unwrap().base >= head.state.fence.checkpoint);
    process.compact(table).await.unwrap();
    sleep(HOUR).await;
    process.vacuum(table).await;
    assert_eq!(world.process().verify(table).await.unwrap().files, 10);
}

#[tokio::test(start_paused = true)]
async fn a_pin_that_cannot_be_made_leaves_nothing_held() {
    let world = World::new(1);
    let process = world.process();
    let (table, _) = filled(&process).await;
    let other = process.create("other", HOUR, HOUR).await;
    let view =
        async |table, version| process.logs.view(table, Target::Version(version)).await.unwrap();
    let views =
        [("t".to_owned(), view(table, 2).await), ("other".to_owned(), view(other, 0).await)].into();
    sleep(HOUR).await;
    process.vacuum(table).await;
    assert!(matches!(pin(&process.writer, "p", &views, HOUR).await, Err(Error::Expired(_))));
    assert!(process.logs.log(other).refresh().await.unwrap().state.table.pins.is_empty());

    assert!(matches!(process.pin("../p", other, 0, HOUR).await, Err(Error::InvalidInput(_))));
    process.pin("p", other, 0, HOUR).await.unwrap();
    assert!(matches!(process.pin("p", other, 0, HOUR).await, Err(Error::AlreadyExists(_))));
    sleep(HOUR * 2).await;
    process.pin("p", other, 0, HOUR).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_pin_that_is_not_named_in_time_is_released_and_then_gets_no_name() {
    for (hours, is_in_time) in [(2, true), (12, false)] {
        let world = World::new(1);
        let (process, maker) = (world.process(), world.process());
        let (table, version) = filled(&process).await;
        maker.faulty.script(|verb, key| {
            (verb == Verb::Create && key.starts_with("lake/log/")).then_some(Fault::Rejected)
        });
        assert!(maker.pin("p", table, version, HOUR * 99).await.is_err());
        process.compact(table).await.unwrap();
        let head = process.logs.log(table).refresh().await.unwrap();
        let Pin { id, expires, named_by, .. } = *head.state.table.pin_on(version).unwrap();
        sleep(HOUR * hours).await;
        assert_eq!(process.vacuum(table).await.data_files, if is_in_time { 0 } else { 9 });

        // What a maker that was only paused would send now.
        let tables = [("t".to_owned(), (table, version))].into();
        let naming = Action::NamePin(
            "p".to_owned(),
            Box::new(NamedPin { id, expires, tables, named_by, ..NamedPin::default() }),
        );
        let named = process.writer.commit_record(LogId::Lake, naming).await.unwrap();
        assert_eq!(named, if is_in_time { Ok(()) } else { Err(Refusal::BehindFence) });

        sleep(HOUR * 24).await;
        process.vacuum(table).await;
        assert_eq!(pins(&process.logs).await.unwrap().len(), usize::from(is_in_time));
        assert_eq!(process.verify(table).await.unwrap().pins, u64::from(is_in_time));
    }
}

/// Release 0.1.0 leaves this behind if it can write only some of a pin's tables.
#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn a_pin_that_is_still_listed_after_half_an_unpin_can_be_read() {
    let process = World::new(1).process();
    let (table, version) = filled(&process).await;
    let named = process.pin("p", table, version, HOUR * 2).await.unwrap();
    process.writer.record(table.into(), Action::Unpin(named.id)).await.unwrap().unwrap();
    process.compact(table).await.unwrap();
    sleep(MINUTE * 5).await;
    process.vacuum(table).await;
    let is_listed = pins(&process.logs).await.unwrap().contains_key("p");
    assert!(
        !is_listed || process.files(table, Target::Version(version)).await.is_ok(),
        "a known issue"
    );
}
