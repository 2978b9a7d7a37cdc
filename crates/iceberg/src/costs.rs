//! What the loads of engines that follow no history cost, in simulated time. `--nocapture` prints it.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, record_batch};
use axum::http::HeaderMap;
use futures::future::join_all;
use ledgerline::{Lake, Options, Table, TableOptions, VacuumOptions};
use ledgerline_bucket::testing::{Faults, Faulty, Profile};
use ledgerline_bucket::{Env, Memory};
use ledgerline_format::layout;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::Catalog;
use crate::client::Client;
use crate::names::TableName;

/// A writer's lake, and a catalog whose requests are counted.
fn lake_and_catalog() -> (Lake, Catalog, Arc<Faulty>) {
    let env = Env::simulated(1, Instant::now());
    let memory = Arc::new(Memory::new(env.clone()));
    let faults = Faults { profile: Profile::S3, ..Faults::default() };
    let [own, counted] = [(); 2].map(|()| Faulty::new(memory.clone(), env.clone(), faults));
    let catalog = Catalog::new(
        Lake::new(counted.clone(), env.clone(), Options::default()),
        crate::Access::local(),
    );
    (Lake::new(own, env, Options::default()), catalog, counted)
}

fn row(id: i64) -> RecordBatch {
    record_batch!(("id", Int64, [id])).unwrap()
}

async fn create(lake: &Lake, name: &str) -> Table {
    let table = lake.create_table(name, &row(0).schema(), &TableOptions::default()).await.unwrap();
    table.append(row(0)).await.unwrap();
    table
}

/// The puts by which queries note the first versions of so many tables. A slow one is sent twice.
fn notes(tables: usize) -> u64 {
    tables as u64 * 11 / 10
}

/// Those of a query of Trino's that begins now.
async fn query(catalog: &Catalog) -> HeaderMap {
    let mut headers = HeaderMap::new();
    headers.insert("x-client-version", "Apache Iceberg 1.11.0".parse().unwrap());
    headers.insert("x-ledgerline-client", 7.into());
    headers.insert("authorization", "Bearer word".parse().unwrap());
    let token = catalog.begin_query().await.unwrap().token(&headers).unwrap();
    headers.insert("authorization", format!("Bearer {token}").parse().unwrap());
    Client::split_token(&mut headers);
    headers
}

async fn version_loaded(catalog: &Catalog, name: &str, headers: &HeaderMap) -> u64 {
    let answer = catalog.load(TableName::parse("default", name).unwrap(), true, headers).await;
    let answer: Value = serde_json::from_slice(&answer.unwrap().json).unwrap();
    answer["metadata"]["last-sequence-number"].as_u64().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_queries_beside_300_commits_a_second_shares_at_most_30_puts_a_second() {
    const SECONDS: u64 = 10;
    let (lake, catalog, counted) = lake_and_catalog();
    let (table, acknowledged) = (create(&lake, "t").await, std::cell::Cell::new(0));
    version_loaded(&catalog, "t", &query(&catalog).await).await;
    counted.take_counts();
    let appends = (0..300 * SECONDS).map(async |number| {
        sleep(Duration::from_millis(number * 10 / 3)).await;
        let version = table.append(row(1)).await.unwrap().version;
        acknowledged.set(acknowledged.get().max(version));
    });
    let loads = (0..50 * SECONDS).map(async |number| {
        sleep(Duration::from_millis(number * 20)).await;
        let (before, headers) = (acknowledged.get(), query(&catalog).await);
        let start = Instant::now();
        assert!(version_loaded(&catalog, "t", &headers).await >= before);
        start.elapsed()
    });
    let (_, mut waits) = futures::join!(join_all(appends), join_all(loads));
    let counts = counted.take_counts();
    waits.sort();
    println!("median {:?}, {counts:?}", waits[waits.len() / 2]);
    assert!(counts.puts + counts.creates <= 30 * SECONDS + notes(waits.len()), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_query_of_every_tables_columns_makes_a_few_requests_for_each() {
    let (lake, catalog, counted) = lake_and_catalog();
    let names = Vec::from_iter((0..200).map(|number| format!("t{number}")));
    join_all(names.iter().map(|name| create(&lake, name))).await;
    for (most_gets, most_puts) in [(16, 6), (9, 0)] {
        sleep(Duration::from_secs(60)).await;
        counted.take_counts();
        let headers = query(&catalog).await;
        for name in &names {
            assert_eq!(version_loaded(&catalog, name, &headers).await, 1);
        }
        let counts = counted.take_counts();
        println!("{counts:?}");
        assert!(counts.gets <= 200 * most_gets, "{counts:?}");
        assert!(counts.puts + counts.creates <= 200 * most_puts + notes(200), "{counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_leaves_the_bucket_two_days_after_its_load_though_its_files_stay() {
    let (lake, catalog, _) = lake_and_catalog();
    let table = create(&lake, "t").await;
    let bundles = async || {
        let listed = lake
            .logs()
            .objects()
            .list(&format!("{}/", layout::home(table.id().into())), None)
            .await;
        listed.unwrap().iter().filter(|it| it.key.ends_with(".bundle.parquet")).count()
    };
    join_all((0..100).map(|id| table.append(row(id)))).await;
    version_loaded(&catalog, "t", &HeaderMap::new()).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(bundles().await, 1);
    sleep(Duration::from_hours(48)).await;
    table.vacuum(VacuumOptions::default()).await.unwrap();
    assert_eq!(bundles().await, 0);
}
