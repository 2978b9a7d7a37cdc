//! Starting a query while its snapshot is still being read.
//!
//! It takes two gets in a row to learn that no table has changed, which is as long as many queries
//! run. So a query starts on the versions that its handle last saw. None of its rows is given out
//! unless the snapshot then has exactly those versions. Otherwise it is dropped, and planned again.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use datafusion::sql::sqlparser::ast::Statement;
use futures::TryFutureExt;
use futures::future::{Either, select};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Batches, Lake, Result, TableView};
use ledgerline_data::Task;

use crate::Answer;
use crate::engine::Engine;
use crate::tables::{Scope, Wanted};

/// A query whose rows nobody has asked for by then is stopped, as they may never be wanted.
const UNCLAIMED: Duration = Duration::from_millis(100);

/// Answers a query that reads only the latest versions of the lake's tables.
pub async fn answer(
    query: Statement,
    wanted: &Wanted,
    lake: &Lake,
    engine: &Engine,
) -> Result<Answer> {
    let plan = async |views: &[TableView]| {
        let engine = engine.twin()?;
        wanted.load_with(lake, &Scope::Latest, views, &engine).await?;
        engine.answer(engine.plan(query.clone()).await?)
    };
    let names = wanted.names();
    let guess = async {
        let views = lake.likely_views(&names).await?;
        let answer = plan(&views).await.ok()?;
        Some((views, start(answer.stream()), answer))
    };
    let (views, guess) =
        match select(Box::pin(Scope::Latest.views(lake, &names)), Box::pin(guess)).await {
            Either::Left((views, _)) => (views?, None),
            Either::Right((guess, views)) => (views.await?, guess),
        };
    let version = |view: &TableView| (view.table().id(), view.log_view().mark);
    match guess.filter(|(likely, ..)| likely.iter().map(version).eq(views.iter().map(version))) {
        Some((_, rows, answer)) => Ok(answer.begun(Begun::new(rows))),
        None => plan(&views).await,
    }
}

/// The same rows, of which the first are computed at once.
fn start(mut rows: Batches) -> Batches {
    let first = Task::spawn(async move { Ok((rows.try_next().await?, rows)) });
    let all = first.map_ok(|(first, rest)| {
        stream::iter(first.map(|first| stream::iter([Ok(first)]).chain(rest))).flatten()
    });
    all.try_flatten_stream().boxed()
}

/// A run of a query that is under way, for the first who asks for its rows.
#[derive(Clone, Default)]
pub struct Begun(Arc<Mutex<Option<Batches>>>);

impl Begun {
    fn new(rows: Batches) -> Self {
        let rows = Arc::new(Mutex::new(Some(rows)));
        let unclaimed = Arc::downgrade(&rows);
        tokio::spawn(async move {
            tokio::time::sleep(UNCLAIMED).await;
            drop(unclaimed.upgrade().map(|rows| Self(rows).take()));
        });
        Self(rows)
    }

    pub fn take(&self) -> Option<Batches> {
        self.0.lock().ok()?.take()
    }
}

impl fmt::Debug for Begun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Begun")
    }
}
