//! A round of a backup: stage every log up to one instant, save that with one put, and tidy up.

mod places;
mod tidy;
mod times;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_cleanup::{clean_backup, verify_agreement};
use ledgerline_commit::Writer;
use ledgerline_format::backup::{Cleaning, Flagged, Phase, Round, Step, round_key};
use ledgerline_format::{
    Bookmark, Catalog, Error, LogId, Position, Result, State, TableId, Time, codec, layout,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use self::times::{Began, Coverage};
use super::BackupReport;
use super::cut::Cut;
use super::descent::{GUEST_NOTICE, Origin, Standing, another_lake, sources};
use super::log::{LogCopy, UNFIT, is_overtaken, overtaken};
use super::outside::names_of;
use super::transfer::{Transfer, all, each};
use crate::invalid;

const WITNESSES: usize = 8;
const MOST_CUTS: usize = 64;
/// Only parts that are open raise a cut's time again and again.
const MOST_RAISES: usize = 8;
/// A part whose verdict lies further back in the lake log is seldom still open.
const RECENT_POSITIONS: u64 = 8;
/// About what it takes to clean a log that has little to delete.
const REQUESTS_TO_CLEAN: u64 = 40;
/// Some stores take one write of a key a second.
const APART: Duration = Duration::from_secs(1);
/// A follower saves a round this often though nothing has changed, so that later times can be read.
const IDLE_EVERY: Duration = Duration::from_secs(60);

/// The tables that the lake log has told of since the last round, and where it last did.
type Mentioned = BTreeMap<LogId, Position>;

/// What a copier remembers from one round to the next.
#[derive(Debug)]
pub struct Copier {
    transfer: Arc<Transfer>,
    /// The round that `logs` go on from.
    base: Option<u64>,
    logs: BTreeMap<LogId, LogCopy>,
    listed: Option<Instant>,
    /// The tables besides those of `logs` that the original had purged before the cut.
    strays: BTreeSet<TableId>,
    /// Where its own lake lies, as of this round's start.
    origin: Origin,
}

impl Copier {
    pub fn new(transfer: Arc<Transfer>) -> Self {
        let (logs, strays, origin) = Default::default();
        Self { transfer, base: None, logs, listed: None, strays, origin }
    }

    fn copy(&self) -> &Objects {
        self.transfer.copy.objects()
    }

    /// Saves a round with all that was saved before the run `began`, unless rivals save two. Given a
    /// writer of the original, it first closes that time there.
    pub async fn add_round(
        &mut self,
        began: Began,
        closer: Option<&Writer>,
    ) -> Result<BackupReport> {
        let mut first = None;
        loop {
            let (number, last) = self.last_round().await?;
            if self.base != Some(number) {
                self.check_same_lake(&last).await?;
            }
            self.origin = Origin::of(&self.transfer).await?;
            let standing = self.origin.standing(&self.transfer, &last)?;
            if std::mem::replace(&mut *self.transfer.standing.lock(), standing) != standing {
                // What it has staged lies under other keys.
                self.base = None;
            }
            let writes = closer.is_some();
            if writes {
                self.origin.meet_others(&self.transfer, true).await?;
            }
            // Records that only a replica has would keep its original out of the backup for good.
            let closer = closer.filter(|_| standing == Standing::Known);
            if writes && closer.is_none() {
                tracing::warn!("{GUEST_NOTICE}");
            }
            let coverage = self.coverage(&last, began).await?;
            if self.base != Some(number) {
                self.finish(number, &last).await?;
                self.logs.clear();
            }
            // The later of those two rounds began after the earlier was saved.
            if number >= *first.get_or_insert(number) + 2 {
                let lake = self.transfer.copy.logs().lake().refresh().await?;
                self.open(tables(&lake.state.catalog).map(LogId::from).collect(), false).await?;
                self.base = None;
                self.check_inside(&lake.state.catalog, &last).boxed().await?;
                return Ok(self.report(&lake.state.catalog, coverage.next.min(coverage.last)));
            }
            let saved = match self.stage(&last, closer.map(|it| (it, coverage.next))).boxed().await
            {
                Ok(cut) => {
                    let seen = self.origin.meet_others(&self.transfer, writes).await?;
                    let origin = self.origin.after(&last, standing, &seen);
                    let saved = self.save(number, &last, &cut, coverage, origin).await;
                    saved.map(|it| it.map(|it| (it, cut)))
                }
                Err(error) => Err(error),
            };
            match saved {
                Ok(Some(((number, round), cut))) => {
                    self.finish(number, &round).await?;
                    self.tidy(&cut.lake.catalog).await?;
                    // Only a head that it remembers tells a later check a lost lake log from an empty one.
                    let lake = self.transfer.copy.logs().lake();
                    if lake.cached().is_none_or(|head| head.state.position == 0)
                        && cut.lake.position > 0
                    {
                        lake.refresh().await?;
                    }
                    self.base = Some(number);
                    return Ok(self.report(&cut.lake.catalog, coverage.next));
                }
                Err(error) if self.last_round().await?.0 == number => return Err(error),
                // A rival has saved a round, which may also be the cause of any error.
                Ok(None) | Err(_) => {}
            }
        }
    }

    fn report(&self, catalog: &Catalog, time: Time) -> BackupReport {
        let has_imports =
            |table: &TableId| self.logs.get(&(*table).into()).is_some_and(LogCopy::has_imports);
        let outside = names_of(catalog, tables(catalog).filter(has_imports));
        BackupReport {
            time,
            tables: catalog.names.len() as u64,
            outside,
            ..BackupReport::default()
        }
    }

    /// Begins the backup if there is none.
    async fn last_round(&self) -> Result<(u64, Arc<Round>)> {
        let (copy, mut holds_lake) = (self.copy(), false);
        let taken = |why: &str| Error::AlreadyExists(format!("{why}: back up to a new place"));
        loop {
            match copy.last_round().await? {
                Some((_, last)) if last.phase == Phase::Ended => {
                    return Err(taken(
                        "the backup has been written to, and is now a lake of its own",
                    ));
                }
                Some((number, last)) => {
                    if last.phase == Phase::Begun {
                        // It keeps the place from passing for an empty lake.
                        let flag = codec::encode(&Flagged::from(Bookmark::default()));
                        copy.create(&layout::bookmark(LogId::Lake), flag).await?;
                    }
                    return copy.check_put_if_absent().await.map(|()| (number, last));
                }
                // Rounds are read after the look, since a rival may just have begun.
                None if holds_lake => {
                    let why =
                        "there is a lake there that is no backup, or has lost backup/rounds/0";
                    return Err(taken(why));
                }
                None => {}
            }
            match copy.clone().requiring_lake(String::new(), false).require_lake().await {
                Ok(()) => holds_lake = true,
                Err(Error::NoLake(_)) => {
                    let lake = self.transfer.source.lake().refresh().await?;
                    let origin = Origin::of(&self.transfer).await?;
                    let begun = self.round(Phase::Begun, &lake.state.catalog, origin);
                    copy.create(&round_key(0), codec::encode(&begun)).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn round(&self, phase: Phase, catalog: &Catalog, Origin { sources, founded }: Origin) -> Round {
        let witnesses = tables(catalog).take(WITNESSES).collect();
        Round { witnesses, sources, founded, ..Round::new(self.copy().env().random(), phase) }
    }

    /// A lake keeps a trace of every table that it has had.
    async fn check_same_lake(&self, last: &Round) -> Result<()> {
        let lake = self.transfer.source.lake().refresh().await?;
        for table in &last.witnesses {
            if !lake.state.catalog.knows(*table) && !self.is_purged(*table).await? {
                return Err(another_lake());
            }
        }
        Ok(())
    }

    async fn is_purged(&self, table: TableId) -> Result<bool> {
        self.transfer.is_purged(&self.transfer.source, table).await
    }

    async fn open(&mut self, mut logs: BTreeSet<LogId>, resumes: bool) -> Result<()> {
        logs.retain(|log| !self.logs.contains_key(log));
        let opens = logs.into_iter().map(|log| LogCopy::open(&self.transfer, log, resumes));
        let opened = all(Vec::from_iter(opens)).await?;
        self.logs.extend(opened.into_iter().map(|log| (log.id, log)));
        Ok(())
    }

    /// Stages a cut that may be saved as the round after `last`.
    async fn stage(&mut self, last: &Round, closing: Option<(&Writer, Time)>) -> Result<Cut> {
        let mut cut = self.stage_cut().await?;
        self.check_agreement(&cut)?;
        // Only a listing shows the tables of a lake log that was lost before the backup had it.
        if self.logs[&LogId::Lake].saved() == 0 {
            verify_agreement(&self.transfer.source).await?;
        }
        self.check_inside(&cut.lake.catalog, last).await?;
        // Only now, so that no record takes the place of a segment that the original has lost.
        if let Some((original, time)) = closing
            && self.close(original, &cut, time).boxed().await
        {
            cut = self.stage_cut().boxed().await?;
            self.check_agreement(&cut)?;
            self.check_inside(&cut.lake.catalog, last).boxed().await?;
        }
        if sources(&self.transfer).await?.len() != self.origin.sources.len() {
            let why = "the lake was a backup, and was taken over while it was copied: try again";
            return Err(Error::Unavailable(why.to_owned()));
        }
        Ok(cut)
    }

    /// Stages each log as far as it has got, which may take days, and then all up to one cut.
    async fn stage_cut(&mut self) -> Result<Cut> {
        let lake = self.transfer.source.lake().refresh().await?;
        let mut behind = BTreeSet::from_iter(tables(&lake.state.catalog).map(LogId::from));
        behind.insert(LogId::Lake);
        self.open([LogId::Lake].into(), false).await?;
        // A table that the lake log has since forgotten must go in the same round.
        behind.extend(tables(&self.logs[&LogId::Lake].state().catalog).map(LogId::from));
        self.open(behind.clone(), true).await?;
        self.find_strays().await?;
        let (mut troubled, mut reread, mut last) = (BTreeSet::new(), BTreeSet::new(), None);
        let mut awaited = BTreeSet::new();
        for attempt in 0..MOST_CUTS {
            let logs = self.logs.values_mut().filter(|log| behind.contains(&log.id));
            each(Vec::from_iter(logs.map(|log| log.catch_up()))).await?;
            let (mut cut, mentioned) = self.cut().await?;
            let known = tables(&cut.lake.catalog).map(LogId::from).chain(mentioned.keys().copied());
            self.open(known.collect(), false).await?;

            // The few tables on which a cut is likely to fail come first, so that it fails soon.
            let recent = cut.lake.position.saturating_sub(RECENT_POSITIONS);
            let is_risky =
                |log: &LogId| troubled.contains(log) || mentioned.get(log) > Some(&recent);
            let mut failed = self.stage_to(&cut, &mentioned, &is_risky).await?;
            for pass in 0..MOST_RAISES {
                // Some may have gone on to a part or its close, and all that came before must follow.
                let (time, newest) = self.times();
                let consumed =
                    self.places_ahead(&cut).into_iter().filter_map(|it| it.reached?.time);
                let time = consumed.fold(time.max(cut.time), Time::max);
                let newest = newest.max(time);
                if !failed.is_empty() || pass > 0 && time <= cut.time {
                    break;
                }
                let is_raised = time > cut.time && attempt < MOST_CUTS / 8;
                cut = Cut { time, newest, is_raised, ..cut };
                failed = self.stage_to(&cut, &mentioned, &|_| true).await?;
            }
            troubled.extend(failed.keys().copied());
            behind.clone_from(&troubled);
            // A purge hands places back before their output is gone, and the cut must have those records.
            let stranded = self.stranded_places().filter(|place| reread.insert(*place));
            let mut stranded = Vec::from_iter(stranded.map(|(source, _)| source));
            // A place that is still ahead once its source is staged to the head is so in the original too.
            let ahead = self.places_ahead(&cut).into_iter();
            stranded.extend(
                ahead.filter(|it| it.is_certain && awaited.insert(*it)).map(|it| it.source),
            );
            behind.extend(&stranded);
            last = failed.pop_first();
            if last.is_none() && stranded.is_empty() {
                return Ok(cut);
            }
        }
        Err(match last {
            Some((_, error @ Error::Corrupt { .. })) => error,
            Some((_, Error::Expired(why))) if why == UNFIT => Error::Unavailable(why),
            last => overtaken(last.map_or(LogId::Lake, |(log, _)| log)),
        })
    }

    /// The staged logs that have a subscriber whose output is gone, each with that output.
    fn stranded_places(&self) -> impl Iterator<Item = (LogId, TableId)> {
        let places = self.logs.values().flat_map(|log| {
            log.state().table.subscribers.values().filter_map(|it| Some((log.id, it.output?)))
        });
        places.filter(|(_, output)| self.logs.get(&(*output).into()).is_some_and(LogCopy::is_gone))
    }

    /// Stages the `wanted` tables up to a cut. Gives those that need a later one, with why.
    async fn stage_to(
        &mut self,
        cut: &Cut,
        mentioned: &Mentioned,
        wanted: &(dyn Fn(&LogId) -> bool + Sync),
    ) -> Result<BTreeMap<LogId, Error>> {
        let failed = Mutex::new(BTreeMap::new());
        let stage = async |log: &mut LogCopy| {
            // A segment that the original has lost must not leave half a transaction here.
            match log.stage_to(cut, mentioned.contains_key(&log.id)).await {
                Err(error) if is_overtaken(&error) => drop(failed.lock().insert(log.id, error)),
                result => result?,
            }
            Ok(())
        };
        let logs = self.logs.values_mut().filter(|log| log.id != LogId::Lake && wanted(&log.id));
        each(Vec::from_iter(logs.map(stage))).await?;
        Ok(failed.into_inner())
    }

    /// Stages the lake log to its head. Gives that as a cut, with the tables that it has told of.
    async fn cut(&mut self) -> Result<(Cut, Mentioned)> {
        let log = self.logs.get_mut(&LogId::Lake).ok_or_else(|| overtaken(LogId::Lake))?;
        log.catch_up().await?;
        let mentioned =
            log.told.mentioned.iter().map(|(table, at)| ((*table).into(), *at)).collect();
        let lake = log.state().clone();
        let kept = lake.checkpoints.iter().find(|it| it.number >= lake.fence.checkpoint);
        let trimmed = kept.filter(|_| lake.fence.checkpoint > 0).map_or(0, |it| it.position);
        let (time, newest) = self.times();
        Ok((Cut { lake, trimmed, time, newest, is_raised: false }, mentioned))
    }

    /// The time of the newest segment that is staged or saved, and the same of commits too.
    fn times(&self) -> (Time, Time) {
        let states = || self.logs.values().map(LogCopy::state);
        let time = states().map(|state| state.time).max().unwrap_or_default();
        (time, states().map(State::newest_time).fold(time, Time::max))
    }

    /// Saves what is staged as the round after `last`, if there is anything. None if another came first.
    async fn save(
        &mut self,
        number: u64,
        last: &Round,
        cut: &Cut,
        coverage: Coverage,
        origin: Origin,
    ) -> Result<Option<(u64, Round)>> {
        let is_moved = |log: &&LogCopy| log.state().position > log.saved();
        let moved = self.logs.values().filter(is_moved);
        each(Vec::from_iter(moved.map(|log| self.check_unwritten(log)))).await?;
        let mut steps = Vec::from_iter(self.logs.values_mut().filter_map(LogCopy::take_step));
        let stopped = self.stopped(last, coverage, &cut.lake.catalog, &steps);
        // Such a log will never note its last verdicts, so the lake log must keep them.
        if stopped.iter().any(|(it, _)| self.logs[&(*it).into()].state().undecided().count() > 0) {
            let lake = steps.iter_mut().filter(|step| step.log == LogId::Lake);
            lake.for_each(|step| step.cleaning = Cleaning::Nothing);
        }
        // A copier whose clock was fast may have claimed a time that is yet to come.
        let latest = (self.copy().now_or_later() + 2 * times::CLOCK_ERROR).max(cut.newest);
        let claimed = last.time.filter(|time| *time <= latest);
        let is_recent = claimed.is_some_and(|last| coverage.next.since(last) < IDLE_EVERY);
        let time = claimed.max(Some(coverage.next.max(cut.newest)));
        let imports = Some(self.logs.values().filter_map(LogCopy::with_hidden_imports).collect());
        let round = self.round(Phase::Saved, &cut.lake.catalog, origin);
        let mut round = Round { steps, stopped, time, imports, ..round };
        if cut.lake.awaits_upgrade(LogId::Lake) {
            // Older cleaners may trim past this copy with no samples, so no round may follow.
            round.sources.clear();
            tracing::warn!(
                "the lake is not upgraded, so this backup takes no more rounds. Only this release \
                 reads it: for a way back to an older release, make a backup with that one"
            );
        }
        let is_same = round.steps.is_empty() && round.sources == last.sources;
        if is_same && is_recent && self.base == Some(number) {
            return Ok((self.last_round().await?.0 == number).then_some((number, round)));
        }
        let (key, bytes) = (round_key(number + 1), codec::encode(&round));
        let claim = self.copy().claim(&key, bytes, Hedging::Normal).await?;
        Ok(matches!(claim, Claim::Won).then_some((number + 1, round)))
    }

    /// A writer does not end a backup that has lost the bookmarks which tell of it.
    async fn check_unwritten(&self, log: &LogCopy) -> Result<()> {
        let (next, _turn) =
            (layout::segment(log.id, log.saved() + 1), self.transfer.pace.turn(1, 0).await);
        match self.copy().get(&next, Some(0..1), Hedging::Idle).await? {
            Some(_) => {
                Err(invalid(format!("the backup has been written to, at {next}: use a new place")))
            }
            None => Ok(()),
        }
    }

    /// Does a saved round's steps, and notes that they are done.
    async fn finish(&self, number: u64, round: &Round) -> Result<()> {
        if round.steps.is_empty() {
            return Ok(());
        }
        let (began, transfer) = (Instant::now(), &*self.transfer);
        transfer.note_found(round.steps.iter().map(|step| step.end.position - step.after).sum());
        let placed = |segments| transfer.note_done(segments);
        let places =
            round.steps.iter().map(|step| self.copy().place(step, &transfer.pace, &placed));
        each(Vec::from_iter(places)).await?;
        let clean = async |step: &Step| {
            drop(transfer.pace.turn(REQUESTS_TO_CLEAN, 0).await);
            let report = clean_backup(&transfer.copy, number, step.log, step.cleaning).await?;
            transfer.note_deleted(report.bytes);
            Ok(())
        };
        let due = round.steps.iter().filter(|step| step.cleaning > Cleaning::Nothing);
        each(Vec::from_iter(due.map(clean))).await?;
        if !self.copy().bucket().is_folder() {
            sleep_until(began + APART).await;
        }
        let done = Round { steps: Vec::new(), ..round.clone() };
        self.copy().put(&round_key(number), codec::encode(&done), Hedging::Idle).await
    }
}

/// Those that have a name, or await their purge.
pub fn tables(catalog: &Catalog) -> impl Iterator<Item = TableId> {
    catalog.names.values().chain(catalog.dropped.keys()).copied()
}
