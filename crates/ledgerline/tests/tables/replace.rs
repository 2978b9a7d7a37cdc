//! Making a table anew under its name.

use ledgerline::Error;

use super::*;

fn keyed_by(column: &str) -> TableOptions {
    TableOptions { key: vec![column.to_owned()], ..TableOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn a_replace_changes_the_key_and_a_restore_brings_it_back() {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20), (3, 30)]]).await;
    table.delete("id = 3").await.unwrap();
    // Left unresolved, its hash of the id 2 would hide the row whose new key is 2.
    let before = table.upsert(rows(&[(2, 21)])).await.unwrap().version;
    let seen = table.view(Target::Latest).await.unwrap();
    let options = TableOptions { partition_by: vec!["id".to_owned()], ..keyed_by("kg") };
    let replaced = seen.replace(&schema(), &options, rows(&[(7, 1), (7, 2)])).await.unwrap();
    assert_eq!(table.view(Target::Latest).await.unwrap().log_view().backlog(), 0);
    table.upsert(rows(&[(8, 1)])).await.unwrap();
    assert_eq!(latest(&table).await, [(7, 2), (8, 1)]);
    let old = table.scan(ScanOptions::version(before)).await.unwrap();
    assert_eq!(pairs(&old).await, [(1, 10), (2, 21)]);
    assert!(matches!(table.changes(0, None).await, Err(Error::InvalidInput(_))));
    assert!(table.changes(replaced.version, None).await.is_ok());

    table.restore(before).await.unwrap();
    table.upsert(rows(&[(1, 21)])).await.unwrap();
    assert_eq!(latest(&table).await, [(1, 21), (2, 21)]);
    table.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn changes_are_read_across_a_replace_that_keeps_the_columns() {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20)]]).await;
    let after = table.delete("id = 2").await.unwrap().version;
    let seen = table.view(Target::Latest).await.unwrap();
    seen.replace(&schema(), &keyed_by("id"), rows(&[(5, 50)])).await.unwrap();
    let batches = table.changes(after, None).await.unwrap().collect().await.unwrap();
    let kgs = batches.iter().flat_map(|it| it.column(1).as_primitive::<Int64Type>().iter());
    assert_eq!(Vec::from_iter(kgs), [Some(10), Some(50)]);
}

#[tokio::test(start_paused = true)]
async fn a_replace_steps_over_upkeep_and_over_nothing_else() {
    let table = World::new(1).table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    let seen = table.view(Target::Latest).await.unwrap();
    compact(&table).await.unwrap();
    seen.replace(&schema(), &keyed_by("id"), rows(&[(5, 50)])).await.unwrap();
    assert_eq!(latest(&table).await, [(5, 50)]);

    let seen = table.view(Target::Latest).await.unwrap();
    table.append(rows(&[(6, 60)])).await.unwrap();
    let refused = seen.replace(&schema(), &keyed_by("id"), rows(&[(7, 70)])).await;
    assert!(matches!(refused, Err(Error::Conflict { .. })), "{refused:?}");
    assert_eq!(latest(&table).await, [(5, 50), (6, 60)]);
}

#[tokio::test(start_paused = true)]
async fn nothing_that_was_written_for_the_old_table_lands_in_the_new() {
    let table = World::new(1).table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    let seen = table.view(Target::Latest).await.unwrap();
    let (staged, (compaction, basis)) =
        (table.stage(rows(&[(3, 30)])).await.unwrap(), rewrite(&seen).await);
    let transaction = table.lake().transaction(Isolation::default());
    transaction.join(&table).unwrap().delete_keys(rows(&[(50, 0)])).await.unwrap();

    seen.replace(&schema(), &keyed_by("kg"), rows(&[(5, 50)])).await.unwrap();
    assert!(matches!(table.commit([staged]).await, Err(Error::Conflict { .. })));
    assert!(matches!(table.commit_change(compaction, basis).await, Err(Error::Conflict { .. })));
    assert!(matches!(transaction.commit().await, Err(Error::Conflict { .. })));
    assert_eq!(latest(&table).await, [(5, 50)]);
}
