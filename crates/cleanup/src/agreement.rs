//! Checks that the lake log and the tables' logs tell of each other. Only reads.
//!
//! A log that is missing, or cut short, looks sound by itself. Each check here reads its witness
//! first and the log afterwards, so nothing that happens meanwhile can make it fail.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{
    Error, LogId, Record, RequestId, Result, Ruling, State, TableId, Verdict, layout,
};
use ledgerline_log::Logs;

use crate::listing::Folders;

/// Fails if the lake knows a table whose log has no table, or lacks the verdict of one of its commits.
pub async fn verify_known(logs: &Logs, table: TableId) -> Result<()> {
    let (lake, log) = (logs.lake(), logs.log(table));
    let was_known = knows(&lake.refresh().await?.state, table);
    let state = &logs.settled_or_stopped(&log).await?.state;
    let lake = &lake.refresh().await?.state;
    if state.table.definition.is_none() && was_known {
        return Err(cut_short(table.into(), state));
    }
    check_has_verdicts(lake, state)
}

/// Fails if a table has a verdict from past the end of the lake log, which was read after it.
pub fn check_has_verdicts(lake: &State, table: &State) -> Result<()> {
    // A rename takes no version, so only its time tells of it.
    let has_all =
        table.table.mark.lake <= lake.position && table.table.named_at <= lake.newest_time();
    if has_all { Ok(()) } else { Err(cut_short(LogId::Lake, lake)) }
}

/// Fails while a repair has begun and not ended, though every log may look sound.
pub async fn check_repaired(objects: &Objects) -> Result<()> {
    match objects.get(layout::REPAIR, Some(0..1), Hedging::Normal).await? {
        Some(_) => Err(Error::corrupt(layout::REPAIR, "a repair has not ended: run it again")),
        None => Ok(()),
    }
}

/// Fails if a table lacks its part of a transaction, or the lake log lacks a table, or a repair has not ended.
pub async fn verify_agreement(logs: &Logs) -> Result<()> {
    for (table, request) in last_transactions(logs).await? {
        match logs.log(table).refresh().await {
            Ok(head)
                if !head.state.has_heard_of(request)
                    && !crate::backup::was_stopped(logs.objects(), table).await? =>
            {
                return Err(cut_short(table.into(), &head.state));
            }
            Ok(_) | Err(Error::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
    }
    let (lake, mut folders) = (logs.lake().refresh().await?, Folders::default());
    while let Some(tables) = folders.next(logs.objects()).await? {
        for table in tables.into_iter().filter(|table| !knows(&lake.state, *table)) {
            verify_stray(logs, table).await?;
        }
    }
    check_repaired(logs.objects()).await
}

/// A table stays in the lake log from its creation until its own log is gone.
async fn verify_stray(logs: &Logs, table: TableId) -> Result<()> {
    let was_created = async || match logs.log(table).refresh().await {
        Ok(head) => Ok(head.state.table.definition.is_some()),
        Err(Error::NotFound(_)) => Ok(false),
        Err(error) => Err(error),
    };
    if !was_created().await? {
        return Ok(());
    }
    let lake = &logs.lake().refresh().await?.state;
    if knows(lake, table) || !was_created().await? {
        Ok(())
    } else {
        Err(cut_short(LogId::Lake, lake))
    }
}

/// The last saved transaction of each table, as far as the lake log still has them.
pub async fn last_transactions(logs: &Logs) -> Result<BTreeMap<TableId, RequestId>> {
    let mut last = BTreeMap::new();
    for (verdict, tables) in saved_transactions(logs).await? {
        last.extend(tables.iter().map(|table| (*table, verdict.txn.request)));
    }
    Ok(last)
}

/// The commit verdicts that the lake log still has, in order, each with its tables.
pub async fn saved_transactions(logs: &Logs) -> Result<Vec<(Verdict, Arc<[TableId]>)>> {
    let saved = |record: &Record| match record {
        Record::Verdict(verdict @ Verdict { ruling: Ruling::Commit { .. }, .. }, tables) => {
            Some((verdict.clone(), tables.clone()))
        }
        _ => None,
    };
    from_lake_log(logs, saved).await
}

/// What `pick` takes from the records that the lake log still has, in order.
pub async fn from_lake_log<T>(logs: &Logs, pick: fn(&Record) -> Option<T>) -> Result<Vec<T>> {
    let (log, mut picked) = (logs.lake(), Vec::new());
    let head = log.refresh().await?;
    let mut replay = log.replay(&head, head.floors.checkpoint());
    loop {
        let run = match replay.next().await {
            Ok(Some(run)) => run,
            // Cleanup trims only the verdicts that their tables have noted.
            Ok(None) | Err(Error::Expired(_)) => return Ok(picked),
            Err(error) => return Err(error),
        };
        picked.extend(run.segments.iter().flat_map(|it| &it.records).filter_map(pick));
    }
}

/// Whether the lake log names this table, or remembers its drop.
pub fn knows(lake: &State, table: TableId) -> bool {
    lake.catalog.dropped.contains_key(&table) || lake.catalog.names.values().any(|id| *id == table)
}

fn cut_short(log: LogId, state: &State) -> Error {
    Error::missing(&layout::segment(log, state.position.saturating_add(1)))
}
