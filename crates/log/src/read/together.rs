//! Several of a transaction's tables as one snapshot, for a statement that reads them all.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use ledgerline_format::{Commit, Error, Mark, Position, Result, TableId, Time, Version};
use tokio::time::timeout;

use crate::{Cut, Logs, Target, View};

/// A table that may never be read holds up a cut for no longer than this.
const LIKELY_PATIENCE: Duration = Duration::from_secs(2);

/// What [`Cut::views_together`] finds.
#[derive(Debug)]
pub struct Together {
    /// Of the tables that were wanted.
    pub views: Vec<View>,
    /// For each table that was read before, the first commit that it lacks, apart from upkeep. The
    /// same follows for those that were wanted, if they could not be made to fit.
    pub missed: Vec<Option<Mark>>,
}

fn just_before(time: Time) -> Time {
    Time(time.0.saturating_sub(1))
}

/// Of two commits with one date, only those of one transaction are sure to have one verdict too.
fn order_of(mark: Mark) -> (Time, Position) {
    (mark.time, mark.lake)
}

impl Logs {
    /// A cut in which [`Cut::views_together`] can always make these tables fit each other, and
    /// those that are `opened`. So it can those that are `likely` to be read, if their logs answer soon.
    pub async fn cut_for(
        &self,
        names: &[String],
        opened: BTreeSet<TableId>,
        likely: BTreeSet<TableId>,
    ) -> Result<Cut> {
        // Whoever goes on to read a table meets its error there.
        let named = join_all(names.iter().map(async |name| {
            self.view_named(name, Target::Latest).await.ok().map(|it| (it.table, it.mark))
        }));
        let look = async |table: TableId| match self.glance(&self.log(table)).await {
            Ok(head) => Ok(Some((table, head.state.table.mark))),
            // These may pass, and the table would then be read as one that was opened late.
            Err(error @ (Error::Unavailable(_) | Error::Denied(_))) => Err(error),
            Err(_) => Ok(None),
        };
        let briefly = async |table| timeout(LIKELY_PATIENCE, look(table)).await.ok()?.ok()?;
        let likely = join_all(likely.into_iter().map(briefly));
        let opened = try_join_all(opened.into_iter().map(look));
        let (named, opened, likely) = futures::join!(named, opened, likely);
        let opened = opened?;
        let mut cut = self.cut_naming(names.to_vec()).await?;
        for (table, mark) in named.into_iter().chain(opened).chain(likely).flatten() {
            cut.known = cut.known.max(mark.time);
            cut.covered.insert(table, mark);
        }
        Ok(cut)
    }
}

impl Cut {
    /// Whether [`Self::views_together`] gave a view of this table that does not fit the others.
    pub fn is_unfitted(&self, table: TableId) -> bool {
        self.unfitted.lock().contains(&table)
    }

    /// Whether it knows which commits of this table were saved before it began.
    pub fn covers(&self, table: TableId) -> bool {
        self.covered.contains_key(&table)
    }

    /// Some tables as they were when the last of some others was `read`, or else as this cut began.
    ///
    /// For one that it does not [cover](Self::covers) only dates can say. That ends before the first
    /// commit that any table is sure to lack, and no later than the version given with it.
    /// None if the dates of the tables that it covers allow them no one place.
    pub async fn views_beside(
        &self,
        read: &[(TableId, Mark)],
        wanted: &[(TableId, Option<Version>)],
    ) -> Result<Option<Vec<View>>> {
        let last_read = read.iter().map(|(_, mark)| mark.time).max().unwrap_or_default();
        let at = async |table: TableId, time: Time| match self.views_at(&[table], time).await {
            Err(Error::NotFound(_)) => self.view(table, Target::Version(0)).await,
            views => Ok(views?.remove(0)),
        };
        let first_missed = async |marks: &[(TableId, Mark)]| {
            let missed = self.views_together(marks, &[]).await?.missed.into_iter().flatten();
            Result::<_>::Ok(missed.map(order_of).min().unwrap_or((Time::MAX, 0)))
        };
        // A fast clock may have dated what this cut knew of after writes that it has missed.
        let first_lacked @ (lacked, _) = first_missed(read).await?;
        let known = last_read.max(self.known.min(just_before(lacked)));
        let latest = async |(table, version): (TableId, Option<Version>)| {
            let uncut = at(table, last_read).await?;
            let target = match self.covered.get(&table) {
                Some(seen) if seen.time > known => Target::Version(seen.version),
                Some(_) => Target::AsOf(known),
                None => version.map_or(Target::Latest, Target::Version),
            };
            let view = self.view(table, target).await?;
            // A transaction from after the cut belongs in it if it came before all that those lack.
            let fits = uncut.mark.version > view.mark.version && uncut.mark.time < lacked;
            Result::<_>::Ok(if fits { uncut } else { view })
        };
        let mut views = try_join_all(wanted.iter().map(|it| latest(*it))).await?;
        let marks = Vec::from_iter(views.iter().map(|view| (view.table, view.mark)));
        let (covered, late): (Vec<(TableId, Mark)>, Vec<_>) =
            marks.iter().partition(|it| self.covers(it.0));
        if let Some(held) = covered.iter().map(|it| it.1.time).max().filter(|it| *it > known)
            && first_missed(&covered).await?.0 <= held
        {
            return Ok(None);
        }
        if !late.is_empty() {
            let end = first_lacked.min(first_missed(&marks).await?);
            for view in views.iter_mut().filter(|it| !self.covers(it.table)) {
                for time in [end.0, just_before(end.0)] {
                    if order_of(view.mark) >= end {
                        *view = at(view.table, time).await?;
                    }
                }
            }
        }
        Ok(Some(views))
    }

