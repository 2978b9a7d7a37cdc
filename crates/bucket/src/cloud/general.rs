//! A general HTTP client, for what our own pool does not do: proxies, HTTP/2 and the rarer options.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Request;
use http::response::Parts;
use object_store::{ClientConfigKey as Key, ClientOptions};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Body, Certificate, Client, NoProxy, Proxy, redirect};

use super::bodies::{Upload, download};
use super::dial::Names;
use super::network::Network;
use super::transport::{Fallible, is_set, span};
use crate::progress::Progress;

/// Whether the options ask for any of that.
pub fn is_needed(options: &ClientOptions) -> Fallible<bool> {
    let is_given = |key| options.get_config_value(&key).is_some();
    let has_timeout = span(options, Key::Timeout)?.is_some_and(|it| it < Duration::from_hours(24));
    Ok(has_timeout
        || is_given(Key::ProxyUrl)
        || is_given(Key::ReadTimeout)
        || is_set(options, Key::AllowInvalidCertificates)?
        || is_set(options, Key::Http2Only)?
        || !is_set(options, Key::Http1Only)?)
}

/// The whole reply to a request.
pub async fn exchange(
    client: &Client,
    request: Request<Upload>,
    progress: &Progress,
) -> Fallible<(Parts, Bytes)> {
    let exchange = async {
        let reply = client.execute(request.map(Body::wrap).try_into()?).await?;
        download(http::Response::from(reply), progress).await
    };
    // A URL may hold a signature.
    exchange.await.map_err(|error| match error.downcast::<reqwest::Error>() {
        Ok(error) => error.without_url().into(),
        Err(error) => error,
    })
}

/// A client that goes by each of `object_store`'s options.
pub fn client(options: &ClientOptions, names: Names, network: &Network) -> Fallible<Client> {
    let text = |key| options.get_config_value(&key);
    let (span, is_set) = (|key| span(options, key), |key| is_set(options, key));
    let mut builder = Client::builder()
        .redirect(redirect::Policy::none())
        .dns_resolver(Arc::new(names))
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
    } else {
        builder = network.with_proxies(builder);
    }
    let (trusted, with_system) = match is_set(Key::NoSystemCertificates)? {
        true => Default::default(),
        false => network.trust.load()?,
    };
    certificates.extend(trusted.iter().flat_map(|it| Certificate::from_der(it)));
    builder = match with_system {
        true => builder.tls_certs_merge(certificates),
        false => builder.tls_certs_only(certificates),
    };
    if is_set(Key::Http2Only)? {
        builder = builder.http2_prior_knowledge();
    } else if is_set(Key::Http1Only)? {
        builder = builder.http1_only();
    }
    Ok(builder.build()?)
}

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        let found = self.look_up(name.as_str());
        Box::pin(async move { Ok(Box::new(found.await?) as Addrs) })
    }
}
