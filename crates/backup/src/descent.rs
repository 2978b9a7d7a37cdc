//! Whether a lake is the one that a backup was made from.

use std::time::Duration;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::backup::{Phase, Round, round_key};
use ledgerline_format::{Error, Result, Site, Time, layout};
use tokio::time::sleep;

use super::transfer::Transfer;

const APART: Duration = Duration::from_secs(2);

/// The sites whose history the original has: its own, and while it is a backup, those of its sources.
pub async fn sources(transfer: &Transfer) -> Result<Vec<Site>> {
    let last = transfer.source.objects().last_round().await?;
    let live = last.filter(|(_, round)| round.phase != Phase::Ended);
    let mut sources = live.map_or_else(Vec::new, |(_, round)| round.sources.clone());
    let mut own = transfer.site.clone();
    if !own.endpoints.is_empty() {
        own.endpoints
            .extend(founded(transfer.source.objects()).await?.map(|it| it.0.unsigned_abs()));
    }
    sources.retain(|it| !it.is_same(&own));
    sources.insert(0, own);
    Ok(sources)
}

/// The store's date on a lake's first object. It counts as one more endpoint, since every way to one
/// store shows the same, and a store that is given a copy dates that anew.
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

/// Fails unless a lake with these `sources` may add to the backup whose last round this is.
pub fn check_may_follow(transfer: &Transfer, sources: &[Site], last: &Round) -> Result<()> {
    let Some(known) = last.sources.first() else {
        let why = "the backup there was made by an earlier release, or of a lake that was not yet \
                   upgraded, and takes no more rounds. It can still be read, or made a lake of its \
                   own by `ledgerline upgrade --take-over`. Back this lake up to a new place";
        return Err(Error::AlreadyExists(why.to_owned()));
    };
    let is_known = |site: &Site| last.sources.iter().any(|it| it.is_same(site));
    if transfer.options.moved || sources.iter().any(is_known) {
        return Ok(());
    }
    Err(Error::AlreadyExists(format!(
        "the backup there is of another lake, at {}: back this one up to a new place. If that lake \
         has moved here, and is no longer used there, pass --moved or moved=True once",
        known.told_from(&transfer.site)
    )))
}

pub fn another_lake() -> Error {
    let why = "the backup there is of another lake: back this one up to a new place";
    Error::AlreadyExists(why.to_owned())
}
