//! `ALTER TABLE`. All the changes in one statement are one commit.

use arrow::datatypes::{DataType, Field};
use datafusion::sql::sqlparser::ast::{
    self, AlterColumnOperation, AlterTable, AlterTableOperation, ColumnOption, RenameTableNameKind,
};
use ledgerline::{Definition, Error, Lake, OwnCommits, Result};
use ledgerline_data::evolve;
use ledgerline_data::uuids::marked;

use crate::create::{Setting, stored_type};
use crate::engine::Engine;
use crate::relations::{lake_name, new_name};
use crate::{refuse, unsupported};

#[derive(Debug)]
pub struct Alter {
    table: String,
    if_exists: bool,
    what: What,
}

#[derive(Debug)]
enum What {
    Rename(String),
    Redefine(Vec<Step>),
}

#[derive(Debug)]
enum Step {
    Add { column: String, kind: ast::DataType, if_absent: bool },
    Drop { columns: Vec<String>, if_present: bool },
    Rename { column: String, to: String },
    Widen { column: String, kind: ast::DataType },
    Set(Vec<Setting>),
}

impl Alter {
    pub fn new(alter: AlterTable) -> Result<Self> {
        refuse(&[
            ("SET LOCATION", alter.location.is_some()),
            ("ON CLUSTER", alter.on_cluster.is_some()),
            ("this kind of table", alter.table_type.is_some()),
        ])?;
        let what = match &alter.operations[..] {
            [AlterTableOperation::RenameTable { table_name }] => {
                let (RenameTableNameKind::To(name) | RenameTableNameKind::As(name)) = table_name;
                What::Rename(new_name(&lake_name(&alter.name)?, name)?)
            }
            operations => What::Redefine(operations.iter().map(Step::new).collect::<Result<_>>()?),
        };
        Ok(Self { table: lake_name(&alter.name)?, if_exists: alter.if_exists, what })
    }

    pub async fn run(self, lake: &Lake, own: &OwnCommits, engine: &Engine) -> Result<()> {
        let table = match lake.table(&self.table).await {
            Err(Error::NotFound(_)) if self.if_exists => return Ok(()),
            table => table?,
        };
        let steps = match self.what {
            What::Rename(to) => return lake.rename_table(&self.table, &to).await,
            What::Redefine(steps) => steps,
        };
        let mut typed = Vec::new();
        for step in steps {
            let kind = match &step {
                Step::Add { kind, .. } | Step::Widen { kind, .. } => {
                    stored_type(kind, engine).await?
                }
                _ => DataType::Null,
            };
            typed.push((step, kind));
        }
        let edit =
            |next: &mut _| typed.into_iter().try_for_each(|(step, kind)| step.apply(kind, next));
        table.alter(edit).await.map(|commit| own.note_definition(table.id(), commit.version))
    }
}

impl Step {
    fn new(operation: &AlterTableOperation) -> Result<Self> {
        use AlterTableOperation as Sql;
        Ok(match operation {
            Sql::AddColumn { if_not_exists, column_def: new, column_position: None, .. }
                if new.options.iter().all(|option| option.option == ColumnOption::Null) =>
            {
                let (column, kind) = (new.name.value.clone(), new.data_type.clone());
                Self::Add { column, kind, if_absent: *if_not_exists }
            }
            Sql::DropColumn { column_names, if_exists, drop_behavior: None, .. } => {
                let columns = column_names.iter().map(|name| name.value.clone()).collect();
                Self::Drop { columns, if_present: *if_exists }
            }
            Sql::RenameColumn { old_column_name: old, new_column_name: new } => {
                Self::Rename { column: old.value.clone(), to: new.value.clone() }
            }
            Sql::AlterColumn {
                column_name,
                op: AlterColumnOperation::SetDataType { data_type, using: None, .. },
            } => Self::Widen { column: column_name.value.clone(), kind: data_type.clone() },
            Sql::SetOptionsParens { options }
            | Sql::SetTblProperties { table_properties: options } => {
                Self::Set(options.iter().map(Setting::new).collect::<Result<_>>()?)
            }
            Sql::RenameTable { .. } => return Err(unsupported("RENAME TO beside other changes")),
            other => return Err(unsupported(format!("`{other}`"))),
        })
    }

    /// `kind` is the type that the step names, if it names one.
    fn apply(self, kind: DataType, next: &mut Definition) -> Result<()> {
        match self {
            Self::Add { column, if_absent, .. } => {
                let is_there = next.fields.iter().any(|field| field.name == column);
                match is_there && if_absent {
                    true => Ok(()),
                    false => evolve::add(next, None, &marked(&Field::new(column, kind, true))),
                }
            }
            Self::Drop { columns, if_present } => {
                columns.iter().try_for_each(|column| match evolve::remove(next, column) {
                    Err(Error::NotFound(_)) if if_present => Ok(()),
                    removed => removed,
                })
            }
            Self::Rename { column, to } => evolve::rename(next, &column, &to),
            Self::Widen { column, .. } => {
                evolve::widen_like(next, &column, &marked(&Field::new(&column, kind, true)))
            }
            Self::Set(settings) => {
                for setting in settings {
                    match setting {
                        Setting::Retention(span) => next.retention = span,
                        Setting::Grace(span) => next.grace = span,
                        Setting::Isolation(isolation) => next.isolation = isolation,
                        Setting::Property(key, value) => drop(next.properties.insert(key, value)),
                    }
                }
                Ok(())
            }
        }
    }
}
