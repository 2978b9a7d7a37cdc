//! Writing checkpoints, which no commit waits for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use ledgerline_bucket::Hedging;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Action, Checkpoint, Commit, Error, FileName, LogId, Manifest, Result, Root, SCRUB_AGE, Stretch,
    TableId, codec,
};
use ledgerline_log::{Base, Head, Log};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Writer;

/// A process that is closing waits for a hint, but not through an outage.
const HINT_WAITED_FOR: Duration = Duration::from_secs(2);

/// A large root takes a tenth of a second, for which no commit should lose its thread.
async fn encode(root: &Root, is_large: bool) -> Result<Bytes> {
    if !is_large {
        return Ok(codec::encode(root));
    }
    let (root, stopped) = (root.clone(), |_| Error::Unavailable("the process is stopping".into()));
    spawn_blocking(move || codec::encode(&root)).await.map_err(stopped)
}

impl Writer {
    /// Checkpoints a log at `head`, which must be confirmed, with no verdict that the log has not noted.
    ///
    /// Returns None if another checkpoint came first, or if there was nothing new to cover.
    pub async fn checkpoint(&self, log: &Log, head: &Head) -> Result<Option<Checkpoint>> {
        let number = head.state.checkpoints.next_number();
        match self.write_checkpoint(log, head).await {
            // Once another has come first, cleanup may delete what this one was to be made of.
            Err(Error::Corrupt { .. })
                if log.refresh().await?.state.checkpoints.next_number() > number =>
            {
                Ok(None)
            }
            result => result,
        }
    }

    async fn write_checkpoint(&self, log: &Log, head: &Head) -> Result<Option<Checkpoint>> {
        let (objects, state) = (self.objects(), &head.state);
        let parent = state.checkpoints.newest();
        if state.position <= parent.map_or(0, |parent| parent.position) {
            return Ok(None);
        }
        state.check_writable()?;
        objects.prepare_to_write().await?;
        let checkpoint = Checkpoint {
            number: state.checkpoints.next_number(),
            position: state.position,
            mark: state.table.mark,
            // Named first, so that the fence's check of this name covers the pieces too.
            root: objects
                .unique_name_after(log.id(), parent.map(|c| c.root.stamp).unwrap_or_default()),
        };
        let base = log.base(parent).await?;
        let covered = parent.map_or(0, |parent| parent.mark.version);
        let Some(mut commits) = head.tail.after(covered) else { return Ok(None) };
        if base.definition.is_none() {
            // The parent is from before the table's creation, so it does not cover version 0.
            commits = head.tail.commits().clone();
        }
        let (manifest, stretch) = match log.id() {
            LogId::Lake => (base.manifest.clone(), None),
            // No version is read from it, and it may stay for as long as any pin does.
            LogId::Table(_) if state.is_dropped_for_good() => (Arc::default(), None),
            LogId::Table(table) if head.is_due_to_scrub(checkpoint.root.stamp) => {
                let commits = Vec::from_iter(commits);
                (self.logs().manifests().scrub(table, &base.manifest, &commits).await?.into(), None)
            }
            LogId::Table(table) => {
                self.write_pieces(table, &base, &Vec::from_iter(commits), checkpoint.root).await?
            }
        };
        let root = Root { log: log.id(), state: state.clone(), manifest, stretch };
        let encoded = encode(&root, head.root_weight() > 1).await?;
        objects.put(&log.root_key(checkpoint), encoded, Hedging::Idle).await?;
        if self.record(log.id(), Action::Checkpoint(checkpoint)).await?.is_err() {
            return Ok(None);
        }
        self.stats().checkpoints.fetch_add(1, Relaxed);
        log.keep_base(checkpoint, &root);
        let later = match log.cached() {
            Some(later) if later.state.checkpoints.next_number() > checkpoint.number => later,
            _ => log.refresh().await?,
        };
        // The new hint replaces the last, so a busy log's must bring a summary too.
        let is_busy = later.state.position > checkpoint.position + 2;
        if let Some(written) = self.renew_hint(log.id(), &later, is_busy) {
            // It reports its own failure.
            let _ = written.await;
        }
        // Now and then, in case whoever named the table died before labelling it.
        if let (LogId::Table(table), Some(name)) = (log.id(), &state.table.name)
            && checkpoint.number.is_power_of_two()
        {
            self.logs().relabel(name, Some(&table)).await;
        }
        Ok(Some(checkpoint))
    }

    /// Has a log's hint overwritten by one for this confirmed head or a later one, within a second.
    /// Gives the task that does so, if that need not wait.
    pub(crate) fn renew_hint(
        &self,
        log: LogId,
        head: &Arc<Head>,
        with_summary: bool,
    ) -> Option<JoinHandle<()>> {
        let log = self.logs().log(log);
        let due = log.want_hint(with_summary)?;
        let (writer, head) = (self.clone(), head.clone());
        let task = self.spawn(async move {
            let _ = timeout_at(due, writer.closing()).await;
            if head.state.shares_objects() && writer.objects().bucket().is_remote() {
                // Not even a process that is closing waits for it, and a failure costs only time.
                let log = log.clone();
                tokio::spawn(
                    async move { timeout(HINT_WAITED_FOR, log.write_second_hint()).await },
                );
            }
            tokio::select! {
                biased;
                () = writer.closing().then(|()| sleep(HINT_WAITED_FOR)) => {}
                written = log.write_hint(&head) => if let Err(error) = written {
                    tracing::debug!(log = ?log.id(), %error, "a hint was not written");
                },
            }
        });
        (due <= Instant::now()).then_some(task)
    }

    /// Writes all that a table's root names.
    async fn write_pieces(
        &self,
        table: TableId,
        base: &Base,
        commits: &[Commit],
        root: FileName,
    ) -> Result<(Arc<Manifest>, Option<Arc<Stretch>>)> {
        let manifest =
            self.logs().manifests().extend(table, &base.manifest, commits).map_ok(Arc::new);
        let stretch = async {
            let mut stretch = Stretch::following(base.checkpoint, base.stretch.as_deref());
            // With its root's stamp, cleanup takes it when it takes the root.
            let name = FileName { number: root.number + 1, ..root };
            let write_set = stretch.extend(commits, name);
            if stretch.began.is_some_and(|began| began < root.stamp - SCRUB_AGE) {
                return Ok(None);
            }
            if let Some(write_set) = write_set {
                let key = layout::file(table.into(), Area::Checkpoints, name);
                self.objects().put(&key, codec::encode(&write_set), Hedging::Idle).await?;
            }
            Ok(Some(Arc::new(stretch)))
        };
        futures::try_join!(manifest, stretch)
    }

    /// Checkpoints a log for its committer. It goes on if a giant commit lands meanwhile, since there
    /// may be no later commit to set off the next checkpoint.
    pub(crate) async fn checkpoint_until_light(self, log: Arc<Log>, mut head: Arc<Head>) {
        let checkpoints = async {
            while self.checkpoint(&log, &head).await?.is_some()
                && log.cached().is_some_and(|later| later.is_heavy())
            {
                head = log.refresh().await?;
                if !head.is_heavy() {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = checkpoints.await {
            tracing::warn!(log = ?log.id(), %error, "a checkpoint failed; a later one will cover it");
        }
    }
}
