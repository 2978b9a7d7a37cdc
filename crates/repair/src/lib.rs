//! Letting a lake go on after its bucket has lost segments of some logs for good.
//!
//! Each table *notes* the verdicts on its parts, so what the lake log has lost can be rebuilt from
//! the tables. Every step first looks whether it is needed, so a repair may be stopped and run again.
//! It deletes no segment and no data file.
//!
//! A repair is first rehearsed in memory, so one that cannot leave the lake whole changes nothing.
//! What the rehearsal found is stored as a [`Plan`] before anything else is written.

#![warn(clippy::disallowed_methods)]

mod catalog;
mod dropped;
mod ends;
mod fences;
mod files;
mod floors;
mod gaps;
mod grants;
mod inbox;
mod losses;
mod names;
mod namings;
mod parts;
mod pins;
mod places;
mod plan;
mod rehearsal;
mod rounds;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Objects;
use ledgerline_cleanup::steps::{Folders, PAUSES};
use ledgerline_commit::{Local, Sent, Writer};
use ledgerline_format::{
    Change, Error, LogId, Record, Result, Segment, State, TableId, Time, codec, layout,
};
use ledgerline_log::{Head, Logs};
use ledgerline_manifest::Shape;
use serde::Serialize;

pub use self::dropped::CheckFileOf;
use self::dropped::{failing_to_verify, undroppable_owner};
use self::gaps::find_gap;
pub use self::grants::{PLAN_OUTLASTS_SUSPENSION, is_mending_lake_log};
use self::plan::Plan;
use self::rehearsal::Rehearsal;

const TABLES_AT_ONCE: usize = 16;
const REHEARSALS: usize = 4;

/// What a repair did, and what it could not do, as sentences. Both are empty for a sound lake.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Repaired {
    /// What it changed.
    pub repaired: Vec<String>,
    /// What is still wrong, and what to do about it.
    pub unrepaired: Vec<String>,
}

impl Repaired {
    /// Fails only if nothing was changed. The next run would not tell of what this one has done.
    fn stop_at(&mut self, error: Error) -> Result<()> {
        if self.repaired.is_empty() {
            return Err(error);
        }
        self.unrepaired.push(format!("it stopped, so run it again: {error}"));
        Ok(())
    }
}

/// Has every log go on without the segments that it has lost, and makes the others agree.
///
/// Fails with `Corrupt` if a log is damaged in any other way, or its later segments need a lost one.
/// With `accept_dates`, it also moves every log's time up to the newest commit's, if that is ahead.
pub async fn repair(writer: &Writer, accept_dates: bool) -> Result<Repaired> {
    repair_giving_up(writer, accept_dates, &[]).await
}

/// The same, with leave to give up what cannot be made whole, by the ids that a refusal has given.
pub async fn repair_giving_up(
    writer: &Writer,
    accept_dates: bool,
    give_up: &[String],
) -> Result<Repaired> {
    let (Ended::Done(report) | Ended::Short(report)) =
        mend(writer, accept_dates, give_up, BTreeMap::new()).await?;
    Ok(report)
}

/// The same, and then gives up each dropped table whose id is given, if it still fails to verify.
///
/// The repair comes first, since it may mend such a table, find it to be live, or need its notes.
pub async fn repair_verifying(
    writer: &Writer,
    accept_dates: bool,
    give_up: &[String],
    check_file: &CheckFileOf<'_>,
) -> Result<Repaired> {
    let mut report = match mend(writer, accept_dates, give_up, BTreeMap::new()).await? {
        Ended::Done(report) if !give_up.is_empty() => report,
        Ended::Done(report) | Ended::Short(report) => return Ok(report),
    };
    let rest = async {
        let damaged = failing_to_verify(writer.objects(), give_up, check_file).await?;
        if damaged.is_empty() {
            return Ok(());
        }
        let (Ended::Done(later) | Ended::Short(later)) =
            mend(writer, false, give_up, damaged).await?;
        report.repaired.extend(later.repaired);
        report.unrepaired = later.unrepaired;
        Ok(())
    };
    if let Err(error) = Box::pin(rest).await {
        report.stop_at(error)?;
    }
    Ok(report)
}

/// How far a repair has got.
enum Ended {
    /// It has taken every step.
    Done(Repaired),
    /// It was refused, or stopped half-way.
    Short(Repaired),
}

