//! Gives an empty lake its tables and their history, in the shape that [`Past`] describes.
//!
//! The commits are real: the shipped committer writes them, with segments and checkpoints of the
//! usual size. It does so in memory and under a clock that runs through last month, and the result
//! is copied to the store. The data files that those commits name were never written.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Error, Lake, Options, Rows, Table, TableOptions, Time, VacuumOptions, Via};
use ledgerline_bucket::{Bucket, Env, Hedging, Memory, Objects, Policy};
use ledgerline_commit::Edit;
use ledgerline_format::{
    Attached, Basis, Bounds, Change, ColumnBounds, DataFile, Definition, FileName, KeySet,
    Location, Operation, Value,
};
use ledgerline_relay::Relay;
use parking_lot::Mutex;

use crate::keyed;
use crate::past::{PIN, PINNED_TICK, Past, ROWS, TICKS};
use crate::rows::{BLOCK, SCHEMA, table_name};
use crate::workload::{History, Workload};

/// Holds the time of the first tick, and marks the lake as ready.
const DAWN: &str = "bench/dawn";
/// Keys and days of the history are negative, so that nothing real is mistaken for it.
pub const FIRST_ID: i64 = -(1 << 60);
pub const FIRST_DAY: i64 = -(1 << 30);
const SMALL_BYTES: u64 = 12_000;
/// Large enough for compaction to leave alone.
const LARGE_BYTES: u64 = 256 << 20;
const UPSERT_KEYS: u64 = 100;
/// As many as two relays call their busiest.
const BUSY_TABLES: usize = 32;
const AT_ONCE: usize = 512;
const LEAST_ROWS_PER_LOADER: u64 = 10_000_000;
const MOST_LOADERS: u64 = 16;

/// When a prepared lake's history began.
pub async fn dawn(bucket: Arc<dyn Bucket>) -> Result<Option<Time>> {
    let Some(object) = plain(bucket).get(DAWN, None, Hedging::Idle).await? else { return Ok(None) };
    Ok(Some(Time(serde_json::from_slice(&object.bytes)?)))
}

pub fn plain(bucket: Arc<dyn Bucket>) -> Objects {
    Objects::new(bucket, Env::system(), Policy { hedge: false, ..Policy::default() })
}

fn direct(bucket: Arc<dyn Bucket>, env: Env) -> Lake {
    Lake::new(bucket, env, Options { via: Via::Direct, hedge: false, ..Options::default() })
}

pub async fn preload(workload: &Workload, store: Arc<dyn Bucket>) -> Result<Time> {
    ensure!(dawn(store.clone()).await?.is_none(), "this lake has been used: give a new one");
    let (past, began) = (Past::of(workload), Instant::now());
    let behind = Arc::new(Mutex::new(past.span(TICKS)));
    let (wall, lag) = (Env::system(), behind.clone());
    let env = Env::seeded(rand::random(), move || wall.now() - *lag.lock());
    let (dawn, memory) = (env.now(), Arc::new(Memory::new(env.clone())));

    let lake = direct(memory.clone(), env.clone());
    let tables = create_tables(&lake, workload).await?;
    for tick in 0..TICKS {
        if !past.tick.is_zero() {
            // A checkpoint may be reading the clock, and a leap meanwhile would leave it behind.
            lake.logs().objects().prepare_to_stamp().await?;
            // A dense tick may take longer to write than it lasts, and the clock must not go back.
            let mut behind = behind.lock();
            *behind = Env::system().now().since(dawn + past.span(tick)).min(*behind);
        }
        let spells = |rank| past.spells(rank, tick)..past.spells(rank, tick + 1);
        let busy = tables.iter().enumerate().take_while(|(rank, _)| past.spells(*rank, TICKS) > 0);
        let busy = busy.filter(|(rank, _)| !spells(*rank).is_empty()).map(|(rank, table)| {
            let History { per_segment, upsert_every, .. } = workload.history;
            let (table, spell, compacts) = (table.clone(), past.spell, past.compacts);
            let scribe = Scribe { table, spell, per_segment, upsert_every, compacts };
            tokio::spawn(scribe.write(spells(rank)))
        });
        try_join_all(busy).await?.into_iter().collect::<Result<()>>()?;
        if tick == PINNED_TICK {
            pin(&lake, workload).await?;
        }
    }
    *behind.lock() = Duration::ZERO;
    if !workload.changes_by_key() {
        load_rows(&past, &tables, workload.lake.days).await?;
    }
    // Or the first cleanup of the run would have a month's work to do.
    try_join_all(
        tables[..workload.lake.hot_tables].iter().map(|it| it.vacuum(VacuumOptions::default())),
    )
    .await?;
    ledgerline_cleanup::vacuum_lake_log(lake.writer(), VacuumOptions::default()).await?;
    // The history was written with no relay, and one would have left this.
    let busy = tables.iter().take(BUSY_TABLES).map(|table| table.id().into());
    Relay::list_as_busy(lake.logs().objects(), &Vec::from_iter(busy)).await?;
    lake.close().await;
    let written = began.elapsed();

    let (objects, copied) = (plain(store.clone()), Instant::now());
    let count = copy(&memory, &objects).await?;
    eprintln!(
        "Loaded {} tables, the hottest with {} commits: {written:.1?} to write, {:.1?} to copy \
         {count} objects",
        tables.len(),
        past.version(0, TICKS),
        copied.elapsed()
    );
    if workload.changes_by_key() {
        load_keyed_rows(store, workload.changes.rows).await?;
    }
    objects.put(DAWN, dawn.0.to_string().into(), Hedging::Idle).await?;
    Ok(dawn)
}

