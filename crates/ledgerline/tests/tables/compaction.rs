//! Compaction: what it rewrites, and what it leaves.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use ledgerline::{CompactOptions, CompactReport, Effort, Error, Isolation};
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::*;

async fn file_rows(table: &Table) -> Vec<u64> {
    let mut files = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
    files.sort_by_key(|live| live.first_row);
    files.iter().map(|live| live.file.rows).collect()
}

#[tokio::test(start_paused = true)]
async fn small_files_become_one_without_their_dead_rows() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 1), (2, 2)], &[(3, 3)], &[(4, 4), (5, 5)]]).await;
    let before = table.delete(sql("id = 2 or id = 3")).await.unwrap().version;
    let report = table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!((report.files_removed, report.files_added, report.rows_dropped), (3, 1, 2));
    assert_eq!(file_rows(&table).await, [3]);
    assert_eq!(latest(&table).await, [(1, 1), (4, 4), (5, 5)]);
    assert_eq!(pairs(&table.scan(ScanOptions::version(before)).await.unwrap()).await.len(), 3);
    let full = CompactOptions { effort: Effort::Full, ..CompactOptions::default() };
    assert_eq!(table.compact(full).await.unwrap().attempts, 0);

    table.delete(sql("id > 0")).await.unwrap();
    table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!((file_rows(&table).await, latest(&table).await), (vec![], vec![]));
}

#[tokio::test(start_paused = true)]
async fn forty_compactors_that_start_together_write_nothing_twice() {
    let world = World::new(2);
    let table = world.table("t", &[]).await;
    let mut staged = Vec::new();
    for id in 0..600 {
        staged.push(table.stage(rows(&[(id, id)])).await.unwrap());
    }
    table.commit(staged).await.unwrap();
    // In a bucket that takes no time, the first to get a turn would finish it all.
    world.bucket.set(|faults| faults.profile = Profile::S3);
    let options = CompactOptions { target_bytes: Some(16 << 10), ..CompactOptions::default() };
    let runs = (0..40).map(|_| {
        let (table, options) = (world.lake().table_by_id(table.id(), "t"), options.clone());
        tokio::spawn(async move { table.compact(options).await.unwrap() })
    });
    let reports = futures::future::try_join_all(Vec::from_iter(runs)).await.unwrap();
    assert!(reports.iter().all(|report| report.conflicts == 0 && report.bytes_wasted == 0));
    assert!(reports.iter().filter(|report| report.commits > 0).count() > 3, "they share the work");
    assert!(reports.iter().any(|report| report.yielded > 0), "they did race");
    assert!(file_rows(&table).await.len() < 10);
    assert_eq!(latest(&table).await, Vec::from_iter((0..600).map(|id| (id, id))));
}

/// Starts a compaction in a process of its own, and returns once it is stalled at its first upload.
async fn stalled(world: &World, table: &Table, span: Duration) -> JoinHandle<CompactReport> {
    let bucket = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    let mut stall = Some(Fault::Stall(span));
    bucket.script(move |verb, key| stall.take_if(|_| verb == Verb::Put && key.contains("/data/")));
    let options = Options { hedge: false, ..Options::default() };
    let table = Lake::new(bucket, world.env.clone(), options).table_by_id(table.id(), "t");
    let run = tokio::spawn(async move { table.compact(CompactOptions::default()).await.unwrap() });
    sleep(Duration::from_millis(500)).await;
    run
}

#[tokio::test(start_paused = true)]
async fn rows_that_die_during_a_compaction_stay_dead() {
    let world = World::new(3);
    let table = world.table("t", &[&[(1, 1), (2, 2)], &[(3, 3), (4, 4)], &[(5, 5)]]).await;
    table.delete(sql("id = 1")).await.unwrap();
    let run = stalled(&world, &table, Duration::from_secs(2)).await;
    table.delete(sql("id = 3")).await.unwrap();
    table.upsert(rows(&[(4, 40)])).await.unwrap();
    let late = table.lake().transaction(Isolation::default());
    late.table("t").await.unwrap().delete(sql("id = 5")).await.unwrap();
    assert_eq!(run.await.unwrap().conflicts, 0);
    late.commit().await.unwrap();
    assert_eq!(latest(&table).await, [(2, 2), (4, 40)]);
    table.compact(effort(Effort::Full)).await.unwrap();
    assert_eq!((file_rows(&table).await, latest(&table).await), (vec![2], vec![(2, 2), (4, 40)]));
}

