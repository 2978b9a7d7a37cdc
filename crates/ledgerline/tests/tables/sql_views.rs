//! Keeping views. `crates/sql` has the tests that read them.

use std::time::Duration;

use ledgerline::{Error, NamedView, Representation, SqlView, ViewVersion};

use super::*;

fn version(sql: &str) -> ViewVersion {
    let sql = vec![Representation { dialect: "spark".to_owned(), sql: sql.to_owned() }];
    ViewVersion { sql, ..ViewVersion::default() }
}

async fn create(lake: &Lake, name: &str) -> Result<NamedView> {
    lake.create_view(name, SqlView::new(version("SELECT 1")), [].into()).await
}

#[tokio::test(start_paused = true)]
async fn views_and_tables_share_their_names_and_nothing_else() {
    let world = World::new(1);
    let (table, view) = (world.table("t", &[]).await, create(&world.lake(), "v").await.unwrap());
    for lake in [table.lake().clone(), world.lake()] {
        assert!(matches!(lake.table("v").await, Err(Error::NotFound(_))));
        assert!(matches!(lake.drop_table("v").await, Err(Error::NotFound(_))));
        assert!(matches!(lake.drop_view("t").await, Err(Error::NotFound(_))));
        assert!(matches!(create(&lake, "t").await, Err(Error::AlreadyExists(_))));
        assert!(matches!(lake.rename_table("t", "v").await, Err(Error::AlreadyExists(_))));
        let within = lake.transaction(Isolation::default()).table("v").await;
        assert!(matches!(within, Err(Error::NotFound(_))));
        assert_eq!(Vec::from_iter(lake.tables().await.unwrap().iter().map(Table::name)), ["t"]);
        assert_eq!(lake.sql_views().await.unwrap(), ["v"]);
        assert_eq!(lake.sql_view("v").await.unwrap(), view);
    }
    let files = table.stage(rows(&[(1, 10)])).await.unwrap().files;
    let forced = table.lake().table_by_id(view.id, "v").commit_change(files.into(), None).await;
    assert!(matches!(forced, Err(Error::InvalidInput(_))), "{forced:?}");
}

#[tokio::test(start_paused = true)]
async fn of_two_edits_one_is_saved_and_a_pin_keeps_the_view_as_it_was() {
    let lake = World::new(1).lake();
    let first = create(&lake, "v").await.unwrap();
    lake.snapshot(None, None).await.unwrap().pin("then", Duration::from_hours(1)).await.unwrap();
    let edit =
        |sql| NamedView { view: first.view.clone().followed_by(version(sql)), ..first.clone() };
    let second = lake.save_view(edit("SELECT 2")).await.unwrap();
    assert!(matches!(lake.save_view(edit("SELECT 3")).await, Err(Error::Conflict { .. })));

    lake.rename_view("v", "w").await.unwrap();
    assert_eq!(lake.sql_view("w").await.unwrap().view, second.view);
    assert_eq!(second.current().unwrap().id, 2);
    lake.drop_view("w").await.unwrap();
    assert!(lake.sql_views().await.unwrap().is_empty());
    assert_eq!(lake.pinned("then", None).await.unwrap().sql_views().unwrap(), [first]);
}
