//! Writes that go ahead of a transaction, and parts that are left open when their committers die (R21).

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_bucket::{Bucket, Hedging, Objects};
use ledgerline_cleanup::{Options, UpgradeOptions, upgrade, vacuum_table};
use ledgerline_commit::Saved;
use ledgerline_format::{
    Action, Answer, Change, Definition, Error, LogId, Opening, Part, Proposal, Record, Request,
    Ruling, Segment, TableId, Ticket, Time, TxnId, Verdict, Write, codec, layout,
};
use ledgerline_kit::{Older, Process, World, definition, edit};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use ledgerline_repair::repair;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(60);

/// A change that adds one file, which is there for a repair to find.
pub async fn one_file(process: &Process, table: TableId) -> Change {
    let change = process.staged(table).await;
    let key = change.add[0].location.key(table).unwrap();
    process.logs.objects().create(&key, "r".into()).await.unwrap();
    change
}

pub async fn append(process: &Process, tables: &[TableId]) -> Result<Saved, Error> {
    let mut edits = Vec::new();
    for &table in tables {
        edits.push(edit(table, one_file(process, table).await));
    }
    process.writer.commit(edits).await
}

/// Two tables, of which the first is busy and at version 2.
pub async fn tables(process: &Process) -> [TableId; 2] {
    let definition = Definition { retention: RETENTION, ..definition() };
    let create = async |name| process.writer.create_table(name, definition.clone()).await.unwrap();
    let tables = [create("a").await.id.table, create("b").await.id.table];
    for _ in 0..2 {
        append(process, &tables[..1]).await.unwrap();
    }
    tables
}

/// A transaction on those tables, which a test takes through its steps.
struct Steps {
    process: Process,
    tables: [TableId; 2],
    txn: TxnId,
}

impl Steps {
    /// Saves its part in the quiet table.
    async fn begin(world: &World) -> Self {
        Self::by(world.process(Via::Direct)).await
    }

    async fn by(process: Process) -> Self {
        let (tables, txn) = (tables(&process).await, process.writer.new_txn());
        let steps = Self { process, tables, txn };
        assert!(matches!(steps.offer(1).await, Answer::Placed(_)));
        steps
    }

    fn part(&self) -> Part {
        Part { tables: self.tables.into(), ..Part::default() }
    }

    async fn offer(&self, index: usize) -> Answer {
        let table = self.tables[index];
        let action = Action::Change(Arc::new(one_file(&self.process, table).await));
        let part = Some(Part { open_in: Some(table), ..self.part() });
        let write = Write { part, ..Write::new(self.txn.request, action) };
        self.process.writer.ask(table.into(), Request::Write(write)).await.unwrap()
    }

    async fn close(&self, by: &Process, index: usize) -> Ticket {
        let close = Request::Close { txn: self.txn, is_brief: false };
        let answer = by.writer.ask(self.tables[index].into(), close).await;
        let Ok(Answer::Placed(ticket)) = answer else { unreachable!() };
        ticket
    }

    /// Gets the verdict, and then its process dies.
    async fn commit_and_die(&self, first: Ticket) {
        let tickets = [first, self.close(&self.process, 1).await];
        let proposal = Proposal::new(self.txn, self.tables.into(), &tickets, None);
        self.process.writer.ask(LogId::Lake, Request::Propose(proposal)).await.unwrap();
        self.process.bucket.set(|faults| faults.errors = 1.0);
        sleep(SECOND).await;
    }

    /// The first table's next segment, dated as its last, with an append that may be a part.
    async fn next_segment(&self, by: &Process, part: Option<Part>) -> Segment {
        let state = by.logs.log(self.tables[0]).refresh().await.unwrap().state.clone();
        let id = if part.is_some() { self.txn.request } else { by.writer.new_txn().request };
        let action = Action::Change(Arc::new(one_file(by, self.tables[0]).await));
        let records = vec![Record::Accepted { id, action, part, time: None }];
        let (position, parent, time) = (state.position + 1, state.segment, state.time);
        Segment { position, id: position, parent, time, records, ..Segment::default() }
    }

    async fn put(&self, by: &Process, segment: &Segment) {
        let key = layout::segment(self.tables[0].into(), segment.position);
        by.logs.objects().create(&key, codec::encode(segment)).await.unwrap();
    }
}

/// A committed transaction whose part an append has passed, and which no segment has closed.
async fn left_open(world: &World) -> (Steps, u64) {
    let steps = Steps::begin(world).await;
    assert!(matches!(steps.offer(0).await, Answer::Open(_)));
    assert_eq!(append(&steps.process, &steps.tables[..1]).await.unwrap().marks[0].version, 3);
    let ticket = steps.close(&steps.process, 0).await;
    let place = ticket.place.unwrap();
    steps.commit_and_die(ticket).await;
    (steps, place)
}

