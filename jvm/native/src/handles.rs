//! What Java holds. It has only numbers, which are never reused, so nothing is used after it is freed.

use std::any::Any;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;

use crate::failure::{Failure, Result};

static NEXT: AtomicU64 = AtomicU64::new(1);
static HELD: Mutex<BTreeMap<u64, Entry>> = Mutex::new(BTreeMap::new());

struct Entry {
    /// The number of its lake, with which it is closed.
    lake: u64,
    value: Arc<dyn Any + Send + Sync>,
}

/// Something that Java may hold.
pub trait Held: Any + Send + Sync {
    /// What errors call it.
    const NAME: &str;
}

/// The number of a `T`.
#[derive(Deserialize)]
#[serde(transparent, bound = "")]
pub struct Handle<T>(u64, #[serde(skip)] PhantomData<fn() -> T>);

/// Holds a lake, and gives its number.
pub fn hold_lake(lake: ledgerline::Lake) -> Value {
    let number = NEXT.fetch_add(1, Relaxed);
    HELD.lock().insert(number, Entry { lake: number, value: Arc::new(lake) });
    number.into()
}

impl<T: Held> Handle<T> {
    pub fn get(&self) -> Result<Arc<T>> {
        let value = HELD.lock().get(&self.0).map(|entry| entry.value.clone());
        value.and_then(|it| it.downcast().ok()).ok_or(Failure::Closed(T::NAME))
    }

    /// Holds something of the same lake, and gives its number.
    pub fn hold(&self, value: impl Held) -> Result<Value> {
        let (mut held, number) = (HELD.lock(), NEXT.fetch_add(1, Relaxed));
        let lake = held.get(&self.0).ok_or(Failure::Closed(T::NAME))?.lake;
        held.insert(number, Entry { lake, value: Arc::new(value) });
        Ok(number.into())
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    /// Frees something. A lake takes all that is its own with it.
    Release { handle: u64 },
    /// How many things are held.
    Count {},
}

impl Call {
    pub fn run(self) -> Result<Value> {
        let mut held = HELD.lock();
        let Self::Release { handle } = self else { return Ok(held.len().into()) };
        let freed = held.remove(&handle);
        let is_lake = freed.as_ref().is_some_and(|entry| entry.lake == handle);
        let parts = is_lake.then(|| Vec::from_iter(held.extract_if(.., |_, it| it.lake == handle)));
        drop(held);
        // A lake that was never closed has its background work still to end.
        if let Some(lake) = freed.and_then(|it| it.value.downcast::<ledgerline::Lake>().ok()) {
            tokio::spawn(async move { lake.close().await });
        }
        drop(parts);
        Ok(Value::Null)
    }
}
