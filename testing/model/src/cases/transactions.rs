//! The searches of [`crate::transactions`].

use super::{Case, Setup};
use crate::transactions::{Cast, Job};
use crate::work::Work::{self, Append, Create, Delete, Derive, Read};

const fn commit(parts: &'static [(usize, Work)]) -> Job {
    Job { parts, is_transaction: false, naming: None }
}

const fn transaction(parts: &'static [(usize, Work)]) -> Job {
    Job { is_transaction: true, ..commit(parts) }
}

const fn naming(
    parts: &'static [(usize, Work)],
    from: Option<&'static str>,
    to: Option<&'static str>,
) -> Job {
    Job { naming: Some((from, to)), ..transaction(parts) }
}

const APPEND_TO_BOTH: Job = transaction(&[(0, Append), (1, Append)]);
const DELETE_FROM_BOTH: Job = transaction(&[(0, Delete(1)), (1, Delete(1))]);
const APPEND: Job = commit(&[(0, Append)]);
const TWO_TABLES: Cast = Cast {
    tables: &[Some("a"), Some("b")],
    jobs: &[],
    attempts: 1,
    generations: 0,
    has_reader: true,
    is_brief: false,
    holders: &[],
    mishaps: 0,
    afloat: &[],
};
const ONE_PART: Job = transaction(&[(0, Append)]);
const BRIEF: Cast = Cast { is_brief: true, has_reader: false, ..TWO_TABLES };
const OPEN: Cast = Cast { holders: &[0], mishaps: 1, ..TWO_TABLES };
const ONE_OPEN: Cast = Cast { tables: &[Some("a")], has_reader: false, ..OPEN };
const AFLOAT: Cast = Cast { afloat: &[0, 1], ..TWO_TABLES };
const ONE_AFLOAT: Cast =
    Cast { tables: &[Some("a")], has_reader: false, afloat: &[0], ..TWO_TABLES };
const FLOATS: &str = "a write passes a floating part";
const PASSES: &str = "a write passes a part";
const BOTH_ENDINGS: &[&str] = &["a brief proposal commits", "a brief proposal is not vouched for"];

