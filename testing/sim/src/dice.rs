//! All the chance in a run.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

#[derive(Debug)]
pub struct Dice(Mutex<StdRng>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(StdRng::seed_from_u64(seed)))
    }

    pub fn bits(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn chance(&self, rate: f64) -> bool {
        rate > 0.0 && self.0.lock().random::<f64>() < rate
    }

    /// A number in the range, or its start if it is empty.
    pub fn within(&self, range: Range<u64>) -> u64 {
        if range.is_empty() { range.start } else { self.0.lock().random_range(range) }
    }

    pub fn one_of<T: Copy, const N: usize>(&self, choices: [T; N]) -> T {
        choices[self.within(0..N as u64) as usize]
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> Option<T> {
        choices.get(self.within(0..choices.len() as u64) as usize).cloned()
    }

    /// Up to `count` of the choices, in any order.
    pub fn some<T>(&self, mut choices: Vec<T>, count: u64) -> Vec<T> {
        choices.shuffle(&mut *self.0.lock());
        choices.truncate(count as usize);
        choices
    }

    /// Between a hundredth of `longest` and all of it, with each order of magnitude as likely.
    pub fn span(&self, longest: Duration) -> Duration {
        longest.mul_f64(0.01f64.powf(self.0.lock().random()))
    }
}
