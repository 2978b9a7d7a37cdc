//! Making a table ready to become a subscriber's output (R20).
//!
//! The record names its output before the first commit there, which may never be saved. So that
//! table must be able to hold the place, and its purge must find the record without an offset.

use ledgerline_commit::explain;
use ledgerline_format::place::{PlaceKey, Reached};
use ledgerline_format::{MOST_OFFSETS, Refusal};
use ledgerline_log::Output;

use crate::{Error, Lake, Result, TableId, invalid};

impl Lake {
    /// Whether the table was seen live and ready for this place. If not, it is ready at the next look.
    pub(super) async fn prepare_output(
        &self,
        output: TableId,
        key: &PlaceKey,
        reached: Reached,
    ) -> Result<bool> {
        let Output::Live(head) = self.logs().output(Some(output)).await? else {
            return Err(output_dropped());
        };
        let table = &head.state.table;
        let name = table.name.as_deref().map_or_else(|| output.to_string(), str::to_owned);
        if !table.has_room_for(&table.moving_place(key, reached)) {
            return Err(invalid(format!(
                "{name:?} holds {MOST_OFFSETS} offsets at most, and has no room for a subscriber's \
                 place: remove those that are no longer used"
            )));
        }
        let Some(claim) = table.missing_claim(key.table) else { return Ok(true) };
        match self.writer().record(output.into(), claim).await? {
            Ok(_) | Err(Refusal::Conflict(..)) => Ok(false),
            Err(refusal) => Err(explain(&name, refusal)),
        }
    }
}

pub(super) fn output_dropped() -> Error {
    Error::NotFound("a table that the transaction writes to was dropped".to_owned())
}
