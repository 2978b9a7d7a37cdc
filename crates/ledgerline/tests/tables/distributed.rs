//! Statements that workers stage, and one process commits.

use ledgerline::arrow::array::{ArrayRef, StructArray};
use ledgerline::{
    Destination, EditPlan, Error, OnConflict, Operation, Reason, StagedEdits, TableOptions, Target,
};

use super::*;

fn plan(operation: Operation) -> EditPlan {
    let on_conflict = OnConflict::Refuse;
    EditPlan { operation, range: None, checks_keys: true, on_conflict, token: None }
}

/// Takes away the row of a key, and perhaps writes another in its place.
async fn edit(view: &TableView, id: i64, new: Option<(i64, i64)>) -> RecordBatch {
    edit_where(view, &format!("id = {id}"), new).await
}

async fn edit_where(view: &TableView, filter: &str, new: Option<(i64, i64)>) -> RecordBatch {
    let columns = Some(vec!["id".to_owned(), "_row_id".to_owned()]);
    let found = view.scan(columns, only(filter)).unwrap().collect().await.unwrap();
    let old = found.into_iter().find(|it| it.num_rows() > 0).unwrap();
    let old: ArrayRef = Arc::new(StructArray::from(old));
    let new = new.into_iter().flat_map(|pair| rows(&[pair]).columns().to_vec());
    RecordBatch::try_from_iter(["id", "kg"].into_iter().zip(new).chain([("_row_id", old)])).unwrap()
}

/// Stages each batch in a process of its own.
async fn stage(
    world: &World,
    to: &Destination,
    plan: &EditPlan,
    batches: &[RecordBatch],
) -> Vec<StagedEdits> {
    let mut shares = Vec::new();
    for batch in batches {
        let to = Destination::from_bytes(&world.lake(), &to.to_bytes()).unwrap();
        let share = to.stage_edits(plan.clone(), batch.clone().into()).await.unwrap();
        shares.push(StagedEdits::from_bytes(&share.to_bytes()).unwrap());
    }
    shares
}

async fn run(
    world: &World,
    view: &TableView,
    plan: EditPlan,
    batches: &[RecordBatch],
) -> Result<Commit> {
    let to = view.destination();
    let shares = stage(world, &to, &plan, batches).await;
    to.commit_edits(plan, view, shares).await
}

async fn start(world: &World) -> (Table, TableView) {
    let table = world.table("t", &[&[(1, 10), (2, 20)], &[(3, 30)]]).await;
    (table.clone(), table.view(Target::Latest).await.unwrap())
}

async fn merged(view: &TableView) -> [RecordBatch; 3] {
    [edit(view, 1, Some((1, 11))).await, edit(view, 2, None).await, rows(&[(5, 50)])]
}

#[tokio::test(start_paused = true)]
async fn a_merge_lands_once_beside_compaction_and_upserts_of_other_keys() {
    let world = World::new(1);
    let ((table, view), merge) = (start(&world).await, plan(Operation::Merge));
    let to = view.destination();
    let shares = stage(&world, &to, &merge, &merged(&view).await).await;
    table.upsert(rows(&[(3, 31), (4, 40)])).await.unwrap();
    table.resolve().await.unwrap();
    compact(&table).await.unwrap();
    let commit = to.commit_edits(merge.clone(), &view, shares.clone()).await.unwrap();
    assert_eq!((commit.rows_added, commit.rows_removed), (2, Some(2)));
    for share in shares {
        to.commit_edits(merge.clone(), &view, vec![share]).await.unwrap_err();
    }
    assert_eq!(latest(&table).await, [(1, 11), (3, 31), (4, 40), (5, 50)]);
    let changes = table.changes(commit.version - 1, None).await.unwrap().collect().await.unwrap();
    assert_eq!(changes.iter().map(RecordBatch::num_rows).sum::<usize>(), 4);
}

#[tokio::test(start_paused = true)]
async fn an_upsert_of_any_of_its_keys_refuses_it_unless_it_yields() {
    let outcomes = [
        (1, vec![(1, 7), (3, 30), (5, 50)]),
        (2, vec![(1, 11), (2, 7), (3, 30), (5, 50)]),
        (5, vec![(1, 11), (3, 30), (5, 7)]),
    ];
    for (key, expected) in outcomes {
        let world = World::new(1);
        let (table, view) = start(&world).await;
        table.upsert(rows(&[(key, 7)])).await.unwrap();
        let refused = run(&world, &view, plan(Operation::Merge), &merged(&view).await).await;
        assert!(matches!(refused, Err(Error::Conflict { reason: Reason::SameKey, .. })));
        let yielding = EditPlan { on_conflict: OnConflict::Yield, ..plan(Operation::Merge) };
        let commit = run(&world, &view, yielding, &merged(&view).await).await.unwrap();
        assert_eq!((commit.keys_dropped, latest(&table).await), (1, expected));
    }
}

