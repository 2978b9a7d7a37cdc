//! Reading the keys of appended rows, for the writes whose [guards](Guard) cannot tell them from their own.
//!
//! Such a write would otherwise be refused, and its writer would hold up the table while it read them
//! itself, from wherever it is. Here only the write waits. The keys of each new segment are read while
//! that is being put, so they are known before the next is decided.
//!
//! A file whose keys are not given to [`admit`](ledgerline_format::admit) still refuses the write. So
//! which files are read, and when, may be wrong at no cost but time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_bucket::Objects;
use ledgerline_format::{
    Action, Change, DataFile, Definition, FileName, Guard, KeySet, Location, Request, Result,
    TableId, Write,
};
use ledgerline_log::Head;
use tokio::time::Instant;

use crate::machine::Number;

/// A write waits for so long at most, and keys are kept for as long after they were last wanted.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// A committer holds the keys of so many rows at most, at 8 bytes each.
const MOST_ROWS: u64 = 2 << 20;
/// Each segment sets no more guarded requests than this against as many others.
const MOST_REQUESTS: usize = 1024;
/// It leaves longer files to the writers.
const LONGEST_FILE: u64 = 16 << 20;

/// Gives what a write of all the rows of each of a table's files would claim.
pub type ReadKeys =
    fn(Objects, TableId, Arc<Definition>, Vec<DataFile>) -> BoxFuture<'static, Result<Vec<KeySet>>>;

#[derive(Default)]
pub(super) struct NewKeys {
    files: BTreeMap<FileName, File>,
    rows: u64,
    /// The revision by whose key they are read.
    revision: u32,
    /// The writes that are held back, and since when.
    held: BTreeMap<Number, Instant>,
}

struct File {
    rows: u64,
    keys: Keys,
    wanted: Instant,
}

enum Keys {
    Awaited,
    Read(Arc<KeySet>),
    Unreadable,
}

/// What to do before a segment is decided.
#[derive(Default)]
pub(super) struct Chores {
    /// Requests to give the machine again, with the keys that they need.
    pub informed: Vec<(Number, Arc<Request>)>,
    /// Files to begin reading.
    pub to_read: Vec<DataFile>,
}

impl NewKeys {
    /// Whether a request is to stay out of the next segment.
    pub fn holds(&self, number: Number) -> bool {
        self.held.contains_key(&number)
    }

    /// Goes over the requests that wait to follow `tip`.
    pub fn plan<'a>(
        &mut self,
        tip: &'a Head,
        waiting: impl Iterator<Item = (Number, &'a Request)> + Clone,
    ) -> Chores {
        let (now, revision) =
            (Instant::now(), tip.state.table.definition.as_ref().map(|it| it.revision));
        let is_redefined =
            revision.is_some_and(|it| std::mem::replace(&mut self.revision, it) != it);
        self.files.retain(|_, file| !is_redefined && now - file.wanted < PATIENCE);
        self.rows = self.files.values().map(|file| file.rows).sum();
        let (held, mut chores) = (std::mem::take(&mut self.held), Chores::default());
        let guarded = waiting.clone().filter_map(|(number, it)| Some((number, guarded(it, tip)?)));
        let mut unlisted = None;
        for (number, (write, guard, basis)) in guarded.take(MOST_REQUESTS) {
            let Some(missed) = tip.tail.after(basis) else { continue };
            let queued = tip.state.queue.iter().filter_map(|entry| match &entry.action {
                Action::Change(change) => Some(&**change),
                _ => None,
            });
            let unlisted: &Vec<_> = unlisted.get_or_insert_with(|| {
                let changes =
                    waiting.clone().filter_map(|(number, it)| Some((number, it.change()?)));
                changes.filter(|(_, it)| it.has_unlisted_keys()).take(MOST_REQUESTS).collect()
            });
            let (before, after) = unlisted.split_at(unlisted.partition_point(|it| it.0 < number));
            let ahead = missed.iter().map(|it| &*it.change).chain(queued);
            let ahead = ahead.chain(before.iter().map(|it| it.1));
            let since = held.get(&number).copied().unwrap_or(now);
            match self.want(doubts(guard, ahead), &mut chores.to_read) {
                Some(Known::All(files)) if !files.is_empty() => {
                    chores.informed.push((number, Arc::new(informed(write, files))));
                }
                Some(Known::NotYet) if now - since < PATIENCE => {
                    self.held.insert(number, since);
                    // Those that came after it now get ahead of it.
                    self.want(doubts(guard, after.iter().map(|it| it.1)), &mut chores.to_read);
                }
                _ => {}
            }
        }
        chores
    }

