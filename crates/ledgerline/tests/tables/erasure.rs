//! The promise of `SECURITY.md`: a value that has left the table leaves the bucket in time.

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use ledgerline::arrow::array::{ArrayRef, AsArray, StringArray, StructArray};
use ledgerline::{
    CompactOptions, Effort, Error, Isolation, Reason, Target, Token, VacuumOptions, Via,
};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{
    Action, ClientId, Features, LogId, Post, Request, RequestId, Run, Write, codec, layout,
};
use ledgerline_log::Base;
use ledgerline_maintain::Maintainer;
use tokio::time::sleep;

use super::*;

/// It sorts after every other key, so it is the upper bound of whatever covers it.
const SECRET: &str = "zz.forget.me";
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_hours(1);
const DAY: Duration = Duration::from_hours(24);
const RETENTION_DAYS: u32 = 3;
const ERASURE_DAYS: u32 = 4;

fn emails(emails: &[&str]) -> RecordBatch {
    RecordBatch::try_from_iter([("email", Arc::new(StringArray::from(emails.to_vec())) as _)])
        .unwrap()
}

/// Looks in the bytes, and in every Zstandard frame among them, at any depth.
fn holds_secret(bytes: &[u8]) -> bool {
    let unpacks_to_it = |from: usize| {
        let mut unpacked = Vec::new();
        let frame = zstd::Decoder::with_buffer(&bytes[from..]).unwrap();
        frame.single_frame().read_to_end(&mut unpacked).is_ok() && holds_secret(&unpacked)
    };
    let mut frames = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"\x28\xb5\x2f\xfd"));
    bytes.windows(SECRET.len()).any(|part| part == SECRET.as_bytes()) || frames.any(unpacks_to_it)
}

/// Each folder of the bucket that holds the secret, with the kind of frame that it is in.
async fn places(world: &World) -> BTreeSet<String> {
    let (mut places, mut after) = (BTreeSet::new(), None);
    loop {
        let page = world.bucket.list("", after.as_deref()).await.unwrap();
        let Some(last) = page.last() else { return places };
        after = Some(last.key.clone());
        for key in page.iter().map(|listed| &listed.key) {
            let bytes = world.bucket.get(key, None).await.unwrap().unwrap().bytes;
            if holds_secret(&bytes) {
                let folder = key.split('/').nth(if key.starts_with("lake") { 1 } else { 2 });
                let kind = if bytes.starts_with(b"LDGL") { bytes[9] as char } else { '-' };
                places.insert(format!("{} {kind}", folder.unwrap()));
            }
        }
    }
}

fn process(world: &World) -> Lake {
    let options = Options { via: Via::Direct, hedge: false, ..Options::default() };
    Lake::new(world.bucket.clone(), world.env.clone(), options)
}

async fn people(world: &World) -> Table {
    let options = TableOptions {
        key: vec!["email".to_owned()],
        retention: RETENTION_DAYS * DAY,
        properties: [("compression", "none"), ("auto-compact", "false")]
            .map(|(name, value)| (name.to_owned(), value.to_owned()))
            .into(),
        ..TableOptions::default()
    };
    process(world).create_table("people", &emails(&[]).schema(), &options).await.unwrap()
}

async fn append_quickly(table: &Table, commits: usize) {
    for number in 0..commits {
        table.append(emails(&[&format!("a{number}")])).await.unwrap();
        sleep(Duration::from_millis(30)).await;
    }
}

/// Gets the secret into every kind of object, and then out of the table.
async fn erased(world: &World) -> Table {
    world.bucket.set(|faults| faults.profile = Profile::S3);
    append_quickly(&people(world).await, 40).await;
    // This takes the position that the first process held.
    let table = process(world).table("people").await.unwrap();
    table.append(emails(&[SECRET])).await.unwrap();
    let secret = ScanOptions::matching(sql(format!("email = '{SECRET}'")));
    table.scan(secret).await.unwrap().paths().await.unwrap();
    append_quickly(&table, 120).await;
    let is_secret = only(&format!("email = '{SECRET}'"));
    table.overwrite(emails(&[]), is_secret).await.unwrap();
    append_quickly(&table, 40).await;
    world.bucket.set(|faults| faults.profile = Profile::default());

    let log = table.lake().logs().log(table.id()).refresh().await.unwrap();
    assert!(!log.state.kept.is_empty());
    let everywhere =
        ["checkpoints B", "checkpoints G", "checkpoints R", "data -", "hint H", "log C", "log S"];
    assert_eq!(Vec::from_iter(places(world).await), everywhere);
    table
}

