//! A file that holds room on the disk against other programs.
//!
//! It takes room to free room: a delete is logged, flushed and merged. Such work borrows what the
//! disk lacks from this file, which grows again afterwards. See `journal/store-ballast.md`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::disk;

/// What a write needs beside its own bytes, as the log lays out its file ahead.
pub const SLACK_BYTES: u64 = 4 << 20;

pub struct Ballast {
    folder: PathBuf,
    loans: Mutex<Loans>,
}

#[derive(Default)]
struct Loans {
    /// The room that work under way counts on.
    bytes: u64,
    is_for_good: bool,
}

impl Ballast {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), loans: Mutex::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.path().metadata().map_or(0, |file| file.len())
    }

    /// Holds this much, or as much of it as the disk can spare.
    pub fn hold(&self, wanted: u64) {
        let (loans, held) = (self.loans.lock(), self.bytes());
        let spare = self.free().saturating_sub(loans.bytes + SLACK_BYTES);
        let bytes = wanted.min(held + spare);
        if bytes != held && !loans.is_for_good {
            self.resize(bytes).ok(); // Not every file system can do this, and the node works without it.
        }
    }

    /// Leaves room to write so much, as far as the file reaches, until the result is dropped.
    pub fn lend(&self, bytes: u64) -> impl Sized {
        let (mut loans, bytes) = (self.loans.lock(), bytes + SLACK_BYTES);
        loans.bytes += bytes;
        if let lacking @ 1.. = loans.bytes.saturating_sub(self.free()) {
            self.resize(self.bytes().saturating_sub(lacking)).ok();
        }
        scopeguard::guard(&self.loans, move |loans| loans.lock().bytes -= bytes)
    }

    /// For a node that has failed: its threads run on, and must not take back what it gives up.
    pub fn freeze(&self) {
        self.loans.lock().is_for_good = true;
    }

    /// For a node that needs the room to start again.
    pub fn give_up(&self) {
        fs::remove_file(self.path()).ok();
    }

    fn resize(&self, bytes: u64) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(self.path())?;
        let held = file.metadata()?.len();
        if bytes <= held {
            return file.set_len(bytes);
        }
        Ok(fallocate(file, FallocateFlags::empty(), held, bytes - held)?)
    }

    fn free(&self) -> u64 {
        disk::space(&self.folder).map_or(0, |(free, _)| free)
    }

    fn path(&self) -> PathBuf {
        self.folder.join("ballast")
    }
}
