//! Everything that a cleaner writes or deletes goes through here, so a dry run is one flag.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{Hedging, Listed, Objects};
use ledgerline_commit::Writer;
use ledgerline_format::{
    Action, Error, Fence, Floor, LogId, Refusal, Result, State, Time, codec, layout,
};
use ledgerline_log::{Floors, Head, Log, Logs};

use crate::floors::sample;
use crate::listing::Listing;
use crate::orphans::hash;
use crate::{Options, Report};

/// The most keys that one request deletes.
pub const KEYS_PER_DELETE: usize = 1000;
const DELETES: usize = 8;
const FULL_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);

/// Why an object goes.
#[derive(Clone, Copy)]
pub enum Kind {
    Data,
    Orphan,
    Metadata,
}

/// What becomes of a listed object.
pub enum Fate {
    Stays,
    Goes,
    /// Its key must stay occupied, so these bytes take the place of anything longer.
    Blanked(Bytes),
}

/// One run over one log.
pub struct Sweep<'a> {
    pub writer: &'a Writer,
    pub logs: &'a Logs,
    pub objects: &'a Objects,
    pub log: Arc<Log>,
    pub options: Options,
    pub report: Report,
    /// Hashes of the keys that a dry run has counted, which a real one would no longer find listed.
    counted: BTreeSet<u64>,
}

impl<'a> Sweep<'a> {
    pub async fn begin(writer: &'a Writer, log: LogId, options: Options) -> Result<Self> {
        let (logs, objects) = (writer.logs(), writer.objects());
        if !options.dry_run {
            objects.prepare_to_write().await?;
        }
        let (report, counted) = Default::default();
        Ok(Self { writer, logs, objects, log: logs.log(log), options, report, counted })
    }

    /// Another part of the same run, with a report of its own.
    pub fn beside(&self) -> Self {
        Self { log: self.log.clone(), report: Report::default(), counted: BTreeSet::new(), ..*self }
    }

    /// The only time that cleanup goes by. One wrong clock can make it late, but never early.
    pub fn now(&self) -> Time {
        match self.options.trust_clock {
            true => self.objects.now_or_earlier(),
            false => self.objects.now_to_expire_by(),
        }
    }

    pub fn is_full(&self, state: &State) -> bool {
        let last = state.swept.full;
        self.options.full || last != Time::default() && self.now().since(last) > FULL_EVERY
    }

    /// What to record as the time of the last full sweep.
    pub fn full_time(&self, state: &State, was_full: bool) -> Time {
        let last = state.swept.full;
        if was_full || last == Time::default() { self.now() } else { last }
    }

    /// Appends a record, and waits until every part ahead of it has a verdict.
    pub async fn record(&self, action: Action) -> Result<()> {
        self.submit(action).await?.map_err(refused)
    }

    /// Appends a fence. False if the table has had a new definition since the fence was chosen,
    /// which leaves the work to the next run.
    pub async fn raise_fence(&mut self, fence: Fence) -> Result<bool> {
        match self.submit(Action::Fence(fence)).await? {
            Ok(()) => Ok(true),
            Err(Refusal::Outrun) => {
                self.report.outrun += 1;
                Ok(false)
            }
            Err(refusal) => Err(refused(refusal)),
        }
    }

    async fn submit(&self, action: Action) -> Result<Result<(), Refusal>> {
        if self.options.dry_run {
            return Ok(Ok(()));
        }
        // After a pause, another cleaner's fence shuts out the request. A repeat does no harm.
        let outcome = match self.writer.record(self.log.id(), action.clone()).await {
            Err(Error::Unavailable(_)) => self.writer.record(self.log.id(), action).await,
            outcome => outcome,
        };
        Ok(outcome?.map(drop))
    }

