//! Who may do what.

use ledgerline::Error;
use sha2::{Digest, Sha256};

use crate::failure::{Failure, Result};

/// Digests, so that the time which a comparison takes says nothing of a token.
#[derive(Clone, Copy)]
pub struct Tokens {
    write: Option<[u8; 32]>,
    read: Option<[u8; 32]>,
}

fn digest(token: &str) -> [u8; 32] {
    Sha256::digest(token).into()
}

impl Tokens {
    pub fn new(write: Option<&str>, read: Option<&str>) -> Result<Self, Error> {
        if [write, read].contains(&Some("")) || write.is_some() && write == read {
            return Err(Error::InvalidInput("the tokens must differ, and not be empty".into()));
        }
        Ok(Self { write: write.map(digest), read: read.map(digest) })
    }

    pub fn are_required(&self) -> bool {
        self.write.or(self.read).is_some()
    }

    /// Judges a request by its `Authorization` header.
    pub fn admit(&self, authorization: Option<&str>, writes: bool) -> Result<()> {
        if !self.are_required() {
            return Ok(());
        }
        match authorization.and_then(|header| header.strip_prefix("Bearer ")).map(digest) {
            given @ Some(_) if given == self.write || given == self.read && !writes => Ok(()),
            given @ Some(_) if given == self.read => Err(Failure::ReadOnly),
            _ => Err(Failure::NoToken),
        }
    }
}
