//! The snapshots in which streaming sinks find their places.

use ledgerline::{Result, TableView, Time};

use super::history::{self, Operation, Snapshot};
use super::uploads::Uploads;

/// Each run of a Flink job leaves one. A sink that misses its own may fail, but repeats no file.
const MOST_BOOKMARKS: usize = 2000;

/// An `append` of nothing for each sink, oldest first. None is older than `view`.
pub async fn of(view: &TableView, old: &[Snapshot], uploads: &Uploads) -> Result<Vec<Snapshot>> {
    if view.version() == 0 {
        return Ok(Vec::new());
    }
    let logs = view.table().lake().logs();
    let head = logs.settled(&logs.log(view.table().id())).await?;
    let saved_at = |name| Some(head.state.table.streams.get(name)?.saved?.1.version);
    let mut bookmarks = Vec::from_iter(&head.state.table.bookmarks);
    bookmarks.sort_by_key(|(name, _)| saved_at(*name));
    bookmarks.drain(..bookmarks.len().saturating_sub(MOST_BOOKMARKS));
    let list_key = match old.first().filter(|old| old.day == uploads.day) {
        Some(old) => old.list_key.clone(),
        None if bookmarks.is_empty() => None,
        None => Some(uploads.list((0, 0), &[]).await),
    };
    let snapshots = bookmarks.into_iter().map(|(name, bookmark)| Snapshot {
        id: history::id_from(name.as_bytes()),
        version: 0,
        time: Time::default(),
        day: uploads.day,
        revision: view.definition().revision,
        oldest_import: None,
        operation: Operation::Append,
        list_key: list_key.clone(),
        totals: None,
        summary: serde_json::from_str(bookmark).unwrap_or_default(),
    });
    Ok(snapshots.collect())
}
