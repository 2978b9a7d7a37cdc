//! Tables that too many read for one relay, and lakes too large for a crowd to open.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::Cause;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Error, Filter, Location, LogId, TableId};
use ledgerline_kit::{Process, World, edit};
use ledgerline_log::{Lookup, Target};
use ledgerline_relay::{Member, Via};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::thin::{quiet_lake, version};
use crate::{at_most, meets_its_limit_on};

const SECOND: Duration = Duration::from_secs(1);
const RELAYS: [&str; 3] = ["a", "b", "c"];

/// A table "t" that gains up to 100 small files a second, beside relays that soon send readers on.
struct Hot {
    world: World,
    table: TableId,
    /// The last version that has been acknowledged.
    saved: Arc<AtomicU64>,
}

fn by_rank(log: LogId) -> [&'static str; 3] {
    let mut relays = RELAYS;
    let score = |it: &&str| Member { address: (*it).to_owned(), public_key: [0; 32] }.score(log);
    relays.sort_by_key(|it| std::cmp::Reverse(score(it)));
    relays
}

impl Hot {
    async fn new(seed: u64, file_bytes: usize) -> Self {
        let world = World::new(Profile::S3, seed).dating_replies();
        let table = world.process(Via::Direct).create("t").await;
        for address in RELAYS {
            world.start_relay(address).await.send_readers_on_from(20_000);
        }
        sleep(SECOND * 3).await;
        let saved = Arc::new(AtomicU64::new(0));
        let content = Bytes::from_iter((0..file_bytes).map(|it| it as u8));
        for _ in 0..10 {
            let (me, saved, content) = (world.newcomer(), saved.clone(), content.clone());
            tokio::spawn(async move {
                loop {
                    let mut change = me.staged(table).await;
                    change.add[0] = change.add[0].clone().enclosing(content.clone());
                    let marks = me.writer.commit(vec![edit(table, change)]).await.unwrap().marks;
                    saved.fetch_max(marks[0].version, Relaxed);
                    me.logs.objects().pause(SECOND / 20).await;
                }
            });
        }
        Self { world, table, saved }
    }

    /// Reads for so long, checks every answer, and gives the longest wait.
    async fn read(&self, me: &Process, span: Duration) -> Duration {
        let (end, mut longest) = (Instant::now() + span, Duration::ZERO);
        while Instant::now() < end {
            let (due, began) = (self.saved.load(Relaxed), Instant::now());
            let view = me.writer.view_named("t", Target::Latest).await.unwrap();
            assert!(view.mark.version >= due, "{} after {due}", view.mark.version);
            assert_eq!(view.files(&Filter::ALL).await.unwrap().len() as u64, view.mark.version);
            longest = longest.max(began.elapsed());
        }
        longest
    }

    /// The same for a subscriber, with how many of its files were enclosed and how many were not.
    async fn follow(&self, me: &Process, span: Duration) -> (Duration, [u64; 2]) {
        let start = me.writer.view_named("t", Target::Latest).await.unwrap().mark;
        let (mut follower, mut version) = (me.logs.follow(self.table, start), start.version);
        let (end, mut longest, mut files) = (Instant::now() + span, Duration::ZERO, [0; 2]);
        while Instant::now() < end {
            for commit in follower.next().await.unwrap() {
                version += 1;
                assert_eq!(commit.mark.version, version);
                longest = longest.max(me.logs.objects().now().since(commit.mark.time));
                let (file, enclosed) = (&commit.change.add[0], commit.change.add[0].enclosed());
                assert!(enclosed.is_none_or(|content| content.len() as u64 == file.bytes));
                files[usize::from(enclosed.is_none())] += 1;
            }
        }
        assert!(version + 30 > self.saved.load(Relaxed));
        (longest, files)
    }

    /// The calls and bytes of the table's relay, over the last four seconds of seven of this work.
    async fn owners_replies<T>(&self, work: impl Future<Output = T>) -> ([u64; 2], T) {
        let owner = by_rank(self.table.into())[0];
        let count = async {
            sleep(SECOND * 3).await;
            self.world.wires.take_replies(owner);
            sleep(SECOND * 4).await;
            self.world.wires.take_replies(owner)
        };
        futures::join!(count, work)
    }

