//! Commits by every way, and what they cost in requests.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Error, Filter, TableId, layout};
use ledgerline_kit::{World, edit};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

/// Has each of so many new processes append so many times, and checks the versions that they get.
async fn race(world: &World, table: TableId, via: Via, writers: usize, each: usize) {
    let before = world.process(via).logs.view(table, Target::Latest).await.unwrap().mark.version;
    let writer = async |_| {
        let (me, mut versions) = (world.process(via), Vec::new());
        for _ in 0..each {
            versions.push(me.append(&[table]).await.unwrap().marks[0].version);
        }
        versions
    };
    let versions: BTreeSet<_> =
        join_all((0..writers).map(writer)).await.into_iter().flatten().collect();
    let after = before + (writers * each) as u64;
    assert_eq!(versions, (before + 1..=after).collect());
    let view = world.process(via).logs.view(table, Target::Latest).await.unwrap();
    assert_eq!(view.files(&Filter::ALL).await.unwrap().len() as u64, after);
}

#[tokio::test(start_paused = true)]
async fn racing_writers_get_each_version_once_by_every_way() {
    let mut world = World::new(Profile::S3, 1);
    (world.faults.lost_replies, world.faults.conflicts, world.faults.errors) = (0.05, 0.05, 0.02);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("a").await;
    for via in [Via::Direct, Via::Inbox, Via::Relay, Via::Auto] {
        race(&world, table, via, 12, 6).await;
    }
    assert_eq!(world.take_counts().lists, 0);
}

#[test]
fn a_storm_of_new_processes_makes_a_bounded_number_of_requests() {
    crate::meets_its_limit_on_every_seed(storm_of_new_processes);
}

async fn storm_of_new_processes(seed: u64) -> Result<(), String> {
    let world = World::new(Profile::S3, seed);
    let table = world.process(Via::Direct).create("t").await;
    race(&world, table, Via::Direct, 1, 300).await;
    world.take_counts();
    race(&world, table, Via::Auto, 200, 1).await;
    let counts = world.take_counts();
    let is_bounded = counts.creates + counts.puts < 200 * 14 && counts.gets < 200 * 130;
    if is_bounded { Ok(()) } else { Err(format!("{counts:?}")) }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_writer_pays_for_a_segment_and_a_look_and_an_idle_one_nothing() {
    let mut world = World::new(Profile::S3, 3);
    world.policy.hedge = false;
    let me = world.process(Via::Inbox);
    let guards = Arc::<[AtomicU64; 3]>::default();
    let counted = guards.clone();
    me.bucket.script(move |verb, key| {
        let kind = [Verb::Create, Verb::Put].iter().position(|it| *it == verb).unwrap_or(2);
        counted[kind].fetch_add(key.contains("/end").into(), Relaxed);
        None
    });
    // The creates, puts and gets of the receipts and the bookmark, and then all others.
    let take_counts = || {
        let ([creates, puts, gets], all) =
            (guards.each_ref().map(|it| it.swap(0, Relaxed)), world.take_counts());
        ((creates, puts, gets), (all.creates - creates, all.puts - puts, all.gets - gets))
    };
    let warm_up_and_write_quietly = async |name, idle| {
        let table = me.create(name).await;
        for _ in 0..5 {
            me.append(&[table]).await.unwrap();
        }
        take_counts();
        for _ in 0..10 {
            sleep(Duration::from_millis(50)).await;
            me.append(&[table]).await.unwrap();
        }
        sleep(idle).await;
        let ((creates, puts, gets), others) = take_counts();
        assert_eq!(others, (10, 0, 0));
        // Each claim looks at the bookmark and at its own position's receipt. One receipt covers them
        // all, and one is left from the creation of the table.
        assert!(creates <= 2 && puts <= 2 && gets <= 22, "{creates} {puts} {gets}");
        table
    };
    warm_up_and_write_quietly("idle", Duration::from_secs(600)).await;
    let table = warm_up_and_write_quietly("t", Duration::ZERO).await;

    // With no gap between its claims no rival could win one, so it also polls lane 0 for rivals.
    let began = Instant::now();
    for _ in 0..10 {
        me.append(&[table]).await.unwrap();
    }
    let polls = began.elapsed().as_millis() as u64 / 200 + 1;
    sleep(Duration::from_secs(600)).await;
    let (guards, (creates, puts, gets)) = take_counts();
    assert!((creates, puts) == (10, 0) && gets <= polls, "{creates} {puts} {gets}");
    assert!(guards.0 == 1 && guards.1 == 1 && guards.2 <= 3, "{guards:?}");
}

#[test]
fn a_writer_that_cannot_reach_the_relay_is_not_starved_by_it() {
    let posts = ledgerline_kit::on_each_seed(3..7, |seed| {
        ledgerline_kit::simulate(commit_beside_a_relay(Duration::ZERO, None, seed));
        ledgerline_kit::simulate(commit_beside_a_relay(Duration::from_secs(2), None, seed))
    });
    // On about one seed in twelve, the writer wins every position for itself.
    assert!(posts.iter().filter(|(_, taken)| *taken > 0).count() >= 3, "{posts:?}");
}

#[test]
fn if_it_loses_every_race_the_relay_takes_all_its_commits_from_the_inbox() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let handicap = Some(Fault::Conflict);
        let taken = commit_beside_a_relay(Duration::from_secs(2), handicap, seed).await;
        if taken >= 10 { Ok(()) } else { Err(format!("{taken} posts")) }
    });
}

