//! Rows go into files and come back, in every type and under every change of schema.

#![allow(clippy::unwrap_used, clippy::panic)]

mod damage;
mod expressions;
mod inputs;
mod large;
mod names;
mod positions;
mod pruning;
mod round_trip;
mod uuids;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat_batches;
use futures::{TryStreamExt, stream};
use ledgerline_bucket::{Env, Memory, Objects, Policy};
use ledgerline_data::{Folder, Reader, Shape, Source, TableOptions, WriteOptions, Writer, define};
use ledgerline_format::{LiveFile, Location, Result, TableId};

const TABLE: TableId = TableId(1);

struct Fixture {
    objects: Objects,
    shape: Shape,
    options: WriteOptions,
    files: Vec<LiveFile>,
}

impl Fixture {
    fn new(like: &RecordBatch, partition_by: &[&str]) -> Self {
        let partition_by = partition_by.iter().map(ToString::to_string).collect();
        let options = TableOptions { partition_by, ..TableOptions::default() };
        let definition = define(&like.schema(), &options).unwrap();
        Self {
            objects: Objects::new(
                Arc::new(Memory::new(Env::system())),
                Env::system(),
                Policy::default(),
            ),
            options: WriteOptions::of(&definition).unwrap(),
            shape: Shape::new(Arc::new(definition)),
            files: Vec::new(),
        }
    }

    async fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let objects = self.objects.clone();
        let names = Arc::new(move || objects.unique_name());
        let folder = Folder { objects: self.objects.clone(), table: TABLE, names };
        let mut writer = Writer::new(folder, self.shape.clone(), self.options)?;
        match self.options.store_row_ids {
            true => writer.write_shaped(batch).await?,
            false => writer.write(batch).await?,
        }
        for file in writer.finish().await? {
            let first_row = self.files.iter().map(|live| live.file.rows).sum();
            self.files.push(LiveFile { id: self.files.len() as u64, first_row, file });
        }
        Ok(())
    }

    fn source(&self, location: &Location) -> Source {
        let key = match location {
            Location::Imported(key) => key.clone(),
            own => own.key(TABLE).unwrap(),
        };
        Source { objects: self.objects.clone(), key }
    }

    async fn read(&self, reader: Reader, files: &[LiveFile]) -> Result<RecordBatch> {
        let schema = reader.schema().clone();
        let files: Vec<_> =
            files.iter().map(|f| Ok((f.clone(), self.source(&f.file.location)))).collect();
        let batches: Vec<_> = reader.read(stream::iter(files)).try_collect().await?;
        Ok(concat_batches(&schema, &batches).unwrap())
    }

    async fn read_all(&self) -> Result<RecordBatch> {
        self.read(Reader::new(&self.shape, &self.shape.names(), None)?, &self.files).await
    }
}

fn batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
        .unwrap()
}

/// Builds rows from lines of JSON.
fn json(schema: &arrow::datatypes::Schema, lines: &str) -> RecordBatch {
    let reader = arrow::json::ReaderBuilder::new(Arc::new(schema.clone())).build(lines.as_bytes());
    reader.unwrap().next().unwrap().unwrap()
}

/// A schema of nullable columns, with types as Arrow prints them.
fn schema(columns: &[(&str, &str)]) -> arrow::datatypes::Schema {
    let field = |(name, kind): &(&str, &str)| {
        arrow::datatypes::Field::new(*name, kind.parse().unwrap(), true)
    };
    arrow::datatypes::Schema::new(columns.iter().map(field).collect::<Vec<_>>())
}
