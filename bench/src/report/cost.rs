//! What a commit costs in requests: those of everyone but readers, and but relays on their behalf.

use std::collections::BTreeMap;

use super::guards::{Figures, mean};
use crate::meter::{Bill, Requests};
use crate::record::Records;
use crate::workload::Workload;

/// The processes whose requests are not the price of committing, by how their names begin.
const ONLOOKERS: [&str; 5] = ["analysts", "subscribers", "new-reader", "scanner", "observer"];
const SPENDERS: [(&str, &[&str]); 5] = [
    ("writers", &["writers"]),
    ("relays", &["relays"]),
    ("new_processes", &["new-writer", "herd"]),
    ("merges", &["merges"]),
    ("upkeep", &["upkeep"]),
];

/// The run, from some time on.
struct Period<'a> {
    records: &'a Records,
    from: f64,
    /// Whether the requests for Parquet files count.
    with_data: bool,
}

impl Figures {
    pub(super) fn add_costs(&mut self, workload: &Workload, records: &Records) {
        // What a maintainer does for a table at rest, before the run, is part of loading it.
        let from = if workload.changes.rest_s > 0.0 { 0.0 } else { f64::MIN };
        let all = Period { records, from, with_data: true };
        let (later, metadata) =
            (Period { from: workload.start_s, ..all }, Period { with_data: false, ..all });
        let (bill, commits) = (all.bill(), all.commits());
        self.set("cost.dollars_per_million", all.per_million(bill));
        self.set("cost.after_start", later.per_million(later.bill()));
        self.set("cost.without_data", metadata.per_million(metadata.bill()));
        self.set("cost.writes_per_commit", bill.writes as f64 / commits);
        self.set("cost.reads_per_commit", bill.reads as f64 / commits);
        for (name, prefixes) in SPENDERS {
            self.set(format!("cost.of_{name}"), all.per_million(all.spent(prefixes)));
        }
        for ((verb, kind), count) in all.served().into_iter().filter(|(_, count)| *count > 0) {
            self.set(format!("per_commit.{verb}_{kind}"), count as f64 / commits);
        }
        // All that it sent, before the run too. What is not Parquet is mostly the key index.
        let upkeep = records.spent.iter().filter(|(process, _)| process.starts_with("upkeep"));
        let sent = upkeep.filter_map(|(_, spent)| Some(spent.last()?.1));
        let megabytes =
            |bytes: fn(Requests) -> u64| sent.clone().map(bytes).sum::<u64>() as f64 / 1e6;
        self.set("upkeep.data_mb", megabytes(|sent| sent.data_bytes_sent));
        self.set("upkeep.other_mb", megabytes(|sent| sent.metadata_bytes_sent));

        let herd = records.spent.iter().filter(|(process, _)| process.starts_with("herd"));
        let bills = herd.filter_map(|(_, spent)| Some(spent.last()?.1.metadata));
        let requests = bills.map(|bill| (bill.writes + bill.reads) as f64);
        self.set("herd.requests_mean", mean(requests.clone()));
        self.set("herd.requests_max", requests.reduce(f64::max));
        let reads = records.reads.iter().filter(|read| !read.sought.is_query()).count();
        let gets = metadata.spent(&ONLOOKERS[..2]).reads;
        self.set("read.requests_mean", (reads > 0).then_some(gets as f64 / reads as f64));
        let (own, relayed) = (all.spent(&ONLOOKERS[..2]), all.spent_for_readers());
        let per_read = |total: f64| (reads > 0).then_some(total / reads as f64);
        self.set("read.dollars_per_million", per_read(own.dollars() * 1e6));
        self.set("read.relays_requests_mean", per_read((relayed.reads + relayed.writes) as f64));
        self.set("read.relays_dollars_per_million", per_read(relayed.dollars() * 1e6));
        self.set("cost.with_relayed_reads", all.per_million(bill + relayed));
    }
}

impl<'a> Period<'a> {
    /// The writers' commits. Those of upkeep are part of their price.
    fn commits(&self) -> f64 {
        let saved = self.records.attempts.values().filter_map(|attempt| attempt.saved());
        saved.filter(|(ended, _)| ended.at >= self.from).count() as f64
    }

    fn per_million(&self, bill: Bill) -> f64 {
        bill.dollars() * 1e6 / self.commits()
    }