/// Vacuums once a day, and commits after every so many hours.
async fn wait_out(table: &Table, days: u32, hours_between_commits: u32) {
    for hour in 1..=24 * days {
        sleep(HOUR).await;
        if hour % hours_between_commits == 0 {
            table.append(emails(&["b"])).await.unwrap();
        }
        if hour % 24 == 0 {
            table.lake().vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_erased_value_leaves_the_bucket_however_often_its_table_is_written() {
    for hours_between_commits in [u32::MAX, 50, 13, 5, 1] {
        let world = World::new(1);
        let table = erased(&world).await;
        wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, hours_between_commits).await;
        assert_eq!(places(&world).await, [].into(), "a commit in {hours_between_commits} hours");
        table.verify().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_too_busy_for_cleanup_to_checkpoint_scrubs_itself() {
    let world = World::new(2);
    let id = erased(&world).await.id();
    let table = world.lake().table_by_id(id, "people");
    wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, 2).await;
    assert_eq!(places(&world).await, [].into());
}

/// A table with a run that lists one removed file, and a write set of the removal.
async fn with_a_removal(world: &World) -> Table {
    let id = people(world).await.id();
    let options = Options { checkpoint_every: u64::MAX, via: Via::Direct, ..Options::default() };
    let options = Options { manifest_shape: ledgerline_manifest::Shape::TINY, ..options };
    let lake = Lake::new(world.bucket.clone(), world.env.clone(), options);
    let table = lake.table_by_id(id, "people");
    table.append(emails(&[SECRET])).await.unwrap();
    append_quickly(&table, 12).await;
    checkpoint_after(&table, Duration::ZERO).await;
    table.overwrite(emails(&[]), only(&format!("email = '{SECRET}'"))).await.unwrap();
    table
}

/// Commits nothing after a pause, and then makes a checkpoint.
async fn checkpoint_after(table: &Table, pause: Duration) -> Arc<Base> {
    sleep(pause).await;
    table.append(emails(&[])).await.unwrap();
    let log = table.lake().logs().log(table.id());
    let checkpoint = table.lake().writer().checkpoint(&log, &log.refresh().await.unwrap()).await;
    log.base(Some(checkpoint.unwrap().unwrap())).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_busy_table_lists_a_removed_file_for_twelve_hours() {
    let table = with_a_removal(&World::new(8)).await;
    for hours in [1, 3, 5, 7, 9, 11, 13] {
        let base = checkpoint_after(&table, HOUR * hours.min(2)).await;
        assert_eq!(base.manifest.runs.iter().any(Run::has_removals), hours < 12, "{hours} hours");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_table_hands_on_a_stretch_for_twelve_hours() {
    let table = with_a_removal(&World::new(9)).await;
    for hours in [1, 3, 5, 7, 9, 11, 13] {
        let base = checkpoint_after(&table, HOUR * hours.min(2)).await;
        let has_write_sets =
            base.stretch.as_ref().is_some_and(|stretch| !stretch.write_sets.is_empty());
        assert_eq!(has_write_sets, hours < 12, "{hours} hours");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_deleted_by_key_leaves_the_lists_of_unresolved_changes() {
    let world = World::new(3);
    let table = world.lake().table_by_id(people(&world).await.id(), "people");
    table.upsert(emails(&["a", SECRET])).await.unwrap();
    table.delete_keys(emails(&[SECRET])).await.unwrap();
    append_quickly(&table, 12).await;
    assert!(places(&world).await.contains("checkpoints Z"));
    table.compact(CompactOptions { effort: Effort::Full, ..Default::default() }).await.unwrap();
    table.upsert(emails(&["a"])).await.unwrap();
    wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, u32::MAX).await;
    assert_eq!(places(&world).await, [].into());
    table.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_vacuums_an_idle_table_often_enough() {
    let world = World::new(3);
    let table = people(&world).await;
    table.append(emails(&["a", SECRET])).await.unwrap();
    table.delete(sql(format!("email = '{SECRET}'"))).await.unwrap();
    table.compact(CompactOptions { effort: Effort::Full, ..Default::default() }).await.unwrap();
    let maintainer = Maintainer::new(&process(&world));
    // An engine reads the old version on its last day, and the catalog caches its bounds.
    let engine = async {
        sleep(RETENTION_DAYS * DAY - HOUR).await;
        let today = layout::cache(table.id(), layout::cache_day(world.env.now()));
        world.bucket.put(&(today + "manifest.avro"), SECRET.into()).await.unwrap();
        sleep(ERASURE_DAYS * DAY).await;
    };
    maintainer.run(engine).await.unwrap();
    assert_eq!(places(&world).await, [].into());
}

/// One file of 100 rows that is too long to merge, with the secret in one column of its last row.
async fn one_file(world: &World, holder: &str, options: TableOptions) -> Table {
    let column = |name| {
        let last = if name == holder { SECRET } else { "b" };
        let values = (1..100).map(|row| format!("a{row}")).chain([last.to_owned()]);
        (name, Arc::new(StringArray::from_iter_values(values)) as ArrayRef)
    };
    let home = StructArray::try_from(vec![column("city"), column("street")]).unwrap();
    let columns = [column("email"), column("note"), ("home", Arc::new(home))];
    let rows = RecordBatch::try_from_iter(columns).unwrap();
    let properties = [("compression", "none"), ("target-bytes", "4000")];
    let properties = properties.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
    let options = TableOptions { key: vec!["email".to_owned()], properties, ..options };
    let table = process(world).create_table("people", &rows.schema(), &options).await.unwrap();
    table.append(rows).await.unwrap();
    table
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_erases_deleted_values_by_itself() {
    let options = TableOptions { retention: HOUR, grace: HOUR, ..TableOptions::default() };
    for (holder, how) in
        [("email", "where"), ("email", "key"), ("note", "note"), ("street", "home.street")]
    {
        let world = World::new(21);
        let table = one_file(&world, holder, options.clone()).await;
        match how {
            "where" => table.delete(sql("email > 'z'")).await,
            "key" => table.delete_keys(emails(&[SECRET])).await,
            path => table.drop_column(path).await,
        }
        .unwrap();
        assert!(places(&world).await.contains("log C"));
        Maintainer::new(&process(&world)).run(sleep(2 * HOUR)).await.unwrap();
        wait_out(&table, ERASURE_DAYS, u32::MAX).await;
        assert_eq!(places(&world).await, [].into(), "{how}");
        // One compaction, after a resolve if one was needed.
        assert_eq!(table.version().await, Ok(3 + u64::from(how == "key")));
        assert_eq!(count(&table).await, 100 - u64::from(holder == "email"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_default_compaction_rewrites_a_file_for_one_deleted_row_once_it_is_old() {
    let table = one_file(&World::new(22), "email", TableOptions::default()).await;
    for email in ["a1", "a2"] {
        table.delete_keys(emails(&[email])).await.unwrap();
        for (days, dropped) in [(27, 0), (2, 1)] {
            sleep(days * DAY).await;
            assert_eq!(
                table.compact(CompactOptions::default()).await.unwrap().rows_dropped,
                dropped
            );
        }
    }
}

async fn with_erasure_age(world: &World, age: &str) -> Table {
    let table = one_file(world, "email", TableOptions::default()).await;
    let properties = [("erasure-age".to_owned(), Some(age.to_owned()))].into();
    table.configure(None, None, None, properties).await.unwrap();
    table
}

#[tokio::test(start_paused = true)]
async fn a_table_chooses_how_old_a_file_with_a_deleted_row_may_get() {
    for (age, days) in [("3d", 3), ("365d", 365)] {
        let table = with_erasure_age(&World::new(24), age).await;
        table.delete_keys(emails(&[SECRET])).await.unwrap();
        for (days, dropped) in [(days - 1, 0), (2, 1)] {
            sleep(days * DAY).await;
            let report = table.compact(CompactOptions::default()).await.unwrap();
            assert_eq!(report.rows_dropped, dropped, "{age}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_asks_for_no_erasure_is_rewritten_only_when_it_is_worn_or_told_to() {
    let world = World::new(25);
    let table = with_erasure_age(&world, "never").await;
    let maintainer = Maintainer::new(&process(&world));
    for month in 1..=20 {
        assert_eq!(maintainer.report().compaction.bytes_written, 0, "month {month}");
        table.delete_keys(emails(&[&format!("a{month}")])).await.unwrap();
        sleep(30 * DAY).await;
        maintainer.run(sleep(HOUR)).await.unwrap();
    }
    assert_eq!(maintainer.report().compaction.rows_dropped, 20, "a fifth is dead");

    table.delete_keys(emails(&[SECRET])).await.unwrap();
    table.compact(CompactOptions { effort: Effort::Full, ..Default::default() }).await.unwrap();
    wait_out(&table, 62 + ERASURE_DAYS, u32::MAX).await;
    assert_eq!(places(&world).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_full_compaction_rewrites_just_the_files_that_hold_a_dropped_field() {
    let table = one_file(&World::new(23), "street", TableOptions::default()).await;
    table.add_column(&Field::new("age", DataType::Int64, true)).await.unwrap();
    table.rename_column("home.street", "road").await.unwrap();
    for (path, files) in [("age", 0), ("home.road", 1)] {
        table.drop_column(path).await.unwrap();
        for files in [files, 0] {
            let full = CompactOptions { effort: Effort::Full, ..Default::default() };
            assert_eq!(table.compact(full).await.unwrap().files_removed, files, "{path}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_pin_does_not_hold_it() {
    let world = World::new(4);
    let table = erased(&world).await;
    table.lake().snapshot(None, None).await.unwrap().pin("audit", 100 * DAY).await.unwrap();
    wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, 5).await;
    assert_eq!(places(&world).await, [].into());
    assert_eq!(table.verify().await.unwrap().pins, 1);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_dropped_table() {
    let world = World::new(5);
    let table = erased(&world).await;
    table.lake().drop_table("people").await.unwrap();
    wait_out(&table, RETENTION_DAYS + 1, u32::MAX).await;
    assert_eq!(places(&world).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_post_that_nobody_took_is_emptied_by_the_weekly_sweep() {
    leave_posts(World::new(6), &AtomicU32::new(0), 0).await;
}

#[tokio::test(start_paused = true)]
async fn so_is_a_post_that_a_wrong_node_dated_in_the_future() {
    let (mut world, days_ahead) = (World::new(7), Arc::new(AtomicU32::new(0)));
    let (env, lead) = (world.env.clone(), days_ahead.clone());
    let store = Memory::new(Env::seeded(0, move || env.now() + DAY * lead.load(Relaxed)));
    world.bucket = Faulty::new(Arc::new(store), world.env.clone(), Faults::default());
    leave_posts(world, &days_ahead, 365).await;
}

/// Posts the secret while the store's clock is `by` days ahead, and waits for it to go.
async fn leave_posts(world: World, days_ahead: &AtomicU32, by: u32) {
    let table = people(&world).await;
    let add = table.stage(emails(&[SECRET])).await.unwrap().files.into();
    let action = Action::Change(Arc::new(Change { add, ..Change::default() }));
    let id = RequestId { stamp: world.env.now(), client: ClientId(1), sequence: 1 };
    let requests = vec![Request::Write(Write {
        id,
        action,
        basis: None,
        part: None,
        after: id.stamp,
        features: Features::ALL,
        follows: None,
        is_brief: false,
    })];
    let post = codec::encode(&Post { requests, ..Post::default() });
    let slots = [LogId::Lake, table.id().into()].map(|log| layout::inbox_slot(log, 3, 0));
    days_ahead.store(by, Relaxed);
    for slot in &slots {
        world.bucket.put(slot, post.clone()).await.unwrap();
    }
    days_ahead.store(0, Relaxed);
    wait_out(&table, 9, u32::MAX).await;
    assert_eq!(places(&world).await, [].into());
    for slot in &slots {
        assert!(world.bucket.get(slot, None).await.unwrap().is_some(), "{slot} is now a gap");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_compaction_outlasts_a_rival_that_is_copying_the_row_or_says_that_it_did_not() {
    for (stall, sort_by) in [(25, None), (25, Some("email")), (3600, None)] {
        let (world, stall) = (World::new(10), Duration::from_secs(stall));
        let table = people(&world).await;
        table.append(emails(&["a", SECRET])).await.unwrap();
        append_quickly(&table, 5).await;
        let slow = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
        slow.script(move |verb, key| {
            (verb == Verb::Put && key.contains("/data/")).then_some(Fault::Stall(stall))
        });
        let rival = Lake::new(slow, world.env.clone(), Options::default());
        let rival = rival.table_by_id(table.id(), "people");
        // Whatever befalls an upload, it tries again, and so keeps its files reserved.
        let rival = tokio::spawn(async move {
            while rival.compact(CompactOptions::default()).await.is_err() {}
        });
        sleep(Duration::from_secs(1)).await;

        table.delete(sql(format!("email = '{SECRET}'"))).await.unwrap();
        let sort_by = Vec::from_iter(sort_by.map(str::to_owned));
        let full = CompactOptions { effort: Effort::Full, sort_by, ..Default::default() };
        let outcome = table.compact(full).await;
        if stall == HOUR && matches!(outcome, Err(Error::Unavailable(_))) {
            continue;
        }
        outcome.unwrap();
        let _ = tokio::time::timeout(HOUR, rival).await;
        let view = table.view(Target::Latest).await.unwrap();
        let files = view.files(&Filter::ALL).await.unwrap();
        assert_eq!(files.iter().map(|live| live.file.rows).sum::<u64>(), 6);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_compaction_fails_if_it_could_not_find_the_rows_that_were_deleted_by_key() {
    let (world, second) = (World::new(10), Duration::from_secs(1));
    let table = people(&world).await;
    let uploads = [("carry-files".to_owned(), Some("false".to_owned()))];
    table.configure(None, None, None, uploads.into()).await.unwrap();
    table.append(emails(&["a", SECRET])).await.unwrap();
    table.configure(Some(second), None, None, [].into()).await.unwrap();
    table.delete_keys(emails(&[SECRET])).await.unwrap();
    let slow = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    slow.script(move |verb, key| {
        (verb == Verb::Get && key.contains("/data/")).then_some(Fault::Stall(20 * second))
    });
    let slow = Lake::new(slow, world.env.clone(), Options { hedge: false, ..Options::default() });
    let slow = slow.table_by_id(table.id(), "people");
    // The row's file is merged and deleted before each search of it is over.
    let merge = CompactOptions { target_bytes: Some(1 << 20), ..CompactOptions::background() };
    let expire = async {
        for _ in 0..100 {
            append_quickly(&table, 5).await;
            assert_eq!(table.compact(merge.clone()).await.unwrap().commits, 1);
            table.vacuum(VacuumOptions::default()).await.unwrap();
            sleep(second).await;
        }
    };
    let full = CompactOptions { effort: Effort::Full, ..Default::default() };
    let (outcome, ()) = futures::join!(slow.compact(full.clone()), expire);
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    assert_eq!(slow.compact(full).await.unwrap().rows_dropped, 1);
}

async fn erase(table: &Table) {
    table.delete(sql(format!("email = '{SECRET}'"))).await.unwrap();
    compact_fully(table).await;
}

/// Gives a version at which the secret is deleted, and a row that is deleted later is not.
async fn delete_secret_and_then_another(table: &Table, is_by_key: bool) -> u64 {
    table.append(emails(&["a", "b", "c", "d", "e", "f", "g", SECRET])).await.unwrap();
    let deleted = match is_by_key {
        true => table.delete_keys(emails(&[SECRET])).await,
        false => table.delete(sql(format!("email = '{SECRET}'"))).await,
    };
    table.delete(sql("email = 'a'")).await.unwrap();
    deleted.unwrap().version
}

async fn compact_fully(table: &Table) {
    table.compact(CompactOptions { effort: Effort::Full, ..Default::default() }).await.unwrap();
}

async fn count(table: &Table) -> u64 {
    table.scan(ScanOptions::default()).await.unwrap().count().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_restore_neither_undoes_nor_delays_the_erasure_of_a_row_that_stays_deleted() {
    for (is_by_key, is_overwritten) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let world = World::new(14);
        let table = people(&world).await;
        let deleted = delete_secret_and_then_another(&table, is_by_key).await;
        if is_overwritten {
            table.overwrite(emails(&["h"]), None).await.unwrap();
        }
        compact_fully(&table).await;
        wait_out(&table, RETENTION_DAYS - 1, u32::MAX).await;
        table.restore(deleted).await.unwrap();
        let again = table.restore(deleted).await.unwrap().version;
        table.lake().snapshot(None, None).await.unwrap().pin("audit", 100 * DAY).await.unwrap();
        wait_out(&table, 1 + ERASURE_DAYS, u32::MAX).await;
        assert_eq!(places(&world).await, [].into());
        assert_eq!((table.version().await, count(&table).await), (Ok(again), 7));
        table.verify().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_copies_no_file_whose_deleted_rows_the_table_still_holds() {
    for is_by_key in [false, true] {
        let world = World::new(15);
        let table = people(&world).await;
        table.append(emails(&["x", "y"])).await.unwrap();
        let deleted = delete_secret_and_then_another(&table, is_by_key).await;
        table.overwrite(emails(&[]), only("email >= 'x' and email <= 'y'")).await.unwrap();
        table.restore(deleted).await.unwrap();
        assert_eq!((table.history(1).await.unwrap()[0].bytes_added, count(&table).await), (0, 9));
    }
}

/// Another process's handle, whose data files take three seconds to store.
fn slow_to_copy(world: &World, table: &Table) -> Table {
    let slow = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    slow.script(|verb, key| {
        (verb == Verb::Put && key.contains("/data/")).then_some(Fault::Stall(3 * SECOND))
    });
    let slow = Lake::new(slow, world.env.clone(), Options { hedge: false, ..Options::default() });
    slow.table_by_id(table.id(), "people")
}

/// A table of six rows, and a version of seven to which a restore must copy.
async fn to_copy(world: &World) -> (Table, u64) {
    let table = people(world).await;
    let deleted = delete_secret_and_then_another(&table, false).await;
    compact_fully(&table).await;
    (table, deleted)
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_refused_by_the_writes_that_come_while_it_copies() {
    let cases = ["upsert", "delete", "overwrite", "restore", "serializable", "columns", "alter"];
    for case in cases {
        let world = World::new(17);
        let (table, deleted) = to_copy(&world).await;
        match case {
            "serializable" => {
                let strict = Some(Isolation::Serializable);
                table.configure(None, None, strict, [].into()).await.unwrap();
            }
            "columns" | "alter" => {
                table.add_column(&Field::new("age", DataType::Int64, true)).await.unwrap();
            }
            _ => {}
        }
        let meanwhile = async {
            sleep(SECOND).await;
            let (saved, reason) = match case {
                "upsert" => (table.upsert(emails(&["x"])).await, Reason::Replaced),
                "delete" => (table.delete(sql("email = 'b'")).await, Reason::Replaced),
                "overwrite" => (table.overwrite(emails(&["x"]), None).await, Reason::Replaced),
                "restore" => (table.restore(deleted - 1).await, Reason::Replaced),
                "alter" => (table.rename_column("age", "years").await, Reason::Definition),
                _ => (table.append(emails(&["x"])).await, Reason::ReadChanged),
            };
            Error::conflict("people", saved.unwrap().version, reason)
        };
        let slow = slow_to_copy(&world, &table);
        let (restored, conflict) = futures::join!(slow.restore(deleted), meanwhile);
        assert_eq!(restored.map(|it| it.version), Err(conflict), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_was_saved_is_not_refused_when_it_is_repeated() {
    let world = World::new(19);
    let (table, deleted) = to_copy(&world).await;
    let token = Token { name: "repair".to_owned(), epoch: 0, sequence: 1 };
    let first = table.once(token.clone()).restore(deleted).await.unwrap();
    let meanwhile = async {
        sleep(SECOND).await;
        table.delete(sql("email = 'b'")).await.unwrap();
    };
    let slow = slow_to_copy(&world, &table).once(token);
    let again = futures::join!(slow.restore(deleted), meanwhile).0.unwrap();
    assert_eq!((again.version, again.replayed, count(&table).await), (first.version, true, 6));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_restore_gets_its_first_answer_though_its_target_has_expired() {
    let world = World::new(20);
    let (table, deleted) = to_copy(&world).await;
    let then = table.view(Target::Version(deleted)).await.unwrap();
    let named = |sequence| table.once(Token { name: "repair".to_owned(), epoch: 0, sequence });
    let first = named(1).restore(deleted).await.unwrap().version;
    wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, u32::MAX).await;
    let latest = table.version().await.unwrap();
    for again in [named(1).restore(deleted).await, named(1).restore_to(&then).await] {
        assert_eq!(again.map(|it| (it.version, it.replayed)), Ok((first, true)));
    }
    assert!(matches!(named(2).restore(deleted).await, Err(Error::Expired(_))));
    assert_eq!(table.version().await.unwrap(), latest);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_is_shut_out_is_told_whose_the_last_batch_was_though_it_has_expired() {
    let world = World::new(20);
    let (table, deleted) = to_copy(&world).await;
    let named = |epoch| table.once(Token { name: "repair".to_owned(), epoch, sequence: 1 });
    let first = named(1).restore(deleted).await.unwrap().version;
    table.claim_writer("repair").await.unwrap();
    table.delete(sql("true")).await.unwrap();
    wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, u32::MAX).await;
    let again = named(1).restore(deleted).await;
    assert_eq!(again.map(|it| (it.version, it.replayed)), Ok((first, true)));
    let earlier = named(0).restore(deleted).await;
    assert!(matches!(earlier, Err(Error::Conflict { reason: Reason::Epoch, .. })), "{earlier:?}");
}

#[tokio::test(start_paused = true)]
async fn appends_that_come_while_a_restore_copies_outlive_it() {
    // With compactions, they come to lie among the rows that the restore takes away.
    for compactions in [0, 1, 3] {
        let world = World::new(18);
        let (table, deleted) = to_copy(&world).await;
        table.append(emails(&["undone"])).await.unwrap();
        let meanwhile = async {
            for (round, email) in ["x", "y", "z"].into_iter().enumerate() {
                sleep(if round == 0 { SECOND } else { 3 * SECOND }).await;
                table.append(emails(&[email])).await.unwrap();
                if round < compactions {
                    compact_fully(&table).await;
                }
            }
        };
        let slow = slow_to_copy(&world, &table);
        let restored = futures::join!(slow.restore(deleted), meanwhile).0.unwrap().version;
        let kept = table.scan(ScanOptions::default()).await.unwrap().collect().await.unwrap();
        let kept = kept.iter().flat_map(|batch| batch.column(0).as_string::<i32>()).flatten();
        let mut kept = Vec::from_iter(kept);
        kept.sort_unstable();
        assert_eq!(kept.concat(), "abcdefgxyz");
        let changes = table.changes(restored - 1, Some(restored)).await.unwrap();
        let changes = changes.collect().await.unwrap();
        assert_eq!(changes.iter().map(RecordBatch::num_rows).sum::<usize>(), 2);
        wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, u32::MAX).await;
        assert_eq!((places(&world).await, count(&table).await), ([].into(), 10));
        table.verify().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_outlasts_the_erasures_and_changes_of_columns_that_come_while_it_copies() {
    let world = World::new(16);
    let table = people(&world).await;
    table.append(emails(&["a", "b"])).await.unwrap();
    table.delete(sql("email = 'a'")).await.unwrap();
    let before = table.append(emails(&["c", SECRET])).await.unwrap().version;
    table.delete(sql(format!("email = '{SECRET}'"))).await.unwrap();
    table.overwrite(emails(&[]), only("email <= 'b'")).await.unwrap();
    let slow = slow_to_copy(&world, &table);
    let meanwhile = async {
        sleep(SECOND).await;
        compact_fully(&table).await;
        table.rename_column("email", "address").await.unwrap();
        // From here on the log refuses a file of any earlier revision.
        table.add_column(&Field::new("email", DataType::Int64, true)).await.unwrap().version
    };
    let (restored, last) = futures::join!(slow.restore(before + 1), meanwhile);
    assert_eq!(restored.unwrap().version, last + 1);
    wait_out(&table, RETENTION_DAYS + ERASURE_DAYS, u32::MAX).await;
    assert_eq!((places(&world).await, count(&table).await), ([].into(), 2));
    table.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_pin_keeps_only_its_own_version_of_a_dropped_table() {
    for is_erased in [true, false] {
        let world = World::new(11);
        let (table, lake) = (people(&world).await, process(&world));
        table.append(emails(&["a"])).await.unwrap();
        if is_erased {
            table.append(emails(&["b", SECRET])).await.unwrap();
            erase(&table).await;
        }
        lake.snapshot(None, None).await.unwrap().pin("audit", 100 * DAY).await.unwrap();
        if !is_erased {
            table.append(emails(&[SECRET])).await.unwrap();
            append_quickly(&table, 40).await;
        }
        lake.drop_table("people").await.unwrap();
        wait_out(&table, RETENTION_DAYS + 1, u32::MAX).await;
        assert_eq!(places(&world).await, [].into());

        let pinned = process(&world).pinned("audit", None).await.unwrap();
        let scan = pinned.table("people").unwrap().scan(None, None).unwrap();
        let rows: usize = scan.collect().await.unwrap().iter().map(RecordBatch::num_rows).sum();
        assert_eq!(rows, 1 + usize::from(is_erased));
        assert_eq!(lake.verify(|_, _| ()).await.unwrap().pins, 1);
        lake.unpin("audit").await.unwrap();
        let report = lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
        assert_eq!(report.tables_purged, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_goes_on_after_the_grace_is_raised() {
    let world = World::new(12);
    let table = people(&world).await;
    table.append(emails(&["a", SECRET])).await.unwrap();
    table.vacuum(VacuumOptions::default()).await.unwrap();
    table.configure(None, Some(30 * DAY), None, [].into()).await.unwrap();
    erase(&table).await;
    Maintainer::new(&process(&world))
        .run(sleep((RETENTION_DAYS + ERASURE_DAYS) * DAY))
        .await
        .unwrap();
    assert_eq!(places(&world).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn maintainers_that_restart_every_day_in_a_very_large_lake_erase_in_time() {
    let world = World::new(14);
    erased(&world).await;
    for _ in 0..RETENTION_DAYS + ERASURE_DAYS {
        // As if it had 100,000 tables.
        Maintainer::at_rate(&process(&world), 0.001).run(sleep(DAY)).await.unwrap();
    }
    assert_eq!(places(&world).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_summary_that_lands_after_the_last_checkpoint_is_erased_too() {
    let world = World::new(13);
    let table = erased(&world).await;
    let hint = layout::hint(table.id().into());
    let summary = world.bucket.get(&hint, None).await.unwrap().unwrap().bytes;
    wait_out(&table, RETENTION_DAYS + 1, u32::MAX).await;
    for key in [hint, layout::second_hint(table.id().into())] {
        world.bucket.put(&key, summary.clone()).await.unwrap();
    }
    let found = places(&world).await;
    assert!(found.contains("hint H") && found.contains("hint2 H"), "{found:?}");
    wait_out(&table, 1, u32::MAX).await;
    assert_eq!(places(&world).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_time_at_which_the_table_lay_dropped_holds_up_no_erasure() {
    let world = World::new(1);
    let table = people(&world).await;
    table.append(emails(&[SECRET])).await.unwrap();
    table.overwrite(emails(&["kept"]), None).await.unwrap();
    process(&world).drop_table("people").await.unwrap();
    sleep(DAY).await;
    // This leaves a checkpoint at the drop, up to which the log must be trimmed.
    table.vacuum(VacuumOptions { full: true, ..VacuumOptions::default() }).await.unwrap();
    sleep(DAY + 12 * HOUR).await;
    let table = process(&world).undrop_table("people", None).await.unwrap();
    let vacuum = || table.vacuum(VacuumOptions { full: true, ..VacuumOptions::default() });
    vacuum().await.unwrap();
    table.view(Target::Version(1)).await.unwrap();

    sleep(DAY).await;
    vacuum().await.unwrap();
    assert!(matches!(table.view(Target::Version(1)).await, Err(Error::Expired(_))));
    assert!(matches!(table.view(Target::Version(2)).await, Err(Error::Expired(_))));
    for _ in 0..ERASURE_DAYS {
        sleep(DAY).await;
        vacuum().await.unwrap();
    }
    assert_eq!(places(&world).await, BTreeSet::new());
    assert_eq!(table.scan(ScanOptions::default()).await.unwrap().count().await.unwrap(), 1);
}
