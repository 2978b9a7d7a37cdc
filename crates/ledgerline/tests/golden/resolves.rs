//! The golden lake of resolves that date their rows, and of those that cover only some shards.

use ledgerline::{Lake, Result, Table, TableOptions, Target};
use ledgerline_format::feature::{DATED_RESOLVES, SHARDED_RESOLVES};
use ledgerline_format::{Filter, Shards};
use ledgerline_keys::Sizes;
use ledgerline_log::Patience;

use crate::make::{checkpoint, plain, plain_schema};
use crate::{DAY, load, open, root};

pub const NAME: &str = "resolves";
const LOW: Shards = Shards(u64::MAX >> 32);
const HIGH: Shards = Shards(!LOW.0);

/// To this, even a small table is one whose readers wait for dates.
pub const SIZES: Sizes = Sizes::TINY;

async fn resolve(table: &Table, shards: Shards) -> Result<()> {
    assert!(table.view(Target::Latest).await?.resolve_in(shards).await?.is_some());
    Ok(())
}

/// It ends with a change that only the low shards have resolved, in a checkpoint and after one.
pub async fn fill(lake: &Lake) -> Result<()> {
    let options = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
    let table = lake.create_table("shipments", &plain_schema(), &options).await?;
    table.append(plain(0..16)).await?;
    table.upsert(plain([1, 2, 3])).await?;
    table.delete_keys(plain([3, 4])).await?;
    resolve(&table, Shards::ALL).await?;

    table.upsert(plain(4..12)).await?;
    resolve(&table, LOW).await?;
    table.delete_keys(plain(8..14)).await?;
    resolve(&table, HIGH).await?;
    checkpoint(lake, table.id().into()).await?;
    table.upsert(plain(0..10)).await?;
    resolve(&table, LOW).await
}

/// A reader that passed over the dates would go by keys, so no transcript shows that they can be read.
#[tokio::test(start_paused = true)]
async fn its_resolves_give_the_rows_that_keys_do_and_its_shards_go_on_from_where_they_were() {
    let lake = open(&load(&root().join(NAME).join("lake"), "")).await;
    let table = lake.table("shipments").await.unwrap();
    let head = table.last_head().await.unwrap();
    assert!([DATED_RESOLVES, SHARDED_RESOLVES].iter().all(|it| head.state.required.has(it)));
    let last = head.state.table.mark.version;
    assert_eq!(head.state.table.shards_behind(last - 1), HIGH);

    let stale = table.view(Target::Version(last - 1)).await.unwrap();
    assert_eq!(stale.resolve_in(LOW).await, Ok(None));
    assert_eq!(stale.resolve_in(HIGH).await, Ok(Some(last + 1)));
    let (head, mut found) = (lake.logs().log(table.id()).refresh().await.unwrap(), Vec::new());
    for version in 0..=last + 1 {
        let view = table.view(Target::Version(version)).await.unwrap();
        let patience = Patience { wait: DAY, commits: u64::MAX };
        let rows = view.log_view().superseded_in_hindsight(&head, patience).await.unwrap();
        assert_eq!(&rows, view.superseded_rows().await.unwrap(), "version {version}");
        found.push(rows.len());
    }
    assert_eq!((&found[..5], found.last()), (&[0, 0, 3, 5, 0][..], Some(&0)));
    assert!(found[5..found.len() - 1].iter().all(|rows| *rows > 0), "{found:?}");
    let plan = table.view(Target::Latest).await.unwrap().plan(&Filter::ALL).await.unwrap();
    assert!(plan.superseded.is_none());
}
