//! The files and dead rows of a table.
//!
//! Every question is asked of a `base` manifest and the `tail` of commits that follow it.

mod sets;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Commit, FileId, FileName, Filter, IdSet, LiveFile, Manifest, Result, RowId, TableId,
};
use serde::{Deserialize, Serialize};

pub use sets::{attach_ids, attach_keys, fetch};

/// How much a table holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Its live files.
    pub files: u64,
    /// Their length.
    pub bytes: u64,
    /// Their rows, dead ones included.
    pub rows: u64,
    /// The rows marked dead.
    pub dead_rows: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Whole {
    files: BTreeMap<FileId, LiveFile>,
    dead: IdSet,
}

impl Framed for Whole {
    const KIND: u8 = b'P';
}

/// Reads and writes the manifests of a lake's tables.
#[derive(Clone, Debug)]
pub struct Manifests {
    objects: Objects,
}

impl Manifests {
    /// Makes no request.
    pub fn new(objects: Objects) -> Self {
        Self { objects }
    }

    /// Writes the manifest that results from `commits`.
    pub async fn extend(
        &self,
        table: TableId,
        base: &Manifest,
        commits: &[Commit],
    ) -> Result<Manifest> {
        let whole = self.load(table, base, commits).await?;
        let name = self.objects.unique_name();
        let key = layout::file(table.into(), Area::Checkpoints, name);
        self.objects.put(&key, codec::encode(&whole), Haste::Idle).await?;
        Ok(Manifest { piece: Some(name) })
    }

    /// The live files that may hold a row that meets `filter`, by ascending id.
    pub async fn files(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        filter: &Filter,
    ) -> Result<Vec<LiveFile>> {
        let files = self.load(table, base, tail).await?.files.into_values();
        Ok(files.filter(|live| filter.may_match(&live.file.bounds)).collect())
    }

    /// The live files shorter than `below_bytes`, by ascending id.
    pub async fn small_files(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        below_bytes: u64,
    ) -> Result<Vec<LiveFile>> {
        let files = self.load(table, base, tail).await?.files.into_values();
        Ok(files.filter(|live| live.file.bytes < below_bytes).collect())
    }

    /// Those of the files with these ids that are live, by ascending id.
    pub async fn files_by_id(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        ids: &IdSet,
    ) -> Result<Vec<LiveFile>> {
        let files = self.load(table, base, tail).await?.files.into_values();
        Ok(files.filter(|live| ids.contains(live.id)).collect())
    }

    /// The dead rows within `ranges`, and perhaps other dead rows.
    pub async fn dead_rows(
        &self,
        table: TableId,
        base: &Manifest,
        tail: &[Commit],
        _ranges: &[RangeInclusive<RowId>],
    ) -> Result<IdSet> {
        Ok(self.load(table, base, tail).await?.dead)
    }

    /// How much the table holds.
    pub async fn totals(&self, table: TableId, base: &Manifest, tail: &[Commit]) -> Result<Totals> {
        let Whole { files, dead } = self.load(table, base, tail).await?;
        Ok(Totals {
            files: files.len() as u64,
            bytes: files.values().map(|live| live.file.bytes).sum(),
            rows: files.values().map(|live| live.file.rows).sum(),
            dead_rows: dead.len(),
        })
    }

    /// The names of all a manifest's pieces.
    pub async fn pieces(&self, _table: TableId, manifest: &Manifest) -> Result<BTreeSet<FileName>> {
        Ok(manifest.piece.into_iter().collect())
    }

    async fn load(&self, table: TableId, base: &Manifest, tail: &[Commit]) -> Result<Whole> {
        let mut whole = Whole::default();
        if let Some(name) = base.piece {
            let key = layout::file(table.into(), Area::Checkpoints, name);
            whole = self.objects.read_named(&key).await?;
        }
        for commit in tail {
            let change = &commit.change;
            change.remove.iter().for_each(|id| drop(whole.files.remove(&id)));
            let added = commit.added().chain(change.revive.iter().cloned());
            whole.files.extend(added.map(|live| (live.id, live)));
            if let Some(retire) = &change.retire {
                whole.dead -= fetch(&self.objects, table, retire).await?;
            }
            if let Some(kill) = &change.kill {
                whole.dead |= fetch(&self.objects, table, kill).await?;
            }
        }
        Ok(whole)
    }
}
