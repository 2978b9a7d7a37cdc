//! Writing again the round that made a backup a lake of its own.

use std::collections::BTreeSet;

use ledgerline_bucket::Hedging::Normal;
use ledgerline_cleanup::steps::number;
use ledgerline_format::backup::{Flagged, Phase, Round, round_key};
use ledgerline_format::{Error, LogId, Result, TableId, codec, layout};

use super::{Repair, each};

impl Repair {
    /// Reads the rounds. A damaged last one is known to have ended the backup only if a log has a
    /// bookmark that no copier wrote.
    pub(super) async fn open_rounds(&mut self, tables: &BTreeSet<TableId>) -> Result<()> {
        let objects = &self.logs.objects().clone();
        let Err(damage) = objects.last_round().await else { return Ok(()) };
        let Error::Corrupt { key, .. } = &damage else { return Err(damage) };
        let Some(before) = number(key, 0).and_then(|it| it.checked_sub(1)) else {
            return Err(damage);
        };
        let is_written = async |log: LogId| {
            match objects.read::<Flagged>(&layout::bookmark(log), Normal).await {
                // Whoever meets the flag reads the rounds.
                Err(Error::Corrupt { .. }) => Ok(false),
                bookmark => Ok(bookmark?.is_some_and(|it| !it.backup)),
            }
        };
        let logs = tables.iter().copied().map(LogId::from).chain([LogId::Lake]);
        if !each(logs.map(is_written)).await?.contains(&true) {
            return Err(damage);
        }
        let Round { stopped, .. } = objects.read_named(&round_key(before)).await?;
        let ended = Round { stopped, ..Round::new(objects.env().random(), Phase::Ended) };
        objects.put(key, codec::encode(&ended), Normal).await?;
        self.did(format!("the damaged {key} is written again"));
        objects.last_round().await.map(drop)
    }
}
