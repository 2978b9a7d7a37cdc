//! The versions of Iceberg's format in which a table can be shown. No I/O.

use std::str::FromStr;

use ledgerline::Definition;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, Result, unsupported};

/// The table property that keeps a table's own.
const KEPT: &str = "iceberg.format-version";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Format {
    /// Each data file with dead rows has a position delete file.
    #[default]
    V2 = 2,
    /// Each has a deletion vector, and many of those share an object.
    V3 = 3,
}

impl Format {
    /// The one for engines that ask for no other.
    pub fn of(definition: &Definition) -> Self {
        definition.properties.get(KEPT).and_then(|kept| kept.parse().ok()).unwrap_or_default()
    }

    /// Makes it a table's own.
    pub fn keep(self, definition: &mut Definition) {
        if self != Self::of(definition) {
            definition.properties.insert(KEPT.to_owned(), (self as u8).to_string());
        }
    }
}

impl FromStr for Format {
    type Err = Failure;

    fn from_str(number: &str) -> Result<Self> {
        match number {
            "2" => Ok(Self::V2),
            "3" => Ok(Self::V3),
            _ => Err(unsupported("the format version is 2 or 3")),
        }
    }
}
