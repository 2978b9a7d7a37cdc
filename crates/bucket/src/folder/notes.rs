//! Tells a lake from an old copy of it that shows at its path while its volume is away.
//!
//! Nothing in such a copy says that it is old. So each user has a note, outside the lake, of the volume
//! on which a lake was seen at a path, and of its newest segment. A lake is known by the ids of its
//! tables, whose folders stay for ever: its copies have some of them, and no other lake has any.
//!
//! A folder that is replaced within one volume was replaced on purpose, so that is never refused.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use ledgerline_format::{Segment, Time, codec, layout};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::anchor::Away;
use super::mounts::Volume;
use super::{Disk, if_allowed};
use crate::address::resolve;

/// One user's notes on the lakes that have lain at one path: a file for each volume.
#[derive(Debug)]
pub(super) struct Notes {
    folder: PathBuf,
    /// None until the handle has found a lake, and has not refused it.
    own: Mutex<Option<Own>>,
}

/// The note that a handle keeps up to date.
#[derive(Debug)]
struct Own {
    file: PathBuf,
    depth: usize,
    /// The date of the newest segment that this handle has seen.
    newest: Option<Time>,
}

impl Notes {
    /// None for a user with no home.
    pub fn of(root: &Path) -> Option<Self> {
        let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
        let path = xxh3_64(resolve(root).as_os_str().as_bytes());
        let folder = state.join(format!("ledgerline/folders/{path:016x}"));
        Some(Self { folder, own: Mutex::default() })
    }
}

struct Note {
    /// Which copy of the lake it was.
    copy: u64,
    /// See [`Volume::depth`].
    depth: usize,
    /// The key, id and date of the newest segment.
    key: String,
    id: u64,
    time: Time,
    tables: BTreeSet<String>,
}

impl Note {
    fn read(file: &Path) -> Option<Self> {
        let text = fs::read_to_string(file).ok()?;
        let mut words = text.split_whitespace();
        Some(Self {
            copy: words.next()?.parse().ok()?,
            depth: words.next()?.parse().ok()?,
            key: words.next()?.to_owned(),
            id: words.next()?.parse().ok()?,
            time: Time(words.next()?.parse().ok()?),
            tables: words.map(str::to_owned).collect(),
        })
    }

    /// The first line always has one length. So a note with no tables leaves the file's as they are.
    fn write(&self, file: &Path) -> io::Result<()> {
        let Self { copy, depth, key, id, time, tables } = self;
        let mut text = format!("{copy:20} {depth:4} {key:60} {id:20} {:20}\n", time.0);
        text.extend(tables.iter().flat_map(|table| [table, "\n"]));
        let is_whole = !tables.is_empty();
        file.parent().filter(|_| is_whole).map(fs::create_dir_all).transpose()?;
        let file = fs::File::options().write(true).create(is_whole).truncate(false).open(file)?;
        file.write_all_at(text.as_bytes(), 0)?;
        if is_whole { file.set_len(text.len() as u64) } else { Ok(()) }
    }
}

impl Disk {
    /// Fails if this is a copy of a lake that was seen here on another volume, and may be behind it.
    /// After one pass the anchor keeps the handle to this copy.
    pub(super) fn refuse_old_copy(&self) -> io::Result<()> {
        let Some(notes) = &self.notes else { return Ok(()) };
        let mut own = notes.own.lock();
        if own.is_some() || self.open("tables/").is_err() {
            return Ok(());
        }
        let Volume { id, depth } = Volume::of(&resolve(&self.root))?;
        let (file, copy) = (notes.folder.join(format!("{id:016x}")), self.anchor.copy());
        let files = fs::read_dir(&notes.folder).into_iter().flatten().flatten().map(|it| it.path());
        for other in files.filter(|other| *other != file) {
            let is_of_this_lake = |note: &Note| !note.tables.is_disjoint(&self.tables());
            let Some(note) = Note::read(&other).filter(is_of_this_lake) else { continue };
            if note.copy != copy && (note.depth > depth || !self.has(&note)?) {
                return Err(Away::error(format!(
                    "this is an old copy of a lake that lay at this path on another volume: mount \
                     that volume, or if you mean to go on from this copy, remove {other:?}"
                )));
            }
            // The lake has moved. A user whose home cannot be written keeps the old note.
            let _ = Note { copy, depth, ..note }.write(&file).and_then(|()| fs::remove_file(other));
        }
        *own = Some(Own { file, depth, newest: None });
        Ok(())
    }

    /// The names of the tables' folders, if this user may list them.
    fn tables(&self) -> BTreeSet<String> {
        let entries = self.open("tables/").and_then(|chain| chain.last.entries());
        let is_table = |name: &String| layout::table_of(&format!("tables/{name}/")).is_some();
        entries.into_iter().flatten().map(|(name, _)| name).filter(is_table).collect()
    }

    fn has(&self, note: &Note) -> io::Result<bool> {
        let Some((log, position)) = layout::segment_at(&note.key) else { return Ok(true) };
        let found = if_allowed(self.read(&note.key, None))?.flatten();
        let id = found.and_then(|it| codec::decode::<Segment>(&it.bytes).ok()).map(|it| it.id);
        Ok(id == Some(note.id) || self.trimmed(log)? >= position)
    }

    /// Notes an object that was `written` then, if it is the newest segment that this user has seen.
    /// One that this handle writes has [`Time::MAX`]. A user whose home cannot be written does without.
    pub(super) fn note(&self, key: &str, bytes: &[u8], written: Time) -> Option<()> {
        layout::segment_at(key)?;
        let own = &self.notes.as_ref()?.own;
        own.lock().as_ref().filter(|own| Some(written) > own.newest)?;
        let Segment { id, time, .. } = codec::decode(bytes).ok()?;
        let mut own = own.lock();
        let Own { file, depth, newest } = own.as_mut()?;
        let (copy, key, tables) = (self.anchor.copy(), key.to_owned(), BTreeSet::new());
        let mut note = Note { copy, depth: *depth, key, id, time, tables };
        let mut is_news = true;
        if newest.is_none() || written < Time::MAX {
            let is_here = |table: &String| self.open(&format!("tables/{table}/")).is_ok();
            match Note::read(file).filter(|last| last.tables.first().is_some_and(is_here)) {
                Some(last) if last.copy == copy => is_news = last.time < time,
                _ => note.tables = self.tables(),
            }
        }
        *newest = Some(time).max(*newest);
        is_news.then(|| note.write(file))?.ok()
    }
}
