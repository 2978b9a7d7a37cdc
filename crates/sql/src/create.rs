//! `CREATE TABLE`.

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, CastKind, ColumnDef, ColumnOption, CreateTable, CreateTableOptions, Expr, SqlOption,
    TableConstraint,
};
use ledgerline::{Error, Isolation, Lake, Result, TableOptions};

use crate::engine::{Engine, select};
use crate::statement::plain_name;
use crate::{invalid, refuse, unsupported};

#[derive(Debug)]
pub struct Create {
    name: String,
    if_not_exists: bool,
    columns: Vec<ColumnDef>,
    options: TableOptions,
}

impl Create {
    pub fn new(create: CreateTable) -> Result<Self> {
        // A table and its first rows cannot be saved as one.
        refuse(&[("CREATE TABLE AS (create it, then INSERT)", create.query.is_some())])?;
        let understood = CreateTableBuilder::new(create.name.clone())
            .if_not_exists(create.if_not_exists)
            .columns(create.columns.clone())
            .constraints(create.constraints.clone())
            .partition_by(create.partition_by.clone())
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
        let mut options = TableOptions { partition_by, key: key(&create)?, ..Default::default() };
        match &create.table_options {
            CreateTableOptions::None => {}
            CreateTableOptions::With(settings) => {
                settings.iter().try_for_each(|setting| set(&mut options, setting))?;
            }
            other => return Err(unsupported(other)),
        }
        let CreateTable { name, if_not_exists, columns, .. } = create;
        Ok(Self { name: plain_name(&name)?, if_not_exists, columns, options })
    }

    pub async fn run(self, lake: &Lake, engine: &Engine) -> Result<()> {
        let null_of = |column: &ColumnDef| Expr::Cast {
            kind: CastKind::Cast,
            expr: Expr::value(ast::Value::Null).into(),
            data_type: column.data_type.clone(),
            format: None,
        };
        let nulls = select(self.columns.iter().map(null_of).collect(), Vec::new(), None)?;
        let plan = engine.plan(nulls).await?;
        let fields = self.columns.iter().zip(plan.schema().fields()).map(|(column, typed)| {
            let is_required = self.options.key.contains(&column.name.value)
                || column.options.iter().any(|option| option.option == ColumnOption::NotNull);
            Field::new(&column.name.value, stored(column, typed.data_type()), !is_required)
        });
        let schema = Schema::new(fields.collect::<Vec<_>>());
        match lake.create_table(&self.name, &schema, &self.options).await {
            Err(Error::AlreadyExists(_)) if self.if_not_exists => Ok(()),
            created => created.map(drop),
        }
    }
}

/// A timestamp has microseconds unless it asks for others, as in most engines.
fn stored(column: &ColumnDef, planned: &DataType) -> DataType {
    let DataType::Timestamp(unit, zone) = planned else { return planned.clone() };
    let is_explicit = matches!(column.data_type, ast::DataType::Timestamp(Some(_), _));
    let unit = if is_explicit { *unit } else { TimeUnit::Microsecond };
    DataType::Timestamp(unit, zone.as_ref().map(|_| "UTC".into()))
}

fn key(create: &CreateTable) -> Result<Vec<String>> {
    let mut keys = Vec::new();
    for column in &create.columns {
        for option in &column.options {
            match &option.option {
                ColumnOption::Null | ColumnOption::NotNull => {}
                ColumnOption::PrimaryKey(_) => keys.push(vec![column.name.value.clone()]),
                other => return Err(unsupported(other)),
            }
        }
    }
    for constraint in &create.constraints {
        let TableConstraint::PrimaryKey(key) = constraint else {
            return Err(unsupported(constraint));
        };
        keys.push(key.columns.iter().map(|column| unquoted(&column.column.expr)).collect());
    }
    refuse(&[("a second PRIMARY KEY", keys.len() > 1)])?;
    Ok(keys.concat())
}

fn set(options: &mut TableOptions, setting: &SqlOption) -> Result<()> {
    let SqlOption::KeyValue { key, value: Expr::Value(value) } = setting else {
        return Err(unsupported(setting));
    };
    let text = value.clone().into_string().unwrap_or_else(|| value.to_string());
    let bad = || invalid(format!("cannot read the setting {setting}"));
    let span = || humantime::parse_duration(&text).map_err(|_| bad());
    match (key.value.as_str(), text.as_str()) {
        ("retention", _) => options.retention = span()?,
        ("grace", _) => options.grace = span()?,
        ("isolation", "serializable") => options.isolation = Isolation::Serializable,
        ("isolation", "write-serializable") => options.isolation = Isolation::default(),
        ("isolation", _) => return Err(bad()),
        (property, _) => drop(options.properties.insert(property.to_owned(), text.clone())),
    }
    Ok(())
}

fn unquoted(expr: &Expr) -> String {
    match expr {
        Expr::Identifier(name) => name.value.clone(),
        other => other.to_string().replace('"', ""),
    }
}
