//! Temporary files for rows that do not fit in memory.
//!
//! They have no names, so they go with their process however it ends. Rows that a killed process
//! left on its disk would be out of erasure's reach.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::error::Result;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream, StreamExt};

const READ_BYTES: usize = 128 << 10;
/// Left to itself, a sort that has spilled takes all the memory to merge all its runs at once.
const RUNS_MERGED_AT_ONCE: usize = 8;

/// A runtime that spills to such files, in the temporary folder.
pub fn unnamed_files() -> RuntimeEnvBuilder {
    let disk = DiskManagerBuilder::default().with_temp_file_factory(Arc::new(Factory));
    let disk = disk.with_max_spill_merge_fan_in(RUNS_MERGED_AT_ONCE);
    RuntimeEnvBuilder::new().with_disk_manager_builder(disk)
}

struct Factory;

impl TempFileFactory for Factory {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(Unnamed(Arc::new(tempfile::tempfile()?))))
    }
}

/// Only writes move the file's cursor, so they always append.
struct Unnamed(Arc<File>);

impl SpillFile for Unnamed {
    fn size(&self) -> Option<u64> {
        self.0.metadata().ok().map(|metadata| metadata.len())
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        // Read in place, as it was written: with memory short, another thread may not be had.
        let next = |(file, offset): (Arc<File>, u64)| async move {
            let mut bytes = vec![0; READ_BYTES];
            let count = file.read_at(&mut bytes, offset)?;
            bytes.truncate(count);
            Ok((count > 0).then(|| (bytes.into(), (file, offset + count as u64))))
        };
        Ok(stream::try_unfold((self.0.clone(), 0), next).fuse().boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Self(self.0.clone())))
    }
}

impl Write for Unnamed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpillWriter for Unnamed {
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}