    fn crowd(&self, count: usize) -> Vec<Process> {
        Vec::from_iter((0..count).map(|_| self.world.newcomer()))
    }
}

#[test]
fn the_traffic_of_a_tables_relay_does_not_follow_its_readers() {
    let replies = async |seed, readers| {
        let hot = Hot::new(seed, 100).await;
        let crowd = hot.crowd(readers);
        hot.owners_replies(join_all(crowd.iter().map(|me| hot.read(me, SECOND * 7)))).await.0
    };
    meets_its_limit_on(1..3, async |seed| {
        let (few, many) = (replies(seed, 15).await, replies(seed, 60).await);
        at_most(few[0] * 3 / 2, many[0], "calls")?;
        at_most(few[1] * 3 / 2, many[1], "bytes")
    });
}

#[test]
fn nor_its_subscribers_who_still_get_their_files_at_once() {
    let replies = async |seed, subscribers| {
        let hot = Hot::new(seed, 2000).await;
        let crowd = hot.crowd(subscribers);
        let follow = join_all(crowd.iter().map(|me| hot.follow(me, SECOND * 7)));
        let (replies, followed) = hot.owners_replies(follow).await;
        for (lag, [enclosed, bare]) in followed {
            assert!(lag < SECOND / 2 && enclosed > 300 && bare == 0, "{lag:?}, {enclosed}, {bare}");
        }
        replies
    };
    meets_its_limit_on(1..3, async |seed| {
        let (few, many) = (replies(seed, 10).await, replies(seed, 40).await);
        at_most(few[0] * 5 / 4, many[0], "calls")?;
        at_most(few[1] * 5 / 4, many[1], "bytes")
    });
}

#[tokio::test(start_paused = true)]
async fn no_relay_sends_the_files_of_a_table_that_gains_over_sixteen_megabytes_a_second() {
    let hot = Hot::new(1, 500_000).await;
    sleep(SECOND * 2).await;
    let (me, _) = (hot.world.newcomer(), RELAYS.map(|it| hot.world.wires.take_replies(it)));
    let (_, [enclosed, bare]) = hot.follow(&me, SECOND * 2).await;
    let sent = RELAYS.map(|it| hot.world.wires.take_replies(it)[1]).iter().sum::<u64>();
    assert!(enclosed + bare > 50 && sent < 500_000, "{enclosed} and {bare} files in {sent} bytes");
    let gets = me.bucket.take_counts().gets;
    assert!(bare < enclosed && gets < enclosed * 3, "{gets} gets, {enclosed} and {bare} files");
}

#[test]
fn a_relay_that_freezes_or_dies_costs_those_it_passes_on_to_only_time() {
    meets_its_limit_on(0..6, async |seed| {
        let hot = Hot::new(seed, 2000).await;
        let (readers, subscribers) = (hot.crowd(5), hot.crowd(5));
        let victim = by_rank(hot.table.into())[seed as usize % 3];
        let strike = async {
            sleep(SECOND * 3).await;
            let passed = RELAYS.map(|it| hot.world.wires.relay(it).passed_on());
            assert!((0..2).all(|kind| passed.iter().any(|it| it[kind] > 0)), "{passed:?}");
            if seed < 3 { hot.world.wires.freeze(victim) } else { hot.world.wires.kill(victim) }
        };
        let read = join_all(readers.iter().map(|me| hot.read(me, SECOND * 8)));
        let follow = join_all(subscribers.iter().map(|me| hot.follow(me, SECOND * 8)));
        let (waits, followed, ()) = futures::join!(read, follow, strike);
        let longest = waits.into_iter().chain(followed.into_iter().map(|it| it.0)).max().unwrap();
        at_most(3000, longest.as_millis() as u64, "ms")
    });
}

