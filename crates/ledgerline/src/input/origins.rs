//! The versions from which a write's rows are read, so that it undoes no commit that came after them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline_data::Predicate;
use ledgerline_data::evolve::children;
use ledgerline_format::{Change, Definition, Field, Filter, conflict};
use parking_lot::Mutex;

use crate::view::{Reads, filter_of};
use crate::{Error, Isolation, Reason, Result, Scan, Table, TableId, TableView, Target, Version};

/// The versions that some rows come from. Its clones share them, so that whoever streams the rows
/// can go on adding to it. A write looks at it once it has the last row.
#[derive(Clone, Debug, Default)]
pub struct Origins {
    /// Each table's oldest and newest.
    views: Arc<Mutex<Vec<TableView>>>,
    /// What has been searched in each view of a serializable table. A query adds to that as it runs.
    searches: Arc<Mutex<Vec<(Table, Reads)>>>,
    own: OwnCommits,
}

/// The commits that a script has made so far, which are no rivals of its later writes. Its clones share them.
#[derive(Clone, Debug, Default)]
pub struct OwnCommits(Arc<Mutex<Vec<OwnCommit>>>);

#[derive(Clone, Copy, Debug)]
struct OwnCommit {
    table: TableId,
    version: Version,
    redefines: bool,
}

impl OwnCommits {
    /// Notes one that wrote rows.
    pub fn note(&self, table: TableId, version: Version) {
        self.0.lock().push(OwnCommit { table, version, redefines: false });
    }

    /// Notes one that may have given the table other columns.
    pub fn note_definition(&self, table: TableId, version: Version) {
        self.0.lock().push(OwnCommit { table, version, redefines: true });
    }

    fn versions_of(&self, table: &Table) -> BTreeSet<Version> {
        self.0.lock().iter().filter(|it| it.table == table.id).map(|it| it.version).collect()
    }

    fn has_redefined(&self, table: &Table) -> bool {
        self.0.lock().iter().any(|it| it.table == table.id && it.redefines)
    }
}

impl Origins {
    /// Notes that some rows come from this view. One of a version, a time or a pin that its user
    /// named does not count, since to write those rows is to go back on purpose.
    pub fn note(&self, view: &TableView) {
        self.note_search(view, || view.reads.clone().unwrap_or_else(|| searching(Filter::ALL)));
    }

    /// The same, for the rows of a scan.
    pub fn note_scan(&self, scan: &Scan) {
        self.note_search(scan.view(), || searching(scan.filter().clone()));
    }

    fn note_search(&self, view: &TableView, searched: impl FnOnce() -> Reads) {
        if view.is_named {
            return;
        }
        if view.definition().isolation == Isolation::Serializable {
            self.searches.lock().push((view.table().clone(), searched()));
        }
        self.note_version(view);
    }

    fn note_version(&self, view: &TableView) {
        // Only a table's oldest and newest count, and a write may be given any number of scans.
        let mut views = self.views.lock();
        let mut own = Vec::from_iter(views.extract_if(.., |it| is_of(it, view.table())));
        own.push(view.clone());
        own.sort_by_key(TableView::version);
        own.drain(1..own.len().max(2) - 1);
        views.extend(own);
    }

    /// Notes that some rows come from those versions too.
    pub fn extend(&self, others: &Self) {
        let views = others.views.lock().clone();
        views.iter().for_each(|view| self.note_version(view));
        let searches = others.searches.lock().clone();
        self.searches.lock().extend(searches);
        self.pass_over(&others.own);
    }

    /// Has these commits refuse no write of its rows.
    pub fn pass_over(&self, own: &OwnCommits) {
        let commits = own.0.lock().clone();
        self.own.0.lock().extend(commits);
    }

    /// Those of this table that came after its rows were read.
    pub fn passed_over(&self, table: &Table) -> BTreeSet<Version> {
        let oldest = self.oldest_of(table);
        oldest.map(|it| self.own.versions_of(table).split_off(&(it + 1))).unwrap_or_default()
    }

    /// The oldest version of this table, or a later one if only upkeep and its own commits lie between.
    pub(crate) async fn last_unrivalled(&self, table: &Table) -> Result<Option<Version>> {
        let (oldest, own) = (self.oldest_of(table), self.passed_over(table));
        let Some((oldest, &last)) = oldest.zip(own.last()) else { return Ok(oldest) };
        let view = table.view(Target::Version(last)).await?;
        let rival = self.first_rival(&view, oldest, |it| !it.operation.keeps_rows()).await?;
        Ok(Some(rival.map_or(last, |version| version - 1)))
    }

