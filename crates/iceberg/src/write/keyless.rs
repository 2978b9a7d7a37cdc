//! An engine's new rows in a table with no key, which may be those of an upsert that found none.
//!
//! Nothing says which columns it went by. So it is refused if it missed any row of a *rival*: a write
//! that may have read the table too. A blind append may as well have come after it.

use std::pin::pin;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::TryStreamExt;
use ledgerline::{Error, Operation, Reason, Result, Table, TableView, Target, Version};
use ledgerline_format::{Change, Filter};

use super::summary::REPLACES;
use crate::failure::Failure;
use crate::properties::BLIND_APPENDS;

pub struct Doubt {
    table: Table,
    /// Rows outside this are none that it looked for.
    range: Filter,
    /// The commits up to this version were seen by the engine, or have been found harmless.
    looked: AtomicU64,
    rival: OnceLock<Version>,
}

impl Doubt {
    pub fn of(now: &TableView, seen: Version, range: Filter) -> Self {
        Self { table: now.table().clone(), range, looked: seen.into(), rival: OnceLock::new() }
    }

    pub fn arises_in(now: &TableView, change: &Change) -> bool {
        now.definition().key.is_empty() && !is_blind(now, change)
    }

    /// Fails if a rival has come since the last look, or if the commits since then have expired.
    pub async fn look(&self) -> Result<()> {
        let view = self.table.view(Target::Latest).await?;
        let rival = match first_rival(&view, self.looked.load(Relaxed), &self.range).await {
            Err(Error::Expired(_)) => Some(view.version()),
            rival => rival?,
        };
        if let Some(rival) = rival {
            return Err(self.conflict(*self.rival.get_or_init(|| rival)));
        }
        self.looked.store(view.version(), Relaxed);
        Ok(())
    }

    /// What the engine is told, if a look has failed.
    pub fn refusal(&self) -> Option<Failure> {
        let conflict = self.conflict(*self.rival.get()?);
        Some(Failure::Outdated(format!(
            "{conflict}. The table has no key to tell whether that write added the same rows as \
             this one. Load the table again, and redo the write. If no engine upserts into it, set \
             its property {BLIND_APPENDS} to true. An overwrite may instead give its condition in \
             the snapshot property {REPLACES}"
        )))
    }

    fn conflict(&self, rival: Version) -> Error {
        Error::conflict(self.table.name(), rival, Reason::ReadChanged)
    }
}

/// Whether an append is known to have read nothing of its table: as a stream's batch, or by the
/// table's word.
pub fn is_blind(now: &TableView, append: &Change) -> bool {
    let property = now.definition().properties.get(BLIND_APPENDS);
    append.token.is_some() || property.is_some_and(|it| it.eq_ignore_ascii_case("true"))
}

async fn first_rival(view: &TableView, after: Version, range: &Filter) -> Result<Option<Version>> {
    let mut batches = pin!(view.log_view().commits_after(after).await?);
    while let Some(commits) = batches.try_next().await? {
        if let Some(rival) = commits.iter().find(|it| is_rival(&it.change, range)) {
            return Ok(Some(rival.mark.version));
        }
    }
    Ok(None)
}

pub fn is_rival(change: &Change, range: &Filter) -> bool {
    match change.operation {
        Operation::Restore(_) => true,
        Operation::Compact | Operation::Resolve | Operation::Import => false,
        Operation::Append if !change.has_read => false,
        _ => change.add.iter().any(|file| range.may_match(&file.bounds)),
    }
}
