//! Who may do what. See `spec/catalog.md`.
//!
//! ```text
//! admit ─ callers   whose token it is: one of the two shared ones, or a user's
//!       └ gate      a handler's only way to the catalog, by naming the right that it needs
//!           ├ rights    the judgement, by the grants in a lease of the lake log's head
//!           └ answers   what leaves with a table's metadata: a handle's token, and lent keys
//! ```
//!
//! A name may pass to another table at any moment. So whatever is read or changed is judged by its id.

mod answers;
mod callers;
mod gate;
mod lease;
mod rights;
mod tokens;

use std::sync::Arc;

use axum::extract::Request;
use axum::http::{Method, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use chrono::{DateTime, SecondsFormat};
use ledgerline::{Error, Lake, Time};
use ledgerline_access::{Args, AuditLog, Issuer, Lender, Signer};
use serde_json::{Value, json};

pub use self::answers::{Answer, routes};
pub use self::callers::Caller;
pub use self::gate::Gate;
use self::lease::Lease;
pub use self::tokens::Tokens;
use crate::failure::{Failure, Refused};
use crate::{Catalog, settings};

/// A stranger chooses the path.
const LONGEST_PATH_LOGGED: usize = 1024;

/// What a catalog that has users needs for them.
pub struct Users {
    signer: Signer,
    issuer: Option<Arc<Issuer>>,
    lender: Option<Lender>,
    lease: Lease,
    session_lifetime: std::time::Duration,
}

/// All by which a catalog judges requests.
pub struct Access {
    tokens: Tokens,
    users: Option<Users>,
    audit: Option<AuditLog>,
}

impl Access {
    /// Makes no request.
    pub fn new(tokens: Tokens, args: &Args, lake: &Lake) -> Result<Self, Error> {
        let users = |key: &String| {
            let issuer = args.oidc_issuer.as_ref().zip(args.oidc_audience.as_ref());
            let issuer = issuer.map(|(url, audience)| Issuer::new(url, audience, &args.oidc_claim));
            let lender = Lender::new(args, lake.logs().objects(), lake.uri())?;
            if lender.is_none() {
                tracing::warn!("no keys are lent without --lend-role, so users need their own");
            }
            Ok::<_, Error>(Users {
                signer: Signer::new(key, lake.address())?,
                issuer: issuer.transpose()?.map(Arc::new),
                lender,
                lease: Lease::new(lake.clone()),
                session_lifetime: args.session_lifetime,
            })
        };
        let users = args.signing_key.as_ref().map(users).transpose()?;
        Ok(Self {
            tokens,
            users,
            audit: args.audit_log.as_deref().map(AuditLog::open).transpose()?,
        })
    }

    /// With one shared token, and no users.
    #[cfg(test)]
    pub fn local() -> Self {
        Self { tokens: Tokens::new(None, None, None).unwrap(), users: None, audit: None }
    }

    /// Whether it lends keys.
    pub fn lends(&self) -> bool {
        self.users.as_ref().is_some_and(|it| it.lender.is_some())
    }

    /// Keeps the grants at hand while users come. It never ends.
    pub async fn keep_grants(&self) {
        match &self.users {
            Some(users) => users.lease.keep().await,
            None => std::future::pending().await,
        }
    }
}

/// Answers a request as its caller's, and logs that. A change is also logged before it begins, since
/// it may be saved by a server that does not live to answer.
pub async fn admit(catalog: &Catalog, mut request: Request, next: Next, writes: bool) -> Response {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let log = |caller: Option<&Caller>, response: Option<&Response>| {
        let Some(log) = &catalog.access.audit else { return Ok(()) };
        let event = event(catalog.lake.logs().objects().now(), (&method, &uri), caller, response);
        let unlogged = |error| format!("the audit log cannot be written: {error}");
        log.write(&event).map_err(|error| Failure::from(Error::Unavailable(unlogged(error))))
    };
    let (caller, response) = match catalog.identify(&mut request, writes).await {
        Ok(caller) => {
            let caller = Arc::new(caller);
            request.extensions_mut().insert(Gate::new(catalog.for_caller(caller.clone())));
            let begin = || {
                settings::check_writing(request.headers()).and_then(|()| log(Some(&caller), None))
            };
            let response = match writes.then(begin) {
                Some(Err(failure)) => failure.into_response(),
                _ => next.run(request).await,
            };
            (Some(caller), response)
        }
        Err(failure) => (None, settings::advise(failure, request.headers()).into_response()),
    };
    match log(caller.as_deref(), Some(&response)) {
        Ok(()) => response,
        Err(failure) if writes => Failure::Unknown(failure.to_string()).into_response(),
        Err(failure) => failure.into_response(),
    }
}

fn event(
    now: Time,
    (method, uri): (&Method, &Uri),
    caller: Option<&Caller>,
    response: Option<&Response>,
) -> Value {
    let (now, path) = (DateTime::from_timestamp_micros(now.0).unwrap_or_default(), uri.path());
    let mut event = caller.map_or(json!({}), Caller::account);
    event["time"] = now.to_rfc3339_opts(SecondsFormat::Micros, true).into();
    event["method"] = method.as_str().into();
    event["path"] = path[..path.floor_char_boundary(LONGEST_PATH_LOGGED)].into();
    event["status"] = response.map(|it| it.status().as_u16()).into();
    if let Some(Refused(why)) = response.and_then(|it| it.extensions().get()) {
        event["refused"] = why.as_str().into();
    }
    event
}
