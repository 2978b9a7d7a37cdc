//! Batches that came once and must be read again: in memory, and then in a file with no name.

use std::fs::File;
use std::io::{BufWriter, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use ledgerline_format::Result;

use crate::memory::Allowance;
use crate::{invalid, weight};

/// It holds at most one part in this many of its process's memory.
const MEMORY_SHARE: u64 = 8;
/// Up to this much is held without a look at the limits of memory.
const FEW_BYTES: u64 = 4 << 20;

/// Batches in the order in which they were given.
#[derive(Debug, Default)]
pub struct Spool {
    held: Vec<RecordBatch>,
    bytes: u64,
    room: Option<u64>,
    /// Each batch stands alone in the file, so any number of readers may share it.
    spilled: Vec<(Arc<File>, Range<u64>)>,
}

impl Spool {
    /// One that holds this much in memory, and not its usual share.
    pub fn within(bytes: u64) -> Self {
        Self { room: Some(bytes), ..Self::default() }
    }

    /// Adds a batch, which may have other columns than the last.
    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.bytes += weight(&batch);
        if self.bytes > FEW_BYTES {
            self.room.get_or_insert_with(|| Allowance::now().limit() / MEMORY_SHARE);
        }
        if self.room.is_none_or(|room| self.bytes <= room) {
            self.held.push(batch);
            return Ok(());
        }
        let no_room =
            |why| invalid(format!("these rows fit neither in memory nor in TMPDIR: {why}"));
        self.spill(&batch).map_err(no_room)
    }

    fn spill(&mut self, batch: &RecordBatch) -> Result<(), ArrowError> {
        let (file, start) = match self.spilled.last() {
            Some((file, last)) => (file.clone(), last.end),
            None => (Arc::new(tempfile::tempfile()?), 0),
        };
        let mut writer = StreamWriter::try_new(BufWriter::new(&*file), batch.schema_ref())?;
        writer.write(batch)?;
        let end = writer.into_inner()?.stream_position()?;
        self.spilled.push((file, start..end));
        Ok(())
    }

    /// Whether some batches are not in memory.
    pub fn has_spilled(&self) -> bool {
        !self.spilled.is_empty()
    }

    /// All the batches so far.
    pub fn batches(&self) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let spilled = self.spilled.clone().into_iter();
        let spilled = spilled.map(|(file, range)| read(&file, range).map_err(invalid));
        self.held.clone().into_iter().map(Ok).chain(spilled)
    }
}

fn read(file: &File, Range { start, end }: Range<u64>) -> Result<RecordBatch, ArrowError> {
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start)?;
    let batch = StreamReader::try_new(&bytes[..], None)?.next();
    batch.unwrap_or_else(|| Err(ArrowError::IpcError("a spilled batch is missing".into())))
}
