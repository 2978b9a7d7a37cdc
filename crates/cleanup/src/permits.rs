//! Writers' permits that no relay has deleted, because none read them or it stopped.

use std::time::Duration;

use ledgerline_format::{Result, layout};

use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};

/// A permit counts for a minute. To delete one too soon only makes its writer put it again.
const LEAST_AGE: Duration = Duration::from_hours(1);

impl Sweep<'_> {
    pub async fn sweep_permits(&mut self) -> Result<()> {
        let (log, before) = (self.log.id(), self.now() - LEAST_AGE);
        let is_old = |key: &str, written| layout::is_permit(log, key) && written < before;
        self.delete_listed(Kind::Metadata, Listing::all(log, layout::PERMITS), is_old).await
    }
}
