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

mod admit;
mod answers;
mod callers;
mod gate;
mod lease;
mod rights;
mod tokens;

use std::sync::Arc;

use ledgerline::{Error, Lake};
use ledgerline_access::{Args, AuditLog, Issuer, Lender, Signer};
use tokio::sync::Semaphore;

pub use self::admit::admit;
pub use self::answers::{Answer, routes};
pub use self::callers::Caller;
pub use self::gate::Gate;
use self::lease::Lease;
pub use self::tokens::Tokens;

/// A change outlives its connection, so the limit on those does not bound them.
const CHANGES_AT_ONCE: u32 = 4096;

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
    audit: Option<Arc<AuditLog>>,
    /// Each change that has begun holds one.
    changes: Arc<Semaphore>,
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
        let audit = args.audit_log.as_deref().map(AuditLog::open).transpose()?.map(Arc::new);
        Ok(Self { tokens, users, audit, changes: Semaphore::new(CHANGES_AT_ONCE as usize).into() })
    }

    /// Fails if the store's token service would refuse every loan for its length.
    pub async fn check_lender(&self) -> Result<(), Error> {
        match self.users.as_ref().and_then(|it| it.lender.as_ref()) {
            Some(lender) => lender.check_lifetime().await,
            None => Ok(()),
        }
    }

    /// Waits for the changes that have begun, whose clients may have hung up.
    pub async fn finish_changes(&self) {
        drop(self.changes.acquire_many(CHANGES_AT_ONCE).await);
    }

    /// With one shared token, and no users.
    #[cfg(test)]
    pub fn local() -> Self {
        let changes = Semaphore::new(CHANGES_AT_ONCE as usize).into();
        Self { tokens: Tokens::new(None, None, None).unwrap(), users: None, audit: None, changes }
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
