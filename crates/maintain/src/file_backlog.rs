//! Slowing a table's writers while they add small files faster than those are merged.

use std::convert::Infallible;

use ledgerline::Table;
use ledgerline::chore::{Chore, Lease};
use ledgerline_format::{LEASE, Throttle};
use tokio::time::{Instant, sleep};

use super::backpressure::Backpressure;
use super::table::Places;

/// What a maintainer remembers of a table once it has found too many such files there.
#[derive(Debug)]
pub struct FileBacklog {
    pressure: Backpressure,
    lease: Lease,
    throttle: Option<Throttle>,
}

impl FileBacklog {
    /// Runs beside a visit. One that is soon over has kept up, and costs no request here.
    pub async fn watch(
        known: &mut Option<Box<Self>>,
        table: &Table,
        places: &Places,
    ) -> Infallible {
        let limit = places.limits.files;
        loop {
            if known.is_none() {
                sleep(LEASE / 3).await;
            }
            let files = table.light_compactor().files_due(limit / 2).await.unwrap_or_default();
            if files <= limit && known.is_none() {
                continue;
            }
            let it = known.get_or_insert_with(|| {
                let lease = Lease::new(table, Chore::ThrottleFiles);
                Box::new(Self { pressure: Backpressure::new(limit), lease, throttle: None })
            });
            let next = it.pressure.rate_at(files, Instant::now()).map(Throttle::Commits);
            places.note_throttle(table, std::mem::replace(&mut it.throttle, next), next, files);
            if next.is_some() {
                let _ = it.lease.hold(next).await;
            } else if files <= limit {
                it.lease.release().await;
                *known = None;
                continue;
            }
            sleep(LEASE / 3).await;
        }
    }
}
