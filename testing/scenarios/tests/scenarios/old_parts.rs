//! Parts whose coordinators died so long ago that the lake has forgotten that time.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{
    Action, ClientId, LogId, Part, Position, Record, RequestId, Ruling, Segment, TableId, TxnId,
    Verdict, codec, layout,
};
use ledgerline_kit::World;
use ledgerline_log::{Logs, Target};
use ledgerline_relay::Via;
use tokio::time::{advance, sleep};

/// Longer than a generation of verdicts.
const A_WHILE: Duration = Duration::from_secs(20);

/// Writes a log's next segment by hand, as a committer would have that then died.
async fn plant(logs: &Logs, log: LogId, record: impl FnOnce(Position) -> Record) -> Position {
    let state = &logs.log(log).refresh().await.unwrap().state;
    let position = state.position + 1;
    let segment = Segment {
        position,
        id: position,
        parent: state.segment,
        time: logs.objects().now().max(state.time),
        records: vec![record(position)],
        ..Segment::default()
    };
    logs.objects().create(&layout::segment(log, position), codec::encode(&segment)).await.unwrap();
    position
}

fn txn(logs: &Logs, client: u64) -> TxnId {
    let request = RequestId { stamp: logs.objects().now(), client: ClientId(client), sequence: 0 };
    TxnId { request, attempt: 0 }
}

async fn plant_part(logs: &Logs, log: LogId, txn: TxnId, since: Position) {
    let part = Some(Part { attempt: 0, since, tables: [].into(), ..Part::default() });
    plant(logs, log, |_| Record::Accepted {
        id: txn.request,
        action: Action::Nothing,
        part,
        time: None,
    })
    .await;
}

async fn plant_abort(logs: &Logs, txn: TxnId) -> Position {
    let abort = |position| Verdict { txn, position, ruling: Ruling::Abort };
    plant(logs, LogId::Lake, |position| Record::Verdict(abort(position), [].into())).await
}

async fn pass_generations(logs: &Logs, count: u64) -> Position {
    let mut position = 0;
    for _ in 0..count {
        sleep(A_WHILE).await;
        position = plant_abort(logs, txn(logs, 99)).await;
    }
    position
}

#[tokio::test(start_paused = true)]
async fn a_dead_part_is_cleared_by_the_segment_that_moves_the_horizon() {
    let world = World::new(Profile::default(), 1);
    let process = world.process(Via::Direct);
    let (logs, table) = (&process.logs, process.create("a").await);
    sleep(A_WHILE).await;
    let since = logs.lake().refresh().await.unwrap().state.position;
    plant_part(logs, table.into(), txn(logs, 1), since).await;
    pass_generations(logs, 2).await;
    sleep(A_WHILE).await;

    let saved = world.process(Via::Direct).append(&[table]).await.unwrap();
    assert_eq!(saved.marks[0].version, 1);
}

#[tokio::test(start_paused = true)]
async fn a_late_part_is_decided_by_its_own_abort_and_not_by_an_earlier_one() {
    let world = World::new(Profile::default(), 1);
    let process = world.process(Via::Direct);
    let (logs, table) = (&process.logs, process.create("a").await);
    let late = txn(logs, 1);
    plant_abort(logs, late).await;
    let since = pass_generations(logs, 2).await;
    plant_part(logs, table.into(), late, since).await;
    let (id, action) = (txn(logs, 2).request, Action::Change(process.staged(table).await.into()));
    plant(logs, table.into(), |_| Record::Accepted { id, action, part: None, time: None }).await;
    plant_abort(logs, late).await;
    assert_eq!(logs.view(table, Target::Latest).await.unwrap().mark.version, 1);

    pass_generations(logs, 2).await;
    assert_eq!(logs.view(table, Target::Latest).await.unwrap().mark.version, 1);
}