    /// By the store's counters, or without those by the clients'.
    fn bill(&self) -> Bill {
        let mut bill = Bill::default();
        for ((verb, kind), count) in self.served() {
            match verb {
                "list" => bill.writes += count,
                _ if kind == "data" && !self.with_data => {}
                "put" => bill.writes += count,
                "get" | "head" => bill.reads += count,
                _ => {}
            }
        }
        let bill = bill.less(self.spent_for_readers());
        let bill = if self.records.served.is_empty() { self.spent(&[""]) } else { bill };
        bill.less(self.spent(&ONLOOKERS))
    }

    /// The requests of the processes whose names begin so, but for those that they made for readers.
    fn spent(&self, prefixes: &[&str]) -> Bill {
        self.sum(prefixes, |spent| if self.with_data { spent.bill() } else { spent.metadata })
    }

    fn spent_for_readers(&self) -> Bill {
        self.sum(&[""], |spent| spent.for_readers)
    }

    fn sum(&self, prefixes: &[&str], bill: impl Fn(&Requests) -> Bill + Copy) -> Bill {
        let is_named = |process: &str| prefixes.iter().any(|prefix| process.starts_with(prefix));
        let spent = self.records.spent.iter().filter(|(process, _)| is_named(process));
        let bills = spent.map(|(_, series)| {
            let by = |time| latest(series, time).map_or(Bill::default(), bill);
            by(f64::MAX).less(by(self.from))
        });
        bills.fold(Bill::default(), |sum, bill| sum + bill)
    }

    /// What the store counted, by verb and kind.
    fn served(&self) -> BTreeMap<(&'a str, &'a str), u64> {
        let mut served = BTreeMap::new();
        for series in self.records.served.values() {
            let (Some((_, first)), Some((_, last))) = (series.first(), series.last()) else {
                continue;
            };
            let first = latest(series, self.from).unwrap_or(first);
            for (verb, kinds) in last {
                for (kind, count) in kinds {
                    let before = first.get(verb).and_then(|kinds| kinds.get(kind)).unwrap_or(&0);
                    *served.entry((&**verb, &**kind)).or_default() += count.saturating_sub(*before);
                }
            }
        }
        served
    }
}

/// The reading of the second that `time` begins, or else the last one before it.
fn latest<T>(series: &[(f64, T)], time: f64) -> Option<&T> {
    series.iter().rfind(|(at, _)| *at < time + 0.5).map(|(_, reading)| reading)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Began, Chore, Ended, Kind, Outcome, Record};

    #[test]
    fn the_bill_has_every_request_but_the_readers() -> anyhow::Result<()> {
        let (mut records, tag, at) = (Records::default(), 1, 1.0);
        let (kind, process, lots) = (Kind::Append, String::new(), Vec::new());
        let began = Began { tag, kind, process, scheduled: at, is_first: false, lots };
        let outcome = Outcome::Saved(vec![1]);
        records.add(Record::Began(began));
        records.add(Record::Ended(Ended {
            tag,
            due: at,
            lag: 0.0,
            at,
            basis: None,
            outcome,
            phases: None,
        }));
        records.add(Record::Chore(Chore { is_compaction: true, commits: 1, ..Chore::default() }));
        let counts = serde_json::from_str(
            r#"{"put": {"data": 2, "log": 1}, "get": {"data": 110, "log": 32}, "list": {"data": 1}}"#,
        )?;
        records.add(Record::Served { at: -1.0, node: 0, counts: BTreeMap::new() });
        records.add(Record::Served { at, node: 0, counts });
        let [data, metadata] = [100, 20].map(|reads| Bill { writes: 0, reads });
        let requests = Requests { data, metadata, ..Requests::default() };
        records.add(Record::Spent { process: "analysts-0".to_owned(), at, requests });
        let requests =
            Requests { for_readers: Bill { writes: 0, reads: 7 }, ..Requests::default() };
        records.add(Record::Spent { process: "relays-0".to_owned(), at, requests });

        let mut figures = Figures::default();
        figures.add_costs(&Workload::load("base", &[])?, &records);
        assert_eq!(figures.0["cost.dollars_per_million"].round(), 4.0 * 5.0 + 15.0 * 0.4);
        assert_eq!(figures.0["cost.without_data"].round(), 2.0 * 5.0 + 5.0 * 0.4);
        Ok(())
    }
}
