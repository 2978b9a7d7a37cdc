//! SQL, on threads of its own, so that a long query does not starve the network's.

use futures::{FutureExt, StreamExt, future, stream};
use ledgerline::Batches;
use ledgerline_sql::{Frame, Session};
use pyo3::prelude::*;
use pyo3::types::{PyIterator, PyString};
use tokio::runtime::Handle;

use crate::capsule::Capsule;
use crate::read::Source;
use crate::runtime::{Threads, run};
use crate::write::{feed_frame, one_value};

pub struct Answer {
    pub answer: ledgerline_sql::Answer,
    threads: Handle,
}

/// A name for a file, or for the streams of a frame.
#[derive(FromPyObject)]
enum Given<'py> {
    Path(String),
    Streams(Bound<'py, PyIterator>),
}

/// The text of some statements, their `tables`, and the streams of their parameters.
#[derive(FromPyObject)]
pub struct Script<'py>(
    Bound<'py, PyString>,
    Vec<(String, Given<'py>)>,
    Vec<(String, Capsule<'py>)>,
);

pub fn sql(mut session: Session, Script(text, tables, values): Script<'_>) -> PyResult<Source> {
    let (py, text, lake) = (text.py(), text.to_cow()?, session.lake().clone());
    let params = values.into_iter().map(|(name, value)| Ok((name, one_value(&value)?)));
    let params = params.collect::<PyResult<_>>()?;
    for (name, given) in tables {
        let frame = match given {
            Given::Path(path) => run(py, Frame::of_files(&lake, &path)),
            Given::Streams(streams) => feed_frame(streams, |rows| Frame::new(&lake, rows)),
        };
        session.add_frame(&name, frame?);
    }
    let threads = Threads::get(py)?.for_queries(py, lake.memory().threads())?;
    let mut work = session.run_script(&text, &params).boxed();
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
