//! The searches of [`crate::log`].

use super::{Case, Setup};
use crate::log::Size;

pub const CASES: &[Case] = &[
    Case {
        name: "log/zombies",
        is_short: true,
        setup: Setup::Log(Size { requests: &[1, 2], cleaners: 2, timeouts: 1 }),
        branches: &[
            "a trimmed position is written again",
            "a segment does not follow the tip",
            "a put builds on a false tip",
            "a real commit is trimmed before it is confirmed",
            "a 404 is found to be under the floor",
            "a put lands after its timeout",
            "a cleaner loses the race for a floor",
            "a writer finds its table gone",
        ],
    },
    Case {
        name: "log/long",
        is_short: false,
        setup: Setup::Log(Size { requests: &[1, 3], cleaners: 2, timeouts: 1 }),
        branches: &["a put builds on a false tip"],
    },
    Case {
        name: "log/three-writers",
        is_short: false,
        setup: Setup::Log(Size { requests: &[1, 1, 1], cleaners: 2, timeouts: 1 }),
        branches: &["a put builds on a false tip"],
    },
];
