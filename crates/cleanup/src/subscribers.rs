//! Keeping what named subscribers need: their places, and up to a limit the versions after those (R20).

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_format::place::PlaceKey;
use ledgerline_format::subscriber::Subscriber;
use ledgerline_format::{Definition, Error, Result, TableId, Version};
use ledgerline_log::{Head, Output, Place, Standing};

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
        let (state, due) = (&head.state, self.oldest_due(table, head, definition.retention).await?);
        let behind = state.table.subscribers.iter().filter(|(_, it)| it.version < due);
        let spans = Vec::from_iter(behind.map(|(name, it)| self.span(table, name, *it)));
        let spans: Vec<_> = stream::iter(spans).buffered(PLACES_AT_ONCE).try_collect().await?;
        // Nobody needs the version before a drop in order to be given that drop.
        let end = state.table.mark.version.saturating_sub((!state.table.exists()).into()).min(due);
        let first_from = |limit: Version| {
            let open = spans.iter().flatten().filter(|(_, most)| *most >= limit);
            open.map(|(least, _)| limit.max(*least)).filter(|place| *place < end).min()
        };
        if first_from(state.fence.oldest).is_none() {
            return Ok(due);
        }
        let longest = definition.retention.saturating_add(definition.subscriber_hold());
        let limit = self.oldest_due(table, head, longest).await?;
        Ok(first_from(limit.max(state.fence.oldest)).unwrap_or(due))
    }

    /// The least and the most that a place may be.
    async fn span(
        &self,
        table: TableId,
        name: &str,
        record: Subscriber,
    ) -> Result<Option<(Version, Version)>> {
        match self.logs.place(table, name, record).await.map(|place| place.standing()) {
            Ok(Standing::At(reached)) => Ok(Some((reached.version, reached.version))),
            Ok(Standing::Ended) => Ok(None),
            // Damage to another table must not stop the cleanup of this one.
            Ok(Standing::Lost) | Err(Error::Corrupt { .. } | Error::Unsupported(_)) => {
                Ok(Some((record.version, Version::MAX)))
            }
            Err(error) => Err(error),
        }
    }

    /// Hands the places in a table that is dropped for good back to their records. False if one of
    /// those changed meanwhile, which leaves the purge to the next run.
    pub async fn hand_back_places(&self, output: TableId, head: &Arc<Head>) -> Result<bool> {
        let keys = head.state.table.places().into_iter();
        let edits = Vec::from_iter(keys.map(|key| self.hand_back(output, head, key)));
        let saved: Vec<_> = stream::iter(edits).buffered(PLACES_AT_ONCE).try_collect().await?;
        Ok(!saved.contains(&false))
    }

    async fn hand_back(&self, output: TableId, head: &Arc<Head>, key: PlaceKey) -> Result<bool> {
        let Some(record) = self.logs.owner(output, &key).await? else { return Ok(true) };
        let place = Place { key, record, output: Output::Dropped(head.clone()) };
        let edit = match place.standing() {
            Standing::At(reached) => place.edit(Some(Subscriber::at(record.id, reached))),
            Standing::Ended => place.edit(None),
            Standing::Lost => return Ok(true),
        };
        Ok(self.options.dry_run || self.writer.record(place.key.table.into(), edit).await?.is_ok())
    }
}
