//! Optional parts of the format. A table lists those that it uses, and a request those that its
//! writer knows, so that no older writer changes a table which it would misunderstand.

use serde::{Deserialize, Serialize};

use crate::upgrade::Required;
use crate::{Definition, Error, Result};

/// A reader feature: some field holds UUIDs.
pub const UUID: &str = "uuid";

/// A reader feature: some imported files are read as the definition's `adoption` says.
pub const ADOPTED_FILES: &str = "adopted-files";

/// A reader feature of the first format: a drop can be undone until a fence reaches it (R22).
pub const UNDROP: &str = "undrop";

/// A reader feature of a table's log: writes go ahead of parts that are open until they are closed (R21).
pub const PASSING_WRITES: &str = "passing-writes";

/// A reader feature of a table's log, and a writer feature of the lake's: verdicts place parts (R26).
pub const FLOATING_PARTS: &str = "floating-parts";

/// A writer feature that a table's log may require: resolves say when their rows were superseded.
pub const DATED_RESOLVES: &str = "dated-resolves";

/// A reader feature of the lake log: it has [grants](crate::grants).
pub const GRANTS: &str = "grants";

/// A writer feature that a table's log may require: a resolve may be of only some shards.
pub const SHARDED_RESOLVES: &str = "sharded-resolves";

/// A reader feature of a view, and a writer feature of the log of a lake that has had one (R23).
pub const VIEWS: &str = "views";

/// A reader feature: the table has been replaced, or one of its writers reset (R24).
pub const REPLACE: &str = "replace";

/// A writer feature that a table's log may require: a restore has stopped some of its jobs (R25).
pub const STOPPED_JOBS: &str = "stopped-jobs";

/// The features that this release knows. Tables of the first format list those from [`UNDROP`] on,
/// which in the second format every table has.
const KNOWN: &[&str] = &[
    UUID,
    VIEWS,
    REPLACE,
    ADOPTED_FILES,
    PASSING_WRITES,
    DATED_RESOLVES,
    GRANTS,
    SHARDED_RESOLVES,
    STOPPED_JOBS,
    FLOATING_PARTS,
    UNDROP,
    "offsets",
    "carried-files",
    "own-kills",
    "subscribers",
    "open-parts",
];

/// The features that a request's writer knows. A request that names none has the default.
///
/// Decoding drops the names that this release lacks, as it drops their fields. So a request that is
/// passed on names only what every process on its way knew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<String>", into = "Vec<&'static str>")]
pub struct Features([bool; KNOWN.len()]);

impl Features {
    /// All that this release knows.
    pub const ALL: Self = Self([true; KNOWN.len()]);

    fn names(self) -> impl Iterator<Item = &'static str> {
        KNOWN.iter().zip(self.0).filter_map(|(name, is_known)| is_known.then_some(*name))
    }

    /// Whether it has this one.
    pub fn has(self, feature: &str) -> bool {
        self.names().any(|name| name == feature)
    }

    fn first_lacking<'a>(self, needed: impl IntoIterator<Item = &'a String>) -> Option<&'a str> {
        needed.into_iter().map(String::as_str).find(|needed| !self.has(needed))
    }

    /// A feature that a writer of this table must know, and that is not among these.
    pub(crate) fn lacks_to_write(self, definition: &Definition) -> Option<&str> {
        self.first_lacking(&definition.reader_features)
            .or_else(|| self.first_lacking(&definition.writer_features))
    }

    /// The same, of those that a whole log requires.
    pub(crate) fn lacks_of(self, required: &Required) -> Option<&str> {
        self.first_lacking(required.reader_features.iter().chain(&required.writer_features))
    }
}

impl From<Vec<String>> for Features {
    fn from(names: Vec<String>) -> Self {
        Self(std::array::from_fn(|index| names.iter().any(|name| name == KNOWN[index])))
    }
}

impl From<Features> for Vec<&'static str> {
    fn from(features: Features) -> Self {
        features.names().collect()
    }
}

impl Definition {
    /// Whether the table lists this feature, for readers or for writers.
    pub fn has_feature(&self, feature: &str) -> bool {
        self.reader_features.iter().chain(&self.writer_features).any(|name| name == feature)
    }

    /// Fails if the table uses a feature without which this release must not read it.
    pub fn check_readable(&self) -> Result<()> {
        refuse_if_lacking("read tables", Features::ALL.first_lacking(&self.reader_features))
    }

    /// Fails if the table uses a feature without which this release must not write or clean it.
    pub fn check_writable(&self) -> Result<()> {
        refuse_if_lacking("write tables", Features::ALL.lacks_to_write(self))
    }

    /// A feature is never taken away, because retained versions and their files still use it.
    pub(crate) fn keeps_features_of(&self, earlier: &Self) -> bool {
        earlier.reader_features.iter().all(|name| self.reader_features.contains(name))
            && earlier.writer_features.iter().all(|name| self.has_feature(name))
    }
}

impl Required {
    /// Fails if the log uses a feature without which this release must not read it.
    pub fn check_readable(&self) -> Result<()> {
        refuse_if_lacking("read lakes", Features::ALL.first_lacking(&self.reader_features))
    }

    pub(crate) fn check_writable(&self) -> Result<()> {
        refuse_if_lacking("write lakes", Features::ALL.lacks_of(self))
    }
}

fn refuse_if_lacking(verb: &str, feature: Option<&str>) -> Result<()> {
    feature.map_or(Ok(()), |feature| {
        Err(Error::Unsupported(format!("upgrade to {verb} that use {feature:?}")))
    })
}
