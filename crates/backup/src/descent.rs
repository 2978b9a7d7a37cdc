//! Whether a lake is the one that a backup was made from.
//!
//! A replica may have its original's address, objects and dates, so a copier at a new endpoint cannot
//! tell it from a proxy. Only a copier at a known endpoint can, by reading what the other has written.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::backup::{ENDPOINTS, Phase, Round, round_key};
use ledgerline_format::{Error, Result, Site, Time, codec, layout};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::transfer::Transfer;

const APART: Duration = Duration::from_secs(2);

pub const GUEST_NOTICE: &str = "the backup was made through another endpoint. Until it has had a \
    round through that, or is told that the lake has moved, this copier takes nothing from it and \
    closes no time";

/// Where a round is copied from, as [`Round::sources`] and [`Round::founded`] say it.
#[derive(Clone, Debug, Default)]
pub struct Origin {
    pub sources: Vec<Site>,
    pub founded: Option<Time>,
}

/// What a copier may do to a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It reads the backup's lake.
    Known,
    /// It may be reading a replica, so it may add to the backup and take nothing away.
    Guest,
}

/// The endpoints through which copiers have written to a lake.
#[derive(Debug, Serialize, Deserialize)]
struct Endpoints {
    /// So that a store which is given a copy of this object does not go by it.
    founded: Time,
    hashes: BTreeSet<u64>,
}

// Of the second format, so that a lake which is not upgraded is not given one.
codec::kinds!(b'a' => Endpoints [2..=2]);

impl Origin {
    /// That of a copier's own lake.
    pub async fn of(transfer: &Transfer) -> Result<Self> {
        let founded = match transfer.site.endpoints.is_empty() {
            true => None,
            false => founded(transfer.source.objects()).await?,
        };
        Ok(Self { sources: sources(transfer).await?, founded })
    }

    /// Fails unless this lake may add to the backup whose last round this is.
    pub fn standing(&self, transfer: &Transfer, last: &Round) -> Result<Standing> {
        let Some(known) = last.sources.first() else {
            let why = "the backup there was made by an earlier release, or of a lake that was not \
                       yet upgraded, and takes no more rounds. It can still be read, or made a lake \
                       of its own by `ledgerline upgrade --take-over`. Back this lake up to a new place";
            return Err(Error::AlreadyExists(why.to_owned()));
        };
        let is_known = |site: &Site| last.sources.iter().any(|it| it.is_same(site));
        if transfer.options.moved || self.sources.iter().any(is_known) {
            return Ok(Standing::Known);
        } else if self.looks_like(last) {
            // Until its first round is saved, a backup has nothing to lose.
            return Ok(if last.phase == Phase::Begun { Standing::Known } else { Standing::Guest });
        }
        Err(Error::AlreadyExists(format!(
            "the backup there is of another lake, at {}: back this one up to a new place. If that \
             lake has moved here, and is no longer used there, pass --moved or moved=True once",
            known.told_from(&transfer.site)
        )))
    }

    /// Whether only their endpoints tell it from the source of a round.
    fn looks_like(&self, round: &Round) -> bool {
        let sites = self.sources.first().zip(round.sources.first());
        self.founded.is_some()
            && self.founded == round.founded
            && sites.is_some_and(|(own, theirs)| own.address == theirs.address)
    }

    /// What the round after `last` records. A known copier keeps the endpoints that were known, and
    /// adds those that it has `seen` to lead to its bucket.
    pub fn after(&self, last: &Round, standing: Standing, seen: &BTreeSet<u64>) -> Self {
        if standing == Standing::Guest {
            return Self { sources: last.sources.clone(), founded: last.founded };
        }
        let mut next = self.clone();
        let is_kept = last.phase != Phase::Begun && self.looks_like(last);
        let kept = last.sources.first().filter(|_| is_kept).into_iter();
        if let Some(own) = next.sources.first_mut() {
            own.endpoints.extend(kept.flat_map(|it| &it.endpoints).chain(seen));
        }
        next
    }

    /// The endpoints that copiers have left in the lake. If it `writes`, it leaves its own there.
    pub async fn meet_others(&self, transfer: &Transfer, writes: bool) -> Result<BTreeSet<u64>> {
        let Some(founded) = self.founded else { return Ok(BTreeSet::new()) };
        let (lake, own) = (transfer.source.objects(), &transfer.site.endpoints);
        let found = lake.read_advice::<Endpoints>(ENDPOINTS, Hedging::Normal).await?;
        let seen = found.filter(|it| it.founded == founded).map(|it| it.hashes).unwrap_or_default();
        if writes && !own.is_subset(&seen) {
            let all = codec::encode(&Endpoints { founded, hashes: own | &seen });
            if let Err(error) = lake.put(ENDPOINTS, all, Hedging::Idle).await {
                tracing::debug!(%error, "other copiers cannot learn of this one's endpoints");
            }
        }
        Ok(seen)
    }
}

/// The sites whose history the original has: its own, and while it is a backup, those of its sources.
pub async fn sources(transfer: &Transfer) -> Result<Vec<Site>> {
    let last = transfer.source.objects().last_round().await?;
    let live = last.filter(|(_, round)| round.phase != Phase::Ended);
    let mut sources = live.map_or_else(Vec::new, |(_, round)| round.sources.clone());
    sources.retain(|it| !it.is_same(&transfer.site));
    sources.insert(0, transfer.site.clone());
    Ok(sources)
}

/// The store's date on a lake's first object. Every way to one store shows the same.
async fn founded(objects: &Objects) -> Result<Option<Time>> {
    for key in [layout::MARKER.to_owned(), round_key(0)] {
        if let Some(found) = objects.get(&key, None, Hedging::Normal).await? {
            // Dates are rounded, so a copy that is made after this round must be made later than that.
            sleep((found.modified + APART).since(objects.now_or_earlier()).min(APART)).await;
            return Ok(Some(found.modified));
        }
    }
    Ok(None)
}

pub fn another_lake() -> Error {
    let why = "the backup there is of another lake: back this one up to a new place";
    Error::AlreadyExists(why.to_owned())
}
