//! Tests whether a bucket's listing shows new objects at once, with an empty marker.
//!
//! A listing that lags for one key may lag for any length of time for another, so no wait would do.

use std::time::Duration;

use bytes::Bytes;
use ledgerline::{Error, Lake, Result};
use ledgerline_bucket::Hedging;
use ledgerline_data::Source;
use tokio::time::timeout;

use crate::invalid;

/// How a marker's name begins. Other programs pass over such names.
pub const MARKER: &str = "_ledgerline-listing-";
/// Where a lake keeps the objects that test its bucket.
const PROBES: &str = "lake/probes/";
const TIME_TO_DELETE: Duration = Duration::from_secs(2);

pub enum Listing {
    Current,
    /// It could not be tested, for this reason.
    InDoubt(Error),
}

/// Fails if the listing lags. `source` is the folder at `uri`, in a bucket.
pub async fn test(lake: &Lake, uri: &str, source: Source) -> Result<Listing> {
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
    let test = async {
        objects.put(&marker, Bytes::new(), Hedging::Idle).await?;
        if objects.list(&folder, Some(&just_before)).await?.iter().any(|it| it.key == marker) {
            return Ok(Listing::Current);
        }
        Err(invalid(format!(
            "the listing of {uri} lags, and may hide files: import a list of the files, or once \
             you have seen that it shows them all, pass --trust-listing or trust_listing=True"
        )))
    };
    let tested = test.await;
    // A writer need not have the right to delete, and an empty object does no harm.
    let _ = timeout(TIME_TO_DELETE, objects.bucket().delete(&[marker])).await;
    match tested {
        Err(Error::Denied(why)) if folder != PROBES => Ok(Listing::InDoubt(invalid(format!(
            "the listing of {uri} may hide new files, and its lag cannot be measured without \
             writing there ({why}): import a list of the files, or if it shows them all, as on \
             Amazon S3, Google Cloud Storage and Azure, pass --trust-listing or trust_listing=True"
        )))),
        tested => tested,
    }
}
