//! Files that were named under a clock far ahead. No fence would reach them before that date.
//!
//! A full sweep tells the log by when each had begun. The log then holds that time against its
//! fence as it does a name's own, so the file has its grace and goes like any other (R2).

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Action, Change, Result, State, Time};

use crate::expired::queued;
use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};
use crate::table::{Round, SKEW};

/// A name that is less far ahead is soon enough behind.
const FAR: Duration = Duration::from_mins(5);
const MOST_AT_ONCE: usize = 10_000;

impl Sweep<'_> {
    pub async fn redate(&self, state: &State) -> Result<()> {
        let (log, table, mut files) = (self.log.id(), &state.table, Vec::new());
        let now = || self.objects.past_fence(log, self.objects.now_or_later());
        for area in [Area::Data, Area::Sets] {
            let mut listing = Listing::stamped(log, area, now() + FAR..Time::MAX);
            while let Some(page) = listing.next(self.objects).await? {
                // The clock that is ahead may have been the store's, and have dated the object too.
                let now = now();
                let dated = page.iter().filter_map(|found| {
                    Some((
                        layout::file_name(log, area, &found.key)?,
                        now.min(found.modified + SKEW),
                    ))
                });
                files.extend(dated.filter(|(name, _)| {
                    !table.has_committed(*name) && !table.redated.contains_key(name)
                }));
            }
        }
        for files in files.chunks(MOST_AT_ONCE) {
            self.record(Action::Redate(files.to_vec())).await?;
        }
        Ok(())
    }

    pub async fn delete_redated(&mut self, round: &Round) -> Result<()> {
        self.delete_behind(Area::Data, &round.head.state, round.fence.stamp).await?;
        // No later segment can name a set that is behind this checkpoint's fence.
        let Some(state) = round.retained.as_ref().map(|it| &it.root.state) else { return Ok(()) };
        self.delete_behind(Area::Sets, state, state.fence.stamp).await
    }

    async fn delete_behind(&mut self, area: Area, state: &State, fence: Time) -> Result<()> {
        let (log, table) = (self.log.id(), &state.table);
        let Some((first, _)) = table.redated.get_min() else { return Ok(()) };
        let names = |change: &Change| Vec::from_iter(change.new_names().chain(change.set_files()));
        let queued = BTreeSet::from_iter(queued(state).flat_map(names));
        let is_garbage = |key: &str, _| {
            layout::file_name(log, area, key).is_some_and(|name| {
                table.began_before(name, fence)
                    && !table.has_committed(name)
                    && !queued.contains(&name)
            })
        };
        let kind = if matches!(area, Area::Data) { Kind::Orphan } else { Kind::Metadata };
        let listing = Listing::stamped(log, area, first.stamp..Time::MAX);
        self.delete_listed(kind, listing, is_garbage).await
    }
}
