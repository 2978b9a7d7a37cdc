//! What a log refers to. Cleanup, verification, repair and backup all go by this.
//!
//! Each match and each pattern here is exhaustive, and so are theirs on a [`Reference`]. So a new field
//! or a new kind of object does not compile until each of them handles it. The key index is not here,
//! since it can be built again.

use crate::{
    Attached, Change, Checkpoint, DataFile, FileName, IdSet, KeyHashes, KeySet, Manifest, Pin,
    Root, SetEdit, SupersededAt,
};

/// A part of a log that names objects.
#[derive(Clone, Copy, Debug)]
pub enum Referrer<'a> {
    /// A commit, or a change that may become one.
    Change(&'a Change),
    /// A checkpoint. The changes in its state's queue are referrers of their own.
    Checkpoint(Checkpoint, &'a Root),
    /// A pin, with the manifest in its snapshot.
    Pin(&'a Pin, &'a Manifest),
}

/// Something that must be in the bucket for as long as its referrer is needed.
#[derive(Clone, Copy, Debug)]
pub enum Reference<'a> {
    /// A data file that a change adds or brings back. It may lie in a segment or a pack (R17).
    Data(&'a DataFile),
    /// A set of a change's.
    Set(ChangeSet<'a>),
    /// A piece of a manifest. Only reading it tells which data files it lists.
    Piece(FileName),
    /// What the commits since the checkpoint before may conflict with.
    WriteSet(FileName),
    /// The description of a pinned version.
    Snapshot(FileName),
}

/// One of a change's sets, which has objects of its own if it is large.
#[derive(Clone, Copy, Debug)]
pub enum ChangeSet<'a> {
    /// The rows that it kills.
    Killed(&'a Attached<IdSet>),
    /// When each of those was superseded.
    Dated(&'a Attached<SupersededAt>),
    /// The dead rows that it forgets.
    Retired(&'a Attached<IdSet>),
    /// The keys that it claims.
    Claimed(&'a Attached<KeySet>),
    /// The keys that it changes blindly.
    Changed(&'a Attached<KeyHashes>),
    /// Its edit of the set of imported files.
    Imported(&'a Attached<SetEdit>),
}

impl<'a> ChangeSet<'a> {
    /// Its objects, among its table's sets.
    pub fn files(self) -> impl Iterator<Item = FileName> + use<'a> {
        let files = match self {
            Self::Killed(set) | Self::Retired(set) => set.files(),
            Self::Dated(set) => set.files(),
            Self::Claimed(set) => set.files(),
            Self::Changed(set) => set.files(),
            Self::Imported(set) => set.files(),
        };
        files.iter().copied()
    }
}

impl<'a> Referrer<'a> {
    /// All that it names.
    pub fn references(self) -> Vec<Reference<'a>> {
        match self {
            Self::Change(change) => {
                let files = change.add.iter().chain(change.revive.iter().map(|live| &live.file));
                change.sets().map(Reference::Set).chain(files.map(Reference::Data)).collect()
            }
            Self::Checkpoint(checkpoint, Root { log: _, state: _, manifest, stretch }) => {
                // Those before the last belong to earlier checkpoints, and go with them.
                let last = stretch.iter().flat_map(|it| &it.write_sets).last();
                let own = last.map(|it| it.name).filter(|it| it.stamp == checkpoint.root.stamp);
                manifest
                    .pieces()
                    .map(Reference::Piece)
                    .chain(own.map(Reference::WriteSet))
                    .collect()
            }
            Self::Pin(pin, manifest) => {
                let Pin { snapshot, id: _, mark: _, expires: _, base: _, named_by: _ } = pin;
                manifest
                    .pieces()
                    .map(Reference::Piece)
                    .chain([Reference::Snapshot(*snapshot)])
                    .collect()
            }
        }
    }
}

impl Manifest {
    /// The names of its pieces. No piece names another.
    pub fn pieces(&self) -> impl Iterator<Item = FileName> {
        let Self {
            runs,
            removed,
            dead,
            imported,
            unresolved,
            partition_by: _,
            loose: _,
            dead_count: _,
            last: _,
        } = self;
        let layers = [removed, dead, imported].into_iter().flat_map(|it| &it.layers);
        let runs = runs.iter().map(|run| run.piece);
        let unresolved = unresolved.iter().map(|listed| listed.piece);
        runs.chain(layers.map(|layer| layer.piece)).chain(unresolved).map(|piece| piece.name)
    }
}

impl Change {
    /// The files that hold its large sets.
    pub fn set_files(&self) -> impl Iterator<Item = FileName> {
        self.sets().flat_map(ChangeSet::files)
    }

    fn sets(&self) -> impl Iterator<Item = ChangeSet<'_>> {
        let Self {
            kill,
            superseded_at,
            retire,
            keys,
            by_key,
            imported,
            // These are its data files.
            add: _,
            revive: _,
            // These name no object that it needs.
            operation: _,
            remove: _,
            claims_taken: _,
            left_out: _,
            guard: _,
            appended: _,
            resolves: _,
            sharded: _,
            taken: _,
            replaces: _,
            definition: _,
            token: _,
            by: _,
            note: _,
            offsets: _,
            idempotency_key: _,
            spent: _,
            inserts: _,
            undone: _,
            kept: _,
            omitted: _,
            searched: _,
            copied: _,
            overrules: _,
            has_read: _,
            was_by_key: _,
            lock: _,
            is_row_by_row: _,
            minds_conditions: _,
            premise: _,
            resets: _,
            restoring: _,
            resumes: _,
        } = self;
        // In the order in which they take effect.
        let sets = [
            retire.as_ref().map(ChangeSet::Retired),
            kill.as_ref().map(ChangeSet::Killed),
            superseded_at.as_ref().map(ChangeSet::Dated),
            keys.as_ref().map(ChangeSet::Claimed),
            by_key.as_ref().map(|it| ChangeSet::Changed(&it.keys)),
            imported.as_ref().map(ChangeSet::Imported),
        ];
        sets.into_iter().flatten()
    }
}
