//! Reading a whole index, to compare it with the data or to find its damage.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Error, FileId, FileName, Result, layout};
use xxhash_rust::xxh3::xxh3_128;

use crate::part::{Entry, Part};
use crate::root::{Live, Run};
use crate::{Index, KeySource, compute, directory};

/// For each file, a sum over its entries that does not depend on their order.
#[derive(Default)]
struct Digests(BTreeMap<FileId, u128>);

impl Digests {
    async fn add(mut self, entries: Vec<Entry>) -> Result<Self> {
        compute(entries.len(), move || {
            for Entry { hash, file, position, row } in entries {
                let place = u128::from(position) << 64 | u128::from(row);
                let digest = xxh3_128([hash, place].map(u128::to_le_bytes).as_flattened());
                let sum = self.0.entry(file).or_default();
                *sum = sum.wrapping_add(digest);
            }
            Ok(self)
        })
        .await
    }
}

impl Index {
    /// The names of the parts that the root lists now.
    pub async fn part_names(&self) -> Result<BTreeSet<FileName>> {
        Ok(self.read_root().await?.parts().map(|part| part.name).collect())
    }

    /// Checks every run by itself, and against the keys of the live files that it covers.
    ///
    /// Fails with [`Error::Corrupt`], naming the first bad object. Says how many of the runs
    /// that the root still lists lack a part. Those change no answer, and a frozen builder may
    /// leave some in a sound lake.
    pub async fn verify(&self, live: &Live, source: &impl KeySource) -> Result<u64> {
        let mut lost = BTreeSet::new();
        for run in self.store.read_root().await?.unwrap_or_default().runs {
            let listed = match self.digests(&run).await {
                Err(error)
                    if run
                        .parts
                        .iter()
                        .any(|part| error == Error::missing(&self.store.key(part))) =>
                {
                    lost.insert(run.id);
                    continue;
                }
                listed => listed?,
            };
            let files = live.within(&run).filter(|live| source.may_read(live));
            let batches = source.entries(files.cloned().collect());
            let actual = batches.try_fold(Digests::default(), Digests::add).await?;
            if let Some(file) =
                actual.0.keys().find(|file| listed.0.get(file) != actual.0.get(file))
            {
                let problem = format!("it misplaces keys of the file {file}; delete it to rebuild");
                return Err(Error::corrupt(&layout::index_root(self.store.table), problem));
            }
        }
        if lost.is_empty() {
            return Ok(0);
        }
        // The others were merged away meanwhile.
        let root = self.read_root().await?;
        let lost = root.runs.iter().filter(|run| lost.contains(&run.id)).count() as u64;
        if lost > 0 {
            tracing::warn!(table = %self.store.table, runs = lost, "the key index lacks parts");
        }
        Ok(lost)
    }

    /// Reads every run, and takes the damaged ones out, so that [`Self::extend`] makes them anew.
    pub async fn drop_damaged(&self, live: &Live) -> Result<()> {
        for run in &self.read_root().await?.runs {
            self.unless_damaged(run.id, self.digests(run).await)?;
        }
        self.publish(live, None).await.map(drop)
    }

    async fn digests(&self, run: &Run) -> Result<Digests> {
        let (mut digests, mut last) = (Digests::default(), None);
        for part in &run.parts {
            let entries = self.store.entries(*part, part.all_blocks()).await?;
            let is_sorted = last.iter().chain(&entries).is_sorted_by(|a, b| a < b);
            let described = Part::describe(part.name, part.block_entries, &entries);
            if !is_sorted
                || *part != described.with_directory(part.has_directory)
                || part.has_directory
                    && self.store.get(part, directory::bytes(part, true), Hedging::Idle).await?
                        != directory::encode(part, &entries)
            {
                return Err(Error::corrupt(
                    &self.store.key(part),
                    "it is not as the root describes it",
                ));
            }
            last = entries.last().copied();
            digests = digests.add(entries).await?;
        }
        Ok(digests)
    }
}