#[tokio::test(start_paused = true)]
async fn relays_leave_long_pieces_to_the_bucket_once_they_have_sent_their_share() {
    let (world, table) = quiet_lake(1, true).await;
    let owner = world.process(Via::Direct);
    for _ in 0..40 {
        let mut change = owner.staged(table).await;
        for _ in 0..200 {
            let (mut file, env) = (change.add[0].clone(), world.env());
            let Location::Own(name) = &mut file.location else { unreachable!() };
            name.origin = env.random();
            change.add.push(file);
        }
        owner.writer.commit(vec![edit(table, change)]).await.unwrap();
    }
    sleep(SECOND * 5).await;
    let plan = async |me: &Process| {
        let view = me.writer.view_named("t", Target::Latest).await.unwrap();
        sleep(SECOND).await;
        assert_eq!(view.files(&Filter::ALL).await.unwrap().len(), 8043);
    };
    let sent_for_plans = async |rate| {
        let relays = ["a", "b"];
        relays.iter().for_each(|it| world.wires.relay(it).send_readers_on_from(rate));
        let crowd = [(); 40].map(|()| world.newcomer());
        let views_end = async {
            sleep(SECOND).await;
            relays.map(|it| world.wires.take_replies(it))
        };
        futures::join!(join_all(crowd.iter().map(plan)), views_end);
        relays.map(|it| world.wires.take_replies(it)[1]).iter().sum::<u64>()
    };
    let (unlimited, limited) = (sent_for_plans(1 << 30).await, sent_for_plans(20_000).await);
    assert!(unlimited > 1_500_000 && limited < unlimited / 3, "{limited} bytes of {unlimited}");
}

#[test]
fn a_crowds_looks_at_a_log_that_another_process_writes_fetch_each_segment_only_a_few_times() {
    meets_its_limit_on(1..4, async |seed| {
        let (world, table) = quiet_lake(seed, false).await;
        let (writer, crowd) = (world.process(Via::Direct), [(); 40].map(|()| world.newcomer()));
        join_all(crowd.iter().map(version)).await;
        tokio::spawn(async move { while writer.append(&[table]).await.is_ok() {} });
        let gets = Arc::new(AtomicU64::new(0));
        let count = gets.clone();
        world.watch(move |_, key| {
            let is_for_readers = Cause::current() == Cause::Readers && key.contains("/log/");
            count.fetch_add(is_for_readers.into(), Relaxed);
        });
        let end = Instant::now() + SECOND * 5;
        let read = async |me: &Process| {
            while Instant::now() < end {
                version(me).await;
                me.logs.objects().pause(SECOND / 10).await;
            }
        };
        join_all(crowd.iter().map(read)).await;
        at_most(750, gets.load(Relaxed), "gets of segments in five seconds")
    });
}

