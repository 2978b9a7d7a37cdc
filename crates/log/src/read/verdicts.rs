//! Learning the verdicts of parts that their table has not noted yet.

use std::sync::Arc;

use ledgerline_format::{Answer, Error, Record, Result, Ruling, Undecided, Verdict};

use super::Head;
use crate::{Log, Logs};

impl Logs {
    /// A table's head with every commit acknowledged before this call, noted or not.
    pub async fn settled(&self, log: &Log) -> Result<Arc<Head>> {
        // For one table the order of the two reads is free, so where a part is likely they overlap.
        let expects_part = log.cached().is_some_and(|head| {
            head.tail.commits().iter().rev().take(64).any(|commit| commit.tables.len() > 1)
        });
        let lake = self.lake();
        let (head, lake) = if expects_part {
            futures::try_join!(log.refresh(), lake.refresh())?
        } else {
            let head = log.refresh().await?;
            if head.state.queue.is_empty() {
                return Ok(head);
            }
            (head, lake.refresh().await?)
        };
        self.with_verdicts(log, head, &lake).await
    }

    /// A copy of `head` that has noted what `lake` decided.
    pub(crate) async fn with_verdicts(
        &self,
        log: &Log,
        head: Arc<Head>,
        lake: &Head,
    ) -> Result<Arc<Head>> {
        let parts: Vec<_> = head.state.undecided().collect();
        if parts.is_empty() {
            return Ok(head);
        }
        let (verdicts, later) = self.verdicts(log, &parts, lake).await?;
        let mut head = Head::clone(&later.unwrap_or(head));
        for verdict in &verdicts {
            head.state.note(verdict, &mut head.tail);
        }
        Ok(Arc::new(head))
    }

    /// The verdicts that `lake` gives these parts of `log`.
    ///
    /// If a head comes back too, the verdicts hold only from there on: a part that had no verdict
    /// left in the lake log is either noted by then, or aborted (R4).
    pub(crate) async fn verdicts(
        &self,
        log: &Log,
        parts: &[Undecided],
        lake: &Head,
    ) -> Result<(Vec<Verdict>, Option<Arc<Head>>)> {
        let (mut verdicts, mut lapsed) = (Vec::new(), Vec::new());
        for &part in parts {
            match lake.state.catalog.answer(part) {
                None => {}
                Some(Answer::Decided(verdict)) => verdicts.push(verdict),
                Some(_) => match self.old_verdict(part, lake).await? {
                    Some(verdict) => verdicts.push(verdict),
                    None => lapsed.push(part),
                },
            }
        }
        if lapsed.is_empty() {
            return Ok((verdicts, None));
        }
        let later = log.refresh().await?;
        let position = lake.state.position;
        let unnoted = later.state.undecided().filter(|part| lapsed.contains(part));
        verdicts.extend(unnoted.map(|part| Verdict {
            txn: part.txn,
            position,
            ruling: Ruling::Abort,
        }));
        Ok((verdicts, Some(later)))
    }

    /// Searches the only stretch of the lake log that could hold a forgotten verdict.
    async fn old_verdict(&self, part: Undecided, lake: &Head) -> Result<Option<Verdict>> {
        let log = self.lake();
        let mut lake = lake.clone();
        loop {
            let result = search(&log, &lake, part).await;
            if !matches!(result, Err(Error::Expired(_) | Error::Corrupt { .. })) {
                return result;
            }
            let later = log.refresh().await?;
            if later.floors.count == lake.floors.count {
                return result;
            }
            lake = Head::clone(&later);
        }
    }
}

async fn search(log: &Arc<Log>, lake: &Head, part: Undecided) -> Result<Option<Verdict>> {
    let start = match lake.floors.checkpoint() {
        Some(lowest) if lowest.position >= part.since => Some(lowest),
        _ => log.checkpoint_where(lake, |checkpoint| checkpoint.position <= part.since).await?,
    };
    let mut replay = log.replay(lake, start);
    while let Some(run) = replay.next().await? {
        for record in run.segments.into_iter().flat_map(|segment| segment.records) {
            match record {
                Record::Verdict(verdict, _) if verdict.decides(part) => return Ok(Some(verdict)),
                _ => {}
            }
        }
        if replay.state().catalog.answer(part) == Some(Answer::Forgotten) {
            break;
        }
    }
    Ok(None)
}
