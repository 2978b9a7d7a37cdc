//! SQL, on threads of its own, so that a long query does not starve the network's.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, StreamExt, TryFutureExt, future, stream};
use ledgerline::Batches;
use ledgerline_sql::Session;
use pyo3::prelude::*;
use tokio::runtime::Handle;

use crate::capsule::Capsule;
use crate::feed::Feed;
use crate::read::Source;
use crate::runtime::{Threads, run};
use crate::values::{self, Labels, Token};
use crate::write::one_value;

pub struct Answer {
    pub answer: ledgerline_sql::Answer,
    threads: Handle,
}

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Frame(ledgerline_sql::Frame);

#[pymethods]
impl Frame {
    #[staticmethod]
    fn feed() -> Feed {
        Feed::new(|rows| ledgerline_sql::Frame::new(rows).map_ok(Self)).with_schemas()
    }
}

#[pyclass(frozen, module = "ledgerline._native")]
pub struct Inputs(ledgerline_sql::Inputs);

#[pymethods]
impl Inputs {
    #[new]
    fn new(
        tables: BTreeMap<String, Bound<'_, Frame>>,
        params: BTreeMap<String, Capsule<'_>>,
        uuids: BTreeSet<(String, String)>,
        token: Token,
        labels: Labels,
    ) -> PyResult<Self> {
        let params = params.into_iter().map(|(name, value)| Ok((name, one_value(&value)?)));
        Ok(Self(ledgerline_sql::Inputs {
            tables: tables.into_iter().map(|(name, it)| (name, it.get().0.clone())).collect(),
            params: params.collect::<PyResult<_>>()?,
            uuids,
            token: values::token(token),
            labels,
        }))
    }
}

pub fn sql(py: Python<'_>, session: Session, text: &str, inputs: &Inputs) -> PyResult<Source> {
    on_query_threads(py, session.run_with(text, &inputs.0).boxed())
}

pub fn on_query_threads(
    py: Python<'_>,
    mut work: future::BoxFuture<'_, ledgerline::Result<ledgerline_sql::Answer>>,
) -> PyResult<Source> {
    let threads = Threads::get(py)?.for_queries(py)?;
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
