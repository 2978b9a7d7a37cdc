//! Telling other processes, through a table's log, that one of its chores is being done.
//!
//! Like every reservation this is advice, and may be lost at no cost but work done twice.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{Action, FileId, IdSet, LEASE, Reservation, Shards, State, Throttle, Time};
use ledgerline_log::Head;
use tokio::time::{Instant, sleep};

use crate::{Result, Table, Version};

/// No file has an id from this on, so each can stand for a chore.
pub const FIRST_CHORE_ID: FileId = FileId::MAX - 255;
const FIRST_SEAT_ID: FileId = FIRST_CHORE_ID;
const FIRST_SHARD_ID: FileId = FIRST_SEAT_ID + Shards::COUNT as u64;
const RENEW_EVERY: Duration = Duration::from_secs(LEASE.as_secs() / 3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
/// What a process may tell others that it is doing.
pub enum Chore {
    /// One resolve, by a writer. No maintainer waits for that.
    ResolveOnce,
    /// Resolving again and again, and indexing meanwhile.
    KeepResolving,
    /// A long build or merge of the key index.
    Index,
    /// Slowing the writers until their small files have been merged.
    ThrottleFiles,
    /// Resolving some shards again and again, beside other maintainers.
    Share(Seat),
}

/// One maintainer's place among those that share the resolving of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Tells it from the others, even while it has no shard. It is below [`Shards::COUNT`].
    pub number: u32,
    /// Those that it answers for.
    pub shards: Shards,
}

impl Seat {
    /// Those that are in force, each with the id of its reservation.
    pub fn all(state: &State, now: Time) -> Vec<(u64, Self)> {
        let seats =
            state.table.reserved.in_force(now).filter_map(|(Reservation { id, files, .. }, _)| {
                let from = |first| {
                    (0..Shards::COUNT).filter(move |at| files.contains(first + u64::from(*at)))
                };
                Some((
                    *id,
                    Self {
                        number: from(FIRST_SEAT_ID).next()?,
                        shards: from(FIRST_SHARD_ID).collect(),
                    },
                ))
            });
        seats.collect()
    }
}

impl Chore {
    /// The ids that are reserved for it.
    fn ids(self) -> IdSet {
        match self {
            Self::ResolveOnce => [FileId::MAX].into(),
            Self::KeepResolving => [FileId::MAX, FileId::MAX - 1].into(),
            Self::Index => [FileId::MAX - 2].into(),
            Self::ThrottleFiles => [FileId::MAX - 3].into(),
            Self::Share(Seat { number, shards }) => {
                let shards = shards.iter().map(|shard| FIRST_SHARD_ID + u64::from(shard));
                shards.chain([FIRST_SEAT_ID + u64::from(number)]).collect()
            }
        }
    }

    /// The reservation by which somebody is doing it.
    pub fn holder(self, state: &State, now: Time) -> Option<&Reservation> {
        let mut held = state.table.reserved.in_force(now).map(|(reservation, _)| reservation);
        held.find(|it| self.ids().is_subset(&it.files))
    }
}

impl Table {
    /// The head that the last view was made from, or a later one. It has the table's reservations.
    pub async fn last_head(&self) -> Result<Arc<Head>> {
        let log = self.lake.logs().log(self.id);
        match log.last_seen() {
            Some(head) => Ok(head),
            None => log.refresh().await,
        }
    }
}

/// One process's reservation of a chore. It lapses unless it is renewed.
#[derive(Debug)]
pub struct Lease {
    table: Table,
    chore: Chore,
    id: u64,
    /// When it last asked, for what throttle, and whether that was granted.
    asked: Option<(Instant, Option<Throttle>, bool)>,
}

impl Lease {
    /// Makes no request.
    pub fn new(table: &Table, chore: Chore) -> Self {
        let id = table.lake.logs().objects().env().random();
        Self { table: table.clone(), chore, id, asked: None }
    }

    /// The id of its reservations.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Takes or renews it, unless it has just done so. False if another process has the chore.
    pub async fn hold(&mut self, throttle: Option<Throttle>) -> Result<bool> {
        let is_fresh =
            |(at, its, _): &(Instant, _, _)| *its == throttle && at.elapsed() < RENEW_EVERY;
        if let Some((_, _, true)) = self.asked.filter(is_fresh) {
            return Ok(true);
        }
        let now = Instant::now();
        self.asked = Some((now, throttle, false));
        let is_granted = self.reserve(self.chore.ids(), throttle).await?;
        self.asked = Some((now, throttle, is_granted));
        Ok(is_granted)
    }

    /// Holds it for another chore from now on, in place of the last.
    pub async fn hold_for(&mut self, chore: Chore) -> Result<bool> {
        if std::mem::replace(&mut self.chore, chore) != chore {
            self.asked.iter_mut().for_each(|(_, _, is_granted)| *is_granted = false);
        }
        self.hold(None).await
    }

    /// Renews it while some work lasts, and then gives it up.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let throttle = self.asked.and_then(|(_, throttle, _)| throttle);
        let renew = async {
            loop {
                sleep(RENEW_EVERY).await;
                let _ = self.hold(throttle).await;
            }
        };
        let done = tokio::select! {
            biased;
            done = work => done,
            never = renew => never,
        };
        self.release().await;
        done
    }

    /// Gives it up, if it may be held. If this fails, it lapses by itself.
    pub async fn release(&mut self) {
        if self.asked.take().is_some() {
            let _ = self.reserve(IdSet::new(), None).await;
        }
    }

    async fn reserve(&self, files: IdSet, throttle: Option<Throttle>) -> Result<bool> {
        let (id, writer) = (self.id, self.table.lake.writer());
        let reservation = Reservation { id, files, seen: Version::MAX, lock: None, throttle };
        Ok(Box::pin(writer.record(self.table.id.into(), Action::Reserve(reservation)))
            .await?
            .is_ok())
    }
}
