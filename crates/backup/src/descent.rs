//! Whether a lake is the one that a backup was made from.

use ledgerline_bucket::Objects;
use ledgerline_format::backup::{Origin, Phase, Round, round_key};
use ledgerline_format::{Error, Result};

use super::transfer::Transfer;

/// How a lake stands to a backup that it may add to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Descent {
    /// What the next round records.
    pub origin: Origin,
    /// Whether a log may go on from a floor. If not, each must show by its segments that it goes on
    /// from the backup's.
    pub may_skip: bool,
}

impl Descent {
    /// Fails if the backup, whose last round this is, belongs to another lake.
    pub async fn of(transfer: &Transfer, last: Option<&Round>) -> Result<Self> {
        let (source, copy) = (transfer.source.objects(), transfer.copy.objects());
        let (own, ended) = identify(source, transfer.address).await?;
        let Some(known) = last.and_then(|it| it.origin) else {
            // An earlier release did not say whether it copied a clone or that clone's original.
            let may_skip = match ended.filter(|_| last.is_some()) {
                Some(ended) => source.round_date(ended).await? <= copy.round_date(0).await?,
                None => true,
            };
            return Ok(Self { origin: own, may_skip });
        };
        if own.lake != known.lake && own.place != known.place {
            return Err(another_lake());
        }
        let origin = Origin { place: known.place, ..own };
        Ok(Self { origin, may_skip: own.address == known.address })
    }
}

/// A lake's identity, and the round that ended it if it once was a backup.
async fn identify(source: &Objects, address: u64) -> Result<(Origin, Option<u64>)> {
    let Some((number, last)) = source.last_round().await? else {
        return Ok((Origin { lake: 0, place: 0, address }, None));
    };
    let place = match source.read_named::<Round>(&round_key(0)).await {
        // The round that ended a backup tells its place from all others too.
        Err(Error::Corrupt { .. }) if last.phase == Phase::Ended => last.id,
        first => first?.id,
    };
    Ok(match last.phase {
        Phase::Ended => (Origin { lake: last.id, place, address }, Some(number)),
        _ => (Origin { lake: last.origin.map_or(0, |it| it.lake), place, address }, None),
    })
}

pub fn another_lake() -> Error {
    let why = "the backup there is of another lake: back this one up to a new place";
    Error::AlreadyExists(why.to_owned())
}
