//! What a caller gives beside the text of its statements.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::ScalarValue;
use ledgerline::{Note, OwnCommits, Result, Token, Transaction, TransactionTable};

use crate::Frame;

/// The frames, values, named writer and labels of one call.
#[derive(Clone, Debug, Default)]
pub struct Inputs {
    /// Each can be read by its name, in the place of any table of that name.
    pub tables: BTreeMap<String, Frame>,
    /// The values of `$name`. That of `$1`, or of the first `?`, goes by the name `1`.
    pub params: BTreeMap<String, ScalarValue>,
    /// The texts within `params` that stand for UUIDs, each after the name of its parameter. They are
    /// refused beside plain bytes.
    pub uuids: BTreeSet<(String, String)>,
    /// Has the writes applied exactly once. They must be one statement or one transaction.
    pub token: Option<Token>,
    /// For the history of the commits that the statements make.
    pub labels: BTreeMap<String, String>,
}

/// What a statement adds to its write.
#[derive(Debug, Default)]
pub struct Terms {
    pub token: Option<Token>,
    pub note: Note,
    /// Shared by the statements of one script.
    pub own: OwnCommits,
}

impl Terms {
    /// The table to write to.
    pub async fn target(&self, within: &Transaction, name: &str) -> Result<TransactionTable> {
        let table = within.table(name).await?.noting(&self.note)?;
        Ok(self.token.iter().cloned().fold(table, |it, token| it.once(token)))
    }
}