/// Shortens the hot tables' retention, so that their history begins to expire at `start`.
///
/// This is a step of its own, since nobody knows beforehand how long the loading will take.
pub async fn begin_expiry(
    workload: &Workload,
    store: Arc<dyn Bucket>,
    dawn: Time,
    start: f64,
) -> Result<()> {
    if !workload.history.expires {
        return Ok(());
    }
    let lake = direct(store, Env::system());
    let start = Time(0) + Duration::from_secs_f64(start);
    let shorten = async |rank| {
        let table = lake.table(&table_name(rank)).await?;
        table.configure(Some(start.since(dawn)), None, None, BTreeMap::new()).await
    };
    try_join_all((0..workload.lake.hot_tables).map(shorten)).await?;
    lake.close().await;
    Ok(())
}

async fn create_tables(lake: &Lake, workload: &Workload) -> Result<Vec<Table>> {
    let (schema, partition_by) = match workload.changes_by_key() {
        true => (&keyed::SCHEMA, Vec::new()),
        false => (&SCHEMA, vec!["day".to_owned()]),
    };
    // A key index is built from data files, and those of a history do not exist.
    let is_indexed = Past::of(workload).spells(0, TICKS) == 0;
    let options = TableOptions {
        partition_by,
        properties: [("key-index".to_owned(), is_indexed.to_string())].into(),
        key: vec!["id".to_owned()],
        retention: Duration::from_secs(workload.lake.retention_s),
        grace: Duration::from_secs(workload.lake.grace_s),
        ..TableOptions::default()
    };
    let create = async |rank| lake.create_table(&table_name(rank), schema, &options).await;
    Ok(stream::iter(0..workload.lake.tables).map(create).buffered(32).try_collect().await?)
}

async fn pin(lake: &Lake, workload: &Workload) -> Result<()> {
    let names: Vec<_> = (0..workload.lake.hot_tables).map(table_name).collect();
    let snapshot = lake.snapshot(Some(&names), None).await?;
    snapshot.pin(PIN, Duration::from_hours(365 * 24)).await?;
    Ok(())
}

async fn load_rows(past: &Past, tables: &[Table], days: usize) -> Result<()> {
    let loaded = tables.iter().zip((0..).map_while(|rank| past.loaded(rank)));
    let load = async |(table, lot): (&Table, crate::rows::Lot)| {
        anyhow::Ok(table.append(lot.by_key(0, days)?).await?)
    };
    try_join_all(loaded.map(load)).await.map(drop)
}

