//! `CREATE TABLE`, with or without a query for its first rows.

use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, CastKind, ColumnDef, ColumnOption, CreateTable, CreateTableOptions, Expr, SqlOption,
    TableConstraint,
};
use ledgerline::{Error, Isolation, Lake, OwnCommits, Reason, Result, TableOptions};
use ledgerline_data::Shape;
use ledgerline_data::extension::json_as_text;
use ledgerline_data::uuids::marked;

use crate::engine::{Engine, select};
use crate::insert::fitted;
use crate::primary_key::with_distinct_keys;
use crate::relations::lake_name;
use crate::tables::Wanted;
use crate::{invalid, refuse, unsupported};

#[derive(Debug)]
pub struct Create {
    name: String,
    if_not_exists: bool,
    may_replace: bool,
    columns: Vec<ColumnDef>,
    key: Vec<String>,
    partition_by: Vec<String>,
    settings: Vec<Setting>,
    query: Option<Box<ast::Query>>,
}

impl Create {
    pub fn new(create: CreateTable) -> Result<Self> {
        let understood = CreateTableBuilder::new(create.name.clone())
            .if_not_exists(create.if_not_exists)
            .or_replace(create.or_replace && !create.if_not_exists)
            .columns(create.columns.clone())
            .constraints(create.constraints.clone())
            .partition_by(create.partition_by.clone())
            .query(create.query.clone())
            .table_options(create.table_options.clone());
        if understood.build().to_string() != create.to_string() {
            return Err(unsupported(format!("some clause of `{create}`")));
        }
        let partition_by = match create.partition_by.as_deref() {
            None => Vec::new(),
            Some(Expr::Tuple(parts)) => parts.iter().map(unquoted).collect(),
            Some(Expr::Nested(part)) => vec![unquoted(part)],
            Some(part) => vec![unquoted(part)],
        };
        let settings = match &create.table_options {
            CreateTableOptions::None => Vec::new(),
            CreateTableOptions::With(all) => all.iter().map(Setting::new).collect::<Result<_>>()?,
            other => return Err(unsupported(other)),
        };
        let (name, key) = (lake_name(&create.name)?, key(&create)?);
        let CreateTable { if_not_exists, or_replace: may_replace, columns, query, .. } = create;
        Ok(Self { name, if_not_exists, may_replace, columns, key, partition_by, settings, query })
    }

    /// Whether a second run would do nothing, and the first writes no rows.
    pub fn only_ensures(&self) -> bool {
        self.if_not_exists && self.query.is_none()
    }

    /// Its query reads the tables that are `wanted`.
    pub async fn run(
        mut self,
        lake: &Lake,
        wanted: &Wanted,
        own: &OwnCommits,
        engine: &Engine,
    ) -> Result<()> {
        engine.origins.pass_over(own);
        let target = (self.may_replace && self.query.is_some()).then_some(&*self.name);
        let (sources, old) = wanted.load_beside(target, lake, engine).await?;
        let mut fields = Vec::new();
        for ColumnDef { name, data_type, options } in &self.columns {
            let is_required = options.iter().any(|option| option.option == ColumnOption::NotNull);
            let kind = stored_type(data_type, engine).await?;
            fields.push(marked(&Field::new(&name.value, kind, !is_required)));
        }
        let created = match self.query.take() {
            None if self.may_replace => {
                let (schema, given) = (self.schema(fields), |it: &mut _| self.give(it));
                let to = lake.reserve_or_replace(&self.name, &schema, given).await?;
                to.fill(Vec::new()).await.map(|it| own.note_definition(to.table().id(), it.version))
            }
            None => {
                lake.create_table(&self.name, &self.schema(fields), &self.options()).await.map(drop)
            }
            Some(query) => {
                let plan = match fields.is_empty() {
                    true => engine.plan(ast::Statement::Query(query)).await?,
                    false => fitted(query, &fields, engine).await?,
                };
                let rows = engine.answer(plan)?;
                if fields.is_empty() {
                    fields.extend(rows.schema().fields().iter().map(|field| (**field).clone()));
                }
                let schema = self.schema(fields);
                let fill = async {
                    let to = match &old {
                        Some(old) => old.replacement(&schema, |it| self.give(it)).await?,
                        None => lake.reserve_table(&self.name, &schema, &self.options()).await?,
                    };
                    let shape = Shape::new(to.definition().clone());
                    let rows = ledgerline::Rows::from(with_distinct_keys(rows.stream(), shape)?);
                    let commit = to.fill_from(sources, rows.read_from(&engine.origins)).await;
                    commit.map(|it| own.note_definition(to.table().id(), it.version))
                };
                fill.await
            }
        };
        match created {
            Err(Error::AlreadyExists(_)) if self.if_not_exists => Ok(()),
            Err(taken @ Error::AlreadyExists(_)) if self.may_replace => {
                let rival = async { lake.table(&self.name).await?.version().await };
                Err(rival
                    .await
                    .map_or(taken, |it| Error::conflict(&self.name, it, Reason::Replaced)))
            }
            created => created,
        }
    }

