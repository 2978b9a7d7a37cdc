//! Who may ask a server for anything but its health.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use ledgerline_format::{Error, Result};
use sha2::{Digest, Sha256};

/// Nothing slows a guesser down, so the token has to.
const SHORTEST_TOKEN: usize = 16;

/// Who is let in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Anyone on this machine.
    Local,
    /// Whoever knows the token with this hash. Comparing hashes leaks nothing through timing.
    Token([u8; 32]),
}

impl Access {
    /// For those who know the token, or without one for this machine.
    pub fn new(token: Option<&str>) -> Result<Self> {
        let Some(token) = token else { return Ok(Self::Local) };
        if token.len() < SHORTEST_TOKEN || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::InvalidInput(format!(
                "a token must be {SHORTEST_TOKEN} or more ASCII characters, without spaces"
            )));
        }
        Ok(Self::Token(Sha256::digest(token).into()))
    }

    /// Whether it asks for a token, and so may face the network.
    pub fn authenticates(self) -> bool {
        self != Self::Local
    }

    /// Gives the status with which to refuse a request, unless it may pass.
    pub fn check(self, request: &Request) -> Result<(), StatusCode> {
        match self {
            Self::Token(hash) => {
                let given = bearer(request.headers()).map(Sha256::digest);
                let is_known = given.is_some_and(|given| given[..] == hash);
                is_known.then_some(()).ok_or(StatusCode::UNAUTHORIZED)
            }
            // Any web site can point its own name at 127.0.0.1, and have a browser here ask for it.
            Self::Local => {
                let host = request.headers().get(header::HOST);
                let host = host.and_then(|host| Authority::try_from(host.as_bytes()).ok());
                let host = host.as_ref().or(request.uri().authority()).map(Authority::host);
                host.is_some_and(is_loopback).then_some(()).ok_or(StatusCode::FORBIDDEN)
            }
        }
    }
}

/// The token in a request's `Authorization` header.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}
