//! The lakes in `tests/golden`: every release must read them, and no damage to them may panic.
#![allow(clippy::unwrap_used, clippy::panic, reason = "these are tests")]

mod fuzz;
mod make;
mod mutate;
mod requests;
mod resolves;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use ledgerline::arrow::array::RecordBatch;
use ledgerline::arrow::util::display::array_value_to_string;
use ledgerline::{
    Error, Lake, Options, Result, ScanOptions, Settings, Table, TableView, Target, Time,
    VacuumOptions,
};
use ledgerline_bucket::{Bucket, Env, Memory};
use ledgerline_expr::sql;
use ledgerline_format::codec::decode;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Action, Filter, Location, Place, Record, Root, Segment, WriteSet};
use tokio::time::Instant;

/// 2026-01-01, when the lakes were written by their own clocks.
const WRITTEN: Time = Time(1_767_225_600_000_000);
const DAY: Duration = Duration::from_hours(24);

/// A lake's objects, by key.
type Objects = BTreeMap<String, Bytes>;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/golden")
}

/// Those that were written in memory. The Python tests have the others.
fn releases() -> Vec<PathBuf> {
    let folders = root().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut folders: Vec<_> = folders.filter(|path| path.join("lake").is_dir()).collect();
    folders.sort();
    assert!(!folders.is_empty());
    folders
}

fn load(folder: &Path, prefix: &str) -> Objects {
    let mut objects = Objects::new();
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let key = format!("{prefix}{}", entry.file_name().display());
        if entry.path().is_dir() {
            objects.extend(load(&entry.path(), &format!("{key}/")));
        } else {
            objects.insert(key, std::fs::read(entry.path()).unwrap().into());
        }
    }
    objects
}

fn env(seed: u64, from: Time) -> Env {
    let began = Instant::now();
    Env::seeded(seed, move || from + began.elapsed())
}

/// With these, a few files make every kind of manifest piece.
fn options() -> Options {
    Options { manifest_shape: ledgerline_manifest::Shape::TINY, ..Options::default() }
}

/// A copy in memory, a month after it was written.
async fn open(objects: &Objects) -> Lake {
    open_at(objects, WRITTEN + DAY * 30).await
}

async fn open_at(objects: &Objects, time: Time) -> Lake {
    let env = env(2, time);
    let bucket = Arc::new(Memory::new(env.clone()));
    for (key, bytes) in objects {
        bucket.put(key, bytes.clone()).await.unwrap();
    }
    Lake::new(bucket, env, options())
}

/// All that a lake says, as text. Only an error in the format or in its reader can change it.
async fn transcript(lake: &Lake) -> Result<String> {
    let mut out = String::new();
    for table in lake.tables().await? {
        writeln!(out, "# table {}", table.name()).unwrap();
        transcribe_table(&mut out, &table).await?;
    }
    for pin in lake.pins().await? {
        for (name, view) in lake.pinned(&pin.name, None).await?.tables() {
            writeln!(out, "# pin {} of {name}", pin.name).unwrap();
            transcribe_view(&mut out, view).await?;
        }
    }
    Ok(out)
}

async fn transcribe_table(out: &mut String, table: &Table) -> Result<()> {
    let Settings { key, partition_by, .. } = Settings::of(&*table.definition().await?);
    let writer = table.writer("gps-7").await?;
    writeln!(out, "key {key:?}, partition by {partition_by:?}").unwrap();
    writeln!(out, "gps-7: epoch {}, sequence {:?}", writer.epoch, writer.sequence).unwrap();
    for entry in table.history(100).await? {
        writeln!(out, "{:?} {}", entry.operation, entry.id).unwrap();
        let view = table.view(Target::AsOf(entry.timestamp)).await?;
        transcribe_view(out, &view).await?;
    }
    if let Err(Error::Expired(_)) = table.scan(ScanOptions::version(0)).await {
        writeln!(out, "version 0 has expired").unwrap();
    }
    Ok(())
}

async fn transcribe_view(out: &mut String, view: &TableView) -> Result<()> {
    let names: Vec<_> = view.schema().fields().iter().map(|field| field.name().as_str()).collect();
    let (version, Time(time)) = (view.version(), view.timestamp());
    writeln!(out, "  version {version} at {time}: {}", names.join(" | ")).unwrap();
    let batches: Vec<_> = view.scan(None, None)?.stream().try_collect().await?;
    let mut rows: Vec<_> = batches.iter().flat_map(lines).collect();
    rows.sort();
    rows.iter().for_each(|row| writeln!(out, "    {row}").unwrap());
    let some = view.scan(None, Some(sql("id >= 3")))?.count().await?;
    writeln!(out, "    ({some} with id >= 3)").unwrap();
    Ok(())
}

