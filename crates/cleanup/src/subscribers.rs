//! Keeping the versions that named subscribers have yet to get through, up to a limit (R20).

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_format::subscriber::Subscriber;
use ledgerline_format::{Definition, Error, Result, TableId, Version};
use ledgerline_log::Head;

use crate::sweep::Sweep;

const PLACES_AT_ONCE: usize = 16;

impl Sweep<'_> {
    /// The oldest version to retain: that of one retention ago, or an earlier one that is a place.
    pub async fn oldest_wanted(
        &self,
        table: TableId,
        head: &Head,
        definition: &Definition,
    ) -> Result<Version> {
        let due = self.oldest_due(table, head, definition.retention).await?;
        let behind = head.state.table.subscribers.iter().filter(|(_, it)| it.version < due);
        let places = Vec::from_iter(behind.map(|(name, it)| self.place(table, name, *it)));
        let mut places: Vec<_> =
            stream::iter(places).buffered(PLACES_AT_ONCE).try_collect().await?;
        places.retain(|place| (head.state.fence.oldest..due).contains(place));
        if places.is_empty() {
            return Ok(due);
        }
        let longest = definition.retention.saturating_add(definition.subscriber_hold());
        let limit = self.oldest_due(table, head, longest).await?;
        Ok(places.into_iter().filter(|place| *place >= limit).min().unwrap_or(due))
    }

    async fn place(&self, table: TableId, name: &str, record: Subscriber) -> Result<Version> {
        match self.logs.place(table, name, record).await {
            // Damage to another table must not stop the cleanup of this one.
            Err(Error::Corrupt { .. } | Error::Unsupported(_)) => Ok(record.version),
            place => Ok(place?.version()),
        }
    }
}
