//! The searches of [`crate::cleanup`].

use super::{Case, Setup};
use crate::cleanup::Job::{self, Append, Overwrite, Part, Pin, Restore, Unpin};

const EARLY_CLEANER: Job = Job::Clean { is_grace_over: false };
const LATE_CLEANER: Job = Job::Clean { is_grace_over: true };
const FULL_CHECKPOINT: Job = Job::Checkpoint { shares: false };
const SHARING_CHECKPOINT: Job = Job::Checkpoint { shares: true };

pub const CASES: &[Case] = &[
    Case {
        name: "cleanup/restores",
        is_short: true,
        setup: Setup::Cleanup(&[Overwrite, Pin(1), Unpin, Restore, Part, LATE_CLEANER]),
        branches: &[
            "a pin comes too late",
            "a restore is refused",
            "a pin lets an expired version be restored",
            "an expired file is deleted",
        ],
    },
    Case {
        name: "cleanup/two-cleaners",
        is_short: true,
        setup: Setup::Cleanup(&[Append, Overwrite, Part, EARLY_CLEANER, LATE_CLEANER]),
        branches: &["a slow writer is behind the fence"],
    },
    Case {
        name: "cleanup/checkpoints",
        is_short: true,
        setup: Setup::Cleanup(&[
            Append,
            FULL_CHECKPOINT,
            SHARING_CHECKPOINT,
            Pin(2),
            EARLY_CLEANER,
            LATE_CLEANER,
        ]),
        branches: &[
            "a checkpoint is refused",
            "a retired checkpoint's piece is deleted",
            "a pin's checkpoint is retired before the pin is confirmed",
        ],
    },
    Case {
        name: "cleanup/everything",
        is_short: false,
        setup: Setup::Cleanup(&[
            Overwrite,
            Pin(1),
            Unpin,
            Pin(1),
            Restore,
            FULL_CHECKPOINT,
            Part,
            EARLY_CLEANER,
            LATE_CLEANER,
        ]),
        branches: &["a pin lets an expired version be restored"],
    },
];
