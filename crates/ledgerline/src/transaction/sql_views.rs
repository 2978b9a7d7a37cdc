//! The views that a transaction has read. Each keeps its first text, as a table keeps its version.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use parking_lot::Mutex;

use super::Transaction;
use crate::draft::Draft;
use crate::{Filter, Isolation, NamedView, Result, Target, Time};

/// By the names that they were found by.
pub type SqlViews = Mutex<BTreeMap<String, NamedView>>;

impl Transaction {
    /// The view that it has read by this name.
    pub fn sql_view(&self, name: &str) -> Option<NamedView> {
        self.sql_views.lock().get(name).cloned()
    }

    /// Notes that it has read a view, unless it had one by that name. Says whether it keeps this one.
    pub fn keep_view(&self, view: &NamedView) -> bool {
        let mut all = self.sql_views.lock();
        let kept = all.entry(view.name().to_owned()).or_insert_with(|| view.clone());
        (kept.id(), kept.version()) == (view.id(), view.version())
    }

    /// When the newest of its views was saved.
    pub(super) fn time_of_views(&self) -> Option<Time> {
        self.sql_views.lock().values().map(NamedView::timestamp).max()
    }

    /// Fails if one of its views had changed by the time of a version that it has read.
    pub(super) async fn check_views(&self, drafts: &[&Draft]) -> Result<()> {
        let Some(time) = drafts.iter().filter_map(|it| it.time_read()).max() else { return Ok(()) };
        let older = self.sql_views.lock().clone().into_values().filter(|it| it.timestamp() < time);
        let check = async |view: NamedView| {
            if view.outdated(&self.lake, Target::Latest).await?.is_none() {
                return Ok(());
            }
            view.outdated(&self.lake, Target::AsOf(time)).await?.map_or(Ok(()), Err)
        };
        try_join_all(Vec::from_iter(older.map(check))).await.map(drop)
    }

    /// If it is serializable, a draft for each view, which refuses the commit once that has changed.
    pub(super) fn drafts_of_views(&self) -> Vec<Draft> {
        let views = self.sql_views.lock();
        self.drafts_of(views.values().filter(|_| self.isolation == Isolation::Serializable))
    }

    /// The same for these views, at any isolation.
    pub(super) fn drafts_of<'a>(&self, views: impl Iterator<Item = &'a NamedView>) -> Vec<Draft> {
        let by_id = BTreeMap::from_iter(views.map(|view| (view.id(), view)));
        Vec::from_iter(by_id.into_values().map(|view| {
            let log = self.lake.table_by_id(view.id(), view.name());
            Draft::having_read(&log, view.view.clone(), Isolation::Serializable, vec![Filter::ALL])
        }))
    }
}
