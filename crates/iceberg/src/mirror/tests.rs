//! What a load costs, and how long its files last. The engines' own tests are in `python/tests`.
#![allow(clippy::unwrap_used)]

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::record_batch;
use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline::{
    Isolation, Lake, Note, Options, Table, TableId, TableOptions, Target, VacuumOptions,
};
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Env, Hedging, Memory};
use ledgerline_expr::sql;
use ledgerline_format::{Change, DataFile, Location, layout};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::history::{Operation, Snapshot, id_of_tip, version_under};
use super::places::{EDITS_PER_RUN, Places};
use super::{Dead, Mirrors, Served, twins};
use crate::client::Library;

const DAY: Duration = Duration::from_hours(24);

async fn table_with_two_rows() -> (Table, Arc<Faulty>) {
    let env = Env::simulated(1, Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    let (lake, rows) = (
        Lake::new(bucket.clone(), env, Options::default()),
        record_batch!(("id", Int64, [1, 2])).unwrap(),
    );
    let table = lake.create_table("t", &rows.schema(), &TableOptions::default()).await.unwrap();
    table.append(rows).await.unwrap();
    (table, bucket)
}

async fn load(mirrors: &Mirrors, table: &Table) -> Served {
    mirrors.latest(&table.view(Target::Latest).await.unwrap()).await.unwrap()
}

async fn add_files(table: &Table, count: usize) {
    let like = table.view(Target::Version(1)).await.unwrap();
    let like = like.files(&ledgerline_format::Filter::ALL).await.unwrap().remove(0).file;
    let name = || Location::Own(table.lake().logs().objects().unique_name());
    let file = |_| DataFile { location: name(), within: None, ..like.clone() };
    let add = (0..count).map(file).collect();
    table.commit_change(Change { add, ..Change::default() }, None).await.unwrap();
    sleep(Duration::from_secs(60)).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_server_keeps_every_snapshot_whichever_put_lands_late() {
    for (late, pause) in (0..3).cartesian_product([Duration::ZERO, DAY]) {
        let (table, _) = table_with_two_rows().await;
        let (objects, mirrors) = (table.lake().logs().objects(), Mirrors::new());
        let key = layout::cache(table.id(), layout::cache_day(objects.now())) + "latest";
        let (mut served, mut puts) = (Vec::new(), Vec::new());
        for _ in 0..4 {
            served.push(load(&mirrors, &table).await.version());
            puts.push(objects.get(&key, None, Hedging::Normal).await.unwrap().unwrap().bytes);
            add_files(&table, 1).await;
        }
        objects.put(&key, puts.swap_remove(late), Hedging::Normal).await.unwrap();
        sleep(pause).await;
        let after = load(&Mirrors::new(), &table).await;
        let kept = BTreeSet::from_iter(after.history().iter().map(|it| it.id));
        assert!(served.iter().all(|it| kept.contains(it)), "{served:?} in {kept:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_writes_only_what_changed_even_in_a_new_process() {
    let (table, bucket) = table_with_two_rows().await;
    for _ in 0..20 {
        add_files(&table, 1000).await;
    }
    bucket.take_counts();
    load(&Mirrors::new(), &table).await;
    let whole = bucket.take_counts().bytes_written;
    load(&Mirrors::new(), &table).await;
    assert_eq!(bucket.take_counts().puts, 0);

    add_files(&table, 3).await;
    bucket.take_counts();
    let served = load(&Mirrors::new(), &table).await;
    let counts = bucket.take_counts();
    assert_eq!(counts.puts, 8, "two manifests, three lists, the metadata and the mirror twice");
    assert!(counts.bytes_written < whole / 10, "{} of {whole}", counts.bytes_written);
    let history = served.mirror.history.iter().filter_map(|s| Some((s.id, s.totals?.data_files)));
    assert_eq!(Vec::from_iter(history), [(21, 20_001), (22, 20_004)]);
}

#[tokio::test(start_paused = true)]
async fn a_load_names_nothing_that_cleanup_takes_within_a_day() {
    let (mirrors, (table, _)) = (Mirrors::new(), table_with_two_rows().await);
    let deleted = table.delete(sql("id = 1")).await.unwrap().version;
    load(&mirrors, &table).await;
    for _ in 0..3 {
        sleep(DAY).await;
        add_files(&table, 1).await;
        table.vacuum(VacuumOptions::default()).await.unwrap();
        let mirror = load(&mirrors, &table).await.mirror;

        let today = layout::cache(table.id(), mirror.day);
        let named = serde_json::to_string(&(&mirror.chunks, &mirror.dead)).unwrap();
        assert_eq!(named.matches(&today).count(), 3, "{named}");
        // Or else a rewrite that spans midnight would be told of a conflict.
        assert!(matches!(&mirror.dead[&0], Dead::Some(file) if file.version == deleted));
        let readable = mirror.history.iter().filter(|snapshot| snapshot.list_key.is_some());
        let days = Vec::from_iter(readable.map(|snapshot| snapshot.day).dedup());
        assert_eq!(days, [mirror.day - 1, mirror.day]);
        assert_eq!(mirror.history.len(), 5);
    }
}

/// The ids of the snapshots, and whether each can be read.
fn lineage(served: &Served) -> Vec<(u64, bool)> {
    served.mirror.history.iter().map(|it| (it.id, it.list_key.is_some())).collect()
}

#[tokio::test(start_paused = true)]
async fn a_stream_keeps_its_place_in_a_quiet_table_and_a_new_one_cannot_start_halfway() {
    let (mirrors, (table, _)) = (Mirrors::new(), table_with_two_rows().await);
    let first = lineage(&load(&mirrors, &table).await);
    let appends = first[0].0;
    assert_eq!(first, [(appends, true), (1, true)]);
    sleep(DAY).await;
    assert_eq!(lineage(&load(&mirrors, &table).await), first);
    sleep(DAY).await;
    assert_eq!(lineage(&load(&mirrors, &table).await), [(appends, false), (1, true)]);
}

#[tokio::test(start_paused = true)]
async fn appends_that_have_expired_are_shown_as_unknown() {
    let (table, _) = table_with_two_rows().await;
    for _ in 0..100 {
        add_files(&table, 1).await;
    }
    sleep(100 * DAY).await;
    add_files(&table, 1).await;
    for _ in 0..2 {
        table.vacuum(VacuumOptions::default()).await.unwrap();
        sleep(DAY).await;
    }
    let oldest = load(&Mirrors::new(), &table).await.mirror.history[0].clone();
    assert_eq!((oldest.operation, oldest.list_key), (Operation::Append, None));
}

/// DuckDB is shown times in milliseconds, and may have begun in the one in which it asks.
#[tokio::test(start_paused = true)]
async fn a_transaction_that_a_load_lacks_is_not_dated_in_the_millisecond_of_that_load() {
    let (table, bucket) = table_with_two_rows().await;
    let (lake, rows) = (table.lake(), record_batch!(("id", Int64, [3])).unwrap());
    lake.create_table("u", &rows.schema(), &TableOptions::default()).await.unwrap();
    let right = lake.logs().objects().env().clone();
    let behind = Env::seeded(2, move || right.now() - Duration::from_secs(1));
    let transaction =
        Lake::new(bucket, behind, Options::default()).transaction(Isolation::WriteSerializable);
    for name in ["t", "u"] {
        transaction.table(name).await.unwrap().append(rows.clone()).await.unwrap();
    }

    // A commit of that very time leaves the load no record to make.
    let asked = table.append(rows).await.unwrap().timestamp;
    twins::decided(table.view(Target::Latest).await.unwrap(), asked).await.unwrap();
    let dated = transaction.commit().await.unwrap()["u"].timestamp;
    assert!(dated.0 / 1000 > asked.0 / 1000, "{dated:?} and {asked:?}");
}

/// What a stream would make of a load: its places, those that it finds, and the appends that it can read.
struct Followed {
    places: BTreeMap<u64, i64>,
    found: BTreeSet<u64>,
    earliest_readable: Option<i64>,
}

async fn follow(mirrors: &Mirrors, table: &Table) -> Followed {
    let served = load(mirrors, table).await;
    let response = served.response_to_follow(Library::Java).await.unwrap();
    let snapshots = response["metadata"]["snapshots"].as_array().unwrap();
    let id = |it: &Value| it["snapshot-id"].as_u64().unwrap();
    let is_place = |it: &&Value| {
        let is_readable = it["manifest-list"].as_str().unwrap().ends_with("list.avro");
        is_readable && it["summary"]["operation"] == "append"
    };
    let places = snapshots.iter().filter(is_place);
    let places =
        BTreeMap::from_iter(places.map(|it| (id(it), it["timestamp-ms"].as_i64().unwrap())));
    let found = BTreeSet::from_iter(snapshots.iter().map(id));
    assert_eq!(found.len(), snapshots.len());
    let mut appends = served.mirror.history.iter().filter(|it| it.totals.is_none());
    let earliest = appends.find(|it| places.contains_key(&it.id));
    Followed { earliest_readable: earliest.map(|it| it.time.0 / 1000), places, found }
}

#[tokio::test(start_paused = true)]
async fn a_place_is_found_for_as_long_as_an_append_before_it_can_be_read() {
    for seed in 0..12 {
        let (table, _) = table_with_two_rows().await;
        let (dice, mut places) = (Env::simulated(seed, Instant::now()), BTreeMap::new());
        let mut servers = [Mirrors::new(), Mirrors::new()];
        let append =
            async || table.append(record_batch!(("id", Int64, [3])).unwrap()).await.unwrap();
        for step in 0..60 {
            match dice.random() % 10 {
                0 => servers = [Mirrors::new(), Mirrors::new()],
                1 | 2 => {
                    sleep(DAY * (1 + u32::from(dice.random().is_multiple_of(2)))).await;
                    table.vacuum(VacuumOptions::default()).await.unwrap();
                }
                3 => {
                    let most = ["5", "10000"][usize::from(dice.random().is_multiple_of(2))];
                    let property = ("ledgerline.incremental-commits".into(), Some(most.into()));
                    table.configure(None, None, None, [property].into()).await.unwrap();
                }
                4..=6 => {
                    append().await;
                    sleep(Duration::from_secs(2)).await;
                }
                _ => {
                    let beside = async {
                        append().await;
                        follow(&servers[1], &table).await
                    };
                    let (one, other) = futures::join!(follow(&servers[0], &table), beside);
                    places.extend(one.places.into_iter().chain(other.places));
                    for server in &servers {
                        let Followed { found, earliest_readable, .. } =
                            follow(server, &table).await;
                        for (id, time) in &places {
                            let repeats = earliest_readable.is_some_and(|it| it < *time);
                            assert!(found.contains(id) || !repeats, "seed {seed}, step {step}");
                        }
                    }
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_place_is_lost_to_a_race_or_to_a_sum_that_lands_late() {
    let (table, _) = table_with_two_rows().await;
    let (objects, mut served) = (table.lake().logs().objects(), Vec::new());
    for _ in 0..70 {
        add_files(&table, 1).await;
        sleep(3 * DAY).await;
        served.push(load(&Mirrors::new(), &table).await);
    }
    try_join_all(served.iter().map(|it| it.response_to_follow(Library::Java))).await.unwrap();
    objects.delete(&[layout::places(table.id()) + "sum"]).await.unwrap();
    let Followed { places, found, .. } = follow(&Mirrors::new(), &table).await;
    // The earlier stops, then the signpost, the version and its tip.
    assert_eq!(found.len() - places.len(), 69 + 3);
}

#[tokio::test(start_paused = true)]
async fn a_place_in_an_old_table_outlasts_a_sum_that_lands_late() {
    let (mirrors, (table, _)) = (Mirrors::new(), table_with_two_rows().await);
    let (objects, sum) = (table.lake().logs().objects(), layout::places(table.id()) + "sum");
    let limit = async |most: &str| {
        let property = ("ledgerline.incremental-commits".into(), Some(most.into()));
        table.configure(None, None, None, [property].into()).await.unwrap();
    };
    limit("1").await;
    follow(&mirrors, &table).await;
    let late = objects.get(&sum, None, Hedging::Normal).await.unwrap().unwrap().bytes;
    sleep(Duration::from_secs(60)).await;
    table.append(record_batch!(("id", Int64, [3])).unwrap()).await.unwrap();
    let Followed { places, .. } = follow(&mirrors, &table).await;
    objects.put(&sum, late, Hedging::Normal).await.unwrap();

    sleep(3 * DAY).await;
    table.vacuum(VacuumOptions::default()).await.unwrap();
    limit("10000").await;
    let Followed { found, earliest_readable, .. } = follow(&Mirrors::new(), &table).await;
    for (id, time) in &places {
        let repeats = earliest_readable.is_some_and(|it| it < *time);
        assert!(found.contains(id) || !repeats, "a place is lost");
    }
}

/// Old sums land again as three servers take notes, and then old edits do.
#[tokio::test(start_paused = true)]
async fn the_notes_of_places_stay_few_and_lose_none_to_late_puts() {
    let (table, _) = table_with_two_rows().await;
    let (objects, folder) = (table.lake().logs().objects(), layout::places(table.id()));
    let (served, sum) = (load(&Mirrors::new(), &table).await, format!("{folder}sum"));
    let note = async |id| {
        let place = Snapshot { id, ..served.mirror.history[0].clone() };
        Places::note(&served.view, &[place]).await.unwrap()
    };
    let (dice, mut sums) = (Env::simulated(1, Instant::now()), Vec::new());
    let (ids, mut edits) = (1000..1000 + 3 * EDITS_PER_RUN + 30, Vec::new());
    for first in ids.clone().step_by(3) {
        futures::join!(note(first), note(first + 1), note(first + 2));
        if dice.random().is_multiple_of(20) {
            sums.push(objects.get(&sum, None, Hedging::Normal).await.unwrap().unwrap().bytes);
            let late = sums[usize::try_from(dice.random()).unwrap() % sums.len()].clone();
            objects.put(&sum, late, Hedging::Normal).await.unwrap();
            let key = format!("{folder}{}", first - ids.start);
            let edit = objects.get(&key, None, Hedging::Normal).await.unwrap();
            edits.extend(edit.map(|it| (key, it.bytes)));
        }
    }
    let left = objects.list(&folder, None).await.unwrap();
    assert!(left.len() < 150, "{}", left.len());
    assert_eq!(left.iter().filter(|it| it.bytes > 500).count(), 2, "the sum and one edit");

    for (key, bytes) in edits {
        objects.claim(&key, bytes, Hedging::Normal).await.unwrap();
    }
    for late in sums {
        objects.put(&sum, late, Hedging::Normal).await.unwrap();
        let (_, lost) = note(ids.start).await.show(&served.view, &[]);
        assert!(lost.into_iter().eq(ids.clone()));
    }
}

/// Four servers take notes through the ends of two runs. Requests fail, stall and land late,
/// and servers die between any two.
#[tokio::test(start_paused = true)]
async fn an_answer_has_every_place_noted_before_it_whatever_befalls_the_end_of_a_run() {
    let (table, bucket) = table_with_two_rows().await;
    let served = load(&Mirrors::new(), &table).await;
    let dice = Env::simulated(1, Instant::now());
    let faults = dice.clone();
    bucket.script(move |verb, key| {
        let number = key.rsplit('/').next().unwrap().parse::<u64>();
        let is_near = number.is_ok_and(|number| (number + 8) % EDITS_PER_RUN < 16);
        let wait = Duration::from_millis(1 << (faults.random() % 19));
        match faults.random() % if is_near || verb == Verb::Delete { 6 } else { 60 } {
            0 => Some(Fault::Error),
            1 if verb != Verb::Get => Some(Fault::LostReply),
            2 if verb != Verb::Get => Some(Fault::Late(wait)),
            3 => Some(Fault::Stall(wait)),
            _ => None,
        }
    });
    let (noted, ids) = (RefCell::new(Vec::new()), Cell::new(1000));
    let serve = async || {
        while (noted.borrow().len() as u64) < 2 * EDITS_PER_RUN + 30 {
            let (id, earlier) = (ids.replace(ids.get() + 1), noted.borrow().len());
            let place = [Snapshot { id, ..served.mirror.history[0].clone() }];
            let place = if dice.random().is_multiple_of(4) { &[][..] } else { &place };
            let life = Duration::from_millis(1 << (dice.random() % 24));
            if let Ok(Ok(places)) = timeout(life, Places::note(&served.view, place)).await {
                let (_, lost) = places.show(&served.view, &[]);
                let has = |id| lost.binary_search(id).is_ok();
                assert!(noted.borrow()[..earlier].iter().all(has));
                assert!(place.iter().all(|it| lost.contains(&it.id)));
                noted.borrow_mut().extend(place.iter().map(|it| it.id));
            }
            sleep(Duration::from_millis(dice.random() % 20)).await;
        }
    };
    futures::join!(serve(), serve(), serve(), serve());
    bucket.script(|_, _| None);
    sleep(DAY).await;
    let objects = table.lake().logs().objects();
    for _ in 0..2 {
        let (_, lost) = Places::note(&served.view, &[]).await.unwrap().show(&served.view, &[]);
        assert!(noted.borrow().iter().all(|id| lost.binary_search(id).is_ok()));
        objects.delete(&[layout::places(table.id()) + "sum"]).await.unwrap();
    }
}

/// Java keeps the metadata that it has if a load names the same file.
#[tokio::test(start_paused = true)]
async fn an_answer_with_more_places_names_another_file() {
    let (table, _) = table_with_two_rows().await;
    let served = load(&Mirrors::new(), &table).await;
    let before = served.response_to_follow(Library::Java).await.unwrap();
    let of_another_server = Snapshot { id: 1000, ..served.mirror.history[0].clone() };
    Places::note(&served.view, &[of_another_server]).await.unwrap();
    let after = served.response_to_follow(Library::Java).await.unwrap();
    assert_ne!(before["metadata"]["snapshots"], after["metadata"]["snapshots"]);
    let names = [before, after].map(|it| it["metadata-location"].clone());
    assert_ne!(names[0], names[1]);
    let again = served.response_to_follow(Library::Java).await.unwrap();
    assert_eq!(again["metadata-location"], names[1]);
    let key = names[1].as_str().unwrap().strip_prefix(&served.mirror.lake_uri).unwrap();
    let objects = table.lake().logs().objects();
    assert!(objects.get(key, None, Hedging::Normal).await.unwrap().is_some());

    sleep(100 * DAY).await;
    table.vacuum(VacuumOptions::default()).await.unwrap();
    assert!(objects.get(key, None, Hedging::Normal).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn the_notes_of_places_stay_as_long_as_their_table() {
    let (table, _) = table_with_two_rows().await;
    let (lake, folder) = (table.lake(), layout::places(table.id()));
    follow(&Mirrors::new(), &table).await;
    let notes_in_a_year = async || {
        for _ in 0..3 {
            sleep(122 * DAY).await;
            let full = VacuumOptions { full: true, ..VacuumOptions::default() };
            lake.vacuum(full, |_, _| {}).await.unwrap();
        }
        lake.logs().objects().list(&folder, None).await.unwrap().len()
    };
    assert_eq!(notes_in_a_year().await, 2);
    lake.drop_table("t").await.unwrap();
    assert_eq!(notes_in_a_year().await, 0);
}

#[tokio::test(start_paused = true)]
async fn the_last_value_of_a_label_outlasts_its_snapshot() {
    let (mirrors, (table, _)) = (Mirrors::new(), table_with_two_rows().await);
    for run in ["1", "2"] {
        let lake = table.lake().noting(&Note::of_labels([("run".into(), run.into())].into()));
        let idempotency_key = Some(table.lake().logs().objects().unique_name());
        let change = Change { idempotency_key, ..Change::default() };
        lake.unwrap().table_by_id(table.id(), "t").commit_change(change, None).await.unwrap();
        load(&mirrors, &table).await;
    }
    for day in 0..6 {
        sleep(DAY).await;
        if day > 1 {
            add_files(&table, 1).await;
        }
        let served = load(&mirrors, &table).await;
        assert_eq!(served.history().iter().rev().find_map(|it| it.labels.get("run")).unwrap(), "2");
    }
}

#[test]
fn a_tip_tells_its_version_only_in_its_own_table() {
    for (table, version) in itertools::iproduct!(0..100, [1, 2, 1 << 40, (1 << 60) - 1]) {
        let tip = id_of_tip(TableId(table), version);
        assert_eq!(version_under(TableId(table), tip), version);
        assert_ne!(version_under(TableId(table + 1), tip), version);
        assert_eq!(version_under(TableId(table), version), version);
    }
}
