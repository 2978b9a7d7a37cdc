//! What a process beside a relay asks of the bucket, and what the relay asks for it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_bucket::{Cause, Hedging};
use ledgerline_format::layout::ROSTER;
use ledgerline_format::{Error, Filter, Segment, TableId};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{sleep, timeout};

use crate::{at_most, meets_its_limit_on_every_seed};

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

/// A lake whose table "t" has three commits and has long been quiet, and two relays that have yet
/// to open it.
pub async fn quiet_lake(seed: u64, hedge: bool) -> (World, TableId) {
    let mut world = World::new(Profile::S3, seed).dating_replies();
    world.policy.hedge = hedge;
    let owner = world.process(Via::Direct);
    let table = owner.create("t").await;
    for _ in 0..3 {
        owner.append(&[table]).await.unwrap();
    }
    sleep(Duration::from_mins(5)).await;
    world.start_relay("a").await;
    world.start_relay("b").await;
    sleep(Duration::from_secs(2)).await;
    (world, table)
}

/// Gives the table enough checkpoints that its manifest has pieces, and keeps it busy.
pub async fn make_busy(world: &World, table: TableId) {
    for _ in 0..30 {
        let writer = world.process(Via::Auto);
        tokio::spawn(async move { while writer.append(&[table]).await.is_ok() {} });
    }
    sleep(Duration::from_secs(6)).await;
}

pub fn requests(process: &Process) -> u64 {
    let counts = process.bucket.take_counts();
    counts.gets + counts.creates + counts.puts + counts.deletes + counts.lists
}

pub fn read_only(world: &World) -> Process {
    let reader = world.newcomer();
    reader.bucket.script(|verb, key| {
        assert_eq!(verb, Verb::Get, "{key}");
        None
    });
    reader
}

pub async fn version(reader: &Process) -> u64 {
    reader.writer.view_named("t", Target::Latest).await.unwrap().mark.version
}

#[test]
fn a_new_writer_reads_no_log_and_writes_nothing() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let me = world.newcomer();
        me.bucket.script(|verb, key| {
            let guesses = [ROSTER, "lake/rosters/", "lake/labels/"];
            let is_guess = verb == Verb::Get && guesses.iter().any(|it| key.starts_with(it));
            assert!(is_guess, "{verb:?} {key}");
            None
        });
        assert_eq!(me.writer.table_id("t").await, Ok(table));
        me.writer.definition(table).await.unwrap();
        assert_eq!(me.append(&[table]).await.unwrap().marks[0].version, 4);
        Ok(())
    });
}

#[test]
fn a_cold_read_and_its_plan_make_four_requests_at_most() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let quiet = read_only(&world);
        assert_eq!(quiet.writer.table_id("t").await, Ok(table));
        let view = quiet.logs.view(table, Target::Latest).await.unwrap();
        assert_eq!(view.files(&Filter::ALL).await.unwrap().len(), 3);
        at_most(4, requests(&quiet), "requests for a quiet table")?;

        make_busy(&world, table).await;
        let busy = read_only(&world);
        let view = busy.writer.view_named("t", Target::Latest).await.unwrap();
        assert!(!view.base.manifest.runs.is_empty());
        assert_eq!(view.files(&Filter::ALL).await.unwrap().len() as u64, view.mark.version);
        at_most(4, requests(&busy), "requests for a busy table")
    });
}

#[test]
fn unhedged_a_cold_read_is_two_requests() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, false).await;
        for is_busy in [false, true] {
            if is_busy {
                make_busy(&world, table).await;
            }
            let reader = world.newcomer();
            let view = reader.writer.view_named("t", Target::Latest).await.unwrap();
            assert_eq!(view.files(&Filter::ALL).await.unwrap().len() as u64, view.mark.version);
            at_most(2, requests(&reader), "requests")?;
        }
        Ok(())
    });
}

