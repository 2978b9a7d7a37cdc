//! Getting verdicts for the parts that hold up a table (R4, R6).

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_format::{Answer, Commit, LogId, Request, Result, State, TxnId, Undecided, Verdict};
use tokio::time::Instant;

use super::{Committer, Delivery, Event};
use crate::read::Head;

/// A first attempt that has no verdict after this long is taken for dead, unless most are slow.
const PATIENCE: Duration = Duration::from_millis(800);
/// A relay is usually told verdicts by their drivers. It looks for itself only after this long.
const RELAY_LOOKS_AFTER: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(60);
/// How far the log's times may be from this process's.
const SKEW: Duration = Duration::from_secs(2);
/// A verdict for a part that this committer has never seen is kept this long.
const KEEP: Duration = Duration::from_secs(10);

/// What a committer knows of undecided parts, beyond what its log says.
#[derive(Default)]
pub(super) struct Parts {
    verdicts: BTreeMap<TxnId, (Verdict, Instant)>,
    /// When each part without a known verdict was first seen, and when it is to be aborted.
    watched: BTreeMap<Undecided, (Instant, Instant)>,
    looked: Option<Instant>,
    is_looking: bool,
    /// When each abort was sent. One that brings no verdict is sent again.
    aborted: BTreeMap<TxnId, Instant>,
}

impl Parts {
    pub fn learn(&mut self, verdicts: impl IntoIterator<Item = Verdict>) {
        let now = Instant::now();
        self.verdicts.extend(verdicts.into_iter().map(|verdict| (verdict.txn, (verdict, now))));
    }

    #[cfg(test)]
    pub fn remembered(&self) -> usize {
        self.verdicts.len()
    }

    /// The verdicts that `state` has yet to note.
    pub fn known_for(&self, state: &State) -> Vec<Verdict> {
        let known = |part: Undecided| self.verdicts.get(&part.txn).filter(|(v, _)| v.decides(part));
        state.undecided().filter_map(known).map(|(verdict, _)| verdict.clone()).collect()
    }

    /// `state` as it will be once it has noted them.
    pub fn overlay(&self, state: &State) -> State {
        let mut state = state.clone();
        for verdict in self.known_for(&state) {
            state.note(&verdict, &mut Vec::<Commit>::new());
        }
        state
    }

    /// Has a part aborted without waiting for it.
    pub fn condemn(&mut self, part: Undecided) {
        let now = Instant::now();
        self.watched.entry(part).or_insert((now, now)).1 = now;
    }
}

impl Committer {
    /// Whether it wrote the tip, and so should note the verdicts that it knows even if left idle.
    pub(super) fn owes_notes(&self) -> bool {
        self.tip.as_ref().is_some_and(|tip| {
            self.tactics.leads(&tip.state) && !self.parts.known_for(&tip.state).is_empty()
        })
    }

    pub(super) fn watch_parts(&mut self) {
        // The sweeper looks and aborts for everyone. Were all its followers to join in when the
        // store is slow, they would keep it slow.
        let is_needed = !self.waiters.is_empty() && !self.is_following() || self.sweeper.is_on();
        let is_current = |tip: &&Head| {
            self.tactics.leads(&tip.state) || self.follower.position() <= tip.state.position
        };
        let Some(tip) = self.tip.as_ref().filter(|tip| is_needed && is_current(tip)) else {
            if self.is_following() {
                self.parts.verdicts.retain(|_, (_, used)| used.elapsed() < KEEP);
            }
            return;
        };
        if tip.state.queue.is_empty()
            && self.parts.watched.is_empty()
            && self.parts.verdicts.is_empty()
        {
            return;
        }
        let (now, objects, parts) = (Instant::now(), &self.log.objects, &mut self.parts);
        // Aborting those that are merely slow would have them all start again, and be slower.
        let usual_wait = &self.logs.0.verdict_wait;
        let patience = PATIENCE.max(usual_wait.usual() * 4);
        let mut watched = BTreeMap::new();
        for entry in &tip.state.queue {
            let Some(part) = entry.undecided() else { continue };
            if let Some((verdict, used)) = parts.verdicts.get_mut(&part.txn)
                && verdict.decides(part)
            {
                *used = now;
                continue;
            }
            let times = parts.watched.remove(&part).unwrap_or_else(|| {
                // Later attempts get longer, so that a slow transaction finishes in the end.
                let patience = patience * (1 + part.txn.attempt.min(8));
                // With no relay, its other parts may be passing through inboxes.
                let patience =
                    patience + if tip.state.sweeping > 0 { PATIENCE / 3 } else { Duration::ZERO };
                let patience = patience + objects.env().jitter(patience / 8);
                (now, now + patience.saturating_sub(objects.now().since(entry.time + SKEW)))
            });
            watched.insert(part, times);
        }
        for (seen, _) in std::mem::replace(&mut parts.watched, watched).into_values() {
            usual_wait.observe(now - seen);
        }
        parts.verdicts.retain(|_, (_, used)| now - *used < KEEP);
        parts.aborted.retain(|_, sent| now - *sent < KEEP);
        let longest = parts.watched.values().map(|(seen, _)| now - *seen).max().unwrap_or_default();
        self.look_for_verdicts(now, longest);
        self.abort_overdue(now);
    }

    fn look_for_verdicts(&mut self, now: Instant, longest_wait: Duration) {
        let wait = if self.tactics.is_hub() { RELAY_LOOKS_AFTER } else { Duration::ZERO };
        let every = (longest_wait / 4).clamp(LOOK_EVERY, PATIENCE);
        let parts = &mut self.parts;
        if parts.is_looking
            || parts.looked.is_some_and(|looked| now - looked < every)
            || !parts.watched.values().any(|&(seen, due)| now - seen >= wait || now >= due)
        {
            return;
        }
        parts.is_looking = true;
        let wanted: Vec<_> = parts.watched.keys().copied().collect();
        let (logs, log) = (self.logs.clone(), self.log.clone());
        let look = async move { Ok(logs.latest_verdicts(&log, &wanted).await?.0) };
        self.work.push(Box::pin(async move { Event::Verdicts(look.await) }));
    }

    fn abort_overdue(&mut self, now: Instant) {
        let overdue = self.parts.watched.iter().filter(|(_, (_, due))| now >= *due);
        let overdue = overdue.map(|(part, _)| *part);
        for part in
            overdue.filter(|it| !self.parts.aborted.contains_key(&it.txn)).collect::<Vec<_>>()
        {
            self.parts.aborted.insert(part.txn, now);
            self.logs.stats().aborts.fetch_add(1, Relaxed);
            self.ask_lake(Request::Abort(part));
        }
    }

    /// Asks for a verdict, and learns it.
    pub(super) fn ask_lake(&mut self, request: Request) {
        let logs = self.logs.clone();
        self.work.push(Box::pin(async move {
            let answer = logs.submit(LogId::Lake, request, Delivery::default());
            Event::Verdicts(Ok(match tokio::time::timeout(KEEP, answer).await {
                Ok(Ok(Answer::Decided(verdict))) => vec![verdict],
                _ => Vec::new(),
            }))
        }));
    }

    pub(super) fn verdicts_read(&mut self, verdicts: Result<Vec<Verdict>>) {
        (self.parts.is_looking, self.parts.looked) = (false, Some(Instant::now()));
        match verdicts {
            Ok(verdicts) if verdicts.is_empty() => {}
            Ok(verdicts) => {
                self.parts.learn(verdicts);
                self.has_news = true;
                self.tactics.try_again();
            }
            Err(error) => self.stumble(&error),
        }
    }
}