    /// Has those of these files read that are new to it. None if some cannot be.
    fn want(&mut self, files: Vec<&DataFile>, to_read: &mut Vec<DataFile>) -> Option<Known> {
        let named = |file: &&DataFile| match file.location {
            Location::Own(name) if file.bytes <= LONGEST_FILE => Some(name),
            _ => None,
        };
        let names: Vec<_> = files.iter().map(named).collect::<Option<_>>()?;
        let new = names.iter().zip(&files).filter(|(name, _)| !self.files.contains_key(name));
        if new.map(|(_, file)| file.rows).fold(self.rows, u64::saturating_add) > MOST_ROWS {
            return None;
        }
        let (now, mut read, mut is_awaited) = (Instant::now(), BTreeMap::new(), false);
        for (name, file) in names.into_iter().zip(files) {
            let known = self.files.entry(name).or_insert_with(|| {
                self.rows += file.rows;
                to_read.push(file.clone());
                File { rows: file.rows, keys: Keys::Awaited, wanted: now }
            });
            match &known.keys {
                Keys::Awaited => is_awaited = true,
                Keys::Read(keys) => drop(read.insert(name, keys.clone())),
                Keys::Unreadable => return None,
            }
            known.wanted = now;
        }
        Some(if is_awaited { Known::NotYet } else { Known::All(read) })
    }

    /// Takes in what a read of these files by a revision's key has given, if anything.
    pub fn was_read(&mut self, revision: u32, files: &[DataFile], keys: Option<Vec<KeySet>>) {
        let mut keys = keys.into_iter().flatten();
        for file in files.iter().filter(|_| revision == self.revision) {
            let keys = keys.next().map_or(Keys::Unreadable, |it| Keys::Read(Arc::new(it)));
            if let Location::Own(name) = &file.location
                && let Some(known) = self.files.get_mut(name)
            {
                known.keys = keys;
            }
        }
    }
}

enum Known {
    All(BTreeMap<FileName, Arc<KeySet>>),
    NotYet,
}

/// A write that has yet to be decided, its guard, and the version from which that holds.
fn guarded<'a>(request: &'a Request, tip: &Head) -> Option<(&'a Write, &'a Guard, u64)> {
    let guard = request.change()?.guard.as_ref().filter(|it| it.minds_new_rows)?;
    let Request::Write(write) = request else { return None };
    let is_logged = tip.state.answer(request).is_some() || tip.state.queue.has(write.id);
    Some((write, guard, write.basis.as_ref().filter(|_| !is_logged)?.version))
}

/// The files of these changes whose keys neither their claims nor their lists tell.
fn doubts<'a>(guard: &'a Guard, changes: impl Iterator<Item = &'a Change>) -> Vec<&'a DataFile> {
    changes.filter(|it| it.has_unlisted_keys()).flat_map(|it| guard.doubts(it)).collect()
}

fn informed(write: &Write, files: BTreeMap<FileName, Arc<KeySet>>) -> Request {
    let mut write = write.clone();
    if let Action::Change(change) = &mut write.action
        && let Some(guard) = &mut Arc::make_mut(change).guard
    {
        guard.files_read = files;
    }
    Request::Write(write)
}
