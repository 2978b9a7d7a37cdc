//! A second protocol on an HTTP server's port.

use std::pin::Pin;
use std::sync::Arc;
use std::{fmt, io};

use axum_server::accept::Accept;
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::connections::{Connection, Connections};

pub type Serving<T> = Pin<Box<dyn Future<Output = T> + Send>>;

#[derive(Clone)]
pub struct Protocol {
    pub first_byte: u8,
    pub serve: Arc<dyn Fn(Connection, CancellationToken) -> Serving<()> + Send + Sync>,
}

impl fmt::Debug for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Protocol").field(&self.first_byte).finish()
    }
}

/// Tells the two apart, and accepts only those connections that are HTTP's.
#[derive(Clone)]
pub struct Sorter {
    pub connections: Connections,
    pub other: Protocol,
    pub others: TaskTracker,
    pub draining: CancellationToken,
}

impl<S: Send + 'static> Accept<TcpStream, S> for Sorter {
    type Stream = Connection;
    type Service = S;
    type Future = Serving<io::Result<(Connection, S)>>;

    fn accept(&self, socket: TcpStream, service: S) -> Self::Future {
        let Self { connections, other, others, draining } = self.clone();
        Box::pin(async move {
            let socket = connections.admit(socket)?;
            if socket.first_byte().await? != other.first_byte {
                return Ok((socket, service));
            }
            // A token has one lock, which all its waiters take whenever they are polled.
            others.spawn((other.serve)(socket, draining.child_token()));
            Err(io::ErrorKind::ConnectionAborted.into())
        })
    }
}
