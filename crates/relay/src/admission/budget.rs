//! How many bytes a relay may have in progress. No I/O.
//!
//! The sign of overload is that the relay's own requests to the bucket are slower than they were: they
//! wait in whichever is full of the link, the processors and the store. A call's own time would not do,
//! since a call may be waiting for a lock. But the store may simply have become slower. So a cut in the
//! budget is an experiment, and is undone if it lowers the traffic and not the delay.
//! journal/one-rule-for-overload.md has the reasons.

use std::time::Duration;

use tokio::time::Instant;

/// In bytes a second. A relay that moves less is never held back: if that is too much for its link,
/// its callers are better off elsewhere.
pub(crate) const LEAST_RATE: f64 = 384e3;
const LEAST_BYTES: f64 = 192e3;
/// The rate is an average over the first of these. A relay is light only if it is so over both.
const MEMORIES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// A get or a put is late after twice its usual time, and this much more.
const SLACK: Times = [Duration::from_millis(100), Duration::from_millis(300)];
/// A queue makes every request late, where a machine that is held up now and then makes only some.
/// So nothing is cut until so many looks in a row have been late. One slow probe gives two or three.
const LATE_LOOKS: u32 = 4;
/// The usual times at first, and how fast they may rise from one look to the next.
const FIRST_GUESS: Times = [Duration::from_millis(30), Duration::from_millis(60)];
const USUAL_RISES_BY: f64 = 1.02;
/// The first budget is what the relay moves in so many seconds, unless more is in progress.
const FIRST_SPAN: f64 = 0.5;
/// The first cut of an experiment, and its later ones.
const FIRST_CUT: f64 = 0.85;
const CUT: f64 = 0.6;
/// With each probe it grows by this share, less what the delay has used of its slack.
const GROWTH: f64 = 0.15;
/// The same after an experiment that was in vain.
const QUICK_GROWTH: f64 = 1.0;
/// While no new call waits, a backlog fills only this share of the budget, and gets no slack.
const BACKLOGS_SHARE: f64 = 0.25;
/// An experiment is judged after so many cuts. It has helped if the delay has fallen to this share of its peak.
const CUTS: u32 = 3;
const RELIEF: f64 = 0.75;
/// Callers who have not heard of the budget may keep the traffic up for so long.
const LONGEST_EXPERIMENT: Duration = Duration::from_millis(2500);
/// There is no budget any more once it has held back no call for this long, or for as long as it did so.
/// One stall of the store would otherwise have every caller ask for its turns for seconds.
const LIFTED_AFTER: Duration = Duration::from_secs(5);

/// How long a small get takes, and how long the bytes of puts do.
pub(super) type Times = [Duration; 2];

#[derive(Debug)]
pub(super) struct Budget {
    limit: Option<Limit>,
    /// Bytes of calls and answers in a second, for each of [`MEMORIES`], as of the last of them.
    rates: ([f64; 2], Instant),
    /// With nothing in their way.
    usual: Times,
    /// How many looks in a row have found it late.
    late_looks: u32,
}

#[derive(Debug)]
struct Limit {
    bytes: f64,
    growth: f64,
    began: Instant,
    /// When it last held back a call.
    last_reached: Instant,
    /// Whether it has held back a call since the last probe, and whether a new one.
    held_back: Option<bool>,
    experiment: Option<Experiment>,
}

/// A run of late requests, and how things stood when it began.
#[derive(Clone, Copy, Debug)]
struct Experiment {
    began: Instant,
    bytes: f64,
    rate: f64,
    /// The latest that any has been, as a multiple of what counts as late.
    lateness: f64,
    cuts: u32,
    /// Since when no more has been in progress than the last cut allows.
    settled: Option<Instant>,
}

/// An experiment that has brought no relief.
struct Vain {
    /// The budget that its cuts began from.
    bytes: f64,
    /// Whether even the least budget has not lowered the traffic.
    is_unclear: bool,
}

