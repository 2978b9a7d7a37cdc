//! The gist: all that a reader needs of a busy log up to a recent position, in one object.
//!
//! A root holds an entry for every writer or every table, and dozens of segments follow it. A
//! process that only wants one look has no use for the first, and no time for the second.
//!
//! A gist is made from a confirmed head, so it is true of its position however old it is. A reader
//! goes on from it as from a root, and confirms the result by a floor.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Haste;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{
    Checkpoints, Definition, LogId, Manifest, Position, Result, State, Stretch, Tail, layout,
};
use ledgerline_manifest::CommitColumns;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Base, Floors, Head, Log, Logs};

const GISTS_PER_CHECKPOINT: u64 = 8;
/// A log whose positions are further apart than this is not worth a gist's put.
const BUSY: Duration = Duration::from_millis(250);
/// However quick the store, gists are no closer than this.
const SOONEST: Duration = Duration::from_millis(80);
const MOST_BYTES: usize = 2 << 20;

#[derive(Debug, Serialize, Deserialize)]
struct Gist {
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

impl Framed for Gist {
    const KIND: u8 = b'J';
}

impl Logs {
    /// Call it with each confirmed head whose last segment this process wrote.
    pub(crate) fn write_gist_if_due(&self, log: &Arc<Log>, head: &Arc<Head>) {
        let (position, now) = (head.state.position, Instant::now());
        let every = self.0.options.checkpoint_every.div_ceil(GISTS_PER_CHECKPOINT).max(1);
        let mut last = log.last_gist.lock();
        if position % every != 0 || last.is_some_and(|(_, at)| now - at < SOONEST) {
            return;
        }
        let is_busy = |(earlier, at): (Position, Instant)| {
            (now - at).div_duration_f64(BUSY) <= position.saturating_sub(earlier) as f64
        };
        if last.replace((position, now)).is_some_and(is_busy) && !head.is_heavy() {
            let (log, head) = (log.clone(), head.clone());
            // Nothing waits for it, not even a process that is closing.
            tokio::spawn(async move {
                if let Err(error) = log.write_gist(&head).await {
                    tracing::debug!(log = ?log.id, %error, "a gist was not written");
                }
            });
        }
    }
}

impl Log {
    async fn write_gist(&self, head: &Head) -> Result<()> {
        let Some(checkpoint) = head.state.checkpoints.newest() else { return Ok(()) };
        let Some(commits) = head.tail.after(checkpoint.mark.version) else { return Ok(()) };
        let base = self.base(Some(checkpoint)).await?;
        if self.id != LogId::Lake && base.definition.is_none() {
            // The checkpoint is from before the table's creation, so version 0 would be left out.
            return Ok(());
        }
        let gist = codec::encode(&Gist {
            log: self.id,
            state: head.state.abridged(),
            floors: head.floors.count,
            manifest: base.manifest.clone(),
            definition: base.definition.clone(),
            earlier: base.earlier.clone(),
            stretch: base.stretch.clone(),
            commits: commits.iter().collect(),
        });
        if gist.len() > MOST_BYTES {
            return Ok(());
        }
        self.objects.put(&layout::gist(self.id), gist, Haste::Idle).await
    }

    /// The abridged head that the gist holds, if there is one and it makes sense.
    pub(crate) async fn gist(&self, floors: Floors) -> Result<Option<Head>> {
        let gist = self.objects.read_advice(&layout::gist(self.id), Haste::Prompt).await?;
        Ok(gist.and_then(|gist| self.head_of(gist, floors)))
    }

    fn head_of(&self, gist: Gist, mut floors: Floors) -> Option<Head> {
        let Gist { log, state, manifest, definition, earlier, stretch, commits, .. } = gist;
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
        floors.note_reported(gist.floors);
        Some(Head { state, tail, floors, is_abridged: true })
    }
}
