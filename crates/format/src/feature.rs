//! Optional parts of the format. A table lists those that it uses, and a request those that its
//! writer knows, so that no older writer changes a table which it would misunderstand.

use serde::{Deserialize, Serialize};

use crate::{Definition, Error, Result};

/// A reader feature: some field holds UUIDs.
pub const UUID: &str = "uuid";

/// A writer feature: the table may hold its writers' offsets, or has outgrown the writers of 0.1.0.
pub const OFFSETS: &str = "offsets";

/// A reader feature: small data files may lie within segments and packs (R17).
pub const CARRIED_FILES: &str = "carried-files";

/// A reader feature: a change may kill rows of the files that it adds (R18).
pub const OWN_KILLS: &str = "own-kills";

/// A reader feature: the log may record named subscribers (R20).
pub const SUBSCRIBERS: &str = "subscribers";

/// A reader feature: a drop can be undone until a fence reaches it (R22).
pub const UNDROP: &str = "undrop";

/// A reader feature: some imported files are read as the definition's `adoption` says.
pub const ADOPTED_FILES: &str = "adopted-files";

/// A reader feature: writes may go ahead of a transaction's part (R21).
///
/// As a property with the value `false`, it stops them. That costs a busy table's appends the wait for
/// its transactions, and suits one that must be read with no right to write while all writers are down.
pub const OPEN_PARTS: &str = "open-parts";

/// The features that this release knows.
const KNOWN: &[&str] =
    &[UUID, OFFSETS, CARRIED_FILES, OWN_KILLS, SUBSCRIBERS, UNDROP, ADOPTED_FILES, OPEN_PARTS];
/// The reader features that a new table has, and that an upgrade gives an older one.
const USUAL: &[&str] = &[CARRIED_FILES, OWN_KILLS, SUBSCRIBERS, UNDROP, OPEN_PARTS];

/// A table that has this property, whose one value is `0.1`, takes up no feature until it
/// [outgrows](Definition::has_outgrown_its_writers) that release's writers.
pub const COMPATIBLE_WITH: &str = "compatible-with";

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

    fn first_lacking(self, needed: &[String]) -> Option<&str> {
        needed.iter().map(String::as_str).find(|needed| !self.names().any(|name| name == *needed))
    }

    /// A feature that a writer of this table must know, and that is not among these.
    pub(crate) fn lacks_to_write(self, definition: &Definition) -> Option<&str> {
        self.first_lacking(&definition.reader_features)
            .or_else(|| self.first_lacking(&definition.writer_features))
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

    /// Takes up the features that a new table has, unless it is to stay compatible.
    pub fn take_up_usual_features(&mut self) {
        for feature in USUAL {
            if !self.has_feature(feature) && !self.properties.contains_key(COMPATIBLE_WITH) {
                self.reader_features.push((*feature).to_owned());
            }
        }
    }

    /// Fails if the table uses a feature without which this release must not read it.
    pub fn check_readable(&self) -> Result<()> {
        refuse_if_lacking("read", Features::ALL.first_lacking(&self.reader_features))
    }

    /// Fails if the table uses a feature without which this release must not write or clean it.
    pub fn check_writable(&self) -> Result<()> {
        refuse_if_lacking("write", Features::ALL.lacks_to_write(self))
    }

    /// A feature is never taken away, because retained versions and their files still use it.
    pub(crate) fn keeps_features_of(&self, earlier: &Self) -> bool {
        earlier.reader_features.iter().all(|name| self.reader_features.contains(name))
            && earlier.writer_features.iter().all(|name| self.has_feature(name))
    }
}

fn refuse_if_lacking(verb: &str, feature: Option<&str>) -> Result<()> {
    feature.map_or(Ok(()), |feature| {
        Err(Error::Unsupported(format!("upgrade to {verb} tables that use {feature:?}")))
    })
}
