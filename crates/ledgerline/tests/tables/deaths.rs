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
