//! A lake in memory, on Tokio's paused clock, whose data files hold a few meaningless bytes.
#![allow(dead_code, clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_bucket::testing::{Fault, Faulty, Profile};
use ledgerline_bucket::{Bucket, Hedging, Memory, Policy};
use ledgerline_cleanup::{Options, Report, Verified, vacuum_table, verify};
use ledgerline_commit::{Edit, Writer};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Attached, Basis, Change, DataFile, Definition, Error, Filter, IdSet, LiveFile, Location,
    NamedPin, Operation, Result, TableId, Time, Version, codec,
};
pub use ledgerline_kit::described;
use ledgerline_log::{Logs, Target};
use ledgerline_manifest::Shape;
use ledgerline_relay::Via;
use tokio::time::Instant;

pub const MINUTE: Duration = Duration::from_secs(60);
pub const HOUR: Duration = Duration::from_secs(3600);
pub const FULL: Options = Options { dry_run: false, full: true, trust_clock: false };

pub struct World {
    pub bucket: Arc<Memory>,
    kit: ledgerline_kit::World,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self::with(Profile::default(), seed)
    }

    /// With the delays of a bucket, whose processes have clocks of their own.
    pub fn remote(seed: u64) -> Self {
        Self::with(Profile::Express, seed)
    }

    fn with(profile: Profile, seed: u64) -> Self {
        let mut kit = ledgerline_kit::World::new(profile, seed);
        kit.policy = Policy { patience: HOUR * 24, hedge: false };
        kit.shape = Shape::TINY;
        (kit.options.timeout, kit.options.checkpoint_every) = (HOUR * 24, 6);
        Self { bucket: kit.memory.clone(), kit }
    }

    pub fn checkpointing_every(mut self, positions: u64) -> Self {
        self.kit.options.checkpoint_every = positions;
        self
    }

    /// A process that never gives up waiting, so that a stalled request is as good as a freeze.
    pub fn process(&self) -> Process {
        self.process_via(Via::Direct)
    }

    pub fn process_via(&self, via: Via) -> Process {
        self.start(via, 0)
    }

    /// A process whose machine's clock is so many seconds ahead.
    pub fn process_ahead_by(&self, seconds: i64) -> Process {
        self.start(Via::Direct, seconds)
    }

    fn start(&self, via: Via, seconds_ahead: i64) -> Process {
        let clock = move |now: Time| Time(now.0 + seconds_ahead * 1_000_000);
        let started = self.kit.process_with(via, None, clock);
        Process { logs: started.logs, writer: started.writer, faulty: started.bucket }
    }

    /// The keys under a folder of a table.
    pub async fn keys(&self, table: TableId, folder: &str) -> Vec<String> {
        self.keys_under(&format!("tables/{table}/{folder}")).await
    }

    pub async fn keys_under(&self, prefix: &str) -> Vec<String> {
        let mut keys: Vec<String> = Vec::new();
        loop {
            let page = self.bucket.list(prefix, keys.last().map(String::as_str)).await.unwrap();
            if page.is_empty() {
                return keys;
            }
            keys.extend(page.into_iter().map(|found| found.key));
        }
    }

    /// Asserts that the table holds the files of its latest version, and no others.
    pub async fn assert_no_garbage(&self, table: TableId) {
        let reader = self.process();
        let live = reader.files(table, Target::Latest).await.unwrap();
        let mut live = Vec::from_iter(live.iter().filter_map(|live| live.file.location.key(table)));
        live.sort();
        assert_eq!(self.keys(table, "data/").await, live);
        reader.verify(table).await.unwrap();
    }
}

#[derive(Clone)]
pub struct Process {
    pub logs: Logs,
    pub writer: Writer,
    pub faulty: Arc<Faulty>,
}

impl Process {
    /// Holds up its request number `step`, and all after it, for `span`. Says how many it has made.
    pub fn freeze_at(&self, step: u64, span: Duration) -> Arc<AtomicU64> {
        let (count, mut thaw) = (Arc::new(AtomicU64::new(0)), None);
        let made = count.clone();
        self.faulty.script(move |_, _| {
            if count.fetch_add(1, SeqCst) == step {
                thaw = Some(Instant::now() + span);
            }
            thaw.filter(|thaw| *thaw > Instant::now())
                .map(|thaw| Fault::Stall(thaw - Instant::now()))
        });
        made
    }

    pub async fn create(&self, name: &str, retention: Duration, grace: Duration) -> TableId {
        self.writer.create_table(name, definition(retention, grace)).await.unwrap().id.table
    }

