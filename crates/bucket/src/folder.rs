//! A bucket in a local folder, shared by any number of processes with no locks.
//!
//! An object is written and synced as a draft, then hard-linked to its key: a link is atomic, and
//! fails if the name is in use. Until its folder is synced too, the object is visible but a power
//! cut could take it away. So the draft is removed only after that sync, and a reader who finds
//! an object with two links does the sync itself. Nobody waits for a frozen or dead writer.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::Time;
use parking_lot::Mutex;

use crate::{Bucket, Creation, Env, Failure, Listed, Object};

const DRAFTS: &str = ".drafts";
/// A draft this old has lost its writer. If not, that writer fails and tries again.
const ABANDONED: Duration = Duration::from_secs(3600);
/// File times are coarse, so only a folder this old is told from its successors by its birth time.
const DISTINCT: Duration = Duration::from_secs(1);
const MOST_REMEMBERED: usize = 10_000;
/// Each page reads whole folders again, so pages are large.
const PAGE: usize = 5000;

/// A bucket in a folder, on a file system that has hard links.
#[derive(Debug)]
pub struct Folder(Arc<Disk>);

impl Folder {
    /// The folder is made by the first write.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        let (root, env) = (root.into(), Env::system());
        Self(Arc::new(Disk { root, env, rooted: Mutex::default(), swept: Once::new() }))
    }

    async fn run<T: Send + 'static>(
        &self,
        key: &str,
        work: impl FnOnce(&Disk, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let (disk, key) = (self.0.clone(), key.to_owned());
        let task = move || work(&disk, &key).map_err(|error| failure(&disk.root.join(key), &error));
        let finished = tokio::task::spawn_blocking(task).await;
        finished.map_err(|stopped| Failure::Transient(stopped.to_string()))?
    }
}

#[async_trait]
impl Bucket for Folder {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        self.run(key, |disk, key| disk.read(&disk.path(key)?, range)).await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.run(key, move |disk, key| disk.create(&disk.path(key)?, &bytes)).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.run(key, move |disk, key| disk.replace(&disk.path(key)?, &bytes)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let keys = keys.to_vec();
        self.run("", move |disk, _| disk.delete(&keys)).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        let after = after.unwrap_or_default().to_owned();
        self.run(prefix, move |disk, prefix| {
            prefix.strip_suffix('/').map(|folder| disk.path(folder)).transpose()?;
            let mut page = Vec::new();
            disk.walk(prefix, &after, &mut page)?;
            Ok(page)
        })
        .await
    }

    fn is_remote(&self) -> bool {
        false
    }
}

#[derive(Debug)]
struct Disk {
    root: PathBuf,
    env: Env,
    /// Folders whose ancestors are known to be synced, each with its birth time.
    rooted: Mutex<HashMap<PathBuf, SystemTime>>,
    swept: Once,
}

