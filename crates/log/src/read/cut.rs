//! The tables that a transaction reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{Catalog, Mark, Position, Result, TableId, Time};
use parking_lot::Mutex;

use super::{Head, Lookup, TABLES_AT_ONCE, Target, View};
use crate::{Log, Logs, Need};

/// Several tables, with every transaction in all of them or in none (P4).
///
/// Each is read only when it is asked for, so unlike [`Logs::snapshot`] they need not be in order.
#[derive(Clone, Debug)]
pub struct Cut {
    pub(super) logs: Logs,
    /// The time of the newest commit that this process knew of when it began.
    pub(super) known: Time,
    /// The tables that were read just before it began, and how far each had got.
    /// `known` covers all their earlier commits.
    pub(super) covered: BTreeMap<TableId, Mark>,
    /// The tables that could not be read early enough to fit the others.
    pub(super) unfitted: Arc<Mutex<BTreeSet<TableId>>>,
    /// It also holds the commits up to this time, as far as their verdicts are within this position.
    pub(super) extended: Arc<Mutex<Option<(Time, Position)>>>,
    /// The lake log, which was read first (R7). It is an excerpt if a relay gave it.
    lake: Arc<Head>,
    /// Then these names have been looked up, in this excerpt, which may be later.
    looked_up: Arc<Mutex<(BTreeSet<String>, Arc<Head>)>>,
}

impl Cut {
    /// How far the lake log had got.
    pub fn position(&self) -> Position {
        self.lake.state.position
    }

    /// All the lake's names, unless it is read through a relay.
    pub fn whole_catalog(&self) -> Option<&Catalog> {
        (!self.lake.is_abridged).then_some(&self.lake.state.catalog)
    }

    /// A catalog that is right about these names, and the time at which they were as in this cut.
    pub async fn catalog_for(&self, mut names: BTreeSet<String>) -> Result<(Catalog, Time)> {
        let (known, mut lake) = self.looked_up.lock().clone();
        if lake.is_abridged && !names.is_subset(&known) {
            names.extend(known);
            let lookup = Lookup::of_all(names.iter().cloned().collect());
            lake = self.logs.look_up(Lookup { at_least: Some(self.position()), ..lookup }).await?;
            *self.looked_up.lock() = (names, lake.clone());
        }
        let time = self.lake.state.last_verdict_time();
        let is_later = lake.state.last_verdict_time() > time;
        Ok((lake.state.catalog.clone(), if is_later { time } else { Time::MAX }))
    }

    /// The table that has this name in it.
    pub async fn table(&self, name: &str) -> Result<TableId> {
        let (catalog, time) = self.catalog_for([name.to_owned()].into()).await?;
        catalog.only_table_at(name, time)
    }

    /// One table. Asking later may bring more of its single-table commits, so keep the answer.
    pub async fn view(&self, table: TableId, target: Target) -> Result<View> {
        let log = self.logs.log(table);
        if self.lake.is_abridged {
            // Verdicts from after the cut do no harm, since their commits are left out.
            let head = self.logs.skim(&log, Some(target)).await?;
            return self
                .view_in(&log, self.logs.settle(&log, head).await?.unpacked(), target)
                .await;
        }
        let (head, is_extended) = (log.head(Need::Whole).await?, self.extended.lock().is_some());
        let head = match is_extended {
            true => self.logs.with_latest_verdicts(&log, head).await?,
            false => self.logs.with_verdicts(&log, head, &self.lake).await?,
        };
        self.view_in(&log, head, target).await
    }

    /// Leaves out the first commit that was decided after this cut, and all that follow it, unless the
    /// cut has been extended over it.
    pub(super) async fn view_in(
        &self,
        log: &Arc<Log>,
        head: Arc<Head>,
        target: Target,
    ) -> Result<View> {
        let view = self.logs.view_in(log, head.clone(), target, self.lake.state.position).await?;
        let (version, position) = (view.mark.version, self.lake.state.position);
        if head.state.table.mark.lake > position && target != Target::Version(version) {
            let next = version.saturating_add(1);
            let commits = Box::pin(log.commits(&head, next..=next).try_concat()).await?;
            if let Some(left_out) = commits.first().filter(|it| it.mark.lake > position) {
                // A verdict that is lost would pass for one that came after this cut.
                Box::pin(self.logs.check_verdict(left_out)).await?;
                let extended = *self.extended.lock();
                if let Some((time, lake)) = extended
                    && left_out.mark.time <= time
                    && left_out.mark.lake <= lake
                {
                    return self.logs.view_in(log, head, Target::AsOf(time), lake).await;
                }
            }
        }
        Ok(view)
    }

    /// Several tables, in the order given.
    pub async fn views(&self, tables: Vec<TableId>, target: Target) -> Result<Vec<View>> {
        let views = stream::iter(tables).map(|table| self.view(table, target));
        views.buffered(TABLES_AT_ONCE).try_collect().await
    }
}

impl Logs {
    /// Begins a consistent read of several tables.
    pub async fn cut(&self) -> Result<Cut> {
        self.cut_naming(Vec::new()).await
    }

    /// The same, for one that is going to look these names up.
    pub(super) async fn cut_naming(&self, names: Vec<String>) -> Result<Cut> {
        let lake = self.look_up(Lookup::of_all(names.clone())).await?;
        let known = self.observed().newest().max(lake.state.newest_time());
        let looked_up = Arc::new(Mutex::new((names.into_iter().collect(), lake.clone())));
        let (covered, unfitted, extended) = Default::default();
        Ok(Cut { logs: self.clone(), known, covered, unfitted, extended, lake, looked_up })
    }
}
