//! What a handle tells history of its commits.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::{Expression, Lake, Note, Result, Table, TransactionTable};

impl Lake {
    /// A handle whose commits have these labels in their history, as do those of the tables and
    /// transactions that it gives. Labels are kept as they are, so put no value of a row in one.
    pub fn labelled(&self, labels: BTreeMap<String, String>) -> Result<Self> {
        self.noting(&Note::of_labels(labels))
    }
}

impl Table {
    /// A handle whose commits have these labels: see [`Lake::labelled`].
    pub fn labelled(&self, labels: BTreeMap<String, String>) -> Result<Self> {
        self.noting(&Note::of_labels(labels))
    }

    pub(crate) fn noting(&self, note: &Note) -> Result<Self> {
        Ok(Self { lake: self.lake.noting(note)?, ..self.clone() })
    }

    /// What a call with a condition or new values would be in SQL.
    pub(crate) fn statement(
        &self,
        verb: &str,
        values: &[(String, Expression)],
        filter: Option<&Expression>,
    ) -> Note {
        let shown = |it: &Expression| it.outline().unwrap_or_else(|| "?".to_owned());
        let values =
            values.iter().map(|(column, it)| format!("{column} = {}", shown(it))).join(", ");
        let values = if values.is_empty() { values } else { format!(" SET {values}") };
        let filter = filter.map(|it| format!(" WHERE {}", shown(it))).unwrap_or_default();
        Note::of_statement(format!("{verb} {}{values}{filter}", self.name))
    }
}

impl TransactionTable {
    /// A handle whose writes add these labels to this table's commit: see [`Lake::labelled`].
    pub fn labelled(&self, labels: BTreeMap<String, String>) -> Result<Self> {
        self.noting(&Note::of_labels(labels))
    }
}

/// The user that this process runs as, unless a variable names another.
pub(crate) fn this_user() -> String {
    let named = ["LEDGERLINE_USER", "LOGNAME", "USER"].iter().find_map(|it| std::env::var(it).ok());
    named.or_else(|| whoami::fallible::username().ok()).unwrap_or_default()
}

/// The same for this machine.
pub(crate) fn this_host() -> String {
    let named = std::env::var("LEDGERLINE_HOSTNAME").ok();
    named.or_else(|| whoami::fallible::hostname().ok()).unwrap_or_default()
}
