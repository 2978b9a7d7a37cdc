//! A process of the lake, and the changes that it sends.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_bucket::testing::Faulty;
use ledgerline_commit::{Edit, Options, Saved, Writer};
use ledgerline_format::{
    Basis, Bounds, Change, ColumnBounds, DataFile, Definition, Location, Operation, Result,
    TableId, Value,
};
use ledgerline_log::Logs;
use ledgerline_manifest::{Shape, attach_ids, attach_keys};
use ledgerline_relay::{Network, Router, Via};

#[derive(Clone)]
pub struct Process {
    pub logs: Logs,
    pub writer: Writer,
    pub router: Arc<Router>,
    pub bucket: Arc<Faulty>,
}

impl Process {
    /// One with the usual settings, over any bucket and clock.
    pub fn new(
        objects: Objects,
        bucket: Arc<Faulty>,
        via: Via,
        network: Option<Arc<dyn Network>>,
    ) -> Self {
        Self::over(Logs::new(objects, Shape::USUAL), bucket, via, network, Options::default())
    }

    pub(crate) fn over(
        logs: Logs,
        bucket: Arc<Faulty>,
        via: Via,
        network: Option<Arc<dyn Network>>,
        options: Options,
    ) -> Self {
        let router = Router::new(logs.objects().clone(), via, network);
        let writer = Writer::new(logs.clone(), router.clone(), options);
        Self { logs, writer, router, bucket }
    }

    pub async fn create(&self, name: &str) -> TableId {
        self.writer.create_table(name, definition()).await.unwrap().id.table
    }

    /// An append of one file, which is never uploaded.
    pub async fn staged(&self, table: TableId) -> Change {
        let name = self.writer.data_names(table).await.unwrap()();
        let file = DataFile { bytes: 1, rows: 10, ..described(Location::Own(name)) };
        Change { add: vec![file].into(), ..Change::default() }
    }

    /// A write of these keys, which kills the rows with the same numbers.
    pub async fn upsert(&self, table: TableId, keys: Range<u64>, version: u64) -> Edit {
        let objects = self.logs.objects();
        let hashes = keys.clone().map(|key| key.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let change = Change {
            operation: Operation::Upsert,
            keys: attach_keys(objects, table, hashes.collect()).await.unwrap(),
            kill: attach_ids(objects, table, keys.collect()).await.unwrap(),
            ..self.staged(table).await
        };
        Edit { basis: Some(Basis { version, read: None, seen: None }), ..edit(table, change) }
    }

    pub async fn append(&self, tables: &[TableId]) -> Result<Saved> {
        let mut edits = Vec::new();
        for &table in tables {
            edits.push(edit(table, self.staged(table).await));
        }
        self.writer.commit(edits).await
    }
}

/// A file of four bytes and one row.
pub fn described(location: Location) -> DataFile {
    DataFile {
        location,
        bytes: 4,
        rows: 1,
        revision: 0,
        bounds: Default::default(),
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    }
}

pub fn edit(table: TableId, change: Change) -> Edit {
    Edit { table, name: "t".to_owned(), change: Some(Arc::new(change)), basis: None }
}

/// Says that the rows which an edit adds all hold `value` in column 1.
pub fn bound(edit: &mut Edit, value: i64) {
    let (min, max) = (Some(Value::Int(value)), Some(Value::Int(value)));
    let bounds = Bounds(
        vec![ColumnBounds { column: 1, min, max, nulls: false, values: true, null_count: 0 }]
            .into(),
    );
    let change = Arc::make_mut(edit.change.as_mut().unwrap());
    change.add.iter_mut().for_each(|file| file.bounds = bounds.clone());
}

pub fn definition() -> Definition {
    let hour = Duration::from_hours(1);
    Definition { retention: hour, grace: hour, ..Definition::default() }
}
