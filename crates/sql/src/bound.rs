//! Whether a view's names are still bound as they were when it was saved.
//!
//! What a name means follows from the text, and from which tables have columns of the names in it. So
//! a property has those columns. If a table has lost or gained one, the text is planned both ways, and
//! the plans must be the same. No plan is stored, since another release might make it otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::datasource::empty::EmptyTable;
use datafusion::sql::sqlparser::ast::{self, Query, TableFactor};
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use ledgerline::Result;
use ledgerline_expr::language::Ledgerline;

use crate::engine::Engine;
use crate::invalid;
use crate::relations::{each_table, lake_name};
use crate::tables::Wanted;
use crate::views::Views;

pub const PROPERTY: &str = "sql.named-columns";

/// For each table or view that a text reads, the types of those of its columns that it may name.
pub type Columns = BTreeMap<String, BTreeMap<String, String>>;

/// A view's text, and what it reads as that is now.
pub struct Bound {
    query: ast::Statement,
    sources: BTreeMap<String, SchemaRef>,
    /// In lower case.
    words: BTreeSet<String>,
}

impl Bound {
    /// `query` is the text, [resolved](crate::views::resolved). Its tables must be in `engine`.
    pub async fn new(
        text: &str,
        query: Box<Query>,
        views: &Views,
        engine: &Engine,
    ) -> Result<Self> {
        let (mut query, mut names) = (ast::Statement::Query(query), BTreeSet::new());
        Wanted::by(&mut query)?;
        each_table(&mut query, |factor| {
            if let TableFactor::Table { name, .. } = factor {
                names.insert(lake_name(name)?);
            }
            Ok(())
        })?;
        let mut sources = BTreeMap::new();
        for name in names {
            let schema = match views.found.get(&name) {
                Some(found) => Some(found.view.schema()),
                None => engine.schema_of(&name).await,
            };
            sources.extend(schema.map(|it| (name, it)));
        }
        let tokens = Tokenizer::new(&Ledgerline, text).tokenize().map_err(invalid)?;
        let words = tokens.iter().filter_map(|token| match token {
            Token::Word(word) => Some(word.value.to_lowercase()),
            _ => None,
        });
        Ok(Self { query, sources, words: words.collect() })
    }

    /// A natural join goes by every name.
    fn may_name(&self, column: &str) -> bool {
        self.words.contains("natural") || self.words.contains(&column.to_lowercase())
    }

    /// As they are now.
    pub fn columns(&self) -> Columns {
        let named = |schema: &Schema| {
            let fields = schema.fields().iter().filter(|it| self.may_name(it.name()));
            fields.map(|it| (it.name().clone(), it.data_type().to_string())).collect()
        };
        self.sources.iter().map(|(name, schema)| (name.clone(), named(schema))).collect()
    }

    /// Fails unless the text means what it did with the `saved` columns.
    pub async fn check(&self, saved: &Columns, engine: &Engine) -> Result<()> {
        let (mut then, mut changes) = (self.sources.clone(), Vec::new());
        for (table, schema) in &mut then {
            let Some(had) = saved.get(table) else { continue };
            let is_new =
                |it: &&Arc<Field>| self.may_name(it.name()) && !had.contains_key(it.name());
            let (gained, kept): (Vec<_>, Vec<_>) = schema.fields().iter().partition(is_new);
            changes.extend(gained.iter().map(|it| format!("{table:?} has gained {:?}", it.name())));
            let mut fields = Vec::from_iter(kept.into_iter().cloned());
            for (name, kind) in had.iter().filter(|(it, _)| schema.fields().find(it).is_none()) {
                changes.push(format!("{table:?} has lost {name:?}"));
                fields.push(Field::new(name, kind.parse().unwrap_or(DataType::Null), true).into());
            }
            *schema = Schema::new(fields).into();
        }
        if changes.is_empty() {
            return Ok(());
        }
        let now = self.plan(&self.sources, engine).await?;
        match self.plan(&then, engine).await {
            Ok(then) if then == now => Ok(()),
            _ => Err(invalid(format!(
                "its text would mean something else, since {}",
                changes.join(", and ")
            ))),
        }
    }

    /// The optimiser leaves out the columns that nothing uses.
    async fn plan(&self, sources: &BTreeMap<String, SchemaRef>, engine: &Engine) -> Result<String> {
        let engine = engine.twin()?;
        for (name, schema) in sources {
            // Neither the order of columns nor their nulls may tell two plans apart.
            let fields = schema.fields().iter().map(|it| Field::clone(it).with_nullable(true));
            let by_name = BTreeMap::from_iter(fields.map(|it| (it.name().clone(), it)));
            let schema = Schema::new(Vec::from_iter(by_name.into_values()));
            engine.add(name, EmptyTable::new(schema.into()))?;
        }
        let plan = engine.optimize(&engine.plan(self.query.clone()).await?).await?;
        Ok(plan.display_indent().to_string())
    }
}
