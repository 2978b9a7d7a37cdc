//! How long a store takes to answer.

use std::f64::consts::TAU;
use std::time::Duration;

use super::Verb;
use crate::Env;

const BYTES_PER_SECOND: f64 = 80e6;
/// The 99th percentile of the standard normal distribution.
const Z_99: f64 = 2.326;
const STALLED_SHARE: f64 = 0.0026;
const STALL: Duration = Duration::from_secs(5);

/// Lognormal latencies, plus 80 MB/s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Profile {
    /// No delay.
    #[default]
    None,
    /// The median and p99 are 20 and 80 ms for a get, 40 and 160 ms for the rest.
    S3,
    /// 27 and 113 ms; 61 and 103 ms.
    S3Narrow,
    /// As [`Self::S3`], but one request in 385 stalls for 5 s, and a key takes one overwrite a second.
    S3Harsh,
    /// 2.5 and 9 ms; 22 and 44 ms.
    Express,
}

impl Profile {
    pub(super) fn draw(self, env: &Env, verb: Verb) -> Duration {
        let (read, write): ((f64, f64), _) = match self {
            Self::None => return Duration::ZERO,
            Self::S3 | Self::S3Harsh => ((20.0, 80.0), (40.0, 160.0)),
            Self::S3Narrow => ((27.0, 113.0), (61.0, 103.0)),
            Self::Express => ((2.5, 9.0), (22.0, 44.0)),
        };
        let (median, p99) = if verb == Verb::Get { read } else { write };
        let normal = (-2.0 * (1.0 - uniform(env)).ln()).sqrt() * (TAU * uniform(env)).cos();
        let stalls = self == Self::S3Harsh && uniform(env) < STALLED_SHARE;
        Duration::from_secs_f64(median * (p99 / median).powf(normal / Z_99) / 1000.0)
            + if stalls { STALL } else { Duration::ZERO }
    }

    pub(super) fn transfer(self, bytes: usize) -> Duration {
        let bytes = if self == Self::None { 0 } else { bytes };
        Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
    }
}

/// At least 0 and under 1.
pub(super) fn uniform(env: &Env) -> f64 {
    (env.random() >> 11) as f64 / (1u64 << 53) as f64
}
