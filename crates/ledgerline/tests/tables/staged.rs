//! Changes by key that workers stage, and one process commits.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline::arrow::array::{BooleanArray, record_batch};
use ledgerline::{Destination, Error, Reason, Staged, Token};
use ledgerline_bucket::testing::Verb;

use super::*;

/// Stages in another process. A weight of 0 deletes its key.
async fn stage(world: &World, to: &Destination, pairs: &[(i64, i64)]) -> Staged {
    let gone = BooleanArray::from_iter(pairs.iter().map(|(_, kg)| *kg == 0));
    let [id, kg] = [0, 1].map(|at| rows(pairs).column(at).clone());
    let batch = RecordBatch::try_from_iter([("id", id), ("kg", kg), ("gone", Arc::new(gone) as _)]);
    let to = Destination::from_bytes(&world.lake(), &to.to_bytes()).unwrap();
    let staged = to.stage_changes(batch.unwrap(), Some("gone")).await.unwrap();
    Staged::from_bytes(&staged.to_bytes()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn staged_writes_take_effect_in_their_order() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10), (2, 20), (3, 30)]]).await;
    let to = table.destination().await.unwrap();
    let staged = [
        stage(&world, &to, &[(1, 11), (2, 0), (4, 40), (4, 41)]).await,
        to.stage(rows(&[(5, 50), (6, 60)])).await.unwrap(),
        stage(&world, &to, &[(1, 12), (5, 0), (2, 22)]).await,
        stage(&world, &to, &[(3, 0)]).await,
    ];
    assert_eq!(table.commit(staged.clone()).await.unwrap().version, 2);
    assert_eq!(latest(&table).await, [(1, 12), (2, 22), (4, 41), (6, 60)]);
    for one in staged {
        assert!(matches!(table.commit([one]).await, Err(Error::AlreadyExists(_))));
    }
    table.resolve().await.unwrap();
    assert_eq!(latest(&table).await, [(1, 12), (2, 22), (4, 41), (6, 60)]);
}

#[tokio::test(start_paused = true)]
async fn they_are_for_one_table_and_one_use() {
    let world = World::new(1);
    let (table, other) = (world.table("t", &[&[(1, 10)]]).await, world.table("u", &[]).await);
    let delete = stage(&world, &table.destination().await.unwrap(), &[(1, 0)]).await;
    assert!(matches!(other.commit([delete.clone()]).await, Err(Error::InvalidInput(_))));
    let twice = table.commit([delete.clone(), delete.clone()]).await;
    assert!(matches!(twice, Err(Error::InvalidInput(_))));

    let named = table.once(Token { name: "job".to_owned(), epoch: 0, sequence: 1 });
    assert!(!named.commit([delete.clone()]).await.unwrap().replayed);
    table.upsert(rows(&[(1, 11)])).await.unwrap();
    assert!(named.commit([delete]).await.unwrap().replayed);
    assert_eq!(latest(&table).await, [(1, 11)]);
}

#[tokio::test(start_paused = true)]
async fn workers_that_share_out_the_keys_cost_their_committer_no_reading() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let (to, mut staged) = (table.destination().await.unwrap(), Vec::new());
    for worker in 0..8 {
        staged.push(stage(&world, &to, &[(worker, 1), (100 + worker, 1)]).await);
    }
    let reads = Arc::<AtomicUsize>::default();
    let counted = reads.clone();
    world.bucket.script(move |verb, key| {
        counted.fetch_add((verb == Verb::Get && key.contains("/data/")).into(), Relaxed);
        None
    });
    let transaction = table.lake().transaction(Isolation::default());
    transaction.join(&table).unwrap().commit(staged).await.unwrap();
    transaction.commit().await.unwrap();
    assert!(reads.load(Relaxed) <= 8, "{reads:?} is more than one look for each file");
    assert_eq!(latest(&table).await.len(), 16);
}

