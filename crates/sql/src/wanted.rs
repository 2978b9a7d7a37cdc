//! What a statement reads: which tables, at which versions, and which of our table functions.
//!
//! DataFusion knows tables only by name, so an old version or a call goes by one that no table can
//! have, with an `@` in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::TableReference;
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{
    self, ObjectName, Query, SelectItem, SetExpr, TableFactor, TableVersion, VisitMut, VisitorMut,
};
use ledgerline::{Error, Result, Version};

use crate::names::{alias_of, quoted, reference};
use crate::sources::Call;
use crate::{failed, invalid, refuse, unsupported, values};

/// Each is under the name that the statement now has for it.
#[derive(Debug, Default)]
pub struct Wanted {
    pub current: BTreeSet<TableReference>,
    pub versions: BTreeMap<String, (TableReference, Version)>,
    pub times: BTreeMap<ast::Expr, BTreeMap<String, TableReference>>,
    pub calls: BTreeMap<String, Call>,
    /// How many queries and tables it has. Each puts its plan a level deeper.
    pub relations: usize,
    /// DataFusion's own table functions.
    functions: BTreeSet<String>,
}

impl Wanted {
    /// Finds them all, and renames those that are not plain tables.
    pub fn by(statement: &mut ast::Statement) -> Result<Self> {
        let mut wanted = Self::default();
        if let ControlFlow::Break(error) = statement.visit(&mut wanted) {
            return Err(error);
        }
        let reading = match statement {
            ast::Statement::CreateTable(create) => create.query.clone().map(ast::Statement::Query),
            ast::Statement::Insert(insert) => insert.source.clone().map(ast::Statement::Query),
            other => Some(other.clone()),
        };
        let Some(parsed) = reading.map(|reading| Parsed::Statement(reading.into())) else {
            return Ok(wanted);
        };
        for table in resolve_table_references(&parsed, false).map_err(failed)?.0 {
            if !table.table().contains('@') && !wanted.functions.contains(table.table()) {
                wanted.current.insert(table);
            }
        }
        Ok(wanted)
    }

    fn note(&mut self, factor: &mut TableFactor) -> Result<()> {
        self.relations += 1;
        if let TableFactor::Derived { sample, .. } = factor {
            return refuse(&[("TABLESAMPLE", sample.is_some())]);
        }
        let TableFactor::Table {
            name, alias, args, version, sample, partitions, with_hints, ..
        } = factor
        else {
            return Ok(());
        };
        refuse(&[
            ("TABLESAMPLE", sample.is_some()),
            ("PARTITION", !partitions.is_empty()),
            ("a table hint", !with_hints.is_empty()),
        ])?;
        let table = reference(name)?;
        let stand_in = format!("{}@{}", table.table(), self.relations);
        let mut called = table.table();
        if let Some(call) = Call::of(name, args.as_ref())? {
            refuse(&[("an old version of anything but a table", version.is_some())])?;
            called = if args.take().is_some() { called } else { Call::stem(called) };
            self.calls.insert(stand_in.clone(), call);
        } else {
            self.functions.extend(args.is_some().then(|| called.to_owned()));
            let Some(version) = version.take() else { return Ok(()) };
            self.note_version(table.clone(), version, stand_in.clone())?;
        }
        alias.get_or_insert_with(|| alias_of(called));
        *name = quoted(&stand_in).into();
        Ok(())
    }

    fn note_version(
        &mut self,
        table: TableReference,
        at: TableVersion,
        stand_in: String,
    ) -> Result<()> {
        match at {
            TableVersion::VersionAsOf(number) => {
                let version = number.to_string().parse();
                let version = version.map_err(|_| invalid(format!("{number} is no version")))?;
                self.versions.insert(stand_in, (table, version));
            }
            TableVersion::TimestampAsOf(time) | TableVersion::ForSystemTimeAsOf(time) => {
                self.times.entry(time).or_default().insert(stand_in, table);
            }
            other => return Err(unsupported(other)),
        }
        Ok(())
    }
}

fn or_stop(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl VisitorMut for Wanted {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        name_repeats(&mut query.body);
        or_stop(refuse(&[("locking rows", !query.locks.is_empty())]))?;
        or_stop(values::allow_subqueries(&mut query.body))
    }

    fn pre_visit_select(&mut self, _: &mut ast::Select) -> ControlFlow<Error> {
        self.relations += 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        or_stop(self.note(factor))
    }

    /// DataFusion would take the first of three parts for a catalog.
    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<Error> {
        or_stop(reference(name).map(|table| {
            if let Some(schema) = table.schema() {
                *name = vec![quoted(schema), quoted(table.table())].into();
            }
        }))
    }
}

/// DataFusion refuses two columns of one name, as in `INSERT INTO t SELECT id, 0, 0`, and gives all
/// subqueries the same name.
fn name_repeats(body: &mut SetExpr) {
    let SetExpr::Select(select) = body else { return };
    let mut seen = BTreeSet::new();
    for (at, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        let alias = match expr.to_string() {
            text if !seen.insert(text.clone()) => format!("{text}:{at}"),
            text if values::has_subquery(expr) => text,
            _ => continue,
        };
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: quoted(&alias) };
    }
}