    /// Views that hold no commit without those that came before it, in each other or in the tables
    /// that were `read` before at these marks.
    ///
    /// A table cannot move once it is read, nor pass a transaction that was decided after this cut.
    /// So the others stop before the first commit that any of them has to leave out. But only a date says
    /// that theirs came later, and they may have been saved before this cut began (P5). So a table that
    /// this cut does not cover stops before no change of rows, and is then [unfitted](Self::is_unfitted).
    pub async fn views_together(
        &self,
        read: &[(TableId, Mark)],
        wanted: &[TableId],
    ) -> Result<Together> {
        self.fit(read, wanted, false).await
    }

    /// The same, for a caller that names every table which it has `read` in this cut.
    ///
    /// One of those may show a lone write that followed a transaction from after the cut. The cut is
    /// then extended over that transaction, if none of them lacks anything that old.
    pub async fn views_after(
        &self,
        read: &[(TableId, Mark)],
        wanted: &[TableId],
    ) -> Result<Together> {
        self.fit(read, wanted, true).await
    }

    async fn fit(
        &self,
        read: &[(TableId, Mark)],
        wanted: &[TableId],
        may_extend: bool,
    ) -> Result<Together> {
        let logs = &self.logs;
        let all = read.iter().map(|(table, _)| *table).chain(wanted.iter().copied());
        let heads = logs.heads_at_one_time(all.collect()).await?;
        let view_at = async |table: TableId, time: Time| {
            let (log, head) = (logs.log(table), heads[&table].0.clone());
            self.view_in(&log, head, Target::AsOf(time)).await
        };
        let next_after = async |table: TableId, mark: Mark| -> Result<Option<Mark>> {
            let later = mark.version.saturating_add(1)..=Version::MAX;
            let mut batches = pin!(logs.log(table).commits(&heads[&table].0, later));
            while let Some(commits) = batches.try_next().await? {
                let counts = |commit: &&Commit| !commit.change.operation.keeps_rows();
                if let Some(commit) = commits.iter().find(counts) {
                    return Ok(Some(commit.mark));
                }
            }
            Ok(None)
        };

        let latest = async || {
            let views = try_join_all(wanted.iter().map(|it| view_at(*it, heads[it].1))).await?;
            let marks = read.iter().copied().chain(views.iter().map(|it| (it.table, it.mark)));
            let marks = Vec::from_iter(marks);
            let mut missed = try_join_all(marks.iter().map(|it| next_after(it.0, it.1))).await?;
            for (table, missed) in wanted.iter().zip(&mut missed[read.len()..]) {
                // What is past its own table's cut came before nothing that the snapshot holds.
                missed.take_if(|mark| mark.time > heads[table].1);
            }
            Result::<_>::Ok((views, missed))
        };
        // Whatever the clocks say, nothing is left out that the transaction knew to be saved.
        let known = read.iter().map(|(_, mark)| mark.time).fold(self.known, Time::max);
        // What was saved before this cut began has followed nothing that was decided after it.
        let lags = |missed: &[Option<Mark>]| {
            known > self.known && missed[read.len()..].iter().flatten().any(|it| it.time < known)
        };

        let (mut views, mut missed) = latest().await?;
        if may_extend && lags(&missed) {
            let lacked = missed[..read.len()].iter().flatten().map(|it| just_before(it.time));
            let time = lacked.chain(heads.values().map(|(_, cut)| *cut)).fold(known, Time::min);
            for (table, missed) in wanted.iter().zip(&missed[read.len()..]) {
                if missed.is_some_and(|it| it.time <= time) {
                    // All the heads are sure to show the verdicts up to that of a commit in their snapshot.
                    let (log, head) = (logs.log(*table), heads[table].0.clone());
                    let uncut = logs.view_in(&log, head, Target::AsOf(time), Position::MAX).await?;
                    self.extend(time, uncut.mark.lake);
                }
            }
            (views, missed) = latest().await?;
        }
        if lags(&missed) {
            return Ok(Together { views, missed });
        }
        if let Some(first) = missed.iter().flatten().map(|mark| mark.time).min() {
            let time = known.max(just_before(first));
            let (mut earlier, mut unfitted) = (views.clone(), Vec::new());
            for view in earlier.iter_mut().filter(|view| view.mark.time > time) {
                let (table, latest) = (view.table, view.mark.version);
                let fitted = view_at(table, time).await?;
                if self.covers(table) {
                    *view = fitted;
                } else if next_after(table, fitted.mark)
                    .await?
                    .is_some_and(|it| it.version <= latest)
                {
                    unfitted.push(table);
                }
            }
            if !unfitted.is_empty() {
                self.unfitted.lock().extend(unfitted);
                return Ok(Together { views, missed });
            }
            views = earlier;
        }
        missed.truncate(read.len());
        Ok(Together { views, missed })
    }

    /// It never gives back what it has held.
    fn extend(&self, time: Time, lake: Position) {
        let mut extended = self.extended.lock();
        let (old_time, old_lake) = extended.unwrap_or_default();
        if time >= old_time {
            *extended = Some((time, old_lake.max(lake)));
        }
    }

    /// One snapshot of these tables, at a time no later than one of their commits.
    ///
    /// It may hold transactions that were decided after this cut.
    pub async fn views_at(&self, tables: &[TableId], time: Time) -> Result<Vec<View>> {
        let logs = &self.logs;
        let heads = logs.heads_at_one_time(tables.to_vec()).await?;
        let view = async |table: &TableId| {
            let (log, (head, cut)) = (logs.log(*table), heads[table].clone());
            logs.view_in(&log, head, Target::AsOf(time.min(cut)), Position::MAX).await
        };
        try_join_all(tables.iter().map(view)).await
    }
}
