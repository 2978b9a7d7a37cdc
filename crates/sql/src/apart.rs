//! A write from tables that its transaction has read apart, at versions that are no snapshot.
//!
//! Moving a table would let a later statement delete rows that an earlier one never copied. But most
//! writes do not depend on what came between the reads. So the statement is tried, without writing,
//! on what was read and on the snapshots just before and after. If two of the three agree, that is
//! the effect of a true snapshot, and no choice of a moment has been made behind the user's back.

use std::hash::{BuildHasher, RandomState};

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::dml::InsertOp;
use futures::TryStreamExt;
use ledgerline::{Error, Result, TableView, Transaction, Version};

use crate::engine::Engine;
use crate::statement::Kind;
use crate::tables::Wanted;
use crate::{edits, invalid};

/// The views from which to make a write, one for each of [`Wanted::names`].
pub async fn views_for(
    write: &Kind,
    wanted: &Wanted,
    within: &Transaction,
    engine: &Engine,
) -> Result<Vec<TableView>> {
    let names = wanted.names();
    let (read, apart) = within.views(&names).await?;
    let Some(apart) = apart else { return Ok(read) };
    let trial = Trial { write, wanted, within, clock: engine.clock(), hasher: RandomState::new() };
    let mut tried = vec![(trial.run(&read).await?, read)];
    for time in apart.around {
        let Some(views) = within.views_at(&names, time).await? else { continue };
        let effect = trial.run(&views).await?;
        if let Some((agreed, views)) = tried.iter().find(|(other, _)| *other == effect) {
            return agreed.as_ref().map(|_| views.clone()).map_err(invalid);
        }
        tried.push((effect, views));
    }
    Err(apart.conflict)
}

struct Trial<'a> {
    write: &'a Kind,
    wanted: &'a Wanted,
    within: &'a Transaction,
    clock: ExecutionProps,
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
        let engine = Engine::new()?;
        self.wanted.load_with(self.within.lake(), views, &engine).await?;
        let target = |name| self.wanted.among(views, name).ok_or_else(|| invalid("no target"));
        let (plan, replaced) = match self.write {
            Kind::Insert(insert) => {
                let schema = self.within.table(&insert.table).await?.schema().await?;
                let replaced = (insert.how == InsertOp::Overwrite).then(|| target(&insert.table));
                (insert.clone().plan(&schema, &engine).await?, replaced.transpose()?)
            }
            Kind::Change(it) => (edits::effect(it, target(&it.table)?, &engine).await?, None),
            _ => return Err(invalid("this is no write")),
        };
        let (mut batches, mut rows) = (engine.answer_at(plan, &self.clock)?.stream(), 0);
        while let Some(batch) = batches.try_next().await? {
            rows += self.hash(&batch)?;
        }
        Ok(Effect { rows, replaced: replaced.map(TableView::version) })
    }

    fn hash(&self, batch: &RecordBatch) -> Result<u128> {
        let fields = batch.columns().iter().map(|it| SortField::new(it.data_type().clone()));
        let rows = RowConverter::new(fields.collect())
            .and_then(|converter| converter.convert_columns(batch.columns()))
            .map_err(invalid)?;
        Ok(rows.iter().map(|row| u128::from(self.hasher.hash_one(row.data()))).sum())
    }
}
