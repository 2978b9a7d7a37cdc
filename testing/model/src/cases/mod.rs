//! The searches: who takes part in each, and which rare branches it must reach.

mod cleanup;
mod keys;
mod log;
mod merges;
mod order;
mod receipts;
mod removals;
mod requests;
mod transactions;

use crate::cleanup::{Cleanup, Job};
use crate::keys::Keys;
use crate::log::{Log, Size};
use crate::merges::Merges;
use crate::order::{Script, Snapshots};
use crate::passing::Passing;
use crate::past::Past;
use crate::receipts::Receipts;
use crate::requests::{Requests, Sent};
use crate::rules::{Rule, Rules};
use crate::search::{Order, Report, search};
use crate::transactions::{Cast, Transactions};
use crate::work::Work;

/// One exhaustive search.
pub struct Case {
    /// Its model, and what sets it apart.
    pub name: &'static str,
    /// Whether it is small enough for the test suite.
    pub is_short: bool,
    setup: Setup,
    branches: &'static [&'static str],
}

enum Setup {
    Log(Size),
    Cleanup { first: &'static [Job], racing: &'static [Job] },
    Keys { commits: u64, replaces: bool },
    Merges { rivals: &'static [Work], late: &'static [Work] },
    Order(ledgerline_format::Time, &'static [Script]),
    Passing { commits: u8 },
    Past { ticks: i64 },
    Receipts(crate::receipts::Size),
    Requests(&'static [Sent]),
    Transactions(Cast),
}

impl Case {
    /// Every search.
    pub fn all() -> impl Iterator<Item = &'static Self> {
        [
            log::CASES,
            receipts::CASES,
            requests::CASES,
            transactions::CASES,
            order::CASES,
            cleanup::CASES,
            merges::CASES,
            keys::CASES,
        ]
        .into_iter()
        .flatten()
    }

    /// The search with this name.
    pub fn named(name: &str) -> Option<&'static Self> {
        Self::all().find(|case| case.name == name)
    }

    /// Searches until a promise breaks or no states are left.
    pub fn run(&self, without: Option<Rule>) -> Report {
        let rules = Rules { without };
        let order = if without.is_some() { Order::BreadthFirst } else { Order::DepthFirst };
        match self.setup {
            Setup::Log(size) => search(Log { size, rules }, self.branches, order),
            Setup::Cleanup { first, racing } => {
                search(Cleanup::new(first, racing, rules), self.branches, order)
            }
            Setup::Merges { rivals, late } => {
                search(Merges { rivals, late, rules }, self.branches, order)
            }
            Setup::Keys { commits, replaces } => {
                search(Keys { commits, replaces, rules }, self.branches, order)
            }
            Setup::Order(lead, writers) => {
                search(Snapshots { writers, lead, rules }, self.branches, order)
            }
            Setup::Passing { commits } => search(Passing { commits, rules }, self.branches, order),
            Setup::Past { ticks } => search(Past { ticks, rules }, self.branches, order),
            Setup::Receipts(size) => search(Receipts { size, rules }, self.branches, order),
            Setup::Requests(sent) => search(Requests::new(sent, rules), self.branches, order),
            Setup::Transactions(cast) => search(Transactions { cast, rules }, self.branches, order),
        }
    }
}
