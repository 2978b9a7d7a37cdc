//! Tables that are clustered by several columns.

use std::time::Duration;

use ledgerline::{CompactOptions, Effort, Error, ScanOptions, Table, TableOptions};
use tokio::time::sleep;

use crate::{World, latest, rows, schema};

const ROWS: i64 = 200_000;

/// The columns have nothing to do with each other or with load order, and `kg` is skewed.
fn pair(row: i64) -> (i64, i64) {
    let mix = |by: i64| (row.wrapping_mul(by) >> 17).wrapping_mul(by) >> 44 & 0xffff;
    (mix(0x2545_f491_4f6c_dd1d), mix(0x5851_f42d_4c95_7f2d).pow(3))
}

async fn table(world: &World, columns: &str) -> ledgerline::Result<Table> {
    let properties = [("cluster-by", columns), ("target-bytes", "20000"), ("bounds-columns", "0")];
    let properties = properties.map(|(key, value)| (key.to_owned(), value.to_owned())).into();
    world
        .lake()
        .create_table("t", &schema(), &TableOptions { properties, ..Default::default() })
        .await
}

/// The greater of the shares of files that a value of `id`, and one of `kg`, leave to be read.
async fn share_read(table: &Table) -> f64 {
    let files = async |options| table.scan(options).await.unwrap().files().await.unwrap().len();
    let (mut by_id, mut by_kg) = (0, 0);
    for (id, kg) in (0..20).map(|row| pair(row * 1234)) {
        by_id += files(ScanOptions::matching(&*format!("id = {id}"))).await;
        by_kg += files(ScanOptions::matching(&*format!("kg = {kg}"))).await;
    }
    by_id.max(by_kg) as f64 / 20.0 / files(ScanOptions::default()).await as f64
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_keeps_a_growing_table_clustered_and_then_rests() {
    let world = World::new(1);
    let table = table(&world, "id, kg").await.unwrap();
    let maintain = async |minutes| {
        world.lake().maintainer().run(sleep(Duration::from_mins(minutes))).await.unwrap()
    };
    let mut all = Vec::from_iter((0..ROWS).map(pair));
    let load = async {
        for pairs in all.chunks(4000) {
            table.append(rows(pairs)).await.unwrap();
            sleep(Duration::from_secs(10)).await;
        }
    };
    let (report, ()) = tokio::join!(maintain(15), load);
    assert_eq!((report.failures, maintain(5).await.compaction.attempts), (0, 0));
    let kept_up = share_read(&table).await;
    assert!(kept_up < 0.6, "{kept_up}");

    let full = || table.compact(CompactOptions { effort: Effort::Full, ..Default::default() });
    full().await.unwrap();
    assert_eq!(full().await.unwrap().attempts, 0);
    let at_best = share_read(&table).await;
    assert!(at_best < 0.3, "{at_best}");
    all.sort_unstable();
    assert!(latest(&table).await == all);
    table.verify().await.unwrap();
}

#[tokio::test]
async fn an_unknown_column_is_refused() {
    assert!(matches!(table(&World::new(1), "id,lb").await, Err(Error::InvalidInput(_))));
}
