//! Deleting from a backup the tables that have been purged, and what was staged in vain.
//!
//! A copier may be paused here while rivals save rounds, or the backup is taken over. So it goes only by
//! what it learned *before* its cut. A log that was gone by then, and that the cut's lake log does not
//! know, is in no lake that goes on from that cut.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_cleanup::{purge_from_backup, table_folders};
use ledgerline_format::backup::{BY_GUEST, STAGED};
use ledgerline_format::{Catalog, LogId, Result, TableId, layout};
use tokio::time::Instant;

use super::{Copier, REQUESTS_TO_CLEAN, tables};
use crate::transfer::{all, each};

/// How often to look for the folders of tables that came and went between two rounds.
const LIST_EVERY: Duration = Duration::from_hours(24);

impl Copier {
    /// Finds the purged tables that an unsaved or unfinished round has left. Call it before a cut.
    pub(super) async fn find_strays(&mut self) -> Result<()> {
        let mut found = self.staged_tables().await?;
        if self.listed.is_none_or(|at| at.elapsed() > LIST_EVERY) {
            found.extend(table_folders(self.copy()).await?);
            self.listed = None;
        }
        found.retain(|table| !self.logs.contains_key(&(*table).into()));
        let look = async |table| Ok(self.is_purged(table).await?.then_some(table));
        let purged = all(Vec::from_iter(found.into_iter().map(look))).await?;
        self.strays.extend(purged.into_iter().flatten());
        Ok(())
    }

    async fn staged_tables(&self) -> Result<BTreeSet<TableId>> {
        let (mut found, mut after) = (BTreeSet::new(), None);
        loop {
            let page = self.copy().list(STAGED, after.as_deref()).await?;
            let Some(last) = page.last() else { return Ok(found) };
            after = Some(last.key.clone());
            found.extend(
                page.iter().filter_map(|it| layout::table_of(it.key.strip_prefix(STAGED)?)),
            );
        }
    }

    /// Call it once the cut with this catalog is saved and in place.
    pub(super) async fn tidy(&mut self, catalog: &Catalog) -> Result<()> {
        let known = BTreeSet::from_iter(tables(catalog));
        let table = |log: LogId| if let LogId::Table(table) = log { Some(table) } else { None };
        let mut purged = std::mem::take(&mut self.strays);
        purged.extend(self.logs.values().filter(|it| it.is_gone()).filter_map(|it| table(it.id)));
        purged.retain(|table| !known.contains(table));
        let purge = async |table| {
            drop(self.transfer.pace.turn(REQUESTS_TO_CLEAN, 0).await);
            self.transfer.note_deleted(purge_from_backup(&self.transfer.copy, table).await?.bytes);
            Ok(())
        };
        each(Vec::from_iter(purged.iter().copied().map(purge))).await?;
        self.delete_staged(&purged).await?;
        self.listed.get_or_insert_with(Instant::now);
        self.logs.retain(|log, _| table(*log).is_none_or(|table| known.contains(&table)));
        self.logs.values_mut().for_each(|log| log.told = Default::default());
        Ok(())
    }

    /// Leaves only what a rival may need for a later round.
    async fn delete_staged(&self, purged: &BTreeSet<TableId>) -> Result<()> {
        let is_needless = |key: &str| {
            let table = layout::table_of(key);
            let log = self.logs.get(&table.map_or(LogId::Lake, LogId::from));
            table.is_some_and(|table| purged.contains(&table))
                || log.is_some_and(|it| {
                    layout::segment_at(key.trim_end_matches(BY_GUEST))
                        .is_none_or(|(_, at)| at <= it.saved())
                })
        };
        self.copy().delete_staged(&is_needless).await
    }
}
