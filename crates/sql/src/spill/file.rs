//! Batches in a temporary file, which has no name and so goes when its process does.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use ledgerline_data::memory::cannot_spill;

use crate::to_datafusion;

pub struct SpillFile {
    file: Arc<File>,
    end: u64,
}

/// One batch in a [`SpillFile`]. It may be read any number of times.
#[derive(Clone, Debug)]
pub struct Spilled {
    file: Arc<File>,
    bytes: Range<u64>,
}

impl SpillFile {
    pub fn new() -> Result<Self> {
        Ok(Self { file: Arc::new(tempfile::tempfile().map_err(unusable)?), end: 0 })
    }

    pub fn write(&mut self, batch: &RecordBatch) -> Result<Spilled> {
        let columns = batch.columns().iter().map(without_shared_text).collect();
        let batch = match batch.num_columns() {
            0 => batch.clone(),
            _ => RecordBatch::try_new(batch.schema(), columns)?,
        };
        let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
        writer.write(&batch)?;
        let (encoded, start) = (writer.into_inner()?, self.end);
        self.file.write_all_at(&encoded, start).map_err(unusable)?;
        self.end += encoded.len() as u64;
        Ok(Spilled { file: self.file.clone(), bytes: start..self.end })
    }
}

impl Spilled {
    pub fn read(&self) -> Result<RecordBatch> {
        let mut encoded = vec![0; (self.bytes.end - self.bytes.start) as usize];
        self.file.read_exact_at(&mut encoded, self.bytes.start).map_err(unusable)?;
        let batch = StreamDecoder::new().decode(&mut Buffer::from_vec(encoded))?;
        batch.ok_or_else(|| internal_datafusion_err!("a spilled batch is missing"))
    }
}

/// A few rows that were picked from an array of views still refer to all of its text.
fn without_shared_text(column: &ArrayRef) -> ArrayRef {
    match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        _ => column.clone(),
    }
}

fn unusable(error: io::Error) -> DataFusionError {
    to_datafusion(cannot_spill(error))
}
