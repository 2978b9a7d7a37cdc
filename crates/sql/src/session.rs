//! Runs statements, and remembers the transaction that is open between them.

use std::future::{poll_fn, ready};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{ArrayRef, BooleanArray, StringArray, UInt64Array};
use datafusion::datasource::empty::EmptyTable;
use datafusion::logical_expr::dml::InsertOp;
use datafusion::sql::sqlparser::ast;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use ledgerline::{
    Batches, Commit, Error, Lake, NotRedone, Reason, Result, RowCount, Rows, Run, Snapshot,
    Transaction, TransactionTable,
};

use crate::apart::Sources;
use crate::engine::Engine;
use crate::inputs::{Inputs, Terms};
use crate::insert::Insert;
use crate::relations::lake_name;
use crate::stack::with_room;
use crate::statement::{Kind, Listed, Source};
use crate::tables::{Scope, Wanted};
use crate::views::{self, Views};
use crate::{Answer, Script, Statement, ddl, edits, information, invalid, primary_key};

const INSERT_TRIES: usize = 8;
/// Each try after the first needs one of its views to have been replaced within the one before.
const VIEW_TRIES: usize = 8;

/// One user's statements, in turn. Dropping it rolls back any transaction that it began.
#[derive(Debug)]
pub struct Session {
    lake: Lake,
    scope: Scope,
    /// Whether the scope is a transaction that `BEGIN` began, and how it stands.
    begun: Option<Standing>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Sound,
    /// One of its statements failed or was interrupted, so the others must not be saved.
    Spoilt,
}

impl Session {
    /// Each statement sees the lake as it is then, and commits alone unless it follows `BEGIN`.
    pub fn new(lake: Lake) -> Self {
        Self { lake, scope: Scope::Latest, begun: None }
    }

    /// Only queries, which all see this snapshot.
    pub fn over(snapshot: Snapshot) -> Self {
        Self { lake: snapshot.lake().clone(), scope: Scope::Snapshot(snapshot), begun: None }
    }

    /// Statements that are part of a transaction, which its owner commits.
    pub fn within(transaction: Transaction) -> Self {
        let lake = transaction.lake().clone();
        Self { lake, scope: Scope::Transaction(transaction), begun: None }
    }

    /// Whether a `BEGIN` awaits its `COMMIT` or `ROLLBACK`.
    pub fn has_begun(&self) -> bool {
        self.begun.is_some()
    }

    /// Runs a script up to its first error, and gives the answer to its last statement.
    pub async fn run_script(self, text: &str) -> Result<Answer> {
        self.run_with(text, &Inputs::default()).await
    }

    /// The same, for a script that has frames, parameters or a named writer.
    pub async fn run_with(mut self, text: &str, inputs: &Inputs) -> Result<Answer> {
        let mut script = Script::parse_with(text, inputs)?;
        while let Some(answer) = script.run_next(&mut self).await? {
            if script.is_done() {
                return Ok(answer);
            }
            // Nobody wants its rows, but if it fails, what follows must not run.
            answer.stream().try_for_each(|_| ready(Ok(()))).await?;
        }
        Err(invalid("there is no statement to run"))
    }

    /// Whether its statements are part of a transaction that someone else commits.
    pub(crate) fn is_within(&self) -> bool {
        matches!(self.scope, Scope::Transaction(_)) && !self.has_begun()
    }

    /// The transaction that its statements are part of, whoever began it.
    pub(crate) fn transaction(&self) -> Option<&Transaction> {
        if let Scope::Transaction(transaction) = &self.scope { Some(transaction) } else { None }
    }

