//! Copying what a log refers to: data files, sets, checkpoints and the snapshots of pins.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::TryStreamExt;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Action, Checkpoint, Commit, DataFile, Error, FileName, IdSet, Manifest, Pinned, Reference,
    Referrer, Result, Root, Ruling, Segment, State, Undecided, codec,
};
use ledgerline_log::Head;

use super::{LogCopy, unfit};
use crate::cut::Cut;
use crate::soundness::{Contents, Wanted, added_by};

const FILES_AT_ONCE: usize = 4096;

impl LogCopy {
    /// Copies the files of the changes that have no version yet, and may get one in the backup.
    pub(super) async fn copy_queue(&self, cut: &Cut) -> Result<()> {
        let state = self.state();
        let mut entries = Vec::from_iter(state.queue.iter().filter(|entry| cut.may_commit(entry)));
        // A cleaner may have gone by a verdict that the cut lacks.
        if state.fence.oldest > state.table.mark.version + 2 * entries.len() as u64 {
            return Err(ledgerline_log::trimmed());
        }
        let is_old = |part: &Undecided| part.since < cut.lake.catalog.horizon();
        let old = Vec::from_iter(entries.iter().filter_map(|it| it.undecided()).filter(is_old));
        let verdicts = self.transfer.source.verdicts_on(&self.source(), &old, false).await?;
        for verdict in verdicts.iter().filter(|it| !matches!(it.ruling, Ruling::Commit { .. })) {
            entries.retain(|entry| entry.txn() != Some(verdict.txn));
        }
        if entries.iter().any(|entry| cut.leaves_open(state, entry, &verdicts)) {
            return Err(unfit());
        }
        let changes = entries.iter().filter_map(|entry| match &entry.action {
            Action::Change(change) => Some(self.named_by(Referrer::Change(change))),
            _ => None,
        });
        let wanted = changes.flatten().collect();
        self.transfer.ensure(wanted).await
    }

    /// Copies the snapshots of its pins, with their pieces.
    pub(super) async fn copy_snapshots(&mut self) -> Result<()> {
        let wanted = snapshots(self.state());
        for name in Vec::from_iter(wanted.difference(&self.snapshots).copied()) {
            let copy = async {
                let pinned: Pinned = self.copy_frame(name).await?;
                let pieces = Vec::from_iter(pinned.manifest.pieces().map(|it| self.piece(it)));
                self.transfer.ensure(pieces).await
            };
            match copy.await {
                Err(Error::Corrupt { .. }) if self.awaits_sweep(name).await? => {}
                copied => copied?,
            }
        }
        self.snapshots = wanted;
        Ok(())
    }

    /// Whether only released pins have this snapshot, and the original's cleanup has yet to sweep them.
    async fn awaits_sweep(&self, snapshot: FileName) -> Result<bool> {
        let head = self.source().refresh().await?;
        Ok(self.state().table.pins.values().all(|pin| pin.snapshot != snapshot)
            && head.state.table.released.values().any(|pin| pin.snapshot == snapshot))
    }

    /// Copies a checkpoint's root, pieces and write set, and gives its state.
    pub(super) async fn copy_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<State> {
        let root: Root = self.copy_frame(checkpoint.root).await?;
        let mut wanted = self.named_by(Referrer::Checkpoint(checkpoint, &root));
        let pieces = BTreeSet::from_iter(wanted.iter().map(|(key, _)| key.clone()));
        wanted.retain(|(key, _)| !self.pieces.contains(key));
        self.transfer.ensure(wanted).await?;
        if !root.manifest.imported.is_empty() {
            (self.has_imports, self.imports_at) = (true, Some(checkpoint));
        }
        self.pieces = pieces;
        Ok(root.state)
    }

    async fn copy_frame<T: codec::Framed>(&self, name: FileName) -> Result<T> {
        let ((key, _), _turn) = (self.piece(name), self.transfer.pace.turn(2, 0).await);
        let bytes = self.transfer.fetch(&key, None).await?;
        let frame = codec::decode(&bytes).map_err(|error| Error::undecodable(&key, &error))?;
        self.transfer.store(&key, bytes).await.map(|()| frame)
    }

