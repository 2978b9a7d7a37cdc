//! Under which keys the boards are, and how a follower finds the newest.
//!
//! Some stores let a key be overwritten only once a second. So a leader writes a board in each *tick*
//! of its clock, to the next key of a ring, and a follower reads the key of a tick that has just
//! passed. Once a second the board also goes to the log's fixed key. That is for those who know of no
//! leader, for those whose clocks are off, and for 0.1.0, which knows no other.

use std::time::Duration;

use futures::future::OptionFuture;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Board, LogId, PROMISE, Result, Time, layout};
use tokio::time::Instant;

const TICK_MICROS: i64 = 40_000;
/// A turn of the ring takes 1.28 s.
const KEYS: u8 = 32;
const QUIET_STRIDE: u8 = 2;
/// A read that takes longer may find the board of a later turn, which says nothing of the clocks.
const HELD_UP: Duration = Duration::from_millis(500);
/// A follower reads this much sooner after each hit, and later after each miss. So one read in eleven misses.
const SOONER_MICROS: i64 = 1_500;
const LATER_MICROS: i64 = 15_000;
const MOST_MISSES_COUNTED: i64 = 8;

/// Ticks are counted from 1970.
pub(crate) type Tick = i64;

/// A leader writes in every so many ticks: each one, unless posts are few or the store is slow.
/// A power of two, so that a follower who takes it for larger than it is still finds boards.
pub(crate) fn stride(write_time: Duration, is_busy: bool) -> u8 {
    let ticks = write_time.as_micros().div_ceil(TICK_MICROS as u128 * 5 / 2);
    let least = if is_busy { 1 } else { QUIET_STRIDE };
    (ticks.clamp(least.into(), KEYS.into()) as u8).next_power_of_two()
}

/// The last tick at `time` in which a leader with this stride writes.
pub(crate) fn tick(time: Time, stride: u8) -> Tick {
    let stride = i64::from(stride.clamp(1, KEYS));
    time.0.div_euclid(TICK_MICROS * stride) * stride
}

pub(crate) fn key(log: LogId, tick: Tick) -> String {
    layout::ring_board(log, tick.rem_euclid(KEYS.into()) as u8)
}

/// What a follower has learned of when boards land, by its own clock.
pub(crate) struct Aim {
    /// How long after a tick has begun its board is there. That includes the difference of the clocks.
    lag_micros: i64,
    /// The newest board's time, number and stride.
    newest: Option<(Time, u64, u8)>,
    /// The reads that have missed since it came.
    misses: i64,
}

/// One read of the board.
pub(crate) struct Look {
    tick: Option<Tick>,
    fixed_key: FixedKey,
    /// Whether it aims at the very newest board, so that a miss or a hit is worth learning from.
    is_keen: bool,
}

/// When a read asks for the fixed key.
#[derive(PartialEq, Eq)]
enum FixedKey {
    AtOnce,
    AfterAMiss,
    Never,
}

/// What a read found.
#[derive(Default)]
pub(crate) struct Sighting {
    pub board: Option<Board>,
    /// By how many ticks the ring's board was older than the one that a keen read aimed at.
    shortfall: Option<Tick>,
}

#[cfg(test)]
impl From<Board> for Sighting {
    fn from(board: Board) -> Self {
        Self { board: Some(board), shortfall: None }
    }
}

impl Aim {
    pub fn new(write_time: Duration) -> Self {
        Self { lag_micros: write_time.as_micros() as i64, newest: None, misses: 0 }
    }