#[tokio::test(start_paused = true)]
async fn an_abort_that_the_lake_has_no_verdict_for_is_not_sent_again_at_once() {
    let world = World::new(Profile::default(), 1);
    let process = world.process(Via::Direct);
    let (logs, table) = (&process.logs, process.create("a").await);
    plant_part(logs, table.into(), txn(logs, 1), 0).await;
    pass_generations(logs, 3).await;
    logs.lake().refresh().await.unwrap();
    process.bucket.script(|_, key| key.starts_with("lake/log").then_some(Fault::Stall(A_WHILE)));

    let writer = process.clone();
    tokio::spawn(async move { writer.append(&[table]).await });
    // The clock is pushed, as it would stand still while the committer spins.
    for _ in 0..1500 {
        advance(Duration::from_millis(10)).await;
    }
    assert_eq!(process.writer.stats().aborts.load(Relaxed), 2);
}

/// A snapshot reads on from a head to which it has applied verdicts, and asks only about later parts.
#[tokio::test(start_paused = true)]
async fn the_head_that_is_read_for_a_lapsed_part_keeps_the_verdicts_before_it() {
    let world = World::new(Profile::default(), 1);
    let process = world.process(Via::Direct);
    let (logs, table) = (&process.logs, process.create("a").await);
    let (decided, lapsed) = (txn(logs, 1), txn(logs, 2));
    plant_part(logs, table.into(), decided, 1).await;
    let (id, action) = (txn(logs, 3).request, Action::Change(process.staged(table).await.into()));
    plant(logs, table.into(), |_| Record::Accepted { id, action, part: None, time: None }).await;
    plant_abort(logs, decided).await;
    plant_part(logs, table.into(), lapsed, 1).await;
    pass_generations(logs, 3).await;

    let log = logs.log(table);
    let mut state = log.refresh().await.unwrap().state.clone();
    let later = Vec::from_iter(state.undecided().filter(|part| part.txn == lapsed));
    for verdict in logs.verdicts_on(&log, &later, false).await.unwrap() {
        state.note(&verdict, &mut Vec::new());
    }
    assert_eq!(state.table.mark.version, 1);
}

/// An overload leaves such parts behind, and they stay until their tables are next written.
#[tokio::test(start_paused = true)]
async fn a_relays_readers_share_one_search_for_forgotten_verdicts() {
    let world = World::new(Profile::S3, 1);
    let process = world.process(Via::Direct);
    let (logs, mut tables) = (&process.logs, Vec::new());
    for number in 0..20 {
        tables.push(process.create(&format!("t{number}")).await);
    }
    process.writer.close().await;
    let (process, lake) = (world.process(Via::Direct), logs.lake());
    process.writer.checkpoint(&lake, &lake.refresh().await.unwrap()).await.unwrap().unwrap();
    let since = lake.refresh().await.unwrap().state.position;
    for (number, &table) in (0..).zip(&tables) {
        let (txn, action) = (txn(logs, number), Action::Change(process.staged(table).await.into()));
        let part = Some(Part { attempt: 0, since, tables: [table].into(), ..Part::default() });
        plant(logs, table.into(), |_| Record::Accepted {
            id: txn.request,
            action,
            part,
            time: None,
        })
        .await;
        // The others never get a verdict.
        if number % 2 == 1 {
            let ruling = Ruling::commit(logs.objects().now(), None);
            let commit =
                |position| Record::Verdict(Verdict { txn, position, ruling }, [table].into());
            plant(logs, LogId::Lake, commit).await;
        }
    }
    pass_generations(logs, 3).await;
    world.start_relay("a").await;
    sleep(Duration::from_secs(2)).await;

    let roots = world.count_keys(Some(Verb::Get), "lake/checkpoints".to_owned());
    let read = async |(number, table): (u64, &TableId)| {
        let me = world.newcomer();
        let view = me.writer.view_named(&format!("t{number}"), Target::Latest).await.unwrap();
        assert_eq!((view.mark.version, me.logs.has_read(*table)), (number % 2, false));
    };
    for _ in 0..3 {
        join_all((0..).zip(&tables).map(read)).await;
    }
    // One may be sent twice.
    assert!((1..=2).contains(&roots.load(Relaxed)), "{roots:?} gets of the lake's root");
}
