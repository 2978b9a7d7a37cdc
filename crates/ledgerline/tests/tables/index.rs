//! Reads and writes by key through the key index, against a scan of the whole table.

use std::time::Duration;

use ledgerline::{CompactOptions, Effort, Error, Isolation, TableOptions, VacuumOptions, Where};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_data::key_hashes;
use ledgerline_format::layout;
use ledgerline_maintain::Maintainer;
use tokio::time::{sleep, timeout};

use super::*;

const KEYS: u64 = 60;
const DAY: Duration = Duration::from_hours(24);

/// A process that indexes even the smallest table.
fn process(bucket: Arc<Faulty>, env: &Env) -> Lake {
    let index_sizes = ledgerline_keys::Sizes::TINY;
    let options = Options { checkpoint_every: 4, hedge: false, index_sizes, ..Options::default() };
    Lake::new(bucket, env.clone(), options)
}

fn reopen(world: &World, table: &Table) -> Table {
    process(world.bucket.clone(), &world.env).table_by_id(table.id(), table.name())
}

fn keys(ids: &[i64]) -> RecordBatch {
    RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from(ids.to_vec())) as _)]).unwrap()
}

/// Ten files whose bounds rule out no key from 10 to 49. The key `n` is in file `n % 10`.
async fn scattered(world: &World) -> Table {
    let table = reopen(world, &world.uploading_table("t", &[]).await);
    for file in 0..10 {
        let pairs = Vec::from_iter((file..KEYS as i64).step_by(10).map(|id| (id, id)));
        table.append(rows(&pairs)).await.unwrap();
    }
    assert_eq!(table.index_keys().await.unwrap(), KEYS);
    table
}

async fn data_files_read<T>(world: &World, work: impl Future<Output = T>) -> (T, usize) {
    let read = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
    let noted = read.clone();
    world.bucket.script(move |verb, key| {
        noted.lock().extend((verb == Verb::Get && key.contains("/data/")).then(|| key.to_owned()));
        None
    });
    let outcome = work.await;
    (outcome, read.lock().len())
}

async fn index_objects(world: &World, table: &Table) -> Vec<String> {
    let listed = world.bucket.list(&format!("tables/{}/index/", table.id()), None).await.unwrap();
    listed.into_iter().map(|object| object.key).collect()
}

async fn check(view: &TableView, ids: &[i64]) {
    let mut expected = pairs(&view.scan(None, None).unwrap()).await;
    expected.retain(|(id, _)| ids.contains(id));
    assert_eq!(pairs(&view.get(keys(ids), None).await.unwrap()).await, expected);
    let list = Vec::from_iter(ids.iter().map(i64::to_string)).join(", ");
    assert_eq!(pairs(&view.scan(None, only(&format!("id IN ({list})"))).unwrap()).await, expected);
}

