//! Pins whose maker died before it gave them their name. Nobody can see or release those.

use std::time::Duration;

use ledgerline_format::{Action, Fence, LogId, Pin, Result, State};
use ledgerline_log::Head;

use crate::agreement::{check_has_verdicts, check_repaired};
use crate::end::check_end_of_lake;
use crate::lake::RETENTION;
use crate::sweep::Sweep;

/// How long a pin's maker has to name it.
pub const NAMING_GRACE: Duration = Duration::from_hours(6);

impl Sweep<'_> {
    /// A table's pins that have no name, and never will have.
    pub async fn nameless_pins(&self, head: &Head) -> Result<Vec<Pin>> {
        let (lake, stamp) = (self.logs.lake(), self.now() - RETENTION);
        let is_overdue = |pin: &&Pin| pin.named_by.is_some_and(|by| by < stamp);
        let mut pins = Vec::from_iter(head.state.table.pins.values().filter(is_overdue).cloned());
        if !pins.is_empty() {
            keep_nameless(&mut pins, &lake.recent(RETENTION).await?.state);
        }
        if pins.is_empty() {
            return Ok(pins);
        }
        check_end_of_lake(self.logs).await?;
        check_has_verdicts(&lake.refresh().await?.state, &head.state)?;
        // Last, since a repair that has mended the lake log may have yet to name them.
        check_repaired(self.objects).await?;
        // Their maker may only be paused. Behind this fence it is refused.
        let fence = Action::Fence(Fence { stamp, ..Fence::default() });
        Sweep::begin(self.writer, LogId::Lake, self.options).await?.record(fence).await?;
        keep_nameless(&mut pins, &lake.refresh().await?.state);
        Ok(pins)
    }
}

fn keep_nameless(pins: &mut Vec<Pin>, lake: &State) {
    pins.retain(|pin| lake.catalog.pins.values().all(|named| named.id != pin.id));
}
