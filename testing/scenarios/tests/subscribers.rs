//! Subscribers beside relays: they get small files with their commits, whoever wrote them.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{Change, DataFile, Location, TableId};
use ledgerline_log::{Follower, Target};
use ledgerline_relay::Via;
use ledgerline_scenarios::{Process, World, edit};
use tokio::time::{Instant, sleep};

const RELAYS: [&str; 3] = ["x", "y", "z"];

/// Three relays, a table, and subscribers of it in processes of their own.
async fn audience(subscribers: usize) -> (World, TableId, Vec<Follower>) {
    let mut world = World::new(Profile::S3, 1);
    world.hedge = false;
    for address in RELAYS {
        world.start_relay(address).await;
    }
    let table = world.process(Via::Auto).create("t").await;
    let follow = async |_| world.process(Via::Auto).logs.follow(table, Target::Latest).await;
    let followers = join_all((0..subscribers).map(follow)).await;
    (world, table, followers.into_iter().map(Result::unwrap).collect())
}

/// Commits one file for each of these bytes, which fills it.
async fn write(writer: &Process, table: TableId, fills: std::ops::Range<u8>) {
    for fill in fills {
        let file = writer.staged(table).await.add.iter().next().unwrap().clone();
        let (name, content) = (file.location.name().unwrap(), vec![fill; 5000].into());
        let file = DataFile { location: Location::Enclosed { name, content }, bytes: 5000, ..file };
        writer.writer.commit(vec![edit(table, Change::from(vec![file]))]).await.unwrap();
    }
}

/// The first byte of each file that came with its commit, up to a version.
async fn receive(follower: &mut Follower, through: u64) -> Vec<u8> {
    let mut fills = Vec::new();
    while follower.through() < through {
        let batch = follower.peek().await.unwrap();
        follower.advance(&batch);
        for file in batch.commits.iter().flat_map(|commit| &commit.change.add) {
            if let Location::Enclosed { content, .. } = &file.location {
                fills.push(content[0]);
            }
        }
    }
    fills
}

/// How many GETs everyone makes while 200 commits are made.
async fn fetches(subscribers: usize, via: Via) -> usize {
    let (world, table, mut followers) = audience(subscribers).await;
    let writer = world.process(via);
    let all = join_all(followers.iter_mut().map(|it| receive(it, 200)));
    let later = async {
        sleep(Duration::from_secs(2)).await;
        world.take_counts();
        write(&writer, table, 0..200).await;
    };
    let (all, ()) = futures::join!(all, later);
    assert!(all.into_iter().all(|fills| fills.into_iter().eq(0..200)));
    world.take_counts().gets as usize
}

#[tokio::test(start_paused = true)]
async fn a_hundred_get_their_files_for_the_requests_of_one() {
    for via in [Via::Auto, Via::Direct] {
        let (one, hundred) = (fetches(1, via).await, fetches(100, via).await);
        assert!(hundred <= one * 5 / 4, "{via:?}: {one} and {hundred}");
    }
}

#[tokio::test(start_paused = true)]
async fn they_miss_nothing_while_the_relays_die_one_by_one() {
    let (world, table, mut followers) = audience(10).await;
    let writer = world.process(Via::Auto);
    let all =
        join_all(followers.iter_mut().map(async |it| (receive(it, 40).await, Instant::now())));
    let storm = async {
        write(&writer, table, 0..10).await;
        for (address, first) in RELAYS.into_iter().zip([10, 20, 30]) {
            world.wires.freeze(address);
            write(&writer, table, first..first + 10).await;
        }
        Instant::now()
    };
    let (all, saved) = futures::join!(all, storm);
    for (fills, at) in all {
        assert!(fills.is_sorted_by(|a, b| a < b) && fills.len() >= 10, "{fills:?}");
        assert!(at < saved + Duration::from_secs(3));
    }
}
