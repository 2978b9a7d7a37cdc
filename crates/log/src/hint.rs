//! The hint: an overwritten object that says where to start reading.
//!
//! It names a recent checkpoint in its first [`Hint::BYTES`], which is all that a committer fetches.
//! On a busy log a summary follows: all that a reader needs, up to a recent position. A root holds an
//! entry for every writer or every table, and dozens of segments follow it. A process that only wants
//! one look has no use for the first, and no time for the second.
//!
//! A summary is made from a confirmed head, so it is true of its position however old it is. A reader
//! goes on from it as from a root, and confirms the result by a floor.
//!
//! A key is overwritten once a second at most, and the busiest logs gain 40 positions in that time. So
//! those have a second hint half-way, which a reader fetches only if the first is that old.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::Hedging;
use ledgerline_format::codec;
use ledgerline_format::{
    Checkpoints, Definition, Hint, LogId, Manifest, Position, Result, State, Stretch, Tail, layout,
};
use ledgerline_manifest::CommitColumns;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Base, Head, Log};

const MOST_BYTES: usize = 2 << 20;
/// Some stores take one write of a key a second, and others keep every version of it.
const APART: Duration = Duration::from_secs(1);
/// A busy log gets a new summary within this time.
pub(crate) const SUMMARY_LIFE: Duration = Duration::from_millis(1500);
/// The second hint is worth its requests if it is so many positions ahead.
const WORTH_A_SECOND: u64 = 10;

/// A process's writes of one log's hint.
#[derive(Debug, Default)]
pub(crate) struct Hints {
    /// Held while one is under way.
    writing: tokio::sync::Mutex<()>,
    /// When the last one began.
    began: Mutex<Option<Instant>>,
    /// Present while one waits for its turn: whether it is to have a summary.
    waiting: Mutex<Option<bool>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    log: LogId,
    /// Abridged.
    state: State,
    /// These four are from the root of the state's newest checkpoint.
    manifest: Arc<Manifest>,
    definition: Option<Arc<Definition>>,
    earlier: Checkpoints,
    stretch: Option<Arc<Stretch>>,
    /// The commits after that checkpoint.
    commits: CommitColumns,
}

codec::kinds!(b'J' => Summary [1..=2]);

impl Log {
    /// Asks for a new hint. Gives the time to call [`Self::write_hint`], unless another caller is
    /// already waiting to do so.
    pub fn want_hint(&self, with_summary: bool) -> Option<Instant> {
        let mut waiting = self.hints.waiting.lock();
        let earlier = *waiting;
        *waiting = Some(with_summary || earlier == Some(true));
        let last = self.hints.began.lock().filter(|_| self.objects.bucket().is_remote());
        earlier.is_none().then(|| last.map_or_else(Instant::now, |began| began + APART))
    }

    /// Overwrites the hint, and with it any summary, by one for this confirmed head or a later one.
    /// It has a summary only if one is [wanted](Self::want_hint). One such put is under way at a time.
    pub async fn write_hint(&self, head: &Head) -> Result<()> {
        self.put_hint(head, true).await
    }

    /// The same, but never with a summary. So it reads no checkpoint, which a cleaner may have taken.
    pub async fn write_bare_hint(&self, head: &Head) -> Result<()> {
        self.put_hint(head, false).await
    }

    async fn put_hint(&self, head: &Head, may_have_summary: bool) -> Result<()> {
        let _alone = self.hints.writing.lock().await;
        *self.hints.began.lock() = Some(Instant::now());
        let with_summary = self.hints.waiting.lock().take() == Some(true) && may_have_summary;
        let later = self.cached().filter(|it| it.state.position > head.state.position);
        let Some(hint) = self.hint_of(later.as_deref().unwrap_or(head), with_summary).await? else {
            return Ok(());
        };
        self.objects.put(&layout::hint(self.id), hint, Hedging::Idle).await
    }

    /// Call it as [`Self::write_hint`] begins. Writes the second hint in its time, if it is needed.
    pub async fn write_second_hint(&self) -> Result<()> {
        let Some(before) = self.cached().filter(|it| it.state.shares_objects()) else {
            return Ok(());
        };
        sleep(APART / 2).await;
        let is_ahead = |it: &Arc<Head>| it.state.position >= before.state.position + WORTH_A_SECOND;
        let Some(head) = self.cached().filter(is_ahead) else { return Ok(()) };
        let Some(hint) = self.hint_of(&head, true).await? else { return Ok(()) };
        self.objects.put(&layout::second_hint(self.id), hint, Hedging::Idle).await
    }

