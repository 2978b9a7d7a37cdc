//! Keeping what named subscribers need: their places, and up to a limit the versions after those (R20).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_commit::{Writer, explain};
use ledgerline_format::place::PlaceKey;
use ledgerline_format::subscriber::{PlaceAtDrop, Subscriber, SubscriberEdit};
use ledgerline_format::{Definition, Error, Result, TableId, Version};
use ledgerline_log::{Head, Output, Place, Standing};
use tokio::time::timeout;

use crate::sweep::Sweep;

const PLACES_AT_ONCE: usize = 16;
/// A drop that is saved waits no longer than this for the copies of its places.
const COPY_WITHIN: Duration = Duration::from_secs(30);

/// Copies the places in a table that has just been dropped to their records, in case its purge cannot
/// read them. The drop stands whatever becomes of this.
pub async fn copy_places(writer: &Writer, output: TableId) {
    let copy = async {
        let Output::Dropped(head) = writer.logs().output(Some(output)).await? else {
            return Ok(());
        };
        let sources = head.state.table.followed_tables().into_iter();
        let copies = Vec::from_iter(sources.map(|it| copy_places_of(writer, it, output, &head)));
        let copied: Vec<_> = stream::iter(copies).buffered(PLACES_AT_ONCE).collect().await;
        copied.into_iter().collect::<Result<()>>()
    };
    let outcome = timeout(COPY_WITHIN, copy).await;
    if outcome != Ok(Ok(())) {
        tracing::warn!(%output, ?outcome, "a dropped table's places are kept only in its own log");
    }
}

/// Sees to it that the places of a table's subscribers outlive their outputs. Release 0.2.0 left no
/// sign of them in an output until the first commit there, and copied none when it dropped one.
pub async fn anchor_places(writer: &Writer, table: TableId) -> Result<()> {
    let Some(source) = writer.logs().unless_gone(table).await? else { return Ok(()) };
    let records = source.state.table.subscribers.values();
    for output in BTreeSet::from_iter(records.filter_map(|it| it.output)) {
        let head = match writer.logs().unless_gone(output).await {
            Ok(Some(head)) => head,
            Ok(None) | Err(Error::Corrupt { .. }) => continue,
            Err(error) => return Err(error),
        };
        if let Some(claim) = head.state.table.missing_claim(table) {
            // If it is refused, another upgrade has made it.
            writer.record(output.into(), claim).await?.ok();
        }
        if head.state.table.dropped {
            copy_places_of(writer, table, output, &head).await?;
        }
    }
    Ok(())
}

async fn copy_places_of(
    writer: &Writer,
    table: TableId,
    output: TableId,
    head: &Arc<Head>,
) -> Result<()> {
    let (source, mark) = (writer.logs().unless_gone(table).await?, head.state.table.mark);
    for place in places_of(table, source, output, head) {
        let Standing::At(reached) = place.standing() else { continue };
        // Short of the drop, so that whoever moves the place after an undrop still has to raise it.
        let seen = mark.version.checked_sub(1).max(place.record.seen);
        let at_drop = Some(PlaceAtDrop { dropped: mark.time, reached });
        let edit = place.edit(Some(Subscriber { seen, at_drop, ..place.record }));
        // If it is refused, a subscriber is at work, and takes the place out of that table itself.
        writer.record(table.into(), edit.into()).await?.ok();
    }
    Ok(())
}

/// The places that the records of a table, at the head `source`, have in a dropped output.
fn places_of(
    table: TableId,
    source: Option<Arc<Head>>,
    output: TableId,
    head: &Arc<Head>,
) -> Vec<Place> {
    let records = source.iter().flat_map(|it| &it.state.table.subscribers);
    let places = records.filter(|(_, it)| it.output == Some(output)).map(|(name, &record)| {
        let key = PlaceKey { table, name: name.clone(), id: record.id };
        Place { key, record, output: Output::Dropped(head.clone()) }
    });
    places.collect()
}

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
        match self.logs.place(table, name, record).await {
            Ok(place) => {
                let is_lost = place.standing() == Standing::Lost;
                Ok(place.version().map(|it| (it, if is_lost { Version::MAX } else { it })))
            }
            // Damage to another table must not stop the cleanup of this one.
            Err(Error::Corrupt { .. } | Error::Unsupported(_)) => {
                Ok(Some((record.version, Version::MAX)))
            }
            Err(error) => Err(error),
        }
    }

    /// Hands the places in a table that is dropped for good back to their records. False if one of
    /// those changed meanwhile, which leaves the purge to the next run.
    pub async fn hand_back_places(&self, output: TableId, head: &Arc<Head>) -> Result<bool> {
        let sources = head.state.table.followed_tables().into_iter();
        let reads = Vec::from_iter(sources.map(|source| self.places_in(output, head, source)));
        let places: Vec<_> = stream::iter(reads).buffered(PLACES_AT_ONCE).try_concat().await?;
        let edits = Vec::from_iter(places.iter().map(|place| self.hand_back(place)));
        let saved: Vec<_> = stream::iter(edits).buffered(PLACES_AT_ONCE).try_collect().await?;
        Ok(!saved.contains(&false))
    }

    /// The places of a table's subscribers that lie in this output, once no more can come to.
    async fn places_in(
        &self,
        output: TableId,
        head: &Arc<Head>,
        table: TableId,
    ) -> Result<Vec<Place>> {
        if self.logs.unless_gone(table).await?.is_none() {
            return Ok(Vec::new());
        }
        if !self.options.dry_run {
            let notice = SubscriberEdit::purge_notice(output).into();
            match self.writer.record(table.into(), notice).await {
                Ok(Ok(_)) | Err(Error::NotFound(_)) => {}
                Ok(Err(refusal)) => return Err(explain(&table.to_string(), refusal)),
                Err(error) => return Err(error),
            }
        }
        Ok(places_of(table, self.logs.unless_gone(table).await?, output, head))
    }

    async fn hand_back(&self, place: &Place) -> Result<bool> {
        let edit = match place.standing() {
            Standing::At(reached) => place.edit(Some(place.record.back_at(reached))),
            Standing::Ended => place.edit(None),
            Standing::Lost => return Ok(true),
        };
        Ok(self.options.dry_run
            || self.writer.record(place.key.table.into(), edit.into()).await?.is_ok())
    }
}
