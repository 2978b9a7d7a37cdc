//! What cleanup deletes, what it keeps, and what it costs.

use std::time::Duration;

use crate::common::{FULL, HOUR, MINUTE, World, adding, definition, described, edit, ids};
use bytes::Bytes;
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Listing, Profile, Verb};
use ledgerline_cleanup::{Options, Report, vacuum_lake, vacuum_lake_log, vacuum_table};
use ledgerline_format::{Change, Error, Location, LogId, Operation, layout};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn a_version_stays_for_its_retention_after_its_successor() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, MINUTE).await;
    let first = process.append(table).await.unwrap();
    sleep(HOUR * 5).await;
    let second = process.compact(table).await.unwrap();

    sleep(HOUR - MINUTE).await;
    assert_eq!(process.vacuum(table).await.data_files, 0);
    assert_eq!(world.process().files(table, Target::Version(first)).await.unwrap().len(), 1);

    sleep(MINUTE * 2).await;
    assert_eq!(process.vacuum(table).await.data_files, 1);
    let read = world.process().files(table, Target::Version(first)).await;
    assert!(matches!(read, Err(Error::Expired(_))), "{read:?}");
    assert_eq!(world.process().files(table, Target::Version(second)).await.unwrap().len(), 1);
    world.assert_no_garbage(table).await;
}

#[tokio::test(start_paused = true)]
async fn a_quiet_table_gets_all_its_space_back_as_a_dry_run_foretold() {
    for commits in [2, 100] {
        let world = World::new(1);
        let process = world.process();
        let table = process.create("t", MINUTE, MINUTE).await;
        for _ in 0..commits {
            process.append(table).await.unwrap();
        }
        process.kill_many(table).await.unwrap();
        process.killing_many(table).await.unwrap();
        process.upload(table).await.unwrap();
        process.compact(table).await.unwrap();
        sleep(HOUR).await;

        let (cleaner, before) = (world.process(), world.keys_under("").await);
        let dry = Options { dry_run: true, full: false, trust_clock: false };
        let foretold = vacuum_lake(&cleaner.writer, dry, |_, _| {}).await.unwrap();
        let counts = cleaner.faulty.take_counts();
        assert_eq!(
            (counts.puts + counts.creates + counts.deletes, world.keys_under("").await),
            (0, before.clone())
        );

        for report in [foretold, cleaner.vacuum(table).await] {
            assert_eq!((report.data_files, report.orphan_files), (commits, 1));
            assert_eq!(report.versions_expired, commits + 2);
        }
        world.assert_no_garbage(table).await;
        assert_eq!(world.keys(table, "sets/").await, [""; 0]);
        let log = world.keys(table, "log/").await;
        assert!(log.len() <= 5 && !log.iter().any(|key| before.contains(key)), "{log:?}");
        let base = cleaner.logs.view(table, Target::Latest).await.unwrap().base.clone();
        for key in world.keys(table, "checkpoints/").await.iter().filter(|key| before.contains(key))
        {
            assert!(base.manifest.pieces().any(|piece| key.ends_with(&piece.to_string())), "{key}");
        }
        assert_eq!(cleaner.vacuum(table).await, Report::default());
    }
}

