//! Calls that take rows, which Java hands over one batch at a time.

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use futures::stream;
use ledgerline::Rows;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::mpsc;

use crate::failure::{Failure, Result, invalid};
use crate::handles::Held;
use crate::runtime::{Caller, Job};

enum State {
    /// None marks the end of the rows.
    Running(mpsc::Sender<Option<RecordBatch>>, Job<Value>),
    /// A repeat of a saved batch may have its answer before it has all its rows.
    Answered(Value),
}

/// A call that is under way. One that fails is dropped, so it never takes half its rows for all.
pub struct Feed(Mutex<Option<State>>);

impl Held for Feed {
    const NAME: &str = "write";
}

impl Feed {
    pub fn new(call: impl FnOnce(Rows) -> BoxFuture<'static, ledgerline::Result<Value>>) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let batches = stream::try_unfold(receiver, |mut receiver| async {
            let next: Option<_> =
                receiver.recv().await.ok_or_else(|| invalid("it was abandoned"))?;
            Ok(next.map(|batch| (batch, receiver)))
        });
        Self(Mutex::new(Some(State::Running(sender, Job::start(call(Rows::stream(batches)))))))
    }

    pub fn give(
        &self,
        batch: ledgerline::Result<RecordBatch>,
        caller: &mut Caller<'_>,
    ) -> Result<()> {
        let mut slot = self.0.lock();
        let (state, batch) = (slot.take().ok_or(Failure::Closed(Self::NAME))?, batch?);
        caller.check()?;
        *slot = Some(match state {
            State::Running(sender, job) => match caller.block_on(sender.send(Some(batch)))? {
                Ok(()) => State::Running(sender, job),
                Err(_) => State::Answered(caller.join(job)?),
            },
            answered => answered,
        });
        Ok(())
    }

    /// Says that there are no more rows, and gives the call's result.
    pub fn finish(&self, caller: &mut Caller<'_>) -> Result<Value> {
        let state = self.0.lock().take().ok_or(Failure::Closed(Self::NAME))?;
        caller.check()?;
        match state {
            State::Running(sender, job) => {
                // If the job has stopped listening, it says why.
                let _ = caller.block_on(sender.send(None))?;
                caller.join(job)
            }
            State::Answered(value) => Ok(value),
        }
    }
}