#[tokio::test(start_paused = true)]
async fn columns_that_they_leave_out_keep_their_values() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let to = table.destination().await.unwrap();
    table.add_column(&Field::new("pallets", DataType::Int64, true)).await.unwrap();
    let whole = record_batch!(("id", Int64, [1]), ("kg", Int64, [10]), ("pallets", Int64, [7]));
    table.append(whole.unwrap()).await.unwrap();

    let staged = stage(&world, &to, &[(1, 11)]).await;
    table.commit([staged.clone()]).await.unwrap();
    let columns = Some(vec!["kg".to_owned(), "pallets".to_owned()]);
    let scan = table.scan(ScanOptions { columns, ..ScanOptions::default() }).await.unwrap();
    assert_eq!(pairs(&scan).await, [(11, 7)]);
    assert!(matches!(table.commit([staged]).await, Err(Error::AlreadyExists(_))));
}

#[tokio::test(start_paused = true)]
async fn a_write_goes_by_the_columns_that_it_read() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let to = table.destination().await.unwrap();
    table.rename_column("kg", "weight").await.unwrap();
    table.commit([to.stage(rows(&[(1, 10)])).await.unwrap()]).await.unwrap();
    assert_eq!(latest(&table).await, [(1, 10)]);

    table.add_column(&Field::new("kg", DataType::Int64, true)).await.unwrap();
    for staged in [to.stage(rows(&[(2, 20)])).await.unwrap(), stage(&world, &to, &[(1, 11)]).await]
    {
        let refused = table.commit([staged]).await;
        assert!(matches!(refused, Err(Error::Conflict { reason: Reason::Definition, .. })));
    }
    let lacking = Schema::new(vec![Field::new("kg", DataType::Int64, true)]);
    assert!(to.check(Arc::new(lacking)).unwrap_err().to_string().contains("\"id\" is missing"));
    to.check(Arc::new(schema())).unwrap();
}

#[tokio::test(start_paused = true)]
async fn rows_for_a_replace_are_saved_only_under_its_own_columns() {
    use ledgerline::{EditPlan, OnConflict, Operation};
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let now = async || table.view(Target::Latest).await.unwrap();
    let replacement = async || now().await.replacement(&crate::schema(), |_| ()).await.unwrap();
    let plan = |operation| EditPlan {
        operation,
        range: None,
        checks_keys: false,
        on_conflict: OnConflict::Refuse,
        token: None,
    };
    let edits = async |to: &Destination| {
        vec![to.stage_edits(plan(Operation::Append), rows(&[(2, 20)]).into()).await.unwrap()]
    };
    let is_refused = |saved| matches!(saved, Err(Error::InvalidInput(_)));

    let first = replacement().await;
    let (shares, staged) = (edits(&first).await, first.stage(rows(&[(3, 30)])).await.unwrap());
    assert!(is_refused(table.commit([Staged::from_bytes(&staged.to_bytes()).unwrap()]).await));
    let overwrite = plan(Operation::Overwrite);
    assert!(is_refused(first.commit_edits(overwrite, &now().await, shares.clone()).await));
    assert!(is_refused(first.create(edits(&now().await.destination()).await).await));
    table.add_column(&crate::schema().field(1).clone().with_name("lb")).await.unwrap();
    assert!(is_refused(replacement().await.create(shares).await));

    // An append takes no ids, so the same shares do for another try.
    let second = replacement().await;
    let (shares, later) = (edits(&second).await, second.stage(rows(&[(4, 40)])).await.unwrap());
    table.append(rows(&[(5, 50)])).await.unwrap();
    assert!(matches!(second.create(shares.clone()).await, Err(Error::Conflict { .. })));
    replacement().await.create(shares).await.unwrap();
    assert!(is_refused(table.commit([staged]).await));
    table.commit([later]).await.unwrap();
    assert_eq!(latest(&table).await, [(2, 20), (4, 40)]);
}
