//! Backups that are killed, frozen and raced, beside writers and cleanup, on a simulated clock.
#![allow(clippy::unwrap_used, clippy::panic)]

#[path = "../../cleanup/tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use common::{HOUR, MINUTE, Process, World, adding, described, edit};
use futures::FutureExt;
use ledgerline_backup::Backup;
use ledgerline_bucket::testing::{Listing, Profile, Verb};
use ledgerline_cleanup::{Options, pins, unpin, vacuum_lake, verify};
use ledgerline_format::{DataFile, Error, Location, LogId, Result, TableId, Time};
use ledgerline_log::Target;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

/// A backup in a process of its own, with that process's handle on the copy.
fn backup(source: &World, copy: &World) -> (Backup, Process) {
    let (from, to) = (source.process(), copy.process());
    let imports = Box::new(|_, uri: &str| Err(Error::missing(uri)));
    from.faulty.set(|faults| faults.profile = Profile::S3);
    from.faulty.script(|verb, key| {
        assert!(verb == Verb::Get, "the backup asked its source for more than a get: {key}");
        None
    });
    to.faulty.set(|faults| faults.profile = Profile::S3);
    (Backup::new(from.logs, "source", imports, to.logs.objects().clone(), Box::new(|_, _| ())), to)
}

async fn enclose(process: &Process, table: TableId) -> Result<DataFile> {
    let name = process.writer.data_names(table).await?();
    Ok(described(Location::Enclosed { name, content: "rows".into() }))
}

/// Checks every log and file, and gives each table's version.
async fn versions(world: &World) -> Vec<(String, u64)> {
    let reader = world.process();
    verify(&reader.logs, LogId::Lake, &|_| async { Ok(()) }.boxed()).await.unwrap();
    let mut versions = Vec::new();
    for (name, view) in reader.logs.snapshot(None, None).await.unwrap() {
        reader.verify(view.table).await.unwrap();
        versions.push((name, view.mark.version));
    }
    versions
}

fn version(versions: &[(String, u64)], name: &str) -> Option<u64> {
    versions.iter().find(|(found, _)| found == name).map(|(_, version)| *version)
}

/// Keeps a lake busy. `debit` and `credit` are written together, and `first` always before `second`.
async fn keep_busy(world: &World, retention: Duration) -> JoinSet<()> {
    let (mut tables, mut tasks) = (Vec::new(), JoinSet::new());
    for name in ["debit", "credit", "first", "second", "worn"] {
        tables.push(world.process().create(name, retention, MINUTE).await);
    }
    let [debit, credit, first, second, worn] = tables[..] else { unreachable!() };
    for role in 0..7 {
        let me = world.process();
        me.faulty.set(|faults| faults.profile = Profile::S3);
        tasks.spawn(async move {
            for turn in 0_u64.. {
                match role {
                    0 | 1 => {
                        let (a, b) =
                            (me.upload(debit).await.unwrap(), me.upload(credit).await.unwrap());
                        let edits =
                            vec![edit(debit, adding(a), None), edit(credit, adding(b), None)];
                        me.writer.commit(edits).await.unwrap();
                    }
                    2 => {
                        for table in [first, second] {
                            me.commit(table, adding(enclose(&me, table).await.unwrap()), None)
                                .await
                                .unwrap();
                        }
                    }
                    3 => {
                        drop(me.commit(worn, adding(enclose(&me, worn).await.unwrap()), None).await)
                    }
                    4 => drop(wear(&me, worn, turn).await),
                    5 => {
                        let name = format!("brief{turn}");
                        me.append(me.create(&name, SECOND * 3, MINUTE).await).await.unwrap();
                        sleep(SECOND * 4).await;
                        me.writer.drop_table(&name).await.unwrap();
                    }
                    _ => {
                        drop(vacuum_lake(&me.writer, Options::default(), |_, _| {}).await);
                        sleep(SECOND).await;
                    }
                }
                me.logs.objects().pause(MILLISECOND * 400).await;
            }
        });
    }
    tasks
}

