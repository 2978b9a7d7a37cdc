//! The summary: all that a reader needs of a busy log up to a recent position, in one object.
//!
//! A root holds an entry for every writer or every table, and dozens of segments follow it. A
//! process that only wants one look has no use for the first, and no time for the second.
//!
//! A summary is made from a confirmed head, so it is true of its position however old it is. A reader
//! goes on from it as from a root, and confirms the result by a floor.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_bucket::Hedging;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{
    Checkpoints, Definition, LogId, Manifest, Position, Result, State, Stretch, Tail, layout,
};
use ledgerline_manifest::CommitColumns;
use serde::{Deserialize, Serialize};

use crate::{Base, Floors, Head, Log};

const MOST_BYTES: usize = 2 << 20;

#[derive(Debug, Serialize, Deserialize)]
struct Summary {
    log: LogId,
    /// Abridged.
    state: State,
    /// How many floors there were.
    floors: u64,
    /// These four are from the root of the state's newest checkpoint.
    manifest: Arc<Manifest>,
    definition: Option<Arc<Definition>>,
    earlier: Checkpoints,
    stretch: Option<Arc<Stretch>>,
    /// The commits after that checkpoint.
    commits: CommitColumns,
}

impl Framed for Summary {
    const KIND: u8 = b'J';
}

impl Log {
    /// The summary of a confirmed head, encoded, unless it can have none.
    pub async fn summary_of(&self, head: &Head) -> Result<Option<Bytes>> {
        let Some(checkpoint) = head.state.checkpoints.newest() else { return Ok(None) };
        let Some(commits) = head.tail.after(checkpoint.mark.version) else { return Ok(None) };
        let base = self.base(Some(checkpoint)).await?;
        if self.id != LogId::Lake && base.definition.is_none() {
            // The checkpoint is from before the table's creation, so version 0 would be left out.
            return Ok(None);
        }
        let summary = codec::encode(&Summary {
            log: self.id,
            state: head.state.abridged(),
            floors: head.floors.count,
            manifest: base.manifest.clone(),
            definition: base.definition.clone(),
            earlier: base.earlier.clone(),
            stretch: base.stretch.clone(),
            commits: commits.iter().collect(),
        });
        Ok((summary.len() <= MOST_BYTES).then_some(summary))
    }

    /// The abridged head that the summary holds, if there is one and it makes sense.
    pub(crate) async fn summary(&self, floors: Floors) -> Result<Option<Head>> {
        let summary = self.objects.read_advice(&layout::summary(self.id), Hedging::Prompt).await?;
        Ok(summary.and_then(|summary| self.head_of(summary, floors)))
    }

    fn head_of(&self, summary: Summary, mut floors: Floors) -> Option<Head> {
        let Summary { log, state, manifest, definition, earlier, stretch, commits, .. } = summary;
        let (checkpoint, commits) = (state.checkpoints.newest()?, commits.into_commits()?);
        let versions = (checkpoint.mark.version..=state.table.mark.version).skip(1);
        let is_whole = commits.iter().map(|commit| commit.mark.version).eq(versions);
        if log != self.id || !is_whole || state.position == Position::MAX {
            return None;
        }
        let mut tail = Tail::new(checkpoint.mark.version);
        tail.extend(commits);
        let checkpoint = Some(checkpoint);
        self.keep(Base { checkpoint, manifest, definition, earlier, pin: None, stretch });
        floors.note_reported(summary.floors);
        Some(Head { state, tail, floors, is_abridged: true })
    }
}
