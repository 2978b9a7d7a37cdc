//! A subscription, for a thread that blocks or for an event loop.

use std::os::fd::{IntoRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use ledgerline::{Changes, Result};
use pyo3::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Mutex, MutexGuard};

use crate::errors::raise;
use crate::read::Source;
use crate::runtime::{Local, Threads, wait};

struct State {
    subscription: ledgerline::Subscription,
    /// What comes next. It stays here until Python takes it, so a cancelled wait loses nothing.
    ready: Option<Result<Changes>>,
}

async fn when_ready(state: &Mutex<State>) -> MutexGuard<'_, State> {
    let mut state = state.lock().await;
    if state.ready.is_none() {
        state.ready = Some(state.subscription.next().await);
    }
    state
}

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Subscription(Local<Arc<Mutex<State>>>);

impl From<ledgerline::Subscription> for Subscription {
    fn from(subscription: ledgerline::Subscription) -> Self {
        Self(Local::new(Arc::new(Mutex::new(State { subscription, ready: None }))))
    }
}

#[pymethods]
impl Subscription {
    /// The next changes, unless `timeout` passes first.
    fn poll(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<Option<Source>> {
        let (state, timeout) = (self.0.get()?, timeout.unwrap_or(Duration::MAX));
        let take =
            async { tokio::time::timeout(timeout, when_ready(state)).await.ok()?.ready.take() };
        Ok(wait(py, take)?.transpose().map_err(raise)?.map(Source::from))
    }

    /// A socket that gets a byte once [`Self::poll`] need not wait. Closing it ends the watch.
    ///
    /// So an event loop needs no thread for each subscription, and ours never call Python.
    fn watch(&self, py: Python<'_>) -> PyResult<RawFd> {
        let (state, runtime) = (self.0.get()?.clone(), &Threads::get(py)?.runtime);
        let ((ours, theirs), _entered) = (UnixStream::pair()?, runtime.enter());
        ours.set_nonblocking(true)?;
        let mut ours = tokio::net::UnixStream::from_std(ours)?;
        runtime.spawn(async move {
            tokio::select! {
                state = when_ready(&state) => drop(state),
                _closed = ours.read_u8() => return,
            }
            let _ = ours.write_u8(0).await;
        });
        Ok(theirs.into_raw_fd())
    }
}
