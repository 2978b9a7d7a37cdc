//! What a stream of changes by key adds to each kind of query.

use super::guards::Figures;
use super::waits::{Waits, read_wait};
use crate::record::{Read, Records, Sought, Warmth};

const KINDS: [(&str, Sought); 4] = [
    ("count", Sought::Count),
    ("column", Sought::Column),
    ("key", Sought::Key),
    ("scan", Sought::Scan),
];
/// A query may take so many times its time at rest, and its bytes. What is beyond that is its excess.
const MORE_TIME: f64 = 1.5;
const MORE_BYTES: f64 = 1.25;

impl Figures {
    pub(super) fn add_queries(&mut self, records: &Records) {
        let handles = [("kept", Warmth::Warm), ("new", Warmth::First)];
        for ((kind, sought), (handle, warmth)) in itertools::iproduct!(KINDS, handles) {
            let all = records.reads.iter().filter(|it| it.sought == sought && it.warmth == warmth);
            let (rest, load) =
                (all.clone().filter(|it| it.at < 0.0), all.filter(|it| it.began >= 0.0));
            let (rest, load) = (medians(rest), medians(load));
            let name = |figure| format!("query_{kind}_{handle}.{figure}");
            self.set(name("rest_ms"), rest.map(|(ms, _)| ms));
            self.set(name("load_ms"), load.map(|(ms, _)| ms));
            self.set(name("rest_mb"), rest.map(|(_, mb)| mb));
            self.set(name("load_mb"), load.map(|(_, mb)| mb));
            if let Some((rest, load)) = rest.zip(load) {
                self.raise(format!("query.{kind}_excess_ms"), load.0 - MORE_TIME * rest.0);
                self.raise(format!("query.{kind}_excess_mb"), load.1 - MORE_BYTES * rest.1);
            }
        }
    }
}

/// Of some queries' milliseconds, and of the megabytes of those that ended.
fn medians<'a>(reads: impl Iterator<Item = &'a Read> + Clone) -> Option<(f64, f64)> {
    let waits = Waits::of_seconds(reads.clone().map(read_wait));
    let mut bytes =
        Vec::from_iter(reads.flat_map(|it| it.seen.iter().flatten()).map(|it| it.bytes));
    bytes.sort_unstable();
    let median =
        bytes.get(bytes.len().saturating_sub(1) / 2).map_or(f64::INFINITY, |it| *it as f64);
    (waits.count() > 0).then(|| (waits.quantile(0.5), median / 1e6))
}
