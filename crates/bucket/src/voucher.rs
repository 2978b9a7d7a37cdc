//! Requests that one process signs and another sends, so that the store itself judges the signer.

use bytes::Bytes;

use crate::Object;

/// How much of an object a voucher gets. Any object of a log has random bytes by then.
pub(crate) const READ_BYTES: u64 = 256;

/// What a request does to its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Gets its start.
    Read,
    /// Puts it.
    Write,
}

/// The request that a voucher is for. Its signer and its sender each work this out for themselves.
#[derive(Clone, Debug)]
pub struct Errand {
    /// What it does.
    pub access: Access,
    /// To which object. The key has no character that a URL would escape.
    pub key: String,
    /// Letters and digits that are signed too where the store allows it, so that the voucher serves
    /// nothing else.
    pub purpose: String,
    /// What a put puts. That is not signed, so the sender chooses it.
    pub body: Bytes,
}

/// What the store made of a voucher.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Redemption {
    /// It carried out the request, and gave this to a get. Nothing else shows a right.
    Granted(Option<Object>),
    /// It has no such object to get.
    Missing,
    /// It refused.
    Refused,
    /// It was not asked: the voucher is for another address or another request, or this process has
    /// no way to have it judged.
    Foreign,
}