pub const CASES: &[Case] = &[
    Case {
        name: "transactions/cycle",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND_TO_BOTH, APPEND],
            ..TWO_TABLES
        }),
        branches: &[
            "a cycle is broken",
            "a waiting proposal gets its turn",
            "a part arrives after its verdict",
            "a reader overlays a verdict",
            "a snapshot cuts off a noted commit",
        ],
    },
    Case {
        name: "transactions/conflict",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[DELETE_FROM_BOTH, DELETE_FROM_BOTH],
            attempts: 2,
            has_reader: false,
            ..TWO_TABLES
        }),
        branches: &["a write is refused", "a second attempt commits"],
    },
    Case {
        name: "transactions/write-skew",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[transaction(&[(0, Read), (1, Append)]), transaction(&[(0, Append), (1, Read)])],
            attempts: 2,
            has_reader: false,
            ..TWO_TABLES
        }),
        branches: &["a cycle is broken", "a write is refused"],
    },
    Case {
        name: "transactions/forgetting",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND],
            generations: 2,
            ..TWO_TABLES
        }),
        branches: &[
            "a proposal is behind the horizon",
            "a committer aborts a part whose verdict is lost",
            "a reader aborts a part whose verdict is lost",
            "a commit verdict is trimmed under a reader",
        ],
    },
    Case {
        name: "transactions/names",
        is_short: true,
        setup: Setup::Transactions(Cast {
            tables: &[Some("a"), None],
            jobs: &[
                naming(&[(0, Work::Nothing)], Some("a"), Some("b")),
                naming(&[(0, Work::Drop)], Some("a"), None),
                naming(&[(1, Create)], None, Some("b")),
                APPEND,
            ],
            ..TWO_TABLES
        }),
        branches: &["a verdict refuses a name", "a write is refused"],
    },
    Case {
        name: "transactions/brief",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, APPEND_TO_BOTH],
            has_reader: true,
            ..BRIEF
        }),
        branches: BOTH_ENDINGS,
    },
    Case {
        name: "transactions/open-pair",
        is_short: true,
        setup: Setup::Transactions(Cast { jobs: &[APPEND_TO_BOTH, APPEND], ..OPEN }),
        branches: &[
            PASSES,
            "a write passes after its put has failed",
            "a false tip has an open part",
            "a committer that has been passed gives a promise",
            "an older head does without a committed part",
        ],
    },
    Case {
        name: "transactions/open-failover",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, APPEND],
            holders: &[0, 0],
            ..ONE_OPEN
        }),
        branches: &[PASSES],
    },
    Case {
        name: "transactions/open-conflicts",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[transaction(&[(0, Derive)]), APPEND],
            ..ONE_OPEN
        }),
        branches: &["a write is refused"],
    },
    Case {
        name: "transactions/open-chain",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, APPEND],
            mishaps: 0,
            ..ONE_OPEN
        }),
        branches: &[PASSES, "a promise is given beside a claim"],
    },
    Case {
        name: "transactions/open-long-chain",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, APPEND, APPEND],
            mishaps: 0,
            ..ONE_OPEN
        }),
        branches: &[PASSES],
    },
    Case {
        name: "transactions/open-deletes",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, transaction(&[(0, Delete(1))]), commit(&[(0, Delete(1))])],
            mishaps: 0,
            ..ONE_OPEN
        }),
        branches: &["a write is refused"],
    },
    Case {
        name: "transactions/open-rivals",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, APPEND],
            holders: &[0, 0],
            mishaps: 0,
            ..ONE_OPEN
        }),
        branches: &[PASSES],
    },
    Case {
        name: "transactions/open-cycle",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND_TO_BOTH, APPEND],
            mishaps: 0,
            has_reader: false,
            ..OPEN
        }),
        branches: &[PASSES, "a cycle is broken"],
    },
    Case {
        name: "transactions/open-cycle-read",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, transaction(&[(0, Delete(1)), (1, Append)]), APPEND],
            mishaps: 0,
            ..OPEN
        }),
        branches: &[PASSES, "a cycle is broken"],
    },
    Case {
        name: "transactions/open-bystander",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND, commit(&[(1, Delete(1))])],
            ..OPEN
        }),
        branches: &[PASSES, "an older head does without a committed part"],
    },
    Case {
        name: "transactions/open-brief",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, ONE_PART],
            is_brief: true,
            mishaps: 0,
            ..ONE_OPEN
        }),
        branches: &["a brief proposal commits"],
    },
    Case {
        name: "transactions/open-brief-passing",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, APPEND],
            is_brief: true,
            mishaps: 0,
            ..ONE_OPEN
        }),
        branches: &[PASSES],
    },
    Case {
        name: "transactions/open-forgetting",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND],
            generations: 2,
            ..OPEN
        }),
        branches: &[PASSES, "a commit verdict is trimmed under a reader"],
    },
    Case {
        name: "transactions/floating-pair",
        is_short: true,
        setup: Setup::Transactions(Cast { jobs: &[APPEND_TO_BOTH, APPEND], ..AFLOAT }),
        branches: &[FLOATS, "an older head does without a committed part"],
    },
    Case {
        name: "transactions/floating-chain",
        is_short: true,
        setup: Setup::Transactions(Cast { jobs: &[ONE_PART, ONE_PART, APPEND], ..ONE_AFLOAT }),
        branches: &[FLOATS, "a part waits to hear of another"],
    },
    Case {
        name: "transactions/floating-conflicts",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[transaction(&[(0, Derive)]), APPEND],
            ..ONE_AFLOAT
        }),
        branches: &["a write is refused"],
    },
    Case {
        name: "transactions/floating-deletes",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, transaction(&[(0, Delete(1))]), APPEND],
            ..ONE_AFLOAT
        }),
        branches: &[FLOATS],
    },
    Case {
        name: "transactions/floating-barrier",
        is_short: true,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, commit(&[(0, Work::Nothing)]), APPEND, ONE_PART],
            ..ONE_AFLOAT
        }),
        branches: &[FLOATS],
    },
    Case {
        name: "transactions/floating-long-chain",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, APPEND, APPEND],
            ..ONE_AFLOAT
        }),
        branches: &[FLOATS],
    },
    Case {
        name: "transactions/floating-crossed",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND_TO_BOTH, APPEND],
            ..AFLOAT
        }),
        branches: &[FLOATS],
    },
    Case {
        name: "transactions/floating-mixed",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, DELETE_FROM_BOTH, APPEND],
            has_reader: false,
            ..AFLOAT
        }),
        branches: &[FLOATS, "a cycle is broken"],
    },
    Case {
        name: "transactions/floating-brief",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, transaction(&[(0, Delete(1))])],
            is_brief: true,
            ..ONE_AFLOAT
        }),
        branches: &["a brief proposal commits"],
    },
    Case {
        name: "transactions/floating-forgetting",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND],
            generations: 2,
            ..AFLOAT
        }),
        branches: &[FLOATS, "a commit verdict is trimmed under a reader"],
    },
    Case {
        name: "transactions/floating-forgotten-chain",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, APPEND],
            generations: 2,
            ..ONE_AFLOAT
        }),
        branches: &[FLOATS],
    },
    Case {
        name: "transactions/floating-beside-open",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND, commit(&[(1, Append)])],
            afloat: &[1],
            mishaps: 0,
            ..OPEN
        }),
        branches: &[FLOATS, PASSES],
    },
    Case {
        name: "transactions/brief-cycle",
        is_short: false,
        setup: Setup::Transactions(Cast { jobs: &[APPEND_TO_BOTH; 3], ..BRIEF }),
        branches: &["a cycle is broken", "a brief proposal commits"],
    },
    Case {
        name: "transactions/brief-chain",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[ONE_PART, ONE_PART, ONE_PART, APPEND_TO_BOTH],
            ..BRIEF
        }),
        branches: BOTH_ENDINGS,
    },
    Case {
        name: "transactions/brief-forgetting",
        is_short: false,
        setup: Setup::Transactions(Cast {
            tables: &[Some("a")],
            jobs: &[ONE_PART; 3],
            generations: 2,
            ..BRIEF
        }),
        branches: &["a proposal is behind the horizon", "a brief proposal is not vouched for"],
    },
    Case {
        name: "transactions/retries",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND_TO_BOTH, APPEND],
            attempts: 2,
            ..TWO_TABLES
        }),
        branches: &["a cycle is broken", "a second attempt commits"],
    },
    Case {
        name: "transactions/ring",
        is_short: false,
        setup: Setup::Transactions(Cast {
            tables: &[Some("a"), Some("b"), Some("c")],
            jobs: &[
                APPEND_TO_BOTH,
                transaction(&[(1, Append), (2, Append)]),
                transaction(&[(2, Append), (0, Append)]),
            ],
            ..TWO_TABLES
        }),
        branches: &["a cycle is broken"],
    },
    Case {
        name: "transactions/forgotten-retry",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND],
            attempts: 2,
            generations: 2,
            ..TWO_TABLES
        }),
        branches: &["a second attempt commits", "a proposal is behind the horizon"],
    },
    Case {
        name: "transactions/forgotten-cycle",
        is_short: false,
        setup: Setup::Transactions(Cast {
            jobs: &[APPEND_TO_BOTH, APPEND_TO_BOTH],
            generations: 2,
            ..TWO_TABLES
        }),
        branches: &["a cycle is broken", "a commit verdict is trimmed under a reader"],
    },
];
