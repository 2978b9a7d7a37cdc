//! A table's history without a log, and a bucket that counts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Bucket, Creation, Env, Failure, Listed, Memory, Object, Objects, Policy};
use ledgerline_format::{
    Action, Change, ClientId, ColumnBounds, ColumnId, Commit, Definition, Operation,
    PartitionField, Record, RequestId, State, TableId, Time, Transform, Value,
};
use parking_lot::Mutex;

pub const TABLE: TableId = TableId(7);
pub const PARTITION: ColumnId = 100;

/// Numbers changes as a log would.
#[derive(Default)]
pub struct History(State);

impl History {
    /// The commit that creates a table partitioned by [`PARTITION`].
    pub fn create(&mut self) -> Vec<Commit> {
        let partition = PartitionField { id: PARTITION, source: 1, transform: Transform::Identity };
        let (next_column, partition_by) = (PARTITION + 1, vec![partition]);
        let definition = Definition { next_column, partition_by, ..Definition::default() };
        let definition = Some(Arc::new(definition));
        self.commit(Change { operation: Operation::Create, definition, ..Change::default() })
    }

    pub fn commit(&mut self, change: Change) -> Vec<Commit> {
        let id = RequestId { stamp: Time(0), client: ClientId(0), sequence: 0 };
        let record = Record::Accepted {
            id,
            action: Action::Change(Arc::new(change)),
            part: None,
            time: None,
        };
        let mut commits = Vec::new();
        self.0.record(&record, &mut commits);
        commits
    }
}

pub fn between(column: ColumnId, min: Value, max: Value) -> ColumnBounds {
    ColumnBounds {
        column,
        min: Some(min),
        max: Some(max),
        nulls: false,
        values: true,
        null_count: 0,
    }
}

/// What was asked of a bucket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bill {
    pub gets: u64,
    pub read: u64,
    pub puts: u64,
    pub written: u64,
}

/// A bucket in memory that keeps a bill, and can be slow to read.
#[derive(Debug)]
pub struct Metered {
    memory: Memory,
    bill: Mutex<Bill>,
    /// The wait for a get of so many bytes.
    pub wait: Mutex<fn(usize) -> Duration>,
}

impl Metered {
    pub fn new() -> (Arc<Self>, Objects) {
        let env = Env::seeded(1, || Time(1_800_000_000_000_000));
        let wait = Mutex::new((|_| Duration::ZERO) as fn(usize) -> Duration);
        let bucket =
            Arc::new(Self { memory: Memory::new(env.clone()), bill: Mutex::default(), wait });
        (bucket.clone(), Objects::new(bucket, env, Policy::default()))
    }

    /// The bill since the last one.
    pub fn bill(&self) -> Bill {
        std::mem::take(&mut self.bill.lock())
    }
}

#[async_trait]
impl Bucket for Metered {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let object = self.memory.get(key, range).await?;
        let bytes = object.as_ref().map_or(0, |object| object.bytes.len());
        self.bill.lock().gets += 1;
        self.bill.lock().read += bytes as u64;
        let wait = self.wait.lock()(bytes);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        Ok(object)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.memory.create(key, bytes).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.bill.lock().puts += 1;
        self.bill.lock().written += bytes.len() as u64;
        self.memory.put(key, bytes).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.memory.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.memory.list(prefix, after).await
    }

    fn is_remote(&self) -> bool {
        !self.wait.lock()(0).is_zero()
    }
}
