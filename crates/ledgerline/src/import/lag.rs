//! Waits until a bucket's listing shows the files that were there when an import began.
//!
//! An empty marker is written after them all. A listing that shows it has caught up with them.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::Hedging;
use ledgerline_data::Source;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Lake, Result, invalid};

/// How a marker's name begins. Other programs pass over such names.
pub const MARKER: &str = "_ledgerline-listing-";
/// Where a lake keeps the objects that test its bucket.
const PROBES: &str = "lake/probes/";
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
const TIME_TO_DELETE: Duration = Duration::from_secs(2);

pub enum Listing {
    Current,
    /// It may hide files, for this reason.
    InDoubt(Error),
}

/// `source` is the folder at `uri`, in a bucket.
pub async fn wait_out(lake: &Lake, uri: &str, source: Source) -> Result<Listing> {
    let (scheme, _) = uri.split_once("://").unwrap_or_default();
    // Within one scheme, a handle reaches one store. So the lake's own folder can take the marker.
    let Source { objects, key: folder } = match lake.address().split_once("://") {
        Some((own, _)) if own == scheme => {
            Source { objects: lake.logs().objects().clone(), key: PROBES.to_owned() }
        }
        _ => source,
    };
    let just_before = format!("{folder}{MARKER}{:016x}", objects.env().random());
    let marker = format!("{just_before}.tmp");
    let patience = lake.writer().options().timeout;
    let wait = async {
        objects.put(&marker, Bytes::new(), Hedging::Idle).await?;
        let (written, mut lag) = (Instant::now(), Duration::ZERO);
        while !objects.list(&folder, Some(&just_before)).await?.iter().any(|it| it.key == marker) {
            lag = written.elapsed();
            if lag > patience {
                return Ok(Listing::InDoubt(Error::Unavailable(format!(
                    "the listing of {uri} lags by over {patience:?}, and may hide files: import a \
                     list of the files, or raise the timeout"
                ))));
            }
            sleep(BETWEEN_LOOKS).await;
        }
        // The part of the store that lists the files may be a little further behind.
        sleep(lag / 4).await;
        Ok(Listing::Current)
    };
    let waited = wait.await;
    // A writer need not have the right to delete, and an empty object does no harm.
    let _ = timeout(TIME_TO_DELETE, objects.bucket().delete(&[marker])).await;
    match waited {
        Err(Error::Denied(why)) if folder != PROBES => Ok(Listing::InDoubt(invalid(format!(
            "the listing of {uri} may hide new files, and its lag cannot be measured without \
             writing there ({why}): import a list of the files, or if it shows them all, as on \
             Amazon S3, Google Cloud Storage and Azure, pass --trust-listing or trust_listing=True"
        )))),
        waited => waited,
    }
}