    /// Runs one statement. A write is made, or in a transaction staged, before this returns.
    pub fn run(&mut self, statement: Statement) -> BoxFuture<'_, Result<Answer>> {
        Box::pin(async move {
            let mut work = pin!(self.run_in_place(statement));
            poll_fn(|context| with_room(|| work.as_mut().poll(context))).await
        })
    }

    async fn run_in_place(&mut self, statement: Statement) -> Result<Answer> {
        let Statement { kind, wanted, terms, source } = statement;
        let (mut wanted, before) = (wanted.within(&self.scope), self.begun);
        self.spoil();
        kind.check_place(matches!(self.scope, Scope::Transaction(_)))?;
        match (kind, before) {
            (kind @ (Kind::Commit | Kind::Rollback), Some(standing)) => {
                self.end(matches!(kind, Kind::Commit), standing, &terms).await
            }
            (_, Some(Standing::Spoilt)) => {
                Err(invalid("a statement of this transaction failed: ROLLBACK and begin again"))
            }
            (Kind::Begin(isolation), _) if matches!(self.scope, Scope::Latest) => {
                self.scope = Scope::Transaction(self.lake.transaction(isolation));
                self.begun = Some(Standing::Sound);
                Ok(Answer::nothing())
            }
            (kind, _) => {
                let target = kind.target().cloned();
                let first = match wanted.names_a_kept_view(&self.scope) {
                    true => Err(Error::NotFound("the transaction has read this as a view".into())),
                    false => self.execute(kind, &mut wanted, &terms).await,
                };
                let answer = match (first, source) {
                    (Err(missing @ Error::NotFound(_)), Some(source)) if !wanted.has_started() => {
                        Box::pin(self.execute_with_views(&source, target, &terms, missing)).await
                    }
                    (answer, _) => answer,
                };
                answer.inspect(|_| self.begun = before)
            }
        }
    }

    /// Runs a statement again that has failed to find a table, if some of its names are views'.
    async fn execute_with_views(
        &self,
        source: &Source,
        target: Option<String>,
        terms: &Terms,
        mut failure: Error,
    ) -> Result<Answer> {
        let (lake, scope) = (&self.lake, &self.scope);
        if let ast::Statement::ExplainTable { table_name, .. } = &source.sql {
            let name = lake_name(table_name)?;
            let view = views::look_up(lake, scope, &name).await?.ok_or(failure)?;
            let engine = Engine::new(lake.memory_limit())?;
            engine.add(&name, EmptyTable::new(view.schema()))?;
            return engine.answer(engine.plan(source.sql.clone()).await?);
        }
        for _ in 0..VIEW_TRIES {
            let (mut source, frames) = (source.clone(), source.frames.keys().cloned().collect());
            let views = Arc::new(Views::expand(&mut source.sql, &frames, (lake, scope)).await?);
            if views.found.is_empty() || target.iter().any(|it| views.found.contains_key(it)) {
                break;
            }
            source.qualified.extend(views.within.iter().cloned());
            let (kind, wanted) = source.prepare()?;
            let mut wanted = wanted.within(scope).through(views.clone());
            match self.execute(kind, &mut wanted, terms).await {
                // It has read no row yet, so it may take another snapshot.
                Err(error @ (Error::Conflict { .. } | Error::NotFound(_)))
                    if !views.have_held() && views.first_outdated(lake).await?.is_some() =>
                {
                    failure = error;
                }
                answer => return answer,
            }
        }
        Err(failure)
    }

    async fn show(&self, listed: Listed) -> Result<Answer> {
        let listing = information::listing(&self.lake, &self.scope).await?;
        Answer::report([match listed {
            Listed::Tables => ("table", names(&listing.tables)),
            Listed::Views => ("view", names(&listing.views)),
            Listed::Namespaces => ("schema", names(listing.namespaces())),
        }])
    }

    /// Says that a statement failed outside [`Self::run`], as in parsing. No `COMMIT` may follow.
    pub fn spoil(&mut self) {
        self.begun = self.begun.and(Some(Standing::Spoilt));
    }

    async fn end(&mut self, commit: bool, standing: Standing, terms: &Terms) -> Result<Answer> {
        self.begun = None;
        match std::mem::replace(&mut self.scope, Scope::Latest) {
            Scope::Transaction(_) if commit && standing == Standing::Spoilt => {
                Err(invalid("a statement of this transaction failed, so nothing was saved"))
            }
            Scope::Transaction(transaction) if commit => {
                let commits = transaction.commit().await?;
                report(
                    ("table", names(commits.keys())),
                    &Vec::from_iter(commits.into_values()),
                    terms,
                )
            }
            _ => Ok(Answer::nothing()),
        }
    }

    async fn execute(&self, kind: Kind, wanted: &mut Wanted, terms: &Terms) -> Result<Answer> {
        let (lake, engine) = (&self.lake, Engine::new(self.lake.memory_limit())?);
        if let (Kind::Insert(insert), Scope::Latest) = (&kind, &self.scope) {
            Box::pin(wanted.mind_target(insert, lake)).await?;
        }
        let wanted = &*wanted;
        match (kind, &self.scope) {
            (Kind::Query(query), Scope::Latest)
                if wanted.is_all_current() && lake.cache().is_some() =>
            {
                Box::pin(crate::early::answer(*query, wanted, lake, &engine)).await
            }
            (Kind::Query(query), scope) => {
                let notes_reads = wanted.load_query(&query, lake, scope, &engine).await?;
                let answer = engine.answer(engine.plan(*query).await?)?;
                if notes_reads {
                    // Its rows may be fetched after the commit, which must know of them by then.
                    answer.plan_scans().await?;
                }
                Ok(answer)
            }
            (Kind::Show(listed), _) => self.show(listed).await,
            (Kind::ShowGrants, _) => Box::pin(crate::grants::show(lake)).await,
            (_, Scope::Snapshot(_)) => Err(invalid("a snapshot can only be read")),
            (Kind::Grant(granting), _) => Box::pin(granting.run(lake)).await,
            (Kind::Alter(alter), _) => {
                let lake = &lake.noting(&terms.note)?;
                alter.run(lake, &terms.own, &engine).await.map(|()| Answer::nothing())
            }
            (Kind::Create(create), _) => {
                let lake = &lake.noting(&terms.note)?;
                Box::pin(create.run(lake, wanted, &terms.own, &engine))
                    .await
                    .map(|()| Answer::nothing())
            }
            (Kind::Drop { table, if_exists }, _) => {
                let dropped = ddl::drop_named(lake, ledgerline::Kind::Table, &table, if_exists);
                dropped.await.map(|()| Answer::nothing())
            }
            (Kind::Ddl(ddl), _) => {
                let done = Box::pin(ddl.run(&lake.noting(&terms.note)?, &engine)).await;
                done.map(|()| Answer::nothing())
            }
            (write, Scope::Transaction(transaction)) => {
                let upserted = Box::pin(wanted.upserted(&write, transaction)).await?;
                let (rows, count) = stage(write, wanted, terms, transaction, None, &engine).await?;
                if let Some(before) = upserted {
                    wanted.note_upsert(before, transaction);
                }
                Ok(Answer::report([("rows", numbers([rows]))])?.showing(count))
            }
            (Kind::Insert(insert), Scope::Latest) if insert.how != InsertOp::Overwrite => {
                insert_alone(insert, wanted, terms, lake, engine).await
            }
            (Kind::Change(change), Scope::Latest) => {
                let attempt = |run| async {
                    let (change, engine) = (Kind::Change(change.clone()), engine.twin()?);
                    Box::pin(write_alone(change, wanted, terms, lake, Some(run), &engine)).await
                };
                Run::until_saved(attempt).await
            }
            (write, Scope::Latest) => write_alone(write, wanted, terms, lake, None, &engine).await,
        }
    }
}

