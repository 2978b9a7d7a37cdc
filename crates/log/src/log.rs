//! One log, and what this process knows of it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Checkpoint, Checkpoints, Definition, Error, LogId, Manifest, Pin, Result, Root, Stretch, Tail,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::bases::Bases;
use crate::guard::{Known, WideLooks};
use crate::held::Claims;
use crate::hint::Hints;
use crate::open::Crowding;
use crate::read::{Floors, Head, Need, Observed, on_own_task, stopping};
use crate::segment::FrameGuess;

/// A process that skims a log a third time within this span does better to follow it. Twice is no
/// sign of that: it takes one look to open a table and another to read it.
const POLLING: Duration = Duration::from_secs(2);

/// What a reader needs of a checkpoint's root.
#[derive(Debug, Default)]
pub struct Base {
    /// None for the start of the log.
    pub checkpoint: Option<Checkpoint>,
    /// The table's files.
    pub manifest: Arc<Manifest>,
    /// The table's definition.
    pub definition: Option<Arc<Definition>>,
    /// The checkpoints before this one.
    pub earlier: Checkpoints,
    /// Present if this is the snapshot of a pin, and no checkpoint.
    pub pin: Option<Pin>,
    /// The write sets of its commits, and of those shortly before.
    pub stretch: Option<Arc<Stretch>>,
}

/// A log, shared by everything in the process that uses it.
#[derive(Debug)]
pub struct Log {
    me: Weak<Self>,
    pub(crate) id: LogId,
    pub(crate) objects: Objects,
    /// Shared by all the lake's logs.
    pub(crate) observed: Observed,
    pub(crate) wide_looks: Arc<WideLooks>,
    /// The newest confirmed head, and when it was last known to be the newest.
    known: Mutex<Option<(Arc<Head>, Instant)>>,
    /// The last abridged head, less its commits.
    skimmed: Mutex<Option<Arc<Head>>>,
    /// The last that came from the bucket, with its commits while it is worth reading on from.
    summarised: Mutex<Option<(Weak<Head>, Instant)>>,
    /// Held by the one reader who waits for a turn, or has it. The rest will share what it reads.
    first_reader: tokio::sync::Mutex<()>,
    /// Held while reading. It has when the last two abridged heads were read, the earlier first.
    refreshing: tokio::sync::Mutex<[Option<Instant>; 2]>,
    refresh_calls: AtomicU64,
    /// How many of those calls the last refresh is fresh enough for.
    refreshed_for: AtomicU64,
    pub(crate) frame_guess: FrameGuess,
    /// Held while the log is opened. It has the result, and when that came, until a head is confirmed.
    pub(crate) opened: tokio::sync::Mutex<Option<(Head, Instant)>>,
    pub(crate) hints: Hints,
    pub(crate) bases: Mutex<Bases>,
    pub(crate) crowding: Crowding,
    told_definition: Mutex<Option<Arc<Definition>>>,
    /// Whether the last definition may be from before the table was last opened.
    pub is_definition_in_doubt: AtomicBool,
    pub(crate) last_floors: Mutex<Floors>,
    pub(crate) guard: Mutex<Known>,
    pub(crate) claims: Claims,
}

