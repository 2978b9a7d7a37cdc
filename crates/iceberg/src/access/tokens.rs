//! The two shared tokens, each of which is for the whole lake.

use axum::extract::Request;
use ledgerline::Error;
use ledgerline_serve::Access;

use crate::failure::{Failure, Result};

#[derive(Clone, Copy)]
pub struct Tokens {
    write: Option<Access>,
    read: Option<Access>,
    /// Whether the server may face the network.
    pub door: Access,
}

impl Tokens {
    /// A catalog with a `signing_key` has users, and so is never open to the whole machine.
    pub fn new(
        write: Option<&str>,
        read: Option<&str>,
        signing_key: Option<&str>,
    ) -> Result<Self, Error> {
        if write.is_some() && write == read {
            return Err(Error::InvalidInput("the two tokens must differ".into()));
        }
        let door = Access::new(read.or(write).or(signing_key))?;
        let shared = |token: Option<&str>| token.map(|it| Access::new(Some(it))).transpose();
        let local = (!door.authenticates()).then_some(door);
        Ok(Self { write: shared(write)?.or(local), read: shared(read)?, door })
    }

    /// Which of the two a request bears, if either.
    pub fn admit(&self, request: &Request, writes: bool) -> Result<Option<&'static str>> {
        let bears = |token: Option<Access>| token.is_some_and(|it| it.check(request).is_ok());
        if bears(self.write) {
            Ok(Some("write"))
        } else if bears(self.read) {
            if writes { Err(Failure::ReadOnly) } else { Ok(Some("read")) }
        } else if self.door.authenticates() {
            Ok(None)
        } else {
            Err(Failure::NotLocal)
        }
    }
}
