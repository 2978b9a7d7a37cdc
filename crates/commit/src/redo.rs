//! What a *pass* needs (R18): the commits that a write has missed, and an edit that the next refuses.

use std::pin::pin;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{
    Attached, Change, Commit, Filter, Guard, Reach, Result, RowId, TableId, Version,
};
use ledgerline_log::Target;

use crate::{Edit, Writer};

/// A commit weighs 1, and so do this many new rows.
const ROWS_PER_WEIGHT: u64 = 4096;
/// A pass holds its commits in memory, and leaves any more than this to the next.
const MOST_COMMITS: u64 = 50_000;
const SETS_AT_ONCE: usize = 32;

/// What a table has gained after some version.
#[derive(Debug)]
pub struct Backlog {
    /// The commits that were asked for, oldest first, with their sets fetched.
    pub commits: Vec<Commit>,
    /// The version that it goes up to.
    pub version: Version,
    /// Whether that is the latest.
    pub is_whole: bool,
    /// The id of the next row after that version. None if there was no commit.
    pub next_row: Option<RowId>,
    /// About how much work it is, counted in small commits.
    pub weight: u64,
}

impl Edit {
    /// Has it refused by any commit that may have changed what a statement would do. It must claim
    /// the keys within that statement's reach.
    pub fn depend_on(&mut self, reach: Reach<'_>) {
        let (Some(change), Some(basis)) = (&mut self.change, &mut self.basis) else { return };
        let filter = if reach.filter.nests_too_deep() { Filter::ALL } else { reach.filter.clone() };
        let change = Arc::make_mut(change);
        if reach.only.is_some() {
            change.searched = Some(Filter::NONE);
            (change.guard, basis.read) = (Some(Guard::new(filter)), None);
        } else {
            (change.is_row_by_row, basis.read) = (reach.inserts.is_empty(), Some(filter));
        }
    }

    /// Has it refused by any change of rows after its basis, so that a pass sees each.
    pub fn depend_on_all(&mut self) {
        self.basis.iter_mut().for_each(|basis| basis.read = Some(Filter::ALL));
        self.mind_conditions();
    }

    /// Has it refused by a commit whose conditions might have met its rows, even if that changed none.
    pub fn mind_conditions(&mut self) {
        self.change.iter_mut().for_each(|change| Arc::make_mut(change).minds_conditions = true);
    }

    /// Kills rows of its own files, each given by how many of their rows come before it.
    ///
    /// Their ids follow from `next_row`, which is that of its basis. So it is refused if any row is added first.
    pub fn kill_own_rows(&mut self, places: impl Iterator<Item = u64>, next_row: RowId) {
        let (Some(change), Some(basis)) = (&mut self.change, &mut self.basis) else { return };
        let change = Arc::make_mut(change);
        let mut kill = change.kill.as_ref().and_then(Attached::get).cloned().unwrap_or_default();
        change.undone = places.map(|place| u64::from(kill.insert(next_row + place))).sum();
        change.kill = Some(Attached::Inline(kill));
        basis.read = Some(Filter::ALL);
    }
}

impl Writer {
    /// Those commits of a table after `seen` whose changes are `wanted`.
    pub async fn backlog(
        &self,
        table: TableId,
        seen: Version,
        wanted: &(dyn Fn(&Change) -> bool + Sync),
    ) -> Result<Backlog> {
        let view = self.logs().view(table, Target::Latest).await?;
        let version = view.mark.version.clamp(seen, seen.saturating_add(MOST_COMMITS));
        let is_whole = version >= view.mark.version;
        let mut backlog =
            Backlog { commits: Vec::new(), version, is_whole, next_row: None, weight: 0 };
        let mut batches = pin!(view.commits_in(seen + 1..=version).await?);
        let mut rows = 0;
        while let Some(mut commits) = batches.try_next().await? {
            backlog.next_row = commits.last().map(Commit::next_row).or(backlog.next_row);
            commits.retain(|commit| wanted(&commit.change));
            rows += commits.iter().map(|it| it.next_row() - it.first_row).sum::<u64>();
            backlog.commits.append(&mut commits);
        }
        backlog.weight = backlog.commits.len() as u64 + rows / ROWS_PER_WEIGHT;
        let changes = backlog.commits.iter().map(|commit| commit.change.clone());
        let fetches = changes.filter(|change| change.set_files().next().is_some()).map(
            |change: Arc<Change>| async move { self.fetch_sets(table.into(), &[change]).await },
        );
        stream::iter(Vec::from_iter(fetches))
            .buffer_unordered(SETS_AT_ONCE)
            .try_collect::<()>()
            .await?;
        Ok(backlog)
    }
}