/// Makes ten commits, so long after a crowd has begun. Returns how many posts the relay took.
async fn commit_beside_a_relay(head_start: Duration, handicap: Option<Fault>, seed: u64) -> u64 {
    let world = World::new(Profile::S3, seed);
    let table = world.process(Via::Direct).create("t").await;
    let relay = world.start_relay("a").await;
    let crowd = (0..30)
        .map(|_| world.process(Via::Relay))
        .map(|me| tokio::spawn(async move { while me.append(&[table]).await.is_ok() {} }));
    let _crowd: Vec<_> = crowd.collect();
    sleep(head_start).await;
    let loner = world.process(Via::Inbox);
    loner.bucket.script(move |verb, key| {
        handicap.filter(|_| verb == Verb::Create && key.contains("/log/"))
    });
    for _ in 0..10 {
        let began = Instant::now();
        loner.append(&[table]).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(3));
    }
    relay.router().inbox().stats().taken.load(Relaxed)
}

#[tokio::test(start_paused = true)]
async fn writers_leave_frozen_relays_and_come_back_to_a_new_one() {
    let world = World::new(Profile::S3, 5);
    let me = world.process(Via::Auto);
    let tables = [me.create("a").await, me.create("b").await];
    let append_for = async |seconds| {
        let end = Instant::now() + Duration::from_secs(seconds);
        while Instant::now() < end {
            me.append(&tables).await.unwrap();
            me.append(&tables[..1]).await.unwrap();
        }
    };
    for address in ["first", "second"] {
        let relay = world.start_relay(address).await;
        append_for(5).await;
        assert!(relay.writer().stats().won.load(Relaxed) > 0);
        let own = me.writer.stats().won.load(Relaxed);
        world.wires.freeze(address);
        append_for(2).await;
        assert!(me.writer.stats().won.load(Relaxed) > own);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unknown_outcome_is_settled_either_way() {
    for (fault, is_saved) in
        [(Fault::LostReply, true), (Fault::Late(Duration::from_secs(100)), false)]
    {
        let world = World::new(Profile::S3, 6);
        let me = world.process(Via::Direct);
        let table = me.create("t").await;
        me.append(&[table]).await.unwrap();
        me.bucket
            .script(move |verb, _| Some(if verb == Verb::Create { fault } else { Fault::Error }));
        let Err(Error::CommitUnknown(id)) = me.append(&[table]).await else {
            panic!("it was known")
        };

        let other = world.process(Via::Direct);
        assert_eq!(other.writer.resolve(id).await.unwrap().is_some(), is_saved);
        sleep(Duration::from_secs(200)).await;
        let view = other.logs.view(table, Target::Latest).await.unwrap();
        assert_eq!(view.mark.version, 1 + u64::from(is_saved));
    }
}

#[tokio::test(start_paused = true)]
async fn the_same_files_are_never_committed_twice() {
    let world = World::new(Profile::S3, 7);
    let me = world.process(Via::Direct);
    let table = me.create("t").await;
    let change = me.staged(table).await;
    me.writer.commit(vec![edit(table, change.clone())]).await.unwrap();
    let again = world.process(Via::Direct).writer.commit(vec![edit(table, change)]).await;
    assert!(matches!(again, Err(Error::AlreadyExists(_))), "{again:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_is_reported_and_a_lost_hint_is_not() {
    let world = World::new(Profile::None, 8);
    let table = world.process(Via::Direct).create("t").await;
    race(&world, table, Via::Direct, 1, 1500).await;
    world.memory.delete(&[layout::hint(table.into())]).await.unwrap();
    world.take_counts();
    let head = world.process(Via::Direct).logs.log(table).refresh().await.unwrap();
    assert_eq!(head.state.table.mark.version, 1500);
    assert!(world.take_counts().gets < 700, "it read the whole log");

    let me = world.process(Via::Direct);
    let table = me.create("short").await;
    race(&world, table, Via::Direct, 1, 12).await;
    sleep(Duration::from_secs(5)).await;
    for position in 1..12 {
        let key = layout::segment(table.into(), position);
        let segment = world.memory.get(&key, None).await.unwrap().unwrap().bytes;
        world.memory.delete(std::slice::from_ref(&key)).await.unwrap();
        let read = world.process(Via::Direct).logs.view(table, Target::Latest).await;
        let is_named =
            |named: &str, problem: &str| named == key && problem.starts_with("it is missing");
        assert!(matches!(read, Err(Error::Corrupt { key, problem }) if is_named(&key, &problem)));
        world.memory.put(&key, segment).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_is_fresh_even_when_the_lake_log_is_not_followed() {
    let world = World::new(Profile::S3, 9);
    let me = world.process(Via::Direct);
    let tables = [me.create("a").await, me.create("b").await];
    for _ in 0..40 {
        me.append(&tables).await.unwrap();
    }
    sleep(Duration::from_secs(2)).await;
    let reader = world.process(Via::Direct).writer;
    assert_eq!(reader.table_id("a").await, Ok(tables[0]));
    assert!(reader.logs().lake().cached().is_none(), "it followed the lake log");

    let readers = [reader, world.process(Via::Direct).writer];
    me.writer.rename_table("a", "c").await.unwrap();
    me.writer.rename_table("b", "a").await.unwrap();
    assert_eq!(readers[0].table_id("a").await, Ok(tables[1]));
    assert_eq!(
        readers[1].logs().view_named("a", Target::Version(3)).await.unwrap().table,
        tables[1]
    );
    me.writer.drop_table("a").await.unwrap();
    for name in ["a", "b"] {
        let new = world.process(Via::Direct).writer;
        assert!(matches!(new.table_id(name).await, Err(Error::NotFound(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_no_longer_polled_holds_up_no_other() {
    let world = World::new(Profile::S3, 10);
    let me = world.process(Via::Direct);
    let log = me.logs.log(me.create("t").await);
    let mut parked = Box::pin(log.refresh());
    assert!(futures::poll!(&mut parked).is_pending());
    tokio::time::timeout(Duration::from_secs(60), log.refresh()).await.unwrap().unwrap();
}
