//! What a commit costs in requests of each kind, in simulated time on the `s3` profile.
//!
//! ```text
//! cargo run --release -p ledgerline-scenarios --example bill -- rate=3000 writers=5000 tables=20000
//! ```
//! The defaults are `corvid`'s. Writers and relays start cold, and a writer opens each table by name.
//! Settings: rate, reads, seconds, writers, relays, tables, exponent (of Zipf's law), multi (the share
//! of transactions), parts (the most tables of one), kb (of each file), freeze (the hottest table's relay
//! is frozen every so many seconds, and another starts in between), crash (1 kills it instead),
//! own (1 gives each writer a credential of its own), stall (the store stands still for so many ms, once,
//! which ends the count of requests), seed.

#![allow(clippy::unwrap_used, missing_docs)]

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Env;
use ledgerline_bucket::testing::{Profile, Verb};
use ledgerline_format::TableId;
use ledgerline_kit::{Process, World, definition, edit};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::common::{print_waits, setting, strike_relays, uniform, with_rows};

/// The tables by rank, with the running sum of their weights.
struct Tables(Vec<(TableId, f64)>);

impl Tables {
    async fn create(owner: &Process) -> Self {
        let definition = definition();
        let create = async |rank: &usize| {
            let created = owner.writer.create_table(&format!("t{rank}"), definition.clone()).await;
            created.unwrap().id.table
        };
        let (mut tables, mut sum, exponent) = (Vec::new(), 0.0, setting("exponent", 1.73));
        for ranks in Vec::from_iter(0..setting("tables", 2000.0) as usize).chunks(200) {
            for table in join_all(ranks.iter().map(create)).await {
                sum += (tables.len() as f64 + 1.0).powf(-exponent);
                tables.push((table, sum));
            }
        }
        Self(tables)
    }

    fn pick(&self, env: &Env) -> usize {
        let point = uniform(env) * self.0.last().unwrap().1;
        self.0.partition_point(|(_, sum)| *sum < point)
    }
}

/// One writer's waits in milliseconds, each with its class.
async fn write(me: Process, tables: Arc<Tables>) -> Vec<(&'static str, f64)> {
    let (env, start) = (me.logs.objects().env(), Instant::now());
    let gap = setting("writers", 400.0) / setting("rate", 300.0);
    let (mut due, mut opened, mut waits) = (gap * uniform(env), BTreeSet::new(), Vec::new());
    while due < setting("seconds", 30.0) {
        let more = 1 + env.random() as usize % (setting("parts", 2.0) as usize - 1);
        let count = if uniform(env) < setting("multi", 0.05) { 1 + more } else { 1 };
        let mut ranks = BTreeSet::new();
        while ranks.len() < count {
            ranks.insert(tables.pick(env));
        }
        let began = start + Duration::from_secs_f64(due);
        sleep_until(began).await;
        let open = async |rank| me.writer.table_id(&format!("t{rank}")).await.unwrap();
        let new = join_all(ranks.iter().filter(|rank| opened.insert(**rank)).map(open)).await;
        let edits = ranks.iter().map(|rank| tables.0[*rank].0);
        let edits = edits.map(async |it| with_rows(&me, edit(it, me.staged(it).await)).await);
        me.writer.commit(join_all(edits).await).await.unwrap();
        let classes: &[_] = match count {
            1 if new.is_empty() && setting("stall", 0.0) > 0.0 && (6.0..11.0).contains(&due) => {
                &["append", "warm", "after"]
            }
            1 if new.is_empty() => &["append", "warm"],
            1 => &["append", "first"],
            _ => &["multi"],
        };
        waits.extend(classes.iter().map(|class| (*class, began.elapsed().as_secs_f64() * 1e3)));
        due += gap * (0.5 + uniform(env));
    }
    waits
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let world = World::new(Profile::S3, setting("seed", 1.0) as u64).dating_replies();
    let (owner, env) = (world.process(Via::Direct), world.env());
    let tables = Arc::new(Tables::create(&owner).await);
    owner.writer.close().await;
    sleep(Duration::from_mins(5)).await;
    for number in 0..setting("relays", 2.0) as usize {
        world.start_relay(&format!("r{number}")).await;
    }
    sleep(Duration::from_secs(5)).await;

    let writers = Vec::from_iter((0..setting("writers", 400.0) as usize).map(|_| world.newcomer()));
    if setting("own", 0.0) == 0.0 {
        writers.iter().for_each(|me| me.bucket.set(|faults| faults.credential = Some(1)));
    }
    let counts = Arc::new(Mutex::new(BTreeMap::<_, u64>::new()));
    let counted = counts.clone();
    world.watch(move |verb, key| {
        let mut parts = key.split('/');
        let home = parts.next().unwrap();
        let kind = parts.nth(usize::from(home == "tables")).unwrap_or_default();
        *counted.lock().entry((verb != Verb::Get, format!("{home} {kind}"))).or_default() += 1;
    });
    let seconds = setting("seconds", 30.0);
    let read = async |_| {
        sleep(Duration::from_secs_f64(uniform(&env) * seconds)).await;
        let name = format!("t{}", tables.pick(&env));
        world.newcomer().writer.view_named(&name, Target::Latest).await.unwrap();
    };
    let stall = async {
        sleep(Duration::from_secs(5)).await;
        if setting("stall", 0.0) > 0.0 {
            world.freeze(Duration::from_millis(setting("stall", 0.0) as u64)).await;
        }
    };
    let (waits, ..) = tokio::join!(
        join_all(writers.into_iter().map(|me| tokio::spawn(write(me, tables.clone())))),
        join_all((0..(setting("reads", 0.0) * seconds) as usize).map(read)),
        strike_relays(&world, &owner, tables.0[0].0, Instant::now()),
        stall,
    );
    let waits = Vec::from_iter(waits.into_iter().flat_map(Result::unwrap));
    let commits = waits.iter().filter(|(class, _)| ["append", "multi"].contains(class)).count();

    let mut total = 0.0;
    for ((is_write, kind), count) in counts.lock().iter() {
        let each = *count as f64 / commits as f64;
        let (verb, dollars) = if *is_write { ("put", each * 5.0) } else { ("get", each * 0.4) };
        total += dollars;
        println!("{verb} {kind:<20} {each:6.3} a commit  ${dollars:.2} a million");
    }
    println!("${total:.2} a million commits");
    print_waits(waits);
}
