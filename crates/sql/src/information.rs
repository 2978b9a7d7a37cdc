//! `information_schema`: `schemata`, `tables` and `columns`.
//!
//! The names come from the lake log. Only the tables whose names meet the query's conditions are
//! opened, since a lake may have thousands.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DFSchema;
use datafusion::datasource::MemTable;
use datafusion::error::Result as Outcome;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::sqlparser::ast::ObjectName;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::namespaces::{DEFAULT, Listing, split};
use ledgerline::{Error, Lake, Result, Snapshot, Table, TableId};
use ledgerline_data::uuids::is_uuid;

use crate::tables::Scope;
use crate::to_datafusion;

const CATALOG: &str = "ledgerline";
/// What it calls the default namespace.
const SCHEMA: &str = "public";
const NAME_COLUMNS: [&str; 3] = ["table_catalog", "table_schema", "table_name"];
const TABLES_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Schemata,
    Tables,
    Columns,
}

impl Subject {
    /// None if the name is not in `information_schema`.
    pub fn named(name: &ObjectName) -> Result<Option<Self>> {
        let parts = name.0.iter().filter_map(|part| Some(part.as_ident()?.value.to_lowercase()));
        let parts = Vec::from_iter(parts);
        match Vec::from_iter(parts.iter().map(String::as_str))[..] {
            ["information_schema", "schemata"] => Ok(Some(Self::Schemata)),
            ["information_schema", "tables"] => Ok(Some(Self::Tables)),
            ["information_schema", "columns"] => Ok(Some(Self::Columns)),
            ["information_schema", _] => Err(Error::NotFound(
                "information_schema has only schemata, tables and columns".to_owned(),
            )),
            _ => Ok(None),
        }
    }

    /// One that no table can have.
    pub fn table_name(self) -> String {
        format!("@{self:?}")
    }

    fn schema(self) -> SchemaRef {
        let names = match self {
            Self::Schemata => vec!["catalog_name", "schema_name"],
            Self::Tables => [&NAME_COLUMNS[..], &["table_type"]].concat(),
            Self::Columns => {
                let rest = ["column_name", "ordinal_position", "is_nullable", "data_type"];
                [&NAME_COLUMNS[..], &rest].concat()
            }
        };
        let kind = |name| if name == "ordinal_position" { DataType::Int64 } else { DataType::Utf8 };
        Schema::new(Vec::from_iter(names.iter().map(|it| Field::new(*it, kind(*it), true)))).into()
    }

    fn batch(self, rows: &[Row]) -> Outcome<RecordBatch> {
        let schema = self.schema();
        let columns = schema.fields().iter().enumerate().map(|(at, field)| {
            cast(&StringArray::from_iter_values(rows.iter().map(|row| &row[at])), field.data_type())
        });
        let columns: Vec<ArrayRef> = columns.collect::<Result<_, _>>()?;
        Ok(RecordBatch::try_new(schema, columns)?)
    }
}

type Row = Vec<String>;

fn row(table: &str, rest: &[&str]) -> Row {
    let (levels, name) = split(table);
    let namespace = levels.join(".");
    [CATALOG, shown(&namespace), name].iter().chain(rest).map(|it| (*it).to_owned()).collect()
}

fn shown(namespace: &str) -> &str {
    if namespace == DEFAULT { SCHEMA } else { namespace }
}

/// The names of a snapshot, or else of the lake as it is.
pub async fn listing(lake: &Lake, scope: &Scope) -> Result<Listing> {
    let Scope::Snapshot(snapshot) = scope else { return lake.listing().await };
    let tables = snapshot.tables().keys().cloned().collect();
    let views = snapshot.sql_views().keys().cloned().collect();
    Ok(Listing { tables, views, catalog: Default::default() })
}

/// Where a table's columns are to be had.
#[derive(Clone, Debug)]
enum Columns {
    Known(SchemaRef),
    Latest(Box<Table>),
}

#[derive(Debug)]
pub struct Information {
    subject: Subject,
    tables: Vec<(String, Columns)>,
    views: BTreeSet<String>,
    namespaces: BTreeSet<String>,
}

