//! The searches of [`crate::receipts`].

use super::{Case, Setup};
use crate::receipts::Size;

pub const CASES: &[Case] = &[
    Case {
        name: "receipts/rivals",
        is_short: true,
        setup: Setup::Receipts(Size { claims: &[3, 2], reads: 1, losses: 2, trims: false }),
        branches: &[
            "a segment missed the run that it names",
            "a claim of a lost place is refused",
            "a refused segment is not taken",
        ],
    },
    Case {
        name: "receipts/trimming",
        is_short: true,
        setup: Setup::Receipts(Size { claims: &[3, 1], reads: 2, losses: 1, trims: true }),
        branches: &["a floor explains a receipt", "a claim of a lost place is refused"],
    },
    Case {
        name: "receipts/large",
        is_short: false,
        setup: Setup::Receipts(Size { claims: &[4, 2], reads: 1, losses: 2, trims: true }),
        branches: &["a floor explains a receipt", "a refused segment is not taken"],
    },
];
