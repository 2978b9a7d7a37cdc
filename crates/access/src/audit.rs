//! The audit log: a line of JSON for each request, in a file that is only appended to.

use std::fs::{File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use ledgerline_format::{Error, Result};
use parking_lot::Mutex;
use serde::Serialize;

/// An open audit log.
pub struct AuditLog {
    file: File,
    /// Whether the last write may have left a part of a line.
    is_torn: Mutex<bool>,
}

impl AuditLog {
    /// A new file is closed to other users.
    pub fn open(path: &Path) -> Result<Self> {
        let file = OpenOptions::new().create(true).append(true).mode(0o600).open(path);
        let failed =
            |error| Error::InvalidInput(format!("cannot open {}: {error}", path.display()));
        file.map(|file| Self { file, is_torn: Mutex::default() }).map_err(failed)
    }

    /// The line outlasts this process, but is not synced to the disk.
    pub fn write(&self, event: &impl Serialize) -> std::io::Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        let mut is_torn = self.is_torn.lock();
        if *is_torn {
            line.insert(0, b'\n');
        }
        let written = (&self.file).write_all(&line);
        *is_torn = written.is_err();
        written
    }

    /// This line outlasts the machine too, unless the log is a pipe or a terminal.
    pub fn write_and_sync(&self, event: &impl Serialize) -> std::io::Result<()> {
        self.write(event)?;
        match self.file.sync_data() {
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            synced => synced,
        }
    }
}
