//! In simulated time, with no relay: what a subscriber waits and costs, and what saving its place
//! does to a lone writer if that goes to the table `_subscribers`, or to the writer's own log.

#![allow(clippy::unwrap_used, clippy::print_stdout)]

use std::time::Duration;

use ledgerline_bucket::testing::Profile;
use ledgerline_format::Action;
use ledgerline_log::Target;
use ledgerline_relay::Via;
use ledgerline_scenarios::World;
use tokio::time::{Instant, sleep};

const COMMITS: usize = 1000;

#[derive(Clone, Copy, Debug)]
enum Saving {
    Never,
    Apart,
    InTheSameLog,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    for gap in [100, 1000, 30_000].map(Duration::from_millis) {
        for saving in [Saving::Never, Saving::Apart, Saving::InTheSameLog] {
            Box::pin(run(gap, saving)).await;
        }
    }
}

async fn run(gap: Duration, saving: Saving) {
    let world = World::new(Profile::S3, 1);
    let (writer, subscriber) = (world.process(Via::Inbox), world.process(Via::Inbox));
    let table = writer.create("t").await;
    let (mut follower, place) = subscriber.writer.resume(table, "s", Target::Latest).await.unwrap();
    let (began, mut calls, mut waits) = (Instant::now(), Vec::new(), Vec::new());
    let write = async {
        for _ in 0..COMMITS {
            sleep(world.env().jitter(gap)).await;
            calls.push(Instant::now());
            writer.append(&[table]).await.unwrap();
            waits.push(calls[calls.len() - 1].elapsed());
        }
    };
    let mut heard = Vec::new();
    let follow = async {
        while heard.len() < COMMITS {
            let batch = follower.peek().await.unwrap();
            follower.advance(&batch);
            heard.resize(batch.through() as usize, Instant::now());
            match saving {
                Saving::Never => {}
                Saving::Apart => {
                    subscriber.writer.save_place(&place, batch.through()).await.unwrap()
                }
                Saving::InTheSameLog => {
                    drop(subscriber.writer.record(table.into(), Action::Nothing).await.unwrap());
                }
            }
        }
    };
    futures::join!(write, follow);
    let delays = heard.iter().zip(calls).map(|(heard, call)| *heard - call).collect();
    let gets = subscriber.bucket.take_counts().gets as f64 / began.elapsed().as_secs_f64();
    let (waits, delays) = (quantiles(waits), quantiles(delays));
    println!("every {gap:?}, {saving:?}: writer {waits}, subscriber {delays} and {gets:.1} GETs/s");
}

fn quantiles(mut spans: Vec<Duration>) -> String {
    spans.sort();
    let [median, p99] = [50, 99].map(|percent| spans[spans.len() * percent / 100].as_millis());
    format!("{median} / {p99} ms")
}
