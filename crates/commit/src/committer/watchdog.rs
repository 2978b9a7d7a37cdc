//! When to look up the verdict of a part that holds up a table, and when to ask for its abort.
//!
//! Asking is always safe: the lake log gives a transaction only one verdict, and the first stands.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_format::{Answer, Entry, RequestId, Time, Undecided, Verdict};
use tokio::time::{Instant, timeout};

use crate::machine::Number;
use crate::{Writer, write_time};

/// A first attempt that has no verdict after this long is taken for dead, unless most are slow.
const PATIENCE: Duration = Duration::from_millis(800);
/// Or after as long as so many puts take, on a slow store. A process may have seen no verdict yet.
const WRITES: u32 = 12;
/// A process that commits for many (a *hub*) is usually told verdicts by their coordinators. It looks
/// for itself only after this long, unless it has inherited the part from a committer that was told.
const HUB_LOOKS_AFTER: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(60);
/// A lookup that takes longer shows a slow store, whose transactions get several times as long.
const SLOW_LOOKUP: Duration = Duration::from_millis(400);
/// One that takes longer still was held up by an outage.
const SLOWEST_LOOKUP: Duration = Duration::from_millis(1500);
/// More parts than this are gone over only so often, and not for each request that comes.
const MANY: usize = 32;
const REST: Duration = Duration::from_millis(20);
/// A server's writes go ahead of floating parts. It leaves those alone until they are this old, or one
/// of its requests has been held up for [`HUB_LOOKS_AFTER`].
const LONGEST_AFLOAT: Duration = Duration::from_secs(8);
/// How far the log's times may be from this process's.
const SKEW: Duration = Duration::from_secs(2);
/// An abort that has brought no verdict in this time is sent again.
const ABORT_TIMEOUT: Duration = Duration::from_secs(10);

/// How long one call of an attempt may take. Later attempts get longer, so that a slow transaction
/// finishes in the end.
pub(crate) fn patience_with_calls(writer: &Writer, attempt: u32) -> Duration {
    PATIENCE.max(write_time(writer.objects()) * WRITES) * (1 + attempt.min(8))
}

/// How long its part may wait for its verdict. Aborting transactions that are merely slow would have
/// them all start again, and be slower.
fn patience_with_parts(writer: &Writer, attempt: u32) -> Duration {
    let usual = writer.verdict_wait().usual() * 4 * (1 + attempt.min(8));
    usual.max(patience_with_calls(writer, attempt))
}

pub(super) struct Watchdog {
    writer: Writer,
    watched: BTreeMap<Undecided, Watch>,
    /// How many floating parts it does not watch.
    left_alone: usize,
    /// When the last lookup ended, and how long it took.
    looked: Option<(Instant, Duration)>,
    /// When the one under way began.
    looking: Option<Instant>,
    /// When it last went over the parts, and whether it has passed over them since.
    went_over: Instant,
    is_resting: bool,
    /// The oldest request, since when it has been that, and whether parts may be holding it up.
    oldest: Option<(Number, Instant)>,
    is_held_up: bool,
}

struct Watch {
    since: Instant,
    is_inherited: bool,
    /// When it is to be aborted.
    due: Instant,
    /// When that was last asked for.
    aborted: Option<Instant>,
    /// Whether it must give way to an older transaction, however well it is getting on.
    is_wounded: bool,
}

impl Watchdog {
    pub fn new(writer: &Writer) -> Self {
        Self {
            writer: writer.clone(),
            watched: BTreeMap::new(),
            left_alone: 0,
            looked: None,
            looking: None,
            went_over: Instant::now(),
            is_resting: false,
            oldest: None,
            is_held_up: false,
        }
    }

    /// This is now the oldest request.
    pub fn note_oldest(&mut self, number: Option<Number>, is_held_up: bool) {
        self.is_held_up = is_held_up;
        let same = self.oldest.filter(|(it, _)| Some(*it) == number);
        self.oldest = same.or(number.map(|it| (it, Instant::now())));
    }