    /// The hint for a confirmed head, encoded, with a summary if that is wanted and can be made.
    /// None before the first checkpoint.
    pub async fn hint_of(&self, head: &Head, with_summary: bool) -> Result<Option<Bytes>> {
        let Some(hint) = Hint::new(&head.state.checkpoints, self.known_floors().count) else {
            return Ok(None);
        };
        let summary = if with_summary { self.summary_of(head).await? } else { None };
        Ok(Some(
            [codec::encode_padded(&hint, Hint::BYTES), summary.unwrap_or_default()].concat().into(),
        ))
    }

    /// The summary of a confirmed head, encoded, unless it would be too long.
    pub async fn summary_of(&self, head: &Head) -> Result<Option<Bytes>> {
        let checkpoint = head.state.checkpoints.newest();
        let covered = checkpoint.map_or(0, |checkpoint| checkpoint.mark.version);
        let Some(commits) = head.tail.after(covered).filter(|_| !head.is_heavy()) else {
            return Ok(None);
        };
        let base = self.base(checkpoint).await?;
        // A base from before the table's creation does not cover version 0.
        let commits = if base.definition.is_some() { &commits } else { head.tail.commits() };
        let summary = codec::encode(&Summary {
            log: self.id,
            state: head.state.abridged(),
            manifest: base.manifest.clone(),
            definition: base.definition.clone(),
            earlier: base.earlier.clone(),
            stretch: base.stretch.clone(),
            commits: commits.iter().collect(),
        });
        Ok((summary.len() <= MOST_BYTES).then_some(summary))
    }

    /// The hint, without fetching any summary.
    pub async fn hint(&self) -> Result<Option<Hint>> {
        let (key, start) = (layout::hint(self.id), 0..Hint::BYTES as u64);
        let found = self.objects.get(&key, Some(start), Hedging::Copies(2)).await?;
        Ok(found.and_then(|found| codec::decode(&found.bytes).ok()))
    }

    /// The hint, and the abridged head that its summary holds. What is damaged counts as absent.
    pub(crate) async fn hint_and_summary(&self) -> Result<(Option<Hint>, Option<Head>)> {
        let first = self.hint_at(&layout::hint(self.id)).await?;
        let (Some(hint), Some(summary)) = &first else { return Ok(first) };
        let (state, age) = (&summary.state, self.objects.now().since(summary.state.time));
        let is_outrun = (APART / 2..SUMMARY_LIFE).contains(&age)
            && Duration::from_micros(hint.pace.saturating_mul(WORTH_A_SECOND)) <= APART / 2;
        if !is_outrun || !state.shares_objects() {
            return Ok(first);
        }
        let second = self.hint_at(&layout::second_hint(self.id)).await?;
        let is_later = |it: &Head| it.state.position > state.position && it.state.time > state.time;
        Ok(if second.1.as_ref().is_some_and(is_later) { second } else { first })
    }

    async fn hint_at(&self, key: &str) -> Result<(Option<Hint>, Option<Head>)> {
        let found = self.objects.get(key, None, Hedging::Prompt).await?;
        let frames = found.as_ref().and_then(|found| found.bytes.split_at_checked(Hint::BYTES));
        let (hint, summary) = frames.unwrap_or_default();
        Ok((codec::decode(hint).ok(), codec::decode(summary).ok().and_then(|it| self.head_of(it))))
    }

    pub(crate) fn head_of(&self, summary: Summary) -> Option<Head> {
        let Summary { log, state, manifest, definition, earlier, stretch, commits } = summary;
        let (checkpoint, commits) = (state.checkpoints.newest(), commits.into_commits()?);
        let covered = checkpoint.map_or(0, |checkpoint| checkpoint.mark.version);
        let has_creation = definition.is_none() && state.table.definition.is_some();
        let versions = (covered..=state.table.mark.version).skip(usize::from(!has_creation));
        let is_whole = commits.iter().map(|commit| commit.mark.version).eq(versions);
        if log != self.id || !is_whole || state.position == Position::MAX {
            return None;
        }
        let mut tail = Tail::new(covered);
        tail.extend(commits);
        if checkpoint.is_some() {
            self.keep(Base { checkpoint, manifest, definition, earlier, pin: None, stretch });
        }
        Some(Head { state, tail, is_abridged: true, ..Head::default() })
    }
}
