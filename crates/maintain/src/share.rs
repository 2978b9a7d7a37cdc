//! Which of a large lake's logs fall to one maintainer. No I/O.
//!
//! Maintainers that disagree about who is running do some work twice, or late, until they agree again.

use std::collections::BTreeSet;

use ledgerline::{Table, TableId};
use ledgerline_data::{Cell, KeyHasher};
use ledgerline_health::{Heard, Work};

/// By default, everything.
#[derive(Debug, Default)]
pub struct Share {
    me: u64,
    peers: Vec<u64>,
    /// What a peer keeps failing at is everyone's. None is the lake's own log.
    failing: BTreeSet<Option<String>>,
    /// So is a table whose shards a maintainer is sharing out.
    shared: BTreeSet<TableId>,
}

impl Share {
    /// That of the maintainer which reports under the id `me`.
    pub fn new(me: u64, reports: Vec<Heard>) -> Self {
        let mut share = Self { me, ..Self::default() };
        for Heard { report, .. } in reports.into_iter().filter(Heard::is_running) {
            let Work::Maintainer(upkeep) = report.work else { continue };
            share.shared.extend(upkeep.shared);
            // One that cannot name all its failures is not relied on.
            if report.id != me && upkeep.failing <= upkeep.failures.len() as u64 {
                share.peers.push(report.id);
                share.failing.extend(upkeep.failures.into_iter().map(|failing| failing.table));
            }
        }
        share
    }

    /// Whether it has a table, or else the lake's own log. This is rendezvous hashing, so a maintainer
    /// that comes or goes moves no logs but its own.
    pub fn has(&self, table: Option<&Table>) -> bool {
        let score = |maintainer: u64| {
            let mut hasher = KeyHasher::default();
            for number in [maintainer, table.map_or(0, |table| table.id().0)] {
                hasher.add(Cell::Whole(number.into()));
            }
            hasher.finish()
        };
        let mine = score(self.me);
        self.peers.iter().all(|peer| score(*peer) < mine)
            || table.is_some_and(|table| self.shared.contains(&table.id()))
            || self.failing.iter().any(|name| name.as_deref() == table.map(Table::name))
    }
}
