//! Looking for imported files that have been overwritten. Engines open them unchecked.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Error, LiveFile, Time};
use ledgerline_data::check_seal;
use ledgerline_format::{FileId, IdSet};

use super::{Dead, Mirrors, Served};
use crate::failure::Result;

/// The table property that says how many a load checks at most, in turn. Each costs a request.
const FILES_PER_LOAD: &str = "ledgerline.imports-per-load";
const FILES_AT_ONCE: usize = 64;

/// What this server has found of a table's imported files.
#[derive(Default)]
pub struct Checked {
    /// Where the next load goes on. It stays at a batch that has failed.
    next: FileId,
    /// A date at which each was as sealed.
    dates: BTreeMap<FileId, Time>,
}

impl Mirrors {
    /// Fails if it finds that a file which engines read in place is not what was imported.
    pub async fn check_imports(&self, Served { mirror, view }: &Served) -> Result<()> {
        let is_shown = |id: &FileId| {
            !mirror.copies.contains_key(id) && !matches!(mirror.dead.get(id), Some(Dead::All))
        };
        let imports = || mirror.chunks.iter().flat_map(|chunk| &chunk.sealed).filter(is_shown);
        if imports().next().is_none() {
            return Ok(());
        }
        let table = view.table();
        let checked = self.checked.lock().get_or_insert(table.id(), Default::default).clone();
        let next = checked.lock().next;
        let in_turn = imports().skip_while(|id| *id < next);
        let in_turn = in_turn.chain(imports().take_while(|id| *id < next));
        let most = view.definition().properties.get(FILES_PER_LOAD).and_then(|it| it.parse().ok());
        let ids = Vec::from_iter(in_turn.take(most.unwrap_or(usize::MAX)));
        let files = view.log_view().files_by_id(&IdSet::from_iter(ids.clone())).await?;
        let check = async |LiveFile { id, file, .. }: &LiveFile| {
            let source = table.lake().source(table.id(), &file.location)?;
            let known = checked.lock().dates.get(id).copied();
            let date = check_seal(&source, file, known).await?;
            checked.lock().dates.extend(date.map(|date| (*id, date)));
            Ok::<_, Error>(())
        };
        let checks = stream::iter(Vec::from_iter(files.iter().map(check)));
        checks.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        checked.lock().next = ids.last().map_or(0, |last| last + 1);
        Ok(())
    }
}
