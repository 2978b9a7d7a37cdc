//! Holds what each subscriber got against what the writers sent, in the log's order.

use std::collections::{BTreeMap, HashMap};

use crate::record::Records;
use crate::rows::{Digest, Lot, Tag};

/// What is wrong. `writes` gives the versions of a table that have rows, with their writers' records.
pub fn wrongs(records: &Records, writes: impl Fn(usize) -> Vec<(u64, Tag, Lot)>) -> Vec<String> {
    let digests = |table| {
        let digest = |tag, lot: Lot| Digest::of_values(&lot.on_day(tag, 0)?);
        let each = writes(table).into_iter().map(|(at, tag, lot)| (at, digest(tag, lot).ok()));
        BTreeMap::from_iter(each)
    };
    let (mut tables, mut wrongs) = (HashMap::new(), Vec::new());
    for (number, subscriber) in &records.subscribers {
        let (table, after) = (subscriber.table, subscriber.after);
        let through = subscriber.received.last().map_or(after, |last| last.through);
        let due = tables.entry(table).or_insert_with(|| digests(table)).range(after + 1..);
        let due = due.take_while(|(version, _)| **version <= through).map(|(at, it)| (*at, *it));
        let got = subscriber.received.iter().flat_map(|received| &received.commits);
        if !got.map(|(version, digest)| (*version, Some(*digest))).eq(due) {
            wrongs.push(format!(
                "subscriber {number} did not get just the rows of t{table}, in order"
            ));
        }
    }
    wrongs
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Received, Record};

    #[test]
    fn a_commit_that_is_missed_repeated_misplaced_or_cut_short_is_found() {
        let write = |version: u64| (version, version, Lot::appended(0, version, 10));
        let is_right = |got: &[(u64, u64)]| {
            let mut records = Records::default();
            let rows = |tag, rows| Lot::appended(0, tag, rows).on_day(tag, 3).ok();
            let digest = |&(tag, count)| Some((tag, Digest::of_values(&rows(tag, count)?).ok()?));
            let commits = got.iter().filter_map(digest).collect();
            records.add(Record::Subscribed {
                subscriber: 0,
                table: 0,
                after: 1,
                process: String::new(),
            });
            records.add(Record::Received(0, Received { at: 0.0, through: 3, commits }));
            wrongs(&records, |_| (1..=4).map(write).collect()).is_empty()
        };
        let (two, three) = ((2, 10), (3, 10));
        assert!(is_right(&[two, three]));
        for got in [&[two][..], &[two, two, three], &[three, two], &[two, (3, 9)]] {
            assert!(!is_right(got), "{got:?}");
        }
    }
}
