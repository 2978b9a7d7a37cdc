//! How much of its rows and keys a commit may send with its request (R17).

use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Change, DataFile, Result, TableId, layout};
use ledgerline_manifest::{holds_large_sets, inline_set_bytes};

use crate::{Edit, Writer};

/// A relay takes a call of up to 1 MiB as an ordinary one.
const MOST_ENCLOSED_BYTES: u64 = 768 << 10;
/// Readers wait for a resolve, and then want its sets. These are of about 150,000 rows, whose keys
/// took five times as much of the log.
const MOST_RESOLVE_BYTES: usize = 512 << 10;
/// The hashes of 4,096 keys. Every reader of the log fetches these, so they must stay far fewer.
const MOST_SET_BYTES: usize = 64 << 10;

impl Writer {
    /// Uploads the files of those edits for which one request has no room, or whose table wants none carried.
    pub(crate) async fn upload_excess(&self, edits: &mut [Edit]) -> Result<()> {
        let (mut room, mut uploads) = (MOST_ENCLOSED_BYTES, Vec::new());
        for Edit { table, change, .. } in edits {
            let Some(change) = change else { continue };
            let is_unwanted = change.enclosed().next().is_some()
                && (self.logs().log(*table).last_definition())
                    .is_some_and(|it| it.turns_off("carry-files"));
            match room.checked_sub(change.enclosed_bytes()).filter(|_| !is_unwanted) {
                Some(left) => room = left,
                None => uploads.push(self.upload(*table, Arc::make_mut(change))),
            }
        }
        // A claim that fails has an unknown outcome. In a folder it costs little to fail before it.
        if room < MOST_ENCLOSED_BYTES && self.objects().bucket().is_folder() {
            self.objects().get(layout::MARKER, None, Hedging::Normal).await?;
        }
        try_join_all(uploads).await.map(drop)
    }

    async fn upload(&self, table: TableId, change: &mut Change) -> Result<()> {
        let is_enclosed = |file: &DataFile| file.enclosed().is_some();
        let enclosed = Vec::from_iter(change.add.iter().filter(|file| is_enclosed(file)));
        self.objects().copy_out(table, enclosed).await?;
        change.add.iter_mut().filter(|file| is_enclosed(file)).for_each(|file| file.within = None);
        Ok(())
    }

    /// Whether an edit has sets to upload. One whose rows need no put is spared one for its keys.
    pub(crate) fn must_store_sets(&self, edit: &Edit) -> bool {
        let rides_along = |change: &Change| {
            let bytes = inline_set_bytes(change).sum::<usize>();
            if change.scope().is_some() {
                return bytes <= MOST_RESOLVE_BYTES;
            }
            let definition = self.logs().log(edit.table).last_definition();
            bytes <= MOST_SET_BYTES && definition.is_some_and(|it| it.wants_enclosed_files())
        };
        edit.change.as_deref().is_some_and(|it| holds_large_sets(it) && !rides_along(it))
    }
}
