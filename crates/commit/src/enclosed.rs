//! When a small file is uploaded after all, and not carried by its commit's segment.
//!
//! A log takes one segment at a time, so every byte that a segment carries delays each commit behind
//! it. Uploads run side by side. A committer with too much to carry therefore uploads the rest itself,
//! and those files' writers then make their own uploads for a while. Either way a file keeps its name,
//! so copies of one request may differ in this, and it does not matter which is saved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Action, Change, Location, LogId, Request, Result, TableId, Write};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Edit, Writer};

/// About how long a writer uploads its files once a committer has had no room for them.
const STEP_BACK: Duration = Duration::from_secs(30);

/// The tables whose committers had no room, each with the time at which to try again.
#[derive(Debug, Default)]
pub(crate) struct Crowded(Mutex<BTreeMap<TableId, Instant>>);

impl Crowded {
    pub fn note(&self, objects: &Objects, table: TableId) {
        let (mut tables, now) = (self.0.lock(), Instant::now());
        tables.retain(|_, until| *until > now);
        tables.insert(table, now + objects.env().jitter(STEP_BACK));
    }

    fn has(&self, table: TableId) -> bool {
        self.0.lock().get(&table).is_some_and(|until| *until > Instant::now())
    }
}

impl Writer {
    /// Uploads the files that these edits enclose, where a segment is unlikely to carry them.
    pub(crate) async fn upload_if_crowded(&self, edits: &mut [Edit]) -> Result<()> {
        let crowded = edits.iter_mut().filter(|edit| self.0.crowded.has(edit.table));
        let uploads = crowded.filter_map(|Edit { table, change, .. }| {
            Some(upload(self.objects(), (*table).into(), change.as_mut()?))
        });
        try_join_all(Vec::from_iter(uploads)).await.map(drop)
    }
}

/// The same request, once the files that it encloses are in the data folder.
pub(crate) async fn uploaded(objects: &Objects, log: LogId, request: &Request) -> Result<Request> {
    let mut request = request.clone();
    if let Request::Write(Write { action: Action::Change(change), .. }) = &mut request {
        upload(objects, log, change).await?;
    }
    Ok(request)
}

async fn upload(objects: &Objects, log: LogId, change: &mut Arc<Change>) -> Result<()> {
    let puts = change.take_enclosed(Location::Own).into_iter().map(async |(name, content)| {
        objects.put(&layout::file(log, Area::Data, name), content, Hedging::Normal).await
    });
    try_join_all(puts).await.map(drop)
}
