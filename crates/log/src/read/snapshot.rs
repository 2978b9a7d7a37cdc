//! Several tables at one instant, with no commit in them that lacks an earlier one (P7).
//!
//! [`Collect`] has the rule. This file does the reads, and finds which tables the names stand for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{Collect, Error, LogId, Position, Reading, Result, TableId, Time};
use tokio::time::{Instant, sleep};

use super::check_name;
use super::{Need, TABLES_AT_ONCE, on_own_task, short_cut};
use crate::{Head, Log, Logs, Lookup, Reach, Target, View};

/// For more names than this, one read of the lake log is cheaper than a guess at each.
const MOST_GUESSED: usize = 100;
/// One round finds the cut, one fills in the commits up to it, and one finds that there are no more.
/// A fourth sees to commits that were under way at the cut.
const PROMPT_ROUNDS: u32 = 4;
/// Later rounds wait for a committer whose clock is behind the cut, each twice as long as the last.
const FIRST_PAUSE: Duration = Duration::from_millis(16);
/// The pauses add up to 16 s, which is four times as far as committers' clocks are ever apart.
const MOST_ROUNDS: u32 = PROMPT_ROUNDS + 10;
/// A cut that is further ahead than right clocks could put it is lowered, and not waited for.
const SKEW: Duration = Duration::from_secs(4);

type Names = BTreeMap<String, TableId>;
type Known = BTreeMap<LogId, Arc<Head>>;

impl Logs {
    /// The tables with these names, or all, as they are now or as they were at a time.
    ///
    /// The names too are those of that time.
    pub fn snapshot<'a>(
        &'a self,
        names: Option<&'a [String]>,
        as_of: Option<Time>,
    ) -> BoxFuture<'a, Result<BTreeMap<String, View>>> {
        Box::pin(async move {
            names.into_iter().flatten().try_for_each(|name| check_name(name))?;
            if let Some([name]) = names {
                let view =
                    self.view_named(name, as_of.map_or(Target::Latest, Target::AsOf)).await?;
                return Ok([(name.clone(), view)].into());
            }
            let as_of = as_of.unwrap_or(Time::MAX);
            if let Some(names) = names
                && let Some(Some(views)) = short_cut(self.snapshot_by_guess(names, as_of).await)?
            {
                return Ok(views);
            }
            // Taken before any read begins: what another caller learns meanwhile is news to this one.
            let known = self.last_seen();
            let lake = self.lake_naming(names).await?;
            let tables = select(&lake, names, as_of)?;
            let reading = Reading::of_lake(&lake.state, false);
            let mut snapshot = Snapshot::new(self, tables, Naming::ByLake(names), known);
            snapshot.lake = Some(lake);
            let collect = snapshot.collect(Some(reading), as_of).await?;
            snapshot.views(&collect).await
        })
    }

    /// The lake's head, with these names or all.
    async fn lake_naming(&self, names: Option<&[String]>) -> Result<Arc<Head>> {
        match names {
            Some(names) => self.look_up(Lookup::of_all(names.to_vec())).await,
            None => self.lake().head(Need::Whole).await,
        }
    }

    /// Heads of these tables, each with the time up to which it is part of one snapshot.
    pub(super) async fn heads_at_one_time(
        &self,
        tables: Vec<TableId>,
    ) -> Result<BTreeMap<TableId, (Arc<Head>, Time)>> {
        let tables = tables.into_iter().map(|table| (table.to_string(), table)).collect();
        let mut snapshot = Snapshot::of_tables(self, tables);
        let collect = snapshot.collect(None, Time::MAX).await?;
        let heads = snapshot.heads.into_iter();
        Ok(heads
            .map(|(table, (head, _))| (table, (head.unpacked(), collect.cut_of(table.into()))))
            .collect())
    }

    /// Needs no list of names, which in a busy lake is costly. None if a guess was wrong.
    async fn snapshot_by_guess(
        &self,
        names: &[String],
        as_of: Time,
    ) -> Result<Option<BTreeMap<String, View>>> {
        if names.len() > MOST_GUESSED {
            return Ok(None);
        }
        let guesses = try_join_all(names.iter().map(|name| self.last_table_named(name))).await?;
        let tables = names.iter().zip(guesses).map(|(name, table)| Some((name.clone(), table?)));
        let Some(tables) = tables.collect() else { return Ok(None) };
        let mut snapshot = Snapshot::of_tables(self, tables);
        let collect = snapshot.collect(None, as_of).await?;
        let is_right = |(name, table): (&String, &TableId)| {
            let cut = collect.cut_of((*table).into());
            snapshot
                .heads
                .get(table)
                .is_some_and(|(head, _)| self.confirms_name(*table, head, name, cut))
        };
        if !snapshot.tables.iter().all(is_right) {
            return Ok(None);
        }
        snapshot.views(&collect).await.map(Some)
    }
}

