//! The searches of [`crate::requests`].

use super::{Case, Setup};
use crate::requests::Sent;
use crate::work::Work::{self, Append, Compact, Delete, FirstBatch, Upsert};
use crate::work::id;

const fn plain(client: u64, sequence: u64, stamp: i64, work: Work) -> Sent {
    Sent { id: id(client, sequence, stamp), work, is_part: false }
}

const fn part(client: u64, sequence: u64, stamp: i64, work: Work) -> Sent {
    Sent { is_part: true, ..plain(client, sequence, stamp, work) }
}

pub const CASES: &[Case] = &[
    Case {
        name: "requests/retries",
        is_short: true,
        setup: Setup::Requests(&[
            plain(1, 1, 1, Append),
            plain(1, 2, 2, Delete(1)),
            plain(2, 1, 1, Delete(1)),
            part(3, 1, 2, Delete(1)),
        ]),
        branches: &[
            "a commit waits behind a part",
            "a request is withdrawn",
            "a cold committer sends a request back",
            "a request loses a conflict",
            "history settles a forgotten request",
        ],
    },
    Case {
        name: "requests/streams",
        is_short: true,
        setup: Setup::Requests(&[
            part(1, 1, 1, FirstBatch(1)),
            plain(2, 1, 1, FirstBatch(2)),
            plain(1, 2, 1, Upsert(1)),
            part(3, 1, 1, Upsert(1)),
        ]),
        branches: &["a named writer's batch is replayed"],
    },
    Case {
        name: "requests/large",
        is_short: false,
        setup: Setup::Requests(&[
            part(1, 1, 1, Delete(1)),
            plain(1, 2, 2, Append),
            plain(2, 1, 1, Delete(1)),
            part(2, 2, 2, Compact(1)),
            plain(3, 1, 1, Compact(1)),
            plain(3, 2, 3, Append),
            plain(4, 1, 2, Upsert(1)),
        ]),
        branches: &["history settles a forgotten request"],
    },
];
