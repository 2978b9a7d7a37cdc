//! A table's first versions, read by a process that has since dropped its creation from memory.

mod world;

use std::time::Duration;

use ledgerline_bucket::testing::Profile;
use ledgerline_log::{Target, Via};
use world::World;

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
