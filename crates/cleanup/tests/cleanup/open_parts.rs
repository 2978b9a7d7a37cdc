//! Writes that go ahead of a transaction, and a part that is left open when its committer dies (R21).

use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_cleanup::{Options, vacuum_table};
use ledgerline_format::{
    Action, Answer, Definition, Error, LogId, Opening, Part, Proposal, Record, Request, Segment,
    TableId, Write, codec, layout,
};
use ledgerline_kit::{Process, World, definition};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

const OPENING: Duration = Duration::from_millis(450);
const RETENTION: Duration = Duration::from_secs(60);

/// Two tables, of which the first is busy and at version 2.
async fn tables(process: &Process) -> [TableId; 2] {
    tables_that(process, true).await
}

async fn tables_that(process: &Process, open_parts: bool) -> [TableId; 2] {
    let mut definition = Definition { retention: RETENTION, ..definition() };
    definition.properties.extend(open_parts.then(|| ("open-parts".into(), "true".into())));
    let create = async |name| process.writer.create_table(name, definition.clone()).await.unwrap();
    let tables = [create("a").await.id.table, create("b").await.id.table];
    for _ in 0..2 {
        process.append(&tables[..1]).await.unwrap();
    }
    tables
}

/// The same with a committed transaction, whose part in the first table nobody is left to close.
async fn left_open(world: &World) -> [TableId; 2] {
    after_a_crash(world, true).await
}

async fn after_a_crash(world: &World, open_parts: bool) -> [TableId; 2] {
    let process = world.process(Via::Direct);
    let tables = tables_that(&process, open_parts).await;
    let (txn, mut tickets) = (process.writer.new_txn(), Vec::new());
    let open = Some(Opening { until: process.logs.objects().now() + OPENING, room: 0 });
    for table in tables {
        let part = Some(Part { attempt: 0, since: 0, tables: tables.into(), open });
        let write = Write::new(txn.request, Action::Change(process.staged(table).await.into()));
        let answer =
            process.writer.ask(table.into(), Request::Write(Write { part, ..write })).await;
        let Ok(Answer::Placed(ticket)) = answer else { unreachable!() };
        tickets.push(ticket);
    }
    let proposal = Proposal::new(txn, tables.into(), &tickets, None);
    process.writer.ask(LogId::Lake, Request::Propose(proposal)).await.unwrap();
    process.bucket.set(|faults| faults.errors = 1.0);
    sleep(OPENING * 2).await;
    tables
}

async fn versions(reader: &Process) -> Result<Vec<u64>, Error> {
    Ok(reader.logs.snapshot(None, None).await?.values().map(|view| view.mark.version).collect())
}

#[tokio::test(start_paused = true)]
async fn an_append_does_not_wait_for_a_transactions_slowest_table() {
    let mut world = World::new(Profile::None, 1);
    world.options.opening = Some(OPENING);
    world.start_relay("r").await;
    let (first, second) = (world.process(Via::Relay), world.process(Via::Relay));
    let [a, b] = tables(&first).await;
    let slow = layout::home(b.into());
    let stall = Fault::Stall(Duration::from_millis(300));
    world
        .script(move |verb, key| (verb == Verb::Create && key.starts_with(&slow)).then_some(stall));

    let both = tokio::spawn(async move { first.append(&[a, b]).await.unwrap().marks });
    sleep(Duration::from_millis(50)).await;
    let began = Instant::now();
    assert_eq!(second.append(&[a]).await.unwrap().marks[0].version, 3);
    assert!(began.elapsed() < Duration::from_millis(100));
    let marks = both.await.unwrap();
    assert_eq!((marks[0].version, marks[1].version, marks[0].time), (4, 1, marks[1].time));
    assert_eq!(versions(&second).await.unwrap(), [4, 1]);
}

#[tokio::test(start_paused = true)]
async fn by_default_a_reader_that_may_not_write_reads_what_a_dead_coordinator_committed() {
    let world = World::new(Profile::None, 1);
    after_a_crash(&world, false).await;
    let reader = world.process(Via::Auto);
    reader.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
    assert_eq!(versions(&reader).await.unwrap(), [3, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_reader_closes_a_committed_part_or_has_a_relay_do_so_and_is_otherwise_refused() {
    for has_relay in [false, true] {
        let world = World::new(Profile::None, 1);
        left_open(&world).await;
        let read_only = || {
            let reader = world.process(Via::Auto);
            reader.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
            reader
        };
        let refused = versions(&read_only()).await;
        assert!(
            matches!(&refused, Err(Error::Unavailable(it)) if it.contains("ledgerline relay")),
            "{refused:?}"
        );

        if has_relay {
            world.start_relay("r").await;
        }
        let reader = if has_relay { read_only() } else { world.process(Via::Direct) };
        assert_eq!(versions(&reader).await.unwrap(), [3, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retention_does_not_run_from_a_verdict_whose_part_was_passed_later() {
    let world = World::new(Profile::None, 1);
    let (table, cleaner) = (left_open(&world).await[0], world.process(Via::Direct));
    let state = cleaner.logs.log(table).refresh().await.unwrap().state.clone();
    let (id, change) = (cleaner.writer.new_txn().request, cleaner.staged(table).await);
    let late = Segment {
        position: state.position + 1,
        id: 1,
        parent: state.segment,
        time: state.time,
        records: vec![Record::Accepted {
            id,
            action: Action::Change(change.into()),
            part: None,
            time: None,
        }],
        ..Segment::default()
    };
    sleep(RETENTION / 2).await;
    // A later segment shows when the verdict had landed.
    cleaner.create("c").await;
    sleep(RETENTION * 2).await;
    let key = layout::segment(table.into(), late.position);
    cleaner.logs.objects().create(&key, codec::encode(&late)).await.unwrap();

    vacuum_table(&cleaner.writer, table, Options::default()).await.unwrap();
    assert_eq!(cleaner.logs.view(table, Target::Latest).await.unwrap().mark.version, 4);
    cleaner.logs.view(table, Target::Version(2)).await.unwrap();
}
