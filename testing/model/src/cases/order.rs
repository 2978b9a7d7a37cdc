//! The searches of [`crate::order`], [`crate::passing`] and [`crate::past`].

use super::{Case, Setup};
use crate::order::{BELIEVED, FAR};

pub const CASES: &[Case] = &[
    Case {
        name: "order/appends",
        is_short: true,
        setup: Setup::Order(BELIEVED, &[&[&[0], &[1]], &[&[1], &[2], &[1], &[2]]]),
        branches: &["a commit is past the cut", "a cut is lowered", "a fourth round is needed"],
    },
    Case {
        name: "order/transactions",
        is_short: true,
        setup: Setup::Order(BELIEVED, &[&[&[0], &[1, 2], &[0]], &[&[2], &[1]]]),
        branches: &["a commit is past the cut", "a cut is lowered", "a fourth round is needed"],
    },
    Case {
        name: "order/far-ahead",
        is_short: true,
        setup: Setup::Order(FAR, &[&[&[0], &[0], &[1]], &[&[1], &[2]]]),
        branches: &["a date is too far to follow"],
    },
    Case {
        name: "passing/heads",
        is_short: true,
        setup: Setup::Passing { commits: 5 },
        branches: &["a section is not sent again", "an older answer comes later"],
    },
    Case {
        name: "past/stalls",
        is_short: true,
        setup: Setup::Past { ticks: 3 },
        branches: &["a stalled segment loses its position", "a time after the last commit is read"],
    },
];
