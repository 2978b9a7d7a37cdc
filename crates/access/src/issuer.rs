//! An OIDC issuer, whose tokens are checked against the keys that it publishes.

use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::DecodingKey;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use ledgerline_format::{Error, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::Instant;
use url::{Host, Url};

use crate::Rejection;
use crate::jwt::Jwt;

/// Its keys serve for this long, so one that it has withdrawn stops serving.
const FRESH: Duration = Duration::from_mins(5);
/// While tokens come they are read again this early, so that none waits.
const REREAD: Duration = Duration::from_mins(4);
/// For this long after a read has failed, no token whose key is known waits for another.
const TAKEN_FOR_DOWN: Duration = Duration::from_secs(15);
/// While it cannot be reached, the last keys serve until they are this old.
const LONGEST_OUTAGE: Duration = Duration::from_hours(1);
/// Anyone can name an unknown key, so it is asked no more often than this.
const REST: Duration = Duration::from_secs(1);
const REQUEST: Duration = Duration::from_secs(5);

/// An issuer, and the audience that this catalog is to it.
pub struct Issuer {
    url: String,
    audience: String,
    claim: String,
    http: reqwest::Client,
    keys: Mutex<Option<Arc<Keys>>>,
    /// When the last read failed, if it did.
    failed: Mutex<Option<Instant>>,
    /// Held during a read. It has when the last one ended, and how.
    reading: tokio::sync::Mutex<Option<(Instant, Result<(), String>)>>,
}

struct Keys {
    read: Instant,
    all: Vec<(Option<String>, DecodingKey)>,
}

impl Keys {
    fn named(&self, id: Option<&String>) -> impl Iterator<Item = &DecodingKey> {
        self.all.iter().filter(move |it| id.is_none() || it.0.as_ref() == id).map(|it| &it.1)
    }
}

#[derive(Deserialize)]
struct Discovery {
    issuer: String,
    jwks_uri: String,
}

/// Each is parsed by itself, so that one of an unknown kind spoils no other.
#[derive(Deserialize)]
struct Published {
    keys: Vec<Value>,
}

impl Issuer {
    /// Makes no request.
    pub fn new(url: &str, audience: &str, claim: &str) -> Result<Self> {
        check_url(url).map_err(Error::InvalidInput)?;
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let http =
            http.timeout(REQUEST).build().map_err(|it| Error::InvalidInput(it.to_string()))?;
        let [url, audience, claim] = [url, audience, claim].map(str::to_owned);
        let (keys, failed, reading) = Default::default();
        Ok(Self { url, audience, claim, http, keys, failed, reading })
    }

    /// The user that a token names.
    pub async fn user_of(self: &Arc<Self>, token: &str) -> Result<String, Rejection> {
        let invalid = |why: &str| Rejection::Invalid(why.to_owned());
        let jwt = Jwt::parse(token).ok_or_else(|| invalid("it is no signed JWT"))?;
        let keys = self.keys_for(jwt.key_id()).await?;
        let claims = jwt.claims(keys.named(jwt.key_id()), &self.url, &self.audience);
        let claims = claims.map_err(invalid)?;
        // Entra has the second. An issuer that sends neither has not said who owns the address.
        let said = Vec::from_iter(
            ["email_verified", "xms_edov"].map(|it| claims.get(it)).into_iter().flatten(),
        );
        let is_true = |it: &&Value| **it == true || **it == "true" || **it == "1";
        if self.claim == "email" && (said.is_empty() || !said.iter().all(is_true)) {
            return Err(invalid("its email is not verified, by email_verified or xms_edov"));
        }
        let user = claims.get(&self.claim).and_then(Value::as_str).filter(|it| !it.is_empty());
        user.map(str::to_owned).ok_or_else(|| invalid(&format!("it has no claim {:?}", self.claim)))
    }

    /// A request waits for the issuer unless a fresh key can serve it, or the issuer is down.
    async fn keys_for(self: &Arc<Self>, id: Option<&String>) -> Result<Arc<Keys>, Rejection> {
        let usable = || self.keys.lock().clone().filter(|it| it.read.elapsed() < LONGEST_OUTAGE);
        let known = || usable().filter(|it| it.named(id).next().is_some());
        // On its own task, so that a caller who hangs up cannot cut the rest short.
        let read_again = || {
            let issuer = self.clone();
            tokio::spawn(async move { issuer.read_again().await })
        };
        let is_down = self.failed.lock().is_some_and(|it| it.elapsed() < TAKEN_FOR_DOWN);
        if let Some(keys) = known().filter(|it| it.read.elapsed() < FRESH || is_down) {
            if keys.read.elapsed() > REREAD && self.reading.try_lock().is_ok() {
                drop(read_again());
            }
            return Ok(keys);
        }
        match read_again().await.unwrap_or_else(|error| Err(error.to_string())) {
            Ok(()) => usable().ok_or_else(|| Rejection::Unavailable("it gave no keys".to_owned())),
            Err(error) => known().ok_or(Rejection::Unavailable(error)),
        }
    }

    /// All who wait at once share the next read.
    async fn read_again(&self) -> Result<(), String> {
        let (asked, mut last) = (Instant::now(), self.reading.lock().await);
        match &*last {
            Some((ended, outcome)) if *ended > asked => return outcome.clone(),
            Some((ended, _)) => tokio::time::sleep_until(*ended + REST).await,
            None => {}
        }
        let outcome = self.read().await.map(|keys| *self.keys.lock() = Some(keys.into()));
        let outcome =
            outcome.inspect_err(|error| tracing::warn!(%error, "cannot read the issuer's keys"));
        *self.failed.lock() = outcome.is_err().then(Instant::now);
        last.insert((Instant::now(), outcome)).1.clone()
    }

    async fn read(&self) -> Result<Keys, String> {
        let (read, base) = (Instant::now(), self.url.trim_end_matches('/'));
        let found: Discovery =
            self.get(&format!("{base}/.well-known/openid-configuration")).await?;
        if found.issuer != self.url {
            return Err(format!("it calls itself {:?}, so give exactly that", found.issuer));
        }
        check_url(&found.jwks_uri)?;
        let Published { keys } = self.get(&found.jwks_uri).await?;
        let keys = keys.into_iter().filter_map(|it| serde_json::from_value::<Jwk>(it).ok());
        let signs =
            |it: &Jwk| matches!(it.common.public_key_use, None | Some(PublicKeyUse::Signature));
        // Anyone could sign with a shared secret that is published.
        let keys = keys.filter(|it| !matches!(it.algorithm, AlgorithmParameters::OctetKey(_)));
        let usable = |it: Jwk| Some((it.common.key_id.clone(), DecodingKey::from_jwk(&it).ok()?));
        Ok(Keys { read, all: keys.filter(signs).filter_map(usable).collect() })
    }

    async fn get<T: DeserializeOwned>(&self, url: &str) -> Result<T, String> {
        let get = async { self.http.get(url).send().await?.error_for_status()?.json().await };
        get.await.map_err(|error: reqwest::Error| error.to_string())
    }
}

/// Whoever could change its keys on their way could be any user.
fn check_url(text: &str) -> Result<(), String> {
    let is_safe = |url: Url| match url.host() {
        _ if url.password().is_some() => false,
        Some(Host::Ipv4(address)) if address.is_loopback() => true,
        Some(Host::Ipv6(address)) if address.is_loopback() => true,
        host => url.scheme() == "https" || host == Some(Host::Domain("localhost")),
    };
    let refusal = || "an issuer and its keys need URLs with https, or on loopback".to_owned();
    Url::parse(text).is_ok_and(is_safe).then_some(()).ok_or_else(refusal)
}
