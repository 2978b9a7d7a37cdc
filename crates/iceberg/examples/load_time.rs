//! Times loads of a table of 100,000 files that is taking 300 commits a second.
//!
//! `cargo run --release -p ledgerline-iceberg --example load_time -- --lake s3://corvid/loads`
//!
//! The commits name files that do not exist, which a load has no need to open.

use std::error::Error;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use arrow::datatypes::{DataType, Field, Schema};
use clap::Parser;
use ledgerline::{Lake, Operation, Options, Table, TableOptions, Via};
use ledgerline_format::{Basis, Bounds, Change, ColumnBounds, DataFile, Location, Value};
use ledgerline_manifest::attach_ids;
use ledgerline_serve::{DefaultToken, Listen};

const COLUMNS: i32 = 8;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    lake: String,
    #[arg(long, default_value_t = 100_000)]
    files: i64,
    /// Commits a second.
    #[arg(long, default_value_t = 300)]
    rate: u32,
    /// One commit in this many deletes a row of an old file. 0 is none.
    #[arg(long, default_value_t = 20)]
    delete_every: i64,
    #[arg(long, default_value_t = 40)]
    loads: usize,
}

async fn append(table: Table, numbers: std::ops::Range<i64>) -> ledgerline::Result<()> {
    let file = |number: i64| {
        let (min, max) = (Some(Value::Int(number * 100)), Some(Value::Int(number * 100 + 99)));
        let column =
            ColumnBounds { column: 0, min, max, nulls: false, values: true, null_count: 0 };
        let bounds = (1..=COLUMNS).map(|id| ColumnBounds { column: id, ..column.clone() });
        let location = Location::Own(table.lake().logs().objects().unique_name());
        let bounds = Bounds(bounds.collect());
        DataFile {
            location,
            bytes: 4096,
            rows: 100,
            revision: 0,
            bounds,
            stored_ids: None,
            amends: false,
            seal: None,
            within: None,
        }
    };
    let change = Change { add: numbers.map(file).collect(), ..Change::default() };
    table.commit_change(change, None).await.map(drop)
}

async fn delete(table: Table, row: u64) -> ledgerline::Result<()> {
    let basis = Basis { version: table.version().await?, read: None, seen: None };
    let kill = attach_ids(table.lake().logs().objects(), table.id(), [row].into()).await?;
    let change = Change { operation: Operation::Delete, kill, ..Change::default() };
    table.commit_change(change, Some(basis)).await.map(drop)
}

async fn time_load(address: SocketAddr) -> Result<u128, Box<dyn Error>> {
    let (client, start) = (reqwest::Client::new(), Instant::now());
    let url = format!("http://{address}/v1/namespaces/default/tables/hot");
    let response = client.get(url).send().await?;
    let (status, body) = (response.status(), response.text().await?);
    if status.is_success() { Ok(start.elapsed().as_millis()) } else { Err(body.into()) }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let Args { lake: uri, files, rate, delete_every, loads } = Args::parse();
    let lake = Lake::open(&uri, Options { create: true, via: Via::Direct, ..Options::default() })?;
    let fields = (0..COLUMNS).map(|n| Field::new(format!("c{n}"), DataType::Int64, true));
    let schema = Schema::new(Vec::from_iter(fields));
    let table = lake.create_table("hot", &schema, &TableOptions::default()).await?;
    for start in (0..files).step_by(1000) {
        append(table.clone(), start..start + 1000).await?;
    }

    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let listen = Listen { listen: address.to_string(), ..Listen::loopback() };
    let default_token = DefaultToken { no_token: true };
    let users = Default::default();
    let args =
        ledgerline_iceberg::Args { listen, token: None, read_token: None, default_token, users };
    let apart = Lake::open(&uri, Options::default())?;
    tokio::spawn(ledgerline_iceberg::Server::bind(apart, args).await?.run(std::future::pending()));

    let (writer, first, began) = (table.clone(), table.version().await?, Instant::now());
    tokio::spawn(async move {
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / rate);
        for number in files.. {
            ticks.tick().await;
            match number.checked_rem(delete_every) {
                Some(0) => {
                    tokio::spawn(delete(writer.clone(), (number * 7919 % (files * 100)) as u64))
                }
                _ => tokio::spawn(append(writer.clone(), number..number + 1)),
            };
        }
    });

    tokio::time::sleep(Duration::from_secs(10)).await;
    let mut millis = Vec::new();
    for _ in 0..=loads {
        tokio::time::sleep(Duration::from_secs(1)).await;
        millis.push(time_load(address).await?);
    }
    let achieved = (table.version().await? - first) as f64 / began.elapsed().as_secs_f64();
    println!("{achieved:.0} commits/s; the first load took {} ms", millis.remove(0));
    millis.sort_unstable();
    println!("the later loads, in ms: {millis:?}");
    Ok(())
}
