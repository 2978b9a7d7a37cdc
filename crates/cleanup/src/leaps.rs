//! Keeps cleanup from going by a folder's clock after it has leapt, until the user trusts it.

use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::{Error, Result};

use crate::{Options, Report};

/// Leaps of up to this much in all only make cleanup that late, as a bucket's wrong clock does.
const TOLERATED: Duration = Duration::from_mins(15);

/// Runs `vacuum`, unless the clock is in doubt. Then it fails if anything is due by that clock, and
/// in any case writes no record, which would date the log that far ahead for good.
pub async fn unless_leapt<F: Future<Output = Result<Report>>>(
    objects: &Objects,
    options: Options,
    vacuum: impl FnOnce(Options) -> F,
) -> Result<Report> {
    if options.trust_clock && !options.dry_run {
        objects.trust_clock().await?;
    }
    let lead = objects.look_for_leap(!options.dry_run).await?;
    // Boxed, or every caller up the stack would make room for it several times over.
    if options.trust_clock || lead <= TOLERATED {
        return Box::pin(vacuum(options)).await;
    }
    let due = Box::pin(vacuum(Options { dry_run: true, trust_clock: true, ..options })).await?;
    if due.versions_expired + due.pins_expired + due.tables_purged == 0
        && due.data_files + due.orphan_files == 0
    {
        return Ok(Report::default());
    }
    let minutes = lead.as_secs() / 60;
    Err(Error::InvalidInput(format!(
        "nothing was cleaned up: this machine's clock has leapt {} h {} min ahead, or the machine \
         was off for that long, or it does not tell its uptime. So history might expire early. If \
         the date and time are right, vacuum with trust_clock=True or --trust-clock, or set \
         LEDGERLINE_TRUST_CLOCK=1. If not, set the clock",
        minutes / 60,
        minutes % 60,
    )))
}
