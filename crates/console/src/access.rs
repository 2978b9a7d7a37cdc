//! Who may ask about the lake.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use ledgerline_format::{Error, Result};
use sha2::{Digest, Sha256};

/// Nothing slows a guesser down, so the token has to.
const SHORTEST_TOKEN: usize = 16;

pub enum Access {
    /// Anyone on this machine.
    Local,
    /// Whoever knows the token with this hash. Comparing hashes tells a stopwatch nothing.
    Token([u8; 32]),
}

impl Access {
    pub fn new(token: Option<&str>) -> Result<Self> {
        let Some(token) = token else { return Ok(Self::Local) };
        if token.len() < SHORTEST_TOKEN || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::InvalidInput(format!(
                "the token must be {SHORTEST_TOKEN} or more ASCII characters, without spaces"
            )));
        }
        Ok(Self::Token(Sha256::digest(token).into()))
    }

    pub fn check(&self, request: &Request) -> Result<(), StatusCode> {
        let header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        match self {
            Self::Token(hash) => {
                let given = header(header::AUTHORIZATION).and_then(|it| it.strip_prefix("Bearer "));
                let is_known = given.is_some_and(|token| Sha256::digest(token)[..] == hash[..]);
                is_known.then_some(()).ok_or(StatusCode::UNAUTHORIZED)
            }
            // Any web site can point its own name at 127.0.0.1, and have a browser here ask for it.
            Self::Local => {
                let host = header(header::HOST).and_then(|host| host.parse::<Authority>().ok());
                let host = host.as_ref().or(request.uri().authority()).map(Authority::host);
                host.is_some_and(is_loopback).then_some(()).ok_or(StatusCode::FORBIDDEN)
            }
        }
    }
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}
