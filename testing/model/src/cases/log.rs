//! The searches of [`crate::log`].

use super::{Case, Setup};
use crate::log::Size;

const ZOMBIES: Size = Size {
    requests: &[1, 2],
    cleaners: 2,
    timeouts: 1,
    holds: false,
    has_reader: true,
    glances: false,
};
const HOLDERS: Size = Size {
    requests: &[2, 3],
    cleaners: 1,
    timeouts: 1,
    holds: true,
    has_reader: false,
    glances: false,
};

pub const CASES: &[Case] = &[
    Case {
        name: "log/zombies",
        is_short: true,
        setup: Setup::Log(ZOMBIES),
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
        name: "log/holders",
        is_short: true,
        setup: Setup::Log(HOLDERS),
        branches: &[
            "a holder answers with no floor read",
            "a kept position stops a paused holder",
            "a kept position is blanked",
        ],
    },
    Case {
        name: "log/glances",
        is_short: true,
        setup: Setup::Log(Size { requests: &[2, 2], glances: true, ..HOLDERS }),
        branches: &["a glance passes a claim that won", "a kept position stops a glance"],
    },
    Case {
        name: "log/long",
        is_short: false,
        setup: Setup::Log(Size { requests: &[1, 3], ..ZOMBIES }),
        branches: &["a put builds on a false tip"],
    },
    Case {
        name: "log/three-writers",
        is_short: false,
        setup: Setup::Log(Size { requests: &[1, 1, 1], ..ZOMBIES }),
        branches: &["a put builds on a false tip"],
    },
    Case {
        name: "log/holders-and-reader",
        is_short: false,
        setup: Setup::Log(Size { requests: &[2, 2], cleaners: 2, has_reader: true, ..HOLDERS }),
        branches: &["a kept position stops a paused holder"],
    },
];
