//! Hearing out a caller of an earlier release that is not of this store.
//!
//! Its handshake says neither which node it is, nor whether it belongs to any store. So it is shown
//! an empty map, which it answers with its own. In all else this node seems frozen to it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use tokio::time::timeout;

use super::link::{framing, parse};
use super::{Dialer, Frame, Greeting, Request, Response, Stream};
use crate::map::Map;

/// The caller keeps its unanswered calls in memory until the connection ends.
const CONNECTION_LIFE: Duration = Duration::from_secs(60);

pub async fn hear_out(dialer: Arc<Dialer>, stream: impl Stream) -> io::Result<()> {
    static CONNECTIONS: AtomicU64 = AtomicU64::new(0);

    tracing::error!("a caller is of another store, or its release is older than this store");
    let connection = CONNECTIONS.fetch_add(1, Relaxed);
    let mut frames = framing().new_framed(stream);
    let listen = async {
        while let Some(frame) = frames.next().await {
            match parse(frame?)? {
                Frame::Call(id, Request::Hello { digest }) => {
                    // A damaged node asks with no digest, and would rely on the answer.
                    let map =
                        (digest != 0).then(|| Map::new(dialer.founding, Default::default()).into());
                    let sync_time = Some(Duration::ZERO);
                    let greeting = Greeting { room: 0, sync_time, map, receiving: None };
                    let reply = Frame::Reply(id, Response::Hello(greeting));
                    frames.send(Bytes::from(reply.encode())).await?;
                }
                // Our founders have the addresses of theirs, so only a shard that moved can live on.
                Frame::Call(_, Request::Merge(map)) if map.has_moves() => {
                    dialer.identity.note_unnamed_rival(connection);
                }
                _ => {}
            }
        }
        Ok(())
    };
    timeout(CONNECTION_LIFE, listen).await?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::Identity;
    use crate::map::{Founding, Members};

    /// Whether a node gives up after gossip on these connections, in this order.
    async fn is_contested_by(turns: &[usize], has_moves: bool) -> bool {
        let (folder, founding) = (tempfile::tempdir().unwrap(), Founding { nodes: 3, shards: 1 });
        let mut map = Map::new(founding, Default::default());
        let identity = Identity::open(folder.path(), 1, &map).unwrap().into();
        let dialer = Arc::new(Dialer { own: 1, identity, secret: "s".into(), founding, tls: None });
        if has_moves {
            map.learn(0, &Members { index: 9, voters: vec![1, 4, 5], learners: Vec::new() });
        }
        let mut connections = Vec::new();
        for &turn in turns {
            if turn == connections.len() {
                let (ours, theirs) = tokio::io::duplex(4096);
                tokio::spawn(hear_out(dialer.clone(), ours));
                connections.push(framing().new_framed(theirs));
            }
            for request in [Request::Merge(map.clone().into()), Request::Hello { digest: 1 }] {
                connections[turn]
                    .send(Bytes::from(Frame::Call(0, request).encode()))
                    .await
                    .unwrap();
            }
            let reply = parse(connections[turn].next().await.unwrap().unwrap()).unwrap();
            let Frame::Reply(_, Response::Hello(greeting)) = reply else { panic!("no greeting") };
            assert_eq!(*greeting.map.unwrap(), Map::new(founding, Default::default()));
        }
        dialer.identity.is_contested()
    }

    #[tokio::test]
    async fn two_older_nodes_are_a_rival_store_unless_they_are_empty() {
        assert!(is_contested_by(&[0, 1, 0], true).await);
        assert!(!is_contested_by(&[0, 1, 0, 1], false).await);
    }

    #[tokio::test]
    async fn one_that_calls_again_is_not() {
        assert!(!is_contested_by(&[0, 0, 1, 1, 2], true).await);
    }
}
