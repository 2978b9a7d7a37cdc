//! Waiting for a transaction that an earlier release has committed to get its version in a table (R21).
//!
//! Those releases wrote a verdict beside the segments that close its open parts, and it may land first.
//! Other tables may then show the transaction, so a reader of this one reads on until it does too.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{Error, Result, Verdict};

use super::Head;
use crate::{Log, Logs};

/// The segment is usually on its way. After so many looks, its committer is taken for dead.
const LOOKS: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(10);

impl Logs {
    /// `head`, or else a later one in which no part is open whose verdict names no place for it.
    pub async fn placed(
        &self,
        log: &Log,
        head: Arc<Head>,
        verdicts: &[Verdict],
    ) -> Result<Arc<Head>> {
        let Some(txn) = head.state.unplaced(verdicts) else { return Ok(head) };
        for look in 0..LOOKS {
            let later = log.refresh().await?;
            if later.state.position > head.state.position && !later.state.has_open(txn) {
                return Ok(later);
            }
            log.objects.pause(FIRST_PAUSE * (1 << look)).await;
        }
        let why = "a transaction is saved, but the relay of an older release stopped before it had a \
                   version in this table. Run `ledgerline upgrade`, or write to the table";
        Err(Error::Unavailable(why.to_owned()))
    }
}
