//! A subscription, for a thread that waits and for an event loop.

use std::os::fd::{IntoRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use ledgerline::{Changes, Error};
use pyo3::prelude::*;
use tokio::io::AsyncReadExt;
use tokio::sync::{Mutex, MutexGuard};

use crate::errors::raise;
use crate::read::Source;
use crate::runtime::{Local, Threads, wait};

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Subscription(Local<Arc<Shared>>);

struct Shared(Mutex<State>);

struct State {
    subscription: ledgerline::Subscription,
    /// It stays here until Python takes it, so a wait that is cancelled or interrupted loses nothing.
    ready: Option<ledgerline::Result<Changes>>,
}

impl Shared {
    async fn ready(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().await;
        if state.ready.is_none() {
            state.ready = Some(state.subscription.next().await);
        }
        state
    }
}

impl From<ledgerline::Subscription> for Subscription {
    fn from(subscription: ledgerline::Subscription) -> Self {
        Self(Local::new(Arc::new(Shared(State { subscription, ready: None }.into()))))
    }
}

#[pymethods]
impl Subscription {
    /// The next changes, unless the time runs out.
    fn poll(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<Option<Source>> {
        let (shared, timeout) = (self.0.get()?, timeout.unwrap_or(Duration::MAX));
        let state = wait(py, async { tokio::time::timeout(timeout, shared.ready()).await })?;
        let ready = state.ok().and_then(|mut state| state.ready.take());
        Ok(ready.transpose().map_err(raise)?.map(Source::from))
    }

    fn accept(&self, py: Python<'_>, version: u64) -> PyResult<()> {
        let mut state = wait(py, self.0.get()?.0.lock())?;
        state.subscription.accept(version);
        state.ready.take_if(|it| matches!(it, Err(Error::ColumnsChanged { .. })));
        Ok(())
    }

    /// A socket whose other end closes once a poll need not wait. To close it ends the wait.
    fn watch(&self, py: Python<'_>) -> PyResult<RawFd> {
        let (shared, runtime) = (self.0.get()?.clone(), &Threads::get(py)?.runtime);
        let _for_the_socket = runtime.enter();
        let (mut ours, theirs) = tokio::net::UnixStream::pair()?;
        let theirs: UnixStream = theirs.into_std()?;
        runtime.spawn(async move {
            tokio::select! {
                _ = shared.ready() => {}
                _ = ours.read_u8() => {}
            }
        });
        Ok(theirs.into_raw_fd())
    }
}
