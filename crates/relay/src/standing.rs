//! How a relay that is slow, through no load of its own, hands its logs to its peers.
//!
//! It still answers in time, so nobody strikes it, but every transaction that touches it holds up
//! sound tables. Each relay therefore compares its own [`Pace`] with its peers', and *stands aside* if
//! it is far behind them: it leaves the roster, goes on measuring, and returns once it has long been
//! well. journal/slow-relays.md has the reasons.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_format::LogId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{LONG_QUEUE, Member, Relay};

const TICK: Duration = Duration::from_millis(25);
/// A wait counts for no more than this, so that one pause does not pass for lasting slowness.
const LONGEST_SAMPLE: Duration = Duration::from_millis(300);
/// A relay is slow if its lag, or its time for a get, is twice the usual one and this much more.
const LAG_SLACK: Duration = Duration::from_millis(10);
const GET_SLACK: Duration = Duration::from_millis(40);
/// Its load explains that only if it is so many times what any relay is known to carry well.
const MORE_LOAD: f64 = 1.25;
/// It stands aside once it has been slow for this much longer than it has been well.
const SLOW_FOR: Duration = Duration::from_secs(2);
/// A peer that is slow for this long cannot stand aside itself, so it needs help.
const BURDENED_FOR: Duration = Duration::from_secs(3);
/// Once a relay has left the roster, no other stands aside for this long.
const BETWEEN_MOVES: Duration = Duration::from_secs(5);
/// Its heir keeps the lake log for longer, since each move of that aborts the transactions under way.
const BETWEEN_COORDINATORS: Duration = Duration::from_mins(1);
/// It returns when it has been well for this long, which doubles each time that it must leave again.
const FIRST_ABSENCE: Duration = Duration::from_secs(30);
const LONGEST_ABSENCE: Duration = Duration::from_mins(16);

/// How quick a relay has lately been, and under what load.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// How late its timers are, and how long its pings of most peers take.
    lag: Duration,
    /// How long it takes to read the roster, which is the same work for every relay.
    get: Duration,
    /// The bytes of its calls and answers in a second.
    load: f64,
    /// Whether its calls are served as they come.
    has_room: bool,
}

impl Pace {
    fn is_slow_beside(&self, usual: &Self) -> bool {
        self.lag > usual.lag * 2 + LAG_SLACK || self.get > usual.get * 2 + GET_SLACK
    }

    /// One that most of these match or better. None if there are none.
    fn usual(paces: impl Iterator<Item = Self> + Clone) -> Option<Self> {
        Some(Self {
            lag: upper_median(paces.clone().map(|it| it.lag))?,
            get: upper_median(paces.clone().map(|it| it.get))?,
            load: 0.0,
            has_room: !upper_median(paces.map(|it| !it.has_room))?,
        })
    }
}

fn upper_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// A running mean of about the last `N` waits.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Mean<const N: u32>(pub Duration);

impl<const N: u32> Mean<N> {
    pub fn note(&mut self, wait: Duration) {
        self.0 = (self.0 * (N - 1) + wait.min(LONGEST_SAMPLE)) / N;
    }
}

/// What a relay has measured of itself.
#[derive(Debug, Default)]
pub(crate) struct Standing {
    pub pace: Mutex<Option<Pace>>,
    pub gets: Mutex<Mean<4>>,
    /// Whether it seems slow, and so pings its peers often to make sure.
    pub is_in_doubt: AtomicBool,
    /// Whether its next heartbeat is to take it off the roster, or keep it off.
    pub is_too_slow: AtomicBool,
}

/// The peers that answer, by their ids. One of an older release, or one that is behind, tells no pace.
type Peers = Vec<(u64, Option<Pace>)>;

/// Decides when a relay stands aside. No I/O.
#[derive(Debug, Default)]
struct Judge {
    aside: Option<Aside>,
    /// For how much longer it has lately been slow than well, up to [`SLOW_FOR`].
    slow_for: Duration,
    /// The most load that it has carried well.
    best_load: f64,
    /// How long it had to be well the last time, and when it returned.
    last_absence: Option<(Duration, Instant)>,
    /// Until when it serves however slow it is, since its peers did no better or one has just left.
    stays_until: Option<Instant>,
    /// The most relays that have lately served, and when they last did.
    most_relays: Option<(usize, Instant)>,
}

#[derive(Debug)]
struct Aside {
    absence: Duration,
    /// The peers that were well when it left.
    heirs: BTreeSet<u64>,
    well_for: Duration,
    burdened_for: Duration,
}

