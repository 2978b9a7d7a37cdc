//! The HTTP client under `object_store`, whose own follows redirects and shows no progress.
//!
//! No redirect is followed, since whatever it leads to is not the bucket that was asked.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{TryStreamExt, stream};
use http::header::CONTENT_LENGTH;
use http::response::Parts;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
};
use object_store::{ClientConfigKey as Key, ClientOptions};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Body, Certificate, Client, NoProxy, Proxy, redirect};
use tokio::time::{Instant, sleep_until};

use super::draining;
use super::triage::Triage;
use crate::Env;
use crate::open::switch;
use crate::progress::{LONG, Progress};

/// A request that moves no byte for this long is dropped, unless its sender is more patient still.
const SILENCE: Duration = Duration::from_secs(120);
/// A long upload is handed to its socket in pieces of this size, to see how fast they go.
const PIECE: usize = 64 << 10;
/// The most memory that is set aside on the word of a header.
const MOST_RESERVED: u64 = 256 << 20;

type Fallible<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Makes a [`Transport`], with its replies passing through [`Triage`].
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let failed = |source| object_store::Error::Generic { store: "HTTP client", source };
        Ok(HttpClient::new(Triage(Transport(client(options).map_err(failed)?))))
    }
}

#[derive(Debug)]
pub struct Transport(Client);

