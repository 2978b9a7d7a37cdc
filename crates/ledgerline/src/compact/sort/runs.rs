//! Sorted runs of rows in temporary files, as Arrow IPC streams.
//!
//! The files have no names, so they go with their process however it ends. Rows that a killed
//! process left on its disk would be out of erasure's reach.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use futures::stream::{StreamExt, TryStreamExt};
use ledgerline_data::Batches;
use ledgerline_data::memory::cannot_spill;

use super::lengths;
use super::order::{Order, Sorted};
use crate::Result;

/// What one sort has spilled.
pub struct Runs {
    order: Arc<Order>,
    merge_bytes: usize,
    /// All but the last have at least two runs.
    files: VecDeque<RunFile>,
}

/// As many runs as can be merged at once. They share a file, so that few files are open.
struct RunFile {
    file: Arc<File>,
    starts: Vec<u64>,
    /// The sum of each run's largest batch.
    merge_bytes: usize,
}

impl Runs {
    /// A merge will hold about `merge_bytes`, or else a batch from each of two runs.
    pub fn new(order: Arc<Order>, merge_bytes: usize) -> Self {
        Self { order, merge_bytes, files: VecDeque::new() }
    }

    /// Spills one run.
    pub async fn add(&mut self, mut run: Sorted) -> Result<()> {
        let mut next = run.try_next().await?;
        let Some(schema) = next.as_ref().map(|(batch, _)| batch.schema()) else { return Ok(()) };
        let has_room = |it: &mut RunFile| it.starts.len() < 2 || it.merge_bytes < self.merge_bytes;
        let mut last = self.files.pop_back_if(has_room).map_or_else(RunFile::new, Ok)?;
        last.starts.push(last.file.stream_position().map_err(cannot_spill)?);
        let writer = StreamWriter::try_new_buffered(last.file.clone(), &schema);
        let (mut writer, mut largest) = (writer.map_err(cannot_spill)?, 0);
        while let Some((batch, bytes)) = next {
            writer.write(&batch).map_err(cannot_spill)?;
            drop(batch);
            (next, largest) = (run.try_next().await?, largest.max(bytes));
        }
        writer.finish().and_then(|()| writer.flush()).map_err(cannot_spill)?;
        last.merge_bytes += largest;
        self.files.push_back(last);
        Ok(())
    }

    /// All their rows and those of a last run, which is spilled only if there are others.
    pub async fn merge_with(mut self, mut run: Sorted) -> Result<Batches> {
        while !self.files.is_empty() {
            self.add(run).await?;
            let oldest = self.files.pop_front().into_iter().flat_map(RunFile::into_runs);
            run = self.merge(oldest)?;
        }
        Ok(run.map_ok(|(batch, _)| batch).boxed())
    }

    fn merge(&self, runs: impl Iterator<Item = Cursor>) -> Result<Sorted> {
        let pieces = |run| {
            let order = self.order.clone();
            let batches = StreamReader::try_new_buffered(run, None).map_err(cannot_spill)?;
            Ok(batches.map(move |batch| {
                let batch = batch.map_err(cannot_spill)?;
                let lengths = lengths::of_rows(&batch);
                order.piece(batch, lengths)
            }))
        };
        Ok(self.order.merge(runs.map(pieces).collect::<Result<_>>()?))
    }
}

impl RunFile {
    fn new() -> Result<Self> {
        let file = Arc::new(tempfile::tempfile().map_err(cannot_spill)?);
        Ok(Self { file, starts: Vec::new(), merge_bytes: 0 })
    }

    fn into_runs(self) -> impl Iterator<Item = Cursor> {
        self.starts.into_iter().map(move |offset| Cursor { file: self.file.clone(), offset })
    }
}

/// One of several readers of a file.
struct Cursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(bytes, self.offset).inspect(|count| self.offset += *count as u64)
    }
}
