//! A bucket that does everything that a real one may do, on Tokio's clock and from a seed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::Time;
use parking_lot::Mutex;

use super::profile::{Profile, uniform};
use crate::{Access, Bucket, Creation, Env, Errand, Failure, Listed, Object, Redemption};

/// What goes wrong at random. Rates are between 0 and 1, and by default nothing does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// How long requests take.
    pub profile: Profile,
    /// The rate of [`Fault::Error`]. At 1, an outage.
    pub errors: f64,
    /// The rate of [`Fault::Throttled`].
    pub throttles: f64,
    /// The rate of [`Fault::LostReply`] among writes.
    pub lost_replies: f64,
    /// The rate of [`Fault::Late`] among writes.
    pub late_writes: f64,
    /// The longest that a late write may take to land.
    pub late_by: Duration,
    /// The rate of [`Fault::Conflict`] among puts-if-absent.
    pub conflicts: f64,
    /// What listings show.
    pub listing: Listing,
    /// Whether a put-if-absent overwrites, as on some real stores.
    pub ignores_conditions: bool,
    /// Whether its credentials are of a kind that signs no voucher.
    pub cannot_sign: bool,
    /// Whether its name might mean another bucket to another signer.
    pub has_tenants: bool,
    /// Wrappers with the same number have the same credentials. By default each has its own.
    pub credential: Option<u64>,
}

/// How far behind listings are. They miss new objects, and show deleted ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Listing {
    /// Not at all.
    #[default]
    Fresh,
    /// By this much.
    Lagging(Duration),
    /// They show the bucket as it was just before this time.
    Frozen(Time),
}

/// What happens to one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It fails, with no effect.
    Error,
    /// It gets a 503, and has no effect.
    Throttled,
    /// It gets a 429, and has no effect.
    TooOften,
    /// It is refused, as with wrong credentials.
    Rejected,
    /// It has its effect, and is then refused, as when a proxy has sent it twice.
    RejectedAfterEffect,
    /// It has its effect, and then fails.
    LostReply,
    /// It fails, and has its effect this much later.
    Late(Duration),
    /// It is held up for this long on its way to the store.
    Stall(Duration),
    /// It has its effect, and the reply is held up for this long.
    SlowReply(Duration),
    /// A put-if-absent gets a 409 and writes nothing. Any other request just fails.
    Conflict,
    /// A get says that its object was written this many seconds later than it was.
    Misdated(i64),
}

/// The methods of a [`Bucket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is its method's name")]
pub enum Verb {
    Get,
    Create,
    Put,
    Delete,
    List,
}

impl From<Access> for Verb {
    fn from(access: Access) -> Self {
        if access == Access::Read { Self::Get } else { Self::Put }
    }
}

/// How many requests were sent, failed ones included, and the size of their objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub struct Counts {
    pub gets: u64,
    pub creates: u64,
    pub puts: u64,
    pub deletes: u64,
    pub lists: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub faults: u64,
}

type Script = Box<dyn FnMut(Verb, &str) -> Option<Fault> + Send>;
type Denial = Box<dyn Fn(Verb, &str) -> bool + Send>;

/// Wraps a bucket. Give each simulated process its own, so that they fail and count apart.
pub struct Faulty {
    inner: Arc<dyn Bucket>,
    env: Env,
    faults: Mutex<Faults>,
    script: Mutex<Option<Script>>,
    denial: Mutex<Option<Denial>>,
    if_large: Mutex<Option<(usize, Fault)>>,
    counts: Mutex<Counts>,
    /// What was deleted through this wrapper while listings were behind, and when.
    ghosts: Mutex<BTreeMap<String, (Listed, Time)>>,
}

impl Faulty {
    /// `env` gives the seed. Its clock should be the one that dates `inner`'s objects.
    pub fn new(inner: Arc<dyn Bucket>, env: Env, faults: Faults) -> Arc<Self> {
        Arc::new(Self {
            inner,
            env,
            faults: Mutex::new(faults),
            script: Mutex::default(),
            denial: Mutex::default(),
            if_large: Mutex::default(),
            counts: Mutex::default(),
            ghosts: Mutex::default(),
        })
    }

    /// Changes the faults of requests to come.
    pub fn set(&self, change: impl FnOnce(&mut Faults)) {
        change(&mut self.faults.lock());
    }

    /// Shows each request's verb and key to `script` first, in place of any earlier script.
    /// A delete is shown by its first key. Where it gives `None`, chance decides.
    pub fn script(&self, script: impl FnMut(Verb, &str) -> Option<Fault> + Send + 'static) {
        *self.script.lock() = Some(Box::new(script));
    }

    /// Takes the right to these requests from its credentials, in place of any earlier denial. Unlike a
    /// script, that also holds for the vouchers that it signs from now on.
    pub fn deny(&self, is_denied: impl Fn(Verb, &str) -> bool + Send + 'static) {
        *self.denial.lock() = Some(Box::new(is_denied));
    }

