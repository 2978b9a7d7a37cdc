//! What a process beside a relay asks of the bucket, and what the relay asks for it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::testing::{Profile, Verb};
use ledgerline_kit::World;
use ledgerline_relay::Via;
use tokio::time::sleep;

use crate::meets_its_limit_on_every_seed;

fn at_most(limit: u64, count: u64, what: &str) -> Result<(), String> {
    if count <= limit { Ok(()) } else { Err(format!("{count} {what}")) }
}

#[test]
fn a_lookup_of_a_quiet_table_costs_its_relay_four_gets() {
    meets_its_limit_on_every_seed(async |seed| {
        let mut world = World::new(Profile::Express, seed);
        world.policy.hedge = false;
        let table = world.process(Via::Direct).create("t").await;
        world.start_relay("a").await;
        let me = world.process(Via::Auto);
        me.append(&[table]).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        let requests = world.count_requests(Verb::Get, table);
        assert_eq!(me.writer.table_id("t").await, Ok(table));
        at_most(4, requests.load(Relaxed), "gets")
    });
}
