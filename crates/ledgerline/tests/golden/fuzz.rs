//! Damages the fullest golden lake. `PROPTEST_CASES` and `PROPTEST_RNG_SEED` make a longer search.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::{LazyLock, Once};

use itertools::Itertools;
use ledgerline::Error;
use ledgerline_format::codec::decode;
use ledgerline_format::{
    Basis, Features, Record, Request, Root, Segment, State, Tail, Time, Write, admit,
};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngSeed};

use crate::mutate::{frames, kind, mutate, mutations, numeric_fields, set_all};
use crate::{DAY, Objects, carry_on, load, open, root, transcript};

const THREADS: usize = 6;

pub static LAKE: LazyLock<Objects> = LazyLock::new(|| load(&root().join("0.3/lake"), ""));

pub fn config(cases: u32) -> Config {
    let mut config = Config { failure_persistence: None, ..Config::default() };
    if std::env::var_os("PROPTEST_CASES").is_none() {
        (config.cases, config.rng_seed) = (cases, RngSeed::Fixed(1));
    }
    config
}

fn metadata(wanted: impl Fn(&str) -> bool) -> impl Strategy<Value = String> {
    let framed = LAKE.iter().filter(|(key, bytes)| wanted(key) && !frames(bytes).is_empty());
    proptest::sample::select(framed.map(|(key, _)| key.clone()).collect::<Vec<_>>())
}

thread_local!(static PANICS: Cell<usize> = const { Cell::new(0) });

/// Also fails on a panic in a task, which Tokio would turn into an error, and on a hang.
pub fn run<T>(work: impl Future<Output = T>) -> T {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.set(PANICS.get() + 1);
            usual(panic);
        }));
    });
    let before = PANICS.get();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    let result = runtime.block_on(async { tokio::time::timeout(DAY / 24, work).await });
    assert_eq!(PANICS.get(), before, "a task panicked");
    result.unwrap()
}

fn use_every_way(objects: &Objects) {
    run(async {
        let lake = open(objects).await;
        drop((transcript(&lake).await, lake.verify(|_, _| ()).await, carry_on(&lake).await));
    });
}

#[test]
fn no_number_in_a_table_is_too_large() {
    set_each_number("tables/");
}

/// Apart, because a lake that cannot be opened would hide its tables.
#[test]
fn no_number_in_the_lake_log_is_too_large() {
    set_each_number("lake/");
}

/// Sets each numeric field to its extremes, in all of a folder's objects of a kind at once.
fn set_each_number(folder: &str) {
    let within = || LAKE.iter().filter(|(key, _)| key.starts_with(folder));
    let fields = within().filter_map(|(_, object)| Some((kind(object)?, numeric_fields(object))));
    let fields = fields.flat_map(|(kind, all)| all.into_iter().map(move |field| (kind, field)));
    let numbers = [u64::from(u32::MAX), i64::MAX.cast_unsigned(), u64::MAX];
    let cases = Vec::from_iter(BTreeSet::from_iter(fields).into_iter().cartesian_product(numbers));
    let panics = |((wanted, field), number): &&((u8, String), u64)| {
        let mut objects = LAKE.clone();
        for (key, object) in within().filter(|(_, object)| kind(object) == Some(*wanted)) {
            objects.insert(key.clone(), set_all(object, field, *number));
        }
        std::panic::catch_unwind(|| use_every_way(&objects)).is_err()
    };
    let failures: Vec<_> = std::thread::scope(|scope| {
        let share =
            |first| Vec::from_iter(cases.iter().skip(first).step_by(THREADS).filter(panics));
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || share(first))));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(!cases.is_empty() && failures.is_empty(), "{failures:?}");
}

/// Replays a segment on a state, and puts each of its records to the committer's rules as well.
fn replay(state: &mut State, tail: &mut Tail, segment: &Segment) {
    state.begin(segment);
    for record in &segment.records {
        let request = match record.clone() {
            Record::Accepted { id, action, part, .. } => {
                let basis = Some(Basis { version: 0, read: None, seen: None });
                Request::Write(Write {
                    id,
                    action,
                    basis,
                    part,
                    after: Time::default(),
                    features: Features::ALL,
                    follows: None,
                    is_brief: false,
                })
            }
            Record::Proposal(proposal) => Request::Propose(proposal),
            Record::Refused { id, .. } => Request::Withdraw(id),
            Record::Note(verdict) | Record::Verdict(verdict, _) => {
                Request::Outcome(verdict.txn, Some(verdict))
            }
        };
        drop(admit(state, tail, &request));
        state.record(record, tail);
        drop((state.answer(&request), state.catalog.due(state.position, state.time)));
    }
}

proptest! {
    #![proptest_config(config(3000))]

    #[test]
    fn whatever_decodes_can_be_replayed(
        key in metadata(|key| key.contains("/log/") || key.contains("/checkpoints/")),
        frame: Index,
        mutations in mutations(),
    ) {
        let damaged = mutate(&LAKE[&key], frame, &mutations);
        let mut state = decode::<Root>(&damaged).map_or_else(|_| State::default(), |root| root.state);
        let home = key.rsplitn(4, '/').last().unwrap();
        let log = LAKE.iter().filter(|(other, _)| other.starts_with(&format!("{home}/log/")));
        let mut log: Vec<_> = log.collect();
        log.sort_by_key(|(other, _)| other.rsplit('/').next());
        let mut tail = Tail::default();
        for (other, intact) in log {
            if let Ok(segment) = decode(if *other == key { &damaged } else { intact }) {
                replay(&mut state, &mut tail, &segment);
            }
        }
        tail.commits().iter().flat_map(|commit| commit.added()).for_each(|live| _ = live.row_ids());
    }
}

proptest! {
    #![proptest_config(config(100))]

    #[test]
    fn nothing_panics_or_hangs_on_an_object_that_lies(
        key in metadata(|_| true),
        frame: Index,
        mutations in mutations(),
    ) {
        let mut objects = LAKE.clone();
        objects.insert(key.clone(), mutate(&LAKE[&key], frame, &mutations));
        use_every_way(&objects);
    }

    #[test]
    fn a_cut_or_altered_object_is_named_or_does_not_matter(
        key in metadata(|_| true),
        at: Index,
        flip in proptest::option::of(1..=u8::MAX),
    ) {
        static INTACT: LazyLock<String> =
            LazyLock::new(|| run(async { transcript(&open(&LAKE).await).await.unwrap() }));
        let (mut objects, mut bytes) = (LAKE.clone(), LAKE[&key].to_vec());
        match flip {
            Some(bits) => *at.get_mut(&mut bytes) ^= bits,
            None => bytes.truncate(at.index(bytes.len())),
        }
        objects.insert(key.clone(), bytes.into());
        match run(async { transcript(&open(&objects).await).await }) {
            Err(Error::Corrupt { key: named, .. }) => prop_assert_eq!(named, key),
            read => prop_assert!(read.as_ref() == Ok(&*INTACT), "{:?}", read.err()),
        }
    }
}
