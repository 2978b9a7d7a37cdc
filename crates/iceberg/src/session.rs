//! The tables that a client has lately opened by their plain names, in order.
//!
//! Few requests name their query, so this is what ties a query's tables together. Of a query that is
//! named, only the first version of each table is noted, and its openings of serializable tables. The
//! notes belong to no table, so the catalog deletes old ones itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline::{Isolation, Result, TableId, TableView, Time, Version};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{LogId, codec, layout};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Catalog;
use crate::client::{Client, Query};
use crate::edits::{self, Note};

const OPENINGS_NOTED: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Session {
    /// Oldest first.
    pub openings: VecDeque<Opening>,
    /// The number of the last opening.
    count: u64,
    /// The count when DuckDB was last told that a table does not exist.
    #[serde(default)]
    pub missed_after: Option<u64>,
    /// Whether it has since neither written nor asked about the namespace, as it does unless it is
    /// about to give a table that name.
    #[serde(default)]
    pub may_rename: bool,
    /// The count when it last wrote.
    #[serde(default)]
    pub moved_on_after: u64,
    /// The count when its last commit was saved or refused, if it had opened a serializable table.
    #[serde(default)]
    pub committed_after: u64,
    edits: u64,
}

/// A load by which a client opened a table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opening {
    pub number: u64,
    pub handle: u64,
    pub table: TableId,
    pub version: Version,
    /// That version's.
    pub time: Time,
    pub asked: Time,
    /// The day of the cache that holds the client's list of manifests.
    pub day: u64,
    /// False once a report shows that its query has opened all its tables, or a miss was blamed on it.
    pub is_pending: bool,
    pub is_revoked: bool,
    /// The session's count when a scan of that version was last reported.
    pub scanned_after: Option<u64>,
    /// The same, but for scans of later versions.
    #[serde(default)]
    pub read_after: Option<u64>,
    /// Whether a scan was reported through this very handle.
    #[serde(default)]
    pub has_scanned: bool,
    #[serde(default)]
    pub isolation: Isolation,
}

codec::kinds!(b'v' => Session);

impl Note for Session {
    fn edits(&mut self) -> &mut u64 {
        &mut self.edits
    }
}

impl Opening {
    pub fn of(view: &TableView, handle: u64, asked: Time) -> Self {
        Self {
            number: 0,
            handle,
            table: view.table().id(),
            version: view.version(),
            time: view.timestamp(),
            asked,
            day: layout::cache_day(asked),
            is_pending: true,
            is_revoked: false,
            scanned_after: None,
            read_after: None,
            has_scanned: false,
            isolation: view.definition().isolation,
        }
    }
}

/// It does no harm to apply one twice.
#[derive(Clone, Copy, PartialEq)]
pub enum Event {
    Opened(Opening),
    /// DuckDB has been refused for [a miss](crate::duckdb::misses) that may have followed this opening.
    Blamed(u64),
    /// A scan or a commit was made through some handle that had a version or an older.
    Reported {
        table: TableId,
        version: Version,
        handle: Option<u64>,
        is_scan: bool,
    },
    Revoked(u64),
    /// The load that was to open a handle has failed, and its query with it.
    Refused(u64),
    Missed,
    /// DuckDB's last miss was not for a new name.
    Explained,
    MovedOn,
    Committed,
}

/// What a server has of a session.
#[derive(Default)]
pub struct Remembered {
    /// Held during an edit.
    note: tokio::sync::Mutex<Session>,
    /// All of a cluster's queries may share a session, so those who wait for an edit share the next.
    waiting: Mutex<Vec<Event>>,
    /// Shared by the reports that are being noted.
    reporting: tokio::sync::RwLock<()>,
}

impl Session {
    fn apply(&mut self, event: Event) {
        match event {
            Event::Opened(new) if self.of_handle(new.handle).is_some() => {}
            Event::Opened(new) => {
                let same = self
                    .openings
                    .iter()
                    .filter(|it| (it.table, it.version) == (new.table, new.version));
                let scanned_after = same.filter_map(|it| it.scanned_after).max();
                self.count += 1;
                self.openings.push_back(Opening { number: self.count, scanned_after, ..new });
                if self.openings.len() > OPENINGS_NOTED {
                    self.openings.pop_front();
                }
            }
            Event::Reported { table, version, handle, is_scan } => {
                let is_meant = |it: &&mut Opening| it.table == table && it.version <= version;
                for it in self.openings.iter_mut().filter(is_meant) {
                    it.is_pending = false;
                    it.scanned_after = it.scanned_after.max(is_scan.then_some(self.count));
                    if is_scan && it.version == version {
                        it.read_after = Some(self.count);
                        it.has_scanned |= Some(it.handle) == handle;
                    }
                }
            }
            Event::Refused(handle) => self.openings.retain(|it| it.handle != handle),
            Event::Blamed(handle) => {
                self.openings.iter_mut().for_each(|it| it.is_pending &= it.handle != handle);
            }
            Event::Missed => (self.missed_after, self.may_rename) = (Some(self.count), true),
            Event::Explained => self.may_rename = false,
            Event::MovedOn => (self.moved_on_after, self.may_rename) = (self.count, false),
            Event::Committed => self.committed_after = self.count,
            Event::Revoked(handle) => {
                self.openings.iter_mut().for_each(|it| it.is_revoked |= it.handle == handle);
            }
        }
    }