#[tokio::test(start_paused = true)]
async fn a_compaction_that_loses_its_files_says_so_and_goes_on() {
    for is_restore in [false, true] {
        let world = World::new(4);
        let table = world.table("t", &[&[(1, 1)], &[(2, 2)], &[(3, 3)]]).await;
        let run = stalled(&world, &table, Duration::from_secs(2)).await;
        match is_restore {
            true => table.restore(2).await.unwrap(),
            false => table.overwrite(rows(&[]), only("id = 3")).await.unwrap(),
        };
        let report = run.await.unwrap();
        assert_eq!((report.attempts, report.conflicts, report.commits), (2, 1, 1));
        assert!((1..report.bytes_written).contains(&report.bytes_wasted));
        assert_eq!(
            (file_rows(&table).await, latest(&table).await),
            (vec![2], vec![(1, 1), (2, 2)])
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_compactor_keeps_its_files_and_a_dead_one_does_not() {
    let world = World::new(5);
    let table = world.table("t", &[&[(1, 1)], &[(2, 2)]]).await;
    let slow = stalled(&world, &table, Duration::from_secs(25)).await;
    while !slow.is_finished() {
        assert_eq!(table.compact(CompactOptions::default()).await.unwrap().attempts, 0);
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(slow.await.unwrap().commits, 1);

    table.append(rows(&[(3, 3)])).await.unwrap();
    stalled(&world, &table, Duration::from_secs(25)).await.abort();
    assert_eq!(table.compact(CompactOptions::default()).await.unwrap().commits, 1);
    assert_eq!(file_rows(&table).await, [3]);
}

#[tokio::test(start_paused = true)]
async fn a_full_compaction_does_not_go_back_for_rows_that_die_meanwhile() {
    for sort_by in [vec![], vec!["kg".to_owned()]] {
        let world = World::new(9);
        let table = world.table("t", &[]).await;
        table.append(noise(0..1000)).await.unwrap();
        table.delete(sql("id = 0")).await.unwrap();
        let bucket = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
        let stall = Fault::Stall(Duration::from_secs(2));
        bucket.script(move |verb, key| {
            (verb == Verb::Put && key.contains("/data/")).then_some(stall)
        });
        let slow = Lake::new(bucket, world.env.clone(), Options::default());
        let (slow, options) =
            (slow.table_by_id(table.id(), "t"), CompactOptions { sort_by, ..effort(Effort::Full) });
        let run = tokio::spawn(async move { slow.compact(options).await.unwrap() });
        for id in 1..40 {
            sleep(Duration::from_secs(1)).await;
            table.delete(sql(format!("id = {id}"))).await.unwrap();
        }
        let report = run.await.unwrap();
        assert_eq!((report.commits, report.rows_dropped), (1, 1));
        assert_eq!(latest(&table).await.len(), 960);
    }
}

/// Rows with consecutive ids, whose `kg` neither compresses nor follows their order.
fn noise(ids: std::ops::Range<i64>) -> RecordBatch {
    rows(&Vec::from_iter(ids.map(|id| (id, id.wrapping_mul(0x5851_f42d_4c95_7f2d)))))
}

#[tokio::test(start_paused = true)]
async fn a_large_file_is_not_rewritten_for_a_few_rows() {
    let table = World::new(6).table("t", &[]).await;
    table.append(noise(0..100_000)).await.unwrap();
    table.append(noise(100_000..100_002)).await.unwrap();
    table.append(noise(100_002..100_003)).await.unwrap();
    table.delete(sql("id < 100")).await.unwrap();
    table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!(file_rows(&table).await, [100_000, 3]);
    table.delete(sql("id < 30000")).await.unwrap();
    table
        .compact(CompactOptions { target_bytes: Some(1 << 20), ..effort(Effort::Normal) })
        .await
        .unwrap();
    assert_eq!(file_rows(&table).await, [70_000, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_sort_larger_than_its_memory_gives_files_that_do_not_overlap() {
    let table = World::new(7).table("t", &[]).await;
    for part in 0..80 {
        table.append(noise(part * 10_000..(part + 1) * 10_000)).await.unwrap();
    }
    let before = latest(&table).await;
    // The rows take 19 MB.
    let (target_bytes, sort_by) = (Some(2 << 20), vec!["kg".to_owned()]);
    let options =
        CompactOptions { target_bytes, sort_by, sort_memory_bytes: 8 << 20, ..Default::default() };
    assert!(table.compact(options).await.unwrap().files_added > 1);
    let batches = table.scan(ScanOptions::default()).await.unwrap().collect().await.unwrap();
    let kgs = batches.iter().flat_map(|b| b.column(1).as_primitive::<Int64Type>().values());
    assert!(kgs.is_sorted());
    table.delete(sql("id = 7")).await.unwrap();
    assert_eq!(latest(&table).await, [&before[..7], &before[8..]].concat());

    let unknown = CompactOptions { sort_by: vec!["no".to_owned()], ..Default::default() };
    assert!(matches!(table.compact(unknown).await, Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
async fn partitions_stay_apart_and_only_the_worn_one_is_rewritten() {
    let options = TableOptions { partition_by: vec!["kg".to_owned()], ..TableOptions::default() };
    let table = World::new(8).lake().create_table("t", &schema(), &options).await.unwrap();
    for id in 0..10 {
        table.append(rows(&[(id, 0), (id, 1), (id, 2)])).await.unwrap();
    }
    let report = table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!((report.commits, file_rows(&table).await), (1, vec![10, 10, 10]));
    // The ids of the three files are interleaved, so each one's range holds the dead ones.
    table.delete(sql("kg = 1")).await.unwrap();
    let report = table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!((report.files_removed, report.files_added, report.rows_dropped), (1, 0, 10));
    assert_eq!(latest(&table).await.len(), 20);
}

/// The data files that `work` reads.
async fn files_read(world: &World, work: impl Future) -> BTreeSet<String> {
    let trace = requests::trace(world, work.map(Ok)).await.into_iter();
    trace.filter(|(verb, key)| *verb == Verb::Get && key.contains("/data/")).map(|r| r.1).collect()
}

#[tokio::test(start_paused = true)]
async fn a_merge_of_old_keys_reads_no_more_as_appends_are_compacted() {
    let world = World::new(9);
    let table = world.uploading_table("t", &[]).await;
    // Compaction leaves alone a run of fewer than six files, so this comes out even.
    for round in 0..36 {
        table.append(noise(1000 + round * 10..1010 + round * 10)).await.unwrap();
        merge(&table, rows(&[(0, round), (round + 1, round)])).await.unwrap();
        if round % 6 == 5 {
            sleep(Duration::from_secs(31)).await;
            assert!(table.compact(CompactOptions::background()).await.unwrap().commits > 0);
        }
    }
    let view = table.view(Target::Latest).await.unwrap();
    let (amending, appended): (Vec<_>, Vec<_>) =
        view.files(&Filter::ALL).await.unwrap().into_iter().partition(|live| live.file.amends);
    assert_eq!(appended.iter().map(|live| live.file.rows).sum::<u64>(), 360);
    let read = files_read(&world, merge(&table, rows(&[(0, -1), (36, -1)]))).await;
    let keys = amending.iter().filter_map(|live| live.file.location.key(table.id()));
    assert!(!read.is_empty() && read.is_subset(&keys.collect()));

    table.compact(CompactOptions::default()).await.unwrap();
    assert_eq!(file_rows(&table).await, [397], "by hand, tiny files become one");
}

#[tokio::test(start_paused = true)]
async fn a_compactor_reads_a_files_ids_once_and_still_sees_it_wear_out() {
    let world = World::new(10);
    let table = world.uploading_table("t", &[]).await;
    // The ids of the upserted rows come to lie in the middle of the appended ones.
    table.append(noise(0..20_000)).await.unwrap();
    table.upsert(noise(100_000..300_000)).await.unwrap();
    table.append(noise(20_000..40_000)).await.unwrap();
    let mut compactor = table.compactor(CompactOptions::default());
    compactor.run(|_, _| ()).await.unwrap();
    assert_eq!(file_rows(&table).await, [40_000, 200_000]);

    for (end, reads) in [(110_000, 1), (120_000, 0), (130_000, 0)] {
        table.delete(sql(format!("id >= 100000 and id < {end}"))).await.unwrap();
        assert_eq!(files_read(&world, compactor.run(|_, _| ())).await.len(), reads);
    }
    table.delete(sql("id < 7999")).await.unwrap();
    assert_eq!(compactor.run(|_, _| ()).await.unwrap().commits, 0);
    table.delete(sql("id = 7999")).await.unwrap();
    assert_eq!(compactor.run(|_, _| ()).await.unwrap().rows_dropped, 8000);
}

fn effort(effort: Effort) -> CompactOptions {
    CompactOptions { effort, ..CompactOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn a_full_run_erases_a_dropped_column_beside_a_compactor_that_began_before_the_drop() {
    for sort_by in [vec![], vec!["id".to_owned()]] {
        let world = World::new(3);
        let table = world.table("t", &[&[(1, 1)], &[(2, 2)]]).await;
        let mut is_first = true;
        world.bucket.script(move |verb, key| {
            (verb == Verb::Put && key.contains("/data/") && std::mem::take(&mut is_first))
                .then_some(Fault::Stall(Duration::from_secs(3)))
        });
        let rival = world.lake().table_by_id(table.id(), "t");
        let mut rival = rival.compact(CompactOptions::default()).boxed();
        assert!(tokio::time::timeout(Duration::from_millis(20), &mut rival).await.is_err());
        table.drop_column("kg").await.unwrap();
        let full = CompactOptions { effort: Effort::Full, sort_by, ..CompactOptions::default() };
        let (full, rival) =
            tokio::join!(table.compact(full), sleep(Duration::from_secs(1)).then(|()| rival));
        assert_eq!((rival.unwrap().commits, full.unwrap().commits), (1, 1));
        let view = table.view(Target::Latest).await.unwrap();
        let files = view.files(&Filter::ALL).await.unwrap();
        assert!(files.iter().all(|live| live.file.revision == view.definition().revision));
    }
}