/// An insert that loses a race is made again, from the same sources. It then finds whether the winner took one of its keys.
async fn insert_alone(
    insert: Insert,
    wanted: &Wanted,
    terms: &Terms,
    lake: &Lake,
    mut engine: Engine,
) -> Result<Answer> {
    let may_pass = |reason| match reason {
        Reason::SameKey | Reason::Replaced => insert.how == InsertOp::Append,
        _ => reason == Reason::Definition,
    };
    for tries in 1..INSERT_TRIES {
        match Box::pin(write_alone(
            Kind::Insert(insert.clone()),
            wanted,
            terms,
            lake,
            None,
            &engine,
        ))
        .await
        {
            Err(Error::Conflict { reason, not_redone: None, .. })
                if wanted.has_started()
                    && (may_pass(reason) || tries == 1 && wanted.upserts_from_tables()) =>
            {
                engine = Engine::new(lake.memory_limit())?
            }
            Err(conflict @ Error::Conflict { reason: Reason::ReadChanged, .. }) if tries > 1 => {
                return Err(conflict.not_redone(NotRedone::SourceChanged));
            }
            result => return result,
        }
    }
    Box::pin(write_alone(Kind::Insert(insert), wanted, terms, lake, None, &engine)).await
}

async fn write_alone(
    write: Kind,
    wanted: &Wanted,
    terms: &Terms,
    lake: &Lake,
    run: Option<Run>,
    engine: &Engine,
) -> Result<Answer> {
    let (staged, transaction) =
        match (wanted.transaction(lake, write.target()).await, write.target()) {
            (Ok(within), _) => {
                (stage(write, wanted, terms, &within, run.clone(), engine).await?.0, within)
            }
            // The source of a repeat may have been dropped since its first run.
            (Err(error @ Error::NotFound(_)), Some(name)) if terms.token.is_some() => {
                let within = lake.transaction_of_one_table();
                Box::pin(terms.target(&within, name).await?.or_repeat(Err(error))).await?;
                (0, within)
            }
            (Err(error), _) => return Err(error),
        };
    let commits = Vec::from_iter(transaction.commit().await?.into_values());
    let rows = run.map_or(staged, |run| run.rows.load(Ordering::Relaxed));
    let rows = if commits.iter().any(|it| it.replayed) { 0 } else { rows };
    report(("rows", numbers([rows])), &commits, terms)
}

