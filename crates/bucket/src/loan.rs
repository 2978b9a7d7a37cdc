//! Short-lived keys for others, which the store's token service lends within a policy.

use std::time::Duration;

use ledgerline_format::Time;

/// A call of STS's `AssumeRole`.
#[derive(Clone, Debug)]
pub struct Loan {
    /// The role's ARN.
    pub role: String,
    /// What the store's own logs call the borrower.
    pub session: String,
    /// What the keys may do, in IAM's JSON. The role must allow that too.
    pub policy: String,
    /// How long they last.
    pub lifetime: Duration,
}

/// Keys that were lent.
#[derive(Clone)]
pub struct LentKeys {
    /// The access key's id.
    pub id: String,
    /// Its secret.
    pub secret: String,
    /// The session token.
    pub token: String,
    /// When they end, by the store's clock.
    pub expires: Time,
}

/// How another client of S3 reaches a bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Way {
    /// One that has been answering. None for Amazon's own.
    pub endpoint: Option<String>,
    /// Whether that endpoint names the bucket already.
    pub names_bucket: bool,
    /// What requests are signed for.
    pub region: String,
}
