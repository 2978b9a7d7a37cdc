//! Deletes, updates and merges that stand alone. Nobody has seen the rows that they read, so they
//! are redone on what has changed meanwhile, and not refused. `spec/conflicts.md` has the rules.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_data::{Assignments, Keys};

use crate::draft::Draft;
use crate::view::filter_of;
use crate::{
    Commit, Edit, Error, Expression, Filter, NamedView, NotRedone, Predicate, Result, Searched,
    Table,
};

/// A statement is run from the start this many times at most.
const MOST_STARTS: usize = 3;

/// A statement that can be run on some of its table's rows.
///
/// What it does to a row must depend on no other row of that table. Whether it inserts a key may depend
/// on the rows of that key.
pub trait Statement: Debug + Send + Sync {
    /// What its result depends on.
    fn extent(&self) -> &Extent;

    /// What it would do if the table held only `rows`, and if it could insert only `keys`.
    ///
    /// The rows have the table's columns and then their ids, in at least one batch. The keys are hashes
    /// that ascend, and all the table's rows with those keys are given.
    fn edits(
        &self,
        rows: Vec<RecordBatch>,
        keys: Vec<u128>,
    ) -> BoxFuture<'_, Result<BoxStream<'_, Result<Edit>>>>;
}

/// What a statement's result depends on.
#[derive(Clone, Debug)]
pub struct Extent {
    /// Every row that it depends on meets this.
    pub filter: Filter,
    /// Present if every such row also has one of some keys.
    pub only: Option<Arc<Keys>>,
    /// The keys that it may insert.
    pub inserts: Option<Arc<Keys>>,
    /// What it has read of other tables, unless it named their versions.
    pub sources: Vec<Searched>,
    /// The views that it has read.
    pub views: Vec<NamedView>,
    /// Whether it names its table, and so means no rows that come after that has lost the name.
    pub is_by_name: bool,
}

/// Says that a write is all that its transaction does.
#[derive(Clone, Debug)]
pub struct Alone {
    /// How to redo it, or why that cannot be done.
    pub statement: Result<Arc<dyn Statement>, NotRedone>,
    /// The run that it belongs to.
    pub run: Run,
}

/// One run of a statement from its start.
#[derive(Clone, Debug)]
pub struct Run {
    pub(crate) is_last: bool,
    /// How many rows it inserts, updates or deletes. Redoing it changes that.
    pub rows: Arc<AtomicU64>,
}

impl Run {
    /// Runs a statement, and again from the start if it meets a commit that no pass can make up for.
    pub async fn until_saved<T, F>(attempt: impl Fn(Self) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        for _ in 1..MOST_STARTS {
            match attempt(Self { is_last: false, rows: Arc::default() }).await {
                Err(Error::Conflict { not_redone: Some(NotRedone::Rewritten), .. }) => {}
                result => return result,
            }
        }
        attempt(Self { is_last: true, rows: Arc::default() }).await
    }
}

/// A delete or an update, by a condition on the row.
#[derive(Debug)]
struct ByCondition {
    extent: Extent,
    predicate: Option<Predicate>,
    /// None for a delete.
    assignments: Option<Assignments>,
}

impl Statement for ByCondition {
    fn extent(&self) -> &Extent {
        &self.extent
    }

    fn edits(
        &self,
        rows: Vec<RecordBatch>,
        _: Vec<u128>,
    ) -> BoxFuture<'_, Result<BoxStream<'_, Result<Edit>>>> {
        let edit = |rows: RecordBatch| {
            let matching = self.predicate.iter().try_fold(rows, |rows, it| it.select(&rows))?;
            Edit::of_rows(matching, self.assignments.as_ref())
        };
        Box::pin(std::future::ready(Ok(stream::iter(rows).map(edit).boxed())))
    }
}

impl Table {
    /// Updates the rows that meet a condition, or with no values deletes them.
    pub(crate) fn change_where(
        &self,
        values: Option<Vec<(String, Expression)>>,
        filter: Option<Expression>,
    ) -> BoxFuture<'_, Result<Commit>> {
        Box::pin(async move {
            let verb = if values.is_some() { "UPDATE" } else { "DELETE FROM" };
            let note = self.statement(verb, values.as_deref().unwrap_or_default(), filter.as_ref());
            let table = self.noting(&note)?;
            let attempt = |run| async {
                let mut draft = Draft::alone(&table);
                let made = draft.change_alone(values.clone(), filter.clone(), run).await;
                self.save(made.map(|()| draft)).await
            };
            Run::until_saved(attempt).await
        })
    }
}

impl Draft {
    async fn change_alone(
        &mut self,
        values: Option<Vec<(String, Expression)>>,
        filter: Option<Expression>,
        run: Run,
    ) -> Result<()> {
        let view = self.view().await?;
        let assignments = values.map(|values| view.assignments(values)).transpose()?;
        let predicate = view.predicate(filter)?;
        let filter = filter_of(predicate.as_ref());
        let only = predicate.as_ref().filter(|_| !view.definition().key.is_empty());
        let only = only.and_then(|it| it.only_keys(view.shape()));
        let only = only.map(|hashes| Arc::new(Keys::new(hashes, filter.clone())));
        let extent = Extent {
            filter,
            only,
            inserts: None,
            sources: Vec::new(),
            views: Vec::new(),
            is_by_name: false,
        };
        let statement = Arc::new(ByCondition { extent, predicate, assignments });
        let sets_key = statement.assignments.as_ref().is_some_and(Assignments::sets_key);
        let redo = if sets_key { Err(NotRedone::SetsKey) } else { Ok(statement.clone() as _) };
        self.stand_alone(Alone { statement: redo, run });
        match &statement.assignments {
            Some(values) => self.update_where(values, statement.predicate.as_ref()).await,
            None => self.delete_where(statement.predicate.as_ref()).await,
        }
    }
}
