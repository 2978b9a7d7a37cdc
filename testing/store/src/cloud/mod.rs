//! The ways in which the store imitates a cloud: latency, lagging listings, limits and faults.
//!
//! None of it touches replication. Every fault is one that S3 itself is allowed to show.

mod counters;
mod throttle;

use std::time::Duration;

use rand_distr::{Distribution, StandardNormal};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::counters::{Count, Counters, Counts, Kind};
pub use self::throttle::{Demand, Throttle};
use crate::shard::{self, Millis};

/// How many standard deviations the 99th percentile is from the median.
const P99_SIGMAS: f64 = 2.326_348;
const BYTES_PER_SECOND: f64 = 80e6;
const STALLED_SHARE: f64 = 0.0026;
const STALL_MS: Millis = 5000;
/// The share of its latency after which a request takes effect.
const EFFECT: std::ops::Range<f64> = 0.3..0.7;
const TICKS_MS: [u32; 3] = [8, 4, 2];
/// A deleted key can be shown by a frozen listing for this long.
const FROZEN_LINGER_MS: Millis = 3600 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verb {
    Get,
    Head,
    Put,
    Delete,
    List,
}

impl Verb {
    fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }
}

/// A cloud store's speed and limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// The store's own speed
    #[default]
    None,
    /// S3 Standard, with a long tail
    S3,
    /// S3 Standard as published, with 409s and slow spells
    S3Narrow,
    /// S3 Standard over TLS, with stalls, one write a second to a key, and a new bucket's rates
    S3Harsh,
    /// S3 Express
    Express,
}

impl Profile {
    /// The median and the 99th percentile, in milliseconds.
    fn latency_ms(self, verb: Verb) -> Option<(f64, f64)> {
        let (reads, others) = match self {
            Self::None => return None,
            Self::S3 | Self::S3Harsh => ((20.0, 80.0), (40.0, 160.0)),
            Self::S3Narrow => ((27.0, 113.0), (61.0, 103.0)),
            Self::Express => ((2.5, 9.0), (22.0, 44.0)),
        };
        Some(if matches!(verb, Verb::Get | Verb::Head) { reads } else { others })
    }

    /// One second in 200 is three times slower. The clock picks it, so all nodes agree.
    fn spell(self, now: Millis) -> f64 {
        let unlucky =
            self == Self::S3Narrow && xxh3_64(&(now / 1000).to_le_bytes()).is_multiple_of(200);
        if unlucky { 3.0 } else { 1.0 }
    }
}

/// The behaviour in force.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cloud {
    pub profile: Profile,
    pub listing_lag_ms: Millis,
    pub listing_frozen_at: Option<Millis>,
    pub faults: Faults,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults {
    pub lost_replies: f64,
    pub late_puts: f64,
    pub late_put_ms: Option<Millis>,
    pub conflicts: f64,
    pub throttles: f64,
    pub extra_delay_ms: Millis,
    pub outage: bool,
    pub only_keys: String,
}

/// A change to the cloud behaviour. Whatever it leaves out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Cloud behaviour")]
pub struct CloudChange {
    /// Latency and rate limits; also sets the listing lag to 5 s, or to 0 for `none`
    #[arg(long)]
    pub profile: Option<Profile>,
    /// Clear every fault and thaw the listing, before the other flags apply
    #[arg(long)]
    pub heal: bool,
    /// How long listings hide new keys and show deleted ones
    #[arg(long, value_name = "MS")]
    pub listing_lag_ms: Option<u32>,
    /// Make listings stand still
    #[arg(long, value_name = "BOOL")]
    pub freeze_listing: Option<bool>,
    /// Share of writes that take effect and then lose their connection
    #[arg(long, value_name = "0..1")]
    pub lost_replies: Option<f64>,
    /// Share of puts that are answered 504 and take effect later
    #[arg(long, value_name = "0..1")]
    pub late_puts: Option<f64>,
    /// How much later; 5000 unless set
    #[arg(long, value_name = "MS")]
    pub late_put_ms: Option<u32>,
    /// Share of conditional puts that get 409 and do nothing
    #[arg(long, value_name = "0..1")]
    pub conflicts: Option<f64>,
    /// Share of requests that get 503 and do nothing
    #[arg(long, value_name = "0..1")]
    pub throttles: Option<f64>,
    /// A slow spell: added to every request
    #[arg(long, value_name = "MS")]
    pub extra_delay_ms: Option<u32>,
    /// Answer every request with 503
    #[arg(long, value_name = "BOOL")]
    pub outage: Option<bool>,
    /// Limit the faults to keys that contain this text
    #[arg(long, value_name = "TEXT")]
    pub only_keys: Option<String>,
}

