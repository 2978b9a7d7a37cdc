//! Readers beside a relay: what they cost the bucket, how fresh they are, and whom they believe.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Counts, Fault, Profile, Verb};
use ledgerline_format::{Error, Filter, TableId, layout};
use ledgerline_log::{Target, View};
use ledgerline_relay::Via;
use ledgerline_scenarios::{Process, Wires, World};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

/// Three relays, and two tables that take appends and transactions for as long as the handle is kept.
async fn busy() -> (World, Process, [TableId; 2], AbortOnDropHandle<()>) {
    let mut world = World::new(Profile::S3, 1);
    for address in ["x", "y", "z"] {
        world.start_relay(address).await;
    }
    let writer = world.process(Via::Auto);
    let (tables, stream) = ([writer.create("a").await, writer.create("b").await], writer.clone());
    let streams = AbortOnDropHandle::new(tokio::spawn(async move {
        let stream = async |tables| while stream.append(tables).await.is_ok() {};
        join_all([&tables[..], &tables[..1], &tables[..1], &tables[1..]].map(stream)).await;
    }));
    sleep(Duration::from_secs(30)).await;
    world.hedge = false;
    (world, writer, tables, streams)
}

async fn contents(view: View) -> impl PartialEq + std::fmt::Debug {
    (view.mark, view.files(&Filter::ALL).await.unwrap())
}

fn requests(process: &Process) -> u64 {
    let Counts { gets, creates, puts, lists, .. } = process.bucket.take_counts();
    gets + creates + puts + lists
}

