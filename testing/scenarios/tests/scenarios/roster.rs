//! The roster's copies, which spare its prefix.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::layout::ROSTER;
use tokio::time::{Instant, sleep};

use crate::thin::{quiet_lake, version};
use crate::{at_most, meets_its_limit_on_every_seed};

#[test]
fn a_new_process_finds_its_relay_while_the_roster_is_throttled() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let (me, began) = (world.newcomer(), Instant::now());
        me.bucket.script(|_, key| {
            assert!(!key.starts_with("tables/"), "{key}");
            (key == ROSTER).then_some(Fault::Throttled)
        });
        assert_eq!(me.writer.table_id("t").await, Ok(table));
        me.append(&[table]).await.unwrap();
        at_most(1500, began.elapsed().as_millis() as u64, "ms")
    });
}

#[test]
fn processes_that_know_their_relays_read_only_copies() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, _) = quiet_lake(seed, true).await;
        let readers = Vec::from_iter((0..20).map(|_| world.newcomer()));
        let gets = std::sync::Arc::new(std::sync::atomic::AtomicU64::new(0));
        for reader in &readers {
            version(reader).await;
            let gets = gets.clone();
            reader.bucket.script(move |_, key| {
                gets.fetch_add((key == ROSTER).into(), Relaxed);
                None
            });
        }
        for _ in 0..20 {
            sleep(Duration::from_secs(7)).await;
            assert_eq!(join_all(readers.iter().map(version)).await, [3; 20]);
        }
        at_most(0, gets.load(Relaxed), "gets of the roster")
    });
}

#[test]
fn copies_that_list_dead_relays_keep_nobody_from_the_new_one() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        world.script(|verb, key| {
            (verb != Verb::Get && key.starts_with("lake/rosters/")).then_some(Fault::Rejected)
        });
        ["a", "b"].into_iter().for_each(|address| world.wires.kill(address));
        let relay = world.start_relay("c").await;
        let writers = Vec::from_iter((0..8).map(|_| world.newcomer()));
        for _ in 0..3 {
            for writer in &writers {
                writer.append(&[table]).await.unwrap();
            }
            sleep(Duration::from_secs(2)).await;
        }
        let before = relay.writer().stats().records.load(Relaxed);
        for writer in &writers {
            writer.append(&[table]).await.unwrap();
        }
        let relayed = relay.writer().stats().records.load(Relaxed) - before;
        at_most(0, 8u64.saturating_sub(relayed), "commits that went round it")
    });
}