#[test]
fn a_crowd_shares_one_opening_and_its_looks() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, false).await;
        let crowd = Vec::from_iter((0..300).map(|_| world.newcomer()));
        let gets = world.count_requests(Verb::Get, table);
        let write = async |me: &Process| {
            assert_eq!(version(me).await, 3);
            me.writer.table_id("t").await.unwrap()
        };
        join_all(crowd.iter().map(write)).await;
        // Each has credentials of its own, and so a voucher.
        at_most(150, gets.load(Relaxed) - crowd.len() as u64, "gets for 600 calls")
    });
}

#[test]
fn a_read_sees_what_was_committed_behind_its_relays_back() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let (writer, reader) = (world.process(Via::Direct), read_only(&world));
        let other = writer.create("other").await;
        for round in 0..10 {
            let tables = &[table, other][..1 + round % 2];
            let (saved, _) = tokio::join!(writer.append(tables), version(&reader));
            assert_eq!(version(&reader).await, saved.unwrap().marks[0].version);
        }
        assert!(reader.logs.log(table).cached().is_none(), "it read the log itself");
        Ok(())
    });
}

#[test]
fn reads_go_on_while_relays_freeze_and_come_back_to_a_new_one() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, _) = quiet_lake(seed, true).await;
        let reader = read_only(&world);
        for relay in ["a", "b"] {
            assert_eq!(version(&reader).await, 3);
            world.wires.freeze(relay);
            for reader in [&reader, &read_only(&world)] {
                assert_eq!(timeout(Duration::from_secs(3), version(reader)).await, Ok(3));
            }
        }
        world.start_relay("c").await;
        for _ in 0..3 {
            sleep(Duration::from_secs(16)).await;
            version(&reader).await;
        }
        reader.bucket.script(|_, key| key.starts_with("tables/").then_some(Fault::Rejected));
        assert_eq!(version(&reader).await, 3);
        Ok(())
    });
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_credentials_are_revoked_is_soon_told_nothing() {
    let (world, table) = quiet_lake(1, true).await;
    let (revoked, idle) = (world.newcomer(), world.newcomer());
    assert_eq!((version(&revoked).await, version(&idle).await), (3, 3));
    revoked.bucket.deny(|_, _| true);
    idle.bucket.script(|_, key| key.starts_with("tables/").then_some(Fault::Rejected));
    sleep(Duration::from_secs(61)).await;
    assert!(matches!(revoked.logs.view(table, Target::Latest).await, Err(Error::Denied(_))));
    assert!(matches!(revoked.logs.describe(table).await, Err(Error::Denied(_))));
    assert_eq!(version(&idle).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_right_clock_is_confirmed_with_no_write_and_a_wrong_one_is_corrected() {
    let world = World::new(Profile::S3, 1).dating_replies();
    for (lead, writes) in [(0, false), (20, true), (600, true)] {
        let me = world.process_ahead(Via::Direct, Duration::from_secs(lead));
        let objects = me.logs.objects();
        objects.prepare_to_stamp().await.unwrap();
        assert_eq!(me.bucket.take_counts().puts > 0, writes);
        assert!(objects.now().since(world.env().now()) <= Duration::from_secs(2));
    }
}

#[test]
fn the_relay_that_writes_a_table_describes_it_with_no_read_of_its_floor() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        world.process(Via::Auto).append(&[table]).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let floors = world.count_keys(None, format!("{table}/floor/"));
        world.newcomer().logs.describe(table).await.unwrap();
        at_most(0, floors.load(Relaxed), "reads of a floor")
    });
}

#[test]
fn with_no_relay_opening_a_table_and_reading_it_fetch_its_summary_once() {
    meets_its_limit_on_every_seed(async |seed| {
        let mut world = World::new(Profile::S3, seed).dating_replies();
        let owner = world.process(Via::Direct);
        let table = owner.create("t").await;
        tokio::spawn(async move { while owner.append(&[table]).await.is_ok() {} });
        sleep(Duration::from_secs(8)).await;
        world.policy.hedge = false;
        let (reader, hints) = (world.newcomer(), Arc::new(AtomicU64::new(0)));
        let count = hints.clone();
        reader.bucket.script(move |_, key| {
            count.fetch_add(key.ends_with("/hint").into(), Relaxed);
            None
        });
        reader.writer.table_id("t").await.unwrap();
        reader.logs.view(table, Target::Latest).await.unwrap();
        at_most(1, hints.load(Relaxed), "reads of the hint")
    });
}

