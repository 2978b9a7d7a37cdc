//! Giving up a table whose log was damaged or lost after its drop.
//!
//! It has no name that `drop_table` could go by, and would fail every vacuum and backup until its purge.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_cleanup::steps::{Listing, check_readable, confirmed, segment_at, shut_dropped};
use ledgerline_format::place::{PlaceKey, Reached};
use ledgerline_format::{
    Action, Catalog, DataFile, Error, LogId, Operation, Record, Result, Ruling, Segment, Table,
    TableId, Verdict, layout,
};
use ledgerline_log::{Log, Logs};
use ledgerline_manifest::Shape;

use super::places::subscriber_id;
use super::{Damage, Repair};

const SEGMENTS_AT_ONCE: usize = 16;

/// Looks at one data file of a table, which this crate cannot read.
pub type CheckFileOf<'a> = dyn Fn(TableId, DataFile) -> BoxFuture<'a, Result<()>> + Sync + 'a;

/// The table that a damaged object belongs to, unless `drop_table` can be rid of that.
pub async fn undroppable_owner(objects: &Objects, key: &str) -> Result<Option<TableId>> {
    let Some(table) = layout::table_of(key) else { return Ok(None) };
    let lake = match Logs::new(objects.clone(), Shape::USUAL).lake().refresh().await {
        Err(Error::Corrupt { .. }) => return Ok(Some(table)),
        lake => lake?,
    };
    let catalog = &lake.state.catalog;
    Ok((catalog.dropped.contains_key(&table) && catalog.name_of(table).is_none()).then_some(table))
}

/// The segments of a damaged log that can still be read, the newest first.
async fn readable_segments(
    log: Arc<Log>,
    objects: &Objects,
) -> Result<impl Stream<Item = Result<Segment>> + use<>> {
    let keys = Listing::all(log.id(), "log/").keys(objects).await?;
    let positions = BTreeSet::from_iter(keys.iter().filter_map(|key| segment_at(log.id(), key)));
    let read = move |position| {
        let log = log.clone();
        async move {
            match log.segment(position, Hedging::Normal).await {
                Err(Error::Corrupt { .. }) => Ok(None),
                segment => segment,
            }
        }
    };
    let segments = stream::iter(positions.into_iter().rev()).map(read).buffered(SEGMENTS_AT_ONCE);
    Ok(segments.try_filter_map(|it| std::future::ready(Ok(it))))
}

/// Whether what can still be read of a table's log shows it in use after the drop that the lake has.
pub async fn tells_of_undrop(objects: &Objects, table: TableId) -> Result<bool> {
    let logs = Logs::new(objects.clone(), Shape::USUAL);
    let dropped = logs.lake().refresh().await?.state.catalog.named_at(table);
    let mut segments = pin!(readable_segments(logs.log(table), objects).await?);
    while let Some(segment) = segments.try_next().await? {
        let is_live = segment.records.iter().rev().find_map(|record| match record {
            Record::Note(Verdict {
                ruling: Ruling::Commit { time, naming: Some(it), .. }, ..
            }) => (it.table == table).then_some(it.to.is_some() && *time > dropped),
            Record::Accepted { action: Action::Change(change), .. } => match change.operation {
                Operation::Drop => Some(false),
                // It may have been aborted.
                Operation::Undrop => None,
                _ => Some(segment.time > dropped),
            },
            _ => None,
        });
        if let Some(is_live) = is_live {
            return Ok(is_live);
        }
    }
    Ok(false)
}