impl Disk {
    fn path(&self, key: &str) -> io::Result<PathBuf> {
        if key.split('/').any(|part| matches!(part, "" | "." | ".." | DRAFTS)) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "not a valid key"));
        }
        Ok(self.root.join(key))
    }

    fn read(&self, path: &Path, range: Option<Range<u64>>) -> io::Result<Option<Object>> {
        let Some(file) = if_present(File::open(path))? else { return Ok(None) };
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            return Ok(None);
        }
        if metadata.nlink() != 1 {
            self.settle(path)?;
        }
        let range = range.unwrap_or(0..u64::MAX);
        let mut bytes = vec![0; range.end.min(metadata.len()).saturating_sub(range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        Ok(Some(Object { bytes: bytes.into(), modified: modified(&metadata)? }))
    }

    fn create(&self, path: &Path, bytes: &[u8]) -> io::Result<Creation> {
        if path.exists() {
            return Ok(Creation::Contested);
        }
        let draft = self.draft(bytes)?;
        match in_folder(path, || fs::hard_link(&draft.0, path)) {
            Ok(()) => self.finish(path, draft).map(|()| Creation::Created),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(Creation::Contested),
            Err(error) => Err(error),
        }
    }

    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let draft = self.draft(bytes)?;
        let twin = Draft(draft.0.with_extension("twin"));
        fs::hard_link(&draft.0, &twin.0)?;
        in_folder(path, || fs::rename(&twin.0, path))?;
        self.finish(path, draft)
    }

    fn draft(&self, bytes: &[u8]) -> io::Result<Draft> {
        self.swept.call_once(|| self.sweep());
        let name = format!("{:x}-{:016x}", std::process::id(), self.env.random());
        let path = self.root.join(DRAFTS).join(name);
        let mut file = in_folder(&path, || File::create_new(&path))?;
        let draft = Draft(path);
        file.write_all(bytes)?;
        file.sync_all()?;
        Ok(draft)
    }

    fn finish(&self, path: &Path, draft: Draft) -> io::Result<()> {
        self.settle(path).map_err(|error| {
            // The object is out: its mark must stay, and no error may claim that nothing happened.
            std::mem::forget(draft);
            io::Error::other(error)
        })
    }

    /// Makes an object's name outlast a power cut.
    fn settle(&self, path: &Path) -> io::Result<()> {
        let folder = path.parent().unwrap_or(path);
        let Some(handle) = if_present(File::open(folder))? else { return Ok(()) };
        sync(&handle)?;
        // Whoever made the folder may have died before syncing the way to it.
        let born = handle.metadata()?.created().ok();
        if born.is_some() && self.rooted.lock().get(folder) == born.as_ref() {
            return Ok(());
        }
        for ancestor in folder.ancestors().skip(1) {
            let synced = if_present(File::open(ancestor).and_then(|folder| sync(&folder)));
            // Above the root lie folders that we may have no right to open.
            if ancestor.starts_with(&self.root) {
                synced?;
            }
        }
        if let Some(born) = born.filter(|born| self.env.now().since(time(*born)) > DISTINCT) {
            let mut rooted = self.rooted.lock();
            if rooted.len() >= MOST_REMEMBERED {
                rooted.clear();
            }
            rooted.insert(folder.to_owned(), born);
        }
        Ok(())
    }

    fn delete(&self, keys: &[String]) -> io::Result<()> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<io::Result<Vec<_>>>()?;
        let mut folders = BTreeSet::new();
        for path in paths.iter().filter(|path| !path.is_dir()) {
            if_present(fs::remove_file(path))?;
            folders.extend(path.parent());
        }
        for folder in folders {
            if_present(File::open(folder).and_then(|folder| sync(&folder)))?;
            for folder in folder.ancestors().take_while(|folder| *folder != self.root) {
                if fs::remove_dir(folder).is_err() {
                    break;
                }
            }
        }
        self.sweep();
        Ok(())
    }

    /// Removes what dead writers left. Whatever fails is left for the next sweep.
    fn sweep(&self) {
        for draft in fs::read_dir(self.root.join(DRAFTS)).into_iter().flatten().flatten() {
            let written = draft.metadata().and_then(|metadata| modified(&metadata));
            if written.is_ok_and(|written| self.env.now().since(written) > ABANDONED) {
                drop(Draft(draft.path()));
            }
        }
    }

    fn walk(&self, prefix: &str, after: &str, page: &mut Vec<Listed>) -> io::Result<()> {
        let mut keys = Vec::new();
        for entry in if_present(fs::read_dir(self.root.join(prefix)))?.into_iter().flatten() {
            let entry = entry?;
            let Some(name) = entry.file_name().into_string().ok().filter(|name| name != DRAFTS)
            else {
                continue;
            };
            // With its slash, a folder sorts where its keys do.
            let is_folder = if_present(entry.file_type())?.is_some_and(|kind| kind.is_dir());
            let key = format!("{prefix}{name}{}", if is_folder { "/" } else { "" });
            if key.as_str() > after || (is_folder && after.starts_with(&key)) {
                keys.push(key);
            }
        }
        keys.sort_unstable();
        for key in keys {
            if page.len() >= PAGE {
                break;
            } else if key.ends_with('/') {
                self.walk(&key, after, page)?;
            } else if let Some(metadata) = if_present(fs::metadata(self.root.join(&key)))?
                && metadata.is_file()
            {
                page.push(Listed { key, bytes: metadata.len(), modified: modified(&metadata)? });
            }
        }
        Ok(())
    }
}

/// A file that is removed when dropped.
struct Draft(PathBuf);

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// Makes `path`'s folder if `make` misses it: more than once, since deletes remove empty folders.
fn in_folder<T>(path: &Path, make: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..8 {
        if let Some(made) = if_present(make())? {
            return Ok(made);
        }
        match fs::create_dir_all(path.parent().unwrap_or(path)) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
            made => made?,
        }
    }
    make()
}

fn sync(folder: &File) -> io::Result<()> {
    #[cfg(test)]
    tests::SYNCED.with_borrow_mut(|synced| synced.extend(folder.metadata().map(|m| m.ino())));
    folder.sync_all()
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn modified(metadata: &Metadata) -> io::Result<Time> {
    metadata.modified().map(time)
}

fn time(time: SystemTime) -> Time {
    Time(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

fn failure(path: &Path, error: &io::Error) -> Failure {
    let why = format!("{}: {error}", path.display());
    match error.kind() {
        ErrorKind::PermissionDenied
        | ErrorKind::ReadOnlyFilesystem
        | ErrorKind::NotADirectory
        | ErrorKind::IsADirectory
        | ErrorKind::InvalidInput
        | ErrorKind::InvalidFilename
        | ErrorKind::CrossesDevices
        | ErrorKind::Unsupported => Failure::Rejected(why),
        _ => Failure::Transient(why),
    }
}

#[cfg(test)]
mod tests;
