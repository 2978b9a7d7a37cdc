//! Which versions of a table each client has loaded.
//!
//! The folder of an engine's files names the load that it wrote by, but not what it read. Spark
//! loads a table once to write to it, again to read it, and once more to commit. So each client is
//! given an id, which it sends back, and its loads of each version are noted. The notes
//! are in the cache, so that every server has them. A [handle](crate::client::Handle) has a note too.

use std::collections::BTreeMap;

use futures::future::OptionFuture;
use ledgerline::{Result, TableId, Time, Version};
use ledgerline_format::layout::{self, Load};
use ledgerline_format::{IdSet, codec};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Catalog;
use crate::client::{Client, Library};
use crate::edits::{self, Note};
use crate::order::Revised;
use crate::properties::DATA_PATH;

const VERSIONS_NOTED: usize = 64;
const HANDLES_NOTED: usize = 16;

/// The newest versions that a client has been shown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loads {
    versions: BTreeMap<Version, Shown>,
    /// The newest version at which it has opened a handle, as each query and each write does.
    #[serde(default)]
    pub opened: Version,
    /// The oldest that it has been shown as the latest.
    #[serde(default)]
    pub first: Option<Revised>,
    /// None in the note of an earlier release, where `first` stands for them.
    #[serde(default)]
    reads: Option<Reads>,
    /// The newest that it has been shown as the latest.
    #[serde(default)]
    pub newest: Version,
    /// Versions that it made itself, and some that are known to have changed no row.
    #[serde(default)]
    pub harmless: IdSet,
    /// Some versions that are known to be no append's rivals.
    #[serde(default)]
    pub no_rivals: IdSet,
    /// The day of the cache on which this note was begun.
    #[serde(default)]
    pub since_day: u64,
    /// How many edits have made this note.
    edits: u64,
}

/// The loads whose rows a client may still have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Reads {
    /// The versions of some handles. No frame shares the handle of a write, so that is taken out.
    handles: BTreeMap<u64, Version>,
    /// The oldest of all others.
    rest: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Shown {
    /// By the load with this time, and no other.
    Once(Time),
    /// A client that is shown a version again goes on writing to the folder of the first load.
    Again,
    /// Once, by a load that has turned out to be made only for a commit.
    ToCommit,
    /// So, and once since. That may be for the commit's next attempt, which keeps the first folder.
    OnceMore,
}

codec::kinds!(b'e' => Loads);

impl Note for Loads {
    fn edits(&mut self) -> &mut u64 {
        &mut self.edits
    }
}

impl Loads {
    pub fn oldest_read(&self) -> Option<Version> {
        let Some(Reads { handles, rest }) = &self.reads else { return Some(self.first?.0) };
        handles.values().chain(rest).min().copied()
    }

    fn reads(&mut self) -> &mut Reads {
        let rest = self.first.map(|(version, _)| version);
        self.reads.get_or_insert_with(|| Reads { rest, ..Reads::default() })
    }

    fn add_read(&mut self, version: Version, handle: Option<u64>) {
        let reads = self.reads();
        match handle.filter(|_| reads.handles.len() < HANDLES_NOTED) {
            _ if reads.rest.is_some_and(|rest| rest <= version) => {}
            Some(handle) => _ = reads.handles.insert(handle, version),
            None => reads.rest = Some(version),
        }
    }

    pub fn has(&self, version: Version) -> bool {
        self.versions.contains_key(&version)
    }

    /// The newest version that the client can have read before it made `moved`, if that is known.
    pub fn before(&self, moved: Load) -> Option<Version> {
        let mut loads = self.versions.range(..=moved.version).rev();
        let read = loads.find(|(_, shown)| **shown != Shown::ToCommit);
        read.map(|(version, _)| *version).filter(|_| self.has(moved.version))
    }
}

/// The notes of a client, and of the handle that sent its request.
pub struct Notes {
    pub of_client: Loads,
    pub of_handle: Option<Loads>,
}

/// What a client is shown a version for.
#[derive(Clone, Copy)]
pub struct Occasion {
    /// The handle that it opens.
    pub opens: Option<u64>,
    /// If it answers a commit, the version that this has made.
    pub made: Option<Version>,
    /// False if it named a version, a time or a pin.
    pub is_latest: bool,
}

