//! Opens connections: the name's lookup, TCP and TLS.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, vec};

use futures::future::BoxFuture;
use http::Uri;
use http::uri::Scheme;
use hyper_util::client::legacy::connect::{HttpConnector, dns};
use parking_lot::Mutex;
use rustls_platform_verifier::Verifier;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use tower::{ServiceExt, service_fn};

use super::connection::Connection;
use super::network::Trust;
use super::transport::Fallible;
use crate::Env;

/// S3's own records last about this long, and each answer names other servers.
const NAMES_LAST: Duration = Duration::from_secs(5);
/// While lookups fail, the last answer serves for this long.
const NAMES_LINGER: Duration = Duration::from_secs(300);
const KEEPALIVE: Duration = Duration::from_secs(15);

pub struct Dialer {
    pub names: Names,
    tls: TlsConnector,
    timeout: Duration,
}

impl Dialer {
    /// With no `trust`, it trusts no certificate.
    pub fn new(names: Names, trust: Option<&Trust>, timeout: Duration) -> Fallible<Self> {
        let tls = trust.map_or_else(|| config(Vec::new(), false), shared_config)?;
        Ok(Self { names, tls: tls.into(), timeout })
    }

    pub fn dial<'a>(&'a self, origin: &'a Uri) -> BoxFuture<'a, Fallible<Box<Connection>>> {
        Box::pin(async move {
            let dialled = timeout(self.timeout, self.connect(origin)).await;
            dialled.unwrap_or_else(|_| Err("the connection timed out".into()))
        })
    }

    async fn connect(&self, origin: &Uri) -> Fallible<Box<Connection>> {
        let names = self.names.clone();
        let resolver = service_fn(move |name: dns::Name| names.look_up(name.as_str()));
        let mut tcp = HttpConnector::new_with_resolver(resolver);
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        // It is shared out among the name's addresses.
        tcp.set_connect_timeout(Some(self.timeout));
        tcp.set_keepalive(Some(KEEPALIVE));
        tcp.set_keepalive_interval(Some(KEEPALIVE));
        tcp.set_keepalive_retries(Some(3));
        let stream = tcp.oneshot(origin.clone()).await?.into_inner();
        let socket = stream.as_raw_fd();
        if origin.scheme() != Some(&Scheme::HTTPS) {
            return Connection::over(Box::new(stream), socket).await;
        }
        let host = origin.host().unwrap_or_default().trim_matches(['[', ']']);
        let stream = self.tls.connect(ServerName::try_from(host.to_owned())?, stream).await?;
        Connection::over(Box::new(stream), socket).await
    }
}

fn config(roots: Vec<CertificateDer<'static>>, with_system: bool) -> Fallible<Arc<ClientConfig>> {
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let config = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?;
    let config = if with_system {
        let verifier = Verifier::new_with_extra_roots(roots, provider)?;
        config.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
    } else {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(roots);
        config.with_root_certificates(store)
    };
    let mut config = config.with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config))
}

/// To read certificates is most of what a handle costs to open, so live handles share them.
fn shared_config(trust: &Trust) -> Fallible<Arc<ClientConfig>> {
    // Never waited for, as a forked child may have inherited it locked.
    static LAST: Mutex<Option<(Trust, u32, Weak<ClientConfig>)>> = Mutex::new(None);

    // The same goes for the sessions that a configuration remembers.
    let (last, process) = (LAST.try_lock().and_then(|last| last.clone()), std::process::id());
    let last = last.filter(|(its, owner, _)| its == trust && *owner == process);
    if let Some(shared) = last.and_then(|(.., it)| it.upgrade()) {
        return Ok(shared);
    }
    let (roots, with_system) = trust.load()?;
    let made = config(roots, with_system)?;
    if let Some(mut last) = LAST.try_lock() {
        *last = Some((trust.clone(), process, Arc::downgrade(&made)));
    }
    Ok(made)
}

type Addresses = Vec<SocketAddr>;
type Lookup = fn(String) -> BoxFuture<'static, io::Result<Addresses>>;
/// The last answer, when it came, and when it was last asked for.
type Known = Arc<tokio::sync::Mutex<Option<(Addresses, Instant, Instant)>>>;

/// Looks up a name once for all the connections that open together. Clones share their answers.
#[derive(Clone)]
pub struct Names {
    known: Arc<Mutex<HashMap<String, Known>>>,
    lookup: Lookup,
    /// Set to spread connections over all the addresses of a name.
    shuffle: Option<Env>,
}

impl Names {
    pub fn new(shuffle: Option<Env>) -> Self {
        let lookup: Lookup =
            |name| Box::pin(async move { Ok(tokio::net::lookup_host((name, 0)).await?.collect()) });
        Self { known: Arc::default(), lookup, shuffle }
    }

    pub fn look_up(&self, name: &str) -> BoxFuture<'static, io::Result<vec::IntoIter<SocketAddr>>> {
        let known = self.known.lock().entry(name.to_owned()).or_default().clone();
        let (name, lookup, shuffle) = (name.to_owned(), self.lookup, self.shuffle.clone());
        Box::pin(async move {
            let mut known = known.lock().await;
            if known.as_ref().is_none_or(|(.., asked)| asked.elapsed() > NAMES_LAST) {
                let (found, now) = (lookup(name).await, Instant::now());
                *known = Some(match (found, known.take()) {
                    (Ok(addresses), _) => (addresses, now, now),
                    (Err(_), Some((old, came, _))) if now - came < NAMES_LINGER => (old, came, now),
                    (Err(error), _) => return Err(error),
                });
            }
            let mut addresses = known.as_ref().map(|it| it.0.clone()).unwrap_or_default();
            shuffle.inspect(|env| addresses.sort_by_cached_key(|_| env.random()));
            Ok(addresses.into_iter())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

    use futures::future::try_join_all;
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_name_is_looked_up_once_in_a_while_and_outlasts_a_failed_lookup() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let lookup: Lookup = |_| {
            Box::pin(async {
                sleep(Duration::from_millis(5)).await;
                match LOOKUPS.fetch_add(1, SeqCst) + 1 {
                    port @ ..=2 => Ok(vec![SocketAddr::from(([127, 0, 0, 1], port))]),
                    _ => Err(io::ErrorKind::TimedOut.into()),
                }
            })
        };
        let names = Names { lookup, ..Names::new(None) };
        for (port, lookups) in [(1, 1), (2, 2), (2, 3)] {
            let answers = try_join_all((0..50).map(|_| names.look_up("store"))).await.unwrap();
            assert!(answers.into_iter().flatten().map(|it| it.port()).eq([port; 50]));
            assert_eq!(LOOKUPS.load(SeqCst), lookups);
            advance(NAMES_LAST * 2).await;
        }
        advance(NAMES_LINGER).await;
        assert!(names.look_up("store").await.is_err());
    }
}
