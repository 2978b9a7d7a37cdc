//! Who may do what.

use axum::extract::Request;
use ledgerline::Error;
use ledgerline_serve::Access;

use crate::failure::{Failure, Result};

#[derive(Clone, Copy)]
pub struct Tokens {
    /// None if there is only a token for reading.
    write: Option<Access>,
    pub read: Access,
}

impl Tokens {
    pub fn new(write: Option<&str>, read: Option<&str>) -> Result<Self, Error> {
        if write.is_some() && write == read {
            return Err(Error::InvalidInput("the two tokens must differ".into()));
        }
        let is_read_only = write.is_none() && read.is_some();
        let read = Access::new(read.or(write))?;
        Ok(Self { write: Some(Access::new(write)?).filter(|_| !is_read_only), read })
    }

    fn are_required(&self) -> bool {
        self.read.authenticates()
    }

    pub fn admit(&self, request: &Request, writes: bool) -> Result<()> {
        if self.write.is_some_and(|write| write.check(request).is_ok()) {
            return Ok(());
        }
        match self.read.check(request) {
            Ok(()) if !writes => Ok(()),
            Ok(()) => Err(Failure::ReadOnly),
            Err(_) if self.are_required() => Err(Failure::NoToken),
            Err(_) => Err(Failure::NotLocal),
        }
    }
}
