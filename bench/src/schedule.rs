//! When each actor acts, and on what. All of it follows from the seed, and none from how the run goes.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::workload::{Analysts, Streams, Surge};

/// The source of chance of one actor, which is the same in whichever process it runs.
pub fn chance(seed: u64, purpose: &str, index: u64) -> StdRng {
    let name = format!("{purpose} {index}");
    StdRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), seed))
}

/// Ranks from 0, each as likely as a power of its place.
#[derive(Clone, Debug)]
pub struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(ranks: usize, exponent: f64) -> Self {
        let weights = (1..=ranks).map(|rank| (rank as f64).powf(-exponent));
        let total: f64 = weights.clone().sum();
        let sums = weights.scan(0.0, |sum, weight| {
            *sum += weight / total;
            Some(*sum)
        });
        Self { cumulative: sums.collect() }
    }

    /// The law under which the first rank has this share.
    pub fn with_first_share(ranks: usize, share: f64) -> Self {
        let (mut low, mut high) = (0.0, 16.0);
        for _ in 0..24 {
            let middle = (low + high) / 2.0;
            *if Self::new(ranks, middle).share(0) < share { &mut low } else { &mut high } = middle;
        }
        Self::new(ranks, high)
    }

    pub fn share(&self, rank: usize) -> f64 {
        self.cumulative[rank] - rank.checked_sub(1).map_or(0.0, |before| self.cumulative[before])
    }

    pub fn pick(&self, chance: &mut StdRng) -> usize {
        self.pick_below(self.cumulative.len(), chance)
    }

    /// Picks among the first `ranks` only.
    pub fn pick_below(&self, ranks: usize, chance: &mut StdRng) -> usize {
        let point = chance.random::<f64>() * self.cumulative[ranks - 1];
        self.cumulative[..ranks - 1].partition_point(|sum| *sum < point)
    }

    /// This many different ranks, if there are so many.
    pub fn pick_several(&self, count: usize, chance: &mut StdRng) -> Vec<usize> {
        (0..1000).map(|_| self.pick(chance)).unique().take(count).collect()
    }
}

/// Times below `end` that are `period` apart, give or take a half. The rate is level from time 0.
pub fn periodic(period: f64, end: f64, chance: &mut StdRng) -> Vec<f64> {
    if !(period.is_finite() && period > 0.0) {
        return Vec::new();
    }
    let start = -period * chance.random_range(4.0..5.0);
    let next = |time: &f64| Some(time + period * chance.random_range(0.5..1.5));
    let times = std::iter::successors(Some(start), next);
    times.skip_while(|time| *time < 0.0).take_while(|time| *time < end).collect()
}

/// The times of independent arrivals.
pub fn poisson(rate: f64, end: f64, chance: &mut StdRng) -> Vec<f64> {
    let next = |time: &f64| Some(time - (1.0 - chance.random::<f64>()).ln() / rate);
    std::iter::successors(Some(0.0), next).skip(1).take_while(|time| *time < end).collect()
}

/// When one stream's commits are due. A burst moves its nearest commit, and so keeps the rate.
pub fn stream(streams: &Streams, end: f64, chance: &mut StdRng) -> Vec<f64> {
    let period = streams.writers as f64 / streams.rate;
    let mut times = periodic(period, end, chance);
    let bursts = (0..).map(|number| (f64::from(number) + 0.5) * streams.burst_every_s);
    for burst in bursts.take_while(|burst| 0.0 < *burst && *burst < end) {
        let distance = |time: f64| (time - burst).abs();
        let nearest = times.iter_mut().min_by(|a, b| distance(**a).total_cmp(&distance(**b)));
        if let Some(time) = nearest.filter(|_| chance.random::<f64>() < streams.burst_share) {
            *time = burst;
        }
    }
    surged(times, period, streams.surge, end, chance)
}

/// The tables that a stream's next commit writes to.
pub fn written(streams: &Streams, tables: &Zipf, chance: &mut StdRng) -> Vec<usize> {
    let is_wide = chance.random::<f64>() < streams.multi_table_share;
    let count = if is_wide { chance.random_range(2..=streams.most_tables) } else { 1 };
    tables.pick_several(count, chance)
}

/// When one analyst's reads are due.
pub fn reads(analysts: &Analysts, end: f64, chance: &mut StdRng) -> Vec<f64> {
    let period = analysts.people as f64 / analysts.rate;
    surged(periodic(period, end, chance), period, analysts.surge, end, chance)
}

fn surged(
    mut times: Vec<f64>,
    period: f64,
    surge: Option<Surge>,
    end: f64,
    chance: &mut StdRng,
) -> Vec<f64> {
    if let Some(Surge { at_s, for_s, times: factor, .. }) = surge {
        let during = periodic(period / factor, for_s.min(end - at_s), chance);
        times.retain(|time| !(at_s..at_s + for_s).contains(time));
        times.extend(during.iter().map(|time| at_s + time));
        times.sort_by(f64::total_cmp);
    }
    times
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn the_hottest_table_gets_its_share() {
        let (tables, mut chance) = (Zipf::with_first_share(2000, 0.5), chance(1, "test", 0));
        let picks: Vec<_> = (0..100_000).map(|_| tables.pick(&mut chance)).collect();
        assert!((49_000..51_000).contains(&picks.iter().filter(|rank| **rank == 0).count()));
        assert!(picks.iter().any(|rank| *rank > 1000));
    }

    #[test]
    fn three_tenths_of_the_fleets_commits_write_to_its_hottest_table() -> anyhow::Result<()> {
        let Workload { lake, streams, .. } = Workload::load("fleet", &[])?;
        let tables = Zipf::with_first_share(lake.tables, lake.hottest_share);
        let mut chance = chance(1, "test", 0);
        let all = Vec::from_iter((0..100_000).map(|_| written(&streams, &tables, &mut chance)));
        let hot = all.iter().filter(|tables| tables.contains(&0)).count();
        assert!((29_500..31_000).contains(&hot), "{hot}");
        assert!(all.iter().map(Vec::len).unique().sorted().eq(1..=8));
        Ok(())
    }

    #[test]
    fn the_storm_has_its_rate_and_its_bursts() -> anyhow::Result<()> {
        let streams = Workload::load("storm", &[])?.streams;
        let of = |writer| stream(&streams, 60.0, &mut chance(1, "test", writer));
        let times: Vec<_> = (0..400).flat_map(of).collect();
        assert!((17_850..18_150).contains(&times.len()), "{}", times.len());
        assert!((270..330).contains(&times.iter().filter(|time| **time < 1.0).count()));
        assert!((75..125).contains(&times.iter().filter(|time| **time == 15.0).count()));
        Ok(())
    }

    #[test]
    fn a_surge_has_five_times_the_rate() -> anyhow::Result<()> {
        let streams = Workload::load("changes-surge", &[])?.streams;
        let times =
            (0..400).flat_map(|writer| stream(&streams, 60.0, &mut chance(1, "test", writer)));
        assert!((7400..7600).contains(&times.filter(|time| (20.0..25.0).contains(time)).count()));
        Ok(())
    }
}
