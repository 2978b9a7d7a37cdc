//! Keys for one user and one table, which are lent again until half of their life is over.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::{Failure, LentKeys, Loan, Objects};
use ledgerline_format::{Error, Result, TableId};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::imports::plain_path;
use crate::{Args, Imports, Reach, Use};

/// Each takes one or two kilobytes.
const LOANS_REMEMBERED: NonZeroUsize = NonZeroUsize::new(32_768).unwrap();
const LONGEST_SESSION_NAME: usize = 64;
/// Amazon lends for any of these spans to any caller.
const SAFE_LIFETIMES: RangeInclusive<Duration> = Duration::from_mins(15)..=Duration::from_hours(1);
/// A token service that throttles asks to be called again. These come between the tries.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(200), Duration::from_millis(800)];

/// A load waits for the loan, so none is tried again after this long.
const TRYING: Duration = Duration::from_secs(3);

/// With when it was first asked for. All who ask at once share one call.
type Slot = (Instant, Arc<OnceCell<LentKeys>>);

/// Borrows keys from the store's token service.
pub struct Lender {
    objects: Objects,
    lake: String,
    role: String,
    lifetime: Duration,
    endpoint: Option<String>,
    folders: Vec<String>,
    loans: Mutex<LruCache<Reach, Slot>>,
}

impl Lender {
    /// None if no role is given. `lake` is the URI of those objects. Makes no request.
    pub fn new(args: &Args, objects: &Objects, lake: &str) -> Result<Option<Self>> {
        let Some(role) = args.lend_role.clone() else { return Ok(None) };
        if bucket_of(lake)?.ends_with("--x-s3") {
            let why = "a directory bucket lends only the whole bucket, so it takes no --lend-role";
            return Err(Error::InvalidInput(why.to_owned()));
        }
        let (objects, lake, endpoint) =
            (objects.clone(), lake.to_owned(), args.lend_endpoint.clone());
        let loans = Mutex::new(LruCache::new(LOANS_REMEMBERED));
        let folders = args.lend_folders.iter().map(|it| Ok(as_folder(plain_path(it)?)));
        let (folders, lifetime) = (folders.collect::<Result<_>>()?, args.lend_for);
        Ok(Some(Self { objects, lake, role, lifetime, endpoint, folders, loans }))
    }

    /// An adopted table's source, with a slash at its end, if it is known to hold nothing else.
    pub fn whole_folder(&self, source: &str) -> Option<String> {
        self.folders.contains(&as_folder(plain_path(source).ok()?)).then(|| as_folder(source))
    }

    /// Borrows once if the span is unusual, and fails if that is refused. An outage passes.
    pub async fn check_lifetime(&self) -> Result<()> {
        if SAFE_LIFETIMES.contains(&self.lifetime) {
            return Ok(());
        }
        let (user, imports) = ("catalog".to_owned(), Imports::default());
        match self.borrow(&Reach { user, table: TableId(0), purpose: Use::Read, imports }).await {
            Err(Error::Unsupported(why)) => Err(Error::InvalidInput(format!(
                "{why}. Check --lend-for: Amazon lends for 15 minutes at least, and for an hour at \
                 most if the catalog itself runs under a role"
            ))),
            _ => Ok(()),
        }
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
        let is_allowed = |c: &char| c.is_ascii_alphanumeric() || "_=,.@-".contains(*c);
        let session = "ll-".chars().chain(reach.user.chars().filter(is_allowed));
        let loan = Loan {
            role: self.role.clone(),
            session: session.take(LONGEST_SESSION_NAME).collect(),
            policy: reach.policy(&self.lake, &self.role)?,
            lifetime: self.lifetime,
        };
        let (began, mut pauses) = (Instant::now(), PAUSES.into_iter());
        let keys = loop {
            match (self.objects.bucket().borrow_keys(&loan).await, pauses.next()) {
                (Err(Failure::Transient(_)), Some(pause)) if began.elapsed() < TRYING => {
                    tokio::time::sleep(pause).await;
                }
                (keys, _) => break keys,
            }
        };
        keys.map_err(|failure| match failure {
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
            let own = way.endpoint.map(|it| match bucket_of(&self.lake) {
                Ok(bucket) if way.names_bucket => without_bucket(&it, bucket),
                _ => (it, true),
            });
            if let Some((endpoint, by_path)) = self.endpoint.clone().map(|it| (it, true)).or(own) {
                settings.extend([
                    ("s3.endpoint", endpoint),
                    ("s3.path-style-access", by_path.to_string()),
                ]);
            }
        }
        settings
    }
}

fn as_folder(place: &str) -> String {
    format!("{}/", place.trim_end_matches('/'))
}

fn bucket_of(uri: &str) -> Result<&str> {
    Ok(plain_path(uri)?.split('/').next().unwrap_or_default())
}

/// An engine adds the bucket's name itself. Also says whether it must add that to the path.
fn without_bucket(endpoint: &str, bucket: &str) -> (String, bool) {
    match endpoint.trim_end_matches('/').strip_suffix(&format!("/{bucket}")) {
        Some(store) if !store.ends_with('/') => (store.to_owned(), true),
        _ => (endpoint.replacen(&format!("://{bucket}."), "://", 1), false),
    }
}