    fn options(&self) -> TableOptions {
        let mut options = TableOptions::default();
        self.give(&mut options);
        options
    }

    fn give(&self, options: &mut TableOptions) {
        (options.key, options.partition_by) = (self.key.clone(), self.partition_by.clone());
        self.settings.iter().for_each(|setting| setting.apply(options));
    }

    fn schema(&self, mut fields: Vec<Field>) -> Schema {
        let key = fields.iter_mut().filter(|field| self.key.contains(field.name()));
        key.for_each(|field| field.set_nullable(false));
        json_as_text(&Schema::new(fields))
    }
}

/// The Arrow type that a type of SQL stands for.
pub async fn stored_type(kind: &ast::DataType, engine: &Engine) -> Result<DataType> {
    let null = Expr::Cast {
        kind: CastKind::Cast,
        expr: Expr::value(ast::Value::Null).into(),
        data_type: kind.clone(),
        format: None,
    };
    let plan = engine.plan(select(vec![null], Vec::new(), None)?).await?;
    Ok(json_as_text(plan.schema().as_arrow()).field(0).data_type().clone())
}

fn key(create: &CreateTable) -> Result<Vec<String>> {
    let mut keys = Vec::new();
    for column in &create.columns {
        for option in &column.options {
            match &option.option {
                ColumnOption::Null | ColumnOption::NotNull => {}
                ColumnOption::PrimaryKey(key) if is_plain(key) => {
                    keys.push(vec![column.name.value.clone()])
                }
                other => return Err(unsupported(other)),
            }
        }
    }
    for constraint in &create.constraints {
        let key = match constraint {
            TableConstraint::PrimaryKey(key) if is_plain(key) => key,
            _ => return Err(unsupported(constraint)),
        };
        keys.push(key.columns.iter().map(|column| unquoted(&column.column.expr)).collect());
    }
    refuse(&[("a second PRIMARY KEY", keys.len() > 1)])?;
    Ok(keys.concat())
}

/// Whether a key says no more than what its columns are.
fn is_plain(key: &ast::PrimaryKeyConstraint) -> bool {
    let ast::PrimaryKeyConstraint {
        name: _,
        index_name,
        index_type,
        columns,
        include,
        index_options,
        characteristics,
    } = key;
    let has_index = index_name.is_some() || index_type.is_some() || !index_options.is_empty();
    let is_name = |it: &ast::IndexColumn| it.to_string() == it.column.expr.to_string();
    !has_index && include.is_empty() && characteristics.is_none() && columns.iter().all(is_name)
}

/// One `name = value` of a table's.
#[derive(Debug)]
pub enum Setting {
    Retention(Duration),
    Grace(Duration),
    Isolation(Isolation),
    Property(String, String),
}

impl Setting {
    pub fn apply(&self, options: &mut TableOptions) {
        match self {
            Self::Retention(span) => options.retention = *span,
            Self::Grace(span) => options.grace = *span,
            Self::Isolation(isolation) => options.isolation = *isolation,
            Self::Property(key, value) => _ = options.properties.insert(key.clone(), value.clone()),
        }
    }

    pub fn new(setting: &SqlOption) -> Result<Self> {
        let SqlOption::KeyValue { key, value: Expr::Value(value) } = setting else {
            return Err(unsupported(setting));
        };
        let text = value.clone().into_string().unwrap_or_else(|| value.to_string());
        let bad = || invalid(format!("cannot read the setting {setting}"));
        let span = || ledgerline::parse_span(&text).map_err(|_| bad());
        Ok(match (&*key.value.to_ascii_lowercase(), &*text.to_ascii_lowercase()) {
            ("retention", _) => Self::Retention(span()?),
            ("grace", _) => Self::Grace(span()?),
            ("isolation", "serializable") => Self::Isolation(Isolation::Serializable),
            ("isolation", "write-serializable") => Self::Isolation(Isolation::default()),
            ("isolation", _) => return Err(bad()),
            _ => Self::Property(key.value.clone(), text.clone()),
        })
    }
}

fn unquoted(expr: &Expr) -> String {
    match expr {
        Expr::Identifier(name) => name.value.clone(),
        other => other.to_string().replace('"', ""),
    }
}
