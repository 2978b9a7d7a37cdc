//! The rows that a statement has searched in one version of a table, and whether they have changed.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::TryStreamExt;
use futures::future::try_join_all;
use ledgerline_format::{Filter, Mark, conflict};

use crate::draft::Draft;
use crate::view::Reads;
use crate::{Error, Isolation, Lake, NamedView, Reason, Result, Table, TableView, Target};

/// What has been searched in a view, by the bounds of its scans.
#[derive(Clone, Debug)]
pub struct Searched {
    view: TableView,
    filters: Reads,
    /// No commit up to this version has changed those rows.
    unchanged: Arc<AtomicU64>,
}

impl Searched {
    /// Has a view, and the copies that are made of it from now on, note their scans.
    pub fn watch(view: &mut TableView) -> Self {
        let filters = view.reads.get_or_insert_default().clone();
        Self { view: view.clone(), filters, unchanged: Arc::new(view.version().into()) }
    }

    /// The view.
    pub fn view(&self) -> &TableView {
        &self.view
    }

    /// Its table.
    pub fn table(&self) -> &Table {
        self.view.table()
    }

    /// Together these cover the rows.
    pub(crate) fn filters(&self) -> Vec<Filter> {
        self.filters.lock().clone()
    }

    /// A draft that has read these rows, and writes nothing.
    pub(crate) fn draft(&self) -> Draft {
        let (table, base) = (self.table(), self.view.log_view().clone());
        Draft::having_read(table, base, Isolation::default(), self.filters())
    }

    /// The first commit so far that may have changed those rows, or has taken a name from a column.
    pub(crate) async fn first_change(&self) -> Result<Option<Mark>> {
        let (revision, latest) =
            (self.view.definition().revision, self.table().view(Target::Latest).await?);
        let searched = Filter::Or(self.filters());
        let later = self.unchanged.load(Relaxed) + 1..=latest.version();
        let mut batches = pin!(latest.log_view().commits_in(later).await?);
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                let renames =
                    commit.change.definition.iter().any(|it| !it.keeps_names_of(revision));
                if renames || conflict::touches(&commit.change, &searched) {
                    return Ok(Some(commit.mark));
                }
            }
        }
        self.unchanged.fetch_max(latest.version(), Relaxed);
        Ok(None)
    }

    async fn outdated(&self) -> Result<Option<Error>> {
        let table = self.table();
        let found =
            futures::try_join!(self.first_change(), table.lake.writer().table_id(table.name()));
        let version = match found {
            Ok((None, holder)) if holder == table.id => return Ok(None),
            Ok((Some(mark), _)) => mark.version,
            Ok(_) | Err(Error::NotFound(_) | Error::Expired(_)) => self.view.version(),
            Err(error) => return Err(error),
        };
        Ok(Some(Error::conflict(table.name(), version, Reason::ReadChanged)))
    }
}

impl Lake {
    /// A conflict with the first of a statement's tables and views that may give other rows now, by
    /// its name.
    pub async fn first_outdated(
        &self,
        tables: &[Searched],
        views: &[NamedView],
    ) -> Result<Option<Error>> {
        let (tables, views) = futures::try_join!(
            try_join_all(Vec::from_iter(tables.iter().map(Searched::outdated))),
            try_join_all(Vec::from_iter(views.iter().map(|it| it.outdated(self, Target::Latest))))
        )?;
        Ok(tables.into_iter().chain(views).flatten().next())
    }
}
