//! The two formats of a log, and the features that a lake as a whole may take up.
//!
//! Releases up to 0.3.0 wrote the first format. This one reads both and writes only the second, whose
//! segments lie in frames that those releases refuse. So one such segment shuts them out of a log.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Error, FileName, Floor, LogId, Mark, Segment, State};

/// Empty. It lets this release write to logs of the first format. An upgrade writes it once it has
/// dealt with every table, or has found that the lake log must first be repaired.
pub const CONSENT: &str = "lake/upgrade";

/// The format of a log's segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// All are in the first.
    First,
    /// It has gone on in the second. The lake log stays so until all the tables have.
    Raised,
    /// It began in the second, or has had [`Action::Require`](crate::Action::Require) since.
    #[default]
    Second,
}

impl Format {
    /// That of a state which does not say.
    pub(crate) fn first() -> Self {
        Self::First
    }

    pub(crate) fn after(self, segment: &Segment) -> Self {
        match self {
            _ if segment.is_first_format => Self::First,
            Self::First => Self::Raised,
            later => later,
        }
    }
}

/// The features that a process must know to use a log, apart from those of its table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Required {
    /// To read it.
    pub reader_features: BTreeSet<String>,
    /// To write to it.
    pub writer_features: BTreeSet<String>,
}

impl Required {
    /// Whether writers must know this feature.
    pub fn has(&self, feature: &str) -> bool {
        self.writer_features.contains(feature) || self.reader_features.contains(feature)
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn extend(&mut self, more: &Self) {
        self.reader_features.extend(more.reader_features.iter().cloned());
        self.writer_features.extend(more.writer_features.iter().cloned());
    }
}

impl State {
    /// Whether this state of a log shows that the lake's upgrade had not ended by then.
    ///
    /// An older release can begin the log of a table that it never gets to create, so that shows nothing.
    pub fn awaits_upgrade(&self, log: LogId) -> bool {
        match log {
            LogId::Lake => self.format != Format::Second,
            LogId::Table(_) => self.format == Format::First && self.definitions().next().is_some(),
        }
    }
}

impl Floor {
    /// One that covers no position. An upgrade publishes it, since no older release can go past it.
    pub fn at_start() -> Self {
        let root = FileName { stamp: crate::Time::default(), origin: 0, number: 0 };
        Self::At(Checkpoint { number: 0, position: 0, mark: Mark::default(), root })
    }
}

/// The error for a write to a lake that awaits its upgrade.
pub fn needed() -> Error {
    Error::Unsupported(
        "this lake is in the format of an older release, or its upgrade was stopped, so this release \
         only reads it: stop the older release's processes, and run `ledgerline upgrade`"
            .to_owned(),
    )
}