    /// Copies the files of a head's oldest retained version, and of its pins.
    pub(super) async fn copy_oldest(
        &mut self,
        head: &Head,
        retained: Option<Checkpoint>,
    ) -> Result<()> {
        let (log, logs, oldest) =
            (self.source(), self.transfer.source.clone(), head.state.fence.oldest);
        // That version may be a transaction's, whose verdict the log has yet to note.
        let (base, settled) =
            futures::try_join!(log.base(retained), logs.settled_or_stopped(&log))?;
        let first = retained.map_or(0, |it| it.mark.version + 1);
        let tail = log.commits(&settled, first..=oldest).try_concat().await?;
        if !settled.state.table.dropped || oldest < settled.state.table.mark.version {
            self.copy_version(&base.manifest, &tail).await?;
        }
        for pin in Vec::from_iter(head.state.table.pins.values()) {
            self.copy_version(&logs.pinned(&log, pin).await?.base.manifest, &[]).await?;
        }
        Ok(())
    }

    async fn copy_version(&mut self, manifest: &Manifest, tail: &[Commit]) -> Result<()> {
        let manifests = self.transfer.source.manifests();
        let mut left = manifests.ids(self.table(), manifest, tail).await? - &self.files;
        while !left.is_empty() {
            // The newest are the first to be compacted, and so to expire.
            let ids = IdSet::from_iter(left.iter().rev().take(FILES_AT_ONCE));
            let files = manifests.files_by_id(self.table(), manifest, tail, &ids).await?;
            let own =
                files.iter().rev().filter_map(|live| Some((live.id, self.own_key(&live.file)?)));
            let (copied, wanted): (Vec<_>, _) = own.unzip();
            self.transfer.ensure(wanted).await?;
            self.files.extend(copied);
            left -= ids;
        }
        Ok(())
    }

    /// None for a file that lies outside the lake, or comes with its segment or pack (R17).
    fn own_key(&self, file: &DataFile) -> Option<Wanted> {
        let is_apart = file.place().is_none_or(|place| self.floors.cover(place.position));
        Some((
            file.location.key(self.table()).filter(|_| is_apart)?,
            Contents::File(file.clone().into()),
        ))
    }

    /// Checks the files that a segment carries, and gives the packs that it names.
    pub(super) async fn shared_by(&self, segment: &Segment, bytes: &Bytes) -> Result<Vec<Wanted>> {
        let (table, mut packs) = (self.table(), BTreeMap::<_, Vec<_>>::new());
        for file in added_by(segment) {
            if let Some(place) = file.place() {
                packs.entry(place.key(table)).or_default().push(file.clone());
            }
        }
        let carried = packs.remove(&layout::segment(self.id, segment.position));
        self.transfer.make_up_for(table, &carried.unwrap_or_default(), bytes).await?;
        Ok(packs.into_iter().map(|(key, files)| (key, Contents::Shared(table, files))).collect())
    }

    fn named_by(&self, referrer: Referrer) -> Vec<Wanted> {
        referrer.references().into_iter().flat_map(|it| self.objects_of(it)).collect()
    }

    pub(super) fn objects_of(&self, reference: Reference) -> Vec<Wanted> {
        let set_file = |name| (layout::file(self.id, Area::Sets, name), Contents::Frames);
        match reference {
            Reference::Data(file) => Vec::from_iter(self.own_key(file)),
            Reference::Set(set) => set.files().map(set_file).collect(),
            Reference::Piece(name) | Reference::WriteSet(name) | Reference::Snapshot(name) => {
                vec![self.piece(name)]
            }
        }
    }

    fn piece(&self, name: FileName) -> Wanted {
        (layout::file(self.id, Area::Checkpoints, name), Contents::Frames)
    }
}

/// Those of the pins that are in force, or that cleanup has yet to sweep.
pub fn snapshots(state: &State) -> BTreeSet<FileName> {
    state.table.pins.values().chain(state.table.released.values()).map(|pin| pin.snapshot).collect()
}
