//! Proof that whoever posts a transaction may write its tables, which the leader writes in its place.
//!
//! The writer first puts an empty permit in each table's folder, named by the hash of its post. Anyone
//! may read a post, but its permits fit no other.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Post, Request, layout};
use sha2::{Digest, Sha256};

/// The keys of the permits that one post needs.
#[derive(Default)]
pub(crate) struct Permits(pub BTreeSet<String>);

impl Permits {
    /// Those of the post that has these bytes.
    pub fn of(post: &Post, bytes: &[u8]) -> Self {
        let hash = std::cell::LazyCell::new(|| <[u8; 32]>::from(Sha256::digest(bytes)));
        let writes = post.requests.iter().flat_map(|request| match request {
            Request::Coordinate(txn) => &txn.writes[..],
            _ => &[],
        });
        Self(writes.map(|(table, ..)| layout::permit((*table).into(), &hash)).collect())
    }

    /// If this fails, the leader hands the transactions back.
    pub async fn put(&self, objects: &Objects) {
        let puts = self.0.iter().map(|key| objects.put(key, Bytes::new(), Hedging::Normal));
        join_all(Vec::from_iter(puts)).await;
    }

    pub async fn exist(&self, objects: &Objects) -> bool {
        let gets = Vec::from_iter(self.0.iter().map(|key| objects.get(key, None, Hedging::Normal)));
        join_all(gets).await.iter().all(|found| matches!(found, Ok(Some(_))))
    }
}
