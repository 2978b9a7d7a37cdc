//! Reads the files that are new to a table through, so that later damage to any byte is noticed.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Lake, Result};
use ledgerline_bucket::is_switched_on;
use ledgerline_data::{Task, seal_parts};
use ledgerline_format::{DataFile, Location};

use crate::import::sources;
use crate::inventory::unreadable;

/// With this at 1, adopting takes time by the number of files and not by their bytes. It is off because
/// damage before a file's end can then go unnoticed. Turn it on for a source that is too large to read.
/// See journal/bugs/damage-to-an-adopted-file.md.
const ENDS_ONLY: &str = "LEDGERLINE_ADOPT_ENDS_ONLY";
/// Each holds up to 16 MB.
const SEALS_AT_ONCE: usize = 32;

/// The same files, with the checksums of their parts.
pub async fn sealed(
    lake: &Lake,
    files: Vec<DataFile>,
    progress: &(dyn Fn(u64, u64) + Sync),
) -> Result<Vec<DataFile>> {
    if is_switched_on(ENDS_ONLY) {
        return Ok(files);
    }
    let (lake, total, mut done) = (lake.clone(), files.len() as u64, Vec::new());
    let reads = stream::iter(files).map(move |mut file| {
        let lake = lake.clone();
        Task::spawn(async move {
            if let Location::Imported(uri) = &file.location {
                seal_parts(&sources::open(&lake, uri)?.1, &mut file).await.map_err(unreadable)?;
            }
            Ok(file)
        })
    });
    let mut reads = reads.buffered(SEALS_AT_ONCE);
    while let Some(file) = reads.try_next().await? {
        done.push(file);
        progress(done.len() as u64, total);
    }
    Ok(done)
}
