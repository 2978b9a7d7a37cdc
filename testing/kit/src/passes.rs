//! The test network, with the requests that a pass costs over HTTP.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_relay::{Health, Member, Network, News, Unreachable};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::Wires;

/// A process writes its pass before its first call, and each relay reads it before the first to it.
/// All those requests count as the process's.
#[derive(Debug)]
pub(crate) struct WithPass {
    wires: Arc<Wires>,
    objects: Objects,
    written: OnceCell<String>,
    checked: Mutex<BTreeMap<String, Arc<OnceCell<()>>>>,
}

impl WithPass {
    pub fn new(wires: Arc<Wires>, objects: Objects) -> Self {
        Self { wires, objects, written: OnceCell::new(), checked: Mutex::default() }
    }
}

#[async_trait]
impl Network for WithPass {
    async fn call(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let write = async || {
            let key = format!("lake/passes/{:x}", self.objects.env().random());
            self.objects.put(&key, Bytes::new(), Hedging::Copies(2)).await.unwrap();
            key
        };
        let key = self.written.get_or_init(write).await;
        let checked = self.checked.lock().entry(to.address.clone()).or_default().clone();
        let check = async || drop(self.objects.get(key, None, Hedging::Copies(2)).await.unwrap());
        checked.get_or_init(check).await;
        self.wires.call(to, call).await
    }

    async fn call_as_reader(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.wires.call_as_reader(to, call).await
    }

    async fn health(&self, to: &Member) -> Option<Health> {
        self.wires.health(to).await
    }

    async fn news(&self, to: &Member, known: &News) -> Option<News> {
        self.wires.news(to, known).await
    }
}