/// The tables that had these names at a time, or all that there were.
fn select(lake: &Head, names: Option<&[String]>, time: Time) -> Result<Names> {
    let catalog = &lake.state.catalog;
    match names {
        Some(names) => {
            names.iter().map(|it| Ok((it.clone(), catalog.table_at(it, time)?))).collect()
        }
        None => Ok(catalog.names_at(time)?.into_iter().collect()),
    }
}

/// How a snapshot knows what its names stand for.
#[derive(Clone, Copy)]
enum Naming<'a> {
    /// Each table's own log has to confirm its name.
    ByGuess,
    /// The lake log is one of the snapshot's logs. It gives these names, or all.
    ByLake(Option<&'a [String]>),
}

/// A snapshot that is being read.
struct Snapshot<'a> {
    logs: &'a Logs,
    naming: Naming<'a>,
    tables: Names,
    /// The head of the lake log that gave them, if any did.
    lake: Option<Arc<Head>>,
    /// What the process had seen before the snapshot read anything.
    known: Known,
    /// Each table's head with its verdicts applied, and when it was read.
    heads: BTreeMap<TableId, (Arc<Head>, Instant)>,
}

impl<'a> Snapshot<'a> {
    fn new(logs: &'a Logs, tables: Names, naming: Naming<'a>, known: Known) -> Self {
        Self { logs, naming, tables, lake: None, known, heads: BTreeMap::new() }
    }

    /// One that does without the lake's names.
    fn of_tables(logs: &'a Logs, tables: Names) -> Self {
        let known = tables.values().filter_map(|&it| Some((it.into(), logs.log(it).last_seen()?)));
        let known = known.collect();
        Self::new(logs, tables, Naming::ByGuess, known)
    }

    /// Reads in rounds until the heads hold all that came before the cut.
    async fn collect(&mut self, lake: Option<Reading>, as_of: Time) -> Result<Collect> {
        let (heads, mut first) = self.read_tables(self.tables.values().copied().collect()).await?;
        self.heads.extend(heads);
        first.extend(lake);
        let mut collect = Collect::new(&first, as_of);
        let mut round = 0;
        loop {
            // Each lowering leaves one more table at the cut, so those rounds end by themselves.
            let is_far = collect.cut() > self.logs.objects().now_or_earlier() + SKEW;
            let is_lowered = as_of == Time::MAX && is_far && collect.lower_cut();
            let due = self.tables.values().copied().filter(|it| collect.is_due((*it).into()));
            let due = Vec::from_iter(due);
            let is_lake_due = lake.is_some() && collect.is_due(LogId::Lake);
            if due.is_empty() && !is_lake_due {
                return Ok(collect);
            }
            if !is_lowered {
                round += 1;
                pause_after(round).await?;
            }
            let names = async {
                let Naming::ByLake(names) = self.naming else { return Ok(None) };
                if !is_lake_due {
                    return Ok(None);
                }
                let lake = self.logs.lake_naming(names).await?;
                let tables = select(&lake, names, collect.cut())?;
                Ok(Some((Reading::of_lake(&lake.state, tables != self.tables), tables, lake)))
            };
            let ((heads, mut readings), names) = futures::try_join!(self.read_tables(due), names)?;
            self.heads.extend(heads);
            if let Some((reading, tables, lake)) = names {
                readings.push(reading);
                (self.tables, self.lake) = (tables, Some(lake));
            }
            collect.add_round(&readings);
        }
    }

    async fn read_tables(
        &self,
        tables: Vec<TableId>,
    ) -> Result<(Vec<(TableId, (Arc<Head>, Instant))>, Vec<Reading>)> {
        let reads = stream::iter(tables).map(|table| async move {
            let (log, last) = (self.logs.log(table), self.heads.get(&table));
            let head = self.read_table(&log, last).await.map_err(|error| match self.naming {
                // A table that is gone only shows that the guess was out of date.
                Naming::ByGuess => error,
                Naming::ByLake(_) => purged(error),
            })?;
            let known = last.map(|(head, _)| head).or(self.known.get(&log.id));
            let known = known.map(|known| &known.state);
            let tail = head.tail_after(known.map_or(0, |known| known.table.mark.version));
            let reading = Reading::of_table(log.id, known, &head.state, &tail);
            Ok(((table, (head, Instant::now())), reading))
        });
        reads.buffer_unordered(TABLES_AT_ONCE).try_collect().await
    }