async fn wear(me: &Process, table: TableId, turn: u64) -> Result<()> {
    let old = me.logs.view(table, Target::Latest).await?.mark.version.saturating_sub(turn % 9);
    match turn % 6 {
        0 | 3 => me.compact(table).await.map(drop),
        1 => me.kill_many(table).await.map(drop),
        2 => me.pin(&format!("pin{}", turn % 5), table, old, MINUTE).await.map(drop),
        4 => me.restore(table, old).await.map(drop),
        _ => unpin(&me.writer, &format!("pin{}", turn % 5)).await,
    }
}

async fn stop(mut tasks: JoinSet<()>) {
    assert!(tasks.try_join_next().is_none(), "a writer failed");
    tasks.shutdown().await;
    sleep(SECOND * 5).await;
}

async fn assert_consistent(copy: &World, context: &str) -> Vec<(String, u64)> {
    let found = versions(copy).await;
    assert_eq!(version(&found, "debit"), version(&found, "credit"), "{context}");
    let lead =
        version(&found, "first").unwrap_or(0).checked_sub(version(&found, "second").unwrap_or(0));
    assert!(matches!(lead, Some(0 | 1)), "{context}: {found:?}");
    let reader = copy.process();
    for (table, version) in
        pins(&reader.logs).await.unwrap().values().flat_map(|pin| pin.tables.values())
    {
        if let Err(error) = reader.files(*table, Target::Version(*version)).await {
            // Its tables are released before its name is.
            assert!(matches!(error, Error::Expired(_)), "{context}: {error}");
        }
    }
    found
}

