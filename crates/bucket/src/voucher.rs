//! Requests that one process signs and another sends, so that the store itself judges the signer.

/// What a request does to its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Gets its first byte.
    Read,
    /// Puts it, empty.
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
}

/// What the store made of a voucher.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Redemption {
    /// It carried out the request. Nothing else shows a right.
    Granted,
    /// It has no such object to get.
    Missing,
    /// It refused.
    Refused,
    /// It was not asked: the voucher is for another address or another request, or this process has
    /// no way to have it judged.
    Foreign,
}
