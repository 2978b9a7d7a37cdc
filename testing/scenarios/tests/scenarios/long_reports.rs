//! Readers of a table whose recent commits hold more keys than one reply does.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::{ByKey, Change, Operation, TableId};
use ledgerline_kit::{Process, World, edit};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

use crate::meets_its_limit_on;
use crate::relayed_reads::thin;
use crate::thin::quiet_lake;

const KEYS: u64 = 1_000;

/// So many deletes by key at once, each with as many keys as its record may hold.
async fn flood(world: &World, table: TableId, commits: u64) {
    let (me, env) = (world.process(Via::Auto), world.env());
    let delete = async |_| {
        let keys = (0..KEYS).map(|_| u128::from(env.random()) << 64 | u128::from(env.random()));
        let by_key = Some(ByKey::new(keys.collect(), 0));
        let change = Change { operation: Operation::Delete, by_key, ..Change::default() };
        me.writer.commit(vec![edit(table, change)]).await.unwrap();
    };
    join_all((0..commits).map(delete)).await;
}

async fn unresolved_keys(reader: &Process, table: TableId, target: Target) -> u64 {
    let view = reader.logs.view(table, target).await.unwrap();
    view.tail.iter().map(|commit| commit.change.keys_within() as u64).sum()
}

#[test]
fn a_report_of_any_length_comes_from_the_relay() {
    meets_its_limit_on(1..4, async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        // No checkpoint can be written, so every key stays in the report.
        world.script(|verb, key| {
            (verb != Verb::Get && key.contains("/checkpoints/")).then_some(Fault::Error)
        });
        let reader = thin(&world).await;
        for floods in 1..=2 {
            flood(&world, table, 700).await;
            assert_eq!(unresolved_keys(&reader, table, Target::Latest).await, floods * 700 * KEYS);
        }
        let calls = world.wires.reads.load(Relaxed);
        assert_eq!(unresolved_keys(&reader, table, Target::Latest).await, 1_400 * KEYS);
        crate::at_most(1, world.wires.reads.load(Relaxed) - calls, "calls for what it holds")
    });
}

#[test]
fn many_keys_call_for_a_checkpoint_however_few_their_segments() {
    meets_its_limit_on(1..4, async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let reader = thin(&world).await;
        flood(&world, table, 700).await;
        sleep(Duration::from_secs(5)).await;
        crate::at_most(131_072, unresolved_keys(&reader, table, Target::Latest).await, "keys")?;
        // An old version's report has all the commits between two checkpoints.
        assert!(unresolved_keys(&reader, table, Target::Version(600)).await > 0);
        Ok(())
    });
}