impl Judge {
    /// Takes in the last `span`, and says whether to stand aside. `steady_load` is a slower mean than
    /// that in `mine`, so that the start of a surge does not count as carried well.
    fn note(&mut self, span: Duration, mine: Pace, steady_load: f64, peers: &Peers) -> bool {
        let paces = peers.iter().filter_map(|(_, pace)| *pace);
        let is_told = paces.clone().count() * 2 > peers.len();
        let Some(usual) = Pace::usual(paces).filter(|_| is_told) else {
            if peers.is_empty() {
                self.come_back();
            }
            return self.aside.is_some();
        };
        let (is_slow, can_be_spared) =
            (mine.is_slow_beside(&usual), self.can_spare(peers.len() + 1));
        let well = peers
            .iter()
            .filter_map(|&(id, it)| Some((id, it.filter(|it| !it.is_slow_beside(&usual))?)));
        let carried = well.clone().map(|(_, it)| it.load).fold(self.best_load, f64::max);
        if !is_slow {
            self.slow_for = self.slow_for.saturating_sub(span);
        } else if mine.load <= carried * MORE_LOAD {
            self.slow_for = SLOW_FOR.min(self.slow_for + span);
        }
        let is_due = is_slow && self.slow_for == SLOW_FOR;
        match &mut self.aside {
            Some(aside) => {
                let is_burdened = |(id, pace): &(u64, Option<Pace>)| {
                    aside.heirs.contains(id) && pace.is_none_or(|it| it.is_slow_beside(&mine))
                };
                let is_needed = !is_slow && (!usual.has_room || peers.iter().any(is_burdened));
                aside.burdened_for =
                    if is_needed { aside.burdened_for + span } else { Duration::ZERO };
                aside.well_for = match is_slow {
                    true if is_due => Duration::ZERO,
                    true => aside.well_for,
                    false => aside.well_for + span,
                };
                if aside.burdened_for >= BURDENED_FOR {
                    // It is well with no load and they are not, so the load was the cause after all.
                    (self.stays_until, self.best_load) =
                        (Some(Instant::now() + aside.absence), 0.0);
                    self.come_back();
                } else if aside.well_for >= aside.absence {
                    self.come_back();
                }
            }
            None if is_due
                && can_be_spared
                && usual.has_room
                && self.stays_until < Some(Instant::now()) =>
            {
                let absence = match self.last_absence {
                    Some((last, ended)) if ended.elapsed() < LONGEST_ABSENCE => last * 2,
                    _ => FIRST_ABSENCE,
                };
                self.aside = Some(Aside {
                    absence: absence.min(LONGEST_ABSENCE),
                    heirs: well.map(|(id, _)| id).collect(),
                    well_for: Duration::ZERO,
                    burdened_for: Duration::ZERO,
                });
            }
            None if self.slow_for.is_zero() && !is_slow && mine.has_room => {
                self.best_load = self.best_load.max(steady_load);
            }
            None => {}
        }
        self.aside.is_some()
    }

    /// Takes in a change of the roster.
    fn note_roster(&mut self, before: &[Member], now: &[Member], me: &Member) {
        let coordinates =
            |listed: &[Member]| listed.iter().max_by_key(|it| it.score(LogId::Lake)) == Some(me);
        if now.len() < before.len() && before.contains(me) {
            let is_heir = coordinates(now) && !coordinates(before);
            let span = if is_heir { BETWEEN_COORDINATORS } else { BETWEEN_MOVES };
            self.stays_until = self.stays_until.max(Some(Instant::now() + span));
        }
    }

    /// Not once a third are gone, or hosts that fail in turn would leave too few for the load.
    fn can_spare(&mut self, relays: usize) -> bool {
        let lately =
            self.most_relays.filter(|(most, at)| *most > relays && at.elapsed() < LONGEST_ABSENCE);
        relays * 3 > self.most_relays.insert(lately.unwrap_or((relays, Instant::now()))).0 * 2
    }

    fn come_back(&mut self) {
        if let Some(aside) = self.aside.take() {
            (self.last_absence, self.slow_for) =
                (Some((aside.absence, Instant::now())), Duration::ZERO);
        }
    }
}

impl Relay {
    /// Whether it has handed its logs to its peers, because it is far slower than they are.
    pub fn stands_aside(&self) -> bool {
        self.relays.is_aside()
    }

    /// Makes no request: the pings and the gets that it goes by are made anyway.
    pub(crate) async fn watch_own_pace(&self) -> Infallible {
        let (mut judge, mut timers) = (Judge::default(), Mean::<16>::default());
        let mut listed = Vec::new();
        loop {
            let began = Instant::now();
            sleep(TICK).await;
            let span = began.elapsed().min(LONGEST_SAMPLE);
            timers.note(span.saturating_sub(TICK));
            let before = std::mem::replace(&mut listed, self.relays.listed());
            if listed.contains(&self.me) {
                judge.note_roster(&before, &listed, &self.me);
            }
            let contacts = self.relays.peers();
            // Pings of a single peer do not tell which of the two is slow.
            let mut pings = Vec::from_iter(contacts.iter().map(|(_, it)| it.usual_ping()));
            pings.sort_unstable();
            let ping = if pings.len() > 1 { pings[(pings.len() - 1) / 2] } else { Duration::ZERO };
            let [load, steady_load] = self.admission.loads();
            let mine = Pace {
                lag: timers.0 + ping,
                get: self.standing.gets.lock().0,
                load,
                has_room: self.admission.queue() <= LONG_QUEUE,
            };
            *self.standing.pace.lock() = Some(mine);
            let paces =
                contacts.iter().map(|(id, it)| (*id, it.last_ping().and_then(|it| it.1.pace)));
            if self.is_listed() || self.stands_aside() {
                let is_too_slow = judge.note(span, mine, steady_load, &paces.collect());
                let is_in_doubt = !judge.slow_for.is_zero() && judge.slow_for < SLOW_FOR;
                self.standing.is_in_doubt.store(is_in_doubt, Relaxed);
                self.standing.is_too_slow.store(is_too_slow, Relaxed);
            }
        }
    }
}