impl Transport {
    /// The whole reply to a request.
    pub async fn send(&self, request: HttpRequest) -> Result<(Parts, Bytes), HttpError> {
        let (began, progress) = (Instant::now(), Progress::current());
        let quiet_until = || {
            progress.moved().map_or(began, |moved| moved.max(began))
                + SILENCE.max(progress.patience)
        };
        let silence = async {
            while Instant::now() < quiet_until() {
                sleep_until(quiet_until()).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.exchange(request, &progress) => reply,
            () = silence => Err("timed out".into()),
        };
        // A URL may hold a signature.
        let error = |error: Box<dyn Error + Send + Sync>| match error.downcast::<reqwest::Error>() {
            Ok(error) => HttpError::new(HttpErrorKind::Unknown, error.without_url()),
            Err(error) => HttpError::new_boxed(HttpErrorKind::Unknown, error),
        };
        reply.map_err(error)
    }

    async fn exchange(
        &self,
        request: HttpRequest,
        progress: &Arc<Progress>,
    ) -> Fallible<(Parts, Bytes)> {
        let (head, body) = request.into_parts();
        let mut request = reqwest::Request::new(head.method, head.uri.to_string().parse()?);
        *request.headers_mut() = head.headers;
        if body.content_length() > 0 {
            request.headers_mut().insert(CONTENT_LENGTH, body.content_length().into());
        }
        let (is_in_pieces, handed) = (body.content_length() > PIECE, Arc::default());
        let port = request.url().port_or_known_default().unwrap_or_default();
        *request.body_mut() = Some(upload(body, progress.clone(), Arc::clone(&handed)).await?);
        let reply = tokio::select! {
            biased;
            reply = self.0.execute(request) => reply?,
            never = draining::watch(port, &handed, progress), if is_in_pieces => never,
        };
        let (head, body) = http::Response::from(reply).into_parts();

        let mut reply = reqwest::Response::from(http::Response::new(body));
        let length = reply.content_length().unwrap_or_default();
        let mut bytes = BytesMut::with_capacity(length.min(MOST_RESERVED) as usize);
        while let Some(chunk) = reply.chunk().await? {
            bytes.extend_from_slice(&chunk);
            progress.note(chunk.len());
            if length.max(bytes.len() as u64) > LONG && !progress.is_wanted() {
                return Err(UNWANTED.into());
            }
        }
        Ok((head, bytes.freeze()))
    }
}

const UNWANTED: &str = "nobody waits for it any more";

async fn upload(
    body: HttpRequestBody,
    progress: Arc<Progress>,
    handed: Arc<AtomicUsize>,
) -> Fallible<Body> {
    if let Some(bytes) = body.as_bytes() {
        return Ok(bytes.clone().into());
    }
    let length = body.content_length();
    let body = reqwest::Response::from(http::Response::new(Body::wrap(body)));
    let frames: Vec<Bytes> = body.bytes_stream().try_collect().await?;
    if length <= PIECE {
        return Ok(frames.concat().into());
    }
    let is_long = length as u64 > LONG;
    let pieces = frames.iter().flat_map(|frame| frame.chunks(PIECE).map(|it| frame.slice_ref(it)));
    let hand_over = move |piece: Bytes| {
        progress.note(piece.len());
        handed.fetch_add(piece.len(), Ordering::Relaxed);
        if is_long && !progress.is_wanted() { Err(UNWANTED) } else { Ok(piece) }
    };
    Ok(Body::wrap_stream(stream::iter(Vec::from_iter(pieces).into_iter().map(hand_over))))
}

/// A client that goes by each of `object_store`'s options.
fn client(options: &ClientOptions) -> Fallible<Client> {
    let text = |key| options.get_config_value(&key);
    let span = |key| text(key).map(|text| humantime::parse_duration(&text)).transpose();
    let is_set = |key: Key| {
        switch(&text(key).unwrap_or_default())
            .ok_or_else(|| format!("{} must be true or false", key.as_ref()))
    };
    let agent = concat!("ledgerline/", env!("CARGO_PKG_VERSION"));
    let mut builder = Client::builder()
        .redirect(redirect::Policy::none())
        .user_agent(text(Key::UserAgent).unwrap_or(agent.to_owned()))
        .https_only(!is_set(Key::AllowHttp)?)
        .tls_danger_accept_invalid_certs(is_set(Key::AllowInvalidCertificates)?)
        .pool_idle_timeout(span(Key::PoolIdleTimeout)?)
        .http2_keep_alive_interval(span(Key::Http2KeepAliveInterval)?)
        .http2_keep_alive_while_idle(is_set(Key::Http2KeepAliveWhileIdle)?)
        .http2_max_frame_size(text(Key::Http2MaxFrameSize).map(|it| it.parse::<u32>()).transpose()?)
        // An object's bytes are wanted as they are stored.
        .no_gzip()
        .no_brotli()
        .no_zstd()
        .no_deflate();
    type Setter = fn(reqwest::ClientBuilder, Duration) -> reqwest::ClientBuilder;
    let spans: [(Key, Setter); 4] = [
        (Key::Timeout, reqwest::ClientBuilder::timeout),
        (Key::ConnectTimeout, reqwest::ClientBuilder::connect_timeout),
        (Key::ReadTimeout, reqwest::ClientBuilder::read_timeout),
        (Key::Http2KeepAliveTimeout, reqwest::ClientBuilder::http2_keep_alive_timeout),
    ];
    for (key, set) in spans {
        builder = span(key)?.into_iter().fold(builder, set);
    }
    if let Some(most) = text(Key::PoolMaxIdlePerHost) {
        builder = builder.pool_max_idle_per_host(most.parse()?);
    }
    let mut certificates = Vec::new();
    if let Some(url) = text(Key::ProxyUrl) {
        let excluded = text(Key::ProxyExcludes).and_then(|list| NoProxy::from_string(&list));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
        let pem = text(Key::ProxyCaCertificate);
        certificates.extend(pem.map(|pem| Certificate::from_pem(pem.as_bytes())).transpose()?);
    }
    builder = match is_set(Key::NoSystemCertificates)? {
        true => builder.tls_certs_only(certificates),
        false => builder.tls_certs_merge(certificates),
    };
    if is_set(Key::Http2Only)? {
        builder = builder.http2_prior_knowledge();
    } else if is_set(Key::Http1Only)? {
        builder = builder.http1_only();
    }
    if is_set(Key::RandomizeAddresses)? {
        builder = builder.dns_resolver(Arc::new(Spread(Env::system())));
    }
    Ok(builder.build()?)
}

/// Spreads connections over all the addresses of a store's name.
struct Spread(Env);

impl Resolve for Spread {
    fn resolve(&self, name: Name) -> Resolving {
        let env = self.0.clone();
        Box::pin(async move {
            let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            addresses.sort_by_cached_key(|_| env.random());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
