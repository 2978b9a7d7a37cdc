//! A table's first versions, read by a process that has since dropped its creation from memory.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{Action, Fence};
use ledgerline_kit::{Process, World};
use ledgerline_log::{Head, Target};
use ledgerline_relay::Via;

#[tokio::test(start_paused = true)]
async fn versions_before_the_first_checkpoint_stay_readable() {
    let process = World::new(Profile::default(), 1).process(Via::Direct);
    let table = process.create("a").await;
    tokio::time::sleep(Duration::from_secs(40)).await;
    for _ in 0..50 {
        process.append(&[table]).await.unwrap();
    }
    assert!(process.logs.log(table).refresh().await.unwrap().state.checkpoints.newest().is_some());
    for version in 0..3 {
        let view = process.logs.view(table, Target::Version(version)).await.unwrap();
        assert_eq!(view.mark.version, version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_create_is_found_behind_a_checkpoint_from_before_its_verdict() {
    let Process { logs, writer, .. } = World::new(Profile::default(), 1).process(Via::Direct);
    let created = writer.create_table("a", ledgerline_kit::definition()).await.unwrap();
    let log = logs.log(created.id.table);
    let mut undecided = Head::default();
    let first = log.segment(1, Hedging::Idle).await.unwrap().unwrap();
    undecided.state.apply(&first, &mut undecided.tail);
    writer.checkpoint(&log, &undecided).await.unwrap().unwrap();
    let fence =
        Fence { stamp: created.id.request.stamp.next(), revision: Some(0), ..Fence::default() };
    writer.record(log.id(), Action::Fence(fence)).await.unwrap().unwrap();

    assert_eq!(writer.resolve(created.id).await, Ok(Some(created.marks[0])));
}
