//! Named writers, whose batches are saved exactly once.

use std::collections::BTreeMap;

use ledgerline_commit::{Edit, explain};
use ledgerline_format::stopped::{Job, Progress};
use ledgerline_format::{Action, Refusal};
use serde::Serialize;

use crate::{Commit, Error, Result, Table, Version, invalid};

/// The table keeps every writer's name for ever.
const LONGEST_NAME: usize = 255;
const CLAIM_ATTEMPTS: usize = 16;

/// What a table remembers of a named writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct WriterState {
    /// Writes with a lower epoch are refused. 0 until someone claims the name.
    pub epoch: u64,
    /// The last batch that was saved, and that no restore has stopped the writer for undoing.
    pub sequence: Option<u64>,
    /// The version that saved it.
    pub version: Option<Version>,
    /// While a restore has [stopped](Table::stopped_jobs) it: the last batch that it had saved.
    pub undone: Option<u64>,
}

impl Table {
    /// Where a named writer has got to.
    pub async fn writer(&self, name: &str) -> Result<WriterState> {
        check_name(name)?;
        let (table, job) = (&self.head().await?.state.table, Job::Writer(name.to_owned()));
        let stream = table.streams.get(name).copied().unwrap_or_default();
        let saved = match table.fitting_progress(&job) {
            Progress::Batch(fitting) => fitting.saved,
            _ => None,
        };
        let (sequence, version) = saved.map(|(last, mark)| (last, mark.version)).unzip();
        let undone = table.stopped.get(&job).and(stream.saved).map(|(last, _)| last);
        Ok(WriterState { epoch: stream.epoch, sequence, version, undone })
    }

    /// A writer's offsets, by source, as [its commits](crate::TransactionTable::move_offsets) have
    /// left them. One that a restore has [stopped](Self::stopped_jobs) can only go back.
    pub async fn offsets(&self, writer: &str) -> Result<BTreeMap<String, u64>> {
        check_name(writer)?;
        let held = self.head().await?.state.table.offsets.get(writer).cloned();
        Ok(held.into_iter().flatten().collect())
    }

    /// Gives back the result of a write, unless it failed and repeats a batch that its writer has got
    /// past. The table may have changed since, and such a repeat is owed its first answer all the same.
    pub(crate) async fn or_repeat(&self, made: Result<Commit>) -> Result<Commit> {
        let Err(error) = made else { return made };
        let batch = [Edit::of_batch(self.id, self.name(), self.token.clone())];
        let saved = Box::pin(self.lake.writer().or_first_answer(&batch, error)).await?;
        Ok(Commit::of(&saved, self.id, saved.marks[0]))
    }

    /// Shuts out every earlier instance of a named writer.
    ///
    /// Write with the epoch returned, and resume after the sequence returned.
    pub async fn claim_writer(&self, name: &str) -> Result<WriterState> {
        for _ in 0..CLAIM_ATTEMPTS {
            let epoch = self.writer(name).await?.epoch.saturating_add(1);
            let claim = Action::Claim { name: name.to_owned(), epoch };
            // The old instance may have saved more before the claim stopped it.
            let resume = self.writer(name);
            match self.lake.writer().commit_record_then(self.id.into(), claim, resume).await? {
                Ok(state) => return Ok(WriterState { epoch, ..state }),
                Err(Refusal::Conflict(..)) => {}
                Err(refusal) => return Err(explain(self.name(), refusal)),
            }
        }
        Err(Error::Unavailable(format!("others keep claiming the writer {name:?}; try again")))
    }
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    if (1..=LONGEST_NAME).contains(&name.len()) {
        return Ok(());
    }
    Err(invalid(format!("a writer's name takes from 1 to {LONGEST_NAME} bytes")))
}
