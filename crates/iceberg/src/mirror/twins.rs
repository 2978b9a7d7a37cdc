//! What DuckDB is shown of the last hour.
//!
//! DuckDB reads the snapshot that a log gives for the moment when its transaction began, and does
//! not say when that was. So *twins* of snapshots are logged for earlier times. A twin may be newer
//! than its time, but never by a transaction of several tables. That has one time in all its tables,
//! so DuckDB sees all of it or none. For a time with no twin it finds the signpost, and fails.
//!
//! A load answers for no time after its own, as a transaction may yet be dated then. So a DuckDB whose
//! clock is further ahead than the load has waited finds another signpost.
//!
//! A clock that is behind looks like a transaction that began long ago. So every twin has the
//! transactions from before DuckDB connected, and one that lacks any other is only for the moments
//! at which a transaction of this client's can have begun.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline::{Error, TableId, TableView, Target, Time, Version};
use ledgerline_format::{Action, Commit, Mark, State};

use super::build::{self, Lineage};
use super::{Mirrors, Served};
use crate::failure::{Failure, Result};
use crate::session::Session;

pub const LONGEST_TRANSACTION: Duration = Duration::from_hours(1);
/// A load looks no further back than this for transactions.
const MOST_COMMITS: u64 = 10_000;
/// The version before a transaction gets a twin if it is among this many, or is this recent.
const USUAL_TWINS: usize = 8;
const RECENT: Duration = Duration::from_secs(2);
const MOST_TWINS: usize = 64;
/// Right clocks are never further apart.
const SKEW: Duration = Duration::from_secs(4);
/// Each load waits this long, so that a clock which is only so far ahead is not refused.
const LEAD_ALLOWED: Duration = Duration::from_millis(100);
/// Loads of different tables that are this close may be one query's.
const LONGEST_LOAD: Duration = Duration::from_secs(2);

/// A version that DuckDB is to read if its transaction began at this time, or before a later twin's.
#[derive(PartialEq)]
pub struct Twin {
    pub version: Version,
    pub since: Time,
    pub list_key: String,
}

pub struct Twins {
    /// Newest first.
    pub all: Vec<Twin>,
    /// Those for which any but the first may be shown.
    pub moments: Vec<RangeInclusive<Time>>,
    /// None is shown for a later time.
    pub closed: Option<Time>,
    /// Whether the table may have had a transaction of several tables since DuckDB connected.
    pub may_have_new_transactions: bool,
}

/// A table's latest transactions of several tables, as far as this server has looked.
#[derive(Clone, Debug, Default)]
pub struct Transactions {
    /// It has all that are after this time, and up to the version `through`.
    since: Time,
    through: Version,
    /// Oldest first.
    marks: Vec<Mark>,
    /// The last few with each table, oldest first.
    tables: BTreeMap<TableId, VecDeque<Mark>>,
    /// The keys of the lists of manifests of the versions just before them, and the day of each.
    lists: BTreeMap<Version, (u64, String)>,
}

/// A version with every transaction, once each that has begun to commit to the table is decided.
///
/// Or else one could be missing here, and yet be dated before DuckDB began in the next table. So could
/// a later one from a slow clock, were the log not closed. It also gives the time up to which that is so.
/// Twins are dated by the millisecond, so it is the end of one.
pub async fn decided(view: TableView, asked: Time) -> Result<(TableView, Time)> {
    let (table, lake) = (view.table(), view.table().lake());
    let spent = lake.logs().objects().now().since(asked);
    tokio::time::sleep(LEAD_ALLOWED.saturating_sub(spent)).await;
    let closed = Time((asked + LEAD_ALLOWED).0 / 1000 * 1000 + 999);
    lake.writer().close_table(table.id(), closed).await?;
    // If the head that closed it has no later transaction, none can be dated so early (R14).
    let head = lake.logs().log(table.id()).cached();
    let is_last =
        |it: &State| it.complete_to() >= closed && it.table.mark.lake == view.log_view().mark.lake;
    Ok((
        if head.is_some_and(|it| is_last(&it.state)) { view } else { without_queue(view).await? },
        closed,
    ))
}

