//! A repair may be stopped at any request, and may run beside the writers of a sound lake.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_cleanup::{verify_agreement, verify_known};
use ledgerline_commit::Saved;
use ledgerline_format::{Error, LogId, TableId, layout};
use ledgerline_log::Target;
use ledgerline_repair::{Repaired, repair};
use tokio::time::sleep;

use crate::common::{HOUR, MINUTE, Process, World, adding, edit};

fn remote(world: &World) -> Process {
    let process = world.process();
    process.faulty.set(|faults| faults.profile = Profile::S3);
    process
}

async fn append_to_all(process: &Process, tables: &[TableId]) -> Saved {
    let mut edits = Vec::new();
    for &table in tables {
        edits.push(edit(table, adding(process.upload(table).await.unwrap()), None));
    }
    process.writer.commit(edits).await.unwrap()
}

/// The lake log loses the creation of `b`, and a transaction that only `a` has noted.
async fn lose_verdicts(world: &World) -> [TableId; 2] {
    let (first, writer) = (remote(world), remote(world));
    let a = first.create("a", HOUR, HOUR).await;
    let kept = first.logs.lake().refresh().await.unwrap().state.position;
    let b = first.create("b", HOUR, HOUR).await;
    sleep(MINUTE).await;
    let last = append_to_all(&writer, &[a, b]).await.marks[0].lake;
    writer.faulty.script(|_, key| key.starts_with("tables/").then_some(Fault::Rejected));
    first.append(a).await.unwrap();
    sleep(MINUTE).await;
    assert_eq!(first.logs.log(b).refresh().await.unwrap().state.undecided().count(), 1);
    let lost = Vec::from_iter((kept + 1..=last).map(|at| layout::segment(LogId::Lake, at)));
    world.bucket.delete(&lost).await.unwrap();
    [a, b]
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_stops_at_any_write_is_finished_by_the_next() {
    for stop in 0.. {
        let world = World::new(stop);
        let [a, b] = lose_verdicts(&world).await;
        let (first, writes) = (remote(&world), AtomicU64::new(0));
        first.faulty.script(move |verb, _| {
            let is_write = !matches!(verb, Verb::Get | Verb::List);
            (is_write && writes.fetch_add(1, Relaxed) >= stop).then_some(Fault::Rejected)
        });
        let has_ended = repair(&first.writer, false).await.is_ok_and(|it| it.unrepaired.is_empty());
        // A writer that comes in between must not abort the part.
        let _ = remote(&world).append(b).await;

        let report = repair(&remote(&world).writer, false).await.unwrap();
        assert!(report.unrepaired.is_empty(), "{stop}: {report:?}");
        let reader = remote(&world);
        let cut = reader.logs.cut().await.unwrap();
        assert_eq!(cut.table("b").await, Ok(b));
        let views = cut.views(vec![a, b], Target::Version(1)).await.unwrap();
        assert_eq!(views[0].mark, views[1].mark, "{stop}");
        verify_agreement(&reader.logs).await.unwrap();
        for table in [a, b] {
            reader.verify(table).await.unwrap();
            verify_known(&reader.logs, table).await.unwrap();
        }
        if has_ended {
            assert_eq!((stop > 5, report), (true, Repaired::default()));
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_finds_nothing_to_do_beside_transactions_and_renames() {
    for seed in 0..20 {
        let world = World::new(seed);
        let writer = remote(&world);
        let tables = [writer.create("a0", HOUR, HOUR).await, writer.create("b", HOUR, HOUR).await];
        let write = async {
            for number in 0..30 {
                append_to_all(&writer, &tables).await;
                let (from, to) = (format!("a{number}"), format!("a{}", number + 1));
                writer.writer.rename_table(&from, &to).await.unwrap();
                writer.create(&from, HOUR, HOUR).await;
            }
        };
        let repairs = async {
            loop {
                assert_eq!(repair(&remote(&world).writer, false).await, Ok(Repaired::default()));
            }
        };
        tokio::select! { biased; () = write => {}, () = repairs => {} }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_keeps_the_segment_that_a_refused_writer_left_in_a_lost_place() {
    let world = World::new(1);
    let (warm, other) = (remote(&world), remote(&world));
    let table = warm.create("t", HOUR, HOUR).await;
    warm.append(table).await.unwrap();
    let place = warm.logs.log(table).refresh().await.unwrap().state.position + 1;
    other.append(table).await.unwrap();
    other.writer.close().await;
    world.bucket.delete(&[layout::segment(table.into(), place)]).await.unwrap();
    let Err(Error::CommitUnknown(id)) = warm.append(table).await else { panic!("it was answered") };

    assert_eq!(repair(&remote(&world).writer, false).await.unwrap().repaired.len(), 1);
    let next = remote(&world);
    assert_eq!(next.writer.resolve(id).await.unwrap().map(|mark| mark.version), Some(2));
    assert_eq!(next.append(table).await, Ok(3));
    next.verify(table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_lake_log_goes_on_without_any_number_of_the_segments_after_its_floor() {
    for count in 1.. {
        let world = World::new(1);
        let writer = remote(&world);
        let tables = [writer.create("a", HOUR, HOUR).await, writer.create("b", HOUR, HOUR).await];
        for _ in 0..9 {
            append_to_all(&writer, &tables).await;
        }
        sleep(HOUR / 2).await;
        ledgerline_cleanup::vacuum_lake_log(&writer.writer, Default::default()).await.unwrap();
        writer.writer.close().await;
        let head = remote(&world).logs.lake().refresh().await.unwrap();
        let (floor, end) = (head.floors.checkpoint().unwrap().position, head.state.position);
        let lost = (end + 1 - count..=end).map(|at| layout::segment(LogId::Lake, at));
        world.bucket.delete(&Vec::from_iter(lost)).await.unwrap();

        let report = repair(&remote(&world).writer, false).await.unwrap();
        assert!(report.unrepaired.is_empty() && !report.repaired.is_empty(), "{count}: {report:?}");
        let next = remote(&world);
        assert_eq!(append_to_all(&next, &tables).await.marks[0].version, 10);
        let no_files = |_| futures::FutureExt::boxed(async { Ok(()) });
        ledgerline_cleanup::verify(&next.logs, LogId::Lake, &no_files).await.unwrap();
        verify_agreement(&next.logs).await.unwrap();
        if end - count == floor {
            break;
        }
    }
}