impl CloudChange {
    pub fn check(&self, has_tls: bool) -> crate::Result<()> {
        match self.profile {
            Some(Profile::S3Harsh) if !has_tls => {
                Err(crate::Error::Flags("the profile s3-harsh needs a store that serves TLS"))
            }
            _ => Ok(()),
        }
    }
}

/// What will happen to one request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fate {
    /// The request takes effect after `before`, and is answered after `total`.
    pub before: Duration,
    pub total: Duration,
    seconds_per_byte: f64,
    /// It may not replace an object that is younger than this.
    pub spacing_ms: Millis,
    pub refused: bool,
    pub conflicts: bool,
    /// A put that loses to one which overlapped it gets 409 rather than 412.
    pub conflicts_on_overlap: bool,
    pub lands_after: Option<Duration>,
    pub loses_reply: bool,
}

impl Fate {
    pub fn transfer(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 * self.seconds_per_byte)
    }

    /// [`Self::before`], moved within its range to a tick of the clock, which showed `start` when the
    /// request came. Requests that take effect together share their messages, wake-ups and syncs.
    pub fn before_on_a_tick(&self, start: Duration) -> Duration {
        let range = self.total.mul_f64(EFFECT.start)..=self.total.mul_f64(EFFECT.end);
        let ticks = TICKS_MS.map(|ms| Duration::from_millis(ms.into()));
        let Some(tick) = ticks.into_iter().find(|tick| *range.start() + *tick <= *range.end())
        else {
            return self.before;
        };
        let past =
            Duration::from_nanos(((start + self.before).as_nanos() % tick.as_nanos()) as u64);
        let around = [self.before.checked_sub(past), Some(self.before + tick - past)];
        let within = around.into_iter().flatten().filter(|it| range.contains(it));
        within.min_by_key(|it| it.abs_diff(self.before)).unwrap_or(self.before)
    }
}

impl Cloud {
    pub fn change(&mut self, change: &CloudChange) {
        fn set<T>(field: &mut T, value: Option<impl Into<T>>) {
            if let Some(value) = value {
                *field = value.into();
            }
        }
        if change.heal {
            (self.faults, self.listing_frozen_at) = Default::default();
        }
        if let Some(profile) = change.profile {
            self.profile = profile;
            self.listing_lag_ms = if profile == Profile::None { 0 } else { 5000 };
        }
        set(&mut self.listing_lag_ms, change.listing_lag_ms);
        if let Some(freeze) = change.freeze_listing {
            self.listing_frozen_at =
                freeze.then(|| self.listing_as_of().unwrap_or_else(shard::now));
        }
        let (faults, share) =
            (&mut self.faults, |share: Option<f64>| share.filter(|share| share.is_finite()));
        set(&mut faults.lost_replies, share(change.lost_replies));
        set(&mut faults.late_puts, share(change.late_puts));
        set(&mut faults.late_put_ms, change.late_put_ms.map(Millis::from));
        set(&mut faults.conflicts, share(change.conflicts));
        set(&mut faults.throttles, share(change.throttles));
        set(&mut faults.extra_delay_ms, change.extra_delay_ms);
        set(&mut faults.outage, change.outage);
        set(&mut faults.only_keys, change.only_keys.clone());
    }

