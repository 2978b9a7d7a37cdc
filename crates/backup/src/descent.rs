//! Whether a lake is the one that a backup was made from.

use ledgerline_format::backup::{Phase, Round};
use ledgerline_format::{Error, Result, Site};

use super::transfer::Transfer;

/// The sites whose history the original has: its own, and while it is a backup, those of its sources.
pub async fn sources(transfer: &Transfer) -> Result<Vec<Site>> {
    let last = transfer.source.objects().last_round().await?;
    let live = last.filter(|(_, round)| round.phase != Phase::Ended);
    let mut sources = live.map_or_else(Vec::new, |(_, round)| round.sources.clone());
    sources.retain(|it| !it.is_same(&transfer.site));
    sources.insert(0, transfer.site.clone());
    Ok(sources)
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
        "the backup there is of another lake, at {}: back this one up to a new place. If this is \
         that lake, which has moved or is now reached another way, pass --moved or moved=True once",
        known.told_from(&transfer.site)
    )))
}

pub fn another_lake() -> Error {
    let why = "the backup there is of another lake: back this one up to a new place";
    Error::AlreadyExists(why.to_owned())
}
