//! The HTTP client under `object_store`, whose own follows redirects and shows no progress.
//!
//! No redirect is followed, since whatever it leads to is not the bucket that was asked.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, HOST, USER_AGENT};
use http::response::Parts;
use http::uri::Scheme;
use http::{HeaderValue, Uri};
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest};
use object_store::{ClientConfigKey as Key, ClientOptions};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::bodies::{UNWANTED, Upload};
use super::dial::{Dialer, Names};
use super::general;
use super::network::Network;
use super::pool::Pool;
use super::triage::Triage;
use crate::Env;
use crate::open::switch;
use crate::progress::Progress;

/// A request that moves no byte for this long is dropped, unless its sender is more patient still.
const SILENCE: Duration = Duration::from_secs(120);
/// One that nobody waits for keeps its connection for no longer than this.
const ABANDONED: Duration = Duration::from_secs(3);
const FOREVER: Duration = Duration::from_hours(365 * 24);

pub type Fallible<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Makes a [`Transport`], with its replies passing through [`Triage`].
pub struct Connector(pub Arc<Pool>, pub Arc<Network>);

/// A proxy's address may hold a password.
impl std::fmt::Debug for Connector {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Connector").finish_non_exhaustive()
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let failed = |source| object_store::Error::Generic { store: "HTTP client", source };
        Ok(HttpClient::new(Triage(Transport::new(self, options).map_err(failed)?)))
    }
}

pub struct Transport {
    options: ClientOptions,
    pool: Arc<Pool>,
    network: Arc<Network>,
    dialer: Dialer,
    agent: HeaderValue,
    allows_http: bool,
    /// For how long an idle connection is kept, and how many are.
    keeping: (Duration, usize),
    is_always_general: bool,
    /// With when it was made, or last brought a reply.
    general: Mutex<Option<(reqwest::Client, Instant)>>,
}

impl Transport {
    fn new(Connector(pool, network): &Connector, options: &ClientOptions) -> Fallible<Self> {
        let text = |key| options.get_config_value(&key);
        let span = |key| span(options, key).map(|span| span.unwrap_or(FOREVER));
        let names = Names::new(is_set(options, Key::RandomizeAddresses)?.then(Env::system));
        let is_always_general = general::is_needed(options)?;
        let trusts_system = !is_always_general && !is_set(options, Key::NoSystemCertificates)?;
        let agent = concat!("ledgerline/", env!("CARGO_PKG_VERSION"));
        let most_idle = text(Key::PoolMaxIdlePerHost).map_or(Ok(usize::MAX), |it| it.parse())?;
        let transport = Self {
            options: options.clone(),
            pool: pool.clone(),
            network: network.clone(),
            dialer: Dialer::new(
                names,
                trusts_system.then_some(&network.trust),
                span(Key::ConnectTimeout)?,
            )?,
            agent: text(Key::UserAgent).as_deref().unwrap_or(agent).parse()?,
            allows_http: is_set(options, Key::AllowHttp)?,
            keeping: (span(Key::PoolIdleTimeout)?, most_idle),
            is_always_general,
            general: Mutex::default(),
        };
        if is_always_general {
            transport.general(None)?;
        }
        Ok(transport)
    }

    /// The whole reply to a request.
    pub async fn send(&self, request: HttpRequest) -> Result<(Parts, Bytes), HttpError> {
        let (began, progress) = (Instant::now(), Progress::current());
        let silence = async {
            loop {
                sleep(ABANDONED).await;
                let quiet = progress.moved().map_or(began, |moved| moved.max(began)).elapsed();
                if !progress.is_wanted() {
                    return UNWANTED;
                } else if quiet >= SILENCE.max(progress.patience) {
                    return "timed out";
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.exchange(request, &progress) => reply,
            why = silence => Err(why.into()),
        };
        reply.map_err(|error| HttpError::new_boxed(HttpErrorKind::Unknown, error))
    }

    async fn exchange(
        &self,
        mut request: HttpRequest,
        progress: &Arc<Progress>,
    ) -> Fallible<(Parts, Bytes)> {
        if !self.allows_http && request.uri().scheme() != Some(&Scheme::HTTPS) {
            return Err("an address with http:// needs the option allow_http".into());
        }
        let (origin, length) =
            (self.pool.origin(request.uri(), &self.network)?, request.body().content_length());
        if length > 0 {
            request.headers_mut().insert(CONTENT_LENGTH, length.into());
        }
        request.headers_mut().entry(USER_AGENT).or_insert_with(|| self.agent.clone());
        let mut request = request.map(|body| Upload::new(body, progress.clone()));
        if self.is_always_general || origin.is_proxied {
            let client = self.general(progress.doubts)?;
            let reply = Box::pin(general::exchange(&client, request, progress)).await?;
            self.general.lock().iter_mut().for_each(|(_, heard)| *heard = Instant::now());
            return Ok(reply);
        }
        // A voucher may be signed for another of the store's endpoints.
        request.headers_mut().entry(HOST).or_insert_with(|| origin.host.clone());
        let target = request.uri().path_and_query().filter(|target| *target != "/");
        *request.uri_mut() = target.cloned().map(Uri::from).unwrap_or_default();
        progress.doubts.inspect(|since| self.pool.doubt(&origin, *since));
        let mut connection = match origin.take() {
            Some(connection) => connection,
            None => self.dialer.dial(&origin.uri).await?,
        };
        let reply = connection.exchange(request, progress).await?;
        self.pool.keep(&origin, connection, self.keeping);
        Ok(reply)
    }

    /// Its connections cannot be told apart, so one that is in doubt is replaced whole.
    fn general(&self, doubts: Option<Instant>) -> Fallible<reqwest::Client> {
        let known = self.general.lock().clone();
        if let Some((client, _)) = known.filter(|(_, heard)| Some(*heard) >= doubts) {
            return Ok(client);
        }
        let client = general::client(&self.options, self.dialer.names.clone(), &self.network)?;
        Ok(self.general.lock().insert((client, Instant::now())).0.clone())
    }
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Transport").finish_non_exhaustive()
    }
}

pub fn span(options: &ClientOptions, key: Key) -> Fallible<Option<Duration>> {
    Ok(options.get_config_value(&key).map(|text| humantime::parse_duration(&text)).transpose()?)
}

pub fn is_set(options: &ClientOptions, key: Key) -> Fallible<bool> {
    let value = switch(&options.get_config_value(&key).unwrap_or_default());
    Ok(value.ok_or_else(|| format!("{} must be true or false", key.as_ref()))?)
}