/// Tells the script and its caller of some commits. A named writer is also told whether it had saved
/// this batch before.
fn report(first: (&str, ArrayRef), commits: &[Commit], terms: &Terms) -> Result<Answer> {
    commits.iter().for_each(|it| terms.own.note(it.id.table, it.version));
    let versions = ("version", numbers(commits.iter().map(|it| it.version)));
    let replayed = BooleanArray::from_iter(commits.iter().map(|it| it.replayed));
    match terms.token {
        Some(_) => Answer::report([first, versions, ("replayed", Arc::new(replayed))]),
        None => Answer::report([first, versions]),
    }
}

/// Makes a write within a transaction, and counts its rows.
async fn stage(
    write: Kind,
    wanted: &Wanted,
    terms: &Terms,
    within: &Transaction,
    run: Option<Run>,
    engine: &Engine,
) -> Result<(u64, Option<RowCount>)> {
    let not_ours = || invalid("this transaction is ended by whoever began it, not by SQL");
    let name = write.target().ok_or_else(not_ours)?.clone();
    let (mut counted, guard) = (None, wanted.guard());
    let made = async {
        let sources = Box::pin(Sources::of(&write, wanted, within, engine)).await?.watched();
        wanted
            .load_with(within.lake(), &Scope::Transaction(within.clone()), &sources.views, engine)
            .await?;
        wanted.note_start(&sources.searched);
        let table = guard(terms.target(within, &name).await?)?;
        engine.origins.pass_over(&terms.own);
        let rows = match write {
            Kind::Insert(rows) => {
                let is_from_others =
                    wanted.has_sources(Some(&name)) || !sources.sql_views.is_empty();
                let minds_conditions = rows.how == InsertOp::Overwrite && is_from_others;
                let count = insert(rows, &sources, &table, engine).await?;
                if minds_conditions {
                    table.mind_conditions().await?;
                }
                Ok(count)
            }
            Kind::Change(change) => {
                let view = match wanted.among(&sources.views, &name) {
                    Some(view) => view.clone(),
                    None => table.view_to_change().await?,
                };
                let own = sources.searched.iter().find(|it| it.table().id() == view.table().id());
                counted = own.cloned();
                edits::apply(*change, view, &sources, &table, run, engine).await
            }
            _ => Err(not_ours()),
        }?;
        table.pass_over(&engine.origins).await.map(|()| rows)
    };
    let rows = match made.await {
        // A repeat may fail on what its first run wrote, as an insert does on its own keys.
        Err(error) if terms.token.is_some() => {
            Box::pin(terms.target(within, &name).await?.or_repeat(Err(error))).await.map(|()| 0)
        }
        made => made,
    };
    Ok((rows?, counted.map(|it| within.count_of(it))))
}

async fn insert(
    insert: Insert,
    sources: &Sources,
    table: &TransactionTable,
    engine: &Engine,
) -> Result<u64> {
    let looks_up_keys = insert.how == InsertOp::Append && primary_key::has_key(table).await?;
    let schema = match looks_up_keys {
        true => table.view_to_change().await?.schema().clone(),
        false => table.schema().await?,
    };
    let (how, plan) = (insert.how, insert.plan(&schema, engine).await?);
    let count = Arc::new(AtomicU64::new(0));
    let (counter, batches) = (count.clone(), sources.check(engine.answer(plan)?.stream()));
    let rows: Batches =
        Box::pin(batches.map_ok(ledgerline_data::narrowed::mark).inspect_ok(move |batch| {
            counter.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
        }));
    match how {
        InsertOp::Append if looks_up_keys => primary_key::insert(table, rows).await?,
        InsertOp::Append => primary_key::append(table, rows).await?,
        InsertOp::Overwrite => {
            let rows = primary_key::with_distinct_keys(
                rows,
                table.view_to_change().await?.shape().clone(),
            )?;
            table
                .overwrite(Rows::from(rows).allow_empty(true).read_from(&engine.origins), None)
                .await?;
        }
        InsertOp::Replace => {
            if engine.origins.minds_more_than_keys(table.table()) {
                Box::pin(engine.origins.check_searches(&table.view_to_change().await?)).await?;
            }
            table.upsert(Rows::from(rows).read_from(&engine.origins)).await?;
        }
    }
    Ok(count.load(Ordering::Relaxed))
}

fn numbers(values: impl IntoIterator<Item = u64>) -> ArrayRef {
    Arc::new(UInt64Array::from_iter_values(values))
}

fn names(values: impl IntoIterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}
