//! Keeps credentials fresh on a thread of their own. A request waits only when none are valid.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use aws_credential_types::Credentials;
use ledgerline_format::Time;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{Env, Failure};

/// No source is asked more often than this.
const SOONEST: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// For credentials that name no expiry, since another program may replace them in their file.
const READ_AGAIN: Duration = Duration::from_secs(300);
/// While the store refuses those, they are read this often. A token service is asked ever less often.
const READ_IF_REFUSED: Duration = Duration::from_secs(1);
/// For those that come expired. Our clock may be wrong, and EC2 extends its own during an outage.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(10);

type Fetch = Arc<dyn Fn() -> Result<Credentials, Failure> + Send + Sync>;

/// Its thread starts with the first request, and ends when this is dropped.
pub struct Renewed {
    fetch: Fetch,
    env: Env,
    known: watch::Sender<Known>,
    wake: Mutex<Option<SyncSender<()>>>,
    /// When a refusal last had them read again, and how long until another may.
    refused: Mutex<Option<(Instant, Duration)>>,
}

#[derive(Default)]
struct Known {
    /// With their expiry. That goes by the wall clock, which also runs while a machine sleeps.
    credential: Option<(Arc<AwsCredential>, Option<Time>)>,
    /// Why the last fetch failed, if it did.
    failure: Option<Failure>,
}

impl Known {
    fn valid_at(&self, now: Time) -> Option<Arc<AwsCredential>> {
        let (credential, expiry) = self.credential.as_ref()?;
        expiry.is_none_or(|expiry| now < expiry).then(|| credential.clone())
    }
}

impl Renewed {
    pub fn new(fetch: impl Fn() -> Result<Credentials, Failure> + Send + Sync + 'static) -> Self {
        let (known, wake, refused) = Default::default();
        Self { fetch: Arc::new(fetch), env: Env::system(), known, wake, refused }
    }

    /// The store has refused a request, so the source may have other credentials by now.
    ///
    /// A reader is refused puts in ordinary use, which is no reason to ask a token service.
    pub fn note_refusal(&self, blames_keys: bool) {
        let longest = match self.known.borrow().credential {
            Some((_, None)) => READ_IF_REFUSED,
            Some(_) if blames_keys => LONGEST_PAUSE,
            _ => return,
        };
        let mut refused = self.refused.lock();
        let pause = match *refused {
            Some((at, pause)) if at.elapsed() < pause => return,
            Some((at, pause)) if at.elapsed() < longest * 2 => longest.min(pause * 2),
            _ => SOONEST,
        };
        *refused = Some((Instant::now(), pause));
        let _ = self.wake();
    }

    async fn await_fetch(&self) -> Result<Arc<AwsCredential>, Failure> {
        let (mut news, mut has_waited) = (self.known.subscribe(), false);
        loop {
            {
                let known = news.borrow_and_update();
                match (known.valid_at(self.env.now()), &known.failure) {
                    (Some(credential), _) => return Ok(credential),
                    (None, Some(failure)) if has_waited => return Err(failure.clone()),
                    _ => {}
                }
            }
            self.wake()?;
            has_waited = news.changed().await.is_ok();
        }
    }

    fn wake(&self) -> Result<(), Failure> {
        let mut wake = self.wake.lock();
        if let Some(wake) = &*wake {
            let _ = wake.try_send(());
            return Ok(());
        }
        let (sender, woken) = sync_channel(1);
        let (fetch, env, known) = (self.fetch.clone(), self.env.clone(), self.known.clone());
        let thread = std::thread::Builder::new().name("ledgerline-credentials".to_owned());
        let started = thread.spawn(move || renew(&fetch, &env, &known, &woken));
        started.map_err(|why| Failure::Transient(format!("no thread for credentials: {why}")))?;
        *wake = Some(sender);
        Ok(())
    }
}

#[allow(clippy::disallowed_methods, reason = "no simulation runs this thread")]
fn renew(fetch: &Fetch, env: &Env, known: &watch::Sender<Known>, woken: &Receiver<()>) {
    let mut backoff = SOONEST;
    loop {
        // The library panics at some malformed settings.
        let fetched = catch_unwind(AssertUnwindSafe(&**fetch)).unwrap_or_else(|_| {
            Err(Failure::Rejected("AWS's settings for credentials are malformed".to_owned()))
        });
        // This fetch answers all who have asked so far.
        let _ = woken.try_recv();
        let now = env.now();
        let pause = match fetched {
            Ok(fresh) => {
                let life = fresh.expiry().map(|expiry| life_left(expiry, now));
                let credential = Arc::new(AwsCredential {
                    key_id: fresh.access_key_id().to_owned(),
                    secret_key: fresh.secret_access_key().to_owned(),
                    token: fresh.session_token().map(str::to_owned),
                });
                let credential = Some((credential, life.map(|life| now + life)));
                known.send_replace(Known { credential, failure: None });
                backoff = SOONEST;
                life.map_or(READ_AGAIN, |life| env.jitter(life / 2))
            }
            Err(failure) => {
                if known.borrow().valid_at(now).is_some() {
                    tracing::warn!(%failure, "credentials were not renewed, and are still valid");
                }
                known.send_modify(|known| {
                    known.failure = Some(match failure {
                        // A source that has worked is likely to work again.
                        Failure::Rejected(why) if known.credential.is_some() => {
                            Failure::Transient(why)
                        }
                        failure => failure,
                    });
                });
                backoff = LONGEST_PAUSE.min(backoff * 2);
                // With none left to keep fresh, only a request is a reason to ask again.
                known.borrow().valid_at(now).map_or(Duration::MAX, |_| env.jitter(backoff))
            }
        };
        std::thread::sleep(SOONEST);
        if woken.recv_timeout(pause.saturating_sub(SOONEST)) == Err(RecvTimeoutError::Disconnected)
        {
            return;
        }
    }
}

fn life_left(expiry: SystemTime, now: Time) -> Duration {
    let expiry = Time(0) + expiry.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    if expiry > now { expiry.since(now) } else { BENEFIT_OF_DOUBT }
}

#[async_trait]
impl CredentialProvider for Renewed {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if let Some(credential) = self.known.borrow().valid_at(self.env.now()) {
            return Ok(credential);
        }
        let fetched = self.await_fetch().await;
        fetched.map_err(|why| object_store::Error::Generic { store: "S3", source: why.into() })
    }
}

/// Shows no credentials.
impl std::fmt::Debug for Renewed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Renewed").finish_non_exhaustive()
    }
}
