//! Tells a lake from an older copy of it that has come to lie at its path.
//!
//! Such a copy shows when the volume that hid it is away, and nothing in it says that it is old. So
//! each user has a note, outside the lake, of the newest segment seen at that path. A lake is known by
//! the id of one of its tables, whose folder stays for ever: every copy has that, and no other lake.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use ledgerline_format::{Segment, Time, codec, layout};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::anchor::Away;
use super::{Disk, if_allowed};
use crate::address::resolve;

/// One user's notes on the lakes that have lain at one path.
#[derive(Debug)]
pub(super) struct Notes {
    folder: PathBuf,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    is_checked: bool,
    /// This lake's note.
    file: Option<PathBuf>,
    /// The date of the newest segment that this handle has seen.
    newest: Time,
}

impl Notes {
    /// None for a user with no home.
    pub fn of(root: &Path) -> Option<Self> {
        let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
        let path = xxh3_64(resolve(root).as_os_str().as_bytes());
        let folder = state.join(format!("ledgerline/folders/{path:016x}"));
        Some(Self { folder, known: Mutex::default() })
    }
}

struct Note {
    /// Which copy of the lake had the segment.
    copy: u64,
    key: String,
    id: u64,
    time: Time,
}

impl Note {
    fn read(file: &Path) -> Option<Self> {
        let text = fs::read_to_string(file).ok()?;
        let [copy, key, id, time] = Vec::from_iter(text.split_whitespace()).try_into().ok()?;
        let (copy, id, time) = (copy.parse().ok()?, id.parse().ok()?, Time(time.parse().ok()?));
        Some(Self { copy, key: key.to_owned(), id, time })
    }

    /// All notes have one length, so that a single write replaces one.
    fn write(&self, file: &Path) -> io::Result<()> {
        let Self { copy, key, id, time } = self;
        file.parent().map(fs::create_dir_all).transpose()?;
        let file = fs::File::options().write(true).create(true).truncate(false).open(file)?;
        file.write_all_at(format!("{copy:20} {key:60} {id:20} {:20}\n", time.0).as_bytes(), 0)
    }
}

impl Disk {
    /// Fails if this is another copy of a lake that was seen here, and lacks a segment which that had.
    /// After one pass the anchor keeps the handle to this copy.
    pub(super) fn refuse_old_copy(&self) -> io::Result<()> {
        let Some(notes) = &self.notes else { return Ok(()) };
        let mut known = notes.known.lock();
        if known.is_checked || if_allowed(self.open("tables/"))?.is_none() {
            return Ok(());
        }
        for entry in fs::read_dir(&notes.folder).into_iter().flatten().flatten() {
            let (file, table) = (entry.path(), format!("tables/{}/", entry.file_name().display()));
            let Some(note) = Note::read(&file) else { continue };
            if if_allowed(self.open(&table))?.is_none() {
                continue;
            }
            let copy = self.anchor.copy();
            match (self.has(&note)?, note.copy == copy) {
                (true, true) => {}
                (true, false) => drop(Note { copy, ..note }.write(&file)),
                // A loss in place is the business of the log's own guard, and of a repair.
                (false, true) => drop(fs::remove_file(&file)),
                (false, false) => {
                    return Err(Away::error(format!(
                        "this is an older copy of a lake that has been at this path, and lacks its \
                         {}: mount the lake's volume, or if you mean to go on from this copy, \
                         remove {file:?}",
                        note.key
                    )));
                }
            }
            known.file = Some(file);
        }
        known.is_checked = true;
        Ok(())
    }

    fn has(&self, note: &Note) -> io::Result<bool> {
        let Some((log, position)) = layout::segment_at(&note.key) else { return Ok(true) };
        let found = if_allowed(self.read(&note.key, None))?.flatten();
        let id = found.and_then(|it| codec::decode::<Segment>(&it.bytes).ok()).map(|it| it.id);
        Ok(id == Some(note.id) || self.trimmed(log)? >= position)
    }

    /// Notes an object that was `written` then, if it is the newest segment that this user has seen.
    /// A user whose home cannot be written does without.
    pub(super) fn note(&self, key: &str, bytes: &[u8], written: Time) -> Option<()> {
        let notes = self.notes.as_ref().filter(|it| written > it.known.lock().newest)?;
        layout::segment_at(key)?;
        let Segment { id, time, .. } = codec::decode(bytes).ok()?;
        let mut known = notes.known.lock();
        known.newest = known.newest.max(time);
        if known.file.is_none() {
            let tables = self.open("tables/").ok()?.last.entries().ok()?.into_iter();
            let is_table = |name: &String| layout::table_of(&format!("tables/{name}/")).is_some();
            known.file = Some(notes.folder.join(tables.map(|it| it.0).filter(is_table).min()?));
        }
        let file = known.file.as_ref()?;
        if written < Time::MAX && Note::read(file).is_some_and(|note| note.time >= time) {
            return None;
        }
        Note { copy: self.anchor.copy(), key: key.to_owned(), id, time }.write(file).ok()
    }
}
