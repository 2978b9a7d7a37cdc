//! What each way of reading costs on tables of each pace, in simulated time on the `s3` profile.
//!
//! `cargo run --release -p ledgerline-scenarios --example reads -- SEED`

#![allow(clippy::unwrap_used, reason = "a measurement")]

use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{Filter, TableId};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

/// What a process does, how many of them do it, how many times each, and how many milliseconds apart.
const HABITS: [(&str, u32, u32, u64); 15] = [
    ("read", 100, 1, 0),
    ("read", 5, 20, 200),
    ("read", 10, 10, 3000),
    ("read", 50, 2, 30_000),
    ("follow the lake and read", 5, 20, 200),
    ("open and read", 100, 1, 0),
    ("open and read", 50, 2, 30_000),
    ("read the past", 100, 1, 0),
    ("read the past", 10, 10, 3000),
    ("snapshot", 100, 1, 0),
    ("snapshot", 10, 10, 3000),
    ("follow", 100, 1, 0),
    ("follow", 10, 10, 3000),
    ("follow", 50, 2, 30_000),
    ("commit", 20, 1, 0),
];

async fn act(me: &Process, what: &str, name: &str, table: TableId) {
    let mut target = Target::Latest;
    match what {
        "follow" => return drop(me.logs.log(table).refresh().await.unwrap()),
        "commit" => {
            me.writer.table_id(name).await.unwrap();
            return drop(me.append(&[table]).await.unwrap());
        }
        "snapshot" => {
            let names = [name, "other"].map(String::from);
            return drop(me.logs.snapshot(Some(&names), None).await.unwrap());
        }
        "open and read" => drop(me.writer.table_id(name).await.unwrap()),
        "read the past" => {
            let versions = match name {
                "busy" => 5000,
                "young" => 3,
                _ => 100,
            };
            target = Target::Version(1 + me.logs.objects().env().random() % versions);
        }
        _ => {}
    }
    me.logs.view(table, target).await.unwrap().files(&Filter::ALL).await.unwrap();
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let world =
        World::new(Profile::S3, std::env::args().nth(1).map_or(1, |it| it.parse().unwrap()));
    world.start_relay("relay").await;
    let owner = world.process(Via::Auto);
    let names = ["busy", "slow", "idle", "uneven", "young", "other"];
    let tables = join_all(names.map(|name| owner.create(name))).await;
    join_all((0..500).map(async |number| owner.create(&format!("t{number}")).await)).await;
    let stream = |tables: Vec<TableId>, commits, pause| {
        let writer = world.process(Via::Auto);
        tokio::spawn(async move {
            for _ in 0..commits {
                writer.append(&tables).await.unwrap();
                writer.logs.objects().pause(Duration::from_millis(pause)).await;
            }
        })
    };
    for _ in 0..50 {
        stream(vec![tables[0]], u32::MAX, 900);
    }
    stream(vec![tables[0], tables[5]], u32::MAX, 100);
    stream(vec![tables[0], tables[5]], u32::MAX, 100);
    stream(vec![tables[1]], u32::MAX, 1000);
    stream(vec![tables[2]], 120, 1);
    stream(vec![tables[3]], u32::MAX, 250);
    stream(vec![tables[4]], 3, 1);
    sleep(Duration::from_secs(150)).await;

    println!("table, habit, pause in ms | mean ms, ninth decile, requests, KB");
    let cases =
        names.into_iter().zip(tables).take(5).flat_map(|it| HABITS.map(|habit| (it, habit)));
    let measure = async |((name, table), (what, processes, times, pause))| {
        let process = async |number| {
            // Commits come last, as they would disturb the rest.
            sleep(Duration::from_secs(if what == "commit" { 100 } else { 0 })).await;
            sleep(Duration::from_millis(31_700) * number / processes).await;
            let me = world.process(if what == "commit" { Via::Auto } else { Via::Direct });
            let mut costs = Vec::new();
            for _ in 0..times + u32::from(times > 1) {
                if what == "follow the lake and read" {
                    me.logs.lake().refresh().await.unwrap();
                    me.bucket.take_counts();
                }
                let began = Instant::now();
                act(&me, what, name, table).await;
                let (took, counts) = (began.elapsed(), me.bucket.take_counts());
                costs.push([took.as_millis() as u64, counts.gets, counts.bytes_read / 1000]);
                sleep(Duration::from_millis(pause)).await;
            }
            costs.split_off(usize::from(times > 1))
        };
        let mut costs = join_all((0..processes).map(process)).await.concat();
        costs.sort_unstable();
        let mean =
            |at: usize| costs.iter().map(|it| it[at] as f64).sum::<f64>() / costs.len() as f64;
        let ninth = costs[costs.len() * 9 / 10][0];
        format!("{name}, {what}, {pause} | {:.0} {ninth} {:.1} {:.0}", mean(0), mean(1), mean(2))
    };
    println!("{}", join_all(cases.map(measure)).await.join("\n"));
}
