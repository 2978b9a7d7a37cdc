//! Changes by key that one process stages and another commits.

use std::sync::Arc;

use ledgerline_data::Keys;
use ledgerline_format::{Bounds, FileName, Filter, KeyHashes};
use serde::{Deserialize, Serialize};

use super::keyed::{KeyedWrite, Written};
use super::omissions::Omissions;
use super::{Draft, Keyed};
use crate::stage::Stager;
use crate::{Operation, Result, Rows, Staged, Table, Version};

/// What a [`Staged`] needs, beside its files, to be a change by key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StagedKeys {
    pub(super) chunks: Vec<Chunk>,
    /// A table knows a repeat by the names of its files. This stands in for them if there are none.
    name: Option<FileName>,
}

/// A [`Written`] that can be sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    keys: KeyHashes,
    filter: Filter,
    bounds: Bounds,
    /// How many of the files are its own. They follow those of the chunk before.
    pub files: usize,
    pub revision: u32,
    pub omissions: Arc<Omissions>,
}

impl Table {
    pub(crate) async fn stage_by_key(
        &self,
        stager: Stager,
        rows: Rows,
        deleted: Option<&str>,
    ) -> Result<Staged> {
        let write = Keyed::Apply { deleted }.stage(stager, rows).await?;
        let (mut chunks, mut all) = (Vec::new(), Vec::new());
        for Written { keys, files, revision, omissions } in write.chunks {
            let (filter, bounds) = (keys.filter().clone(), keys.bounds().clone());
            let keys = keys.hashes().iter().copied().collect();
            chunks.push(Chunk { keys, filter, bounds, files: files.len(), revision, omissions });
            all.extend(files);
        }
        let names = self.lake.writer().data_names(self.id).await?;
        let by_key = Some(StagedKeys { chunks, name: all.is_empty().then(names) });
        Ok(Staged { by_key, grown: write.grown, premise: write.premise, ..Staged::of(self, all) })
    }
}

impl Draft {
    /// Takes in staged writes in their order: all of them, or after an error none.
    pub async fn add_staged(
        &mut self,
        mut staged: Vec<Staged>,
        since: Option<Version>,
    ) -> Result<()> {
        let is_plain = |it: &Staged| it.by_key.is_none() && it.grown.is_none();
        if self.effect.grown.is_none() && staged.iter().all(is_plain) {
            return self.add(staged);
        }
        self.check_ours(&staged)?;
        let mut draft = self.clone();
        Box::pin(draft.adopt(&mut staged)).await?;
        for mut one in staged {
            let Some(StagedKeys { chunks, name }) = one.by_key.take() else {
                draft.add(vec![one])?;
                continue;
            };
            draft.effect.note_staged(&one.files, name)?;
            let mut files = one.files.into_iter();
            let written = |chunk: Chunk| Written {
                keys: Arc::new(
                    Keys::new(chunk.keys.as_slice().to_vec(), chunk.filter).within(chunk.bounds),
                ),
                files: files.by_ref().take(chunk.files).collect(),
                revision: chunk.revision,
                omissions: chunk.omissions,
            };
            let chunks = chunks.into_iter().map(written).collect();
            let (grown, premise) = (one.grown, one.premise);
            let write = KeyedWrite { operation: Operation::Merge, chunks, grown, premise };
            Box::pin(draft.add_by_key(write, since)).await?;
        }
        *self = draft;
        Ok(())
    }
}
