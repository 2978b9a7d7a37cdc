//! Data files that no commit added. Only a listing can find them.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{DataFile, FileName, LogId, Result, Time};

use crate::expired::{Oldest, batches, queued};
use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};
use crate::table::Round;
use crate::trim::Retained;

/// Names younger than this are listed again by the next run, in case the listing lagged.
const USUAL_LAG: Duration = Duration::from_secs(300);

impl Sweep<'_> {
    /// Lists only the names that the fence has passed since the last run. The table's state
    /// remembers which of those were committed, so neither log nor manifest is read.
    ///
    /// Returns the stamp from which the next run should list.
    pub async fn delete_orphans(&mut self, round: &Round) -> Result<Time> {
        let (log, state) = (self.log.id(), &round.head.state);
        let queued = Vec::from_iter(queued(state).flat_map(|change| &change.add));
        let queued =
            BTreeSet::from_iter(queued.iter().filter_map(|file| file.location.key(round.table)));
        let is_orphan = |key: &str, _| {
            layout::file_name(log, Area::Data, key)
                .is_some_and(|name| !state.table.has_committed(name) && !queued.contains(key))
        };
        let listing = Listing::stamped(log, Area::Data, state.swept.orphans..round.fence.stamp);
        self.delete_listed(Kind::Orphan, listing, is_orphan).await?;
        Ok(round.fence.stamp.min(self.now() - USUAL_LAG))
    }

    /// Notes the fence outside the log, before any upload is deleted. If the log loses that fence, a
    /// repair must raise it again.
    pub async fn note_voided(&self) -> Result<()> {
        let (log, fence) = (self.log.id(), self.log.refresh().await?.state.fence.stamp);
        let key = format!("{}/{}{}", layout::home(log), layout::VOIDED, fence.0);
        self.objects.put(&key, Bytes::new(), Hedging::Normal).await?;
        let earlier = voided(self.objects, log).await?.into_iter().filter(|(it, _)| *it < fence);
        self.objects.delete(&Vec::from_iter(earlier.map(|(_, key)| key))).await
    }

    /// Lists every data file that is older than the retained checkpoint's fence, and the permits.
    pub async fn delete_all_unused(&mut self, round: &Round, oldest: &Oldest) -> Result<()> {
        self.sweep_permits().await?;
        let (log, unused) = (self.log.id(), self.unused(round, oldest).await?);
        let (stamps, state) = (Time::default()..unused.before, &round.head.state);
        // Newer names that were never committed have just been dealt with.
        let is_left =
            |name: FileName| name.stamp < state.swept.orphans || state.table.has_committed(name);
        let is_garbage = |key: &str, _| {
            layout::file_name(log, Area::Data, key).is_some_and(is_left)
                && !unused.is_referenced(key)
        };
        self.delete_listed(Kind::Orphan, Listing::stamped(log, Area::Data, stamps), is_garbage)
            .await?;
        self.delete_stray_uploads(unused.before).await?;
        self.delete_uploads(round, unused.before, |key| unused.is_referenced(key)).await
    }

    /// The same for the newer files too, if they were committed. That takes a read of the whole log.
    pub async fn delete_every_unused(&mut self, round: &Round, oldest: &Oldest) -> Result<()> {
        let (log, state) = (self.log.id(), &round.head.state);
        let mut unused = Unused { before: state.fence.stamp, ..self.unused(round, oldest).await? };
        let hashed = |file: &DataFile| file.location.key(round.table).map(|key| hash(&key));
        unused.referenced.extend(queued(state).flat_map(|change| &change.add).filter_map(hashed));
        let first = if round.retained.is_some() { round.fence.oldest + 1 } else { 0 };
        let mut later = pin!(self.log.commits(&round.head, first..=state.table.mark.version));
        while let Some(commits) = later.try_next().await? {
            unused
                .referenced
                .extend(commits.iter().flat_map(|it| &it.change.add).filter_map(hashed));
        }
        unused.referenced.sort_unstable();
        let is_garbage = |key: &str, _| {
            let name =
                layout::file_name(log, Area::Data, key).filter(|_| !unused.is_referenced(key));
            name.is_some_and(|name| name.stamp < unused.before || state.table.has_committed(name))
        };
        self.delete_listed(Kind::Data, Listing::all(log, "data/"), is_garbage).await?;
        let before =
            round.retained.as_ref().map(|it| it.root.state.fence.stamp).unwrap_or_default();
        self.delete_uploads(round, before, |key| unused.is_referenced(key)).await
    }

    /// Reads the whole of the oldest retained version, and of every pin.
    async fn unused(&self, round: &Round, oldest: &Oldest) -> Result<Unused> {
        let Some(Retained { root, .. }) = &round.retained else { return Ok(Unused::default()) };
        let hashed = |file: &DataFile| file.location.key(round.table).map(|key| hash(&key));
        let queued = queued(&root.state).flat_map(|change| &change.add);
        let mut hashes = Vec::from_iter(queued.filter_map(hashed));
        hashes.extend(self.revived(round).await?.iter().filter_map(|live| hashed(&live.file)));

        let mut versions = vec![(&oldest.manifest, oldest.tail.as_slice())];
        versions.extend(round.pins.iter().map(|pin| (&pin.base.manifest, &*pin.tail)));
        let manifests = self.logs.manifests();
        for (manifest, tail) in versions {
            for batch in batches(&manifests.ids(round.table, manifest, tail).await?) {
                let files = manifests.files_by_id(round.table, manifest, tail, &batch).await?;
                hashes.extend(files.iter().filter_map(|live| hashed(&live.file)));
            }
            hashes.sort_unstable();
            hashes.dedup();
        }
        Ok(Unused { before: root.state.fence.stamp, referenced: hashes })
    }
}

/// The fences behind which cleaners have deleted uploads, each with the key that notes it.
pub async fn voided(objects: &Objects, log: LogId) -> Result<BTreeMap<Time, String>> {
    let keys = Listing::all(log, layout::VOIDED).keys(objects).await?.into_iter();
    Ok(keys.filter_map(|key| Some((Time(key.rsplit('/').next()?.parse().ok()?), key))).collect())
}

/// Tells garbage by its key alone, at the price of having read every key that is not.
#[derive(Default)]
struct Unused {
    /// The retained checkpoint's fence. No later segment adds a file that is older.
    before: Time,
    /// Hashes of the keys in the oldest retained version, the pins and later restores, ascending.
    /// A collision only spares some garbage.
    referenced: Vec<u64>,
}

impl Unused {
    fn is_referenced(&self, key: &str) -> bool {
        self.referenced.binary_search(&hash(key)).is_ok()
    }
}

pub fn hash(key: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}
