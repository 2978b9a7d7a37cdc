//! What engines have uploaded, and left.
//!
//! Such a file has no date of ours. It began after the load that named its folder, but that may be
//! long past, and the store that dated it may be behind. So cleanup is a third witness: it notes
//! when it first sees a file, and leaves it for the grace from then on.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_bucket::{Hedging, Listed};
use ledgerline_format::codec;
use ledgerline_format::layout::{self, Area, Load};
use ledgerline_format::{Result, Time};
use serde::{Deserialize, Serialize};

use crate::listing::Listing;
use crate::orphans::hash;
use crate::sweep::{Kind, Sweep};
use crate::table::{Round, SKEW};

/// A file whose dates are this far beyond its grace needs no sighting, so that the bound on erasure
/// holds. A load is of no use for so long, and a bucket that was so far behind would refuse requests.
const BEYOND_DOUBT: Duration = Duration::from_hours(4 * 24);

/// When a file was first listed, by the hash of its key. To lose this only makes cleanup late.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Sightings {
    first: BTreeMap<u64, Time>,
}

codec::kinds!(b'o' => Sightings);

impl Sweep<'_> {
    /// DuckDB puts its delete files beside the data files, under random names. No version lists one, and
    /// they hold no values. So the one in 4,096 whose name sorts among the data files' may stay.
    pub async fn delete_stray_uploads(&mut self, before: Time) -> Result<()> {
        let listing = Listing::past_the_stamps(self.log.id(), Area::Data);
        let is_stray =
            |key: &str, modified| key.ends_with("-deletes.parquet") && modified < before - SKEW;
        self.delete_listed(Kind::Orphan, listing, is_stray).await
    }

    /// Deletes those that began `before` a time, but for any that a version has.
    pub async fn delete_uploads(
        &mut self,
        round: &Round,
        before: Time,
        is_referenced: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let (key, fence) = (layout::sightings(self.log.id()), round.fence.stamp);
        let old: Sightings =
            self.objects.read_advice(&key, Hedging::Normal).await?.unwrap_or_default();
        let (mut listing, mut new) =
            (Listing::all(self.log.id(), layout::FOREIGN), Sightings::default());
        while let Some(page) = listing.next(self.objects).await? {
            let (now, mut doomed) = (self.objects.now_or_later(), Vec::new());
            let unused = page.into_iter().filter(|found| !is_referenced(&found.key));
            for Listed { key, bytes, modified } in unused {
                let loaded = Load::of(&key).map(|load| load.time).filter(|at| *at <= now + SKEW);
                let began = loaded.map_or(modified, |loaded| loaded.max(modified));
                let sighted = old.first.get(&hash(&key)).map_or(now, |first| now.min(*first));
                let is_in_doubt = began >= fence - BEYOND_DOUBT;
                if began < before - SKEW && (sighted < fence || !is_in_doubt) {
                    doomed.push((key, bytes));
                } else if is_in_doubt {
                    new.first.insert(hash(&key), sighted);
                }
            }
            self.delete(Kind::Orphan, doomed).await?;
        }
        if new != old && !self.options.dry_run {
            self.objects.put(&key, codec::encode(&new), Hedging::Idle).await?;
        }
        Ok(())
    }
}
