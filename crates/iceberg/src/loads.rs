//! Which versions of a table each client has loaded.
//!
//! The folder of an engine's files names the load that it wrote by, but not what it read. Spark
//! loads a table once to write to it, again to read it, and once more to commit. So each client is
//! given an id, which it sends back, and its loads of each version are noted. The notes
//! are in the cache, so that every server has them.

use std::collections::BTreeMap;

use axum::http::HeaderMap;
use ledgerline::{Result, TableId, Time, Version};
use ledgerline_bucket::Hedging;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::layout::{self, Load};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Catalog;
use crate::properties::DATA_PATH;

pub const CLIENT_HEADER: &str = "x-ledgerline-client";
const VERSIONS_NOTED: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Client(pub u64);

impl Client {
    /// None but for Iceberg's Java library. Only that moves a snapshot before it is first refused.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let text = |name| headers.get(name)?.to_str().ok();
        text("x-client-version").filter(|library| library.starts_with("Apache Iceberg"))?;
        text(CLIENT_HEADER)?.parse().ok().map(Self)
    }
}

/// The newest versions that a client has been shown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loads(BTreeMap<Version, Shown>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Shown {
    /// By the load with this time, and no other.
    Once(Time),
    /// A client that is shown a version again goes on writing to the folder of the first load.
    Again,
    /// Once, by a load that has turned out to be made only for a commit.
    ToCommit,
}

impl Framed for Loads {
    const KIND: u8 = b'e';
}

impl Loads {
    pub fn has(&self, version: Version) -> bool {
        self.0.contains_key(&version)
    }

    /// The newest version that the client can have read before it made `moved`, if that is known.
    pub fn before(&self, moved: Load) -> Option<Version> {
        let mut loads = self.0.range(..=moved.version).rev();
        let read = loads.find(|(_, shown)| **shown != Shown::ToCommit);
        read.map(|(version, _)| *version).filter(|_| self.has(moved.version))
    }
}

impl Catalog {
    /// Notes that a client is about to be given this answer to a load, a create or a commit.
    pub async fn note_load(&self, client: Option<Client>, answer: &Value) -> Result<()> {
        let folder = answer["metadata"]["properties"][DATA_PATH].as_str().unwrap_or_default();
        let folder = format!("{}/", folder.strip_prefix(self.lake.uri()).unwrap_or_default());
        let (Some(client), Some(table), Some(load)) =
            (client, layout::table_of(&folder), Load::of(&folder))
        else {
            return Ok(());
        };
        let note = |loads: &mut Loads| {
            let shown = loads.0.entry(load.version).or_insert(Shown::ToCommit);
            *shown = if *shown == Shown::ToCommit { Shown::Once(load.time) } else { Shown::Again };
            if loads.0.len() > VERSIONS_NOTED {
                loads.0.pop_first();
            }
        };
        self.edit_loads(client, table, note).await.map(drop)
    }

    /// The loads of a client that made the load `moved` in order to commit. It has read nothing by
    /// that one, which must not count against its next attempt.
    pub async fn loads(&self, client: Client, table: TableId, moved: Load) -> Result<Loads> {
        let discount = |loads: &mut Loads| {
            if loads.0.get(&moved.version) == Some(&Shown::Once(moved.time)) {
                loads.0.insert(moved.version, Shown::ToCommit);
            }
        };
        self.edit_loads(client, table, discount).await
    }

    async fn edit_loads(
        &self,
        client: Client,
        table: TableId,
        edit: impl FnOnce(&mut Loads),
    ) -> Result<Loads> {
        // A client's threads may load one table at once, and no note may be lost.
        let turn = self.noting.lock().get_or_insert((client.0, table), Default::default).clone();
        let _turn = turn.lock().await;
        let objects = self.lake.logs().objects();
        let day = layout::cache_day(objects.now());
        let keys = [day, day.saturating_sub(1)].map(|day| key(client, table, day));
        let read = |key| objects.read_advice::<Loads>(key, Hedging::Normal);
        let (today, yesterday) = futures::try_join!(read(&keys[0]), read(&keys[1]))?;
        let mut loads = today.clone().or(yesterday).unwrap_or_default();
        edit(&mut loads);
        if today.as_ref() != Some(&loads) {
            objects.put(&keys[0], codec::encode(&loads), Hedging::Idle).await?;
        }
        Ok(loads)
    }
}

fn key(client: Client, table: TableId, day: u64) -> String {
    format!("{}clients/{:016x}", layout::cache(table, day), client.0)
}