impl Information {
    /// Of the snapshot's tables, or else of the lake's as they are now.
    pub async fn new(subject: Subject, lake: &Lake, snapshot: Option<&Snapshot>) -> Result<Self> {
        let listing =
            listing(lake, &snapshot.cloned().map_or(Scope::Latest, Scope::Snapshot)).await?;
        let latest = |(name, id): (&String, &TableId)| {
            (name.clone(), Columns::Latest(lake.table_by_id(*id, name).into()))
        };
        let mut tables = Vec::from_iter(listing.catalog.names.iter().map(latest));
        if let Some(snapshot) = snapshot {
            let known = snapshot.tables().iter().map(|(name, it)| (name, it.schema().clone()));
            let views = snapshot.sql_views().iter().map(|(name, it)| (name, it.schema()));
            tables.extend(known.chain(views).map(|(name, it)| (name.clone(), Columns::Known(it))));
        }
        let namespaces = listing.namespaces().iter().map(|it| shown(it).to_owned()).collect();
        Ok(Self { subject, tables, views: listing.views.into_iter().collect(), namespaces })
    }

    fn table_rows(&self) -> Vec<Row> {
        let kind = |name| if self.views.contains(name) { "VIEW" } else { "BASE TABLE" };
        self.tables.iter().map(|(name, _)| row(name, &[kind(name)])).collect()
    }

    /// The tables that meet those of the conditions which speak of names alone, if that can be told.
    fn narrowed(&self, filters: &[Expr], session: &dyn Session) -> Option<Vec<(String, Columns)>> {
        let names = Subject::Tables.batch(&self.table_rows()).ok()?;
        let is_of_names = |filter: &&Expr| {
            filter.column_refs().iter().all(|column| NAME_COLUMNS.contains(&column.name.as_str()))
        };
        let filter = conjunction(filters.iter().filter(is_of_names).cloned())?;
        let filter =
            session.create_physical_expr(filter, &DFSchema::try_from(names.schema()).ok()?);
        let met = filter.and_then(|it| it.evaluate(&names)?.into_array(names.num_rows())).ok()?;
        let tables = self.tables.iter().zip(met.as_boolean_opt()?);
        Some(tables.filter(|(_, met)| *met == Some(true)).map(|(table, _)| table.clone()).collect())
    }
}

async fn column_rows((table, columns): (String, Columns)) -> Result<Vec<Row>> {
    let schema = match columns {
        Columns::Known(schema) => schema,
        Columns::Latest(table) => match table.schema().await {
            // It has been dropped since it was listed.
            Err(Error::NotFound(_)) => return Ok(Vec::new()),
            schema => schema?,
        },
    };
    let rows = schema.fields().iter().zip(1..).map(|(field, place): (_, u32)| {
        let kind = if is_uuid(field) { "UUID".to_owned() } else { field.data_type().to_string() };
        let is_nullable = if field.is_nullable() { "YES" } else { "NO" };
        row(&table, &[field.name(), &place.to_string(), is_nullable, &kind])
    });
    Ok(rows.collect())
}

#[async_trait]
impl TableProvider for Information {
    fn schema(&self) -> SchemaRef {
        self.subject.schema()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Outcome<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _: Option<usize>,
    ) -> Outcome<Arc<dyn ExecutionPlan>> {
        let rows = match self.subject {
            Subject::Schemata => {
                self.namespaces.iter().map(|it| vec![CATALOG.to_owned(), it.clone()]).collect()
            }
            Subject::Tables => self.table_rows(),
            Subject::Columns => {
                let tables = self.narrowed(filters, session).unwrap_or_else(|| self.tables.clone());
                let rows = stream::iter(tables).map(column_rows).buffered(TABLES_AT_ONCE);
                rows.try_concat().await.map_err(to_datafusion)?
            }
        };
        let table = MemTable::try_new(self.schema(), vec![vec![self.subject.batch(&rows)?]])?;
        table.scan(session, projection, &[], None).await
    }
}