/// Rehearses a repair, and then does it. The `damaged` tables are dropped ones that are not to be read.
async fn mend(
    writer: &Writer,
    accept_dates: bool,
    give_up: &[String],
    damaged: BTreeMap<TableId, Damage>,
) -> Result<Ended> {
    let real = writer.objects();
    real.require_lake().await?;
    Sent::begin_steps();
    let earlier = Plan::read(real, listed_tables(real)).await?;
    let (is_begun, mut earlier) = (earlier.is_some(), earlier.unwrap_or_default());
    earlier.accepts_dates |= accept_dates;
    let Repair { torn, gap, report, damaged, shortened, mut plan, .. } =
        rehearse(writer, &earlier, give_up, damaged).await?;
    match (gap, damaged.values().next()) {
        _ if torn.is_empty() && report.repaired.is_empty() && !is_begun => {
            return Ok(Ended::Done(report));
        }
        _ if torn.is_empty() => {}
        (Some(key), _) => {
            return Err(Error::corrupt(&key, format!("it is lost: {}", torn.join("; "))));
        }
        (None, Some(Damage { key, problem })) => {
            return Err(Error::corrupt(key, format!("{problem}: {}", torn.join("; "))));
        }
        (None, None) => {
            return Ok(Ended::Short(Repaired { repaired: Vec::new(), unrepaired: torn }));
        }
    }

    plan.shortened = shortened;
    plan.steps.extend(report.repaired.into_iter().filter(|it| !earlier.steps.contains(it)));
    plan.store(real).await?;

    let mut repair = Repair { damaged, ..Repair::new(writer, real.clone(), &earlier, give_up) };
    let mut outcome = Box::pin(repair.run()).await;
    repair.writer.close().await;
    let mut report = repair.report;
    if outcome.is_ok() && repair.torn.is_empty() {
        outcome = Plan::delete(real).await;
    }
    let is_done = outcome.is_ok() && repair.torn.is_empty();
    if is_done && is_begun {
        earlier.steps.retain(|it| !report.repaired.contains(it));
        earlier.steps.push("an earlier repair had stopped, and is now finished".to_owned());
        report.repaired.splice(..0, earlier.steps);
    }
    report.unrepaired.extend(repair.torn);
    outcome.or_else(|error| report.stop_at(error))?;
    Ok(if is_done { Ended::Done(report) } else { Ended::Short(report) })
}

/// Runs a repair in memory, and begins again if a cleaner overtakes it or a dropped table stops it.
async fn rehearse(
    writer: &Writer,
    earlier: &Plan,
    give_up: &[String],
    mut damaged: BTreeMap<TableId, Damage>,
) -> Result<Repair> {
    let real = writer.objects();
    let (mut overtaken, mut pauses) = (0, BTreeMap::new());
    while overtaken < REHEARSALS {
        let bucket = Arc::new(Rehearsal::of(real.clone()));
        let objects = Objects::new(bucket, real.env().clone(), real.policy());
        let mut rehearsal =
            Repair { is_rehearsal: true, ..Repair::new(writer, objects, earlier, give_up) };
        rehearsal.damaged.clone_from(&damaged);
        let outcome = Box::pin(rehearsal.run()).await;
        rehearsal.writer.close().await;
        match outcome {
            Err(Error::Expired(_)) => overtaken += 1,
            Err(Error::Corrupt { key, problem }) => {
                let table = match earlier.shortened.contains(&LogId::Lake) {
                    true => layout::table_of(&key),
                    false => undroppable_owner(real, &key).await?,
                };
                let Some(table) = table.filter(|it| !damaged.contains_key(it)) else {
                    return Err(Error::Corrupt { key, problem });
                };
                // One bad read is enough to offer a table, but not to shut it.
                let id = table.to_string();
                if (give_up.contains(&id) || earlier.given_up.contains_key(&id))
                    && let Some(pause) = pauses.entry(table).or_insert(PAUSES.iter()).next()
                {
                    tokio::time::sleep(*pause).await;
                } else {
                    damaged.insert(table, Damage { key, problem });
                }
            }
            outcome => return outcome.map(|()| rehearsal),
        }
    }
    Err(another_writer())
}

/// An object that no repair can mend, and what is wrong with it.
#[derive(Clone)]
struct Damage {
    key: String,
    problem: String,
}

struct Repair {
    logs: Logs,
    writer: Writer,
    /// Of the tables that are neither purged nor stopped.
    heads: BTreeMap<TableId, Arc<Head>>,
    /// Of a backup's stopped copies. What they have was saved, but what they lack is no loss.
    stopped: BTreeMap<TableId, Arc<Head>>,
    /// The tables that are not read, and can only be given up. Each is dropped, or the lake log is refused.
    damaged: BTreeMap<TableId, Damage>,
    report: Repaired,
    give_up: Vec<String>,
    /// That of an earlier run which has not ended, and all that the user gives up in this one.
    plan: Plan,
    /// What cannot be made whole, and has not been given up.
    torn: Vec<String>,
    /// The key of a lost segment that had others after it.
    gap: Option<String>,
    /// The logs that this repair has had go on without some segments.
    shortened: BTreeSet<LogId>,
    /// The tables whose versions it has numbered anew, each with the error that refuses this.
    renumbered: BTreeMap<TableId, Error>,
    is_rehearsal: bool,
}