/// Maintainers that are killed within seconds, and whose writes to the index may hang for minutes.
async fn run_maintainers(bucket: Arc<Faulty>, env: Env) {
    loop {
        let faults = Faults { profile: Profile::S3, ..Faults::default() };
        let (bucket, dice) = (Faulty::new(bucket.clone(), env.clone(), faults), env.clone());
        bucket.script(move |verb, key| {
            let delay = Duration::from_secs(dice.random() % 200);
            (verb != Verb::Get && key.contains("/index/") && dice.random() % 8 == 0)
                .then_some(Fault::Late(delay))
        });
        let life = Duration::from_millis(env.random() % 40_000);
        let _ = timeout(life, Maintainer::new(&process(bucket, &env)).run(std::future::pending()))
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn reads_by_key_give_what_a_scan_does_at_every_version() {
    for seed in 0..3 {
        let world = World::new(seed);
        let table = scattered(&world).await;
        let maintainers = [(); 2]
            .map(|()| tokio::spawn(run_maintainers(world.bucket.clone(), world.env.clone())));
        let some = || {
            let ids = (0..4).map(|_| (world.env.random() % (KEYS + 9)) as i64);
            Vec::from_iter(std::collections::BTreeSet::from_iter(ids))
        };
        for step in 0..50 {
            let (ids, before) = (some(), latest(&table).await);
            let new = rows(&Vec::from_iter(ids.iter().map(|id| (*id, 1000 + step))));
            let (is_first, old) = (
                format!("id = {}", ids[0]),
                1 + world.env.random() % table.version().await.unwrap(),
            );
            let had = before.iter().filter(|(id, _)| *id == ids[0]).count() as u64;
            let outcome = match world.env.random() % 9 {
                0 => table.append(new).await.map(drop),
                1 => table.delete_keys(keys(&ids)).await.map(drop),
                2 => table
                    .delete(sql(is_first))
                    .await
                    .map(|it| assert_eq!(it.rows_removed, Some(had))),
                3 => table
                    .update(set("kg", "kg + 1"), only(&is_first))
                    .await
                    .map(|it| assert_eq!(it.rows_added, had)),
                4 => table.restore(old).await.map(drop),
                5 => compact(&table).await.map(drop),
                _ => table.upsert(new).await.map(drop),
            };
            assert!(matches!(outcome, Ok(()) | Err(Error::Conflict { .. })), "{outcome:?}");
            for target in [Target::Latest, Target::Version(old)] {
                check(&table.view(target).await.unwrap(), &[ids.clone(), some()].concat()).await;
            }
            sleep(Duration::from_millis(world.env.random() % 6000)).await;
        }
        maintainers.iter().for_each(tokio::task::JoinHandle::abort);
        sleep(Duration::from_secs(300)).await;
        let table = reopen(&world, &table);
        table.index_keys().await.unwrap();
        table.verify().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn whatever_names_a_key_reads_only_that_key_s_file() {
    let world = World::new(1);
    let table = reopen(&world, &scattered(&world).await);
    let get = async |id| pairs(&table.get(keys(&[id]), None).await.unwrap()).await;
    assert_eq!(data_files_read(&world, get(25)).await, (vec![(25, 25)], 1));
    let scan =
        table.scan(ScanOptions::matching(sql("id = 25 OR id = 35 AND kg > 0"))).await.unwrap();
    assert_eq!(data_files_read(&world, pairs(&scan)).await, (vec![(25, 25), (35, 35)], 1));
    assert_eq!(data_files_read(&world, table.delete(sql("id = 25"))).await.1, 1);
    assert_eq!(data_files_read(&world, table.update(set("kg", "0"), only("id = 26"))).await.1, 1);

    table.upsert(rows(&[(27, 0), (28, 0)])).await.unwrap();
    table.index_keys().await.unwrap();
    assert_eq!(data_files_read(&world, get(27)).await, (vec![(27, 0)], 2));
    assert_eq!(data_files_read(&world, table.resolve()).await.1, 0);
    assert_eq!(latest(&table).await.len() as u64, KEYS - 1);

    let open = table.scan(ScanOptions::matching(sql("id = 31 OR kg = 32"))).await.unwrap();
    assert_eq!(pairs(&open).await, [(31, 31), (32, 32)]);
}

#[tokio::test(start_paused = true)]
async fn a_condition_with_no_sql_uses_the_index_if_it_gives_whole_keys() {
    use Where::{And, Not, Or};
    let world = World::new(1);
    let (key, properties) = (["id", "kg"], [("carry-files".to_owned(), "false".to_owned())].into());
    let options = TableOptions { key: key.map(String::from).into(), properties, ..<_>::default() };
    let lake = process(world.bucket.clone(), &world.env);
    let table = lake.create_table("t", &rows(&[]).schema(), &options).await.unwrap();
    for file in 0..10 {
        let pairs = Vec::from_iter((file..60).step_by(10).flat_map(|id| [(id, 0), (id, 1)]));
        table.append(rows(&pairs)).await.unwrap();
    }
    table.index_keys().await.unwrap();
    let among = |column: &str, values: &[i64]| {
        Where::In(column.to_owned(), Arc::new(Int64Array::from(values.to_vec())))
    };
    let (id, kg) = (|ids| among("id", ids), |kgs| among("kg", kgs));
    let row = |ids, kgs| And(vec![id(ids), kg(kgs)]);
    for (condition, same, files) in [
        (row(&[25], &[1]), "id = 25 AND kg = 1", 1),
        (row(&[25, 36], &[0, 1]), "id IN (25, 36)", 2),
        (Or(vec![row(&[25], &[1]), row(&[35], &[0])]), "(id, kg) IN ((25, 1), (35, 0))", 1),
        (And(vec![Or(vec![id(&[25]), id(&[45])]), kg(&[0])]), "id IN (25, 45) AND kg = 0", 1),
        (row(&[25], &[]), "false", 0),
        (id(&[25]), "id = 25", 10),
        (Or(vec![row(&[25], &[1]), id(&[36])]), "id = 25 AND kg = 1 OR id = 36", 10),
        (And(vec![id(&[25]), Not(Box::new(kg(&[1])))]), "id = 25 AND kg = 0", 10),
    ] {
        let view = table.view(Target::Latest).await.unwrap();
        let expected = pairs(&view.scan(None, only(same)).unwrap()).await;
        let scan = view.scan(None, Some(Arc::new(condition))).unwrap();
        assert_eq!(data_files_read(&world, pairs(&scan)).await, (expected, files), "{same}");
    }

    // A delete then claims its key, whether or not a row has it.
    let transaction = lake.transaction(Isolation::default());
    transaction.join(&table).unwrap().delete(Arc::new(row(&[25, 99], &[1]))).await.unwrap();
    table.upsert(rows(&[(99, 1)])).await.unwrap();
    assert!(matches!(transaction.commit().await, Err(Error::Conflict { .. })));
}

#[tokio::test(start_paused = true)]
async fn new_files_are_passed_over_only_if_their_commits_list_all_their_keys() {
    let world = World::new(6);
    let table = scattered(&world).await;
    let wide = |id| rows(&[(-1, 0), (id, 0), (999, 0)]);
    for id in 100..120 {
        table.upsert(wide(id)).await.unwrap();
    }
    let get = async |id| pairs(&table.get(keys(&[id]), None).await.unwrap()).await;
    // The last change has no next one to say where its rows end.
    assert_eq!(data_files_read(&world, get(105)).await, (vec![(105, 0)], 2));

    let transaction = table.lake().transaction(Isolation::default());
    transaction.join(&table).unwrap().upsert(wide(200)).await.unwrap();
    transaction.join(&table).unwrap().append(rows(&[(201, 1)])).await.unwrap();
    transaction.commit().await.unwrap();
    table.delete_keys(keys(&[3])).await.unwrap();
    table.update(set("id", "202"), only("id = 4")).await.unwrap();
    table.upsert(wide(203)).await.unwrap();
    assert_eq!([get(201).await, get(202).await], [[(201, 1)], [(202, 4)]]);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_gets_its_own_writes() {
    let world = World::new(2);
    let table = scattered(&world).await;
    let transaction = table.lake().transaction(Isolation::Serializable);
    let within = transaction.join(&table).unwrap();
    within.upsert(rows(&[(20, 0), (99, 0)])).await.unwrap();
    within.delete(sql("id = 21")).await.unwrap();
    within.append(rows(&[(22, 0)])).await.unwrap();
    let found = within.get(keys(&[20, 21, 22, 22, 30, 99]), None).await.unwrap();
    assert_eq!(pairs(&found).await, [(20, 0), (22, 0), (22, 22), (30, 30), (99, 0)]);

    table.upsert(rows(&[(30, 1)])).await.unwrap();
    assert!(matches!(transaction.commit().await, Err(Error::Conflict { .. })));
}

#[tokio::test(start_paused = true)]
async fn an_erased_key_leaves_the_index_with_no_maintainer() {
    let world = World::new(3);
    let table = scattered(&world).await;
    let view = table.view(Target::Latest).await.unwrap();
    let hash = key_hashes(view.shape(), &keys(&[25])).unwrap()[0].to_be_bytes();
    let is_indexed = async || {
        let mut bytes = Vec::new();
        for key in index_objects(&world, &table).await {
            bytes.extend(world.bucket.get(&key, None).await.unwrap().unwrap().bytes);
        }
        bytes.windows(hash.len()).any(|window| window == hash)
    };
    table.delete(sql("id = 25")).await.unwrap();
    let only_its_file =
        CompactOptions { effort: Effort::Full, target_bytes: Some(1), ..CompactOptions::default() };
    assert_eq!(table.compact(only_its_file).await.unwrap().files_removed, 1);
    assert!(is_indexed().await);
    for _ in 0..2 {
        sleep(DAY).await;
        world.lake().vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
    }
    assert!(!is_indexed().await);
    let found = reopen(&world, &table).get(keys(&[24, 25]), None).await.unwrap();
    assert_eq!(data_files_read(&world, pairs(&found)).await, (vec![(24, 24)], 1));
}

#[tokio::test(start_paused = true)]
async fn the_index_goes_once_a_replace_has_taken_the_key_away() {
    let world = World::new(3);
    let table = scattered(&world).await;
    let view = table.view(Target::Latest).await.unwrap();
    let (old, key) = (view.definition().as_ref().clone(), Vec::new());
    let next = ledgerline_format::Definition { revision: old.revision + 1, key, ..old };
    table.commit_replacement(view.version(), next.into(), Default::default()).await.unwrap();
    assert!(!index_objects(&world, &table).await.is_empty());
    for _ in 0..2 {
        sleep(DAY).await;
        world.lake().vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
    }
    assert_eq!(index_objects(&world, &table).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_index_fails_verification_alone_and_a_maintainer_rebuilds_it() {
    let world = World::new(4);
    let table = scattered(&world).await;
    let part = index_objects(&world, &table).await.remove(0);
    let mut bytes = world.bucket.get(&part, None).await.unwrap().unwrap().bytes.to_vec();
    bytes[3] ^= 1;
    world.bucket.put(&part, bytes.into()).await.unwrap();
    assert!(matches!(table.verify().await, Err(Error::Corrupt { key, .. }) if key == part));
    let everything = Vec::from_iter(0..KEYS as i64);
    check(&reopen(&world, &table).view(Target::Latest).await.unwrap(), &everything).await;

    let off = [("auto-compact".to_owned(), Some("false".to_owned()))];
    table.configure(None, None, None, off.into()).await.unwrap();
    table.vacuum(VacuumOptions { full: true, ..VacuumOptions::default() }).await.unwrap();
    Maintainer::new(reopen(&world, &table).lake())
        .run(sleep(Duration::from_secs(20)))
        .await
        .unwrap();
    table.verify().await.unwrap();
    let found = reopen(&world, &table).get(keys(&[24]), None).await.unwrap();
    assert_eq!(data_files_read(&world, pairs(&found)).await.1, 1);
}

#[tokio::test(start_paused = true)]
async fn a_table_may_turn_its_index_off() {
    let world = World::new(5);
    let table = scattered(&world).await;
    assert!(index_objects(&world, &table).await.contains(&layout::index_root(table.id())));
    let off = [("key-index".to_owned(), Some("false".to_owned()))];
    table.configure(None, None, None, off.into()).await.unwrap();
    Maintainer::new(table.lake()).once(|_, _| ()).await.unwrap();
    assert!(index_objects(&world, &table).await.is_empty());
    check(&table.view(Target::Latest).await.unwrap(), &[3, 25]).await;
}

#[tokio::test(start_paused = true)]
async fn a_run_of_changes_by_key_finds_its_old_rows_by_the_index() {
    let world = World::new(1);
    let table = scattered(&world).await;
    for id in [23, 33] {
        table.delete_keys(keys(&[id])).await.unwrap();
    }
    for old_rows in [false, true] {
        let changes = reopen(&world, &table).changes(10, None).await.unwrap();
        let (batches, files) =
            data_files_read(&world, changes.with_old_rows(old_rows).collect()).await;
        assert_eq!((batches.unwrap().iter().map(RecordBatch::num_rows).sum(), files), (2_usize, 1));
    }
}
