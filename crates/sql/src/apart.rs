//! A write from tables that its transaction has read apart, at versions that are no snapshot.
//!
//! Moving a table would let a later statement delete rows that an earlier one never copied. But most
//! writes do not depend on what came between the reads. So the statement is tried, without writing,
//! on what was read and on the snapshots just before and after. If two of the three agree, that is
//! the effect of a true snapshot, and the write itself must have that very effect.
//!
//! One that goes by the earlier snapshot has passed over rows that the transaction sees. So the
//! transaction may not go on to take those away.
//!
//! A query goes by what was read, if its transaction chose to read the tables apart. If not, it is
//! tried in the same way.

use std::hash::{BuildHasher, RandomState};

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use datafusion::logical_expr::dml::InsertOp;
use datafusion::sql::sqlparser::ast::Statement;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Apart, Error, NamedView, Result, Searched, TableView, Transaction, Version};
use ledgerline_data::Batches;

use crate::engine::Engine;
use crate::statement::Kind;
use crate::tables::Wanted;
use crate::{edits, invalid};

/// What a write is made from.
pub struct Sources {
    /// One for each of [`Wanted::names`].
    pub views: Vec<TableView>,
    /// What the write searches in each of those.
    pub searched: Vec<Searched>,
    /// The views of SQL that it reads.
    pub sql_views: Vec<NamedView>,
    /// Whether it reads `information_schema`, whose rows have no version.
    pub has_information: bool,
    agreed: Option<Agreed>,
}

#[derive(Clone)]
struct Agreed {
    rows: u128,
    hasher: RandomState,
    conflict: Error,
}

impl Sources {
    fn new(wanted: &Wanted, views: Vec<TableView>, agreed: Option<Agreed>) -> Self {
        let (sql_views, has_information) = (wanted.sql_views(), wanted.has_information());
        Self { views, searched: Vec::new(), sql_views, has_information, agreed }
    }

    /// Has its views note what is searched in them.
    pub fn watched(mut self) -> Self {
        Self { searched: self.views.iter_mut().map(Searched::watch).collect(), ..self }
    }

    pub async fn of(
        write: &Kind,
        wanted: &Wanted,
        within: &Transaction,
        engine: &Engine,
    ) -> Result<Self> {
        let names = wanted.names();
        let (read, apart) = within.views(&names, write.target().map(String::as_str)).await?;
        let apart = apart.filter(|it| match write {
            Kind::Query(query) => !it.is_by_choice && matches!(**query, Statement::Query(_)),
            _ => true,
        });
        let Some(Apart { conflict, around: [before, after], .. }) = apart else {
            return Ok(Self::new(wanted, read, None));
        };
        let trial = Trial { write, wanted, within, engine, hasher: RandomState::new() };
        let mut tried = vec![trial.run(&read).await?];
        for (time, is_earlier) in [(after, false), (before, true)] {
            let Some(views) = within.views_at(&names, time).await? else { continue };
            let effect = trial.run(&views).await?;
            if !tried.contains(&effect) {
                tried.push(effect);
                continue;
            }
            let rows = effect.map_err(invalid)?.rows;
            if is_earlier {
                within.spare_rows_after(&views, &conflict).await?;
            }
            let agreed = Some(Agreed { rows, hasher: trial.hasher, conflict });
            return Ok(Self::new(wanted, if is_earlier { views } else { read }, agreed));
        }
        Err(conflict)
    }

    /// The rows of the write's query, which end in a conflict if they are not what was agreed.
    /// With `random()`, or a `LIMIT` and no order, two trials may have agreed by chance.
    pub fn check(&self, batches: Batches) -> Batches {
        let Some(agreed) = self.agreed.clone() else { return batches };
        let next = async |(mut batches, agreed, sum): (Batches, Agreed, u128)| {
            let Some(batch) = batches.try_next().await? else {
                return if sum == agreed.rows { Ok(None) } else { Err(agreed.conflict) };
            };
            let sum = sum + hash(&agreed.hasher, &batch)?;
            Ok(Some((batch, (batches, agreed, sum))))
        };
        stream::try_unfold((batches, agreed, 0), next).boxed()
    }
}

struct Trial<'a> {
    write: &'a Kind,
    wanted: &'a Wanted,
    within: &'a Transaction,
    engine: &'a Engine,
    hasher: RandomState,
}

#[derive(PartialEq, Eq)]
struct Effect {
    /// The sum of the hashes of what it would write and take away, so that order counts for nothing.
    rows: u128,
    /// The version that an overwrite would replace.
    replaced: Option<Version>,
}

impl Trial<'_> {
    /// Its effect on these views, or what is wrong with it there.
    async fn run(&self, views: &[TableView]) -> Result<Result<Effect, String>> {
        match self.effect(views).await {
            Err(Error::InvalidInput(problem)) => Ok(Err(problem)),
            effect => effect.map(Ok),
        }
    }

    async fn effect(&self, views: &[TableView]) -> Result<Effect> {
        let engine = self.engine.twin()?;
        let scope = crate::tables::Scope::Transaction(self.within.clone());
        self.wanted.load_with(self.within.lake(), &scope, views, &engine).await?;
        let target = |name| self.wanted.among(views, name).ok_or_else(|| invalid("no target"));
        let (plan, replaced) = match self.write {
            Kind::Insert(insert) => {
                let schema = self.within.table(&insert.table).await?.schema().await?;
                let replaced = (insert.how == InsertOp::Overwrite).then(|| target(&insert.table));
                (insert.clone().plan(&schema, &engine).await?, replaced.transpose()?)
            }
            Kind::Query(query) => (engine.plan(*query.clone()).await?, None),
            Kind::Change(it) => (edits::effect(it, target(&it.table)?, &engine).await?, None),
            _ => return Err(invalid("this is no write")),
        };
        let (mut batches, mut rows) = (engine.answer(plan)?.stream(), 0);
        while let Some(batch) = batches.try_next().await? {
            rows += hash(&self.hasher, &batch)?;
        }
        Ok(Effect { rows, replaced: replaced.map(TableView::version) })
    }
}

fn hash(hasher: &RandomState, batch: &RecordBatch) -> Result<u128> {
    let fields = batch.columns().iter().map(|it| SortField::new(it.data_type().clone()));
    let rows = RowConverter::new(fields.collect())
        .and_then(|converter| converter.convert_columns(batch.columns()))
        .map_err(invalid)?;
    Ok(rows.iter().map(|row| u128::from(hasher.hash_one(row.data()))).sum())
}
