//! What steps cost in requests and bytes, and what damage does.
#![allow(clippy::unwrap_used)]

mod common;
#[path = "common/freight.rs"]
mod freight;

use std::sync::Arc;

use common::{History, Metered, PARTITION, TABLE};
use freight::{Freight, ROWS, SERIAL};
use ledgerline_bucket::{Bucket, Objects};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Attached, Change, Error, Filter, IdSet, Manifest, Value};
use ledgerline_manifest::{Manifests, Shape, attach_ids};
use rand::Rng;

const BIG: u64 = 100 << 20;

struct Table {
    bucket: Arc<Metered>,
    objects: Objects,
    history: History,
    freight: Freight,
    manifest: Manifest,
}

impl Table {
    async fn with_files(count: u64) -> Self {
        let (bucket, objects) = Metered::new();
        let (mut history, mut freight) = (History::default(), Freight::new(200));
        let commits = [history.create(), history.commit(freight.append(count, BIG))].concat();
        let manifests = Manifests::new(objects.clone());
        let manifest = manifests.extend(TABLE, &Manifest::default(), &commits).await.unwrap();
        bucket.bill();
        Self { bucket, objects, history, freight, manifest }
    }

    fn cold(&self) -> Manifests {
        Manifests::new(self.objects.clone())
    }

    async fn checkpoint(&mut self, change: Change) {
        let commits = self.history.commit(change);
        self.manifest = self.cold().extend(TABLE, &self.manifest, &commits).await.unwrap();
    }
}

#[tokio::test]
async fn a_plan_reads_an_index_and_a_block_or_two_by_either_order() {
    let table = Table::with_files(20_000).await;
    let serial = Filter::equals(SERIAL, Value::Int(12_345 * ROWS.cast_signed()));
    for filter in [serial, Filter::equals(PARTITION, Value::Int(77))] {
        let files = table.cold().files(TABLE, &table.manifest, &[], &filter).await.unwrap();
        let bill = table.bucket.bill();
        assert!(!files.is_empty() && bill.gets == 2 && bill.read < 150_000, "{bill:?}");
    }
}

#[tokio::test]
async fn small_tables_need_one_request_or_none() {
    for (count, gets) in [(30, 0), (2000, 1)] {
        let table = Table::with_files(count).await;
        let files = table.cold().files(TABLE, &table.manifest, &[], &Filter::ALL).await.unwrap();
        assert_eq!((files.len() as u64, table.bucket.bill().gets), (count, gets));
    }
}

#[tokio::test]
async fn scattered_removals_rewrite_no_run_and_compactors_read_no_big_one() {
    let mut table = Table::with_files(20_000).await;
    let remove = (0..200).map(|_| table.freight.random.random_range(0..20_000)).collect();
    let change = Change { remove, ..table.freight.append(300, 1 << 10) };
    table.checkpoint(change).await;
    let bill = table.bucket.bill();
    assert!(bill.puts == 1 && bill.written < 30_000, "{bill:?}");

    let small = table.cold().small_files(TABLE, &table.manifest, &[], BIG).await.unwrap();
    assert_eq!((small.len(), table.bucket.bill().gets), (300, 1));
}

#[tokio::test]
async fn a_few_more_dead_rows_leave_the_many_alone() {
    let mut table = Table::with_files(1).await;
    for (count, most_written) in [(200_000, 2_000_000), (3000, 40_000)] {
        let rows: IdSet =
            (0..count).map(|_| table.freight.random.random_range(0..1 << 28)).collect();
        let kill = attach_ids(&table.objects, TABLE, rows).await.unwrap();
        // As another process would see it.
        let name = kill.as_ref().unwrap().files()[0];
        let kill = Some(Attached::File { name, checksum: None, fetched: Arc::default() });
        table.bucket.bill();
        table.checkpoint(Change { kill, ..Change::default() }).await;
        let bill = table.bucket.bill();
        assert!(bill.puts == 1 && bill.written < most_written, "{bill:?}");
    }
    let dead = table.cold().dead_rows(TABLE, &table.manifest, &[], &[0..=1 << 20]).await.unwrap();
    let bill = table.bucket.bill();
    assert!(dead.len() > 500 && bill.read < 100_000, "{} rows for {bill:?}", dead.len());
}

#[tokio::test]
async fn dense_and_sparse_dead_rows_are_read_back_through_every_edit() {
    let (mut table, mut dead) = (Table::with_files(1).await, IdSet::new());
    for round in 0..24 {
        let random = &mut table.freight.random;
        // Around the first id, the end of the first bitmap of bitmaps, and the last id.
        let base = [0, (1 << 32) - 150_000, u64::MAX - 300_000][round % 3];
        let mut some = || {
            let first = base + random.random_range(0..200_000_u64).saturating_sub(50_000);
            let last = base + random.random_range(200_000..350_000).min(300_000);
            let share = [0.001, 0.05, 0.07, 0.4, 1.0][random.random_range(0..5)];
            IdSet::from_sorted_iter((first..=last).filter(|_| random.random_bool(share))).unwrap()
        };
        let (retired, killed) = (some() & &dead, some() - &dead);
        dead = (dead - &retired) | &killed;
        let [retire, kill] = [retired, killed].map(|ids| Some(Attached::Inline(ids)));
        table.checkpoint(Change { kill, retire, ..Change::default() }).await;
        for ids in [0..=u64::MAX, base + 70_000..=base + 140_000] {
            let (cold, ranges) = (table.cold(), [ids.clone()]);
            let read = cold.dead_rows(TABLE, &table.manifest, &[], &ranges).await.unwrap();
            assert!(read.iter().eq(dead.iter().filter(|id| ids.contains(id))), "round {round}");
        }
    }
}