    fn is_denied(&self, verb: Verb, key: &str) -> bool {
        self.denial.lock().as_ref().is_some_and(|is_denied| is_denied(verb, key))
    }

    /// Gives a fault to every put of over so many bytes.
    pub fn fail_large_puts(&self, over: Option<(usize, Fault)>) {
        *self.if_large.lock() = over;
    }

    /// The requests since the last call.
    pub fn take_counts(&self) -> Counts {
        std::mem::take(&mut self.counts.lock())
    }

    fn admit(&self, verb: Verb, key: &str, bytes: usize) -> Option<Fault> {
        let scripted = self.script.lock().as_mut().and_then(|script| script(verb, key));
        let by_size = self.if_large.lock().filter(|(over, _)| bytes > *over).map(|it| it.1);
        let denied = self.is_denied(verb, key).then_some(Fault::Rejected);
        let fault = denied.or(scripted).or(by_size).or_else(|| self.draw(verb));
        let counts = &mut *self.counts.lock();
        *match verb {
            Verb::Get => &mut counts.gets,
            Verb::Create => &mut counts.creates,
            Verb::Put => &mut counts.puts,
            Verb::Delete => &mut counts.deletes,
            Verb::List => &mut counts.lists,
        } += 1;
        counts.bytes_written += bytes as u64;
        counts.faults += u64::from(fault.is_some());
        fault
    }

    fn draw(&self, verb: Verb) -> Option<Fault> {
        let faults = *self.faults.lock();
        let happens = |rate| rate > 0.0 && uniform(&self.env) < rate;
        match verb {
            _ if happens(faults.errors) => Some(Fault::Error),
            _ if happens(faults.throttles) => Some(Fault::Throttled),
            Verb::Get | Verb::List => None,
            Verb::Create if happens(faults.conflicts) => Some(Fault::Conflict),
            _ if happens(faults.lost_replies) => Some(Fault::LostReply),
            _ if happens(faults.late_writes) => {
                Some(Fault::Late(faults.late_by.mul_f64(uniform(&self.env))))
            }
            _ => None,
        }
    }

    /// Runs `effect` at a random point of the request's latency.
    async fn send<T: Send + 'static>(
        &self,
        (verb, key, bytes): (Verb, &str, usize),
        on_conflict: Option<T>,
        effect: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let fault = self.admit(verb, key, bytes);
        self.deliver(fault, (verb, key, bytes), on_conflict, effect).await
    }

    async fn deliver<T: Send + 'static>(
        &self,
        fault: Option<Fault>,
        (verb, key, bytes): (Verb, &str, usize),
        on_conflict: Option<T>,
        effect: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let injected = || Failure::Transient(format!("injected {fault:?} on {key}"));
        let rejected = || Failure::Rejected(format!("injected on {key}"));
        let profile = self.faults.lock().profile;
        let latency = profile.draw(&self.env, verb);
        let outward = latency.mul_f64(uniform(&self.env));
        wait(outward + profile.transfer(bytes)).await;
        let reply = match fault {
            None | Some(Fault::Misdated(_)) => effect.await,
            Some(Fault::Error) => Err(injected()),
            Some(Fault::Throttled) => Err(Failure::Throttled(format!("injected on {key}"))),
            Some(Fault::TooOften) => Err(Failure::TooOften(format!("injected on {key}"))),
            Some(Fault::Rejected) => Err(rejected()),
            Some(Fault::RejectedAfterEffect) => effect.await.and_then(|_| Err(rejected())),
            Some(Fault::Conflict) => on_conflict.ok_or_else(injected),
            Some(Fault::LostReply) => effect.await.and_then(|_| Err(injected())),
            Some(Fault::Late(delay)) => {
                tokio::spawn(after(delay, effect));
                Err(injected())
            }
            Some(Fault::Stall(delay)) => after(delay, effect).await,
            Some(Fault::SlowReply(delay)) => after(delay, std::future::ready(effect.await)).await,
        };
        wait(latency.saturating_sub(outward)).await;
        reply
    }

    /// The time that listings show, if not the present.
    fn horizon(&self) -> Option<Time> {
        match self.faults.lock().listing {
            Listing::Fresh => None,
            Listing::Lagging(lag) => Some(self.env.now() - lag),
            Listing::Frozen(time) => Some(time),
        }
    }
}

