//! The memory of answers that their callers have yet to read.
//!
//! Each caller needs its own sealed copy of an answer. That is made only once there is room, so the
//! calls of a frozen process wait beside one plain answer, which they all share.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::LARGEST_MESSAGE;
use super::seal::PublicKey;
use crate::Place;

/// An answer of up to this length takes less than its call did, and needs no room.
const SHORT: usize = 1 << 10;
const SEALED_FOR_EACH: usize = 4 << 20;
const ALL_SEALED: usize = 256 << 20;
const ALL_WAITING: usize = 256 << 20;
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Unread {
    callers: InUse<PublicKey, Semaphore>,
    sealed: Arc<Semaphore>,
    /// The plain answers that wait, by where they lie in memory.
    answers: InUse<usize, Place>,
    waiting: Arc<Semaphore>,
}

/// The room for one sealed answer.
#[derive(Default)]
pub struct Share {
    _places: Option<[Place; 2]>,
}

impl Unread {
    pub fn new() -> Self {
        let [sealed, waiting] = [ALL_SEALED, ALL_WAITING].map(|it| Arc::new(Semaphore::new(it)));
        Self { callers: InUse(Mutex::default()), sealed, answers: InUse(Mutex::default()), waiting }
    }

    /// None if there is none in time.
    pub async fn room_for(&self, caller: PublicKey, answer: &Bytes) -> Option<Share> {
        if answer.len() <= SHORT {
            return Some(Share::default());
        }
        let bytes = answer.len().min(LARGEST_MESSAGE) as u32;
        let place = || self.waiting.clone().try_acquire_many_owned(bytes).ok();
        let _waiting = self.answers.get_or(answer.as_ptr().addr(), place)?;
        let own = self.callers.get_or(caller, || Some(Semaphore::new(SEALED_FOR_EACH)))?;
        let places = async {
            let own = own.acquire_many_owned(bytes.min(SEALED_FOR_EACH as u32)).await.ok()?;
            Some([own, self.sealed.clone().acquire_many_owned(bytes).await.ok()?])
        };
        Some(Share { _places: Some(Box::pin(timeout(PATIENCE, places)).await.ok()??) })
    }
}

impl Share {
    /// The same bytes, which give this room back when they are dropped.
    pub fn hold(self, sealed: Bytes) -> Bytes {
        struct Held {
            sealed: Bytes,
            _share: Share,
        }

        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.sealed
            }
        }

        Bytes::from_owner(Held { sealed, _share: self })
    }
}

/// Values that last only while someone holds them.
struct InUse<K, V>(Mutex<HashMap<K, Weak<V>>>);

impl<K: Hash + Eq, V> InUse<K, V> {
    fn get_or(&self, key: K, new: impl FnOnce() -> Option<V>) -> Option<Arc<V>> {
        let mut all = self.0.lock();
        if let Some(value) = all.get(&key).and_then(Weak::upgrade) {
            return Some(value);
        }
        if all.len() == all.capacity() {
            all.retain(|_, value| value.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        let value = Arc::new(new()?);
        all.insert(key, Arc::downgrade(&value));
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    async fn granted(unread: &Unread, asks: impl Iterator<Item = (u8, Bytes)>) -> Vec<Share> {
        let ask = async |(caller, answer)| unread.room_for([caller; 32], &answer).await;
        join_all(asks.map(ask)).await.into_iter().flatten().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_read_nothing_hold_a_little_each_and_a_fixed_amount_in_all() {
        let (unread, answer) = (Unread::new(), Bytes::from(vec![0; 1 << 20]));
        let first = granted(&unread, (0..1000).map(|_| (0, answer.clone()))).await;
        assert_eq!(first.len(), 4);
        let others = (1..=200).flat_map(|caller| vec![(caller, answer.clone()); 4]);
        let others = granted(&unread, others).await;
        assert_eq!(others.len(), 252);

        let sent = Vec::from_iter(first.into_iter().map(|share| share.hold(answer.clone())));
        assert!(unread.room_for([255; 32], &answer).await.is_none());
        assert!(unread.room_for([255; 32], &answer.slice(..SHORT)).await.is_some());
        drop(sent);
        assert!(unread.room_for([255; 32], &answer).await.is_some());
    }
}