#[tokio::test(start_paused = true)]
async fn a_new_reader_makes_three_requests_and_plans_what_the_bucket_would_give() {
    let (world, writer, [a, _], _streams) = busy().await;
    let (one, both) = (["a".to_owned()], ["a", "b"].map(String::from));
    let earlier = writer.logs.view(a, Target::Version(200)).await.unwrap().mark.time;
    for (names, as_of) in
        [(&one[..], None), (&both, None), (&one, Some(earlier)), (&both, Some(earlier))]
    {
        let (reader, direct) = (world.process(Via::Auto), world.process(Via::Direct).logs);
        for view in reader.logs.snapshot(Some(names), as_of).await.unwrap().into_values() {
            let same = direct.view(view.table, Target::Version(view.mark.version)).await.unwrap();
            assert_eq!(contents(view).await, contents(same).await);
        }
        assert_eq!(requests(&reader), 3, "{names:?} as of {as_of:?}");
        reader.logs.view_named("b", Target::Version(7)).await.unwrap();
        assert!(matches!(reader.writer.table_id("c").await, Err(Error::NotFound(_))));
        assert_eq!(requests(&reader), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_costs_the_bucket_no_more_than_its_tables_do() {
    let (world, _, [table, _], streams) = busy().await;
    drop(streams);
    let readers = Vec::from_iter((0..1000).map(|_| world.process(Via::Auto)));
    let read = async |reader: &Process| {
        contents(reader.logs.view(table, Target::Latest).await.unwrap()).await
    };
    join_all(readers.iter().map(read)).await;
    let gets = world.count_requests(Verb::Get, table);
    join_all(readers.iter().map(read)).await;
    assert!(gets.load(Relaxed) <= 20, "{gets:?}");
}

/// The relay knows nothing of these commits, and others keep its probes going.
#[tokio::test(start_paused = true)]
async fn a_read_sees_what_was_committed_behind_the_relays_back() {
    let world = World::new(Profile::S3, 2);
    world.start_relay("x").await;
    let (writer, reader) = (world.process(Via::Direct), world.process(Via::Auto));
    let tables = [writer.create("a").await, writer.create("b").await];
    let other = world.process(Via::Auto).logs;
    let _others = AbortOnDropHandle::new(tokio::spawn(async move {
        let read = async || while other.view(tables[0], Target::Latest).await.is_ok() {};
        join_all([(); 8].map(|()| read())).await
    }));
    for round in 0..300 {
        let saved = writer.append(&tables[..1 + round % 2]).await.unwrap().marks[0];
        assert_eq!(reader.logs.view(tables[0], Target::Latest).await.unwrap().mark, saved);
    }
    assert!(requests(&reader) < 20, "it read the bucket");
}

#[tokio::test(start_paused = true)]
async fn a_reader_goes_to_the_next_relay_and_then_to_the_bucket() {
    let (world, _, [table, _], streams) = busy().await;
    drop(streams);
    let (writer, reader) = (world.process(Via::Direct), world.process(Via::Auto));
    let logs_read = Arc::new(AtomicU64::new(0));
    let count = logs_read.clone();
    reader.bucket.script(move |_, key| {
        count.fetch_add(key.contains("/log/").into(), Relaxed);
        None
    });
    reader.logs.view(table, Target::Latest).await.unwrap();
    for frozen in ["x", "y", "z"] {
        world.wires.freeze(frozen);
        let saved = writer.append(&[table]).await.unwrap().marks[0];
        assert_eq!(reader.logs.view(table, Target::Latest).await.unwrap().mark, saved);
        assert_eq!(logs_read.load(Relaxed) > 0, frozen == "z");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_lake_believes_no_relay_of_the_original() {
    let (world, _, [table, _], _streams) = busy().await;
    world.process(Via::Auto).logs.view(table, Target::Latest).await.unwrap();
    let mut copy = World::new(Profile::S3, 2);
    copy.wires = world.wires.clone();
    for folder in ["lake/", "passes/", "tables/"] {
        let mut page = world.memory.list(folder, None).await.unwrap();
        while let Some(last) = page.last().map(|last| last.key.clone()) {
            for listed in page {
                let object = world.memory.get(&listed.key, None).await.unwrap().unwrap();
                copy.memory.put(&listed.key, object.bytes).await.unwrap();
            }
            page = world.memory.list(folder, Some(&last)).await.unwrap();
        }
    }
    let copied = copy.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap().mark;
    let reader = copy.process(Via::Auto).logs;
    for _ in 0..3 {
        assert_eq!(reader.view_named("a", Target::Latest).await.unwrap().mark, copied);
    }
    assert!(
        world.process(Via::Auto).logs.view(table, Target::Latest).await.unwrap().mark != copied
    );
}

/// A process that may read only the lake log and one table.
fn restricted(world: &World, table: TableId) -> Process {
    let (reader, home) = (world.process(Via::Auto), layout::home(table.into()));
    reader.bucket.script(move |verb, key| {
        let may = verb == Verb::Get && (key.starts_with("lake/") || key.starts_with(&home));
        (!may).then_some(Fault::Rejected)
    });
    reader
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_one_table_gets_that_table_from_a_relay_and_no_other() {
    let (world, _, [a, b], _streams) = busy().await;
    restricted(&world, a).logs.view_named("a", Target::Latest).await.unwrap();
    let reader = restricted(&world, a);
    contents(reader.logs.view_named("a", Target::Latest).await.unwrap()).await;
    assert_eq!(requests(&reader), 5);
    assert!(matches!(reader.logs.view(b, Target::Latest).await, Err(Error::Denied(_))));
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_rights_are_revoked_is_shut_out_within_an_hour() {
    let world = World::new(Profile::S3, 3);
    world.start_relay("x").await;
    let table = world.process(Via::Direct).create("t").await;
    let [kept, revoked] = [(); 2].map(|()| world.process(Via::Auto));
    for reader in [&kept, &revoked] {
        reader.logs.view(table, Target::Latest).await.unwrap();
    }
    revoked.bucket.script(|_, key| (key != layout::ROSTER).then_some(Fault::Rejected));
    kept.bucket.script(|_, key| key.contains("/log/").then_some(Fault::Rejected));
    sleep(Duration::from_mins(61)).await;
    assert!(matches!(revoked.logs.view(table, Target::Latest).await, Err(Error::Denied(_))));
    kept.logs.view(table, Target::Latest).await.unwrap();
}

/// Old versions at random are the reads that a relay cannot share.
#[tokio::test(start_paused = true)]
async fn too_many_readers_are_refused_and_neither_read_the_bucket_nor_hold_up_commits() {
    let (world, writer, [table, _], _streams) = busy().await;
    sleep(Duration::from_secs(60)).await;
    let newest = writer.append(&[table]).await.unwrap().marks[0].version;
    let readers = Vec::from_iter((0..100).map(|_| world.process(Via::Auto)));
    for reader in &readers {
        reader.logs.view(table, Target::Latest).await.unwrap();
        reader.bucket.script(|_, key| {
            assert!(!key.starts_with("tables/"), "it went to the bucket");
            None
        });
    }
    // Only readers want the segments of the past.
    let position = writer.logs.log(table).refresh().await.unwrap().state.position;
    let is_past = move |key: &str| {
        let at = key.contains("/log/").then(|| key.rsplit('/').next()?.parse::<u64>().ok());
        key.starts_with("tables/") && at.flatten().is_some_and(|at| at < position - 100)
    };
    for address in ["x", "y", "z"] {
        let slow = Fault::Stall(Duration::from_millis(700));
        world.wires.bucket_of(address).script(move |_, key| is_past(key).then_some(slow));
    }
    let read = async |number: u64| {
        sleep(Duration::from_millis(number * 2)).await;
        let version = Target::Version(1 + number * 7 % (newest / 2));
        readers[number as usize % 100].logs.view(table, version).await.err()
    };
    let commits = async {
        let mut longest = Duration::ZERO;
        for _ in 0..40 {
            let began = Instant::now();
            writer.append(&[table]).await.unwrap();
            longest = longest.max(began.elapsed());
        }
        longest
    };
    let (errors, longest) = futures::join!(join_all((0..3000).map(read)), commits);
    let errors = Vec::from_iter(errors.into_iter().flatten());
    assert!(errors.iter().all(|error| matches!(error, Error::Unavailable(_))), "{errors:?}");
    assert!((1..2900).contains(&errors.len()), "{} were refused", errors.len());
    assert!(longest < Duration::from_millis(700), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_could_get_no_verdict_places_no_part() {
    let world = World::new(Profile::S3, 4);
    let (owner, me) = (world.process(Via::Direct), world.process(Via::Auto));
    let tables = [owner.create("a").await, owner.create("b").await];
    me.bucket.script(|verb, key| {
        let is_closed = key.starts_with("lake/") && !key.starts_with("lake/probes/");
        (verb != Verb::Get && is_closed).then_some(Fault::Rejected)
    });
    assert!(matches!(me.append(&tables).await, Err(Error::Denied(_))));
    assert_eq!(me.append(&tables[..1]).await.unwrap().marks[0].version, 1);
}

#[tokio::test(start_paused = true)]
async fn subscribers_hear_of_a_commit_when_its_writer_does_and_cost_the_bucket_nothing() {
    let (world, writer, [table, _], streams) = busy().await;
    drop(streams);
    sleep(Duration::from_secs(3)).await;
    let crowd = Vec::from_iter((0..100).map(|_| world.process(Via::Auto)));
    let mut version = writer.logs.view(table, Target::Latest).await.unwrap().mark.version;
    for round in 0..10 {
        let heard = join_all(crowd.iter().map(async |it| {
            let news = it.logs.news(table, version, Duration::from_secs(60)).await.unwrap();
            (news.commits[0].mark, Instant::now())
        }));
        let saved = async {
            sleep(Duration::from_secs(1 + 2 * round)).await;
            (writer.append(&[table]).await.unwrap().marks[0], Instant::now())
        };
        let (heard, (mark, at)) = futures::join!(heard, saved);
        assert!(heard.iter().all(|it| it.0 == mark && it.1 < at + Duration::from_millis(10)));
        version = mark.version;
    }
    assert!(crowd.iter().all(|it| requests(it) <= 12), "only the roster is read again");
}

#[tokio::test(start_paused = true)]
async fn a_new_writer_waits_for_a_relay_that_turns_readers_away() {
    let mut world = World::new(Profile::S3, 5);
    world.hedge = false;
    let owner = world.process(Via::Direct);
    let names = Vec::from_iter((0..300).map(|number| format!("t{number}")));
    join_all(names.iter().map(|name| owner.create(name))).await;
    world.start_relay("x").await;
    world.process(Via::Auto).writer.table_id("t0").await.unwrap();
    world.wires.bucket_of("x").script(|verb, key| {
        let is_probe = verb == Verb::Get && key.starts_with("tables/");
        is_probe.then_some(Fault::Stall(Duration::from_millis(700)))
    });
    let open = async |number: usize| {
        sleep(Duration::from_millis(10) * number as u32).await;
        world.process(Via::Auto).writer.table_id(&names[number]).await
    };
    let read = async {
        sleep(Duration::from_secs(1)).await;
        world.process(Via::Auto).logs.view_named("t0", Target::Latest).await
    };
    let (opened, read) = futures::join!(join_all((0..names.len()).map(open)), read);
    assert!(matches!(read, Err(Error::Unavailable(_))), "the relay was not overloaded");
    assert_eq!(opened.iter().find(|it| it.is_err()), None);
}

#[tokio::test(start_paused = true)]
async fn readers_who_cannot_get_through_to_a_busy_relay_keep_off_the_bucket_until_it_is_gone() {
    let world = World::new(Profile::S3, 6);
    world.start_relay("x").await;
    let table = world.process(Via::Direct).create("t").await;
    let crowd = world.process(Via::Auto).logs;
    let _crowd = AbortOnDropHandle::new(tokio::spawn(async move {
        let read = async || while crowd.view(table, Target::Latest).await.is_ok() {};
        join_all((0..150).map(|_| read())).await
    }));
    sleep(Duration::from_secs(2)).await;

    let lossy = Arc::new(Wires::default());
    let beyond = || {
        let Process { logs, bucket, .. } = world.process(Via::Auto);
        Process::new(logs.objects().clone(), bucket, Via::Auto, Some(lossy.clone()))
    };
    let reader = beyond();
    assert!(matches!(reader.logs.view(table, Target::Latest).await, Err(Error::Unavailable(_))));
    assert!(reader.logs.log(table).cached().is_none(), "it read the log");
    assert_eq!(beyond().writer.table_id("t").await, Ok(table));

    world.wires.freeze("x");
    sleep(Duration::from_secs(4)).await;
    reader.logs.view(table, Target::Latest).await.unwrap();
}
