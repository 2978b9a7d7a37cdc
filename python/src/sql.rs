//! SQL, on threads of its own, so that a long query does not starve the network's.

use futures::{FutureExt, StreamExt, future, stream};
use ledgerline::Batches;
use ledgerline_sql::Session;
use pyo3::prelude::*;
use tokio::runtime::Handle;

use crate::read::Source;
use crate::runtime::{Threads, run};

pub struct Answer {
    pub answer: ledgerline_sql::Answer,
    threads: Handle,
}

pub fn sql(py: Python<'_>, session: Session, text: &str) -> PyResult<Source> {
    let threads = Threads::get(py)?.for_queries(py)?;
    let mut work = session.run_script(text).boxed();
    // DataFusion spawns its tasks wherever it is polled.
    let work = future::poll_fn(|context| {
        let _entered = threads.enter();
        work.poll_unpin(context)
    });
    Ok(Answer { answer: run(py, work)?, threads }.into())
}

impl Answer {
    pub fn stream(&self) -> Batches {
        let (mut batches, threads) = (self.answer.stream(), self.threads.clone());
        let batches = stream::poll_fn(move |context| {
            let _entered = threads.enter();
            batches.poll_next_unpin(context)
        });
        batches.boxed()
    }
}
