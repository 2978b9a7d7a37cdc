//! What can be wrong with a lake, and what to do about it.

use std::fmt;

use serde::{Serialize, Serializer};

/// A kind of problem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The bucket or the lake's own log cannot be read.
    LakeUnreadable,
    /// The bucket refuses a maintainer's writes.
    MaintainerReadOnly,
    /// A maintainer has stopped reporting without saying so.
    MaintainerDead,
    /// A table needs a maintainer, and none reports.
    MaintainerMissing,
    /// A maintainer's chores keep ending in errors.
    MaintainerFailing,
    /// A maintainer is running, and a table is far behind all the same.
    MaintainerLagging,
    /// A relay has stopped reporting without saying so.
    RelayDead,
    /// Others cannot call a relay at its address.
    RelayUnreachable,
    /// A relay's threads are kept waiting for a processor.
    RelayStarved,
    /// Commits wait long in a relay.
    RelaySlow,
    /// A table cannot be read.
    TableUnreadable,
}

impl Cause {
    /// Every one.
    pub const ALL: [Self; 11] = [
        Self::LakeUnreadable,
        Self::MaintainerReadOnly,
        Self::MaintainerDead,
        Self::MaintainerMissing,
        Self::MaintainerFailing,
        Self::MaintainerLagging,
        Self::RelayDead,
        Self::RelayUnreachable,
        Self::RelayStarved,
        Self::RelaySlow,
        Self::TableUnreadable,
    ];

    /// What JSON, metrics and `/health` call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::LakeUnreadable => "lake_unreadable",
            Self::MaintainerReadOnly => "maintainer_read_only",
            Self::MaintainerDead => "maintainer_dead",
            Self::MaintainerMissing => "maintainer_missing",
            Self::MaintainerFailing => "maintainer_failing",
            Self::MaintainerLagging => "maintainer_lagging",
            Self::RelayDead => "relay_dead",
            Self::RelayUnreachable => "relay_unreachable",
            Self::RelayStarved => "relay_starved",
            Self::RelaySlow => "relay_slow",
            Self::TableUnreadable => "table_unreadable",
        }
    }

    /// What to do.
    pub fn remedy(self) -> &'static str {
        match self {
            Self::LakeUnreadable => {
                "Check the bucket and the network, then run `ledgerline verify`."
            }
            Self::MaintainerReadOnly => {
                "Give the maintainer credentials that may write and delete in the lake."
            }
            Self::MaintainerDead | Self::MaintainerMissing => {
                "Start `ledgerline maintain`. If it is running, see its log or its /health."
            }
            Self::MaintainerFailing => "Mend what its error names. Its log has every failure.",
            Self::MaintainerLagging => "Start more maintainers, or give them more cores.",
            Self::RelayDead => "Start `ledgerline relay` again. If it is running, see its log.",
            Self::RelayUnreachable => "Give it an --advertise address that others can reach.",
            Self::RelayStarved => "Give it more cores of its own, or start more relays.",
            Self::RelaySlow => "Check the bucket's latency. Start more relays, or lower the load.",
            Self::TableUnreadable => "Run `ledgerline verify` on the table.",
        }
    }

    /// A problem of this kind.
    pub fn problem(self, detail: String) -> Problem {
        Problem { cause: self, detail, remedy: self.remedy() }
    }
}

impl Serialize for Cause {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

/// Its name and its remedy. That names no table, so anyone may read it.
impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.name(), self.remedy())
    }
}

/// Something that is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    /// Its kind.
    pub cause: Cause,
    /// What was seen, and where.
    pub detail: String,
    /// What to do.
    pub remedy: &'static str,
}

impl Problem {
    /// The name of every cause, with how many of these problems have it.
    pub fn counts(problems: &[Self]) -> Vec<(&'static str, usize)> {
        let count = |cause| problems.iter().filter(|it| it.cause == cause).count();
        Cause::ALL.map(|cause| (cause.name(), count(cause))).into()
    }

    /// Their causes, each once.
    pub fn causes(problems: &[Self]) -> Vec<Cause> {
        Cause::ALL
            .into_iter()
            .filter(|cause| problems.iter().any(|it| it.cause == *cause))
            .collect()
    }
}
