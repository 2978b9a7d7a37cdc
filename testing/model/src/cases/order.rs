//! The searches of [`crate::order`] and [`crate::past`].

use super::{Case, Setup};

pub const CASES: &[Case] = &[
    Case {
        name: "order/appends",
        is_short: true,
        setup: Setup::Order(&[&[&[0], &[1]], &[&[1], &[2], &[1], &[2]]]),
        branches: &["a commit is past the cut", "a cut is lowered", "a fourth round is needed"],
    },
    Case {
        name: "order/transactions",
        is_short: true,
        setup: Setup::Order(&[&[&[0], &[1, 2], &[0]], &[&[2], &[1]]]),
        branches: &["a commit is past the cut", "a cut is lowered", "a fourth round is needed"],
    },
    Case {
        name: "past/stalls",
        is_short: true,
        setup: Setup::Past { ticks: 3 },
        branches: &["a stalled segment loses its position", "a time after the last commit is read"],
    },
];