impl Budget {
    pub fn new() -> Self {
        let rates = ([0.0; 2], Instant::now());
        Self { limit: None, rates, usual: FIRST_GUESS, late_looks: 0 }
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Whether it is being cut, or holds calls back. A budget outlasts that by seconds, and may have
    /// come of one slow request.
    pub fn is_binding(&self) -> bool {
        self.limit.as_ref().is_some_and(|it| it.experiment.is_some() || it.held_back.is_some())
    }

    /// Whether a call may begin beside so many bytes, whatever its own size. `is_pressing` says that a
    /// new call is among those that wait.
    pub fn allows(&mut self, in_progress: u64, is_pressing: bool) -> bool {
        let share = if is_pressing { 1.0 } else { BACKLOGS_SHARE };
        let Some(limit) = self.limit.as_mut().filter(|it| in_progress as f64 > it.bytes * share)
        else {
            return true;
        };
        limit.last_reached = Instant::now();
        limit.held_back = limit.held_back.max(Some(is_pressing));
        false
    }

    /// So many bytes have come in, or are going out.
    pub fn note_traffic(&mut self, bytes: u64) {
        let rates = [0, 1].map(|at| self.rate(at) + bytes as f64 / MEMORIES[at].as_secs_f64());
        self.rates = (rates, Instant::now());
    }

    pub fn rate(&self, memory: usize) -> f64 {
        let (rates, at) = self.rates;
        rates[memory] * (-at.elapsed().div_duration_f64(MEMORIES[memory])).exp()
    }

    pub fn is_light(&self) -> bool {
        self.rate(0).max(self.rate(1)) < LEAST_RATE
    }

    /// Whether the relay has so little to do that these are the times of an idle link.
    pub fn rest(&mut self, usual: Times) -> bool {
        let is_at_rest = self.is_light() && !self.is_limited();
        if is_at_rest {
            // An overload that is just beginning must not pass for the usual.
            self.usual = [0, 1].map(|at| usual[at].min(self.usual[at].mul_f64(USUAL_RISES_BY)));
            self.late_looks = 0;
        }
        is_at_rest
    }

    /// Takes in the times of its latest requests. That of puts is zero if there were none.
    pub fn note_times(&mut self, took: Times, in_progress: u64) {
        let (now, rate, lateness) = (Instant::now(), self.rate(0), self.lateness(took, SLACK));
        let without_slack = self.lateness(took, Times::default());
        for (usual, took) in self.usual.iter_mut().zip(took).filter(|(_, took)| !took.is_zero()) {
            *usual = (*usual).min((*usual * 3 + took) / 4);
        }
        let (is_late, is_get_late) = (lateness > 1.0, took[0] > self.late_after());
        self.late_looks = if is_late { self.late_looks.saturating_add(1) } else { 0 };
        // One may be late by chance.
        let (is_late_again, is_queue) = (self.late_looks > 1, self.late_looks >= LATE_LOOKS);
        let Some(limit) = &mut self.limit else {
            let bytes = (rate * FIRST_SPAN).max(in_progress as f64);
            self.limit =
                (is_late_again && rate >= LEAST_RATE).then(|| Limit::new(bytes, GROWTH, now));
            return;
        };
        if let Some(is_pressing) = limit.held_back.take() {
            let spare = 1.0 - if is_pressing { lateness } else { without_slack };
            limit.bytes *= 1.0 + limit.growth * spare.max(0.0);
        }
        if !is_late {
            limit.experiment = None;
            self.limit
                .take_if(|it| now - it.last_reached > LIFTED_AFTER.min(it.last_reached - it.began));
        } else if is_queue {
            match limit.cut(rate, lateness, took[0].max(took[1]), in_progress) {
                None => {}
                // The link may still be full, so it bears with today's delay and with little more.
                Some(Vain { is_unclear: true, .. }) if !is_get_late => {
                    let borne = |at: usize| took[at].div_f64(RELIEF).saturating_sub(SLACK[at]) / 2;
                    self.usual = [0, 1].map(|at| self.usual[at].max(borne(at)));
                    *limit = Limit::new(LEAST_BYTES, QUICK_GROWTH, limit.began);
                }
                Some(Vain { bytes, .. }) => {
                    self.usual = [0, 1].map(|at| self.usual[at].max(took[at]));
                    // To lift it at once would send the whole backlog over the link, if the verdict is wrong.
                    *limit = Limit::new(bytes, QUICK_GROWTH, limit.began);
                }
            }
        }
    }

    /// A get that takes longer is late.
    pub fn late_after(&self) -> Duration {
        self.usual[0] * 2 + SLACK[0]
    }

    /// Over 1 if either is late, given this slack.
    fn lateness(&self, took: Times, slack: Times) -> f64 {
        let of = |at: usize| took[at].div_duration_f64(self.usual[at] * 2 + slack[at]);
        of(0).max(of(1))
    }
}

impl Limit {
    fn new(bytes: f64, growth: f64, began: Instant) -> Self {
        let last_reached = Instant::now();
        Self { bytes, growth, began, last_reached, held_back: None, experiment: None }
    }

    /// Cuts it again once the last cut has shown its effect, unless cuts have brought no relief.
    fn cut(&mut self, rate: f64, lateness: f64, took: Duration, in_progress: u64) -> Option<Vain> {
        let (now, bytes) = (Instant::now(), self.bytes);
        let begin = Experiment { began: now, bytes, rate, lateness, cuts: 0, settled: None };
        let experiment = self.experiment.get_or_insert(begin);
        (experiment.lateness, self.growth) = (experiment.lateness.max(lateness), GROWTH);
        if experiment.cuts > 0 {
            // A call is let in while any room is left, so the last goes beyond the budget.
            let is_within = in_progress as f64 <= bytes * 1.25;
            experiment.settled = experiment.settled.or(is_within.then_some(now));
            experiment.settled.filter(|since| now - *since >= took)?;
        }
        if experiment.cuts >= CUTS {
            let is_deep = rate < experiment.rate / 2.0;
            if lateness < experiment.lateness * RELIEF {
                *experiment = Experiment { rate: experiment.rate, ..begin };
            } else if is_deep || now - experiment.began > LONGEST_EXPERIMENT {
                let is_unclear = bytes <= LEAST_BYTES && rate > experiment.rate * RELIEF;
                return Some(Vain { bytes: experiment.bytes, is_unclear });
            }
        }
        let cut = if experiment.cuts == 0 { FIRST_CUT.min(1.0 / lateness).max(CUT) } else { CUT };
        self.bytes = LEAST_BYTES.max(bytes * cut);
        (experiment.cuts, experiment.settled) = (experiment.cuts + 1, None);
        None
    }
}
