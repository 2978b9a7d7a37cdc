//! Keys for one user and one table, which are lent again until half of their life is over.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::{Failure, LentKeys, Loan, Objects};
use ledgerline_format::{Error, Result};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::imports::plain_path;
use crate::{Args, Reach};

/// Each takes one or two kilobytes.
const LOANS_REMEMBERED: NonZeroUsize = NonZeroUsize::new(32_768).unwrap();
const LONGEST_SESSION_NAME: usize = 64;

/// With when it was first asked for. All who ask at once share one call.
type Slot = (Instant, Arc<OnceCell<LentKeys>>);

/// Borrows keys from the store's token service.
pub struct Lender {
    objects: Objects,
    lake: String,
    role: String,
    lifetime: Duration,
    endpoint: Option<String>,
    loans: Mutex<LruCache<Reach, Slot>>,
}

impl Lender {
    /// None if no role is given. `lake` is the URI of those objects. Makes no request.
    pub fn new(args: &Args, objects: &Objects, lake: &str) -> Result<Option<Self>> {
        let Some(role) = args.lend_role.clone() else { return Ok(None) };
        plain_path(lake)?;
        let (objects, lake, endpoint) =
            (objects.clone(), lake.to_owned(), args.lend_endpoint.clone());
        let loans = Mutex::new(LruCache::new(LOANS_REMEMBERED));
        Ok(Some(Self { objects, lake, role, lifetime: args.lend_for, endpoint, loans }))
    }

    /// Keys that have at least half of their life before them.
    pub async fn lend(&self, reach: &Reach) -> Result<LentKeys> {
        let cell = {
            let mut loans = self.loans.lock();
            match loans.get(reach).filter(|(asked, _)| asked.elapsed() < self.lifetime / 2) {
                Some((_, cell)) => cell.clone(),
                None => {
                    let cell = Arc::<OnceCell<_>>::default();
                    loans.put(reach.clone(), (Instant::now(), cell.clone()));
                    cell
                }
            }
        };
        cell.get_or_try_init(|| Box::pin(self.borrow(reach))).await.cloned()
    }

    async fn borrow(&self, reach: &Reach) -> Result<LentKeys> {
        let partition = self.role.split(':').nth(1).unwrap_or("aws");
        let is_allowed = |c: &char| c.is_ascii_alphanumeric() || "_=,.@-".contains(*c);
        let session = "ll-".chars().chain(reach.user.chars().filter(is_allowed));
        let loan = Loan {
            role: self.role.clone(),
            session: session.take(LONGEST_SESSION_NAME).collect(),
            policy: reach.policy(&self.lake, partition)?,
            lifetime: self.lifetime,
        };
        self.objects.bucket().borrow_keys(&loan).await.map_err(|failure| match failure {
            Failure::Rejected(why) => Error::Unsupported(format!(
                "the store lends no keys: it has no token service, or that refuses the catalog ({why})"
            )),
            other => Error::Unavailable(format!("no keys could be borrowed: {other}")),
        })
    }

    /// Keys and the way to the store, as Iceberg's clients name them.
    pub fn settings(&self, keys: &LentKeys) -> BTreeMap<&'static str, String> {
        let mut settings = BTreeMap::from([
            ("s3.access-key-id", keys.id.clone()),
            ("s3.secret-access-key", keys.secret.clone()),
            ("s3.session-token", keys.token.clone()),
            ("s3.session-token-expires-at-ms", (keys.expires.0 / 1000).to_string()),
        ]);
        if let Some(way) = self.objects.bucket().way() {
            settings.extend([("client.region", way.region.clone()), ("s3.region", way.region)]);
            if let Some(endpoint) = self.endpoint.clone().or(way.endpoint) {
                settings
                    .extend([("s3.endpoint", endpoint), ("s3.path-style-access", "true".into())]);
            }
        }
        settings
    }
}
