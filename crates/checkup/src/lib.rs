//! Tries a user's own bucket: its contract, its signed requests, and a stream of commits.
//!
//! All of it happens under a fresh random prefix, which is emptied at the end.

mod load;
mod scratch;
mod tally;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline::{Error, Result};
use ledgerline_bucket::{Access, Errand, Hedging, Redemption, contract};
use serde::Serialize;

pub use self::load::{Load, Measured};
use self::scratch::Scratch;
pub use self::tally::Requests;

/// For how long a listing may lag, or a request keep failing.
const PATIENCE: Duration = Duration::from_secs(30);

/// What was found.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The prefix that it used.
    pub place: String,
    /// All that a lake needs.
    pub promises: Vec<Promise>,
    /// Whether a relay can have the store judge its callers' requests. A lake works without that.
    pub signed_requests: bool,
    /// None if the bucket broke its contract.
    pub commits: Option<Measured>,
    /// Why the prefix may not be empty, if it may not.
    pub left_behind: Option<String>,
}

/// One thing that a lake needs.
#[derive(Debug, Serialize)]
pub struct Promise {
    /// What should happen.
    pub promise: &'static str,
    /// What happened instead, if it did not hold.
    pub breach: Option<String>,
}

impl Report {
    /// Whether every promise held.
    pub fn has_held(&self) -> bool {
        self.promises.iter().all(|it| it.breach.is_none())
    }
}

/// Runs it all under a new prefix of `uri`, unless `stop` comes first. `begins` hears of each step.
pub async fn check(
    uri: &str,
    storage_options: BTreeMap<String, String>,
    load: &Load,
    begins: impl Fn(&str),
    stop: impl Future<Output = ()>,
) -> Result<Report> {
    let scratch = Scratch::under(uri, storage_options).await?;
    let report = tokio::select! {
        report = run(&scratch, load, &begins) => report,
        () = stop => Err(Error::Unavailable("the check was interrupted".to_owned())),
    };
    begins("Deleting what it wrote");
    let left_behind = scratch.empty().await.err().map(|error| error.to_string());
    match (report, left_behind) {
        (Ok(report), left_behind) => Ok(Report { left_behind, ..report }),
        (Err(error), None) => Err(error),
        (Err(error), Some(_)) => {
            Err(Error::Indeterminate(format!("{error}. Delete what is left in {}", scratch.uri())))
        }
    }
}

async fn run(scratch: &Scratch, load: &Load, begins: impl Fn(&str)) -> Result<Report> {
    begins(&format!("Trying the bucket's contract in {}", scratch.uri()));
    let clauses = contract::check(scratch.open()?, PATIENCE).await?.into_iter();
    let promises = clauses.map(|it| Promise { promise: it.promise, breach: it.outcome.err() });
    let mut report = Report {
        place: scratch.uri().to_owned(),
        promises: promises.collect(),
        signed_requests: false,
        commits: None,
        left_behind: None,
    };
    if report.has_held() {
        report.signed_requests = takes_signed_requests(scratch).await?;
        begins(&format!("Offering {} commits a second for {} s", load.rate, load.seconds));
        let (measured, promises) = load.run(scratch).await?;
        report.commits = Some(measured);
        report.promises.extend(promises);
    }
    Ok(report)
}

/// Whether the store carries out a get and a put that another handle has signed, and only as signed.
async fn takes_signed_requests(scratch: &Scratch) -> Result<bool> {
    let (signer, sender) = (scratch.open()?, scratch.objects()?);
    let errand = |access, key: &str| Errand {
        access,
        key: key.to_owned(),
        purpose: "check".to_owned(),
        body: Bytes::from_static(b"signed"),
    };
    let (put, get) = (errand(Access::Write, "signed"), errand(Access::Read, "signed"));
    for (sent, signed) in [(&put, &get), (&put, &put), (&get, &get)] {
        let Some(voucher) = signer.sign(signed).await else { return Ok(false) };
        let answer = sender.redeem(sent, &voucher, Hedging::Normal).await?;
        if matches!(answer, Redemption::Granted(_)) != (sent.access == signed.access) {
            return Ok(false);
        }
    }
    Ok(true)
}
