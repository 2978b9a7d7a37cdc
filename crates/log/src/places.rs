//! Reading a named subscriber's place (R20).

use std::collections::BTreeMap;

use ledgerline_format::subscriber::{Subscriber, WRITER};
use ledgerline_format::{Error, Result, TableId, Version};

use crate::Logs;

/// How far a named subscriber has got.
#[derive(Clone, Debug)]
pub struct Place {
    /// What the table that it follows says.
    pub record: Subscriber,
    /// What its output says.
    pub offset: Option<Version>,
    /// The offsets that earlier subscribers of its name have left there, by source.
    pub leftovers: BTreeMap<String, u64>,
    /// What has become of its output.
    pub output: Output,
}

/// What has become of a subscriber's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// It has none, or that table is in use.
    Live,
    /// Its offset can no longer move.
    Dropped,
    /// Its offset has gone with it.
    Purged,
}

impl Place {
    /// That of a subscriber which has no offset.
    pub fn new(record: Subscriber) -> Self {
        Self { record, offset: None, leftovers: BTreeMap::new(), output: Output::Live }
    }

    /// The last version that it is known to be done with.
    pub fn version(&self) -> Version {
        self.record.version.max(self.offset.unwrap_or(0))
    }
}

impl Logs {
    /// The place of the subscriber that `table` records under this name.
    pub async fn place(&self, table: TableId, name: &str, record: Subscriber) -> Result<Place> {
        let Some(output) = record.output else { return Ok(Place::new(record)) };
        let head = match self.settled(&self.log(output)).await {
            Ok(head) if head.state.table.definition.is_some() => head,
            Ok(_) | Err(Error::NotFound(_)) => {
                return Ok(Place { output: Output::Purged, ..Place::new(record) });
            }
            Err(error) => return Err(error),
        };
        let (state, prefix) = (&head.state.table, Subscriber::source_prefix(table, name));
        let mut leftovers =
            BTreeMap::from_iter(state.offsets.get(WRITER).cloned().unwrap_or_default());
        leftovers.retain(|source, _| source.rsplit_once('/').is_some_and(|it| it.0 == prefix));
        let offset = leftovers.remove(&record.source(table, name));
        let output = if state.dropped { Output::Dropped } else { Output::Live };
        Ok(Place { record, offset, leftovers, output })
    }
}
