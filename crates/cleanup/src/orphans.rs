//! Data files that no commit added. Only a listing can find them.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use ledgerline_format::layout::{self, Area};
use ledgerline_format::{DataFile, Result, Time};

use crate::expired::{Oldest, batches, queued};
use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};
use crate::table::{Round, SKEW};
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
            Vec::from_iter(queued.iter().filter_map(|file| file.location.key(round.table)));
        let is_orphan = |key: &str, _| {
            layout::file_name(log, Area::Data, key).is_some_and(|name| {
                !state.table.has_committed(name) && !queued.iter().any(|queued| queued == key)
            })
        };
        let listing = Listing::stamped(log, Area::Data, state.swept.orphans..round.fence.stamp);
        self.delete_listed(Kind::Orphan, listing, is_orphan).await?;
        Ok(round.fence.stamp.min(self.objects.now() - USUAL_LAG))
    }

    /// Lists every data file from before the retained checkpoint's fence. No later commit can add one,
    /// so it is garbage unless the oldest retained version, a pin or a restore has it.
    pub async fn delete_all_unreferenced(
        &mut self,
        round: &Round,
        retained: &Retained,
        oldest: &Oldest,
    ) -> Result<()> {
        let (log, fence) = (self.log.id(), retained.root.state.fence.stamp);
        let referenced = self.referenced(round, retained, oldest).await?;
        let is_unused = |key: &str| referenced.binary_search(&hash(key)).is_err();
        // Newer names have just been listed.
        let stamps = Time::default()..fence.min(round.head.state.swept.orphans);
        let is_own = |key: &str| layout::file_name(log, Area::Data, key).is_some();
        let own = Listing::stamped(log, Area::Data, stamps);
        self.delete_listed(Kind::Orphan, own, |key, _| is_own(key) && is_unused(key)).await?;
        let is_garbage = |key: &str, modified| modified < fence - SKEW && is_unused(key);
        self.delete_listed(Kind::Orphan, Listing::all(log, "foreign/"), is_garbage).await
    }

    /// Hashes of keys, ascending. A collision only spares some garbage.
    async fn referenced(
        &self,
        round: &Round,
        retained: &Retained,
        oldest: &Oldest,
    ) -> Result<Vec<u64>> {
        let hashed = |file: &DataFile| file.location.key(round.table).map(|key| hash(&key));
        let queued = queued(&retained.root.state).flat_map(|change| &change.add);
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
        Ok(hashes)
    }
}

fn hash(key: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}
