//! What a commit's maker says of it, for history alone. No rule reads it, and it holds no row's values.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const MOST_LABELS: usize = 32;
const MOST_LABEL_BYTES: usize = 2048;
/// A longer statement is cut off.
pub const LONGEST_STATEMENT: usize = 1024;
/// As long as a grant takes.
const LONGEST_USER: usize = 255;
const LONGEST_HOST: usize = 64;
const CUT_OFF: &str = "...";

/// The statements that made a commit, and its caller's labels.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Note {
    /// SQL with no literals and no comments. Several statements have semicolons between them.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub statement: String,
    /// Whatever its caller chose.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
}

impl Note {
    /// One with only a statement, which must hold no values.
    pub fn of_statement(statement: String) -> Self {
        Self { statement, ..Self::default() }
    }

    /// One with only labels.
    pub fn of_labels(labels: BTreeMap<String, String>) -> Self {
        Self { labels, ..Self::default() }
    }

    /// This after an `earlier` one, within the limits of size. Its own labels win.
    pub fn after(&self, earlier: Option<&Self>) -> Result<Self> {
        let Self { mut statement, mut labels } = earlier.cloned().unwrap_or_default();
        labels.extend(self.labels.clone());
        let bytes: usize = labels.iter().map(|(name, value)| name.len() + value.len()).sum();
        if labels.len() > MOST_LABELS || bytes > MOST_LABEL_BYTES || labels.contains_key("") {
            return Err(Error::InvalidInput(format!(
                "a commit takes up to {MOST_LABELS} labels, each with a name, of \
                 {MOST_LABEL_BYTES} bytes in all"
            )));
        }
        if !self.statement.is_empty() && !statement.split("; ").any(|it| it == self.statement) {
            statement.extend([if statement.is_empty() { "" } else { "; " }, &self.statement]);
        }
        if statement.len() > LONGEST_STATEMENT {
            statement = [cut(&statement, LONGEST_STATEMENT - CUT_OFF.len()), CUT_OFF].concat();
        }
        Ok(Self { statement, labels })
    }
}

/// Who made a commit: `user@host`. It is one short text, since every commit has one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Author(std::sync::Arc<str>);

impl Author {
    /// Long names are cut off. None if both are empty.
    pub fn new(user: &str, host: &str) -> Option<Self> {
        let (user, host) = (cut(user, LONGEST_USER), cut(host, LONGEST_HOST).replace('@', "_"));
        (user.len() + host.len() > 0).then(|| Self(format!("{user}@{host}").into()))
    }

    /// The user and the host, where they are known.
    pub fn parts(&self) -> [Option<&str>; 2] {
        let (user, host) = self.0.rsplit_once('@').unwrap_or((&self.0, ""));
        [user, host].map(|it| Some(it).filter(|it| !it.is_empty()))
    }
}

fn cut(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}
