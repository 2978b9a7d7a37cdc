//! Snapshots that have a name, and outlast their tables' retention.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_cleanup as cleanup;
use ledgerline_format::NamedPin;
use serde::Serialize;

use crate::{Error, Lake, Result, Snapshot, Time, Version};

const TABLES_AT_ONCE: usize = 64;

/// A named snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Pin {
    /// Its name.
    pub name: String,
    /// What tells it from an earlier or a later pin of that name.
    #[serde(skip)]
    pub id: u64,
    /// When its lifetime is over.
    pub expires: Time,
    /// The version of each of its tables, by the names that they had.
    pub versions: BTreeMap<String, Version>,
}

impl Pin {
    fn new(name: String, pin: NamedPin) -> Self {
        let versions = pin.tables.into_iter().map(|(table, (_, version))| (table, version));
        Self { name, id: pin.id, expires: pin.expires, versions: versions.collect() }
    }
}

impl Snapshot {
    /// Keeps these versions readable and restorable for `lifetime`, even if a table is dropped.
    pub async fn pin(&self, name: &str, lifetime: Duration) -> Result<Pin> {
        let views = self.tables.iter().map(|(name, table)| (name.clone(), table.view.clone()));
        let views =
            views.chain(self.sql_views.iter().map(|(name, it)| (name.clone(), it.view.clone())));
        let pin = cleanup::pin(self.lake.writer(), name, &views.collect(), lifetime).await?;
        Ok(Pin::new(name.to_owned(), pin))
    }
}

impl Lake {
    /// The pins whose lifetime is not over, by name.
    pub async fn pins(&self) -> Result<Vec<Pin>> {
        let pins = cleanup::pins(self.logs()).await?;
        Ok(pins.into_iter().map(|(name, pin)| Pin::new(name, pin)).collect())
    }

    /// Releases a pin. Later cleanup deletes what only it held.
    pub async fn unpin(&self, name: &str) -> Result<()> {
        cleanup::unpin(self.writer(), name).await
    }

    /// The same for this very pin. It is not found if another has taken its name.
    pub async fn unpin_exactly(&self, pin: &Pin) -> Result<()> {
        cleanup::unpin_where(self.writer(), &pin.name, Some(pin.id)).await
    }

    /// The snapshot that was pinned under a name: these of its tables, or all of them.
    pub async fn pinned(&self, pin: &str, names: Option<&[String]>) -> Result<Snapshot> {
        // A name rarely moves to another pin, so the last one seen is opened while that is checked.
        let logs = self.logs();
        let Some(guess) = logs.last_pin_named(pin).await? else {
            return self.open_pin(pin, cleanup::pin_named(logs, pin).await?, names).await;
        };
        let open_guess = self.open_pin(pin, guess.clone(), names);
        let (named, opened) = futures::join!(cleanup::pin_named(logs, pin), open_guess);
        match named? {
            named if named == guess => opened,
            named => self.open_pin(pin, named, names).await,
        }
    }

    async fn open_pin(
        &self,
        pin: &str,
        named: NamedPin,
        names: Option<&[String]>,
    ) -> Result<Snapshot> {
        let (mut tables, named) = (named.tables.clone(), &named);
        if let Some(name) = names.into_iter().flatten().find(|name| !tables.contains_key(*name)) {
            return Err(Error::NotFound(format!("the pin {pin:?} holds no table {name:?}")));
        }
        tables.retain(|name, _| names.is_none_or(|names| names.contains(name)));
        let views = stream::iter(tables).map(|(name, (id, version))| async move {
            let view = cleanup::view_of_pin(self.logs(), named, id, version).await?;
            Result::<_>::Ok((name, view))
        });
        Ok(self.snapshot_of(views.buffer_unordered(TABLES_AT_ONCE).try_collect().await?).named())
    }
}
