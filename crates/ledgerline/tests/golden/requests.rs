//! Requests that lie, as an inbox's post or a relay's call might bring them, and boards that do.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use itertools::Itertools;
use ledgerline::{Lake, Result, Time};
use ledgerline_bucket::{Bucket, Memory};
use ledgerline_format::codec::{decode, encode};
use ledgerline_format::{
    Action, Answer, Basis, Board, DataFile, Features, LogId, Post, Record, Request, Ruling,
    Segment, TableId, Transaction, Undecided, Write, layout,
};
use proptest::prelude::*;
use proptest::sample::Index;
use tokio::time::timeout;

use crate::fuzz::{LAKE, config, run};
use crate::mutate::{mutate, mutations, numeric_fields, set_all};
use crate::{Objects, WRITTEN, carry_on, env, options};

const PATIENCE: Duration = Duration::from_secs(20);

/// The requests of one of the golden lake's segments, and the lake as it was before that.
struct Case {
    before: Objects,
    time: Time,
    log: LogId,
    post: Bytes,
}

static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let catalog = run(async {
        crate::open(&LAKE).await.logs().lake().refresh().await.unwrap().state.catalog.clone()
    });
    let logs = catalog.names.values().map(|table| LogId::from(*table)).chain([LogId::Lake]);
    let segments = logs.cartesian_product(1..100).filter_map(|(log, position)| {
        Some((log, decode::<Segment>(LAKE.get(&layout::segment(log, position))?).ok()?))
    });
    let case = |(log, segment): (LogId, Segment)| {
        let mut before = LAKE.clone();
        let later = (segment.position..100).map(|at| layout::segment(log, at));
        let receipts = (1..100).map(|at| layout::receipt(log, at));
        for key in later.chain(receipts).chain([layout::hint(log), layout::bookmark(log)]) {
            before.remove(&key);
        }
        let requests = segment.records.into_iter().flat_map(|it| requests(log, it)).collect();
        Case { before, time: segment.time, log, post: encode(&Post { id: 1, requests }) }
    };
    segments.map(case).collect()
});

/// A file as its writer sent it.
fn enclosed(table: TableId, file: &DataFile) -> DataFile {
    let Some(place) = file.place() else { return file.clone() };
    let rest = LAKE[&place.key(table)].slice(place.offset as usize..);
    file.clone().enclosing(rest.slice(..file.bytes as usize))
}

fn requests(log: LogId, record: Record) -> Vec<Request> {
    match record {
        Record::Accepted { id, mut action, part, .. } => {
            if let (LogId::Table(table), Action::Change(change)) = (log, &mut action) {
                let add = change.add.iter().map(|file| enclosed(table, file)).collect();
                Arc::make_mut(change).add = add;
            }
            let (basis, after) = (Some(Basis { version: 0, read: None, seen: None }), WRITTEN);
            let write = Write {
                id,
                action: action.clone(),
                basis: basis.clone(),
                part,
                after,
                features: Features::ALL,
                follows: None,
                is_brief: false,
            };
            let mut requests = vec![Request::Write(write)];
            if let LogId::Table(table) = log {
                let writes = vec![(table, action, basis)];
                requests.push(Request::Coordinate(Transaction {
                    id,
                    writes,
                    naming: None,
                    after,
                    features: Features::ALL,
                }));
            }
            requests
        }
        Record::Proposal(proposal) => vec![Request::Propose(proposal)],
        Record::Refused { id, .. } => vec![Request::Withdraw(id)],
        Record::Verdict(verdict, _) if verdict.ruling != Ruling::Abort => {
            vec![Request::Abort(Undecided { txn: verdict.txn, since: verdict.position })]
        }
        Record::Note(verdict) | Record::Verdict(verdict, _) => {
            vec![Request::Outcome(verdict.txn, Some(verdict))]
        }
    }
}

async fn open(objects: &Objects, time: Time) -> Lake {
    let env = env(2, time);
    let bucket = Arc::new(Memory::new(env.clone()));
    for (key, bytes) in objects {
        bucket.put(key, bytes.clone()).await.unwrap();
    }
    // A log that ends in the first format can then be written on.
    bucket.put(ledgerline_format::upgrade::CONSENT, Bytes::new()).await.unwrap();
    Lake::new(bucket, env, options())
}

/// Does with a post's requests what a leader and a relay both do. Counts those that are saved.
fn serve(case: &Case, post: &[u8]) -> usize {
    let Ok(Post { requests, .. }) = decode(post) else { return 0 };
    run(async {
        let (lake, mut saved) = (open(&case.before, case.time).await, 0);
        for request in requests {
            if let Request::Coordinate(txn) = request {
                let work = lake.writer().take_turn_to_coordinate(txn).flatten();
                drop(timeout(PATIENCE, work).await);
            } else {
                let answer = timeout(PATIENCE, lake.writer().ask(case.log, request)).await;
                saved += usize::from(matches!(answer, Ok(Ok(Answer::Saved(_)))));
            }
        }
        drop(carry_on(&lake).await);
        saved
    })
}

/// Sets each numeric field to its extremes, in the last post that has it.
#[test]
fn no_number_in_a_request_is_too_large() {
    let fields =
        CASES.iter().flat_map(|case| numeric_fields(&case.post).into_iter().zip(repeat(case)));
    let fields = BTreeMap::from_iter(fields);
    let sweep = |number: u64| {
        let serve = |(field, case): (&String, &&Case)| {
            let post = set_all(&case.post, field, number);
            std::panic::catch_unwind(|| serve(case, &post)).expect(field)
        };
        fields.iter().map(serve).sum::<usize>()
    };
    let numbers = [0, u64::from(u32::MAX), i64::MAX.cast_unsigned(), u64::MAX];
    std::thread::scope(|scope| {
        for sweep in numbers.map(|number| scope.spawn(move || sweep(number))) {
            let saved = sweep.join().unwrap();
            assert!(saved > 10, "only {saved} got as far as the log");
        }
    });
}

/// Writes to every table, beside this board in each inbox.
async fn write_beside(board: &Bytes) -> Result<()> {
    let (mut objects, time) = (LAKE.clone(), WRITTEN + crate::DAY * 30);
    let tables = open(&objects, time).await.tables().await?;
    let logs = tables.iter().map(|table| table.id().into()).chain([LogId::Lake]);
    objects.extend(logs.map(|log| (layout::board(log), board.clone())));
    carry_on(&open(&objects, time).await).await
}

#[test]
fn no_board_keeps_a_writer_out() {
    let time = WRITTEN + crate::DAY * 30;
    let cursors = (0..16).map(|lane| (lane, 1)).collect();
    let board =
        Board { position: 1, number: 1, time, polled_lanes: 16, cursors, ..Board::default() };
    let board = encode(&board);
    let numbers = [0, u64::from(u16::MAX), i64::MAX.cast_unsigned(), u64::MAX];
    for (field, number) in numeric_fields(&board).into_iter().cartesian_product(numbers) {
        let result = run(write_beside(&set_all(&board, &field, number)));
        assert_eq!(result, Ok(()), "{field} = {number}");
    }
}

proptest! {
    #![proptest_config(config(20))]

    #[test]
    fn nothing_panics_or_hangs_on_a_request_that_lies(case: Index, frame: Index, mutations in mutations()) {
        let of = case.get(&CASES);
        serve(of, &mutate(&of.post, frame, &mutations));
    }
}
