//! A bucket in a local folder, shared by any number of processes with no locks.
//!
//! An object is written and synced as a draft, then hard-linked to its key: a link is atomic, and
//! fails if the name is in use. Until its folder is synced too, the object is visible but a power
//! cut could take it away. So the draft is removed only after that sync, and a reader who finds
//! an object with two links does the sync itself. Nobody waits for a frozen or dead writer.
//!
//! A sync that fails may have thrown the names away, and the next would then succeed with nothing
//! left to write. So after one such failure no sync counts, and nothing more is written: see [`syncs`].
//!
//! Below the root no symbolic link is followed, so none can lead a write or a delete out of the lake.

mod anchor;
mod directory;
mod gaps;
pub(crate) mod mounts;
mod notes;
mod syncs;

use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once, OnceLock};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::{Time, layout};
use parking_lot::Mutex;

use self::anchor::{ANCHOR, Anchor, Away, HOME, LASTING};
use self::directory::Directory;
use self::notes::Notes;
use crate::{Bucket, Creation, Env, Failure, Listed, Object, Uptime, is_plain_key};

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
        Self::with_notes(root.into(), None)
    }

    /// The same, but it refuses an old copy of a lake that this user has seen there on another volume,
    /// and a network file system.
    pub(crate) fn remembered(root: PathBuf) -> ledgerline_format::Result<Self> {
        mounts::refuse_network(&root)?;
        // Imported files are read from the root of all, and no lake lies there.
        let notes = root.parent().and_then(|_| Notes::of(&root));
        Ok(Self::with_notes(root, notes))
    }

    fn with_notes(root: PathBuf, notes: Option<Notes>) -> Self {
        let (env, failed_sync) = (Env::system(), OnceLock::new());
        let (anchor, rooted, swept) = (Anchor::default(), Mutex::default(), Once::new());
        Self(Arc::new(Disk { root, env, anchor, notes, rooted, swept, failed_sync }))
    }

    async fn run<T: Send + 'static>(
        &self,
        key: &str,
        work: impl FnOnce(&Disk, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let (disk, key) = (self.0.clone(), key.to_owned());
        let task = move || {
            // The lake may have gone while the work looked, and then what it found means nothing.
            let done = disk.refuse_old_copy().and_then(|()| work(&disk, &key));
            let done = if_present(disk.anchor.open(&disk.root)).and(done);
            done.map_err(|error| failure(&disk.root.join(key), &error))
        };
        let finished = tokio::task::spawn_blocking(task).await;
        finished.map_err(|stopped| Failure::Transient(stopped.to_string()))?
    }
}

#[async_trait]
impl Bucket for Folder {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        self.run(key, |disk, key| {
            let found = disk.read(key, range)?;
            found.as_ref().and_then(|it| disk.note(key, &it.bytes, it.modified));
            Ok(found)
        })
        .await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.run(key, move |disk, key| disk.create(key, &bytes)).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.run(key, move |disk, key| disk.replace(key, &bytes)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let keys = keys.to_vec();
        self.run("", move |disk, _| disk.delete(&keys)).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        let after = after.unwrap_or_default().to_owned();
        self.run(prefix, move |disk, prefix| {
            prefix.strip_suffix('/').map(split).transpose()?;
            let mut page = Vec::new();
            if let Some(chain) = if_present(disk.open(prefix))? {
                walk(&chain.last, prefix, &after, &mut page)?;
            }
            Ok(page)
        })
        .await
    }

    fn is_remote(&self) -> bool {
        false
    }

    fn is_folder(&self) -> bool {
        true
    }

    fn uptime(&self) -> Option<Uptime> {
        Some(Uptime::of_this_machine())
    }
}

#[derive(Debug)]
struct Disk {
    root: PathBuf,
    env: Env,
    anchor: Anchor,
    notes: Option<Notes>,
    /// Folders whose ancestors are known to be synced, each with its birth time.
    rooted: Mutex<HashMap<String, SystemTime>>,
    swept: Once,
    /// Why a folder could not be synced, if one could not.
    failed_sync: OnceLock<String>,
}

/// A folder, with those above it from the root down.
struct Chain {
    above: Vec<Directory>,
    last: Directory,
}

impl Disk {
    /// `folder` is a key or a prefix, or empty for the root.
    fn open(&self, folder: &str) -> io::Result<Chain> {
        self.descend(folder, Directory::child)
    }

    fn descend(
        &self,
        folder: &str,
        step: impl Fn(&Directory, &str) -> io::Result<Directory>,
    ) -> io::Result<Chain> {
        let (mut above, mut last) = (Vec::new(), self.anchor.open(&self.root)?);
        for name in folder.split_terminator('/') {
            let next = step(&last, name)?;
            above.push(std::mem::replace(&mut last, next));
        }
        Ok(Chain { above, last })
    }

