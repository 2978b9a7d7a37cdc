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
        setup: Setup::Keys { commits: 4, replaces: false },
        branches: BRANCHES,
    },
    Case {
        name: "keys/replaces",
        is_short: true,
        setup: Setup::Keys { commits: 4, replaces: true },
        branches: &["a write from before a replace is refused", "a replace takes a superseded row"],
    },
    Case {
        name: "keys/large",
        is_short: false,
        setup: Setup::Keys { commits: 6, replaces: false },
        branches: BRANCHES,
    },
];
