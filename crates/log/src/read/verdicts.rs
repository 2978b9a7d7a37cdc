//! Learning the verdicts of parts that their table has not noted yet.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_bucket::Hedging;
use ledgerline_format::{
    Answer, Commit, Error, GENERATION, LogId, Record, Result, Ruling, Trail, Undecided, Verdict,
    layout,
};
use tokio::time::Instant;

use super::head::Probed;
use super::{Floors, Head};
use crate::guard::PUT_BACK_OR_REPAIR;
use crate::{Log, Logs, Need};

/// How many positions of a busy lake log pass while a transaction is undecided, with some to spare.
const YOUNG: u64 = 10;
/// So many are read, if the other way is a root with every name of a large lake.
const SLOW: u64 = 256;

/// Which of the verdicts that have been given a caller must learn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wanted {
    /// A reader leaves out a part that has none.
    All,
    /// A committer only asks again, or asks the lake's committer to abort the part.
    Any,
}

/// Ends a read that has to start again each time that the logs move on.
struct Rounds {
    patience: Duration,
    first_ended: Option<Instant>,
}

impl Rounds {
    fn of(logs: &Logs) -> Self {
        Self { patience: logs.objects().policy().patience, first_ended: None }
    }

    /// Fails unless there is time for another round. The first does not count, as it may be only long.
    fn again(&mut self) -> Result<()> {
        if self.first_ended.get_or_insert_with(Instant::now).elapsed() <= self.patience {
            return Ok(());
        }
        let why =
            "the table's transactions are decided faster than this process can follow; try again";
        Err(Error::Unavailable(why.to_owned()))
    }
}

impl Logs {
    /// A table's head with every commit acknowledged before this call, noted or not.
    ///
    /// A backup's stopped copy has no such head, so it gives `NotFound`, as a purged table does.
    pub async fn settled(&self, log: &Log) -> Result<Arc<Head>> {
        self.unless_stopped(log, self.settled_or_stopped(log).await?)
    }

    /// Every head that stands for a table's latest version passes through here, once it has been read.
    pub(crate) fn unless_stopped(&self, log: &Log, head: Arc<Head>) -> Result<Arc<Head>> {
        self.objects().check_not_stopped(log.id).map(|()| head)
    }

    /// As [`Self::settled`], or else as far as a stopped copy goes. It is for callers that read, check
    /// or clean a table's past.
    pub async fn settled_or_stopped(&self, log: &Log) -> Result<Arc<Head>> {
        self.with_latest_verdicts(log, log.refresh().await?).await
    }