    fn of_handle(&self, handle: u64) -> Option<&Opening> {
        self.openings.iter().find(|it| it.handle == handle)
    }
}

impl Catalog {
    pub async fn session(&self, client: u64) -> Result<Session> {
        let (objects, remembered) = (self.lake.logs().objects(), self.remembered(client));
        let mut note = objects.in_time(async { Ok(remembered.note.lock().await.clone()) }).await?;
        edits::edit(objects, folder, client, &mut note, |_| ()).await?;
        Ok(note)
    }

    /// Gives the session once it has an event.
    pub async fn record(&self, client: u64, event: Event) -> Result<Session> {
        let (objects, remembered) = (self.lake.logs().objects(), self.remembered(client));
        remembered.waiting.lock().push(event);
        let mut note = objects.in_time(async { Ok(remembered.note.lock().await) }).await?;
        let events = remembered.waiting.lock().clone();
        if events.contains(&event) {
            let apply = |session: &mut Session| events.iter().for_each(|it| session.apply(*it));
            edits::edit(objects, folder, client, &mut *note, apply).await?;
            remembered.waiting.lock().drain(..events.len());
        }
        self.sweep_notes();
        Ok(note.clone())
    }

    fn sweep_notes(&self) {
        let objects = self.lake.logs().objects();
        let day = layout::cache_day(objects.now());
        if self.swept_on.fetch_max(day, Relaxed) < day {
            // A failure only leaves litter until tomorrow.
            tokio::spawn(delete_before(objects.clone(), day.saturating_sub(1)));
        }
    }

    /// Records a report of Spark's, which neither waits for the answer nor sends it again.
    pub async fn note_report(&self, client: Client, name: &str, is_scan: bool) -> Result<()> {
        let remembered = self.remembered(client.id);
        let _noting = remembered.reporting.read().await;
        // Spark opens a table through several handles, and scans through one.
        let version = client.handle.map_or(Version::MAX, |it| it.opened);
        let (table, handle) = (self.lake.table(name).await?.id(), client.handle.map(|it| it.id));
        self.record(client.id, Event::Reported { table, version, handle, is_scan }).await.map(drop)
    }

    /// The oldest version of a table that a client has reported a scan of, since it opened the handle
    /// through which it writes. None proves nothing, as a report may be lost.
    ///
    /// A statement scans through that handle, or else opens the table again after it. If it did
    /// neither, a report can only be a late one of an earlier statement's.
    pub async fn scanned_for(&self, client: Client, table: TableId) -> Result<Option<Version>> {
        let Some(handle) = client.handle else { return Ok(None) };
        let (objects, remembered) = (self.lake.logs().objects(), self.remembered(client.id));
        drop(objects.in_time(async { Ok(remembered.reporting.write().await) }).await?);
        let session = self.session(client.id).await?;
        let Some(write) = session.of_handle(handle.id) else { return Ok(None) };
        let openings = || session.openings.iter().filter(|it| it.table == table);
        let may_scan = write.has_scanned || openings().any(|it| it.number > write.number);
        let read = openings().filter(|it| may_scan && it.read_after >= Some(write.number));
        Ok(read.map(|it| it.version).min())
    }

    /// Notes that a named query is shown this version or a later one, unless it has opened the table before.
    pub async fn note_opening(&self, query: Query, view: &TableView) -> Result<()> {
        self.sweep_notes();
        let (key, version) = (first_key(query, view.table().id()), view.version().to_string());
        self.lake.logs().objects().claim(&key, version.into(), Hedging::Normal).await.map(drop)
    }

    /// None if the note has gone.
    pub async fn first_opened(&self, query: Query, table: TableId) -> Result<Option<Version>> {
        let (objects, key) = (self.lake.logs().objects(), first_key(query, table));
        let note = objects.get(&key, None, Hedging::Normal).await?;
        Ok(note.and_then(|it| str::from_utf8(&it.bytes).ok()?.parse().ok()))
    }

    fn remembered(&self, client: u64) -> Arc<Remembered> {
        self.sessions.lock().get_or_insert(client, Arc::default).clone()
    }
}

fn root() -> String {
    format!("{}/{}", layout::home(LogId::Lake), layout::CACHE)
}

fn folder(day: u64) -> String {
    format!("{}{day:06}/", root())
}

fn first_key(query: Query, table: TableId) -> String {
    format!("{}queries/{:016x}-{table}", folder(layout::cache_day(query.began)), query.id)
}

async fn delete_before(objects: Objects, day: u64) -> Result<()> {
    let (kept, mut after) = (folder(day), None);
    loop {
        let page = objects.list(&root(), after.as_deref()).await?;
        let mut old = Vec::from_iter(page.into_iter().map(|it| it.key).filter(|key| *key < kept));
        if old.is_empty() {
            return Ok(());
        }
        objects.delete(&old).await?;
        after = old.pop();
    }
}