    /// Whether [`Self::check_searches`] has more to look at in this table than its columns' names.
    pub fn minds_more_than_keys(&self, table: &Table) -> bool {
        self.oldest_of(table).is_some()
            && (self.own.has_redefined(table) || !self.searched_in(table).is_empty())
    }

    /// Cover the rows that they were worked out from in this table, if it is serializable.
    pub(crate) fn searched_in(&self, table: &Table) -> Vec<Filter> {
        let searches = self.searches.lock();
        let own = searches.iter().filter(|(it, _)| is_same(it, table));
        own.flat_map(|(_, reads)| reads.lock().clone()).collect()
    }

    /// Fails if a name has passed to another column since rows were read under it from this table.
    /// They would be written to that column, and not back to their own. A script that has changed
    /// the columns means that, so it is refused by any other's change of them instead.
    pub(crate) fn check_names(&self, table: &Table, now: &Definition) -> Result<()> {
        if self.own.has_redefined(table) {
            return Ok(());
        }
        let views = self.views.lock();
        let mut own = views.iter().filter(|it| is_of(it, table));
        own.find(|it| has_passed_a_name(&it.definition().fields, &now.fields))
            .map_or(Ok(()), |it| {
                Err(Error::conflict(table.name(), it.version(), Reason::ReadChanged))
            })
    }

    /// The oldest version of this table.
    pub fn oldest_of(&self, table: &Table) -> Option<Version> {
        self.views.lock().iter().filter(|it| is_of(it, table)).map(TableView::version).min()
    }

    /// Fails unless the range that an overwrite replaces has the same rows in each of these
    /// versions as in the one that it goes by. So must all that was searched in a serializable table.
    pub async fn check_range(&self, base: &TableView, range: Option<&Predicate>) -> Result<()> {
        self.check(base, Some(filter_of(range))).await
    }

    /// The same, for a write that has no range, and is judged by its keys.
    pub async fn check_searches(&self, base: &TableView) -> Result<()> {
        self.check(base, None).await
    }

    async fn check(&self, base: &TableView, range: Option<Filter>) -> Result<()> {
        let Some(oldest) = self.oldest_of(base.table()) else { return Ok(()) };
        self.check_names(base.table(), base.definition())?;
        let own =
            Vec::from_iter(self.views.lock().iter().filter(|it| is_of(it, base.table())).cloned());
        let newest = own.iter().max_by_key(|it| it.version());
        let newest = newest.filter(|it| it.version() > base.version()).unwrap_or(base);
        let (oldest, mut ranges) = (oldest.min(base.version()), self.searched_in(base.table()));
        ranges.iter().for_each(|searched| base.note_read(searched));
        ranges.extend(range);
        let range = (!ranges.is_empty()).then_some(Filter::Or(ranges));
        let minds_columns = self.own.has_redefined(base.table());
        if oldest == newest.version() || range.is_none() && !minds_columns {
            return Ok(());
        }
        let is_rival = |change: &Change| {
            range.as_ref().is_some_and(|range| conflict::touches(change, range))
                || minds_columns && change.definition.is_some()
        };
        let rival = self.first_rival(newest, oldest, is_rival).await?;
        rival
            .map_or(Ok(()), |it| Err(Error::conflict(base.table().name(), it, Reason::ReadChanged)))
    }

    async fn first_rival(
        &self,
        view: &TableView,
        after: Version,
        is_rival: impl Fn(&Change) -> bool,
    ) -> Result<Option<Version>> {
        let own = self.own.versions_of(view.table());
        let mut batches = pin!(view.log_view().commits_after(after).await?);
        while let Some(commits) = batches.try_next().await? {
            let mut others = commits.iter().filter(|it| !own.contains(&it.mark.version));
            if let Some(rival) = others.find(|it| is_rival(&it.change)) {
                return Ok(Some(rival.mark.version));
            }
        }
        Ok(None)
    }
}

fn has_passed_a_name(old: &[Field], new: &[Field]) -> bool {
    let mut namesakes =
        old.iter().filter_map(|old| Some((old, new.iter().find(|it| it.name == old.name)?)));
    namesakes.any(|(old, new)| {
        old.id != new.id || has_passed_a_name(&children(&old.kind), &children(&new.kind))
    })
}

fn is_of(view: &TableView, table: &Table) -> bool {
    is_same(view.table(), table)
}

fn is_same(a: &Table, b: &Table) -> bool {
    a.id == b.id && a.lake.address() == b.lake.address()
}

fn searching(filter: Filter) -> Reads {
    Arc::new(vec![filter].into())
}
