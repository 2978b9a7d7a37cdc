//! The searches of [`crate::keys`].

use super::{Case, Setup};

const BRANCHES: &[&str] = &[
    "a resolver loses",
    "a resolver is overtaken",
    "a superseded row is moved",
    "an older version is served",
    "the last shard is resolved",
];

pub const CASES: &[Case] = &[
    Case {
        name: "keys/resolvers",
        is_short: true,
        setup: Setup::Keys { commits: 4 },
        branches: BRANCHES,
    },
    Case {
        name: "keys/large",
        is_short: false,
        setup: Setup::Keys { commits: 6 },
        branches: BRANCHES,
    },
];
