//! A bucket that lasts as long as its process.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::OnceLock;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::Time;
use parking_lot::Mutex;

use crate::voucher::READ_BYTES;
use crate::{Access, Bucket, Creation, Env, Errand, Failure, Listed, Object, Redemption};

const PAGE: usize = 1000;

/// A bucket in memory.
#[derive(Debug)]
pub struct Memory {
    env: Env,
    dates_replies: bool,
    /// What tells it from a copy.
    address: OnceLock<u64>,
    objects: Mutex<BTreeMap<String, Object>>,
}

impl Memory {
    /// An empty bucket that dates its objects by `env`'s clock.
    pub fn new(env: Env) -> Self {
        Self { env, dates_replies: false, address: OnceLock::new(), objects: Mutex::default() }
    }

    /// One that also dates its replies, as a store does over HTTP.
    pub fn dating_replies(env: Env) -> Self {
        Self { dates_replies: true, ..Self::new(env) }
    }

    fn address(&self) -> u64 {
        *self.address.get_or_init(|| self.env.random())
    }
}

#[async_trait]
impl Bucket for Memory {
    fn lists_at_once(&self) -> bool {
        true
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let mut object = self.objects.lock().get(key).cloned();
        if let (Some(Object { bytes, .. }), Some(range)) = (&mut object, range) {
            let end = range.end.min(bytes.len() as u64);
            *bytes = bytes.slice(range.start.min(end) as usize..end as usize);
        }
        Ok(object)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        let mut objects = self.objects.lock();
        if objects.contains_key(key) {
            return Ok(Creation::Contested);
        }
        objects.insert(key.to_owned(), Object { bytes, modified: self.env.now() });
        Ok(Creation::Created)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.objects.lock().insert(key.to_owned(), Object { bytes, modified: self.env.now() });
        Ok(())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let mut objects = self.objects.lock();
        keys.iter().for_each(|key| drop(objects.remove(key)));
        Ok(())
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        let start = after.filter(|after| *after > prefix).unwrap_or(prefix);
        let objects = self.objects.lock();
        let listed = objects
            .range::<str, _>((Bound::Excluded(start), Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, object)| Listed {
                key: key.clone(),
                bytes: object.bytes.len() as u64,
                modified: object.modified,
            });
        Ok(listed.take(PAGE).collect())
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        self.address().to_le_bytes().repeat(4).try_into().ok()
    }

    /// Whoever has this bucket may do anything, so a voucher only names its errand.
    async fn sign(&self, errand: &Errand) -> Option<String> {
        let Errand { access, key, purpose, .. } = errand;
        Some(format!("{:016x} {access:?} {key} {purpose}", self.address()))
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        let rest = self.sign(errand).await.and_then(|it| voucher.strip_prefix(&it));
        Ok(match (rest, errand.access) {
            (None, _) => Redemption::Foreign,
            (Some(""), Access::Read) => match self.get(&errand.key, Some(0..READ_BYTES)).await? {
                None => Redemption::Missing,
                found => Redemption::Granted(found),
            },
            (Some(""), Access::Write) => {
                self.put(&errand.key, errand.body.clone()).await?;
                Redemption::Granted(None)
            }
            (Some(_), _) => Redemption::Refused,
        })
    }

    fn has_global_name(&self) -> bool {
        true
    }

    fn is_remote(&self) -> bool {
        false
    }

    fn dates_replies(&self) -> bool {
        self.dates_replies
    }

    fn date(&self) -> Option<Time> {
        self.dates_replies.then(|| Time(self.env.now().0 / 1_000_000 * 1_000_000))
    }
}