#[test]
fn unhedged_a_new_handles_append_to_a_quiet_table_is_sixteen_requests_in_all() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, false).await;
        let relays = world.count_keys(None, table.to_string());
        let me = world.newcomer();
        assert_eq!(me.writer.table_id("t").await, Ok(table));
        me.append(&[table]).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        at_most(16, relays.load(Relaxed) + requests(&me), "requests")
    });
}

#[test]
fn a_permit_is_put_early_only_while_most_newcomers_write() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let permits = world.count_keys(Some(Verb::Put), format!("{table}/permits/"));
        let opening_writes = async |writes: bool| {
            let me = world.newcomer();
            permits.store(0, Relaxed);
            me.writer.table_id("t").await.unwrap();
            let has_written = permits.load(Relaxed) > 0;
            if writes {
                me.append(&[table]).await.unwrap();
            }
            has_written
        };
        let mut early = Vec::new();
        for number in 0..30 {
            early.push(opening_writes(number < 10).await);
        }
        assert!(!early[..4].contains(&true) && !early[22..].contains(&true), "{early:?}");
        assert!(early[5..10].contains(&true), "{early:?}");
        Ok(())
    });
}

#[test]
fn a_holder_reads_the_floor_if_its_chain_of_claims_breaks_during_a_look() {
    meets_its_limit_on_every_seed(async |seed| {
        let world = World::new(Profile::S3, seed);
        let table = world.process(Via::Direct).create("t").await;
        let relay = world.start_relay("a").await;
        world.process(Via::Auto).append(&[table]).await.unwrap();
        let log = relay.writer().logs().log(table);
        let position = log.cached().unwrap().state.position;
        let own = log.segment(position, Hedging::Normal).await.unwrap().unwrap();
        let floors = world.count_keys(None, format!("{table}/floor/"));
        log.look().await.unwrap();
        assert_eq!(floors.load(Relaxed), 0);

        // A claim on top of a rival's segment would let cleanup empty the held position.
        let later = Segment { position: position + 2, id: 1, parent: 2, ..own };
        let (head, ()) = futures::join!(log.look(), async { log.note_claim(&later) });
        assert_eq!(head.unwrap().state.position, position);
        assert!(floors.load(Relaxed) > 0);
        Ok(())
    });
}

#[test]
fn an_overloaded_relay_does_not_turn_away_a_process_that_follows_the_log() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let (follower, writer) = (read_only(&world), world.process(Via::Direct));
        version(&follower).await;
        follower.logs.log(table).refresh().await.unwrap();
        *world.wires.queue.lock() = Duration::from_secs(20);
        for _ in 0..5 {
            let saved = writer.append(&[table]).await.unwrap().marks[0].version;
            let read = follower.logs.view(table, Target::Latest);
            let view = tokio::time::timeout(Duration::from_secs(2), read).await;
            assert_eq!(view.unwrap().unwrap().mark.version, saved);
        }
        Ok(())
    });
}

#[test]
fn each_of_a_relays_requests_bears_its_cause() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let counts = Arc::new([Cause::Own, Cause::Readers].map(|_| AtomicU64::new(0)));
        let (seen, folder) = (counts.clone(), table.to_string());
        world.watch(move |_, key| {
            seen[Cause::current() as usize].fetch_add(key.contains(&folder).into(), Relaxed);
        });
        let causes = async || {
            sleep(Duration::from_secs(1)).await;
            counts.each_ref().map(|count| count.swap(0, Relaxed) > 0)
        };
        for _ in 0..2 {
            version(&world.newcomer()).await;
            assert_eq!(causes().await, [false, true]);
        }
        let me = world.newcomer();
        me.append(&[me.writer.table_id("t").await.unwrap()]).await.unwrap();
        assert_eq!(causes().await, [true, false]);
        Ok(())
    });
}
