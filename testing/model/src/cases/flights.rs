//! The searches of [`crate::flights`].

use super::{Case, Setup};
use crate::flights::Size;

const TRIMMED: &[&str] =
    &["a segment follows a void one", "a read ends at a hole", "a won claim is under the floor"];

pub const CASES: &[Case] = &[
    Case {
        name: "flights/trimming",
        is_short: true,
        setup: Setup::Flights(Size { claims: [3, 2], may_lose: false }),
        branches: TRIMMED,
    },
    Case {
        name: "flights/losses",
        is_short: true,
        setup: Setup::Flights(Size { claims: [2, 2], may_lose: true }),
        branches: &["a segment follows a void one", "a loss is noticed"],
    },
];
