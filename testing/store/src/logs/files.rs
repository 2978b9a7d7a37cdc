//! The log's files, which the engine may cut only where a trial opening has shown it to be harmless.
//!
//! It would cut wherever a read fails, even once.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

use crate::disk::uncache;

const CACHED_BYTES: usize = 2 << 20;

type PlainHandle = <DefaultFileSystem as FileSystem>::Handle;

#[derive(Clone)]
pub struct Files {
    is_trial: bool,
    cuts: Arc<Mutex<Cuts>>,
    /// The files that are being appended to, and how much has been since they left the page cache.
    cached: Arc<Mutex<(Vec<File>, usize)>>,
}

/// Those that the trial asked for.
#[derive(Default)]
struct Cuts {
    lengths: HashSet<(PathBuf, usize)>,
    lose_bytes: bool,
}

impl Files {
    /// Cuts and deletes nothing.
    pub fn trial() -> Arc<Self> {
        Arc::new(Self { is_trial: true, cuts: Arc::default(), cached: Arc::default() })
    }

    pub fn in_earnest(&self) -> Arc<Self> {
        Arc::new(Self { is_trial: false, ..self.clone() })
    }

    /// Other than the zeros that the engine lays out ahead of its writes.
    pub fn would_lose_bytes(&self) -> bool {
        self.cuts.lock().lose_bytes
    }

    /// A log is seldom read, so what has been synced is not left in the page cache.
    pub fn note_synced(&self, bytes: usize) {
        let (files, cached) = &mut *self.cached.lock();
        *cached += bytes;
        if *cached > CACHED_BYTES {
            files.iter().for_each(uncache);
            files.drain(..files.len().saturating_sub(1));
            *cached = 0;
        }
    }

    fn guard(&self, path: &Path, plain: PlainHandle) -> LogFile {
        LogFile { files: self.clone(), path: path.to_owned(), plain: plain.into() }
    }
}

pub struct LogFile {
    files: Files,
    path: PathBuf,
    plain: Arc<PlainHandle>,
}

impl LogFile {
    fn is_blank_from(&self, offset: usize) -> io::Result<bool> {
        let (mut file, mut rest) = (DefaultFileSystem.new_reader(self.plain.clone())?, Vec::new());
        file.seek(SeekFrom::Start(offset as u64))?;
        file.read_to_end(&mut rest)?;
        Ok(rest.iter().all(|byte| *byte == 0))
    }
}

impl Handle for LogFile {
    /// Only the opening calls this. A writer has the plain handle.
    fn truncate(&self, length: usize) -> io::Result<()> {
        let (mut cuts, cut) = (self.files.cuts.lock(), (self.path.clone(), length));
        if self.files.is_trial {
            cuts.lengths.insert(cut);
            cuts.lose_bytes |= !self.is_blank_from(length).unwrap_or(false);
            Ok(())
        } else if cuts.lengths.contains(&cut) {
            self.plain.truncate(length)
        } else {
            Err(io::Error::other("the log read differently the second time"))
        }
    }

    fn file_size(&self) -> io::Result<usize> {
        self.plain.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        self.plain.sync()
    }
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        Ok(self.guard(path.as_ref(), DefaultFileSystem.create(&path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        Ok(self.guard(path.as_ref(), DefaultFileSystem.open(&path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        if self.is_trial { Ok(()) } else { DefaultFileSystem.delete(path) }
    }

    /// Only for files that are used again, and ours are not.
    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.plain.clone())
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Self::Writer> {
        if !self.is_trial && file.path.extension().is_some_and(|kind| kind == "raftlog") {
            self.cached.lock().0.extend(File::open(&file.path).ok());
        }
        DefaultFileSystem.new_writer(file.plain.clone())
    }
}