#[async_trait]
impl Bucket for Faulty {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let (inner, owned) = (self.inner.clone(), key.to_owned());
        let effect = async move { inner.get(&owned, range).await };
        let fault = self.admit(Verb::Get, key, 0);
        let mut object = self.deliver(fault, (Verb::Get, key, 0), None, effect).await?;
        if let (Some(object), Some(Fault::Misdated(seconds))) = (&mut object, fault) {
            object.modified.0 += seconds * 1_000_000;
        }
        let bytes = object.as_ref().map_or(0, |object| object.bytes.len());
        self.counts.lock().bytes_read += bytes as u64;
        let profile = self.faults.lock().profile;
        wait(profile.transfer(bytes)).await;
        Ok(object)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        let (inner, owned, length) = (self.inner.clone(), key.to_owned(), bytes.len());
        let overwrites = self.faults.lock().ignores_conditions;
        let effect = async move {
            if overwrites {
                return inner.put(&owned, bytes).await.map(|()| Creation::Created);
            }
            inner.create(&owned, bytes).await
        };
        self.send((Verb::Create, key, length), Some(Creation::Overlapped), effect).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        let (inner, owned, length) = (self.inner.clone(), key.to_owned(), bytes.len());
        let (env, is_harsh) = (self.env.clone(), self.faults.lock().profile == Profile::S3Harsh);
        let effect = async move {
            let old = if is_harsh { inner.get(&owned, Some(0..0)).await? } else { None };
            if old.is_some_and(|old| env.now().since(old.modified) < Duration::from_secs(1)) {
                return Err(Failure::TooOften(format!("{owned} has just been written")));
            }
            inner.put(&owned, bytes).await
        };
        self.send((Verb::Put, key, length), None, effect).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        if self.horizon().is_some() {
            for key in keys {
                if let Some(Object { bytes, modified }) = self.inner.get(key, None).await? {
                    let listed = Listed { key: key.clone(), bytes: bytes.len() as u64, modified };
                    self.ghosts.lock().insert(key.clone(), (listed, self.env.now()));
                }
            }
        }
        let (inner, owned) = (self.inner.clone(), keys.to_vec());
        let first = keys.first().map_or("", String::as_str);
        self.send((Verb::Delete, first, 0), None, async move { inner.delete(&owned).await }).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.send((Verb::List, prefix, 0), None, std::future::ready(Ok(()))).await?;
        let Some(horizon) = self.horizon() else { return self.inner.list(prefix, after).await };
        self.ghosts.lock().retain(|_, (_, deleted)| *deleted >= horizon);
        let mut after = after.map(str::to_owned);
        // An empty page means the end, so go on past any page that is wholly hidden.
        loop {
            let mut page = self.inner.list(prefix, after.as_deref()).await?;
            let end = page.last().map(|last| last.key.clone());
            let belongs = |key: &String| {
                key.starts_with(prefix)
                    && Some(key) > after.as_ref()
                    && end.as_ref().is_none_or(|end| key <= end)
            };
            let ghosts = self.ghosts.lock();
            page.extend(
                ghosts.values().map(|(ghost, _)| ghost).filter(|g| belongs(&g.key)).cloned(),
            );
            page.retain(|object| object.modified < horizon);
            page.sort_by(|a, b| a.key.cmp(&b.key));
            page.dedup_by(|a, b| a.key == b.key);
            if !page.is_empty() || end.is_none() {
                return Ok(page);
            }
            after = end;
        }
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        let mut digest =
            self.inner.credential().await.filter(|_| !self.faults.lock().cannot_sign)?;
        let number = *self.faults.lock().credential.get_or_insert_with(|| self.env.random());
        digest[..8].copy_from_slice(&number.to_le_bytes());
        Some(digest)
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        let voucher = self.inner.sign(errand).await?;
        Some(if self.is_denied(errand.access.into(), &errand.key) {
            voucher + " denied"
        } else {
            voucher
        })
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        let (inner, owned, voucher) = (self.inner.clone(), errand.clone(), voucher.to_owned());
        let effect = async move { inner.redeem(&owned, &voucher).await };
        self.send((errand.access.into(), &errand.key, 0), None, effect).await
    }

    fn has_global_name(&self) -> bool {
        !self.faults.lock().has_tenants && self.inner.has_global_name()
    }

    /// With no latency there is no hedging, which keeps request counts exact.
    fn is_remote(&self) -> bool {
        self.faults.lock().profile != Profile::None || self.inner.is_remote()
    }

    fn dates_replies(&self) -> bool {
        self.inner.dates_replies()
    }

    fn date(&self) -> Option<Time> {
        self.inner.date()
    }

    fn uptime(&self) -> Option<crate::Uptime> {
        self.inner.uptime()
    }
}

impl std::fmt::Debug for Faulty {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Faulty").field("faults", &self.faults).finish_non_exhaustive()
    }
}

async fn after<T>(delay: Duration, effect: impl Future<Output = T>) -> T {
    wait(delay).await;
    effect.await
}

/// Tokio rounds every sleep up to a millisecond, even one of no length.
async fn wait(span: Duration) {
    if span.is_zero() { tokio::task::yield_now().await } else { tokio::time::sleep(span).await }
}