/// The latest version, once no commit that has a place in the log is waiting behind a transaction.
pub async fn without_queue(view: TableView) -> Result<TableView> {
    let (table, lake) = (view.table(), view.table().lake());
    let head = lake.logs().settled(&lake.logs().log(table.id())).await?;
    if !head.state.queue.is_empty() && !lake.writer().is_at_backup().await? {
        // A record is answered once all that is ahead of it has a verdict (R6).
        let _ = lake.writer().record(table.id().into(), Action::Nothing).await?;
    } else if head.state.table.mark.version == view.version() {
        return Ok(view);
    }
    Ok(table.view(Target::Latest).await?)
}

impl Served {
    /// The one twin of a version that was asked for by name, and so is right for any time.
    pub fn only_twin(&self) -> Twins {
        Twins {
            all: vec![self.twin(self.view.timestamp() - LONGEST_TRANSACTION)],
            moments: Vec::new(),
            closed: None,
            may_have_new_transactions: false,
        }
    }

    fn twin(&self, since: Time) -> Twin {
        Twin { version: self.version(), since, list_key: self.mirror.list_key.clone() }
    }
}

impl Mirrors {
    /// The twins of the latest version. `load` runs from its request to the time that it has closed.
    pub async fn twins(
        &self,
        served: &Served,
        load: RangeInclusive<Time>,
        connected: Time,
        earlier: &Session,
    ) -> Result<Twins> {
        let ((asked, closed), view, day) = (load.into_inner(), &served.view, served.mirror.day);
        let known = self.transactions.lock().get(&view.table().id()).cloned();
        let mut known = known.unwrap_or_default().through(view).await?;
        known.lists.retain(|_, (made, _)| *made == day);
        let earliest = (asked - LONGEST_TRANSACTION).max(known.since).min(view.timestamp());

        let marks = known.marks.iter().rev().filter(|mark| mark.version <= view.version());
        let marks =
            Vec::from_iter(marks.take_while(|mark| mark.time > earliest.max(connected)).copied());
        if let Some(newest) = marks.first() {
            check_is_past(view, newest.time)?;
        }
        let is_wanted = |(count, mark): &(usize, &Mark)| {
            *count < USUAL_TWINS
                || mark.time > asked - RECENT
                || known.lists.contains_key(&mark.version)
        };
        let wanted = marks.iter().enumerate().take_while(is_wanted);
        let lists = wanted.map(async |(_, mark)| match known.lists.get(&mark.version) {
            Some((_, key)) => Ok(Some(key.clone())),
            None => self.list_before(served, mark.version).await,
        });
        let mut lists = try_join_all(Vec::from_iter(lists)).await?.into_iter();

        let mut twins = vec![served.twin(marks.first().map_or(earliest, |mark| mark.time))];
        for (count, mark) in marks.iter().enumerate() {
            let Some(list_key) = lists.next().flatten() else { break };
            known.lists.insert(mark.version, (day, list_key.clone()));
            twins.push(Twin {
                version: mark.version - 1,
                since: marks.get(count + 1).map_or(earliest, |it| it.time),
                list_key,
            });
        }
        // A transaction loads each table once, so it began after the last load of this one.
        let since = earlier.openings.iter().rev().take_while(|it| it.table != view.table().id());
        // This query may have begun earlier by as long as its other tables took to load.
        let began = since.clone().unique_by(|it| it.table).fold(asked - SKEW, |began, it| {
            if it.asked > began { began.min(it.asked - LONGEST_LOAD) } else { began }
        });
        let others =
            since.filter(|it| known.tables.contains_key(&it.table)).unique_by(|it| it.table);
        let loads = others.map(|it| (it.asked - SKEW, it.asked)).chain([(began, asked)]);
        let moments =
            loads.map(|(began, load)| began.max(connected - LEAD_ALLOWED)..=load + LEAD_ALLOWED);
        let moments = moments.collect();
        let last = known.marks.last().map_or(known.since, |mark| mark.time);
        self.transactions.lock().put(view.table().id(), known);
        let may_have_new_transactions = last > connected;
        Ok(Twins { all: twins, moments, closed: Some(closed), may_have_new_transactions })
    }