    /// These are now the undecided parts. Any new ones are `inherited` if another committer was
    /// holding the log.
    pub fn watch<'a>(&mut self, parts: impl Iterator<Item = &'a Entry>, inherited: bool) {
        self.is_resting =
            self.watched.len() + self.left_alone > MANY && self.went_over.elapsed() < REST;
        if self.is_resting {
            return;
        }
        self.went_over = Instant::now();
        let mut former = std::mem::take(&mut self.watched);
        let is_server = self.writer.options().is_server;
        let is_due = |(_, since): (_, Instant)| inherited || since.elapsed() >= HUB_LOOKS_AFTER;
        let may_pass = is_server && !(self.is_held_up && self.oldest.is_some_and(is_due));
        self.left_alone = 0;
        for (entry, part) in parts.filter_map(|it| Some((it, it.undecided()?))) {
            let is_young = || self.writer.objects().now().since(entry.time) < LONGEST_AFLOAT;
            match former.remove(&part) {
                Some(watch) => drop(self.watched.insert(part, watch)),
                None if may_pass && entry.floats() && is_young() => self.left_alone += 1,
                None => {
                    let mut watch = self.begin(part, entry.time, inherited);
                    if let Some((_, since)) = self.oldest.filter(|_| is_server && entry.floats()) {
                        // It was left alone until now, and has held that request up meanwhile.
                        watch.since = since;
                    }
                    self.watched.insert(part, watch);
                }
            }
        }
        for decided in former.into_values() {
            self.writer.verdict_wait().observe(decided.since.elapsed());
        }
    }

    fn begin(&self, part: Undecided, written: Time, is_inherited: bool) -> Watch {
        let (objects, now) = (self.writer.objects(), Instant::now());
        let patience = patience_with_parts(&self.writer, part.txn.attempt);
        let patience = patience + objects.env().jitter(patience / 8);
        let due = now + patience.saturating_sub(objects.now().since(written + SKEW));
        Watch { since: now, is_inherited, due, aborted: None, is_wounded: false }
    }

    /// `part` conflicts with a part of the transaction `waiting`. This is the wound-wait rule: an
    /// older transaction does not wait for a younger one, so two cannot wait for each other.
    pub fn blocks(&mut self, part: Undecided, waiting: RequestId) {
        if waiting < part.txn.request {
            let now = Instant::now();
            let (is_inherited, is_wounded) = (false, true);
            let new = Watch { since: now, is_inherited, due: now, aborted: None, is_wounded };
            let watch = self.watched.entry(part).or_insert(new);
            // An abort that was asked for before may be waiting for the part's coordinator.
            watch.aborted = watch.aborted.filter(|_| watch.is_wounded);
            (watch.due, watch.is_wounded) = (now, true);
        }
    }

    /// Gets the verdict on a part that [`Self::begin_aborts`] has named.
    pub fn abort(&self, part: Undecided) -> impl Future<Output = Option<Verdict>> + use<> {
        let writer = self.writer.clone();
        let is_wounded = self.watched.get(&part).is_some_and(|watch| watch.is_wounded);
        let abort = async move {
            if is_wounded { writer.abort(part).await } else { writer.abort_if_stuck(part).await }
        };
        timeout(ABORT_TIMEOUT, abort).map(|verdict| verdict.ok()?.ok()?)
    }

    /// The verdicts on inherited parts that this process has read or written. Makes no request.
    pub fn known_verdicts(&self) -> Vec<Verdict> {
        let mut parts = self.watched.iter().filter(|(_, watch)| watch.is_inherited).peekable();
        let is_wanted = !self.is_resting && parts.peek().is_some();
        let Some(lake) = is_wanted.then(|| self.writer.logs().lake().cached()).flatten() else {
            return Vec::new();
        };
        let verdict_on = |part: &Undecided| match lake.state.catalog.answer(*part) {
            Some(Answer::Decided(verdict)) => verdict.decides(*part).then_some(verdict),
            _ => None,
        };
        parts.filter_map(|(part, _)| verdict_on(part)).collect()
    }

    /// The parts to look up now, if any. Call [`Self::looked_up`] afterwards.
    pub fn begin_lookup(&mut self, is_hub: bool) -> Option<Vec<Undecided>> {
        let now = (!self.is_resting).then(Instant::now)?;
        let longest = self.watched.values().map(|watch| now - watch.since).max()?;
        let every = (longest / 4).clamp(LOOK_EVERY, PATIENCE);
        let is_wanted = !is_hub
            || longest >= HUB_LOOKS_AFTER
            || self.watched.values().any(|watch| watch.is_inherited || now >= watch.due);
        // Nobody will tell it of such a part, and the whole table waits.
        let is_new = |it: &Watch| is_hub && it.is_inherited && now - it.since < HUB_LOOKS_AFTER;
        let rest = |took: Duration| match self.watched.values().any(is_new) {
            true => REST,
            false => every.max(took * 2).min(SLOWEST_LOOKUP),
        };
        let is_soon = |(at, took): (Instant, Duration)| now - at < rest(took);
        if !is_wanted || self.looking.is_some() || self.looked.is_some_and(is_soon) {
            return None;
        }
        self.looking = Some(now);
        Some(self.watched.keys().copied().collect())
    }

    pub fn looked_up(&mut self) {
        let took =
            self.looking.take().map_or(Duration::ZERO, |at| at.elapsed().min(SLOWEST_LOOKUP));
        self.looked = Some((Instant::now(), took));
        if took > SLOW_LOOKUP {
            self.watched.values_mut().for_each(|it| it.due = it.due.max(it.since + took * 5));
        }
    }

    /// The parts whose abort to ask for now.
    pub fn begin_aborts(&mut self) -> Vec<Undecided> {
        let (now, mut overdue) = (Instant::now(), Vec::new());
        // An abort costs far more than the first lookup, which may find the verdict.
        if self.looking.is_some() && self.looked.is_none() {
            return overdue;
        }
        for (part, watch) in self.watched.iter_mut().take_while(|_| !self.is_resting) {
            if now >= watch.due && watch.aborted.is_none_or(|at| now - at >= ABORT_TIMEOUT) {
                watch.aborted = Some(now);
                overdue.push(*part);
            }
        }
        overdue
    }
}