/// Writes straight to the store, in parallel streams that each fill several files, as one commit.
async fn load_keyed_rows(store: Arc<dyn Bucket>, rows: u64) -> Result<()> {
    let (lake, began, blocks) = (direct(store, Env::system()), Instant::now(), rows / BLOCK);
    let table = lake.table(&table_name(0)).await?;
    let streams = rows.div_ceil(LEAST_ROWS_PER_LOADER).min(MOST_LOADERS);
    let stages = (0..streams).map(|number| {
        let block =
            |block| keyed::block(block, 0).map_err(|it| Error::InvalidInput(it.to_string()));
        let own = blocks * number / streams..blocks * (number + 1) / streams;
        let (table, rows) = (table.clone(), Rows::stream(stream::iter(own).map(block)));
        tokio::spawn(async move { table.stage(rows).await })
    });
    let staged = try_join_all(stages).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    table.commit(staged).await?;
    lake.close().await;
    eprintln!("Loaded {rows} rows in {:.1?}", began.elapsed());
    Ok(())
}

pub async fn keys_under(bucket: &dyn Bucket, prefix: &str) -> Result<Vec<String>> {
    let mut keys = Vec::<String>::new();
    loop {
        let page = bucket.list(prefix, keys.last().map(String::as_str)).await?;
        if page.is_empty() {
            return Ok(keys);
        }
        keys.extend(page.into_iter().map(|listed| listed.key));
    }
}

async fn copy(memory: &Memory, store: &Objects) -> Result<usize> {
    let mut keys = keys_under(memory, "").await?;
    // In order, the keys would all go to one prefix at a time, and meet its rate limit.
    rand::seq::SliceRandom::shuffle(keys.as_mut_slice(), &mut rand::rng());
    let mut puts = tokio::task::JoinSet::new();
    for key in &keys {
        if puts.len() >= AT_ONCE {
            puts.join_next().await.transpose()?.transpose()?;
        }
        let Some(object) = memory.get(key, None).await? else { continue };
        let (store, key) = (store.clone(), key.clone());
        puts.spawn(async move { store.put(&key, object.bytes, Hedging::Idle).await });
    }
    puts.join_all().await.into_iter().collect::<ledgerline::Result<()>>()?;
    Ok(keys.len())
}

/// Writes one table's history.
struct Scribe {
    table: Table,
    spell: u64,
    per_segment: usize,
    upsert_every: u64,
    compacts: bool,
}

impl Scribe {
    async fn write(self, spells: std::ops::Range<u64>) -> Result<()> {
        let phantoms = Phantoms::of(&self.table).await?;
        let bytes = if self.compacts { SMALL_BYTES } else { LARGE_BYTES };
        for spell in spells {
            let rows = spell * self.spell * ROWS..(spell + 1) * self.spell * ROWS;
            let starts: Vec<_> = rows.clone().step_by(ROWS as usize).collect();
            for segment in starts.chunks(self.per_segment) {
                let append = |first: &u64| {
                    self.append(phantoms.file(spell, *first..first + ROWS, bytes), first / ROWS)
                };
                try_join_all(segment.iter().map(append)).await?;
                self.let_checkpoints_keep_up().await?;
            }
            if self.compacts {
                // Each commit adds one file, so versions and files count up together.
                let first = spell * (self.spell + 1);
                let file = phantoms.file(spell, rows.clone(), LARGE_BYTES);
                let change = Change {
                    operation: Operation::Compact,
                    add: vec![DataFile { stored_ids: Some((rows.start, rows.end - 1)), ..file }]
                        .into(),
                    remove: (first..first + self.spell).collect(),
                    ..Change::default()
                };
                self.commit(
                    change,
                    Some(Basis { version: first + self.spell, read: None, seen: None }),
                )
                .await?;
            }
        }
        Ok(())
    }

    async fn append(&self, file: DataFile, number: u64) -> ledgerline::Result<()> {
        let change = Change { add: vec![file].into(), ..Change::default() };
        if number.checked_rem(self.upsert_every) != Some(0) {
            return self.commit(change, None).await;
        }
        let keys = key_hashes(number * UPSERT_KEYS..(number + 1) * UPSERT_KEYS);
        let keys = Some(Attached::Inline(keys));
        let head = self.table.lake().logs().log(self.table.id()).recent(Duration::MAX).await?;
        let basis = Basis { version: head.state.table.mark.version, read: None, seen: None };
        self.commit(Change { operation: Operation::Upsert, keys, ..change }, Some(basis)).await
    }