    pub async fn upload(&self, table: TableId) -> Result<DataFile> {
        let location = Location::Own(self.writer.data_names(table).await?());
        let key = location.key(table).unwrap();
        self.logs.objects().put(&key, Bytes::from_static(b"rows"), Hedging::Idle).await?;
        Ok(described(location))
    }

    pub async fn commit(
        &self,
        table: TableId,
        change: Change,
        saw: Option<Version>,
    ) -> Result<Version> {
        Ok(self.writer.commit(vec![edit(table, change, saw)]).await?.marks[0].version)
    }

    pub async fn append(&self, table: TableId) -> Result<Version> {
        self.commit(table, adding(self.upload(table).await?), None).await
    }

    /// Replaces every file by one new one.
    pub async fn compact(&self, table: TableId) -> Result<Version> {
        let view = self.logs.view(table, Target::Latest).await?;
        let remove = ids(&view.files(&Filter::ALL).await?);
        let change =
            Change { operation: Operation::Compact, remove, ..adding(self.upload(table).await?) };
        self.commit(table, change, Some(view.mark.version)).await
    }

    /// A change that kills 30 rows, whose ids are in a file.
    pub async fn killing_many(&self, table: TableId) -> Result<Change> {
        let objects = self.logs.objects();
        let (name, first) = (objects.unique_name(), objects.env().random() >> 8);
        let rows = codec::encode(&IdSet::from_iter((0..30).map(|n| first + n * 99)));
        objects.put(&layout::file(table.into(), Area::Sets, name), rows, Hedging::Idle).await?;
        let kill = Some(Attached::File { name, checksum: None, fetched: Arc::default() });
        Ok(Change { operation: Operation::Delete, kill, ..Change::default() })
    }

    pub async fn kill_many(&self, table: TableId) -> Result<Version> {
        let saw = self.logs.view(table, Target::Latest).await?.mark.version;
        self.commit(table, self.killing_many(table).await?, Some(saw)).await
    }

    pub async fn restoring(&self, table: TableId, version: Version) -> Result<Edit> {
        let now = self.logs.view(table, Target::Latest).await?;
        let (mut revive, live) =
            (self.files(table, Target::Version(version)).await?, now.files(&Filter::ALL).await?);
        let remove = ids(&live) - ids(&revive);
        revive.retain(|old| !live.contains(old));
        let change = Change {
            operation: Operation::Restore(version),
            revive: revive.into(),
            remove,
            replaces: Some(Filter::ALL),
            ..Change::default()
        };
        Ok(edit(table, change, Some(now.mark.version)))
    }

    pub async fn restore(&self, table: TableId, version: Version) -> Result<Version> {
        Ok(self.writer.commit(vec![self.restoring(table, version).await?]).await?.marks[0].version)
    }

    pub async fn pin(
        &self,
        name: &str,
        table: TableId,
        version: Version,
        lifetime: Duration,
    ) -> Result<NamedPin> {
        let view = self.logs.view(table, Target::Version(version)).await?;
        ledgerline_cleanup::pin(&self.writer, name, &[("t".to_owned(), view)].into(), lifetime)
            .await
    }

    pub async fn files(&self, table: TableId, target: Target) -> Result<Vec<LiveFile>> {
        self.logs.view(table, target).await?.files(&Filter::ALL).await
    }

    pub async fn vacuum(&self, table: TableId) -> Report {
        vacuum_table(&self.writer, table, Options::default()).await.unwrap()
    }

    pub async fn verify(&self, table: TableId) -> Result<Verified> {
        let exists = |file: DataFile| {
            async move {
                let Some(key) = file.location.key(table) else { return Ok(()) };
                let object = self.logs.objects().get(&key, None, Hedging::Idle).await?;
                object.map(drop).ok_or_else(|| Error::missing(&key))
            }
            .boxed()
        };
        verify(&self.logs, table.into(), &exists).await
    }
}

pub fn definition(retention: Duration, grace: Duration) -> Definition {
    Definition { retention, grace, ..Definition::default() }
}

pub fn adding(file: DataFile) -> Change {
    Change { add: vec![file].into(), ..Change::default() }
}

pub fn edit(table: TableId, change: Change, saw: Option<Version>) -> Edit {
    let basis = saw.map(|version| Basis { version, read: None, seen: None });
    Edit { table, name: "t".to_owned(), change: Some(Arc::new(change)), basis }
}

pub fn ids(files: &[LiveFile]) -> IdSet {
    files.iter().map(|live| live.id).collect()
}