impl Repair {
    fn new(writer: &Writer, objects: Objects, earlier: &Plan, give_up: &[String]) -> Self {
        // This process, or a relay, may remember the segments that are gone.
        let logs = Logs::new(objects, Shape::USUAL);
        let writer = Writer::new(logs.clone(), Arc::new(Local), writer.options().clone());
        let (heads, stopped, report, torn, gap, renumbered) = Default::default();
        Self {
            logs,
            writer,
            heads,
            stopped,
            damaged: BTreeMap::new(),
            report,
            give_up: give_up.to_vec(),
            torn,
            gap,
            plan: earlier.clone(),
            shortened: earlier.shortened.clone(),
            renumbered,
            is_rehearsal: false,
        }
    }

    async fn run(&mut self) -> Result<()> {
        let listed = listed_tables(self.logs.objects()).await?;
        // A stopped copy may have lost the bookmark which says so.
        self.open_rounds(&listed).await?;
        self.open_tables(listed).await?;
        self.restore_floors(vec![LogId::Lake]).await?;
        if let Some(gap) = find_gap(&self.logs, LogId::Lake).await? {
            self.bridge(gap).await?;
        }
        if let Some(lost) = ends::find_lost(&self.logs, LogId::Lake).await? {
            // In this order, for nobody can abort a part while the lake log is refused.
            self.copy_notes(false).await?;
            self.go_on_without(lost).await?;
            self.report_undecided().await?;
        }
        self.restore_fence(LogId::Lake).await?;
        let catalog = &self.logs.lake().refresh().await?.state.catalog;
        let known = catalog.names.values().chain(catalog.dropped.keys()).copied();
        let unlisted = known.filter(|table| self.witness(*table).is_none()).collect();
        self.open_tables(unlisted).await?;
        self.give_up_stopped_ends();
        self.restore_purged().await?;

        self.copy_notes(true).await?;
        self.lengthen_lake().await?;
        self.restore_names().await?;
        self.give_up_unread_verdicts().await?;
        Box::pin(self.suspend_grants()).await?;
        Box::pin(self.redo_namings()).await?;
        Box::pin(self.release_held_commits()).await?;
        self.complete_transactions().await?;
        // While a transaction is in only some of its tables, `verify` must go on failing.
        if self.torn.is_empty() {
            self.withdraw_lost_parts().await?;
            Box::pin(self.fence_old_uploads()).await?;
        }
        Box::pin(self.check_files()).await?;
        self.check_pins().await?;
        self.give_up_nameless_pins().await?;
        self.check_places().await?;
        if self.plan.accepts_dates { self.accept_dates().await } else { Ok(()) }
    }

    async fn open_tables(&mut self, mut tables: BTreeSet<TableId>) -> Result<()> {
        tables.retain(|table| !self.damaged.contains_key(table));
        self.restore_floors(tables.iter().copied().map(LogId::from).collect()).await?;
        let logs = &self.logs.clone();
        let gaps = each(tables.iter().map(|table| find_gap(logs, (*table).into()))).await?;
        for gap in gaps.into_iter().flatten() {
            self.bridge(gap).await?;
        }
        let lost = each(tables.iter().map(|table| ends::find_lost(logs, (*table).into()))).await?;
        for lost in lost.into_iter().flatten() {
            self.go_on_without(lost).await?;
        }
        let read = async |table: TableId| match logs.log(table).refresh().await {
            Ok(head) => Ok(Some((table, head))),
            Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        };
        self.heads.extend(each(tables.into_iter().map(read)).await?.into_iter().flatten());
        let is_stopped = |table: TableId| logs.objects().stopped_at(table.into()).is_some();
        self.stopped.extend(self.heads.extract_if(.., |table, _| is_stopped(*table)));
        let unfenced = self.heads.iter().filter(|(_, it)| fences::unfenced_floor(it).is_some());
        for table in Vec::from_iter(unfenced.map(|(table, _)| *table)) {
            let head = self.restore_fence(table.into()).await?;
            self.heads.insert(table, head);
        }
        Ok(())
    }

    /// The heads of all the logs that can show what was saved.
    fn witnesses(&self) -> impl Iterator<Item = (&TableId, &Arc<Head>)> {
        self.heads.iter().chain(&self.stopped)
    }

    fn witness(&self, table: TableId) -> Option<&Arc<Head>> {
        self.heads.get(&table).or_else(|| self.stopped.get(&table))
    }