impl Catalog {
    /// Notes that a client which names no handles is about to be shown a table's latest version.
    pub async fn note_shown(
        &self,
        (library, client): (Library, Option<Client>),
        (table, version): (TableId, Version),
        made: Option<Version>,
    ) -> Result<()> {
        let client = client.filter(|it| library != Library::Java && it.keeps_copies(library));
        let Some(client) = client else { return Ok(()) };
        let note = |loads: &mut Loads| {
            loads.add_read(version, None);
            loads.newest = loads.newest.max(version);
            loads.harmless.extend(made);
        };
        self.edit_loads(client.id, table, note).await.map(drop)
    }

    /// The loads of a client that sends a commit.
    pub async fn loads_of_writer(&self, client: Client, table: TableId) -> Result<Loads> {
        let discount = |loads: &mut Loads| {
            if let Some(handle) = client.handle {
                loads.reads().handles.remove(&handle.id);
            }
        };
        self.edit_loads(client.id, table, discount).await
    }

    /// Notes that a Java client is about to be given this answer to a load, a create or a commit.
    pub async fn note_load(
        &self,
        client: Option<Client>,
        answer: &Value,
        occasion: Occasion,
    ) -> Result<()> {
        let folder = answer["metadata"]["properties"][DATA_PATH].as_str().unwrap_or_default();
        let folder = format!("{}/", folder.strip_prefix(self.lake.uri()).unwrap_or_default());
        let (Some(client), Some(table), Some(load)) =
            (client.filter(|it| it.query.is_none()), layout::table_of(&folder), Load::of(&folder))
        else {
            return Ok(());
        };
        let note = |loads: &mut Loads| {
            let shown = match loads.versions.get(&load.version) {
                None => Shown::Once(load.time),
                Some(Shown::ToCommit) => Shown::OnceMore,
                Some(_) => Shown::Again,
            };
            loads.reads();
            loads.harmless.extend(occasion.made);
            if occasion.opens.is_some() && occasion.is_latest {
                loads.add_read(load.version, occasion.opens);
            }
            if occasion.opens.is_some() {
                loads.opened = loads.opened.max(load.version);
            }
            if occasion.is_latest && loads.first.is_none_or(|(first, _)| load.version < first) {
                loads.first = Some((load.version, load.revision));
            }
            loads.versions.insert(load.version, shown);
            if loads.versions.len() > VERSIONS_NOTED {
                loads.versions.pop_first();
            }
        };
        self.edit_both(client, table, note).await.map(drop)
    }

    /// The loads of a client that made the load `moved` in order to commit. It has read nothing by
    /// that one, which must not count against its next attempt.
    pub async fn loads(&self, client: Client, table: TableId, moved: Load) -> Result<Notes> {
        let discount = |loads: &mut Loads| {
            let shown = loads.versions.get(&moved.version).copied();
            if [Some(Shown::Once(moved.time)), Some(Shown::OnceMore)].contains(&shown) {
                loads.versions.insert(moved.version, Shown::ToCommit);
            }
        };
        self.edit_both(client, table, discount).await
    }

    pub async fn notes(&self, client: Client, table: TableId) -> Result<Notes> {
        self.edit_both(client, table, |_| ()).await
    }

    async fn edit_both(
        &self,
        client: Client,
        table: TableId,
        edit: impl Fn(&mut Loads),
    ) -> Result<Notes> {
        let of_handle = client.handle.map(|handle| self.edit_loads(handle.id, table, &edit));
        let (of_client, of_handle) =
            futures::join!(self.edit_loads(client.id, table, &edit), OptionFuture::from(of_handle));
        Ok(Notes { of_client: of_client?, of_handle: of_handle.transpose()? })
    }

    pub async fn edit_loads(
        &self,
        id: u64,
        table: TableId,
        edit: impl Fn(&mut Loads),
    ) -> Result<Loads> {
        let objects = self.lake.logs().objects();
        let turn = self.noting.lock().get_or_insert((id, table), Default::default).clone();
        let mut remembered = objects.in_time(async { Ok(turn.lock().await) }).await?;
        let edit = |loads: &mut Loads| {
            if loads.edits == 0 {
                loads.since_day = layout::cache_day(objects.now());
            }
            edit(loads);
        };
        edits::edit(objects, |day| layout::cache(table, day), id, &mut *remembered, edit).await?;
        Ok(remembered.clone())
    }
}
