//! An OIDC issuer, whose tokens are checked against the keys that it publishes.

use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{DecodingKey, Validation};
use ledgerline_format::{Error, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tokio::time::Instant;
use url::{Host, Url};

use crate::Rejection;

/// Its keys are read again after this long, so one that it has withdrawn stops serving.
const REREAD: Duration = Duration::from_mins(5);
/// While it cannot be reached, the last keys serve until they are this old.
const LONGEST_OUTAGE: Duration = Duration::from_hours(1);
/// Anyone can name an unknown key, so it is asked no more often than this.
const REST: Duration = Duration::from_secs(1);
const REQUEST: Duration = Duration::from_secs(5);
/// How far its clock may be from this one.
const LEEWAY_SECONDS: u64 = 5;

/// An issuer, and the audience that this catalog is to it.
pub struct Issuer {
    url: String,
    audience: String,
    claim: String,
    http: reqwest::Client,
    keys: Mutex<Option<Arc<Keys>>>,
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
        Ok(Self { url, audience, claim, http, keys: Mutex::default(), reading: Default::default() })
    }

    /// The user that a token names.
    pub async fn user_of(self: &Arc<Self>, token: &str) -> Result<String, Rejection> {
        let invalid = |why: &str| Rejection::Invalid(why.to_owned());
        let header =
            jsonwebtoken::decode_header(token).map_err(|_| invalid("it is no signed JWT"))?;
        let keys = self.keys_for(header.kid.as_ref()).await?;
        let mut validation = Validation::new(header.alg);
        validation.set_issuer(&[&self.url]);
        validation.set_audience(&[&self.audience]);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        (validation.leeway, validation.validate_nbf) = (LEEWAY_SECONDS, true);
        let mut claims: Result<Map<String, Value>, _> = Err(invalid("the issuer has no such key"));
        for key in keys.named(header.kid.as_ref()) {
            claims = claims.or_else(|_| match jsonwebtoken::decode(token, key, &validation) {
                Ok(decoded) => Ok(decoded.claims),
                Err(error) => Err(invalid(why_refused(error.kind()))),
            });
        }
        let claims = claims?;
        let is_verified = |it: &Value| *it == true || *it == "true";
        if self.claim == "email" && !claims.get("email_verified").is_none_or(is_verified) {
            return Err(invalid("its email is not verified"));
        }
        let user = claims.get(&self.claim).and_then(Value::as_str).filter(|it| !it.is_empty());
        user.map(str::to_owned).ok_or_else(|| invalid(&format!("it has no claim {:?}", self.claim)))
    }

    /// A request waits for the issuer only if no key at hand can serve it.
    async fn keys_for(self: &Arc<Self>, id: Option<&String>) -> Result<Arc<Keys>, Rejection> {
        let usable = || self.keys.lock().clone().filter(|it| it.read.elapsed() < LONGEST_OUTAGE);
        if let Some(keys) = usable().filter(|it| it.named(id).next().is_some()) {
            if keys.read.elapsed() > REREAD && self.reading.try_lock().is_ok() {
                let issuer = self.clone();
                tokio::spawn(async move { issuer.read_again().await });
            }
            return Ok(keys);
        }
        let issuer = self.clone();
        // On its own task, so that a caller who hangs up cannot cut the rest short.
        let read = tokio::spawn(async move { issuer.read_again().await }).await;
        read.unwrap_or_else(|error| Err(error.to_string())).map_err(Rejection::Unavailable)?;
        usable().ok_or_else(|| Rejection::Unavailable("it gave no keys".to_owned()))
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

/// The library's own words may quote the token.
fn why_refused(kind: &jsonwebtoken::errors::ErrorKind) -> &'static str {
    use jsonwebtoken::errors::ErrorKind::*;
    match kind {
        ExpiredSignature => "it has expired",
        ImmatureSignature => "it is not valid yet",
        InvalidIssuer => "it is from another issuer",
        InvalidAudience => "it is for another audience",
        MissingRequiredClaim(_) => "it lacks exp, iss or aud",
        _ => "the issuer did not sign it",
    }
}