#[tokio::test(start_paused = true)]
async fn old_versions_are_the_same_from_any_relay() {
    let hot = Hot::new(1, 100).await;
    let (me, direct) = (hot.world.newcomer(), hot.world.process(Via::Direct));
    hot.read(&me, SECOND * 6).await;
    me.bucket.script(|_, key| key.starts_with("tables/").then_some(Fault::Rejected));
    for version in (0..hot.saved.load(Relaxed)).step_by(37) {
        let view = me.writer.view_named("t", Target::Version(version)).await.unwrap();
        let expected = direct.logs.view(hot.table, Target::Version(version)).await.unwrap();
        assert_eq!(view.mark, expected.mark);
        assert_eq!(view.files(&Filter::ALL).await, expected.files(&Filter::ALL).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_passes_nothing_on_to_a_reader_whose_right_has_ended() {
    let hot = Hot::new(1, 100).await;
    let (me, other) = (hot.world.newcomer(), hot.world.newcomer());
    let start = me.writer.view_named("t", Target::Latest).await.unwrap().mark;
    futures::join!(hot.read(&me, SECOND * 3), hot.read(&other, SECOND * 3));
    let table = hot.table.to_string();
    me.bucket.deny(move |_, key| key.contains(&table));
    sleep(SECOND * 61).await;
    let passed = || RELAYS.map(|it| hot.world.wires.relay(it).passed_on()[0]).iter().sum::<u64>();
    let before = passed();
    let refused = async {
        sleep(SECOND).await;
        assert!(matches!(me.logs.view(hot.table, Target::Latest).await, Err(Error::Denied(_))));
        assert!(matches!(me.logs.follow(hot.table, start).next().await, Err(Error::Denied(_))));
    };
    futures::join!(hot.read(&other, SECOND * 3), refused);
    assert!(passed() > before);
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_no_room_turns_a_reader_away_but_upkeep_reads_the_bucket_at_once() {
    let (world, table) = quiet_lake(1, true).await;
    let (reader, upkeep) = (world.newcomer(), world.newcomer());
    upkeep.logs.read_for_upkeep();
    futures::join!(version(&reader), version(&upkeep));
    assert!(upkeep.logs.log(table).cached().is_none(), "it passed over a relay that had room");
    *world.wires.queue.lock() = SECOND;
    let stall = |_, key: &str| key.starts_with("tables/").then_some(Fault::Stall(SECOND * 20));
    ["a", "b"].iter().for_each(|it| world.wires.bucket(it).script(stall));
    let read = async |me: &Process| Ok(me.logs.view(table, Target::Latest).await?.mark.version);
    let (refused, served) = futures::join!(read(&reader), read(&upkeep));
    assert!(matches!(refused, Err(Error::Unavailable(_))), "{refused:?}");
    assert_eq!(served, Ok(3));
    let calls = world.wires.reads.load(Relaxed);
    assert_eq!(read(&upkeep).await, Ok(3));
    assert_eq!(world.wires.reads.load(Relaxed), calls);
}

/// A lake whose root is long, and three relays that have it open.
async fn large_lake() -> World {
    let mut world = World::new(Profile::Express, 1).dating_replies();
    world.options.checkpoint_every = 8;
    for address in RELAYS {
        world.start_relay(address).await;
    }
    let (owner, env) = (world.newcomer(), world.env());
    let name = || String::from_iter((0..15).map(|_| format!("{:016x}", env.random())));
    for _ in 0..14 {
        join_all((0..100).map(async |_| owner.create(&name()).await)).await;
    }
    owner.create("t").await;
    sleep(SECOND * 5).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_caller_whose_relay_is_slow_asks_another_and_opens_no_large_lake() {
    let world = large_lake().await;
    let crowd = Vec::from_iter((0..12).map(|_| world.newcomer()));
    join_all(crowd.iter().map(version)).await;
    let look_up = async |me: &Process| {
        let found = me.logs.look_up(Lookup::of("t")).await;
        assert!(me.logs.lake().cached().is_none());
        found.map(|lake| lake.state.catalog.names.len())
    };
    let stall = |_, key: &str| key.starts_with("lake/log/").then_some(Fault::Stall(SECOND * 20));
    world.wires.bucket("a").script(stall);
    assert_eq!(join_all(crowd.iter().map(look_up)).await, vec![Ok(1); 12]);

    RELAYS.iter().for_each(|it| world.wires.bucket(it).script(stall));
    for found in join_all(crowd.iter().map(look_up)).await {
        assert!(matches!(found, Err(Error::Unavailable(_))), "{found:?}");
    }
    let stall = |_, key: &str| key.contains("/log/").then_some(Fault::Stall(SECOND * 20));
    RELAYS.iter().for_each(|it| world.wires.bucket(it).script(stall));
    let read = crowd[1].writer.view_named("t", Target::Latest).await;
    assert!(matches!(read, Err(Error::Unavailable(_))), "{:?}", read.map(|it| it.mark));

    RELAYS.iter().for_each(|it| world.wires.kill(it));
    let lake = crowd[0].logs.look_up(Lookup::of("t")).await.unwrap();
    assert!(lake.state.catalog.table("t").is_ok());
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_new_process_whose_roster_or_first_pings_are_late() {
    let world = large_lake().await;
    let look_up = async |me: &Process| {
        me.logs.label::<TableId>("t").await.unwrap();
        assert!(me.logs.look_up(Lookup::of("t")).await.unwrap().state.catalog.table("t").is_ok());
        me.logs.lake().cached().is_none()
    };
    let me = world.newcomer();
    me.bucket.script(|_, key| key.ends_with("/relays").then_some(Fault::Stall(SECOND * 2)));
    assert!(look_up(&me).await, "it took a late roster for none");
    world.wires.delay(SECOND * 2 / 5);
    assert!(look_up(&world.newcomer()).await, "it took late pings for a firewall");

    RELAYS.iter().for_each(|it| world.wires.freeze(it));
    let (me, began) = (world.newcomer(), Instant::now());
    assert!(!look_up(&me).await && began.elapsed() < SECOND * 3, "{:?}", began.elapsed());
}

#[test]
fn only_the_lake_logs_relay_reads_it_for_lookups_and_they_are_fresh() {
    meets_its_limit_on(1..5, async |seed| {
        let hot = Hot::new(seed, 100).await;
        let (crowd, owner) = (hot.crowd(30), hot.world.newcomer());
        join_all(crowd.iter().map(version)).await;
        let gets = Arc::new(AtomicU64::new(0));
        for relay in &by_rank(LogId::Lake)[1..] {
            let gets = gets.clone();
            hot.world.wires.bucket(relay).script(move |_, key| {
                let is_of_lake = Cause::current() == Cause::Readers && key.starts_with("lake/");
                gets.fetch_add(is_of_lake.into(), Relaxed);
                None
            });
        }
        for round in 0..10 {
            let name = format!("new{round}");
            let table = owner.create(&name).await;
            let look_up = async |(number, me): (usize, &Process)| {
                let lookup = Lookup::of_all(vec![name.clone(), format!("none{}", number % 5)]);
                let names = me.logs.look_up(lookup).await.unwrap().state.catalog.names.clone();
                assert_eq!(Vec::from_iter(names), [(name.clone(), table)]);
            };
            join_all(crowd.iter().enumerate().map(look_up)).await;
        }
        at_most(30, gets.load(Relaxed), "gets of other relays for 300 lookups")
    });
}

#[tokio::test(start_paused = true)]
async fn a_guess_at_a_pin_takes_no_request_beside_a_relay() {
    let (world, _) = quiet_lake(1, true).await;
    let me = world.newcomer();
    version(&me).await;
    sleep(SECOND).await;
    me.bucket.take_counts();
    assert_eq!(me.logs.last_pin_named("month-end").await, Ok(None));
    assert_eq!(me.bucket.take_counts().gets, 0);
}

#[tokio::test(start_paused = true)]
async fn the_callers_of_many_relays_share_a_beacon_out_among_prefixes() {
    let world = World::new(Profile::S3, 1);
    world.process(Via::Direct).create("t").await;
    let relays = join_all(["a", "b", "c", "d", "e", "f"].map(|it| world.start_relay(it))).await;
    sleep(SECOND * 10).await;
    let (crowd, gets) = ([(); 90].map(|()| world.newcomer()), Arc::new(Mutex::new(Vec::new())));
    for me in &crowd {
        let gets = gets.clone();
        me.bucket.script(move |_, key| {
            assert!(!key.contains("/log/"), "it left its relay");
            gets.lock().extend(key.starts_with("lake/permits/").then(|| key.to_owned()));
            None
        });
    }
    tokio::spawn(async move {
        loop {
            relays.iter().for_each(|relay| relay.fall_behind());
            sleep(SECOND / 30).await;
        }
    });
    sleep(SECOND).await;
    world.wires.delay(SECOND);
    join_all(crowd.iter().map(version)).await;
    let gets = gets.lock();
    let most = gets.iter().map(|key| gets.iter().filter(|it| *it == key).count()).max().unwrap();
    assert!(most * 2 < gets.len(), "one key had {most} gets of {}", gets.len());
}

#[tokio::test(start_paused = true)]
async fn a_reader_with_no_relay_learns_of_a_slow_transaction_without_the_lakes_root() {
    let mut world = World::new(Profile::S3, 1).dating_replies();
    world.options.checkpoint_every = 70;
    world.start_relay("a").await;
    let owner = world.newcomer();
    let tables = join_all(["t", "slow", "u", "v"].map(|name| owner.create(name))).await;
    for _ in 0..20 {
        let (me, pair) = (world.newcomer(), tables[2..].to_vec());
        tokio::spawn(async move { while me.append(&pair).await.is_ok() {} });
    }
    sleep(SECOND * 12).await;
    let slow = format!("{}/log/", tables[1]);
    world.wires.bucket("a").script(move |verb, key| {
        (verb != Verb::Get && key.contains(&slow)).then_some(Fault::Stall(SECOND * 4))
    });
    let read = async {
        sleep(SECOND * 3).await;
        let me = world.process(Via::Direct);
        assert_eq!(me.logs.log(tables[0]).refresh().await.unwrap().state.undecided().count(), 1);
        assert_eq!(version(&me).await, 0);
        assert!(me.logs.lake().last_seen().is_some() && me.logs.lake().cached().is_none());
    };
    futures::join!(owner.append(&tables[..2]), read).0.unwrap();
    assert_eq!(version(&world.process(Via::Direct)).await, 1);
}