    /// Makes sure that the floor is at least this high (R1).
    pub async fn raise_floor(&self, mut known: Floors, floor: Floor) -> Result<()> {
        while !self.options.dry_run && !known.cover(floor.position()) {
            let key = layout::floor(self.log.id(), known.count);
            let sampled = Box::pin(sample(self.objects, &self.log, known, floor)).await?;
            self.objects.claim(&key, codec::encode(&sampled), Hedging::Normal).await?;
            known = self.log.floors(known, Hedging::Normal).await?;
        }
        Ok(())
    }

    /// Deletes objects, given with their lengths.
    pub async fn delete(&mut self, kind: Kind, doomed: Vec<(String, u64)>) -> Result<()> {
        let (keys, lengths): (Vec<_>, Vec<_>) = doomed.into_iter().unzip();
        if self.options.dry_run {
            self.counted.extend(keys.iter().map(|key| hash(key)));
        } else {
            if matches!(kind, Kind::Orphan) && !keys.is_empty() {
                Box::pin(self.note_voided()).await?;
            }
            let deletes = keys.chunks(KEYS_PER_DELETE).map(|keys| self.objects.delete_slowly(keys));
            stream::iter(Vec::from_iter(deletes)).buffered(DELETES).try_collect::<()>().await?;
        }
        *match kind {
            Kind::Data => &mut self.report.data_files,
            Kind::Orphan => &mut self.report.orphan_files,
            Kind::Metadata => &mut self.report.metadata_files,
        } += keys.len() as u64;
        self.report.bytes = lengths.into_iter().fold(self.report.bytes, u64::saturating_add);
        Ok(())
    }

    /// Deletes the listed objects whose key and modification time pass a test.
    pub async fn delete_listed(
        &mut self,
        kind: Kind,
        listing: Listing,
        is_garbage: impl Fn(&str, Time) -> bool,
    ) -> Result<()> {
        let fate = |found: &Listed| match is_garbage(&found.key, found.modified) {
            true => Fate::Goes,
            false => Fate::Stays,
        };
        self.sweep_listed(kind, listing, fate).await
    }

    /// Gives each listed object its fate.
    pub async fn sweep_listed(
        &mut self,
        kind: Kind,
        mut listing: Listing,
        fate: impl Fn(&Listed) -> Fate,
    ) -> Result<()> {
        let mut doomed = Vec::new();
        while let Some(page) = listing.next(self.objects).await? {
            for found in page {
                match fate(&found) {
                    Fate::Goes if self.counted.contains(&hash(&found.key)) => {}
                    Fate::Goes => doomed.push((found.key, found.bytes)),
                    Fate::Blanked(blank)
                        if found.bytes > blank.len() as u64 && !self.options.dry_run =>
                    {
                        self.objects.put(&found.key, blank, Hedging::Idle).await?;
                    }
                    Fate::Blanked(_) | Fate::Stays => {}
                }
            }
            if doomed.len() >= KEYS_PER_DELETE * DELETES {
                self.delete(kind, std::mem::take(&mut doomed)).await?;
            }
        }
        self.delete(kind, doomed).await
    }

    /// Passes on an error, unless it is only that another cleaner has got further since `before`.
    pub async fn excuse(&mut self, error: Error, before: &Head) -> Result<()> {
        if !matches!(error, Error::Corrupt { .. } | Error::Expired(_)) {
            return Err(error);
        }
        let now = self.log.refresh().await?;
        let (old, new) = (&before.state.table, &now.state.table);
        let is_swept = |id| !new.pins.contains_key(id) && !new.released.contains_key(id);
        let has_moved = now.floors.count > before.floors.count
            || now.state.swept.oldest > before.state.swept.oldest
            || now.state.fence.oldest > before.state.fence.oldest
                && matches!(error, Error::Expired(_))
            || old.pins.keys().chain(old.released.keys()).any(is_swept);
        self.report.outrun += 1;
        if has_moved { Ok(()) } else { Err(error) }
    }
}

fn refused(refusal: Refusal) -> Error {
    Error::Unavailable(format!("cleanup was refused: {refusal}"))
}

pub fn outrun() -> Error {
    Error::Expired("another cleaner has got further".to_owned())
}