    /// Makes `folder` if `make` misses it: more than once, since deletes remove empty folders.
    fn in_folder<T>(
        &self,
        folder: &str,
        make: impl Fn(&Directory) -> io::Result<T>,
    ) -> io::Result<(Chain, T)> {
        let enter = |parent: &Directory, name: &str| match if_present(parent.child(name))? {
            Some(child) => Ok(child),
            None => parent.make_child(name).and_then(|()| parent.child(name)),
        };
        let attempt = || {
            let mut chain = self.descend(folder, enter)?;
            chain.last = chain.last.watched()?;
            make(&chain.last).map(|made| (chain, made))
        };
        for _ in 0..8 {
            if let Some(made) = if_present(attempt())? {
                return Ok(made);
            }
            if if_present(self.anchor.open(&self.root))?.is_none() {
                self.make_root()?;
            }
        }
        attempt()
    }

    fn make_root(&self) -> io::Result<()> {
        match self.root.ancestors().find(|path| path.is_symlink() && !path.exists()) {
            Some(link) => Err(Away::error(format!("the link {} leads nowhere", link.display()))),
            None => std::fs::create_dir_all(&self.root),
        }
    }

    fn read(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Object>> {
        let (folder, name) = split(key)?;
        let Some(chain) = if_present(self.open(folder))? else { return Ok(None) };
        let Some(file) = if_present(chain.last.read(name))? else { return Ok(None) };
        let metadata = file.metadata()?;
        if !metadata.is_file() {
            return Ok(None);
        }
        if metadata.nlink() != 1 {
            self.settle(folder, &chain)?;
        }
        let range = range.unwrap_or(0..u64::MAX);
        let mut bytes = vec![0; range.end.min(metadata.len()).saturating_sub(range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        Ok(Some(Object { bytes: bytes.into(), modified: written(key, &metadata)? }))
    }

    fn create(&self, key: &str, bytes: &[u8]) -> io::Result<Creation> {
        let (folder, name) = split(key)?;
        if self.open(folder).and_then(|chain| chain.last.kind(name)).is_ok() {
            return self.contested(key);
        }
        self.refuse_gap(key)?;
        let draft = self.draft(bytes)?;
        match self.in_folder(folder, |to| draft.folder.hard_link(&draft.name, to, name)) {
            Ok((chain, ())) => {
                self.finish(folder, &chain, draft)?;
                self.note(key, bytes, Time::MAX);
                Ok(Creation::Created)
            }
            Err(error) if error.kind() == ErrorKind::AlreadyExists => self.contested(key),
            Err(error) => Err(error),
        }
    }

    /// To call a key taken is to show its object, which must be synced first.
    fn contested(&self, key: &str) -> io::Result<Creation> {
        Ok(self.read(key, Some(0..0))?.map_or(Creation::Overlapped, |_| Creation::Contested))
    }

    fn replace(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let (folder, name) = split(key)?;
        let draft = self.draft(bytes)?;
        let twin = TempFile::new(draft.folder.child(".")?, format!("{}.twin", draft.name));
        draft.folder.hard_link(&draft.name, &twin.folder, &twin.name)?;
        let (chain, ()) = self.in_folder(folder, |to| twin.folder.rename(&twin.name, to, name))?;
        self.finish(folder, &chain, draft)
    }

    fn draft(&self, bytes: &[u8]) -> io::Result<TempFile> {
        self.check_syncs()?;
        self.drop_anchor()?;
        self.swept.call_once(|| drop(self.sweep()));
        let name = format!("{:x}-{:016x}", std::process::id(), self.env.random());
        let (chain, mut file) = self.in_folder(DRAFTS, |drafts| drafts.create_new(&name))?;
        let draft = TempFile::new(chain.last, name);
        file.write_all(bytes)?;
        file.sync_all()?;
        Ok(draft)
    }

    /// Makes the file by which the lake is known, unless it has one.
    fn drop_anchor(&self) -> io::Result<()> {
        if self.anchor.holds() {
            return Ok(());
        }
        let home = format!("{HOME}/");
        match self.in_folder(&home, |home| home.create_new(ANCHOR)) {
            Ok((chain, file)) => file.sync_all().and_then(|()| self.settle(&home, &chain)),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// If the sync fails, the object is out and so its mark must stay.
    fn finish(&self, folder: &str, chain: &Chain, mut draft: TempFile) -> io::Result<()> {
        self.settle(folder, chain).inspect_err(|_| draft.is_kept = true)
    }

    /// Makes the names in a folder outlast a power cut.
    fn settle(&self, folder: &str, chain: &Chain) -> io::Result<()> {
        self.sync(&chain.last)?;
        // Whoever made the folder may have died before syncing the way to it.
        let born = chain.last.metadata()?.created().ok();
        if born.is_some() && self.rooted.lock().get(folder) == born.as_ref() {
            return Ok(());
        }
        for ancestor in &chain.above {
            self.sync(ancestor)?;
        }
        for ancestor in self.root.ancestors().skip(1) {
            // Above the root lie folders that we may have no right to open.
            if_allowed(Directory::root(ancestor).and_then(|ancestor| self.sync(&ancestor)))?;
        }
        self.check_syncs()?;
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
        let places = keys.iter().map(|key| split(key)).collect::<io::Result<BTreeSet<_>>>()?;
        for places in Vec::from_iter(places).chunk_by(|a, b| a.0 == b.0) {
            let folder = places[0].0;
            let Some(Chain { above, last }) = if_present(self.open(folder))? else { continue };
            for (_, name) in places {
                if !last.kind(name).is_ok_and(|kind| kind.is_dir()) {
                    if_present(last.remove_file(name))?;
                }
            }
            self.sync(&last)?;
            let lasts = LASTING.iter().any(|name| folder.split('/').next() == Some(name));
            let parents = above.iter().skip(usize::from(lasts));
            let mut upwards = parents.rev().zip(folder.rsplit_terminator('/'));
            let _ = upwards.try_for_each(|(parent, name)| parent.remove_child(name));
        }
        let _ = self.sweep();
        Ok(())
    }

    /// Removes what dead writers left. Whatever fails is left for the next sweep.
    fn sweep(&self) -> io::Result<()> {
        let drafts = self.open(DRAFTS)?.last;
        for (name, _) in drafts.entries()? {
            if let Ok(Some((_, written))) = drafts.file(&name)
                && self.env.now().since(written) > ABANDONED
                && name != syncs::note_in(&drafts)?
            {
                let _ = drafts.remove_file(&name);
            }
        }
        Ok(())
    }
}

/// Whether a name is one that no key has.
fn is_ours(name: &str) -> bool {
    name == DRAFTS || name == ANCHOR
}

/// A key's folder, with its last slash, and its name.
fn split(key: &str) -> io::Result<(&str, &str)> {
    if !is_plain_key(key) || key.split('/').any(is_ours) {
        return Err(io::Error::new(ErrorKind::InvalidInput, "not a valid key"));
    }
    Ok(key.split_at(key.rfind('/').map_or(0, |slash| slash + 1)))
}

/// Lists the regular files under `folder`, whose own key is `prefix`.
fn walk(folder: &Directory, prefix: &str, after: &str, page: &mut Vec<Listed>) -> io::Result<()> {
    let mut keys = Vec::new();
    for (name, is_folder) in if_present(folder.entries())?.unwrap_or_default() {
        // With its slash, a folder sorts where its keys do.
        let key = format!("{prefix}{name}{}", if is_folder { "/" } else { "" });
        if !is_ours(&name) && (key.as_str() > after || is_folder && after.starts_with(&key)) {
            keys.push((key, name));
        }
    }
    keys.sort_unstable();
    for (key, name) in keys {
        if page.len() >= PAGE {
            break;
        } else if key.ends_with('/') {
            if let Some(child) = if_present(folder.child(&name))? {
                walk(&child, &key, after, page)?;
            }
        } else if let Some((bytes, modified)) = if_present(folder.file(&name))?.flatten() {
            page.push(Listed { key, bytes, modified });
        }
    }
    Ok(())
}

/// A file that is removed when dropped.
struct TempFile {
    folder: Directory,
    name: String,
    is_kept: bool,
}

impl TempFile {
    fn new(folder: Directory, name: String) -> Self {
        Self { folder, name, is_kept: false }
    }
}

impl Drop for TempFile {
    fn drop(&mut self) {
        if !self.is_kept {
            let _ = self.folder.remove_file(&self.name);
        }
    }
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// For what may be absent, or out of bounds for good. A failure that may pass is neither.
fn if_allowed<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_refusal(&error) => Ok(None),
        result => if_present(result),
    }
}

/// Retention runs from when a segment landed. That is when it was linked, and its writer may have
/// paused since it wrote the draft. A lake's other files keep their dates when their links or modes
/// change. An imported file does not, since whoever rewrites it may put its old date back.
fn written(key: &str, metadata: &std::fs::Metadata) -> io::Result<Time> {
    let drafted = time(metadata.modified()?);
    let linked = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
    let is_own = layout::table_of(key).is_some() || key.split('/').next() == Some(HOME);
    Ok(if layout::is_segment(key) || !is_own { drafted.max(Time(0) + linked) } else { drafted })
}

fn time(time: SystemTime) -> Time {
    Time(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

fn failure(path: &Path, error: &io::Error) -> Failure {
    let why = format!("{}: {error}", path.display());
    match error {
        _ if Away::is(error) => Failure::Away(why),
        _ if is_refusal(error) => Failure::Rejected(why),
        _ => Failure::Transient(why),
    }
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::PermissionDenied
            | ErrorKind::ReadOnlyFilesystem
            | ErrorKind::NotADirectory
            | ErrorKind::IsADirectory
            | ErrorKind::InvalidInput
            | ErrorKind::InvalidFilename
            | ErrorKind::CrossesDevices
            | ErrorKind::Unsupported
    )
}

#[cfg(test)]
mod tests;