/// Verifies the dropped tables with these ids, since a repair by itself reads no data file.
pub(super) async fn failing_to_verify(
    objects: &Objects,
    ids: &[String],
    check_file: &CheckFileOf<'_>,
) -> Result<BTreeMap<TableId, Damage>> {
    let fresh = || Logs::new(objects.clone(), Shape::USUAL);
    let (lake, mut damaged) = (fresh().lake().refresh().await?, BTreeMap::new());
    let named = lake.state.catalog.dropped.keys().filter(|it| ids.contains(&it.to_string()));
    for table in Vec::from_iter(named.copied()) {
        let check = move |file| check_file(table, file);
        let look =
            || async { ledgerline_cleanup::verify(&fresh(), table.into(), &check).await.map(drop) };
        match confirmed(look).await {
            Err(Error::Corrupt { key, problem }) if layout::table_of(&key) == Some(table) => {
                damaged.insert(table, Damage { key, problem });
            }
            Ok(()) | Err(Error::Corrupt { .. } | Error::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(damaged)
}

impl Repair {
    /// Has the user name each subscriber that has yet to read some of a dropped table's commits.
    pub(super) async fn give_up_subscribers(&mut self, id: TableId, table: &Table) -> Result<()> {
        // The last version is the drop.
        let last = table.mark.version.saturating_sub(table.dropped.into());
        for (name, record) in table.subscribers.iter() {
            let version = match self.logs.place(id, name, *record).await {
                Err(Error::Corrupt { .. }) => Some(record.version),
                place => place?.version(),
            };
            if let Some(version) = version.filter(|it| *it < last) {
                let what = format!(
                    "the subscriber {name:?} will never get what the dropped table {id} had after \
                     version {version}"
                );
                self.gives_up(&subscriber_id(record.id), &what);
            }
        }
        Ok(())
    }

    /// The same for a log that cannot be replayed. Nothing shows how far anyone has got, so it asks for
    /// every subscriber that an output, a sound segment or the last sound checkpoint still has.
    pub(super) async fn give_up_unread_subscribers(&mut self, table: TableId) -> Result<()> {
        // The latest word on each name comes first.
        let (log, mut latest) = (self.logs.log(table), BTreeMap::new());
        let mut segments = pin!(readable_segments(log.clone(), self.logs.objects()).await?);
        let (mut tried, mut covered) = (None, 0);
        let mut at_checkpoint = Vec::new();
        while let Some(segment) = segments.try_next().await?.filter(|it| it.position > covered) {
            for record in segment.records.iter().rev() {
                if let Record::Accepted { action: Action::Subscriber(edit), .. } = record {
                    latest.entry(edit.name.clone()).or_insert(edit.to.map(|it| it.id));
                }
            }
            let Some(checkpoint) =
                segment.checkpoint.filter(|it| covered == 0 && tried != Some(*it))
            else {
                continue;
            };
            tried = Some(checkpoint);
            match log.root(checkpoint).await {
                Ok(Some(root)) => {
                    let all = root.state.table.subscribers.iter();
                    at_checkpoint.extend(all.map(|(name, it)| (name.clone(), it.id)));
                    covered = checkpoint.position;
                }
                Ok(None) | Err(Error::Corrupt { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        for (name, id) in at_checkpoint {
            latest.entry(name).or_insert(Some(id));
        }
        let mut names =
            BTreeMap::from_iter(latest.into_iter().filter_map(|(name, id)| Some((id?, name))));
        for output in self.heads.values().map(|head| &head.state.table) {
            let is_in_use =
                |it: &PlaceKey| output.reached(it).is_some_and(|it| it != Reached::ENDED);
            let places =
                output.places().into_iter().filter(|it| it.table == table && is_in_use(it));
            names.extend(places.map(|it| (it.id, it.name)));
        }
        for (id, name) in names {
            let what = format!(
                "the subscriber {name:?} will never get what it had yet to read of the dropped \
                 table {table}"
            );
            self.gives_up(&subscriber_id(id), &what);
        }
        Ok(())
    }

    /// Deals with a dropped table whose log seems to be empty, as it also may during a purge.
    pub(super) async fn give_up_if_lost(
        &mut self,
        table: TableId,
        catalog: &Catalog,
    ) -> Result<()> {
        match check_readable(&self.logs, table).await {
            Err(Error::Corrupt { key, .. }) if layout::table_of(&key) == Some(table) => {
                self.give_up_unread_subscribers(table).await?;
                self.give_up_dropped(table, catalog, "has lost its whole log").await
            }
            Err(Error::NotFound(_)) => Ok(()),
            outcome => outcome,
        }
    }

    pub(super) async fn give_up_dropped(
        &mut self,
        table: TableId,
        catalog: &Catalog,
        problem: &str,
    ) -> Result<()> {
        let last = catalog.dropped_tables().find(|(id, _)| *id == table);
        let label = last.map_or(table.to_string(), |(_, name)| format!("{name:?}"));
        let mut what =
            format!("the dropped table {label} {problem}, and cannot be undropped or followed");
        if self.shortened.contains(&LogId::Lake) {
            what += ", even if the lake's log has lost its undrop";
        }
        // A rehearsal goes on, to name the pins and subscribers that would be lost with it.
        if self.gives_up(&table.to_string(), &what) || self.is_rehearsal {
            Box::pin(shut_dropped(&self.writer, table, catalog.named_at(table))).await?;
            self.heads.remove(&table);
            self.shortened.insert(table.into());
        }
        Ok(())
    }
}