    /// Draws afresh for every request, so copies of one put fare independently.
    pub fn draw(&self, verb: Verb, key: &str) -> Fate {
        let spared = Faults::default();
        let faults = if key.contains(&self.faults.only_keys) { &self.faults } else { &spared };
        let happens = |share: f64| share > 0.0 && rand::random::<f64>() < share;
        let latency = self.profile.latency_ms(verb);
        let drawn_ms = latency.map_or(0.0, |(p50, p99)| {
            let sigmas: f64 = StandardNormal.sample(&mut rand::rng());
            p50 * (p99 / p50).powf(sigmas / P99_SIGMAS) * self.profile.spell(shard::now())
        });
        let is_harsh = self.profile == Profile::S3Harsh;
        let stall_ms = if is_harsh && happens(STALLED_SHARE) { STALL_MS } else { 0 };
        let total = Duration::from_secs_f64(
            (drawn_ms + (stall_ms + faults.extra_delay_ms) as f64) / 1000.0,
        );
        let late = Duration::from_millis(faults.late_put_ms.unwrap_or(5000));
        Fate {
            before: total.mul_f64(rand::random_range(EFFECT)),
            total,
            seconds_per_byte: latency.map_or(0.0, |_| 1.0 / BYTES_PER_SECOND),
            spacing_ms: if is_harsh { 1000 } else { 0 },
            refused: faults.outage || happens(faults.throttles),
            conflicts: happens(faults.conflicts),
            conflicts_on_overlap: self.profile == Profile::S3Narrow && happens(0.5),
            lands_after: (verb == Verb::Put && happens(faults.late_puts)).then_some(late),
            loses_reply: verb.is_write() && happens(faults.lost_replies),
        }
    }

    pub fn listing_as_of(&self) -> Option<Millis> {
        let lagging =
            || (self.listing_lag_ms > 0).then(|| shard::now().saturating_sub(self.listing_lag_ms));
        self.listing_frozen_at.or_else(lagging)
    }

    /// How long a key deleted now must be remembered for listings.
    pub fn linger_ms(&self) -> Millis {
        self.listing_frozen_at.map_or(self.listing_lag_ms, |_| FROZEN_LINGER_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latencies_have_the_profiles_percentiles() {
        let cloud = Cloud { profile: Profile::S3, ..Cloud::default() };
        let mut drawn: Vec<_> =
            (0..200_000).map(|_| cloud.draw(Verb::Put, "k").total.as_millis()).collect();
        drawn.sort_unstable();
        assert!((39..=40).contains(&drawn[100_000]), "{}", drawn[100_000]);
        assert!((152..=168).contains(&drawn[198_000]), "{}", drawn[198_000]);
    }

    #[test]
    fn one_harsh_request_in_385_stalls() {
        let cloud = Cloud { profile: Profile::S3Harsh, ..Cloud::default() };
        let fates = (0..200_000).map(|_| cloud.draw(Verb::Get, "k"));
        let stalled = fates.filter(|fate| fate.total.as_secs() == 5).count();
        assert!((400..640).contains(&stalled), "{stalled}");
    }

    #[test]
    fn ticks_leave_the_moment_of_effect_in_its_range_and_no_earlier_on_average() {
        let (cloud, mut sum) = (Cloud { profile: Profile::S3, ..Cloud::default() }, 0.0);
        for _ in 0..50_000 {
            let (fate, start) =
                (cloud.draw(Verb::Get, "k"), Duration::from_micros(rand::random_range(0..80_000)));
            let before = fate.before_on_a_tick(start);
            let share = before.div_duration_f64(fate.total);
            assert!((0.2999..0.7001).contains(&share), "{share}");
            assert!(fate.total.as_millis() < 6 || (start + before).as_nanos() % 2_000_000 == 0);
            sum += share;
        }
        assert!((0.495..0.505).contains(&(sum / 50_000.0)), "{sum}");
    }
}
