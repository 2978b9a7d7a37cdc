//! Finding a free slot in an inbox, by cursors that are a moment old.

use std::collections::BTreeMap;

use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_bucket::{Claim, Haste, Objects};
use ledgerline_format::{Lane, LogId, Post, Request, Result, codec, layout};

use super::sweeper::{BELL, NARROWEST};

/// After this many lost slots, a writer does better to look at the board again: it may have widened.
const PUTS_PER_POST: u32 = 2;
/// How many lanes are tried at once, and how far past its cursor each is followed.
const CANDIDATES: usize = 2;
const DEEPEST: u64 = 16;

/// A lane, and a slot of it.
pub(super) type Slot = (Lane, u64);

/// A writer's idea of an inbox.
#[derive(Clone, Debug, Default)]
pub(super) struct Lanes {
    /// How many are swept.
    pub width: Lane,
    /// For each, a slot with no gap before it: the sweeper never looks past a gap.
    cursors: BTreeMap<Lane, u64>,
}

impl Lanes {
    pub fn advance(&mut self, cursors: impl IntoIterator<Item = Slot>) {
        for (lane, next) in cursors {
            let cursor = self.cursors.entry(lane).or_default();
            *cursor = next.max(*cursor);
        }
    }

    pub fn next_slot(&self, lane: Lane) -> Slot {
        (lane, self.cursors.get(&lane).copied().unwrap_or(0))
    }

    /// Puts requests in a free slot, trying `first` before any other. None if it found none.
    pub async fn post(
        mut self,
        objects: &Objects,
        log: LogId,
        mut first: Option<Slot>,
        requests: Vec<Request>,
    ) -> Result<Option<Slot>> {
        let bytes = codec::encode(&Post { id: objects.env().random(), requests });
        for tries in 0..PUTS_PER_POST {
            let slot = match first.take() {
                Some(slot) => Some(slot),
                None => self.find_free(objects, log, self.candidates(objects, tries)).await?,
            };
            let Some((lane, slot)) = slot else { break };
            let key = layout::inbox_slot(log, lane, slot);
            if let Claim::Won = objects.claim(&key, bytes.clone(), Haste::Normal).await? {
                return Ok(Some((lane, slot)));
            }
            self.advance([(lane, slot + 1)]);
        }
        Ok(None)
    }

    fn candidates(&self, objects: &Objects, tries: u32) -> Vec<Lane> {
        if self.width == 0 && tries == 0 {
            return vec![BELL];
        }
        let lanes = self.width.max(NARROWEST);
        let any = || (objects.env().random() % u64::from(lanes)) as Lane;
        std::iter::repeat_with(any).take(CANDIDATES).collect()
    }

    /// A get takes half the time of a put that loses, at a twelfth of the price.
    async fn find_free(
        &self,
        objects: &Objects,
        log: LogId,
        lanes: Vec<Lane>,
    ) -> Result<Option<Slot>> {
        let walk = async |(lane, cursor): Slot| {
            for slot in cursor..cursor.saturating_add(DEEPEST) {
                let key = layout::inbox_slot(log, lane, slot);
                if objects.get(&key, Some(0..0), Haste::Idle).await?.is_none() {
                    return Ok(Some((lane, slot)));
                }
            }
            Ok(None)
        };
        let mut walks: FuturesUnordered<_> =
            lanes.into_iter().map(|lane| walk(self.next_slot(lane))).collect();
        walks.next().await.unwrap_or(Ok(None))
    }
}
