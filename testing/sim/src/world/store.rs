//! The bucket's content, with a memory of all that ever happened to it.

use std::collections::BTreeMap;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{
    Bucket, Creation, Env, Errand, Failure, Listed, Memory, Object, Redemption,
};
use ledgerline_format::Time;
use parking_lot::{Mutex, MutexGuard};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::ClockError;

/// The life of one key.
#[derive(Debug)]
pub struct Life {
    /// What it held first. In a log that is the segment which counts, whatever came later.
    pub first: Bytes,
    pub written: Time,
    pub deleted: Option<Time>,
    /// Whether it was written again after it was deleted.
    pub reborn: bool,
    pub is_there: bool,
}

#[derive(Debug, Default)]
pub struct Past {
    pub lives: BTreeMap<String, Life>,
    /// A hash of every request that arrived, with its time and content.
    pub digest: u64,
}

#[derive(Debug)]
pub struct Store {
    env: Env,
    objects: Memory,
    past: Mutex<Past>,
    /// That of the one node in three that may have a wrong clock.
    pub node_error: ClockError,
    /// That of the other two.
    pub others_error: ClockError,
    /// Microseconds by which each object that it took is dated ahead.
    misdated: Mutex<BTreeMap<String, i64>>,
}

impl Store {
    pub fn new(env: Env, rounds_times: bool) -> Self {
        let (exact, unit) = (env.clone(), if rounds_times { 1_000_000 } else { 1 });
        let objects = Memory::new(Env::seeded(0, move || Time(exact.now().0 / unit * unit)));
        let (past, node_error, others_error, misdated) = Default::default();
        Self { env, objects, past, node_error, others_error, misdated }
    }

    pub fn past(&self) -> MutexGuard<'_, Past> {
        self.past.lock()
    }

    /// Breaks the bucket's contract. The checkers still go by what the key held.
    pub async fn lose(&self, key: String) {
        let _ = self.objects.delete(&[key]).await;
    }

    /// Whether the node that may have a wrong clock takes this key.
    pub fn is_on_node(key: &str) -> bool {
        xxh3_64(key.as_bytes()).is_multiple_of(3)
    }

    /// Microseconds by which the clock of the node that takes this key is ahead.
    pub fn clock_error(&self, key: &str) -> i64 {
        if Self::is_on_node(key) { &self.node_error } else { &self.others_error }.micros()
    }

    fn witness(&self, key: &str, bytes: &[u8]) {
        let digest = &mut self.past().digest;
        *digest = xxh3_64_with_seed(key.as_bytes(), *digest ^ self.env.now().0.cast_unsigned());
        *digest = xxh3_64_with_seed(bytes, *digest);
    }

    fn misdate(&self, key: &str, modified: &mut Time) {
        modified.0 += self.misdated.lock().get(key).unwrap_or(&0);
    }

    fn wrote(&self, key: &str, first: Bytes) {
        self.misdated.lock().insert(key.to_owned(), self.clock_error(key));
        let written = self.env.now();
        let life = Life { first, written, deleted: None, reborn: false, is_there: true };
        let mut past = self.past();
        let life = past.lives.entry(key.to_owned()).or_insert(life);
        life.reborn |= life.deleted.is_some();
        life.is_there = true;
    }
}

#[async_trait]
impl Bucket for Store {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        self.witness(key, &[]);
        let mut found = self.objects.get(key, range).await?;
        found.iter_mut().for_each(|object| self.misdate(key, &mut object.modified));
        Ok(found)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.witness(key, &bytes);
        let creation = self.objects.create(key, bytes.clone()).await?;
        if creation == Creation::Created {
            self.wrote(key, bytes);
        }
        Ok(creation)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.witness(key, &bytes);
        self.wrote(key, bytes.clone());
        self.objects.put(key, bytes).await
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        self.objects.credential().await
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        self.objects.sign(errand).await
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        let mut redemption = self.objects.redeem(errand, voucher).await?;
        match &mut redemption {
            Redemption::Granted(Some(object)) => self.misdate(&errand.key, &mut object.modified),
            Redemption::Granted(None) => self.wrote(&errand.key, errand.body.clone()),
            _ => {}
        }
        Ok(redemption)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        for key in keys {
            self.witness(key, &[]);
            if let Some(life) = self.past().lives.get_mut(key) {
                life.deleted.get_or_insert(self.env.now());
                life.is_there = false;
            }
        }
        self.objects.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.witness(prefix, &[]);
        let mut page = self.objects.list(prefix, after).await?;
        page.iter_mut().for_each(|found| self.misdate(&found.key, &mut found.modified));
        Ok(page)
    }
}
