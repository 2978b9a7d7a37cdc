//! Opening a table while its relay has a segment under way.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Basis, Change, Definition, Operation, TableId, layout};
use ledgerline_kit::{Process, World, definition, edit};
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

use crate::{at_most, meets_its_limit_on_every_seed};

const LONG: Duration = Duration::from_secs(10);
/// By then a request has reached its committer, and any put that is not held up has landed.
const SOON: Duration = Duration::from_millis(500);

/// A table whose relay holds its next position, and meets this fault in every claim of that.
/// Also gives a writer, and the count of reads of the floor.
async fn held_up(seed: u64, fault: Fault) -> (World, TableId, Process, Arc<AtomicU64>) {
    held_up_in(World::new(Profile::S3, seed).dating_replies(), fault).await
}

async fn held_up_in(world: World, fault: Fault) -> (World, TableId, Process, Arc<AtomicU64>) {
    let table = world.process(Via::Direct).create("t").await;
    let relay = world.start_relay("a").await;
    sleep(Duration::from_secs(2)).await;
    let writer = world.process(Via::Relay);
    for _ in 0..3 {
        writer.append(&[table]).await.unwrap();
    }
    let position = relay.writer().logs().log(table).cached().unwrap().state.position;
    let next = layout::segment(table.into(), position + 1);
    let (floor, floors) = (layout::floor(table.into(), 0), Arc::<AtomicU64>::default());
    let counted = floors.clone();
    world.script(move |verb, key| {
        counted.fetch_add((key == floor).into(), Relaxed);
        (verb == Verb::Create && key == next).then_some(fault)
    });
    (world, table, writer, floors)
}

async fn alter(me: Process, table: TableId) {
    let definition = Some(Definition { revision: 1, ..definition() }.into());
    let mut edit =
        edit(table, Change { operation: Operation::Alter, definition, ..Change::default() });
    edit.basis = Some(Basis { version: 3, read: None, seen: None });
    me.writer.commit(vec![edit]).await.unwrap();
}

async fn revision(world: &World, table: TableId) -> u32 {
    world.newcomer().logs.describe(table).await.unwrap().definition.revision
}

#[test]
fn a_table_opens_with_no_read_of_the_floor_and_no_wait_for_an_append() {
    for fault in [Fault::Stall(LONG), Fault::SlowReply(LONG)] {
        meets_its_limit_on_every_seed(async |seed| {
            let (world, table, writer, floors) = held_up(seed, fault).await;
            let append = tokio::spawn(async move { writer.append(&[table]).await });
            sleep(SOON).await;
            let reads = floors.load(Relaxed);
            assert_eq!(revision(&world, table).await, 0);
            assert!(!append.is_finished());
            at_most(0, floors.load(Relaxed) - reads, "reads of the floor")
        });
    }
}

#[test]
fn a_rivals_new_definition_is_seen_in_the_place_of_the_claim_or_after_it() {
    for fault in [Fault::Stall(LONG), Fault::SlowReply(LONG)] {
        meets_its_limit_on_every_seed(async |seed| {
            let (world, table, writer, _) = held_up(seed, fault).await;
            tokio::spawn(async move { writer.append(&[table]).await });
            sleep(SOON).await;
            alter(world.process_with(Via::Direct, None, |now| now), table).await;
            assert_eq!(revision(&world, table).await, 1);
            Ok(())
        });
    }
}

#[test]
fn a_new_definition_that_a_reader_has_seen_is_told_before_the_relay_hears_of_its_win() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table, writer, _) = held_up(seed, Fault::SlowReply(LONG)).await;
        tokio::spawn(alter(writer, table));
        sleep(SOON).await;
        let head = world.process(Via::Direct).logs.log(table).refresh().await.unwrap();
        assert_eq!(head.state.table.definition.as_ref().unwrap().revision, 1);
        assert_eq!(revision(&world, table).await, 1);
        Ok(())
    });
}

/// Once the relay has written after a rival's segment, cleanup may delete that. A slow get then misses it.
#[test]
fn a_rivals_new_definition_is_told_though_its_segment_goes_during_the_look() {
    meets_its_limit_on_every_seed(async |seed| {
        let mut world = World::new(Profile::S3, seed).dating_replies();
        world.policy.hedge = false;
        let (world, table, writer, _) = held_up_in(world, Fault::Stall(SOON * 4)).await;
        let opener = world.newcomer();
        opener.logs.describe(table).await.unwrap();
        let head = world.wires.relay("a").writer().logs().log(table).cached().unwrap();
        let claimed = [layout::segment(table.into(), head.state.position + 1)];
        let append = tokio::spawn(async move { writer.append(&[table]).await });
        sleep(SOON / 5).await;
        let rival = world.process_with(Via::Direct, None, |now| now);
        alter(rival.clone(), table).await;

        let (slow, until) = (claimed.clone(), Instant::now() + SOON / 5);
        world.wires.bucket("a").script(move |verb, key| {
            let is_slow = verb == Verb::Get && key == slow[0] && Instant::now() < until;
            is_slow.then_some(Fault::Stall(SOON * 6))
        });
        let trim = async {
            append.await.unwrap().unwrap();
            rival.logs.objects().delete(&claimed).await.unwrap();
        };
        let (told, ()) = futures::join!(opener.logs.describe(table), trim);
        assert_eq!(told.unwrap().definition.revision, 1);
        Ok(())
    });
}
