//! Where a server listens, with or without TLS, and how it stops.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum_server::Handle;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use hyper_util::rt::TokioTimer;
use ledgerline_format::{Error, Result};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::Access;
use crate::connections::{Connection, Connections, FIRST_WORD, LONGEST_STALL};
use crate::protocol::{Protocol, Serving, Sorter};

/// How long requests under way may take once the server has been told to stop.
const DRAIN: Duration = Duration::from_secs(10);
/// Hundreds of writers may connect at the same instant.
const BACKLOG: u32 = 4096;
const MOST_STREAMS: u32 = 8192;
/// A call that encloses a small file then comes in one piece, which need not be copied to join it.
const LARGEST_FRAME: u32 = 256 << 10;

/// Where and how a server listens.
#[derive(Clone, Debug, clap::Args)]
pub struct Listen {
    /// The address to listen on. Port 0 takes any free port.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    pub listen: String,
    /// Serve HTTPS with this PEM certificate chain.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key.
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Take tokens over plain HTTP off loopback, as behind a proxy that adds TLS.
    #[arg(long, conflicts_with = "tls_cert")]
    pub no_tls: bool,
}

impl Listen {
    /// Any free port on loopback, without TLS.
    pub fn loopback() -> Self {
        Self { listen: "127.0.0.1:0".to_owned(), tls_cert: None, tls_key: None, no_tls: false }
    }

    /// Opens the socket. Only a server that authenticates its callers may leave loopback.
    pub async fn bind(&self, authenticates: bool) -> Result<Server> {
        self.bind_at(self.address().await?, authenticates).await
    }

    /// Opens the socket of a server whose callers send their token, which needs TLS off loopback.
    pub async fn bind_for(&self, access: Access) -> Result<Server> {
        let address = self.address().await?;
        let is_exposed = !address.ip().is_loopback() && self.tls().is_none();
        if access.authenticates() && is_exposed && !self.no_tls {
            return Err(Error::InvalidInput(format!(
                "tokens would travel to {address} in the clear: give --tls-cert and --tls-key, \
                 or --no-tls if the network or a proxy protects them"
            )));
        }
        self.bind_at(address, access.authenticates()).await
    }

    fn tls(&self) -> Option<(&PathBuf, &PathBuf)> {
        self.tls_cert.as_ref().zip(self.tls_key.as_ref())
    }

    fn failure(&self, error: &std::io::Error) -> Error {
        Error::InvalidInput(format!("cannot listen on {}: {error}", self.listen))
    }

    async fn address(&self) -> Result<SocketAddr> {
        let found = tokio::net::lookup_host(&self.listen).await;
        let first = found.and_then(|mut all| all.next().ok_or(std::io::ErrorKind::NotFound.into()));
        first.map_err(|error| self.failure(&error))
    }

    async fn bind_at(&self, address: SocketAddr, authenticates: bool) -> Result<Server> {
        let failed = |error| self.failure(&error);
        if !address.ip().is_loopback() && !authenticates {
            return Err(Error::InvalidInput(format!(
                "{address} can be reached from other machines: set a token, or listen on 127.0.0.1"
            )));
        }
        let tls = match self.tls() {
            Some((cert, key)) => {
                Some(RustlsConfig::from_pem_file(cert, key).await.map_err(failed)?)
            }
            None => None,
        };
        let listener = open_socket(address).map_err(failed)?;
        Ok(Server { address: listener.local_addr().map_err(failed)?, listener, tls, other: None })
    }
}

fn open_socket(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => tokio::net::TcpSocket::new_v4()?,
        SocketAddr::V6(_) => tokio::net::TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)?.into_std()
}

/// An open socket.
#[derive(Debug)]
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<RustlsConfig>,
    other: Option<Protocol>,
}

impl Server {
    /// Where others can reach it. On every interface, that is by this machine's name.
    pub fn url(&self) -> String {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        if self.address.ip().is_unspecified() {
            format!("{scheme}://{}:{}", gethostname::gethostname().display(), self.address.port())
        } else {
            format!("{scheme}://{}", self.address)
        }
    }

    /// Hands `serve` the connections that begin with this byte, with a token that says when to drain.
    /// A server that has TLS speaks nothing else.
    pub fn with_protocol(
        self,
        first_byte: u8,
        serve: impl Fn(Connection, CancellationToken) -> Serving<()> + Send + Sync + 'static,
    ) -> Self {
        Self { other: Some(Protocol { first_byte, serve: Arc::new(serve) }), ..self }
    }

    /// Serves until `stop` is done, and then until the requests under way are.
    pub async fn run(self, routes: Router, stop: impl Future<Output = ()>) -> Result<()> {
        tracing::info!(url = self.url(), "listening");
        let failed = |error| Error::Unavailable(format!("the server stopped: {error}"));
        let (handle, draining) = (Handle::new(), CancellationToken::new());
        let mut server = axum_server::from_tcp(self.listener)
            .map_err(failed)?
            .handle(handle.clone())
            .first_request_timeout(FIRST_WORD);
        // One relay passes all its calls to another on one connection, and may give up on many at once.
        let mut http2 = server.http_builder().http2();
        http2
            .timer(TokioTimer::new())
            .keep_alive_interval(LONGEST_STALL)
            .keep_alive_timeout(LONGEST_STALL)
            .max_frame_size(LARGEST_FRAME)
            .max_concurrent_streams(MOST_STREAMS)
            .max_pending_accept_reset_streams(MOST_STREAMS as usize);
        let (service, connections) = (routes.into_make_service(), Connections::new());
        let serving = async {
            match (self.tls, self.other) {
                (Some(tls), _) => {
                    let acceptor = RustlsAcceptor::new(tls).acceptor(connections);
                    server.acceptor(acceptor).serve(service).await
                }
                (None, Some(other)) => {
                    let others = TaskTracker::new();
                    let sorter = Sorter {
                        connections,
                        other,
                        others: others.clone(),
                        draining: draining.clone(),
                    };
                    let drained = async {
                        draining.cancelled().await;
                        others.close();
                        Ok(tokio::time::timeout(DRAIN, others.wait()).await)
                    };
                    tokio::try_join!(server.acceptor(sorter).serve(service), drained).map(drop)
                }
                (None, None) => server.acceptor(connections).serve(service).await,
            }
        };
        let stopping = async {
            stop.await;
            tracing::info!("draining");
            draining.cancel();
            handle.graceful_shutdown(Some(DRAIN));
            std::future::pending().await
        };
        tokio::select! {
            result = serving => result.map_err(failed),
            never = stopping => never,
        }
    }
}

/// Waits for SIGTERM or Ctrl-C. It hears them from this call on, even before it is awaited.
pub fn terminated() -> impl Future<Output = ()> {
    let [terminate, interrupt] = [SignalKind::terminate(), SignalKind::interrupt()].map(signal);
    async {
        match (terminate, interrupt) {
            (Ok(mut terminate), Ok(mut interrupt)) => tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            },
            // The signals keep their usual effect, which is to end the process at once.
            _ => std::future::pending().await,
        }
    }
}
