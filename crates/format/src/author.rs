//! Who made a commit, and for what.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Every commit repeats its author, and every reader of the log decodes it.
pub const MOST_AUTHOR_BYTES: usize = 2048;

/// What a writer says of itself. Nothing checks that it is true, and no rule depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Author {
    /// A person or a service.
    pub name: String,
    /// The machine that it ran on.
    pub host: String,
    /// Anything else, such as the name of a job.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
}

impl Author {
    /// Whether its text is within [`MOST_AUTHOR_BYTES`].
    pub fn fits(&self) -> bool {
        let labels = self.labels.iter().map(|(key, value)| key.len() + value.len());
        self.name.len() + self.host.len() + labels.sum::<usize>() <= MOST_AUTHOR_BYTES
    }

    /// The labels as `key=value`, with spaces between them.
    pub fn labels_text(&self) -> String {
        Vec::from_iter(self.labels.iter().map(|(key, value)| format!("{key}={value}"))).join(" ")
    }
}

impl std::fmt::Display for Author {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}{}{}", self.name, if self.host.is_empty() { "" } else { "@" }, self.host)
    }
}