    pub(crate) fn with_latest_verdicts<'a>(
        &'a self,
        log: &'a Log,
        mut head: Arc<Head>,
    ) -> BoxFuture<'a, Result<Arc<Head>>> {
        Box::pin(async move {
            let mut rounds = Rounds::of(self);
            loop {
                let parts: Vec<_> = head.state.undecided().collect();
                let (verdicts, later) = self.latest_verdicts(log, &parts, Wanted::All).await?;
                head = match self.apply_verdicts(log, later.unwrap_or(head), &verdicts).await? {
                    (head, true) => return Ok(head),
                    (head, false) => rounds.again().map(|()| head)?,
                };
            }
        })
    }

    /// The verdicts that these parts of `log` have by now.
    ///
    /// A process that `follows_lake` anyway reads it whole, so that all its tables share one read.
    pub async fn verdicts_on(
        &self,
        log: &Log,
        parts: &[Undecided],
        follows_lake: bool,
    ) -> Result<Vec<Verdict>> {
        let lake = self.lake();
        let found = match follows_lake && lake.cached().is_some() {
            true => self.verdicts(log, parts, &*lake.refresh().await?).await,
            false => self.latest_verdicts(log, parts, Wanted::Any).await,
        };
        Ok(found?.0)
    }

    /// As [`Self::verdicts`], by the lake log as it is now.
    async fn latest_verdicts(
        &self,
        log: &Log,
        parts: &[Undecided],
        wanted: Wanted,
    ) -> Result<(Vec<Verdict>, Option<Arc<Head>>)> {
        let lake = self.lake();
        let young = async |width| match young_verdicts(&lake, log.id, parts, wanted, width).await {
            Err(Error::Corrupt { .. }) => Ok(None),
            found => found,
        };
        if let Some(verdicts) = young(YOUNG).await? {
            return Ok((verdicts, None));
        }
        let head = lake.head(Need::Summary).await?;
        let is_forgotten =
            |it: &Undecided| head.state.catalog.answer(*it) == Some(Answer::Forgotten);
        let since = parts.iter().map(|part| part.since).min().unwrap_or(0);
        let width = head.state.position.saturating_sub(since).saturating_add(YOUNG * 2);
        if head.is_abridged
            && head.has_heavy_roots()
            && parts.iter().any(is_forgotten)
            && width <= SLOW
            && let Some(verdicts) = young(width).await?
        {
            return Ok((verdicts, None));
        }
        self.verdicts(log, parts, &head).await
    }

    /// A copy of `head` that has noted what `lake` decided.
    pub(crate) async fn with_verdicts(
        &self,
        log: &Log,
        mut head: Arc<Head>,
        lake: &Head,
    ) -> Result<Arc<Head>> {
        let mut rounds = Rounds::of(self);
        loop {
            let parts: Vec<_> = head.state.undecided().collect();
            let (verdicts, later) = self.verdicts(log, &parts, lake).await?;
            head = match self.apply_verdicts(log, later.unwrap_or(head), &verdicts).await? {
                (head, true) => return Ok(head),
                (head, false) => rounds.again().map(|()| head)?,
            };
        }
    }

    /// Also says whether all that was known to be committed has its version. If it had to read on, the
    /// later head may lack verdicts that had been applied to this one.
    async fn apply_verdicts(
        &self,
        log: &Log,
        head: Arc<Head>,
        verdicts: &[Verdict],
    ) -> Result<(Arc<Head>, bool)> {
        let Some(txn) = head.state.unplaced(verdicts) else {
            return Ok((noted(log, head, verdicts), true));
        };
        let head = noted(log, Box::pin(self.placed(log, head, verdicts)).await?, verdicts);
        let is_whole = head.state.queue.iter().all(|entry| entry.txn() != Some(txn));
        Ok((head, is_whole))
    }

    /// The verdicts that `lake` gives these parts of `log`. Some may only say that they will come later (R26).
    ///
    /// If a head comes back too, the verdicts are for its parts, and hold only from there on: a part
    /// that had no verdict left in the lake log is either noted by then, or aborted (R4).
    #[allow(clippy::type_complexity, reason = "it is only a pair in a box")]
    pub(crate) fn verdicts<'a>(
        &'a self,
        log: &'a Log,
        parts: &'a [Undecided],
        lake: &'a Head,
    ) -> BoxFuture<'a, Result<(Vec<Verdict>, Option<Arc<Head>>)>> {
        Box::pin(async move {
            let is_forgotten =
                |part: &Undecided| lake.state.catalog.answer(*part) == Some(Answer::Forgotten);
            let mut whole = None;
            if lake.is_abridged && parts.iter().any(is_forgotten) {
                whole = Some(self.lake().refresh().await?);
            }
            let lake = whole.as_deref().unwrap_or(lake);
            let table = log.id.table();
            let (mut verdicts, mut lapsed, mut later) = (Vec::new(), Vec::new(), None);
            let (mut asked, mut answered, mut rounds) = (parts.to_vec(), 0, Rounds::of(self));
            while answered < asked.len() {
                let lapsed_before = lapsed.len();
                for &part in &asked[answered..] {
                    match lake.state.catalog.answer(part) {
                        None => {
                            verdicts.extend(table.and_then(|it| lake.state.catalog.later(it, part)))
                        }
                        Some(Answer::Decided(verdict)) => verdicts.push(verdict),
                        Some(_) => match self.old_verdict(part, lake).await? {
                            Some(verdict) => verdicts.push(verdict),
                            None => lapsed.push(part),
                        },
                    }
                }
                answered = asked.len();
                if lapsed.len() > lapsed_before {
                    rounds.again()?;
                    // The caller's own head may have had verdicts applied that this one lacks.
                    let undecided = later.insert(log.refresh().await?).state.undecided();
                    asked.extend(Vec::from_iter(undecided.filter(|part| !asked.contains(part))));
                }
            }
            let position = lake.state.position;
            let undecided = later.iter().flat_map(|head| head.state.undecided());
            let unnoted = undecided.filter(|part| lapsed.contains(part));
            verdicts.extend(unnoted.map(|part| Verdict {
                txn: part.txn,
                position,
                ruling: Ruling::Abort,
            }));
            Ok((verdicts, later))
        })
    }

    /// Fails if the lake log has lost the verdict that made this commit. Its position may have been
    /// given again since, so the verdict there must be on this very request.
    pub(super) async fn check_verdict(&self, commit: &Commit) -> Result<()> {
        let (log, position) = (self.lake(), commit.mark.lake);
        let fits = |verdict: &Verdict| {
            (verdict.position, verdict.txn.request) == (position, commit.request)
                && matches!(verdict.ruling, Ruling::Commit { .. })
        };
        if log.last_seen().is_some_and(|lake| lake.state.catalog.verdicts().any(fits)) {
            return Ok(());
        }
        let holds = |record: &Record| matches!(record, Record::Verdict(it, _) if fits(it));
        let segment = log.segment(position, Hedging::Prompt).await?;
        // What lies in a trimmed position proves nothing.
        if segment.as_ref().is_some_and(|segment| segment.records.iter().any(holds))
            || log.floors(log.known_floors(), Hedging::Normal).await?.cover(position)
        {
            return Ok(());
        }
        let problem = match segment {
            None => format!("it is missing, though a table has its verdict: {PUT_BACK_OR_REPAIR}"),
            Some(_) => "a table has a verdict from a lost segment in this place, \
                        which this read would miss: begin another, and if that fails too, \
                        run `ledgerline repair`"
                .to_owned(),
        };
        Err(Error::corrupt(&layout::segment(log.id, position), problem))
    }

    /// Searches the lake log for a forgotten verdict, and again if cleanup overtakes that.
    async fn old_verdict(&self, part: Undecided, lake: &Head) -> Result<Option<Verdict>> {
        let log = self.lake();
        let (mut lake, mut rounds) = (lake.clone(), Rounds::of(self));
        loop {
            let result = self.0.searches.verdict_on(&log, &lake, part).await;
            if !matches!(result, Err(Error::Expired(_) | Error::Corrupt { .. })) {
                return result;
            }
            let later = log.refresh().await?;
            if later.floors.count == lake.floors.count {
                return result;
            }
            rounds.again()?;
            lake = Head::clone(&later);
        }
    }
}