    /// The read to make now, given whether a leader is known, and whether its answer is awaited.
    pub fn look(&self, now: Time, is_led: bool, is_keen: bool) -> Look {
        let known = self.newest.filter(|(time, ..)| is_led && now.since(*time) < PROMISE);
        // One miss is a slow put. More may mean that it reads too soon.
        let margin = TICK_MICROS * if is_keen { (self.misses - 1).clamp(0, 4) } else { 1 };
        let aimed = Time(now.0.saturating_sub(self.lag_micros + margin));
        let stride = known.map_or(QUIET_STRIDE, |(.., stride)| stride);
        let fixed_key = match () {
            () if known.is_none() || stride == 0 => FixedKey::AtOnce,
            () if !is_keen || self.misses > 0 => FixedKey::AfterAMiss,
            () => FixedKey::Never,
        };
        Look { tick: (stride > 0).then(|| tick(aimed, stride)), fixed_key, is_keen }
    }

    /// How long until the next board should be there, after the one aimed at `then`.
    pub fn until_next(&self, then: Time, now: Time) -> Duration {
        let stride = self.newest.map_or(1, |(.., stride)| stride.clamp(1, KEYS));
        let next = tick(Time(then.0.saturating_sub(self.lag_micros)), stride) + i64::from(stride);
        Time(next.saturating_mul(TICK_MICROS).saturating_add(self.lag_micros)).since(now)
    }

    pub fn learn(&mut self, sighting: &Sighting) {
        match sighting.shortfall {
            Some(0) => self.lag_micros -= SOONER_MICROS,
            // The leader's clock is ahead by turns of the ring.
            Some(ticks @ ..0) => self.lag_micros += ticks.max(-100) * TICK_MICROS,
            Some(_) => self.misses += 1,
            None => {}
        }
        let is_newer = |board: &&Board| self.newest.is_none_or(|(time, ..)| board.time > time);
        if let Some(board) = sighting.board.as_ref().filter(is_newer) {
            // A miss was this follower's fault only if the leader has been writing all along.
            let was_steady = self.newest.is_some_and(|(time, number, stride)| {
                let ticks = board.number.saturating_sub(number).saturating_mul(stride.into());
                let span = board.time.since(time).as_micros();
                u128::from(ticks) * TICK_MICROS as u128 >= span * 3 / 4
            });
            let misses = std::mem::take(&mut self.misses).min(MOST_MISSES_COUNTED);
            self.lag_micros += if was_steady { misses * LATER_MICROS } else { 0 };
            self.newest = Some((board.time, board.number, board.stride));
        }
        let most = PROMISE.as_micros() as i64;
        self.lag_micros = self.lag_micros.clamp(-most, most);
    }
}

impl Look {
    pub async fn read(self, objects: &Objects, log: LogId) -> Result<Sighting> {
        let read = async |key: Option<String>| {
            let read =
                async |key: String| objects.read_advice::<Board>(&key, Hedging::Normal).await;
            OptionFuture::from(key.map(read)).await.unwrap_or(Ok(None))
        };
        let fixed_key = (self.fixed_key == FixedKey::AtOnce).then(|| layout::board(log));
        let began = Instant::now();
        let (ring, fixed) =
            futures::try_join!(read(self.tick.map(|tick| key(log, tick))), read(fixed_key))?;
        let is_telling = self.is_keen && began.elapsed() < HELD_UP;
        let found = ring.as_ref().map_or(Tick::MIN, |board| tick(board.time, 1));
        let shortfall = self.tick.map(|tick| tick.saturating_sub(found));
        // A board is dated a little after its tick began, and so within the leader's stride.
        let shortfall =
            shortfall.map(|it| if (1 - i64::from(KEYS)..0).contains(&it) { 0 } else { it });
        let (mut earlier, mut later) = (None, None);
        if self.fixed_key == FixedKey::AfterAMiss && shortfall > Some(0) {
            let before = self.tick.map(|tick| key(log, tick - i64::from(QUIET_STRIDE)));
            (earlier, later) = futures::try_join!(read(before), read(Some(layout::board(log))))?;
        }
        let boards = [ring, fixed, earlier, later].into_iter().flatten();
        let board = boards.max_by_key(|board| (board.position, board.time));
        Ok(Sighting { board, shortfall: shortfall.filter(|_| is_telling) })
    }
}