impl Log {
    pub(crate) fn new(
        id: LogId,
        objects: Objects,
        observed: Observed,
        wide_looks: Arc<WideLooks>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|me| Self {
            me: me.clone(),
            id,
            objects,
            observed,
            wide_looks,
            known: Mutex::default(),
            skimmed: Mutex::default(),
            summarised: Mutex::default(),
            first_reader: tokio::sync::Mutex::default(),
            refreshing: tokio::sync::Mutex::default(),
            refresh_calls: AtomicU64::default(),
            refreshed_for: AtomicU64::default(),
            frame_guess: FrameGuess::default(),
            opened: tokio::sync::Mutex::default(),
            hints: Hints::default(),
            bases: Mutex::default(),
            crowding: Crowding::default(),
            told_definition: Mutex::default(),
            is_definition_in_doubt: AtomicBool::default(),
            last_floors: Mutex::default(),
            guard: Mutex::default(),
            claims: Claims::default(),
        })
    }

    /// Which log it is.
    pub fn id(&self) -> LogId {
        self.id
    }

    /// The newest head seen so far, which may be long out of date. Makes no request.
    pub fn cached(&self) -> Option<Arc<Head>> {
        self.known.lock().as_ref().map(|(head, _)| head.clone())
    }

    /// The whole head, without waiting behind readers. Short for [`Self::head`].
    pub async fn refresh(&self) -> Result<Arc<Head>> {
        self.head(Need::Prompt).await
    }

    /// The newest head seen so far, whole or abridged. Enough to find an older version by.
    pub fn last_seen(&self) -> Option<Arc<Head>> {
        let skimmed = self.skimmed.lock().clone();
        skimmed.into_iter().chain(self.cached()).max_by_key(|head| head.state.position)
    }

    /// A head that holds everything written before this call (P5). It comes from a look at the bucket
    /// that began after the call, which all who wait at once share unless the head is abridged.
    pub async fn head(&self, need: Need) -> Result<Arc<Head>> {
        let call = self.refresh_calls.fetch_add(1, Ordering::SeqCst) + 1;
        let (log, asked) = (self.me.upgrade().ok_or_else(stopping)?, Instant::now());
        let read = on_own_task(async move {
            if need == Need::Prompt {
                return log.refresh_for(call, need, asked).await;
            }
            let _first = log.first_reader.lock().await;
            if let Some(head) = log.fresh_for(call) {
                return Ok(head);
            }
            let _turn = log.objects.turn_to_read(asked).await?;
            log.refresh_for(call, need, asked).await
        });
        self.objects.in_time_at(self.id, read).await
    }

    /// The shared head, if it was read since this call was made.
    fn fresh_for(&self, call: u64) -> Option<Arc<Head>> {
        (self.refreshed_for.load(Ordering::SeqCst) >= call).then(|| self.cached())?
    }

    async fn refresh_for(&self, call: u64, need: Need, asked: Instant) -> Result<Arc<Head>> {
        let mut skims = self.refreshing.lock().await;
        if let Some(head) = self.fresh_for(call) {
            return Ok(head);
        }
        let calls = self.refresh_calls.load(Ordering::SeqCst);
        let is_heavy =
            self.id == LogId::Lake && self.last_seen().is_some_and(|it| it.has_heavy_roots());
        let is_polling = skims[0].is_some_and(|at| asked < at + POLLING) && !is_heavy;
        let need = if is_polling && need == Need::Summary { Need::Whole } else { need };
        let whole = self.cached().map(|head| (head, self.staleness()));
        let abridged = self.summarised.lock().clone().filter(|_| need == Need::Summary);
        let abridged = abridged.and_then(|(head, at)| Some((head.upgrade()?, at.elapsed())));
        let from = abridged.into_iter().chain(whole).max_by_key(|(head, _)| head.state.position);
        let from = from.map(|(head, staleness)| (Head::clone(&head), staleness));
        // Boxed because nearly every future holds this one, some several times over.
        let head = Box::pin(self.read_with_staged(from, need)).await?;
        if head.state.position == 0 {
            self.objects.require_lake().await?;
        }
        if head.is_abridged {
            self.keep_abridged(&head);
            *skims = [skims[1], Some(Instant::now())];
            return Ok(self.keep_briefly(Arc::new(head)));
        }
        // In this order, or a caller could take the last head for this one.
        let head = self.publish(Arc::new(head));
        self.refreshed_for.store(calls, Ordering::SeqCst);
        Ok(head)
    }

    /// The read by which a process finds that it has a backup may have missed staged segments.
    async fn read_with_staged(
        &self,
        mut from: Option<(Head, Duration)>,
        need: Need,
    ) -> Result<Head> {
        loop {
            let was_backup = self.objects.is_backup();
            let head = self.read_confirmed(from.take(), need).await;
            if was_backup || !self.objects.is_backup() {
                return head;
            }
        }
    }

    /// The commits of a busy log's summary take megabytes, and are soon far behind.
    fn keep_briefly(&self, head: Arc<Head>) -> Arc<Head> {
        *self.summarised.lock() = Some((Arc::downgrade(&head), Instant::now()));
        let kept = head.clone();
        tokio::spawn(async move {
            sleep(POLLING).await;
            drop(kept);
        });
        head
    }

    /// Remembers a confirmed head that is abridged.
    pub(crate) fn keep_abridged(&self, head: &Head) {
        self.hear_of(head);
        let tail = Tail::new(head.state.table.mark.version);
        *self.skimmed.lock() = Some(Arc::new(Head { tail, packed: None, ..head.clone() }));
    }

    /// A head that was the newest no more than `age` ago.
    pub async fn recent(&self, age: Duration) -> Result<Arc<Head>> {
        match self.cached() {
            Some(head) if self.staleness() <= age => Ok(head),
            _ => self.refresh().await,
        }
    }

    /// Keeps a definition that was learned without a head.
    pub fn note_definition(&self, definition: Arc<Definition>) {
        *self.told_definition.lock() = Some(definition);
    }

    /// The newest definition that this process has read or been told. Makes no request.
    pub fn last_definition(&self) -> Option<Arc<Definition>> {
        let read = self.last_seen().and_then(|head| head.state.table.definition.clone());
        read.into_iter().chain(self.told_definition.lock().clone()).max_by_key(|it| it.revision)
    }

    /// The floors seen so far. Makes no request.
    pub fn known_floors(&self) -> Floors {
        *self.last_floors.lock()
    }

    /// How long ago the cached head was known to be the newest.
    pub fn staleness(&self) -> Duration {
        self.known.lock().as_ref().map_or(Duration::MAX, |(_, checked)| checked.elapsed())
    }

    /// A guess at how many positions the log has gained since the cached head.
    pub fn positions_behind(&self) -> u64 {
        self.cached().map_or(u64::MAX, |it| it.positions_in(self.staleness(), self.objects.now()))
    }

    /// Shares a confirmed head, and returns the newest one known.
    pub fn publish(&self, head: Arc<Head>) -> Arc<Head> {
        self.hear_of(&head);
        if let Ok(mut opened) = self.opened.try_lock() {
            *opened = None;
        }
        let mut known = self.known.lock();
        let newest = match known.take() {
            Some((other, _)) if other.state.position > head.state.position => other,
            _ => head,
        };
        *known = Some((newest.clone(), Instant::now()));
        self.claims.published.notify_waiters();
        newest
    }

    pub(crate) fn hear_of(&self, head: &Head) {
        self.observed.note(head.state.newest_time());
        self.objects.hear_of_fence(self.id, head.state.fence.stamp);
        self.objects.hear_of_format(self.id, &head.state);
    }

    /// The key of a checkpoint's root.
    pub fn root_key(&self, checkpoint: Checkpoint) -> String {
        layout::file(self.id, Area::Checkpoints, checkpoint.root)
    }

    /// A checkpoint's root, unless it is gone.
    pub async fn root(&self, checkpoint: Checkpoint) -> Result<Option<Root>> {
        let key = self.root_key(checkpoint);
        let Some(root) = self.objects.read::<Root>(&key, Hedging::Prompt).await? else {
            return Ok(None);
        };
        if root.log != self.id || root.state.position != checkpoint.position {
            return Err(Error::corrupt(&key, "it is the root of another checkpoint"));
        }
        self.keep_base(checkpoint, &root);
        Ok(Some(root))
    }

    /// What a reader needs of a checkpoint, or of the start of the log.
    pub async fn base(&self, checkpoint: Option<Checkpoint>) -> Result<Arc<Base>> {
        let Some(checkpoint) = checkpoint else { return Ok(Arc::default()) };
        if let Some(base) = self.bases.lock().get(checkpoint) {
            return Ok(base);
        }
        let root = self.root(checkpoint).await?;
        let root = root.ok_or_else(|| Error::missing(&self.root_key(checkpoint)))?;
        Ok(self.keep_base(checkpoint, &root))
    }

    /// Caches what readers need of a root.
    pub fn keep_base(&self, checkpoint: Checkpoint, root: &Root) -> Arc<Base> {
        self.keep(Base {
            checkpoint: Some(checkpoint),
            manifest: root.manifest.clone(),
            definition: root.state.table.definition.clone(),
            earlier: root.state.checkpoints.clone(),
            pin: None,
            stretch: root.stretch.clone(),
        })
    }

    pub(crate) fn keep(&self, base: Base) -> Arc<Base> {
        let mut bases = self.bases.lock();
        let known = base.checkpoint.and_then(|checkpoint| bases.get(checkpoint));
        known.unwrap_or_else(|| bases.keep(base))
    }
}
