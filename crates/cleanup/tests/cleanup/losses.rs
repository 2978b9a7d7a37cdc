//! Whichever segments the bucket loses, committers stop, and a repair leaves all whole or refuses.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_cleanup::{Options, vacuum_table, verify_agreement};
use ledgerline_format::{Action, Change, Error, LogId, NamespaceEdit, TableId, feature, layout};
use ledgerline_kit::{on_each_seed, simulate};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use ledgerline_repair::{Repaired, repair, repair_giving_up};
use tokio::time::sleep;

use crate::common::{HOUR, MINUTE, Process, World, adding, definition, edit};

async fn end(me: &Process, log: LogId) -> u64 {
    me.logs.log(log).refresh().await.unwrap().state.position
}

/// Every file comes from a transaction on both tables. The first is renamed, dropped and undropped.
async fn live(me: &Process) -> [TableId; 2] {
    let mut definition = definition(HOUR, HOUR);
    definition.writer_features.push(feature::UNDROP.to_owned());
    let first = me.writer.create_table("a", definition).await.unwrap().id.table;
    let tables = [first, me.create("b", HOUR, HOUR).await];
    let mut name = Some("a".to_owned());
    for step in 0..10 {
        let next = format!("a{step}");
        name = match (name, me.logs.objects().env().random() % 4) {
            (None, _) => {
                me.writer.undrop_table(tables[0], &next, Change::default()).await.unwrap();
                Some(next)
            }
            (Some(name), 0) => me.writer.drop_table(&name).await.map(|()| None).unwrap(),
            (Some(name), 1) => {
                me.writer.rename_table(&name, &next).await.map(|()| Some(next)).unwrap()
            }
            (name, _) => {
                let mut edits = Vec::new();
                for table in tables {
                    edits.push(edit(table, adding(me.upload(table).await.unwrap()), None));
                }
                me.writer.commit(edits).await.unwrap();
                name
            }
        };
    }
    sleep(MINUTE).await;
    tables
}

/// Gives up the lost commits' files, if a later checkpoint still has any.
async fn repair_gap(me: &Process) -> Result<Repaired, Error> {
    match repair(&me.writer, false).await {
        Err(Error::Corrupt { problem, .. }) if problem.contains("rows of lost commits leave") => {
            let id = problem.rsplit(' ').next().unwrap().replace('`', "");
            repair_giving_up(&me.writer, false, &[id]).await
        }
        outcome => outcome,
    }
}

#[tokio::test(start_paused = true)]
async fn no_post_is_taken_again_after_the_segment_that_took_it_is_lost() {
    for seed in 0..4 {
        let world = World::new(seed);
        let table = world.process().create("t", HOUR, HOUR).await;
        let crowd = async || {
            let writers = (0..24).map(async |_| {
                let me = world.process_via(Via::Inbox);
                me.faulty.set(|faults| faults.profile = Profile::S3);
                for _ in 0..4 {
                    me.append(table).await.unwrap();
                }
                me.writer.close().await;
            });
            futures::future::join_all(writers).await;
            sleep(MINUTE).await;
        };
        crowd().await;
        let kept = end(&world.process(), table.into()).await;
        crowd().await;
        let lost = kept + 1..=end(&world.process(), table.into()).await;
        let lost = Vec::from_iter(lost.map(|at| layout::segment(table.into(), at)));
        world.bucket.delete(&lost).await.unwrap();
        assert!(repair(&world.process().writer, false).await.unwrap().unrepaired.is_empty());
        crowd().await;
        assert_eq!(world.process().files(table, Target::Latest).await.unwrap().len(), 2 * 96);
    }
}

/// Says whether anything had to be given up.
async fn lose_a_tail_and_repair(seed: u64) -> bool {
    let world = World::new(seed / 3);
    let me = world.process();
    let [a, b] = live(&me).await;
    let log = [LogId::Lake, a.into(), b.into()][seed as usize % 3];
    let last = end(&me, log).await;
    let first = last.saturating_sub(me.logs.objects().env().random() % 6).max(3);
    me.writer.close().await;
    let lost = Vec::from_iter((first..=last).map(|at| layout::segment(log, at)));
    world.bucket.delete(&lost).await.unwrap();

    let (before, writer) = (world.keys_under("tables/").await, world.process().writer);
    let refused = repair(&writer, false).await.unwrap().unrepaired;
    if !refused.is_empty() {
        assert_eq!(world.keys_under("tables/").await, before, "{seed}");
        let id = |text: &String| text.rsplit(' ').next().unwrap().replace('`', "");
        let ids = Vec::from_iter(refused.iter().map(id));
        let report = repair_giving_up(&writer, false, &ids).await.unwrap();
        assert!(report.unrepaired.is_empty(), "{seed}: {report:?}");
    }
    let me = world.process();
    assert_eq!(repair(&me.writer, false).await, Ok(Repaired::default()), "{seed}");
    verify_agreement(&me.logs).await.unwrap();
    if me.logs.lake().refresh().await.unwrap().state.catalog.name_of(a).is_none() {
        me.writer.undrop_table(a, "back", Change::default()).await.unwrap();
    }
    let mut counts = Vec::new();
    for table in [a, b] {
        let lake = me.logs.lake().refresh().await.unwrap();
        let own = me.logs.settled(&me.logs.log(table)).await.unwrap();
        assert_eq!(own.state.table.name.as_deref(), lake.state.catalog.name_of(table), "{seed}");
        counts.push(me.files(table, Target::Latest).await.unwrap().len());
        me.append(table).await.unwrap();
        me.verify(table).await.unwrap();
    }
    assert_eq!(counts[0].abs_diff(counts[1]), refused.len(), "{seed}");
    !refused.is_empty()
}