#[tokio::test(start_paused = true)]
async fn a_staged_file_is_safe_for_its_grace_and_refused_after_it() {
    let world = World::new(1);
    let (writer, cleaner) = (world.process(), world.process());
    let table = writer.create("t", Duration::ZERO, HOUR).await;
    let (prompt, late) = (writer.upload(table).await.unwrap(), writer.upload(table).await.unwrap());
    sleep(HOUR - MINUTE).await;
    assert_eq!(cleaner.vacuum(table).await.orphan_files, 0);
    writer.commit(table, adding(prompt), None).await.unwrap();
    sleep(MINUTE * 2).await;
    assert_eq!(cleaner.vacuum(table).await.orphan_files, 1);
    assert!(matches!(writer.commit(table, adding(late), None).await, Err(Error::Expired(_))));
    world.assert_no_garbage(table).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_listing_hid_is_found_by_the_next_run_or_the_weekly_full_one() {
    for (lag, wait) in [(MINUTE * 2, MINUTE), (HOUR * 2, HOUR * 24 * 8)] {
        let world = World::new(1);
        let process = world.process();
        let table = process.create("t", MINUTE, Duration::ZERO).await;
        process.append(table).await.unwrap();
        process.upload(table).await.unwrap();
        process.faulty.set(|faults| faults.listing = Listing::Lagging(lag));
        sleep(lag * 3 / 4).await;
        assert_eq!(process.vacuum(table).await.orphan_files, 0);
        sleep(wait).await;
        assert_eq!(process.vacuum(table).await.orphan_files, 1);
        world.assert_no_garbage(table).await;
    }
}

#[tokio::test(start_paused = true)]
async fn foreign_files_go_by_their_dates_and_imported_or_unknown_ones_never() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", MINUTE, HOUR).await;
    let put = async |key: &str| {
        world.bucket.put(&format!("tables/{table}/{key}"), Bytes::new()).await.unwrap()
    };
    let add =
        async |location| process.commit(table, adding(described(location)), None).await.unwrap();
    let foreign = |path: &str| Location::Foreign {
        path: path.to_owned(),
        modified: process.logs.objects().now(),
    };
    for key in ["foreign/expired", "foreign/live", "foreign/orphan", "data/0/notes.txt", "imported"]
    {
        put(key).await;
    }
    add(foreign("expired")).await;
    add(Location::Imported(format!("tables/{table}/imported"))).await;
    process.compact(table).await.unwrap();
    add(foreign("live")).await;
    vacuum_table(&process.writer, table, FULL).await.unwrap();
    sleep(HOUR * 2).await;
    put("foreign/young").await;

    let report = vacuum_table(&process.writer, table, FULL).await.unwrap();
    assert_eq!((report.data_files, report.orphan_files), (1, 1));
    let left = world.keys(table, "").await.join(" ");
    for kept in ["foreign/live", "foreign/young", "notes.txt", "imported"] {
        assert!(left.contains(kept), "{kept} is not in {left}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_engines_upload_is_no_older_than_the_load_that_named_its_folder() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", MINUTE, HOUR).await;
    let upload = async |time| {
        let folder = layout::Load { time, version: 0, revision: 0 }.folder();
        let key = format!("tables/{table}/foreign/{folder}/0.parquet");
        world.bucket.put(&key, Bytes::new()).await.unwrap();
        folder
    };
    // The store dates all three now. That is two hours early for one, and one's load is misdated.
    let now = process.logs.objects().now();
    let [_, young, _] =
        [upload(now).await, upload(now + HOUR * 2).await, upload(now + HOUR * 1000).await];
    vacuum_table(&process.writer, table, FULL).await.unwrap();
    sleep(HOUR * 2 + MINUTE).await;

    vacuum_table(&process.writer, table, FULL).await.unwrap();
    let left = world.keys(table, "foreign/").await;
    assert!(matches!(&left[..], [only] if only.contains(&young)), "{left:?}");
}

#[tokio::test(start_paused = true)]
async fn an_engines_upload_has_its_grace_from_when_it_is_first_seen_unless_it_is_days_too_old() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", MINUTE, HOUR).await;
    let key = format!("tables/{table}/foreign/0.parquet");
    let left_after = async |wait| {
        sleep(wait).await;
        vacuum_table(&process.writer, table, FULL).await.unwrap();
        world.keys(table, "foreign/").await.len()
    };
    // To cleanup, this is what a new upload looks like that a slow store has dated.
    world.bucket.put(&key, Bytes::new()).await.unwrap();
    for (wait, left) in [(HOUR * 2, 1), (MINUTE * 59, 1), (MINUTE * 2, 0)] {
        assert_eq!(left_after(wait).await, left);
    }
    world.bucket.put(&key, Bytes::new()).await.unwrap();
    assert_eq!(left_after(HOUR * (4 * 24 + 2)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn the_cache_that_an_engines_write_rests_on_stays_for_its_grace() {
    let (world, day) = (World::new(1), HOUR * 24);
    let process = world.process();
    let table = process.create("t", day * 30, day * 7).await;
    let key = layout::cache(table, layout::cache_day(process.logs.objects().now())) + "list.avro";
    world.bucket.put(&key, Bytes::new()).await.unwrap();
    for (days, left) in [(6, 1), (2, 0)] {
        sleep(day * days).await;
        process.vacuum(table).await;
        assert_eq!(world.keys(table, layout::CACHE).await.len(), left);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_the_files_that_it_brings_back() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, MINUTE).await;
    let first = process.append(table).await.unwrap();
    process.compact(table).await.unwrap();
    sleep(HOUR - MINUTE).await;
    process.restore(table, first).await.unwrap();
    sleep(MINUTE * 2).await;
    for (data_files, wait) in [(0, HOUR), (1, Duration::ZERO)] {
        assert_eq!(
            vacuum_table(&process.writer, table, FULL).await.unwrap().data_files,
            data_files
        );
        process.verify(table).await.unwrap();
        sleep(wait).await;
    }
    world.assert_no_garbage(table).await;
}

#[tokio::test(start_paused = true)]
async fn a_routine_run_costs_the_same_on_a_table_a_hundred_times_as_large() {
    let mut requests = Vec::new();
    for files in [300, 30_000] {
        let world = World::new(1);
        let process = world.process();
        let table = process.create("t", MINUTE, MINUTE).await;
        let mut change = Change::default();
        for _ in 0..files {
            change.add.push(process.upload(table).await.unwrap());
        }
        let saw = process.commit(table, change, None).await.unwrap();
        sleep(HOUR).await;
        process.vacuum(table).await;

        let remove = ids(&process.files(table, Target::Latest).await.unwrap()[100..103]);
        let change = Change { operation: Operation::Delete, remove, ..Change::default() };
        process.commit(table, change, Some(saw)).await.unwrap();
        sleep(HOUR).await;
        let cleaner = world.process();
        assert_eq!(cleaner.vacuum(table).await.data_files, 3);
        requests.push(cleaner.faulty.take_counts());
    }
    let [small, large] = requests[..] else { unreachable!() };
    assert!(large.gets <= small.gets + 8, "{requests:?}");
    // A folder of more than a page costs a listing for each shard, however large it is.
    assert!(large.lists <= small.lists + 32, "{requests:?}");
}

#[tokio::test(start_paused = true)]
async fn a_read_error_stops_the_run_before_it_deletes() {
    let world = World::new(1);
    let (process, cleaner) = (world.process(), world.process());
    let table = process.create("t", MINUTE, MINUTE).await;
    let version = process.append(table).await.unwrap();
    process.pin("held", table, version, HOUR * 9).await.unwrap();
    process.compact(table).await.unwrap();
    sleep(HOUR).await;
    let pin = process.logs.log(table).refresh().await.unwrap().state.table.pin_on(version).cloned();
    let snapshot = pin.unwrap().snapshot.to_string();
    cleaner.faulty.script(move |_, key| key.ends_with(&snapshot).then_some(Fault::Rejected));
    assert!(vacuum_table(&cleaner.writer, table, FULL).await.is_err());
    assert_eq!(cleaner.faulty.take_counts().deletes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_table_goes_when_its_retention_and_its_pins_are_over() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, MINUTE).await;
    let version = process.append(table).await.unwrap();
    process.pin("held", table, version, HOUR * 3).await.unwrap();
    process.writer.drop_table("t").await.unwrap();
    let vacuum =
        async || vacuum_lake(&process.writer, Options::default(), |_, _| {}).await.unwrap();
    for _ in 0..2 {
        assert_eq!(vacuum().await.tables_purged, 0);
        assert_eq!(world.process().files(table, Target::Version(version)).await.unwrap().len(), 1);
        sleep(HOUR * 2).await;
    }
    assert_eq!(vacuum().await.tables_purged, 1);
    assert_eq!(
        world.keys(table, "").await,
        ["0", "1", "kept", "samples-gone"].map(|name| format!("tables/{table}/floor/{name}"))
    );
    let catalog = &process.logs.lake().refresh().await.unwrap().state.catalog;
    assert!(catalog.dropped.is_empty() && catalog.pins.is_empty());

    // A writer that slept through it all is refused, and a full sweep finds what it left.
    assert!(matches!(process.append(table).await, Err(Error::NotFound(_))));
    vacuum_lake_log(&process.writer, FULL).await.unwrap();
    assert_eq!(world.keys(table, "").await.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_table_whose_creation_failed_leaves_only_a_floor() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, HOUR).await;
    assert!(process.writer.create_table("t", definition(HOUR, HOUR)).await.is_err());
    let strays = async || {
        vacuum_lake_log(&process.writer, FULL).await.unwrap();
        let mut keys = world.keys_under("tables/").await;
        keys.retain(|key| !key.contains(&table.to_string()));
        keys
    };
    assert!(strays().await[2].contains("/log/"));
    sleep(HOUR * 2).await;
    assert!(matches!(&strays().await[..], [floor, _] if floor.ends_with("/floor/0")));
    process.append(table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_table_has_a_day_to_write_its_first_rows() {
    for (hours, is_in_time) in [(23, true), (25, false)] {
        let world = World::new(1);
        let (process, cleaner) = (world.process(), world.process());
        process.create("other", HOUR, HOUR).await;
        let table = process.writer.reserve_table(HOUR).await.unwrap();
        let files = vec![process.upload(table).await.unwrap()];
        sleep(HOUR * hours).await;
        vacuum_lake_log(&cleaner.writer, FULL).await.unwrap();

        let created =
            process.writer.create_table_at(table, "t", definition(HOUR, HOUR), files).await;
        assert_eq!(created.is_ok(), is_in_time, "{created:?}");
        assert_eq!(cleaner.writer.table_id("t").await.is_ok(), is_in_time);
        let data = world.keys_under(&format!("tables/{table}/data/")).await;
        assert_eq!(data.len(), usize::from(is_in_time));
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_never_got_its_name_is_cleaned_away_and_one_that_did_is_not() {
    let world = World::new(1);
    let process = world.process();
    let writer = &process.writer;
    let (named, unnamed) =
        (writer.reserve_table(HOUR).await.unwrap(), writer.reserve_table(HOUR).await.unwrap());
    let files = vec![process.upload(named).await.unwrap()];
    writer.create_table_at(named, "t", definition(HOUR, HOUR), files).await.unwrap();

    process.upload(unnamed).await.unwrap();
    for _ in 0..2 {
        sleep(HOUR * 25).await;
        vacuum_lake_log(writer, FULL).await.unwrap();
    }
    for (table, files) in [(named, 1), (unnamed, 0)] {
        assert_eq!(world.keys_under(&format!("tables/{table}/data/")).await.len(), files);
    }
}

#[tokio::test(start_paused = true)]
async fn first_rows_that_lose_their_name_are_cleaned_away() {
    let world = World::new(1);
    let process = world.process();
    let table = process.writer.reserve_table(HOUR).await.unwrap();
    let files = vec![process.upload(table).await.unwrap()];
    let winner = process.create("t", HOUR, HOUR).await;
    let lost = process.writer.create_table_at(table, "t", definition(HOUR, HOUR), files).await;
    assert!(matches!(lost, Err(Error::AlreadyExists(_))), "{lost:?}");
    sleep(HOUR * 3).await;
    vacuum_lake_log(&process.writer, FULL).await.unwrap();
    assert_eq!(world.keys_under(&format!("tables/{table}/data/")).await, [""; 0]);
    assert_eq!(process.writer.table_id("t").await, Ok(winner));
}

#[tokio::test(start_paused = true)]
async fn trimming_the_lake_log_does_not_lose_a_verdict_that_a_table_never_noted() {
    let world = World::new(1);
    let (process, coordinator) = (world.process(), world.process());
    let tables =
        [process.create("a", HOUR * 9, HOUR).await, process.create("b", HOUR * 9, HOUR).await];
    let mut edits = Vec::new();
    for table in tables {
        edits.push(edit(table, adding(coordinator.upload(table).await.unwrap()), None));
    }
    let mut is_decided = false;
    coordinator.faulty.script(move |verb, key| {
        is_decided |= verb == Verb::Create && key.starts_with("lake/log/");
        (is_decided && verb == Verb::Create && key.starts_with("tables/"))
            .then_some(Fault::Stall(HOUR * 20))
    });
    tokio::spawn(async move { coordinator.writer.commit(edits).await });
    for name in 0..20 {
        sleep(MINUTE).await;
        process.create(&format!("t{name}"), HOUR, HOUR).await;
    }
    sleep(HOUR).await;
    assert_eq!(process.logs.log(tables[0]).refresh().await.unwrap().state.undecided().count(), 1);

    vacuum_lake_log(&world.process().writer, Options::default()).await.unwrap();
    assert!(world.keys_under("lake/log/").await.len() < 12);
    let reader = world.process();
    for table in tables {
        assert_eq!(reader.files(table, Target::Latest).await.unwrap().len(), 1);
    }
    ledgerline_cleanup::verify(&reader.logs, LogId::Lake, &|_| unreachable!()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_position_that_a_paused_committer_holds_stays_occupied() {
    let world = World::new(1);
    let (holder, other) = (world.process(), world.process());
    holder.faulty.set(|faults| faults.profile = Profile::S3);
    let table = holder.create("t", MINUTE, HOUR * 9).await;
    for _ in 0..40 {
        holder.append(table).await.unwrap();
    }
    sleep(MINUTE / 6).await;
    other.append(table).await.unwrap();
    let head = other.logs.log(table).refresh().await.unwrap();
    let held = layout::segment(table.into(), *head.state.kept.values().next().unwrap());
    sleep(HOUR).await;
    other.vacuum(table).await;
    assert!(world.keys(table, "log/").await.contains(&held));

    other.writer.drop_table("t").await.unwrap();
    sleep(HOUR).await;
    for _ in 0..2 {
        vacuum_lake_log(&other.writer, FULL).await.unwrap();
        assert_eq!(world.keys(table, "log/").await, [held.as_str()]);
    }
}

#[tokio::test(start_paused = true)]
async fn inbox_slots_go_with_the_segments_that_took_them() {
    let world = World::new(1);
    let table = world.process().create("t", MINUTE, MINUTE).await;
    let writers = (0..24).map(async |_| {
        let writer = world.process_via(Via::Inbox);
        writer.faulty.set(|faults| faults.profile = Profile::S3);
        for _ in 0..4 {
            writer.append(table).await.unwrap();
        }
    });
    futures::future::join_all(writers).await;
    // Cleanup stops at the last commit, and a segment may have taken a repeated post after that.
    sleep(MINUTE).await;
    world.process().append(table).await.unwrap();
    sleep(HOUR).await;
    let state = world.process().logs.log(table).refresh().await.unwrap().state.clone();
    let (before, taken) = (world.keys(table, "inbox/").await, state.cursors.values().sum::<u64>());
    world.process().vacuum(table).await;
    assert!(taken > 10);
    assert_eq!(world.keys(table, "inbox/").await.len(), before.len() - taken as usize);
}

#[tokio::test(start_paused = true)]
async fn a_day_s_iceberg_metadata_stays_until_the_next_day_is_over() {
    let world = World::new(1);
    let process = world.process();
    let (table, objects) = (process.create("t", MINUTE, MINUTE).await, process.logs.objects());
    let mut written = Vec::new();
    for _ in 0..4 {
        sleep(HOUR * 24).await;
        let key = layout::cache(table, layout::cache_day(objects.now())) + "latest";
        objects.put(&key, Bytes::from("x"), ledgerline_bucket::Hedging::Normal).await.unwrap();
        written.push(key);
        process.vacuum(table).await;
        let recent = &written[written.len().saturating_sub(2)..];
        assert_eq!(world.keys(table, layout::CACHE).await, recent);
    }
}

#[tokio::test(start_paused = true)]
async fn files_among_the_lakes_own_objects_stay_as_they_are() {
    let world = World::new(1);
    let (process, rows) = (world.process(), Bytes::from(vec![7; 500]));
    let keys = ["late/00000-0.parquet", "inbox/2027/01/02", "inbox/01/02", "log/0/0.parquet"];
    let keys = keys.map(|key| format!("lake/{key}"));
    for key in &keys {
        world.bucket.put(key, rows.clone()).await.unwrap();
    }
    for name in 0..20 {
        process.create(&format!("t{name}"), HOUR, HOUR).await;
    }
    for _ in 0..2 {
        sleep(HOUR).await;
        vacuum_lake_log(&world.process().writer, FULL).await.unwrap();
    }
    for key in &keys {
        let found = world.bucket.get(key, None).await.unwrap();
        assert_eq!(found.map(|it| it.bytes).as_ref(), Some(&rows), "{key}");
    }
}

/// S3 counts each deleted key against the writes that commits need.
#[tokio::test(start_paused = true)]
async fn a_backlog_goes_at_a_thousand_keys_a_second() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", MINUTE, MINUTE).await;
    for _ in 0..9000 {
        process.upload(table).await.unwrap();
    }
    sleep(HOUR).await;
    process.faulty.set(|faults| faults.profile = Profile::S3);
    let (batches, sent) = std::sync::mpsc::channel();
    process.faulty.script(move |verb, key| {
        if verb == Verb::Delete && key.contains("/data/") {
            batches.send(tokio::time::Instant::now()).unwrap();
        }
        None
    });
    assert_eq!(process.vacuum(table).await.orphan_files, 9000);
    let sent = Vec::from_iter(sent.try_iter());
    let took = sent[sent.len() - 1] - sent[0];
    assert!((7_990..10_000).contains(&took.as_millis()), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_full_sweep_takes_a_late_copy_of_a_file_with_a_recent_name() {
    let (world, second) = (World::new(0), MINUTE / 60);
    let me = world.process();
    let table = me.create("t", second, second).await;
    me.append(table).await.unwrap();
    let key = world.keys(table, "data/").await.remove(0);
    for _ in 0..8 {
        me.compact(table).await.unwrap();
        sleep(second * 15).await;
        me.vacuum(table).await;
    }
    ledgerline_bucket::Bucket::put(&*world.bucket, &key, "rows".into()).await.unwrap();
    vacuum_table(&me.writer, table, FULL).await.unwrap();
    world.assert_no_garbage(table).await;
}
