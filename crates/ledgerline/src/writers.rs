//! Named writers, whose batches are saved exactly once.

use ledgerline_format::Stream;
use serde::Serialize;

use crate::{Result, Table, Version, invalid};

/// The table keeps every writer's name for ever.
const LONGEST_NAME: usize = 255;

/// What a table remembers of a named writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct WriterState {
    /// Writes with a lower epoch are refused. 0 until someone claims the name.
    pub epoch: u64,
    /// The last batch that was saved.
    pub sequence: Option<u64>,
    /// The version that saved it.
    pub version: Option<Version>,
}

impl WriterState {
    fn of(Stream { epoch, saved, .. }: Stream) -> Self {
        let (sequence, version) = saved.map(|(last, mark)| (last, mark.version)).unzip();
        Self { epoch, sequence, version }
    }
}

impl Table {
    /// Where a named writer has got to.
    pub async fn writer(&self, name: &str) -> Result<WriterState> {
        check_name(name)?;
        self.lake.writer().named_writer(self.id, name).await.map(WriterState::of)
    }

    /// Shuts out every earlier instance of a named writer.
    ///
    /// Write with the epoch returned, and resume after the sequence returned.
    pub async fn claim_writer(&self, name: &str) -> Result<WriterState> {
        check_name(name)?;
        self.lake.writer().claim_writer(self.id, name).await.map(WriterState::of)
    }
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    if (1..=LONGEST_NAME).contains(&name.len()) {
        return Ok(());
    }
    Err(invalid(format!(
        "the name of a writer or a subscriber takes from 1 to {LONGEST_NAME} bytes"
    )))
}
