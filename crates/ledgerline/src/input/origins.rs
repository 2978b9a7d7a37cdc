//! The versions from which a write's rows are read, so that it undoes no commit that came after them.

use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline_data::Predicate;
use ledgerline_data::evolve::children;
use ledgerline_format::{Definition, Field, Filter, conflict};
use parking_lot::Mutex;

use crate::view::{Reads, filter_of};
use crate::{Error, Isolation, Reason, Result, Scan, Table, TableView, Version};

/// The versions that some rows come from. Its clones share them, so that whoever streams the rows
/// can go on adding to it. A write looks at it once it has the last row.
#[derive(Clone, Debug, Default)]
pub struct Origins {
    /// Each table's oldest and newest.
    views: Arc<Mutex<Vec<TableView>>>,
    /// What has been searched in each view of a serializable table. A query adds to that as it runs.
    searches: Arc<Mutex<Vec<(Table, Reads)>>>,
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
    }

    /// Cover the rows that they were worked out from in this table, if it is serializable.
    pub(crate) fn searched_in(&self, table: &Table) -> Vec<Filter> {
        let searches = self.searches.lock();
        let own = searches.iter().filter(|(it, _)| is_same(it, table));
        own.flat_map(|(_, reads)| reads.lock().clone()).collect()
    }

    /// Fails if a name has passed to another column since rows were read under it from this table.
    /// They would be written to that column, and not back to their own.
    pub(crate) fn check_names(&self, table: &Table, now: &Definition) -> Result<()> {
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
        let Some(oldest) = self.oldest_of(base.table()) else { return Ok(()) };
        self.check_names(base.table(), base.definition())?;
        let own =
            Vec::from_iter(self.views.lock().iter().filter(|it| is_of(it, base.table())).cloned());
        let newest = own.iter().max_by_key(|it| it.version());
        let newest = newest.filter(|it| it.version() > base.version()).unwrap_or(base);
        let (oldest, mut ranges) = (oldest.min(base.version()), self.searched_in(base.table()));
        ranges.iter().for_each(|searched| base.note_read(searched));
        ranges.push(filter_of(range));
        let range = Filter::Or(ranges);
        if oldest == newest.version() {
            return Ok(());
        }
        let mut batches = pin!(newest.log_view().commits_after(oldest).await?);
        while let Some(commits) = batches.try_next().await? {
            if let Some(it) = commits.iter().find(|it| conflict::touches(&it.change, &range)) {
                let name = base.table().name();
                return Err(Error::conflict(name, it.mark.version, Reason::ReadChanged));
            }
        }
        Ok(())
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