fn noted(log: &Log, mut head: Arc<Head>, verdicts: &[Verdict]) -> Arc<Head> {
    for verdict in verdicts {
        let head = Arc::make_mut(&mut head);
        debug_assert!(!head.is_reported);
        head.state.note(verdict, &mut head.tail);
    }
    log.observed.note(head.state.newest_time());
    head
}

/// Looks in the few segments just after the parts began, which needs none of the lake's state.
/// None if those do not settle the matter.
async fn young_verdicts(
    lake: &Log,
    log: LogId,
    parts: &[Undecided],
    wanted: Wanted,
    width: u64,
) -> Result<Option<Vec<Verdict>>> {
    let Some(since) = parts.iter().map(|part| part.since).min() else {
        return Ok(Some(Vec::new()));
    };
    // The segment at `since` holds no verdict of theirs, but says where to look for the floor.
    let first = since.max(1);
    let (Probed { segments, ended }, bookmark) =
        futures::try_join!(lake.probe(first, width), lake.bookmark())?;
    if !segments.is_sorted_by(|parent, child| child.parent == parent.id) {
        return Ok(None);
    }
    let (Some(oldest), Some(newest)) = (segments.first(), segments.last()) else { return Ok(None) };
    let verdicts =
        segments.iter().flat_map(|segment| &segment.records).filter_map(|record| match record {
            Record::Verdict(verdict, _) => Some(verdict),
            _ => None,
        });
    let verdict_on = |part: &Undecided| verdicts.clone().find(|it| it.decides(*part)).cloned();
    let is_whole = parts.iter().all(|part| verdict_on(part).is_some());
    let landed =
        segments.iter().rev().find_map(|it| Some((it.position, it.landed_in(log.table()?)?)));
    let later = |part: &Undecided| landed.and_then(|(at, place)| Verdict::later(*part, at, place));
    let found = Vec::from_iter(parts.iter().filter_map(|it| verdict_on(it).or_else(|| later(it))));
    // In less than a generation, no part can have lapsed.
    let others_are_undecided = ended && newest.time.since(oldest.time) < GENERATION;
    if !is_whole && !others_are_undecided {
        return Ok(None);
    }
    let mut floors = Floors::default();
    floors.note_reported(newest.floors);
    // A lost verdict must not pass for none, nor one that was left in its place for the true one.
    let needs_end = wanted == Wanted::All && !is_whole;
    let is_relied_on = needs_end || !found.is_empty();
    let checked = Box::pin(async {
        if is_relied_on { lake.check(&Trail::of(&segments), bookmark).await } else { Ok(()) }
    });
    let (floors, _) = futures::try_join!(lake.floors(floors, Hedging::Copies(2)), checked)?;
    Ok((!floors.cover(first)).then_some(found))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rounds_end_one_patience_after_the_first() {
        let (mut rounds, mut ends) =
            (Rounds { patience: GENERATION, first_ended: None }, Vec::new());
        for takes in [GENERATION * 9, GENERATION / 2, GENERATION] {
            tokio::time::sleep(takes).await;
            ends.push(matches!(rounds.again(), Err(Error::Unavailable(_))));
        }
        assert_eq!(ends, [false, false, true]);
    }
}
