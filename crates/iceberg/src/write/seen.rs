//! What an engine had seen when it wrote its rows. No I/O.
//!
//! An engine moves its snapshot onto the newest version before it commits, and again after each
//! refusal. So the parent is not what it read. The folders that it was told to write to, and its
//! [loads](crate::loads), say more.

use ledgerline::{Error, Reason, TableView, Version};
use ledgerline_format::DataFile;
use ledgerline_format::layout::Load;

use super::adopt::Upload;
use super::files::FileEdit;
use super::summary::SPARK;
use super::wish::Wish;
use crate::client::Client;
use crate::failure::Result;
use crate::loads::Notes;
use crate::mirror::metadata::version_shown;

#[derive(Clone, Copy)]
pub struct Seen {
    /// Any later change of its rows is a conflict.
    pub basis: Version,
    /// It has seen the rows of this version, or did not care what they were.
    pub surely: Version,
    /// It has seen no row that is newer than this version.
    pub at_most: Version,
    /// The load onto which it moved its snapshot.
    pub moved: Option<Load>,
}

impl Seen {
    /// As far as the folders tell. A job may have loaded its table again between two files.
    pub fn of(now: &TableView, wish: &Wish, uploads: &[Upload]) -> Result<Self> {
        // DuckDB builds on the twin that it read, which may be older than its load.
        let parent = version_shown(wish.parent(now.table().id())?).min(now.version());
        let moved = wish.moved(now.table().lake());
        let moved_to = moved.map_or(parent, |load| load.version.min(parent));
        let written = uploads.iter().map(|it| it.load.map_or(moved_to, |load| load.version));
        let basis = written.clone().fold(moved_to, Version::min);
        let at_most = written.fold(basis, Version::max).min(parent);
        Ok(Self { basis, surely: basis, at_most, moved })
    }

    /// Adds what its client's loads tell, if it is one whose loads are noted.
    pub fn knowing(self, noted: Option<(Client, Notes)>, wish: &Wish, edit: &FileEdit) -> Self {
        let (Some((client, notes)), Some(moved)) = (noted, self.moved) else { return self };
        if !edit.added.is_empty() {
            let last = notes.of_client.before(moved).filter(|_| notes.of_client.has(self.basis));
            return Self { at_most: self.at_most.max(last.unwrap_or(moved.version)), ..self };
        }
        // Spark's overwrite with no rows names no folder, and looks like a delete of whole files.
        // So it is dated by the version that its handle had.
        let is_spark = wish.summaries(SPARK).next().is_some();
        let Some((handle, loads)) = client.handle.zip(notes.of_handle).filter(|_| is_spark) else {
            return self;
        };
        let had = loads.before(moved).unwrap_or_default().max(handle.opened);
        // It may have read through another handle.
        let at_most = had.max(notes.of_client.opened).min(moved.version);
        Self { surely: had.min(self.basis), at_most, ..self }
    }

    /// As if it had read the version onto which it moved its snapshot.
    pub fn up_to_its_move(self, parent: Version) -> Self {
        let version = self.moved.map_or(self.basis, |load| load.version.min(parent));
        Self { basis: version, surely: version, at_most: version, ..self }
    }
}

/// Refuses rows that were written under a name which has since come to mean another column.
pub fn check_columns(now: &TableView, wish: &Wish, uploads: &[Upload]) -> Result<()> {
    let definition = now.definition();
    let stated = wish.snapshots.iter().filter_map(|snapshot| snapshot.schema_id);
    let stated = stated.fold(definition.revision, u32::min);
    let fits = |Upload { load, file, .. }: &Upload| {
        let revision = load.map_or(stated, |load| load.revision.min(stated));
        definition.accepts(&DataFile { revision, ..file.clone() })
    };
    if uploads.iter().all(fits) {
        return Ok(());
    }
    let (table, version) = (now.table().name().to_owned(), now.version());
    Err(Error::conflict(table, version, Reason::Definition).into())
}
