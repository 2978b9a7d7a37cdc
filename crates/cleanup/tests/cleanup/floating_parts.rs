//! Parts whose places the lake log gives, and those that are left afloat when their relays die (R26).

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_cleanup::{Options, vacuum_table};
use ledgerline_format::{
    Action, Answer, LogId, Part, Proposal, Request, TableId, Ticket, TxnId, Write, codec, layout,
};
use ledgerline_kit::{Process, World};
use ledgerline_relay::Via;
use ledgerline_repair::repair;
use tokio::time::sleep;

use crate::open_parts::{append, one_file, read_only, tables, versions};

const SECOND: Duration = Duration::from_secs(1);

/// A transaction whose floating parts are saved.
struct Afloat {
    txn: TxnId,
    tables: [TableId; 2],
    tickets: Vec<Ticket>,
}

impl Afloat {
    async fn save(by: &Process, tables: [TableId; 2]) -> Self {
        let (txn, mut tickets) = (by.writer.new_txn(), Vec::new());
        let since = by.logs.lake().refresh().await.unwrap().state.position;
        for table in tables {
            let part =
                Part { since, tables: tables.into(), floats_in: Some(table), ..Part::default() };
            let action = Action::Change(Arc::new(one_file(by, table).await));
            let write = Write { part: Some(part), ..Write::new(txn.request, action) };
            let answer = by.writer.ask(table.into(), Request::Write(write)).await;
            let Ok(Answer::Afloat(ticket)) = answer else { unreachable!("{answer:?}") };
            tickets.push(ticket);
        }
        Self { txn, tables, tickets }
    }

    async fn commit(&self, by: &Process) {
        let proposal = Proposal::new(self.txn, self.tables.into(), &self.tickets, None);
        by.writer.ask(LogId::Lake, Request::propose(proposal)).await.unwrap();
    }
}

/// Two transactions float, and an append passes both. Then the second commits, and the relay dies
/// with nothing noted. Gives the first.
async fn left_afloat(world: &World) -> Afloat {
    world.start_relay("r").await;
    let process = world.process(Via::Relay);
    let tables = tables(&process).await;
    let (first, second) =
        (Afloat::save(&process, tables).await, Afloat::save(&process, tables).await);
    assert_eq!(append(&process, &tables[..1]).await.unwrap().marks[0].version, 3);
    second.commit(&process).await;
    world.wires.bucket("r").set(|faults| faults.errors = 1.0);
    world.wires.kill("r");
    sleep(SECOND).await;
    first
}

#[tokio::test(start_paused = true)]
async fn neither_an_append_nor_a_transaction_waits_for_another_transactions_stalled_table() {
    let mut world = World::new(Profile::None, 1);
    world.options.floats_among = 1;
    world.start_relay("r").await;
    let process = world.process(Via::Relay);
    let ([a, b], c) = (tables(&process).await, process.create("c").await);
    let (slow, stall) = (layout::home(b.into()) + "/log/", Fault::Stall(SECOND));
    world
        .script(move |verb, key| (verb == Verb::Create && key.starts_with(&slow)).then_some(stall));

    let stalled = tokio::spawn({
        let process = process.clone();
        async move { append(&process, &[a, b]).await.unwrap().marks }
    });
    sleep(SECOND / 20).await;
    assert_eq!(append(&process, &[a, c]).await.unwrap().marks[0].version, 3);
    assert_eq!(append(&process, &[a]).await.unwrap().marks[0].version, 4);
    assert_eq!(versions(&read_only(&world)).await.unwrap(), [4, 0, 1]);
    let marks = stalled.await.unwrap();
    assert_eq!((marks[0].version, marks[1].version, marks[0].time), (5, 1, marks[1].time));
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_may_not_write_finds_all_that_passed_a_part_whose_relay_died() {
    let world = World::new(Profile::None, 1);
    let first = left_afloat(&world).await;
    let reader = read_only(&world);
    let head = reader.logs.log(first.tables[0]).refresh().await.unwrap();
    assert_eq!((head.state.table.mark.version, head.state.queue.len()), (2, 3));
    assert_eq!(versions(&reader).await.unwrap(), [4, 1]);

    // Its ticket is from before the append.
    first.commit(&world.process(Via::Direct)).await;
    assert_eq!(versions(&reader).await.unwrap(), [5, 2]);
    let latest = reader.logs.settled(&reader.logs.log(first.tables[0])).await.unwrap();
    assert_eq!(latest.tail.commits().back().unwrap().request, first.txn.request);
}

#[tokio::test(start_paused = true)]
async fn a_writer_with_no_relay_or_a_vacuum_has_a_dead_floating_part_aborted() {
    let world = World::new(Profile::None, 1);
    let Afloat { tables: [a, b], .. } = left_afloat(&world).await;
    let process = world.process(Via::Direct);
    sleep(SECOND * 120).await;
    vacuum_table(&process.writer, b, Options::default()).await.unwrap();
    assert!(process.logs.settled(&process.logs.log(b)).await.unwrap().state.queue.is_empty());
    assert_eq!(append(&process, &[a]).await.unwrap().marks[0].version, 5);
}

#[tokio::test(start_paused = true)]
async fn a_repair_places_a_floating_part_whose_verdict_names_a_lost_position() {
    for is_bookmarked in [false, true] {
        let world = World::new(Profile::None, 1);
        let first = left_afloat(&world).await;
        let (log, witness) = (LogId::from(first.tables[0]), world.process(Via::Direct).logs);
        let end = witness.log(log).refresh().await.unwrap().end();
        if is_bookmarked {
            let (key, end) = (layout::bookmark(log), codec::encode(&end));
            witness.objects().put(&key, end, Hedging::Normal).await.unwrap();
        }
        world.memory.delete(&[layout::segment(log, end.position)]).await.unwrap();

        let mend = async || repair(&world.process(Via::Direct).writer, false).await.unwrap();
        let report = mend().await;
        assert!(report.unrepaired.is_empty(), "{report:?}");
        assert_eq!(versions(&read_only(&world)).await.unwrap(), [3, 1]);
        assert!(mend().await.repaired.is_empty());

        // The lake log still has the table further on than it is.
        let process = world.process(Via::Direct);
        Afloat::save(&process, first.tables).await.commit(&process).await;
        assert_eq!(versions(&read_only(&world)).await.unwrap(), [4, 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_release_is_shut_out_of_the_tables_but_can_read_the_lake_log() {
    let world = World::new(Profile::None, 1);
    let first = left_afloat(&world).await;
    let logs = world.process(Via::Direct).logs;
    let newest_frame = async |log: LogId| {
        let mut newest = 0;
        for position in 1..=logs.log(log).refresh().await.unwrap().state.position {
            let key = layout::segment(log, position);
            let object = logs.objects().get(&key, None, Hedging::Normal).await.unwrap().unwrap();
            newest = newest.max(object.bytes[8]);
        }
        newest
    };
    assert_eq!(
        (newest_frame(first.tables[0].into()).await, newest_frame(LogId::Lake).await),
        (3, 2)
    );
    let required = logs.lake().refresh().await.unwrap().state.required.clone();
    assert!(required.reader_features.is_empty() && required.has("floating-parts"));
}
