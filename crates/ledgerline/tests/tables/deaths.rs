//! A server that died counts as dead until it is replaced, and never after.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::{Env, Memory, Objects, Policy};
use ledgerline_format::Time;
use ledgerline_health::{Reporter, State, Status, Work, reports};
use tokio::time::{Instant, sleep};

fn bucket(seed: u64) -> Objects {
    let began = Instant::now();
    let env = Env::seeded(seed, move || Time(1 << 50) + began.elapsed());
    Objects::new(Arc::new(Memory::dating_replies(env.clone())), env, Policy::default())
}

async fn start(objects: &Objects, work: Work) -> Reporter {
    let mut reporter = Reporter::new(objects.clone(), "host".to_owned());
    reporter.report(work, Vec::new()).await.unwrap();
    reporter
}

async fn deaths(objects: &Objects) -> usize {
    let status = Status::judge(&reports(objects).await.unwrap(), 0, Vec::new());
    status.servers.iter().filter(|it| it.state == State::Dead).count()
}

#[tokio::test(start_paused = true)]
async fn a_lone_server_is_dead_until_it_is_replaced() {
    for seed in 0..16 {
        let objects = bucket(seed);
        start(&objects, Work::Relay(Default::default())).await;
        sleep(Duration::from_hours(if seed % 2 == 0 { 1 } else { 1000 })).await;
        assert_eq!(deaths(&objects).await, 1);
        start(&objects, Work::Relay(Default::default())).await.stop().await;
        sleep(Duration::from_secs(5)).await;
        start(&objects, Work::Maintainer(Default::default())).await;
        assert_eq!(deaths(&objects).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn one_replacement_never_comes_to_stand_for_two_dead_servers() {
    for seed in 0..16 {
        let (objects, relay) = (bucket(seed), || Work::Relay(Default::default()));
        let [mut first, mut second] =
            [start(&objects, relay()).await, start(&objects, relay()).await];
        sleep(Duration::from_secs(10)).await;
        first.report(relay(), Vec::new()).await.unwrap();
        // For odd seeds it still passes for running when the other's slot could be taken.
        sleep(Duration::from_secs(seed % 2 * 30)).await;
        second.report(relay(), Vec::new()).await.unwrap();
        sleep(Duration::from_secs(40 - seed % 2 * 30)).await;
        start(&objects, relay()).await.stop().await;
        for _ in 0..3 {
            sleep(Duration::from_secs(5)).await;
            start(&objects, Work::Maintainer(Default::default())).await.stop().await;
        }
        sleep(Duration::from_secs(40)).await;
        assert_eq!(deaths(&objects).await, 1, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn servers_that_keep_crashing_use_their_slots_again() {
    let (objects, relay) = (bucket(0), || Work::Relay(Default::default()));
    for _ in 0..150 {
        let mut pair = [start(&objects, relay()).await, start(&objects, relay()).await];
        sleep(Duration::from_secs(50)).await;
        for reporter in &mut pair {
            reporter.report(relay(), Vec::new()).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
    }
    let slots = reports(&objects).await.unwrap().len();
    assert!(slots < 50, "{slots}");
}
