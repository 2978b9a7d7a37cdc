//! `information_schema`: `schemata`, `tables`, `columns` and `views`.
//!
//! The names come from the lake log. Only the tables and views whose names meet the query's
//! conditions are opened, since a lake may have thousands.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DFSchema;
use datafusion::datasource::MemTable;
use datafusion::error::Result as Outcome;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use ledgerline::{Error, Lake, Result, Snapshot, to_datafusion};
use ledgerline_data::arrow_type;
use ledgerline_data::language::type_name;

use super::Scope;
use super::streams::pick;
use crate::invalid;
use crate::names::{CATALOG, DEFAULT_SCHEMA, split};
use crate::views::representation;

pub const INFORMATION_SCHEMA: &str = "information_schema";
const NAME_COLUMNS: [&str; 3] = ["table_catalog", "table_schema", "table_name"];

#[derive(Clone, Copy, Debug)]
enum Subject {
    Schemata,
    Tables,
    Columns,
    Views,
}

#[derive(Debug)]
pub struct Information {
    subject: Subject,
    lake: Lake,
    scope: Scope,
}

type Row = Vec<String>;

fn row(name: &str, rest: &[&str]) -> Row {
    let (schema, table) = split(name);
    [CATALOG, schema, table].iter().chain(rest).map(|it| (*it).to_owned()).collect()
}

impl Scope {
    /// The names of the tables and the views, sorted, and whether each is a view.
    pub async fn names(&self, lake: &Lake) -> Result<Vec<(String, bool)>> {
        if let Self::Snapshot(snapshot) = self {
            let views = snapshot.sql_views()?.into_iter().map(|view| (view.name, true));
            let tables = snapshot.tables().keys().map(|name| (name.clone(), false));
            return Ok(BTreeSet::from_iter(tables.chain(views)).into_iter().collect());
        }
        let head = lake.logs().lake().refresh().await?;
        let (names, views) = (&head.state.catalog.names, &head.state.catalog.views);
        Ok(names.iter().map(|(name, id)| (name.clone(), views.contains(id))).collect())
    }
}

impl Information {
    pub fn new(name: &str, lake: Lake, scope: Scope) -> Result<Self> {
        let subject = match name.to_lowercase().as_str() {
            "schemata" => Subject::Schemata,
            "tables" => Subject::Tables,
            "columns" => Subject::Columns,
            "views" => Subject::Views,
            _ => {
                let known = "schemata, tables, columns and views";
                return Err(Error::NotFound(format!("{INFORMATION_SCHEMA} has only {known}")));
            }
        };
        Ok(Self { subject, lake, scope })
    }

    fn columns(&self) -> Vec<&'static str> {
        let rest: &[_] = match self.subject {
            Subject::Schemata => return vec!["catalog_name", "schema_name"],
            Subject::Tables => &["table_type"],
            Subject::Columns => &["column_name", "ordinal_position", "is_nullable", "data_type"],
            Subject::Views => &["view_definition"],
        };
        [&NAME_COLUMNS, rest].concat()
    }

    async fn rows(&self, names: Vec<(String, bool)>) -> Result<Vec<Row>> {
        match self.subject {
            Subject::Schemata => {
                let head = self.lake.logs().lake().refresh().await?;
                let declared = head.state.catalog.namespaces.keys().map(String::as_str);
                let implied = names.iter().map(|(name, _)| split(name).0).chain([DEFAULT_SCHEMA]);
                let schemas = BTreeSet::from_iter(declared.chain(implied)).into_iter();
                Ok(schemas.map(|schema| vec![CATALOG.to_owned(), schema.to_owned()]).collect())
            }
            Subject::Tables => {
                let kind = |is_view| if is_view { "VIEW" } else { "BASE TABLE" };
                Ok(names.iter().map(|(name, is_view)| row(name, &[kind(*is_view)])).collect())
            }
            Subject::Columns => column_rows(&self.open(&names).await?, &names),
            Subject::Views => {
                let views = Vec::from_iter(names.into_iter().filter(|(_, is_view)| *is_view));
                let snapshot = self.open(&views).await?;
                let rows = views.iter().map(|(name, _)| {
                    Ok(row(name, &[&representation(&snapshot.sql_view(name)?)?.sql]))
                });
                rows.collect()
            }
        }
    }

    async fn open(&self, names: &[(String, bool)]) -> Result<Snapshot> {
        if let Scope::Snapshot(snapshot) = &self.scope {
            return Ok(snapshot.clone());
        }
        let names = Vec::from_iter(names.iter().map(|(name, _)| name.clone()));
        self.lake.snapshot(Some(&names), None).await
    }
}

fn column_rows(snapshot: &Snapshot, names: &[(String, bool)]) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for (name, is_view) in names {
        let fields = match is_view {
            true => snapshot.sql_view(name)?.current()?.columns.clone(),
            false => snapshot.table(name)?.definition().fields.clone(),
        };
        for (place, field) in (1..).zip(fields) {
            let (place, kind) = (format!("{place}"), type_name(&arrow_type(&field.kind)));
            rows.push(row(
                name,
                &[&field.name, &place, if field.nullable { "YES" } else { "NO" }, &kind],
            ));
        }
    }
    Ok(rows)
}

fn as_text(columns: &[&str], rows: &[Row]) -> Result<RecordBatch> {
    let column =
        |at| Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row[at]))) as ArrayRef;
    RecordBatch::try_from_iter(columns.iter().enumerate().map(|(at, name)| (name, column(at))))
        .map_err(invalid)
}

/// The names that meet those of the conditions which speak of names alone.
fn narrowed(
    names: Vec<(String, bool)>,
    filters: &[Expr],
    session: &dyn Session,
) -> Outcome<Vec<(String, bool)>> {
    let rows = Vec::from_iter(names.iter().map(|(name, _)| row(name, &[])));
    let batch = as_text(&NAME_COLUMNS, &rows).map_err(to_datafusion)?;
    let is_of_names = |filter: &&Expr| {
        filter.column_refs().iter().all(|column| NAME_COLUMNS.contains(&column.name.as_str()))
    };
    let Some(filter) = conjunction(filters.iter().filter(is_of_names).cloned()) else {
        return Ok(names);
    };
    let filter = session.create_physical_expr(filter, &DFSchema::try_from(batch.schema())?)?;
    let met = filter.evaluate(&batch)?.into_array(names.len())?;
    Ok(names
        .into_iter()
        .zip(met.as_boolean())
        .filter_map(|(name, met)| met?.then_some(name))
        .collect())
}

#[async_trait]
impl TableProvider for Information {
    fn schema(&self) -> SchemaRef {
        let kind = |name| if name == "ordinal_position" { DataType::Int32 } else { DataType::Utf8 };
        let fields = self.columns().into_iter().map(|name| Field::new(name, kind(name), true));
        Arc::new(Schema::new(Vec::from_iter(fields)))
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
        let names = self.scope.names(&self.lake).await.map_err(to_datafusion)?;
        let rows = self.rows(narrowed(names, filters, session)?).await;
        let rows = rows.and_then(|rows| pick(&as_text(&self.columns(), &rows)?, &self.schema()));
        let table = MemTable::try_new(self.schema(), vec![vec![rows.map_err(to_datafusion)?]])?;
        table.scan(session, projection, &[], None).await
    }
}