    async fn commit(&self, change: Change, basis: Option<Basis>) -> ledgerline::Result<()> {
        let (table, name) = (self.table.id(), self.table.name().to_owned());
        let edit = Edit { table, name, change: Some(Arc::new(change)), basis };
        self.table.lake().writer().commit(vec![edit]).await.map(drop)
    }

    /// In memory, commits can outrun checkpoints as they never would on a store.
    async fn let_checkpoints_keep_up(&self) -> Result<()> {
        let writer = self.table.lake().writer();
        let log = writer.logs().log(self.table.id());
        let state = &log.cached().context("a log that was written to has a head")?.state;
        let lag = state.position - state.checkpoints.newest().map_or(0, |newest| newest.position);
        if lag > 2 * Options::default().checkpoint_every {
            writer.checkpoint(&log, &*log.refresh().await?).await?;
        }
        Ok(())
    }
}

/// The hashes of these made-up keys.
pub fn key_hashes(keys: std::ops::Range<u64>) -> KeySet {
    keys.map(|key| xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes())).collect()
}

/// Describes files that are never written, as their writer would.
pub struct Phantoms {
    definition: Arc<Definition>,
    names: Arc<dyn Fn() -> FileName + Send + Sync>,
}

impl Phantoms {
    pub async fn of(table: &Table) -> Result<Self> {
        let definition = table.lake().writer().definition(table.id()).await?;
        Ok(Self { definition, names: table.lake().folder(table.id()).await?.names })
    }

    /// The large file with this place in load order. Its length and two of its columns' bounds are
    /// random, so that a list of them packs no better than a real one.
    pub fn numbered(&self, number: u64, day: u64) -> DataFile {
        let bytes = LARGE_BYTES + rand::random_range(0..LARGE_BYTES / 8);
        let mut file = self.file(day, number * ROWS..(number + 1) * ROWS, bytes);
        for bounds in &mut file.bounds.0[2..4] {
            let [low, span] = rand::random::<[u32; 2]>().map(i64::from);
            (bounds.min, bounds.max) = (Some(Value::Int(low)), Some(Value::Int(low + span)));
        }
        file
    }

    fn file(&self, day: u64, rows: std::ops::Range<u64>, bytes: u64) -> DataFile {
        describe(&self.definition, (self.names)(), day, rows, bytes)
    }
}

fn describe(
    definition: &Definition,
    name: FileName,
    day: u64,
    rows: std::ops::Range<u64>,
    bytes: u64,
) -> DataFile {
    let day = FIRST_DAY + day as i64;
    let ids = (FIRST_ID + rows.start as i64, FIRST_ID + rows.end as i64 - 1);
    let numbers =
        [ids, (day, day), (0, 0), (0, 39_999)].map(|(a, b)| (Value::Int(a), Value::Int(b)));
    let depots = (Value::Bytes("Antwerp".into()), Value::Bytes("Tacoma".into()));
    let ranges = numbers.into_iter().chain([depots, (Value::Int(day), Value::Int(day))]);
    let fields = definition.fields.iter().map(|field| field.id);
    let columns = fields.chain(definition.partition_by.iter().map(|field| field.id));
    let bounds = columns.zip(ranges).map(|(column, (min, max))| ColumnBounds {
        column,
        min: Some(min),
        max: Some(max),
        nulls: false,
        values: true,
        null_count: 0,
    });
    DataFile {
        location: Location::Own(name),
        bytes,
        rows: rows.end - rows.start,
        revision: definition.revision,
        bounds: Bounds(bounds.collect()),
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    }
}

/// Whether this is a file of the history, and so was never written.
pub fn is_phantom(file: &DataFile) -> bool {
    file.bounds.0.iter().any(|column| matches!(column.max, Some(Value::Int(..0))))
}