/// A committed transaction whose part an earlier release opened until a time.
async fn left_open_by_an_earlier_release(process: Process) -> Steps {
    let steps = Steps::by(process).await;
    let until = steps.process.logs.objects().now() + SECOND / 2;
    let part = Part { open: Some(Opening { until, room: 32 }), ..steps.part() };
    steps.put(&steps.process, &steps.next_segment(&steps.process, Some(part)).await).await;
    steps.commit_and_die(Ticket { time: Time(until.0 + 32), ..Ticket::default() }).await;
    steps
}

fn older(world: &World) -> Process {
    let bucket = world.bucket();
    let objects = Objects::new(Arc::new(Older(bucket.clone())), world.env(), world.policy);
    Process::new(objects, bucket, Via::Direct, None)
}

pub fn read_only(world: &World) -> Process {
    let reader = world.process(Via::Auto);
    reader.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
    reader
}

pub async fn versions(reader: &Process) -> Result<Vec<u64>, Error> {
    Ok(reader.logs.snapshot(None, None).await?.values().map(|view| view.mark.version).collect())
}

#[tokio::test(start_paused = true)]
async fn an_append_does_not_wait_for_a_transactions_slowest_table() {
    let mut world = World::new(Profile::None, 1);
    world.options.opens_among = 1;
    world.start_relay("r").await;
    let (first, second) = (world.process(Via::Relay), world.process(Via::Relay));
    let [a, b] = tables(&first).await;
    let slow = layout::home(b.into()) + "/log/";
    let stall = Fault::Stall(Duration::from_millis(300));
    world
        .script(move |verb, key| (verb == Verb::Create && key.starts_with(&slow)).then_some(stall));

    let c = first.create("c").await;
    let commit = |tables: [TableId; 2]| {
        let first = first.clone();
        tokio::spawn(async move { append(&first, &tables).await.unwrap().marks })
    };
    let both = commit([a, b]);
    sleep(Duration::from_millis(20)).await;
    // This one has saved its parts, and to close them would close the first's.
    let later = commit([a, c]);
    sleep(Duration::from_millis(30)).await;
    let began = Instant::now();
    assert_eq!(append(&second, &[a]).await.unwrap().marks[0].version, 3);
    assert!(began.elapsed() < Duration::from_millis(100));
    let marks = both.await.unwrap();
    assert_eq!((marks[0].version, marks[1].version, marks[0].time), (4, 1, marks[1].time));
    assert_eq!(later.await.unwrap()[0].version, 5);
    assert_eq!(versions(&second).await.unwrap(), [5, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn by_default_a_reader_that_may_not_write_reads_what_a_dead_coordinator_committed() {
    let world = World::new(Profile::None, 1);
    let (steps, _) = left_open(&world).await;
    let reader = read_only(&world);
    let head = reader.logs.log(steps.tables[0]).refresh().await.unwrap();
    assert!(head.state.has_open(steps.txn));
    assert_eq!(versions(&reader).await.unwrap(), [4, 1]);

    let successor = world.process(Via::Direct);
    assert_eq!(append(&successor, &steps.tables[..1]).await.unwrap().marks[0].version, 5);
}

#[tokio::test(start_paused = true)]
async fn a_ticket_waits_for_a_write_that_is_passing_its_part() {
    let world = World::new(Profile::None, 1);
    let steps = Steps::begin(&world).await;
    steps.offer(0).await;
    let stall = Fault::Stall(SECOND / 4);
    world.script(move |verb, key| (verb == Verb::Create && key.contains("/log/")).then_some(stall));
    let close = async {
        sleep(SECOND / 10).await;
        steps.close(&steps.process, 0).await
    };
    let (saved, ticket) = tokio::join!(append(&steps.process, &steps.tables[..1]), close);
    assert!(ticket.time >= saved.unwrap().marks[0].time);
    assert_eq!(ticket.place, Some(5));
}

#[tokio::test(start_paused = true)]
async fn another_committer_gives_a_ticket_only_by_closing_the_part() {
    let world = World::new(Profile::None, 1);
    let steps = Steps::begin(&world).await;
    steps.offer(0).await;
    let ticket = steps.close(&world.process(Via::Direct), 0).await;
    assert_eq!(ticket.place, Some(5));
    let commit = async {
        sleep(SECOND / 10).await;
        let tickets = [ticket, steps.close(&steps.process, 1).await];
        let proposal = Proposal::new(steps.txn, steps.tables.into(), &tickets, None);
        steps.process.writer.ask(LogId::Lake, Request::Propose(proposal)).await.unwrap();
    };
    let (saved, ()) = tokio::join!(append(&steps.process, &steps.tables[..1]), commit);
    assert_eq!(saved.unwrap().marks[0].version, 4, "the first committer let it pass");
}

#[tokio::test(start_paused = true)]
async fn a_repair_places_a_part_whose_verdict_names_a_lost_position() {
    let world = World::new(Profile::None, 1);
    let (steps, place) = left_open(&world).await;
    let (log, witness) = (LogId::from(steps.tables[0]), world.process(Via::Direct).logs);
    let end = codec::encode(&witness.log(log).refresh().await.unwrap().end());
    witness.objects().put(&layout::bookmark(log), end, Hedging::Normal).await.unwrap();
    world.memory.delete(&[layout::segment(log, place)]).await.unwrap();
    assert!(matches!(versions(&read_only(&world)).await, Err(Error::Corrupt { .. })));

    let report = repair(&world.process(Via::Direct).writer, false).await.unwrap();
    assert!(report.unrepaired.is_empty(), "{report:?}");
    assert_eq!(versions(&read_only(&world)).await.unwrap(), [3, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_repair_places_such_a_part_though_only_its_verdict_tells_of_the_loss() {
    let world = World::new(Profile::None, 1);
    let (steps, place) = left_open(&world).await;
    world.memory.delete(&[layout::segment(steps.tables[0].into(), place)]).await.unwrap();

    let mend = async || repair(&world.process(Via::Direct).writer, false).await.unwrap();
    let report = mend().await;
    assert_eq!(versions(&read_only(&world)).await.unwrap(), [3, 1]);
    assert_eq!((report.repaired.len(), report.unrepaired.len()), (1, 0), "{report:?}");
    assert!(mend().await.repaired.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_repair_shows_a_saved_transaction_that_stood_behind_one_whose_verdict_is_lost() {
    let world = World::new(Profile::None, 1);
    let steps = Steps::begin(&world).await;
    let process = &steps.process;
    let tables = [steps.tables[0], process.create("c").await];
    steps.put(process, &steps.next_segment(process, Some(steps.part())).await).await;
    // The lake log has lost both verdicts, and only the second was noted.
    let (txn, lake) = (process.writer.new_txn(), process.logs.lake().refresh().await.unwrap());
    let time = process.logs.objects().now();
    let ruling = Ruling::commit(time, None);
    let verdict = Verdict { txn, position: lake.state.position + 2, ruling };
    for table in tables {
        let state = process.logs.log(table).refresh().await.unwrap().state.clone();
        let part = Some(Part { tables: tables.into(), ..Part::default() });
        let action = Action::Change(Arc::default());
        let accepted = Record::Accepted { id: txn.request, action, part, time: None };
        let records = vec![accepted, Record::Note(verdict.clone())];
        let (position, parent) = (state.position + 1, state.segment);
        let segment = Segment { position, id: 1, parent, time, records, ..Segment::default() };
        let key = layout::segment(table.into(), position);
        process.logs.objects().create(&key, codec::encode(&segment)).await.unwrap();
    }
    process.bucket.set(|faults| faults.errors = 1.0);

    let mend = async || repair(&world.process(Via::Direct).writer, false).await.unwrap();
    let report = mend().await;
    assert!(report.unrepaired.is_empty(), "{report:?}");
    assert_eq!(versions(&read_only(&world)).await.unwrap(), [3, 0, 1]);
    assert!(mend().await.repaired.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_part_that_an_earlier_release_left_open_is_refused_to_readers_until_the_upgrade() {
    let world = World::new(Profile::None, 1);
    left_open_by_an_earlier_release(older(&world)).await;
    let refused = versions(&read_only(&world)).await;
    assert!(
        matches!(&refused, Err(Error::Unavailable(it)) if it.contains("ledgerline upgrade")),
        "{refused:?}"
    );
    let writer = world.process(Via::Direct).writer;
    upgrade(&writer, UpgradeOptions::default(), &|_, _| ()).await.unwrap();
    assert_eq!(versions(&read_only(&world)).await.unwrap(), [3, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_retention_does_not_run_from_a_verdict_whose_part_was_passed_later() {
    let world = World::new(Profile::None, 1);
    let steps = left_open_by_an_earlier_release(world.process(Via::Direct)).await;
    let (table, cleaner) = (steps.tables[0], world.process(Via::Direct));
    let late = steps.next_segment(&cleaner, None).await;
    sleep(RETENTION / 2).await;
    // A later segment shows when the verdict had landed.
    cleaner.create("c").await;
    sleep(RETENTION * 2).await;
    steps.put(&cleaner, &late).await;
    cleaner.writer.record(table.into(), Action::Nothing).await.unwrap().unwrap();

    vacuum_table(&cleaner.writer, table, Options::default()).await.unwrap();
    assert_eq!(cleaner.logs.view(table, Target::Latest).await.unwrap().mark.version, 4);
    cleaner.logs.view(table, Target::Version(2)).await.unwrap();
}