    /// A log refuses a write that must follow a commit from over an hour past its own time (R9).
    async fn accept_dates(&mut self) -> Result<()> {
        let ids = self.heads.keys().map(|table| LogId::from(*table)).chain([LogId::Lake]);
        let read = async |id: LogId| Ok((id, self.logs.log(id).refresh().await?));
        let mut heads = each(ids.map(read)).await?;
        let newest = heads.iter().map(|(_, it)| it.state.newest_time()).max().unwrap_or_default();
        let is_ahead = newest > self.logs.objects().now();
        heads.retain(|(_, head)| is_ahead && head.state.position > 0 && head.state.time < newest);
        for (id, head) in heads {
            self.append_at(id, &head, newest, Vec::new()).await?;
            self.did(format!("{} now dates its commits after the lake's newest", self.label(id)));
        }
        Ok(())
    }

    async fn append(&self, id: LogId, head: &Head, records: Vec<Record>) -> Result<Arc<Head>> {
        self.append_at(id, head, Time::MIN, records).await
    }

    /// Claims the position after `head` for records that no request could bring about.
    ///
    /// It is not dated by the clock, which would close the times of the verdicts that are yet to come back.
    async fn append_at(
        &self,
        id: LogId,
        Head { state, floors, .. }: &Head,
        earliest: Time,
        records: Vec<Record>,
    ) -> Result<Arc<Head>> {
        let (objects, log) = (self.logs.objects(), self.logs.log(id));
        state.check_writable()?;
        objects.prepare_to_write().await?;
        let time = state.time.max(earliest);
        let segment = Segment { time, ..self.segment_after(state, floors.count, records) };
        objects.create(&layout::segment(id, segment.position), codec::encode(&segment)).await?;
        let head = log.refresh().await?;
        if head.state.segment != segment.id {
            return Err(another_writer());
        }
        log.put_bookmark(head.end()).await?;
        Ok(head)
    }

    fn segment_after(&self, state: &State, floors: u64, records: Vec<Record>) -> Segment {
        let env = self.logs.objects().env();
        Segment {
            position: state.position + 1,
            id: env.random(),
            parent: state.segment,
            time: state.time,
            by: env.random(),
            checkpoint: state.checkpoints.newest(),
            floors,
            records,
            ..Segment::default()
        }
    }

    fn label(&self, log: impl Into<LogId>) -> String {
        let LogId::Table(table) = log.into() else { return "the lake".to_owned() };
        match self.heads.get(&table).and_then(|head| head.state.table.name.as_ref()) {
            Some(name) => format!("table {name:?}"),
            None => format!("table {table}"),
        }
    }

    /// Gives each of a change's files an object of its own.
    async fn copy_out(&self, table: TableId, change: &mut Change) -> Result<()> {
        self.writer.objects().copy_out(table, Vec::from_iter(&change.add)).await?;
        change.add.iter_mut().for_each(|file| file.within = None);
        Ok(())
    }

    /// Whether the user has named this loss. If not, the repair is refused.
    fn gives_up(&mut self, id: &str, what: &str) -> bool {
        let is_named = self.give_up.iter().any(|it| it == id)
            || self.plan.given_up.get(id).is_some_and(|it| it.contains(what));
        if is_named {
            self.plan.given_up.entry(id.to_owned()).or_default().insert(what.to_owned());
            self.did(format!("{id} is given up: {what}"));
        } else {
            self.torn.push(format!(
                "{what}. Nothing is changed until you put the lost segments back, or accept this \
                 with `ledgerline repair --give-up {id}`"
            ));
        }
        is_named
    }

    fn did(&mut self, what: String) {
        self.report.repaired.push(what);
    }

    /// Tells of a pin or a subscriber that has lost what it needs of a table, until the user removes it.
    /// If it is this run that would make the loss final, the user must name it first.
    fn strand(&mut self, table: TableId, id: &str, what: String) {
        if self.shortened.contains(&table.into()) {
            self.gives_up(id, &what);
        }
        self.report.unrepaired.push(what);
    }
}

async fn listed_tables(objects: &Objects) -> Result<BTreeSet<TableId>> {
    let (mut listed, mut folders) = (BTreeSet::new(), Folders::default());
    while let Some(tables) = folders.next(objects).await? {
        listed.extend(tables);
    }
    Ok(listed)
}

fn another_writer() -> Error {
    Error::Unavailable(
        "another process is writing to the lake: stop it, and repair again".to_owned(),
    )
}

/// Works on a few tables at a time.
fn each<T, F: Future<Output = Result<T>>>(
    work: impl Iterator<Item = F>,
) -> stream::TryCollect<stream::Buffered<stream::Iter<std::vec::IntoIter<F>>>, Vec<T>> {
    stream::iter(Vec::from_iter(work)).buffered(TABLES_AT_ONCE).try_collect()
}