    /// The time of a table's last transaction with each other table, if that is among its recent ones.
    pub async fn last_shared(&self, view: &TableView) -> Result<BTreeMap<TableId, Time>> {
        let known = self.transactions.lock().get(&view.table().id()).cloned();
        let known = known.unwrap_or_default().through(view).await?;
        self.transactions.lock().put(view.table().id(), known.clone());
        let last = |marks: &VecDeque<Mark>| {
            let last = marks.iter().rfind(|mark| mark.version <= view.version());
            last.map(|mark| mark.time).or((marks.len() == MOST_TWINS).then_some(view.timestamp()))
        };
        let times = BTreeMap::from_iter(
            known.tables.iter().filter_map(|(table, marks)| Some((*table, last(marks)?))),
        );
        Ok(times)
    }

    /// Lists the version before one. None if that has expired, or has another definition.
    async fn list_before(&self, served: &Served, version: Version) -> Result<Option<String>> {
        let build = async {
            let view = served.view.table().view(Target::Version(version - 1)).await?;
            if view.definition().revision != served.view.definition().revision {
                return Ok(None);
            }
            let (beside, day) = (Lineage::Beside(served), served.mirror.day);
            Ok(Some(build::mirror(beside, &view, day, &self.stored_ids).await?.list_key))
        };
        match build.await {
            Err(Failure::Lake(Error::Expired(_))) => Ok(None),
            result => result,
        }
    }
}

/// DuckDB would take a transaction that is dated ahead for one that was saved after it began.
fn check_is_past(view: &TableView, time: Time) -> Result<()> {
    let lead = time.since(view.table().lake().logs().objects().now_or_earlier());
    if lead <= SKEW {
        return Ok(());
    }
    Err(Failure::from(Error::InvalidInput(format!(
        "a saved transaction is dated {} s ahead of the catalog's clock, so DuckDB would miss it: \
         set the clock that is wrong, or wait that long, or put @v{} after the table's name",
        lead.as_secs(),
        view.version()
    ))))
}

impl Transactions {
    /// Reads the commits that it has not seen, newest first, until it has seen enough.
    async fn through(mut self, view: &TableView) -> Result<Self> {
        let (mut unread, mut step, mut found) = (view.version(), 1, Vec::new());
        let mut oldest = view.timestamp();
        while unread > self.through {
            let is_enough = found.len() > MOST_TWINS
                || view.version() - unread >= MOST_COMMITS
                || oldest < view.timestamp() - LONGEST_TRANSACTION;
            let after = unread.saturating_sub(step).max(self.through);
            let commits = if is_enough { None } else { between(view, after, unread).await? };
            let Some(commits) = commits else {
                self = Self { since: oldest, ..Self::default() };
                break;
            };
            oldest = commits.first().map_or(oldest, |commit| commit.mark.time);
            found.extend(commits.into_iter().rev().filter(|it| it.tables.len() > 1));
            (unread, step) = (after, (step * 16).min(MOST_COMMITS / 4));
        }
        for commit in found.iter().rev() {
            for table in commit.tables.iter() {
                let marks = self.tables.entry(*table).or_default();
                marks.push_back(commit.mark);
                if marks.len() > MOST_TWINS {
                    marks.pop_front();
                }
            }
        }
        self.marks.extend(found.iter().rev().map(|it| it.mark));
        let excess = self.marks.len().saturating_sub(MOST_TWINS);
        self.since = self.marks.drain(..excess).next_back().map_or(self.since, |mark| mark.time);
        let first = self.marks.first().map_or(Version::MAX, |mark| mark.version);
        self.lists.retain(|version, _| *version >= first);
        self.through = self.through.max(view.version());
        Ok(self)
    }
}

/// The commits after one version and up to another. None if they have expired.
pub async fn between(
    view: &TableView,
    after: Version,
    through: Version,
) -> Result<Option<Vec<Commit>>> {
    match view.log_view().commits_in(after + 1..=through).await?.try_concat().await {
        Err(Error::Expired(_)) => Ok(None),
        commits => Ok(Some(commits?)),
    }
}
