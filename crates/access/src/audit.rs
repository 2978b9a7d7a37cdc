//! The audit log: a line of JSON for each request, in a file that is only appended to.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use ledgerline_format::{Error, Result};
use parking_lot::Mutex;
use serde::Serialize;

/// An open audit log.
pub struct AuditLog(Mutex<File>);

impl AuditLog {
    /// A new file is closed to other users.
    pub fn open(path: &Path) -> Result<Self> {
        let file = OpenOptions::new().create(true).append(true).mode(0o600).open(path);
        let failed =
            |error| Error::InvalidInput(format!("cannot open {}: {error}", path.display()));
        file.map(|it| Self(Mutex::new(it))).map_err(failed)
    }

    /// The line outlasts this process, but is not synced to the disk.
    pub fn write(&self, event: &impl Serialize) -> std::io::Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        self.0.lock().write_all(&line)
    }
}