fn lines(batch: &RecordBatch) -> impl Iterator<Item = String> {
    (0..batch.num_rows()).map(|row| {
        let cells = batch.columns().iter().map(|cells| array_value_to_string(cells, row));
        cells.map(Result::unwrap_or_default).collect::<Vec<_>>().join(" | ").trim_end().to_owned()
    })
}

/// Upgrades a lake, writes on top of it, checkpoints it and cleans it.
async fn carry_on(lake: &Lake) -> Result<()> {
    lake.upgrade(Default::default(), |_, _| ()).await?;
    for table in lake.tables().await? {
        table.update(vec![("id".to_owned(), sql("id + 100"))], Some(sql("id = 3"))).await?;
        make::checkpoint(lake, table.id().into()).await?;
    }
    lake.vacuum(VacuumOptions::default(), |_, _| ()).await?;
    lake.verify(|_, _| ()).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn every_golden_lake_reads_as_it_did_and_can_be_carried_on() {
    for release in releases() {
        let lake = open(&load(&release.join("lake"), "")).await;
        let expected = std::fs::read_to_string(release.join("expected.txt")).unwrap();
        let found = transcript(&lake).await.unwrap();
        for (number, (found, expected)) in (1..).zip(found.lines().zip(expected.lines())) {
            assert_eq!(found, expected, "line {number} of {}/expected.txt", release.display());
        }
        assert_eq!(found.len(), expected.len());
        lake.verify(|_, _| ()).await.unwrap();
        carry_on(&lake).await.unwrap();
    }
}

/// A reader passes over both, so no transcript would show that they had become unreadable.
#[test]
fn the_lake_holds_a_reservation_and_write_sets() {
    let objects = load(&root().join("0.2/lake"), "");
    let roots = Vec::from_iter(objects.values().filter_map(|bytes| decode::<Root>(bytes).ok()));
    let reserved = roots.iter().flat_map(|root| root.state.table.reserved.in_force(WRITTEN));
    assert!(reserved.into_iter().any(|(held, _)| held.id == 7 && held.files.len() == 2));

    let mut traced = 0;
    for root in &roots {
        for named in root.stretch.iter().flat_map(|stretch| &stretch.write_sets) {
            // Cleanup takes a write set along with the retired root that wrote it.
            let key = layout::file(root.log, Area::Checkpoints, named.name);
            let Some(bytes) = objects.get(&key) else { continue };
            let WriteSet(changes) = decode(bytes).unwrap();
            assert_eq!((changes[0].0, changes[changes.len() - 1].0), (named.first, named.last));
            traced += 1;
        }
    }
    assert!(traced > 0);
}

#[tokio::test(start_paused = true)]
async fn a_lake_holds_files_in_segments_in_a_pack_and_copied_out() {
    let objects = load(&root().join("0.3/lake"), "");
    let mut found = BTreeSet::new();
    for table in open(&objects).await.tables().await.unwrap() {
        let files = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
        let places = files.iter().filter_map(|live| live.file.place());
        let is_there = |place: &Place| objects.contains_key(&place.key(table.id()));
        found.extend(places.map(|place| (place.pack.is_some(), is_there(place))));
    }
    assert_eq!(found, [(false, false), (false, true), (true, true)].into());
}

/// No transcript shows these either.
#[tokio::test(start_paused = true)]
async fn the_lake_holds_a_namespace_chunks_and_a_summary() {
    let objects = load(&root().join("0.2/lake"), "");
    let lake = open(&objects).await;
    let catalog = &lake.logs().lake().refresh().await.unwrap().state.catalog;
    assert_eq!(catalog.namespaces["sales"]["owner"], "Ada");

    let segments = objects.values().filter_map(|bytes| decode::<Segment>(bytes).ok());
    let mut lists = segments.flat_map(|it| it.records).filter_map(|record| match record {
        Record::Accepted { action: Action::Change(change), .. } => Some(change.add.clone()),
        _ => None,
    });
    let names = (0..2049).map(|n| Location::Imported(format!("s3://old/{n}")));
    assert!(lists.find(|list| list.is_long()).unwrap().into_iter().map(|it| it.location).eq(names));

    // Without the segments that a summary covers, only the summary can give the latest version.
    let table = catalog.names["sales.filled"].into();
    let mut cut = objects.clone();
    assert!(cut.remove(&layout::segment(table, 6)).is_some());
    let version = async |lake: &Lake| {
        lake.snapshot(Some(&["sales.filled".into()]), None)
            .await
            .unwrap()
            .table("sales.filled")
            .unwrap()
            .version()
    };
    // A short log's summary is used only while it is new.
    let written = lake.logs().log(table).refresh().await.unwrap().state.time;
    assert_eq!(version(&open_at(&cut, written).await).await, version(&lake).await);
}
