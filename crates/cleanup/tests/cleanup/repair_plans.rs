//! A repair that is killed at any request and run again ends as one that was not.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_cleanup::{Options, pins, vacuum_lake, verify_agreement};
use ledgerline_format::{Change, DataFile, Definition, Error, LogId, Operation, TableId, layout};
use ledgerline_kit::{on_each_seed, simulate};
use ledgerline_log::Target;
use ledgerline_repair::{Repaired, repair, repair_giving_up};
use tokio::time::sleep;

use crate::common::{HOUR, MINUTE, Process, World, adding, definition};

const SHARES: u64 = 8;

async fn end(me: &Process, log: LogId) -> u64 {
    me.logs.log(log).refresh().await.unwrap().state.position
}

/// The lake log loses the name of a pin. Its table's log loses a shorter grace, and the vacuum that
/// went by that and deleted an upload. Gives that table and that upload.
async fn lose(world: &World) -> (TableId, DataFile) {
    let me = world.process();
    let table = me.create("t", MINUTE, HOUR * 99).await;
    let version = me.append(table).await.unwrap();
    let lake = end(&me, LogId::Lake).await;
    me.pin("audit", table, version, HOUR * 99).await.unwrap();
    let version = me.compact(table).await.unwrap();
    let (kept, staged) = (end(&me, table.into()).await, me.upload(table).await.unwrap());
    let definition = Some(Definition { revision: 1, ..definition(HOUR, MINUTE) }.into());
    let alter = Change { operation: Operation::Alter, definition, ..Change::default() };
    me.commit(table, alter, Some(version)).await.unwrap();
    sleep(MINUTE * 9).await;
    assert_eq!(me.vacuum(table).await.orphan_files, 1);
    me.writer.close().await;
    for (log, kept) in [(LogId::Lake, lake), (table.into(), kept)] {
        let lost = (kept + 1..kept + 20).map(|at| layout::segment(log, at));
        world.bucket.delete(&Vec::from_iter(lost)).await.unwrap();
    }
    (table, staged)
}

fn ids(refused: &Repaired) -> Vec<String> {
    let id = |text: &String| text.rsplit(' ').next().unwrap().replace('`', "");
    refused.unrepaired.iter().map(id).collect()
}

/// Says whether the first repair got as far as that write. To be killed at a read is to be killed at the next.
async fn kill_at(request: u64) -> bool {
    let world = World::new(0);
    let (table, staged) = lose(&world).await;
    let named = ids(&repair(&world.process().writer, false).await.unwrap());
    assert!(matches!(&named[..], [id] if id.starts_with("pin-")), "{named:?}");

    let (first, made) = (world.process(), Arc::new(AtomicU64::new(0)));
    let requests = made.clone();
    first.faulty.script(move |verb, _| {
        let is_write = u64::from(!matches!(verb, Verb::Get | Verb::List));
        (requests.fetch_add(is_write, Relaxed) + is_write > request).then_some(Fault::Rejected)
    });
    let _ = repair_giving_up(&first.writer, false, &named).await;
    let is_begun = world.bucket.get(layout::REPAIR, None).await.unwrap().is_some();
    if is_begun {
        verify_agreement(&world.process().logs).await.unwrap_err();
    }
    // A maintainer that comes in between must leave the pin alone, however long that takes.
    sleep(HOUR * 7).await;
    let _ = vacuum_lake(&world.process().writer, Options::default(), |_, _| ()).await;

    // Once the plan is stored, the user need not name the pin again.
    let ids = if is_begun { &[][..] } else { &named };
    let report = repair_giving_up(&world.process().writer, false, ids).await.unwrap();
    assert!(report.unrepaired.is_empty(), "{request}: {report:?}");
    assert!(!is_begun || report.repaired.iter().any(|it| it.contains("has lost its name")));

    let me = world.process();
    assert_eq!(repair(&me.writer, false).await, Ok(Repaired::default()), "{request}");
    assert_eq!(Vec::from_iter(pins(&me.logs).await.unwrap().into_keys()), named, "{request}");
    let late = me.commit(table, adding(staged), None).await;
    assert!(matches!(late, Err(Error::Expired(_))), "{request}: {late:?}");
    me.vacuum(table).await;
    assert_eq!(me.files(table, Target::Version(1)).await.unwrap().len(), 1, "{request}");
    verify_agreement(&me.logs).await.unwrap();
    me.verify(table).await.unwrap();
    made.load(Relaxed) > request
}

#[test]
fn it_keeps_the_pin_and_fences_the_upload() {
    let ends = on_each_seed(0..SHARES, |share| {
        let mut requests = (share..).step_by(SHARES as usize);
        requests.find(|request| !simulate(Box::pin(kill_at(*request)))).unwrap()
    });
    assert!(ends.iter().all(|(_, end)| *end > SHARES));
}
