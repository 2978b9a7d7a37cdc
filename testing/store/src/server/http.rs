//! The node's one port.

use std::cell::RefCell;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::join;
use hyper::body::Body as _;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, DATE, EXPECT, HeaderValue, SERVER};
use hyper::server::conn::http1;
use hyper::{Method, Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use super::unread::SharedBody;
use super::{Caller, admin};
use crate::keys::Keys;
use crate::node::Node;
use crate::peer::{self, Stream};
use crate::s3;

/// A connection with no request for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Together these bound what strangers can make a node hold. A request's head must fit the buffer.
const BUFFER_BYTES: usize = 32 << 10;
const MOST_CONNECTIONS: u64 = 20_000;

/// Clients may not have every descriptor: a node that cannot open a file must stop.
fn most_connections() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (files - (files / 2).min(2048)).min(MOST_CONNECTIONS) as usize
}

pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(8192)
}

struct Site {
    node: Arc<Node>,
    s3: s3::Service,
    admin: axum::Router,
    /// The header `Server`. By it a relay knows that a voucher has reached this cluster and no other.
    name: Option<HeaderValue>,
}

/// Returns once the node is stopping and the requests under way are answered.
pub async fn serve(listener: TcpListener, node: Arc<Node>, buckets: Vec<String>, keys: Keys) {
    let id = xxhash_rust::xxh3::xxh3_64(keys.admin_key.as_bytes()) as u32;
    let name = format!("ledgerline-store/{id:x}").parse().ok();
    let (s3, admin) = (
        s3::Service::new(node.clone(), buckets, &keys),
        admin::routes(node.clone(), keys.admin_key),
    );
    let site = Arc::new(Site { node, s3, admin, name });
    let (connections, most) = (TaskTracker::new(), most_connections());
    let mut closing = site.node.stopping.child_token();
    while let Some(accepted) = site.node.stopping.run_until_cancelled(listener.accept()).await {
        match accepted {
            Ok((stream, _)) => {
                drop(connections.spawn(site.clone().attend(stream, closing.child_token())))
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(50)).await;
            }
        }
        if connections.len() >= most {
            tracing::warn!(most, "too many connections: closing each as soon as it is idle");
            std::mem::replace(&mut closing, site.node.stopping.child_token()).cancel();
            while connections.len() > most - most / 4 {
                sleep(Duration::from_millis(5)).await;
            }
        }
    }
    drop(listener);
    connections.close();
    connections.wait().await;
}

impl Site {
    async fn attend(self: Arc<Self>, stream: TcpStream, closing: CancellationToken) {
        let caller = Arc::<Caller>::default();
        tokio::select! {
            _ = self.connect(stream, &caller, &closing) => {}
            () = caller.outstays(&closing) => {}
        }
    }

    async fn connect(
        self: &Arc<Self>,
        stream: TcpStream,
        caller: &Arc<Caller>,
        closing: &CancellationToken,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(60));
        socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        let dialer = &self.node.peers.dialer;
        match &dialer.tls {
            Some(tls) => {
                let stream =
                    timeout(Duration::from_secs(10), tls.acceptor.accept(stream)).await??;
                self.converse(stream, caller, closing).await?
            }
            None => self.converse(stream, caller, closing).await?,
        }
        // Another node's connection counts like any other until it has proved itself.
        let Some(upgrade) = caller.upgrade.lock().take() else { return Ok(()) };
        let mut stream = TokioIo::new(upgrade.await.map_err(io::Error::other)?);
        let id = dialer.accept(&mut stream).await?;
        tokio::spawn(peer::serve(self.node.clone(), stream, id));
        Ok(())
    }

    async fn converse(
        self: &Arc<Self>,
        stream: impl Stream + 'static,
        caller: &Arc<Caller>,
        closing: &CancellationToken,
    ) -> io::Result<()> {
        let service = hyper::service::service_fn(|request| {
            caller.silence.cancel();
            Box::pin(self.answer(request, caller))
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIMEOUT)
                .max_buf_size(BUFFER_BYTES)
                .serve_connection(TokioIo::new(stream), service)
                .with_upgrades()
        );
        tokio::select! {
            ended = connection.as_mut() => return ended.map_err(io::Error::other),
            _ = join(closing.cancelled(), caller.silence.cancelled()) => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await.map_err(io::Error::other)
    }

    async fn answer(
        &self,
        request: Request<Incoming>,
        caller: &Arc<Caller>,
    ) -> io::Result<Response<s3s::Body>> {
        let mut response = match request.body().is_end_stream() {
            true => self.dispatch(request.map(|_| s3s::Body::empty()), caller).await?,
            false => Box::pin(self.answer_with_body(request, caller)).await?,
        };
        response.headers_mut().extend(date().map(|it| (DATE, it)));
        response.headers_mut().extend(self.name.clone().map(|it| (SERVER, it)));
        Ok(response)
    }

    async fn answer_with_body(
        &self,
        request: Request<Incoming>,
        caller: &Arc<Caller>,
    ) -> io::Result<Response<s3s::Body>> {
        let (mut head, body) = request.into_parts();
        let body = SharedBody::new(body, head.headers.contains_key(EXPECT));
        if head.method == Method::POST {
            head.extensions.insert(body.keep_copy());
        }
        let request = Request::from_parts(head, s3s::Body::http_body(body.clone()));
        let mut response = self.dispatch(request, caller).await?;
        if !body.finish().await {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    async fn dispatch(
        &self,
        mut request: Request<s3s::Body>,
        caller: &Arc<Caller>,
    ) -> io::Result<Response<s3s::Body>> {
        let path = request.uri().path();
        if path.starts_with("/_") || path == "/health" || path == "/metrics" {
            request.extensions_mut().insert(caller.clone());
            let Ok(response) = Box::pin(self.admin.clone().oneshot(request)).await;
            return Ok(response.map(s3s::Body::http_body_unsync));
        }
        self.s3.answer(request, caller).await.ok_or_else(|| io::ErrorKind::ConnectionAborted.into())
    }
}

/// Clients go by this date. hyper's own never goes back, so it outlasts a clock that was ahead.
fn date() -> Option<HeaderValue> {
    thread_local! {
        static LAST: RefCell<(u64, Option<HeaderValue>)> = const { RefCell::new((0, None)) };
    }
    let now = SystemTime::now();
    let second = now.duration_since(UNIX_EPOCH).ok()?.as_secs();
    LAST.with_borrow_mut(|last| {
        if last.0 != second {
            *last = (second, httpdate::fmt_http_date(now).try_into().ok());
        }
        last.1.clone()
    })
}
