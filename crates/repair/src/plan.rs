//! What a repair has found and will do. It is its first write, and is deleted by its last.
//!
//! The steps destroy the signs of a loss before they have dealt with all that follows from it. So a
//! run that finds a plan goes by its findings too.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_bucket::Hedging::Normal;
use ledgerline_bucket::Objects;
use ledgerline_format::{Error, LogId, Result, TableId, codec, layout};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// The logs that go on without some segments.
    pub shortened: BTreeSet<LogId>,
    /// The losses that the user has accepted, by their ids. A loss that has grown is asked for again.
    pub given_up: BTreeMap<String, BTreeSet<String>>,
    /// Whether logs are to be dated after the newest commit.
    pub accepts_dates: bool,
    /// What it will do, for the report of the run that ends it.
    pub steps: Vec<String>,
}

codec::kinds!(b'f' => Plan);

impl Plan {
    /// That of a repair which has not ended. A damaged one may have told of any of these `tables`.
    pub async fn read(
        objects: &Objects,
        tables: impl Future<Output = Result<BTreeSet<TableId>>>,
    ) -> Result<Option<Self>> {
        match objects.read(layout::REPAIR, Normal).await {
            Err(Error::Corrupt { .. }) => {
                let logs = tables.await?.into_iter().map(LogId::from).chain([LogId::Lake]);
                Ok(Some(Self { shortened: logs.collect(), ..Self::default() }))
            }
            plan => plan,
        }
    }

    pub async fn store(&self, objects: &Objects) -> Result<()> {
        objects.put(layout::REPAIR, codec::encode(self), Normal).await
    }

    pub async fn delete(objects: &Objects) -> Result<()> {
        objects.delete(&[layout::REPAIR.to_owned()]).await
    }
}
