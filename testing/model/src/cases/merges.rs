//! The searches of [`crate::merges`].

use super::{Case, Setup};
use crate::work::Work::{self, Append, Compact, Delete, Read, Reserve, Upsert};

const LATE: &[Work] = &[Delete(1), Upsert(1), Compact(1), Read];
const BRANCHES: &[&str] = &[
    "a write set is read",
    "every write set is passed over",
    "a write has missed the end of a stretch",
    "a write falls behind again",
    "a reserved file is rewritten",
];

pub const CASES: &[Case] = &[
    Case {
        name: "merges/write-sets",
        is_short: true,
        setup: Setup::Merges { rivals: &[Append, Upsert(1), Compact(1), Reserve(1)], late: LATE },
        branches: BRANCHES,
    },
    Case {
        name: "merges/large",
        is_short: false,
        setup: Setup::Merges {
            rivals: &[Append, Delete(1), Upsert(1), Upsert(2), Compact(1), Reserve(1)],
            late: LATE,
        },
        branches: BRANCHES,
    },
];
