//! Looking for imported files that have been overwritten. Engines open them unchecked.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Error, LiveFile, Time};
use ledgerline_data::check_seal;
use ledgerline_format::{FileId, Filter, IdSet, Location};

use super::{Dead, Mirrors, Served};
use crate::failure::Result;

const FILES_AT_ONCE: usize = 64;

/// What this server has found of a table's imported files.
#[derive(Default)]
pub struct Checked {
    /// A date at which each was as sealed.
    dates: BTreeMap<FileId, Time>,
}

impl Served {
    pub fn has_imports(&self) -> bool {
        self.mirror.chunks.iter().any(|chunk| chunk.oldest_import.is_some())
    }

    /// The URIs of the imported files that engines read in place.
    pub async fn imports(&self) -> Result<Vec<String>> {
        let files = self.view.files(&Filter::ALL).await?.into_iter();
        let in_place = files.filter(|live| !self.mirror.copies.contains_key(&live.id));
        let uri = |live: LiveFile| match live.file.location {
            Location::Imported(uri) => Some(uri),
            _ => None,
        };
        Ok(in_place.filter_map(uri).collect())
    }
}

impl Mirrors {
    /// Fails if it finds that a file which engines read in place is not what was imported.
    pub async fn check_imports(&self, Served { mirror, view, .. }: &Served) -> Result<()> {
        let is_shown = |id: &FileId| {
            !mirror.copies.contains_key(id) && !matches!(mirror.dead.get(id), Some(Dead::All))
        };
        let ids =
            IdSet::from_iter(mirror.chunks.iter().flat_map(|chunk| &chunk.sealed).filter(is_shown));
        if ids.is_empty() {
            return Ok(());
        }
        let table = view.table();
        let checked = self.checked.lock().get_or_insert(table.id(), Default::default).clone();
        let files = view.log_view().files_by_id(&ids).await?;
        let check = async |LiveFile { id, file, .. }: &LiveFile| {
            let source = table.lake().source(table.id(), &file.location)?;
            let known = checked.lock().dates.get(id).copied();
            let date = check_seal(&source, file, known).await?;
            checked.lock().dates.extend(date.map(|date| (*id, date)));
            Ok::<_, Error>(())
        };
        let checks = stream::iter(Vec::from_iter(files.iter().map(check)));
        Ok(checks.buffer_unordered(FILES_AT_ONCE).try_collect().await?)
    }
}
