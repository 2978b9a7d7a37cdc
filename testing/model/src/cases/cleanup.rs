//! The searches of [`crate::cleanup`].

use super::{Case, Setup};
use crate::cleanup::Job::{self, Append, Overwrite, Part, Pin, Prolong, Restore, Unpin};

const EARLY_CLEANER: Job = Job::Clean { is_grace_over: false };
const LATE_CLEANER: Job = Job::Clean { is_grace_over: true };
const FULL_CHECKPOINT: Job = Job::Checkpoint { shares: false };
const SHARING_CHECKPOINT: Job = Job::Checkpoint { shares: true };
const CARRIED: Job = Job::Enclose { in_pack: false };
const PACKED: Job = Job::Enclose { in_pack: true };

pub const CASES: &[Case] = &[
    Case {
        name: "cleanup/two-cleaners",
        is_short: true,
        setup: Setup::Cleanup {
            first: &[],
            racing: &[Append, Overwrite, Part, EARLY_CLEANER, LATE_CLEANER],
        },
        branches: &[
            "a slow writer is behind the fence",
            "an expired file is deleted",
            "a cleaner is outrun",
        ],
    },
    Case {
        name: "cleanup/restores",
        is_short: true,
        setup: Setup::Cleanup {
            first: &[],
            racing: &[Overwrite, Pin(1), Unpin, Restore, Part, LATE_CLEANER],
        },
        branches: &[
            "a pin comes too late",
            "a restore is refused",
            "a pin lets an expired version be restored",
        ],
    },
    Case {
        name: "cleanup/released-pins",
        is_short: true,
        setup: Setup::Cleanup {
            first: &[Overwrite, Pin(1)],
            racing: &[Unpin, Restore, Append, EARLY_CLEANER, EARLY_CLEANER],
        },
        branches: &["a released pin's file is deleted"],
    },
    Case {
        name: "cleanup/checkpoints",
        is_short: true,
        setup: Setup::Cleanup {
            first: &[],
            racing: &[FULL_CHECKPOINT, SHARING_CHECKPOINT, Pin(1), Unpin, EARLY_CLEANER],
        },
        branches: &[
            "a checkpoint is refused",
            "a retired piece is deleted",
            "a pin's base is retired",
        ],
    },
    Case {
        name: "cleanup/prolonged",
        is_short: true,
        setup: Setup::Cleanup {
            first: &[Overwrite],
            racing: &[Prolong { is_part: false }, Prolong { is_part: true }, Append, LATE_CLEANER],
        },
        branches: &["a fence is refused", "an expired file is deleted"],
    },
    Case {
        name: "cleanup/carried-files",
        is_short: true,
        setup: Setup::Cleanup {
            first: &[],
            racing: &[Overwrite, Pin(1), Part, CARRIED, FULL_CHECKPOINT, EARLY_CLEANER],
        },
        branches: &[
            "a file of a later version is under the floor",
            "a file is trimmed with no copy",
        ],
    },
    Case {
        name: "cleanup/packs",
        is_short: true,
        setup: Setup::Cleanup {
            first: &[],
            racing: &[PACKED, Part, FULL_CHECKPOINT, EARLY_CLEANER, EARLY_CLEANER],
        },
        branches: &["a fence passes a pack", "a pack that a commit names is deleted"],
    },
    Case {
        name: "cleanup/shared-and-restored",
        is_short: false,
        setup: Setup::Cleanup {
            first: &[Overwrite, Pin(1)],
            racing: &[Unpin, Restore, PACKED, Part, FULL_CHECKPOINT, EARLY_CLEANER, EARLY_CLEANER],
        },
        branches: &["a pin lets an expired version be restored", "a fence passes a pack"],
    },
    Case {
        name: "cleanup/copied-pins",
        is_short: false,
        setup: Setup::Cleanup {
            first: &[],
            racing: &[
                Overwrite,
                FULL_CHECKPOINT,
                Pin(1),
                Unpin,
                Pin(1),
                Unpin,
                EARLY_CLEANER,
                EARLY_CLEANER,
            ],
        },
        branches: &["a pin is copied from another", "a released pin's file is deleted"],
    },
    Case {
        name: "cleanup/everything",
        is_short: false,
        setup: Setup::Cleanup {
            first: &[],
            racing: &[
                Overwrite,
                Pin(1),
                Unpin,
                Restore,
                FULL_CHECKPOINT,
                Part,
                EARLY_CLEANER,
                LATE_CLEANER,
            ],
        },
        branches: &["a pin lets an expired version be restored", "a cleaner is outrun"],
    },
];