#[test]
fn a_backup_that_is_killed_at_any_moment_leaves_one_consistent_cut() {
    std::thread::scope(|threads| {
        (0..6).for_each(|seed| drop(threads.spawn(move || keep_killing(seed))))
    });
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn keep_killing(seed: u64) {
    let (source, copy) = (World::new(seed), World::new(seed + 1000));
    let load = keep_busy(&source, SECOND * (10 + 20 * (seed as u32 % 2))).await;
    let (chance, mut cuts) = (source.process().logs.objects().env().clone(), Vec::new());
    for life in 0..16 {
        sleep(MILLISECOND * (chance.random() % [500, 500, 3000, 20_000][life % 4]) as u32).await;
        let (backup, to) = backup(&source, &copy);
        to.faulty.set(|faults| {
            (faults.lost_replies, faults.late_writes, faults.late_by) = (0.02, 0.02, SECOND * 8);
            (faults.conflicts, faults.listing) = (0.02, Listing::Lagging(SECOND * 5));
        });
        let work = async {
            match life % 2 {
                0 => backup.run().await.map(drop),
                _ => backup.follow(drop).await.map(drop),
            }
        };
        let span = MILLISECOND * (500 + chance.random() % 5000) as u32;
        timeout(span, work).await.unwrap_or(Ok(())).unwrap();
        cuts.push(assert_consistent(&copy, &format!("seed {seed}, life {life}")).await);
    }
    cuts.dedup();
    assert!(cuts.len() > 4, "seed {seed}: only {} cuts were published", cuts.len());
    stop(load).await;
    backup(&source, &copy).0.run().await.unwrap();
    assert_eq!(assert_consistent(&copy, "at the end").await, versions(&source).await);

    // The copy is a lake in its own right, which its own cleanup leaves whole.
    let heir = copy.process();
    let worn = heir.writer.table_id("worn").await.unwrap();
    heir.append(worn).await.unwrap();
    heir.compact(worn).await.unwrap();
    sleep(HOUR).await;
    vacuum_lake(&heir.writer, common::FULL, |_, _| {}).await.unwrap();
    assert_consistent(&copy, "after recovery").await;
}

#[tokio::test(start_paused = true)]
async fn two_followers_of_one_lake_spoil_nothing_for_each_other() {
    let (source, copy) = (World::new(1), World::new(2));
    let (load, mut followers) = (keep_busy(&source, SECOND * 20).await, JoinSet::new());
    for _ in 0..2 {
        let (backup, _) = backup(&source, &copy);
        followers.spawn(async move { panic!("{}", backup.follow(drop).await.unwrap_err()) });
    }
    sleep(MINUTE).await;
    stop(followers).await;
    assert!(version(&assert_consistent(&copy, "").await, "debit") > Some(50));
    stop(load).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_stays_close_and_deletes_what_has_expired() {
    let (source, copy) = (World::new(1), World::new(2));
    let (load, (backup, to)) = (keep_busy(&source, SECOND * 20).await, backup(&source, &copy));
    let last = Arc::new(parking_lot::Mutex::new(None::<Time>));
    let note = |report: ledgerline_backup::Report| {
        let before = last.lock().replace(report.timestamp);
        let behind = to.logs.objects().now().since(before.unwrap_or(report.timestamp));
        assert!(behind < SECOND * 10, "{behind:?}");
    };
    timeout(MINUTE * 2, backup.follow(note)).await.unwrap_err();
    stop(load).await;
    let worn = source.process().writer.table_id("worn").await.unwrap();
    source.process().compact(worn).await.unwrap();
    sleep(HOUR).await;
    for _ in 0..2 {
        vacuum_lake(&source.process().writer, common::FULL, |_, _| {}).await.unwrap();
    }
    backup.run().await.unwrap();
    assert_consistent(&copy, "").await;
    assert_eq!(copy.keys(worn, "data/").await, source.keys(worn, "data/").await);
    let tables = async |world: &World| {
        let data =
            world.keys_under("tables/").await.into_iter().filter(|key| key.contains("/data/"));
        std::collections::BTreeSet::from_iter(data.map(|key| key[..23].to_owned()))
    };
    assert_eq!(tables(&copy).await, tables(&source).await);
}

#[tokio::test(start_paused = true)]
async fn a_second_run_copies_only_what_is_new_and_a_long_log_survives_kills() {
    let (source, copy) = (World::new(1), World::new(2));
    let me = source.process();
    let table = me.create("t", HOUR, HOUR).await;
    for _ in 0..2000 {
        me.append(table).await.unwrap();
    }
    let mut lives = 1;
    while timeout(SECOND * 15, backup(&source, &copy).0.run()).await.is_err() {
        lives += 1;
        assert!(lives < 20);
    }
    me.append(table).await.unwrap();
    let report = backup(&source, &copy).0.run().await.unwrap();
    assert!(lives > 1 && report.files == 1 && report.segments <= 3, "{lives} lives, {report:?}");
    assert_eq!(versions(&copy).await, [("t".to_owned(), 2001)]);
}

#[tokio::test(start_paused = true)]
async fn a_frozen_backup_buries_no_commit_that_was_made_to_the_copy_meanwhile() {
    for is_trimmed in [false, true] {
        for step in 0.. {
            let (source, copy) = (World::new(step), World::new(step + 1000));
            let me = source.process();
            let table = me.create("t", SECOND, SECOND * 30).await;
            backup(&source, &copy).0.run().await.unwrap();
            for _ in 0..8 {
                me.append(table).await.unwrap();
            }
            if is_trimmed {
                sleep(MINUTE).await;
                me.vacuum(table).await;
            }
            let (frozen, to) = backup(&source, &copy);
            let requests = to.freeze_at(step, MINUTE);
            let frozen = tokio::spawn(async move { frozen.run().await });
            sleep(SECOND * 30).await;
            let heir = copy.process();
            let file = heir.upload(table).await.unwrap();
            let saved = heir.commit(table, adding(file.clone()), None).await.unwrap();
            let outcome = frozen.await.unwrap();
            assert!(
                matches!((saved, &outcome), (1, Err(Error::AlreadyExists(_))) | (9, _)),
                "step {step}: {outcome:?}"
            );
            let files = copy.process().files(table, Target::Latest).await.unwrap();
            assert_eq!(
                (files.len() as u64, &files.last().unwrap().file),
                (saved, &file),
                "step {step}"
            );
            versions(&copy).await;
            assert!(matches!(backup(&source, &copy).0.run().await, Err(Error::AlreadyExists(_))));
            if requests.load(SeqCst) <= step {
                break;
            }
        }
    }
}