#[tokio::test(start_paused = true)]
async fn an_insert_is_refused_only_by_an_append_of_its_own_keys() {
    let world = World::new(1);
    let (table, view) = start(&world).await;
    table.append(rows(&Vec::from_iter((5..50).map(|id| (2 * id, 0))))).await.unwrap();
    let refused = run(&world, &view, plan(Operation::Append), &[rows(&[(20, 1)])]).await;
    assert!(matches!(refused, Err(Error::Conflict { reason: Reason::SameKey, .. })));
    run(&world, &view, plan(Operation::Append), &[rows(&[(21, 1)])]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn shares_that_do_not_add_up_are_refused() {
    let world = World::new(1);
    let (table, view) = start(&world).await;
    let (delete, insert) = (edit(&view, 1, None).await, rows(&[(9, 1)]));
    table.delete(sql("id = 1")).await.unwrap();
    let later = table.view(Target::Latest).await.unwrap();
    for (view, operation, batches, why) in [
        (&view, Operation::Merge, vec![delete.clone(), delete.clone()], "changed twice"),
        (&view, Operation::Merge, vec![insert.clone(), insert.clone()], "duplicate key"),
        (&view, Operation::Update, vec![edit(&view, 2, Some((3, 0))).await], "duplicate key"),
        (&view, Operation::Append, vec![delete.clone()], "not staged for"),
        (&view, Operation::Delete, vec![insert], "not staged for"),
        (&later, Operation::Delete, vec![delete], "lacks some of these rows"),
    ] {
        let error = run(&world, view, plan(operation), &batches).await.unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }
    let swap = [edit(&view, 2, Some((3, 20))).await, edit(&view, 3, Some((2, 30))).await];
    run(&world, &view, plan(Operation::Update), &swap).await.unwrap();
    assert_eq!(latest(&table).await, [(2, 30), (3, 20)]);
}

/// As when a job answers a conflict by committing the same shares against the latest version.
#[tokio::test(start_paused = true)]
async fn a_row_that_has_gone_is_refused_at_each_step_of_its_going() {
    for (steps, new) in itertools::iproduct!(0..3, [None, Some((2, 22))]) {
        let world = World::new(1);
        let (table, view) = start(&world).await;
        let stale = [edit(&view, 2, new).await];
        table.upsert(rows(&[(2, 21)])).await.unwrap();
        if steps > 0 {
            table.resolve().await.unwrap();
        }
        if steps > 1 {
            compact(&table).await.unwrap();
        }
        let later = table.view(Target::Latest).await.unwrap();
        let refused = run(&world, &later, plan(Operation::Merge), &stale).await;
        let count = table.view(Target::Latest).await.unwrap().scan(None, None).unwrap();
        let found = (latest(&table).await, count.count().await.unwrap());
        assert_eq!(found, (vec![(1, 10), (2, 21), (3, 30)], 3), "{steps} {new:?}");
        assert!(refused.unwrap_err().to_string().contains("lacks some of these rows"));
        run(&world, &later, plan(Operation::Merge), &[edit(&later, 3, None).await]).await.unwrap();
    }
}

/// An edit that gives another key beside its old row's id.
fn misnamed(edit: &RecordBatch, key: i64) -> RecordBatch {
    let mut columns = edit.columns().to_vec();
    let (fields, mut old, _) = StructArray::from(columns.pop().unwrap().to_data()).into_parts();
    old[0] = Arc::new(Int64Array::from(vec![key]));
    columns.push(Arc::new(StructArray::new(fields, old, None)));
    RecordBatch::try_new(edit.schema(), columns).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_row_that_is_named_with_another_key_is_refused() {
    for (is_compacted, is_indexed) in itertools::iproduct!([false, true], [false, true]) {
        let world = World::new(1);
        let made = world.uploading_table("t", &[&[(1, 10), (2, 20)], &[(3, 30), (4, 40)]]).await;
        let options = Options { index_sizes: ledgerline_keys::Sizes::TINY, ..Options::default() };
        let table = Lake::new(world.bucket.clone(), world.env.clone(), options);
        let table = table.table_by_id(made.id(), made.name());
        if is_compacted {
            compact(&table).await.unwrap();
        }
        if is_indexed {
            assert_eq!(table.index_keys().await, Ok(4));
        }
        let before = table.view(Target::Latest).await.unwrap();
        let (superseded, first) = (edit(&before, 4, None).await, edit(&before, 1, None).await);
        table.upsert(rows(&[(4, 41)])).await.unwrap();
        let view = table.view(Target::Latest).await.unwrap();
        for (operation, batches) in [
            (Operation::Update, vec![misnamed(&edit(&view, 1, Some((3, 31))).await, 3)]),
            (Operation::Delete, vec![misnamed(&superseded, 9)]),
            (Operation::Delete, vec![first.clone(), misnamed(&first, 2)]),
            (
                Operation::Delete,
                vec![misnamed(&first, 2), misnamed(&edit(&view, 2, None).await, 1)],
            ),
        ] {
            let refused = run(&world, &view, plan(operation), &batches).await;
            assert_eq!(latest(&table).await, [(1, 10), (2, 20), (3, 30), (4, 41)]);
            assert!(refused.unwrap_err().to_string().contains("each old row's id and key"));
        }
        let rightly = [first.clone(), first, edit(&view, 4, None).await];
        run(&world, &view, plan(Operation::Delete), &rightly).await.unwrap();
        assert_eq!(latest(&table).await, [(2, 20), (3, 30)]);
        table.verify().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn verify_notices_a_deleted_row_that_lies_in_no_file() {
    let world = World::new(1);
    let (table, _) = start(&world).await;
    table.delete(sql("id = 2")).await.unwrap();
    let view = table.view(Target::Latest).await.unwrap();
    let dead = view.log_view().dead_rows(&[0..=u64::MAX]).await.unwrap();
    table.verify().await.unwrap();
    compact(&table).await.unwrap();
    table.verify().await.unwrap();

    let kill = attach_ids(table.lake().logs().objects(), table.id(), dead).await.unwrap();
    let version = table.view(Target::Latest).await.unwrap().version();
    let change = Change { operation: Operation::Delete, kill, ..Change::default() };
    table.commit_change(change, Some(Basis { version, read: None, seen: None })).await.unwrap();
    let error = table.verify().await.unwrap_err();
    assert!(matches!(error, Error::Corrupt { .. }), "{error}");
    assert!(error.to_string().contains("1 deleted rows that lie in no file"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_key_that_exists_is_found_at_the_end_of_a_long_insert() {
    let world = World::new(1);
    let (_, view) = start(&world).await;
    for last in [2, 10] {
        let many = rows(&Vec::from_iter((10..70_000).chain([last]).map(|id| (id, 0))));
        let error = run(&world, &view, plan(Operation::Append), &[many]).await.unwrap_err();
        assert!(error.to_string().contains("duplicate key"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_never_empties_a_column_that_it_was_not_planned_for() {
    let world = World::new(1);
    let ((table, view), update) = (start(&world).await, plan(Operation::Update));
    let note = Field::new("note", DataType::Utf8, true);
    table.alter(|next| ledgerline_data::evolve::add(next, None, &note)).await.unwrap();
    let (to, view) = (view.destination(), table.view(Target::Latest).await.unwrap());
    let shares = stage(&world, &to, &update, &[edit(&view, 1, Some((1, 11))).await]).await;
    let refused = to.commit_edits(update, &view, shares).await;
    assert!(matches!(refused, Err(Error::Conflict { reason: Reason::Definition, .. })));
}

#[tokio::test(start_paused = true)]
async fn a_reserved_table_appears_with_its_rows() {
    let world = World::new(1);
    let lake = world.lake();
    let to = lake.reserve_table("t", &schema(), &TableOptions::default()).await.unwrap();
    let batches = [rows(&[(1, 10)]), rows(&[(2, 20)])];
    let shares = stage(&world, &to, &plan(Operation::Append), &batches).await;
    assert!(matches!(lake.table("t").await, Err(Error::NotFound(_))));
    assert_eq!(to.create(shares).await.unwrap().version, 1);
    assert_eq!(latest(&lake.table("t").await.unwrap()).await, [(1, 10), (2, 20)]);
}

#[tokio::test(start_paused = true)]
async fn a_new_table_gets_no_key_twice_from_one_worker() {
    let world = World::new(1);
    let options = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
    let to = world.lake().reserve_table("t", &schema(), &options).await.unwrap();
    let shares = stage(&world, &to, &plan(Operation::Append), &[rows(&[(1, 1), (1, 2)])]).await;
    assert!(to.create(shares).await.unwrap_err().to_string().contains("duplicate key"));
}

#[tokio::test(start_paused = true)]
async fn workers_that_update_a_keys_rows_make_none_of_them_win() {
    use itertools::Itertools;
    use ledgerline::arrow::compute::concat_batches;

    for (order, each) in (0..3).permutations(3).cartesian_product(1..=3) {
        let world = World::new(1);
        let (key, partition_by) = (vec!["id".into()], vec!["kg".into()]);
        let options = TableOptions { key, partition_by, ..TableOptions::default() };
        let table = world.lake().create_table("t", &schema(), &options).await.unwrap();
        for kg in [2, 0, 1] {
            table.append(rows(&[(1, kg)])).await.unwrap();
        }
        let (view, mut edits) = (table.view(Target::Latest).await.unwrap(), Vec::new());
        for kg in &order {
            edits.push(edit_where(&view, &format!("kg = {kg}"), Some((1, kg + 10))).await);
        }
        let shares = edits.chunks(each).map(|it| concat_batches(&it[0].schema(), it).unwrap());
        run(&world, &view, plan(Operation::Update), &shares.collect_vec()).await.unwrap();
        assert_eq!(latest(&table).await, [(1, 10), (1, 11), (1, 12)]);
        let refused = table.upsert(rows(&[(1, 0)]).project(&[0]).unwrap()).await.unwrap_err();
        assert!(refused.to_string().contains("several rows"), "{order:?} by {each}: {refused}");
    }
}