#[tokio::test]
async fn a_crowd_of_handles_shares_the_memory_for_caches() {
    let mut table = Table::with_files(1).await;
    let rows = (0..600_000).map(|n| (n << 20) + table.freight.random.random_range(0..1 << 20));
    let rows = IdSet::from_sorted_iter(rows).unwrap();
    let kill = Some(Attached::Inline(rows.clone()));
    table.checkpoint(Change { kill, ..Change::default() }).await;
    for (handles, cached) in [(1, (1 << 20) + 1..64 << 20), (600, 1..(1 << 20) + 1)] {
        let crowd = Vec::from_iter((0..handles).map(|_| table.cold()));
        let dead = crowd[0].dead_rows(TABLE, &table.manifest, &[], &[0..=u64::MAX]).await.unwrap();
        assert!(dead == rows && cached.contains(&crowd[0].cached_bytes()));
    }
}

#[tokio::test]
async fn files_from_all_over_a_table_read_only_some_of_its_dead_rows() {
    let mut table = Table::with_files(1).await;
    let mut row = || table.freight.random.random_range(0..1 << 30);
    let rows = IdSet::from_sorted_iter((0..3_000_000).map(|n| n * 350 + row() % 300)).unwrap();
    let files = Vec::from_iter((0..500).map(|_| row()).map(|first| first..=first + 999));
    let expected = files.iter().map(|ids| rows.range_cardinality(ids.clone())).sum::<u64>();
    table.checkpoint(Change { kill: Some(Attached::Inline(rows)), ..Change::default() }).await;
    let whole = table.bucket.bill().written;
    assert!(whole < 4_200_000, "{whole}");

    let dead = table.cold().dead_rows(TABLE, &table.manifest, &[], &files).await.unwrap();
    let bill = table.bucket.bill();
    assert_eq!(dead.len(), expected);
    assert!(bill.read < whole && bill.gets < 40, "{bill:?} of {whole}");

    table.cold().dead_rows(TABLE, &table.manifest, &[], &files[..20]).await.unwrap();
    let bill = table.bucket.bill();
    assert!(bill.read < whole / 10, "{bill:?} of {whole}");
}

#[tokio::test]
async fn a_damaged_piece_is_named() {
    let table = Table::with_files(5000).await;
    let key = layout::file(TABLE.into(), Area::Checkpoints, table.manifest.runs[0].piece.name);
    let whole = table.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    let mut flipped = whole.to_vec();
    flipped[100] ^= 1;
    for damaged in [flipped.into(), whole.slice(..whole.len() - 1), whole.slice(..10)] {
        table.bucket.put(&key, damaged).await.unwrap();
        let plan = table.cold().files(TABLE, &table.manifest, &[], &Filter::ALL).await.map(drop);
        for outcome in [plan, table.cold().check(TABLE, &table.manifest).await] {
            assert!(matches!(outcome, Err(Error::Corrupt { key: named, .. }) if named == key));
        }
    }
}

#[tokio::test]
async fn nonsense_under_a_good_checksum_never_panics() {
    let mut table = Table::with_files(0).await;
    let kill = Some(Attached::Inline((0..40).map(|row| row * 3).collect()));
    let commits = table.history.commit(Change { kill, ..table.freight.append(10, BIG) });
    let tiny = Manifests::with_shape(table.objects.clone(), Shape::TINY);
    let manifest = tiny.extend(TABLE, &table.manifest, &commits).await.unwrap();
    let next = table.history.commit(Change { remove: (0..6).collect(), ..Change::default() });
    let mut refused = 0;
    for name in manifest.pieces() {
        let key = layout::file(TABLE.into(), Area::Checkpoints, name);
        let whole = table.bucket.get(&key, None).await.unwrap().unwrap().bytes;
        let starts = (0..whole.len()).filter(|at| whole[*at..].starts_with(b"LDGL"));
        let edges = Vec::from_iter(starts.chain([whole.len()]));
        for _ in 0..400 {
            let (random, mut piece) = (&mut table.freight.random, whole.to_vec());
            let which = random.random_range(1..edges.len());
            let frame = &mut piece[edges[which - 1]..edges[which]];
            frame[random.random_range(11..frame.len())] = random.random();
            let checksum = crc32c::crc32c(&frame[8..]);
            frame[4..8].copy_from_slice(&checksum.to_le_bytes());
            table.bucket.put(&key, piece.into()).await.unwrap();

            let cold = table.cold();
            let files = cold.files(TABLE, &manifest, &[], &Filter::Null(SERIAL)).await.map(drop);
            let extended = cold.extend(TABLE, &manifest, &next).await.map(drop);
            for outcome in [files, extended, cold.check(TABLE, &manifest).await] {
                assert!(matches!(outcome, Ok(()) | Err(Error::Corrupt { .. })), "{outcome:?}");
                refused += u32::from(outcome.is_err());
            }
        }
        table.bucket.put(&key, whole).await.unwrap();
    }
    assert!(refused > 100);
}
