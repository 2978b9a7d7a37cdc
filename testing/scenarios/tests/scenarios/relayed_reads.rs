//! Old versions, names and transactions' reads, through a relay.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Cause;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::layout::ROSTER;
use ledgerline_format::{Error, Filter};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

use crate::thin::{make_busy, quiet_lake, read_only, requests, version};
use crate::{at_most, meets_its_limit_on_every_seed};

/// A process that has found the relays, and fails the test if it reads a log.
pub async fn thin(world: &World) -> Process {
    let reader = world.newcomer();
    version(&reader).await;
    reader.bucket.script(|_, key| {
        assert!(!key.contains("/log/") && !key.contains("/checkpoints/"), "{key}");
        None
    });
    reader
}

#[test]
fn a_cold_read_of_an_old_version_makes_four_requests_at_most() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        make_busy(&world, table).await;
        let direct = world.process(Via::Direct);
        let head = direct.logs.log(table).refresh().await.unwrap();
        let covered = head.state.checkpoints.iter().nth(1).unwrap().mark.version;
        for version in [0, 2, covered - 1, covered, covered + 1] {
            let expected = direct.logs.view(table, Target::Version(version)).await.unwrap();
            for target in [Target::Version(version), Target::AsOf(expected.mark.time)] {
                let reader = read_only(&world);
                let view = reader.writer.view_named("t", target).await.unwrap();
                assert_eq!(view.mark, expected.mark);
                assert_eq!(view.files(&Filter::ALL).await, expected.files(&Filter::ALL).await);
                at_most(4, requests(&reader), "requests")?;
            }
        }
        Ok(())
    });
}

#[test]
fn readers_of_one_old_version_share_its_replay() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, false).await;
        make_busy(&world, table).await;
        let crowd = Vec::from_iter((0..50).map(|_| world.newcomer()));
        let gets = world.count_keys(None, ledgerline_format::layout::segment(table.into(), 3));
        for readers in crowd.chunks(25) {
            let reads = readers.iter().map(|it| it.writer.view_named("t", Target::Version(2)));
            assert!(join_all(reads).await.iter().all(Result::is_ok));
        }
        assert_eq!(gets.load(Relaxed), 1);
        Ok(())
    });
}

#[test]
fn a_missing_or_moved_name_is_settled_with_no_read_of_the_lake_log() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let (owner, reader) = (world.process(Via::Direct), thin(&world).await);
        let read = async |name| Ok(reader.writer.view_named(name, Target::Latest).await?.table);
        assert!(matches!(read("old").await, Err(Error::NotFound(_))));
        assert!(matches!(reader.writer.table_id("old").await, Err(Error::NotFound(_))));

        owner.writer.rename_table("t", "old").await.unwrap();
        let new = owner.create("t").await;
        assert_eq!((read("t").await, read("old").await), (Ok(new), Ok(table)));
        let calls = world.wires.reads.load(Relaxed);
        assert_eq!(read("t").await, Ok(new));
        at_most(1, world.wires.reads.load(Relaxed) - calls, "calls, once the name is known")
    });
}

#[test]
fn a_cut_reads_no_log_and_keeps_the_names_and_transactions_of_its_instant() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let (owner, reader) = (world.process(Via::Auto), thin(&world).await);
        let other = owner.create("other").await;
        owner.append(&[table, other]).await.unwrap();
        let cut = reader.logs.cut().await.unwrap();
        assert_eq!(cut.view(table, Target::Latest).await.unwrap().mark.version, 4);

        owner.writer.rename_table("other", "moved").await.unwrap();
        owner.create("other").await;
        assert_eq!(cut.table("other").await, Ok(other));
        assert!(matches!(cut.table("moved").await, Err(Error::NotFound(_))));

        // A commit that it leaves out has its verdict checked in the bucket.
        reader.bucket.script(|_, _| None);
        owner.append(&[table, other]).await.unwrap();
        assert_eq!(cut.view(other, Target::Latest).await.unwrap().mark.version, 1);
        assert!(reader.logs.lake().cached().is_none() && !reader.logs.has_read(other));
        Ok(())
    });
}

#[test]
fn readers_come_back_to_relays_that_could_not_renew_the_nonces() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, _) = quiet_lake(seed, true).await;
        let reader = world.newcomer();
        world.script(|verb, key| (verb != Verb::Get && key == ROSTER).then_some(Fault::Rejected));
        sleep(Duration::from_secs(70)).await;
        assert_eq!(version(&reader).await, 3);
        world.script(|_, _| None);
        sleep(Duration::from_secs(20)).await;
        reader.bucket.script(|_, key| key.starts_with("tables/").then_some(Fault::Rejected));
        assert_eq!(version(&reader).await, 3);
        Ok(())
    });
}

#[test]
fn only_the_lake_logs_relay_reads_that_log_for_a_busy_tables_readers() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        let writer = world.process(Via::Auto);
        let other = writer.create("other").await;
        for _ in 0..4 {
            let writer = writer.clone();
            tokio::spawn(async move { while writer.append(&[table, other]).await.is_ok() {} });
        }
        let (reader, gets) = (world.newcomer(), Arc::new(AtomicU64::new(0)));
        version(&reader).await;
        sleep(Duration::from_secs(2)).await;
        let count = gets.clone();
        world.watch(move |_, key| {
            let is_of_lake = Cause::current() == Cause::Readers && key.starts_with("lake/");
            count.fetch_add(is_of_lake.into(), Relaxed);
        });
        for _ in 0..20 {
            let saved = writer.append(&[table, other]).await.unwrap();
            assert!(version(&reader).await >= saved.marks[0].version);
        }
        at_most(20 * 4, gets.load(Relaxed), "gets of the lake log for 20 reads")
    });
}

#[test]
fn a_relay_closes_a_quiet_tables_distant_past_for_a_reader_that_could() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, _) = quiet_lake(seed, true).await;
        let (reader, time) = (read_only(&world), world.env().now() - Duration::from_mins(2));
        let view = reader.writer.view_named("t", Target::AsOf(time)).await.unwrap();
        assert_eq!(view.mark.version, 3);
        assert!(view.reach.commits >= time);
        at_most(4, requests(&reader), "requests")
    });
}