#[test]
fn a_repair_of_any_lost_tail_leaves_all_whole_but_what_is_given_up() {
    let runs = on_each_seed(0..240, |seed| simulate(Box::pin(lose_a_tail_and_repair(seed))));
    assert!(runs.iter().any(|(_, gave_up)| *gave_up));
}

#[tokio::test(start_paused = true)]
async fn a_committer_stops_within_five_seconds_of_a_loss_and_a_repair_keeps_its_commits() {
    let cases = |pace| [(6, 0), (6, 1), (32, 0), (32, 7)].map(|(every, back)| (pace, every, back));
    for (pace, every, back) in [50, 300, 1000, 6000].into_iter().flat_map(cases) {
        let world = World::new(pace).checkpointing_every(every);
        let pace = Duration::from_millis(pace);
        let me = world.process();
        let table = me.create("t", HOUR, HOUR).await;
        for _ in 0..9 {
            me.append(table).await.unwrap();
            sleep(pace).await;
        }
        let place = end(&world.process(), table.into()).await - back;
        world.bucket.delete(&[layout::segment(table.into(), place)]).await.unwrap();
        let mut saved = Vec::new();
        let error = loop {
            let file = me.upload(table).await.unwrap();
            match me.commit(table, adding(file.clone()), None).await {
                Ok(_) => saved.push(file),
                Err(error) => break error,
            }
            assert!(pace * saved.len() as u32 <= Duration::from_secs(5), "{pace:?}, {back}");
            sleep(pace).await;
        };
        assert!(matches!(error, Error::Corrupt { .. }), "{error}");
        me.writer.close().await;
        let me = world.process();
        assert!(repair_gap(&me).await.unwrap().unrepaired.is_empty());
        let live = me.files(table, Target::Latest).await.unwrap();
        assert!(saved.iter().all(|file| live.iter().any(|it| it.file == *file)));
        assert!(live.len() >= 8 + saved.len());
        me.append(table).await.unwrap();
        me.verify(table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_of_gaps_that_stops_at_any_write_is_finished_by_the_next() {
    for (seed, lost) in (0..6).zip([[2, 4, 7], [0, 1, 7]].into_iter().cycle()) {
        for stop in 0.. {
            let world = World::new(seed);
            let me = world.process();
            let table = me.create("t", HOUR, HOUR).await;
            let (mut places, mut files) = (Vec::new(), Vec::new());
            for _ in 0..9 {
                me.append(table).await.unwrap();
                places.push(me.logs.log(table).last_seen().unwrap().state.position);
                sleep(Duration::from_millis(me.logs.objects().env().random() % 600)).await;
            }
            me.writer.close().await;
            for version in 1..=9 {
                let live = world.process().files(table, Target::Version(version)).await.unwrap();
                files.extend(live.into_iter().map(|it| it.file).find(|it| !files.contains(it)));
            }
            let kept = (0..9).filter(|back| !lost.contains(back)).map(|back| &files[8 - back]);
            let lost = lost.map(|back| layout::segment(table.into(), places[8 - back]));
            world.bucket.delete(&lost).await.unwrap();

            let (first, writes) = (world.process(), AtomicU64::new(0));
            first.faulty.script(move |verb, _| {
                let is_write = !matches!(verb, Verb::Get | Verb::List);
                (is_write && writes.fetch_add(1, Relaxed) >= stop).then_some(Fault::Rejected)
            });
            let has_ended = repair_gap(&first).await.is_ok_and(|it| it.unrepaired.is_empty());
            let report = repair_gap(&world.process()).await;
            assert_eq!(report.map(|it| it.unrepaired), Ok(Vec::new()), "{stop}");
            let me = world.process();
            assert_eq!(me.append(table).await, Ok(7), "{stop}");
            let live = me.files(table, Target::Latest).await.unwrap();
            assert_eq!(live.len(), 7, "{stop}");
            assert_eq!(
                kept.filter(|file| live.iter().any(|it| it.file == **file)).count(),
                6,
                "{stop}"
            );
            me.verify(table).await.unwrap();
            if has_ended {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replay_of_the_lake_logs_fillers_gives_the_namespaces_of_its_later_checkpoints() {
    let world = World::new(0);
    let (me, mut lost) = (world.process(), Vec::new());
    me.create("t", HOUR, HOUR).await;
    for (name, is_new) in [("a", true), ("b", true), ("a", false)] {
        let [from, to] = [!is_new, is_new].map(|exists| exists.then(Default::default));
        let edit = Action::Namespace(NamespaceEdit { name: name.to_owned(), from, to });
        me.writer.record(LogId::Lake, edit).await.unwrap().unwrap();
        let head = me.logs.lake().refresh().await.unwrap();
        lost.push(layout::segment(LogId::Lake, head.state.position));
        me.writer.checkpoint(&me.logs.lake(), &head).await.unwrap();
    }
    me.writer.close().await;
    world.bucket.delete(&lost).await.unwrap();
    assert!(repair(&world.process().writer, false).await.unwrap().unrepaired.is_empty());
    world.bucket.delete(&[layout::hint(LogId::Lake)]).await.unwrap();
    let head = world.process().logs.lake().refresh().await.unwrap();
    assert_eq!(Vec::from_iter(head.state.catalog.namespaces.keys()), ["b"]);
}

/// A table whose commits have sets, and are due to expire. Gives the end of its log too.
async fn with_old_sets(world: &World) -> (TableId, u64) {
    let me = world.process();
    let table = me.create("t", MINUTE, HOUR * 48).await;
    for _ in 0..4 {
        me.append(table).await.unwrap();
        me.kill_many(table).await.unwrap();
    }
    me.writer.close().await;
    sleep(HOUR * 30).await;
    (table, end(&world.process(), table.into()).await)
}

async fn lose_after(world: &World, table: TableId, kept: u64) {
    let lost = (kept + 1..kept + 20).map(|at| layout::segment(table.into(), at));
    world.bucket.delete(&Vec::from_iter(lost)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_vacuum_may_die_at_any_write_and_then_lose_its_segments() {
    for is_lost in [true, false] {
        for stop in 0.. {
            let world = World::new(stop).checkpointing_every(100);
            let (table, kept) = with_old_sets(&world).await;
            let (cleaner, writes) = (world.process(), AtomicU64::new(0));
            cleaner.faulty.script(move |verb, _| {
                let is_write = !matches!(verb, Verb::Get | Verb::List);
                (is_write && writes.fetch_add(1, Relaxed) >= stop).then_some(Fault::Rejected)
            });
            let has_ended = vacuum_table(&cleaner.writer, table, Options::default()).await.is_ok();
            cleaner.writer.close().await;
            assert!(!has_ended || world.keys(table, "sets/").await.is_empty());
            if is_lost {
                lose_after(&world, table, kept).await;
                let report = repair(&world.process().writer, false).await;
                assert_eq!(report.map(|it| it.unrepaired), Ok(Vec::new()), "{stop}");
            }
            world.process().verify(table).await.unwrap();
            sleep(HOUR * 30).await;
            world.process().vacuum(table).await;
            assert!(world.keys(table, "sets/").await.is_empty(), "{stop}");
            if has_ended {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_expires_the_versions_that_lack_sets_or_else_names_those() {
    for is_covered in [true, false] {
        let world = World::new(0).checkpointing_every(100);
        let ((table, _), me) = (with_old_sets(&world).await, world.process());
        let log = me.logs.log(table);
        if is_covered {
            me.writer.checkpoint(&log, &log.refresh().await.unwrap()).await.unwrap();
        }
        let kept = end(&me, table.into()).await;
        me.append(table).await.unwrap();
        me.writer.close().await;
        let sets = world.keys(table, "sets/").await;
        world.bucket.delete(&sets).await.unwrap();
        lose_after(&world, table, kept).await;
        let report = repair(&world.process().writer, false).await.unwrap();
        if is_covered {
            assert!(report.unrepaired.is_empty(), "{report:?}");
            world.process().verify(table).await.unwrap();
            world.process().vacuum(table).await;
            assert_eq!(world.process().verify(table).await.unwrap().files, 4);
        } else {
            assert!(report.repaired.is_empty() && report.unrepaired[0].contains(&sets[0]));
        }
    }
}