    /// A head with every commit that anyone could have seen before this call.
    async fn read_table(
        &self,
        log: &Arc<Log>,
        last: Option<&(Arc<Head>, Instant)>,
    ) -> Result<Arc<Head>> {
        let head = match last {
            // The process does not keep an abridged head, and would open the log anew.
            Some((head, read))
                if head.is_abridged && !head.is_reported && !self.logs.has_remote() =>
            {
                let (log, from) = (log.clone(), Some((Head::clone(head), read.elapsed())));
                Arc::new(
                    on_own_task(async move {
                        let _turn = log.objects.turn_to_read(Instant::now()).await?;
                        Box::pin(log.read_confirmed(from, Need::Summary)).await
                    })
                    .await?,
                )
            }
            _ => self.logs.skim(log, Some(Target::Latest)).await?,
        };
        match self.naming {
            _ if head.is_reported => Ok(head),
            // All the tables can share one read of a lake log that is being followed anyway.
            Naming::ByLake(_) if head.state.undecided().next().is_some() => {
                self.logs
                    .with_verdicts(log, head, &*self.logs.lake().head(Need::Whole).await?)
                    .await
            }
            _ => self.logs.with_latest_verdicts(log, head).await,
        }
    }

    async fn views(&self, collect: &Collect) -> Result<BTreeMap<String, View>> {
        let tables = self.tables.iter().filter_map(|(name, table)| {
            Some((name.clone(), self.logs.log(*table), self.heads.get(table)?.0.clone()))
        });
        let views = stream::iter(Vec::from_iter(tables)).map(|(name, log, head)| async move {
            let cut = collect.cut_of(log.id);
            let view = self.logs.view_in(&log, head.clone(), Target::AsOf(cut), Position::MAX);
            let view = view.await.map_err(purged)?;
            let reach = self.reach(view.reach, &name, &head, cut);
            Result::<_>::Ok((name, View { reach, ..view }))
        });
        let views = views.buffer_unordered(TABLES_AT_ONCE).try_collect().await?;
        self.check_whole(&views).await.map(|()| views)
    }

    /// A part whose verdict is lost seems undecided, though another table may have noted it.
    async fn check_whole(&self, views: &BTreeMap<String, View>) -> Result<()> {
        let parts = self.heads.values().flat_map(|(head, _)| head.state.undecided());
        let undecided = BTreeSet::from_iter(parts.map(|part| part.txn.request));
        let half = views
            .values()
            .find_map(|view| view.tail.find_part(|request| undecided.contains(&request)));
        match half {
            Some(commit) => Box::pin(self.logs.check_verdict(&commit)).await,
            None => Ok(()),
        }
    }

    /// A later round may have found something past the cut, and the snapshot then reaches no further.
    fn reach(&self, mut reach: Reach, name: &str, head: &Head, cut: Time) -> Reach {
        let limit = |head: &Head| if head.state.newest_time() > cut { cut } else { Time::MAX };
        reach.commits = reach.commits.min(limit(head));
        let is_of_all = matches!(self.naming, Naming::ByLake(None));
        let needs_lake = is_of_all || !head.state.table.was_named(name, cut);
        if let Some(lake) = self.lake.as_deref().filter(|_| needs_lake) {
            reach = reach.by_name_in(lake);
            reach.names = reach.names.min(limit(lake));
            reach.newest = reach.newest.max(lake.state.newest_time());
        }
        reach
    }
}

/// Waits before the next round, or gives up.
async fn pause_after(round: u32) -> Result<()> {
    if round >= MOST_ROUNDS {
        let why = "the snapshot's tables keep gaining commits that are dated before its newest: \
                   a committer's clock is wrong. Try again, or read them as of an earlier time";
        return Err(Error::Unavailable(why.to_owned()));
    }
    if let Some(doublings) = round.checked_sub(PROMPT_ROUNDS) {
        sleep(FIRST_PAUSE * (1 << doublings)).await;
    }
    Ok(())
}

/// For a table that had its name at the time asked for, and can only be missing if it was purged.
pub(super) fn purged(error: Error) -> Error {
    match error {
        Error::NotFound(_) => {
            Error::Expired("a table of that time was dropped, and its retention is over".to_owned())
        }
        error => error,
    }
}
