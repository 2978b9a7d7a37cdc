//! Which tables of a view's subqueries had the names that those use without a table's.
//!
//! Such a name means the outer query's column if no table of the subquery has it. So when one of
//! them loses or gains it, the text means something else, and the view is refused. Release 0.4.0 knows
//! only this property, so every view has it. It is read only if that of [`crate::bound`] is missing.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, Function, FunctionArguments, Query, SetExpr, TableFactor, VisitorMut,
};
use ledgerline::Result;
use ledgerline_expr::walk;

use crate::engine::{Engine, template};
use crate::relations::{each_table, lake_name};
use crate::tables::Wanted;
use crate::views::Views;

pub const PROPERTY: &str = "sql.bare-columns";

/// For each table of each subquery, in the order of the text, those of its columns that are so used.
pub type Columns = Vec<BTreeSet<String>>;

/// As they are now, for a [resolved](crate::views::resolved) query whose tables are in `engine`.
pub async fn find(mut query: Box<Query>, views: &Views, engine: &Engine) -> Result<Columns> {
    let (mut subqueries, mut found) = (Subqueries::default(), Vec::new());
    let _ = walk::visit_mut(&mut *query, &mut subqueries);
    for mut subquery in subqueries.0 {
        let bare = bare_names(&subquery);
        for table in tables_of(&mut subquery)?.into_iter().filter(|_| !bare.is_empty()) {
            let mut all = template("SELECT * FROM t")?;
            if let SetExpr::Select(select) = &mut *all.body {
                select.from[0].relation = table;
            }
            let mut all = ast::Statement::Query(all);
            views.put_in(&mut all, &views.found.keys().cloned().collect())?;
            Wanted::by(&mut all)?;
            let plan = engine.plan(all).await?;
            let names = plan.schema().fields().iter().map(|it| it.name());
            found.push(names.filter(|it| bare.contains(*it)).cloned().collect());
        }
    }
    Ok(found)
}

/// The first part of a path is one too, since it may be a struct's.
fn bare_names(subquery: &Query) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let _ = walk::expressions(subquery, |expr| {
        names.extend(match expr {
            Expr::Identifier(name) => Some(name.value.clone()),
            Expr::CompoundIdentifier(path) => path.first().map(|it| it.value.clone()),
            _ => None,
        });
        ControlFlow::<()>::Continue(())
    });
    names
}

/// Named subqueries, and tables with a list of names, cannot come to have other columns.
fn tables_of(subquery: &mut Query) -> Result<Vec<TableFactor>> {
    let mut tables = Vec::new();
    each_table(subquery, |factor| {
        if let TableFactor::Table { name, alias, .. } = &*factor
            && !lake_name(name)?.contains('@')
            && alias.as_ref().is_none_or(|it| it.columns.is_empty())
        {
            tables.push(factor.clone());
        }
        Ok(())
    })?;
    Ok(tables)
}

/// Those that can read the row of a query around them.
#[derive(Default)]
struct Subqueries(Vec<Query>);

impl VisitorMut for Subqueries {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Subquery(subquery)
        | Expr::Exists { subquery, .. }
        | Expr::InSubquery { subquery, .. }
        | Expr::Function(Function { args: FunctionArguments::Subquery(subquery), .. }) = expr
        {
            self.0.push((**subquery).clone());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Derived { lateral: true, subquery, .. } = factor {
            self.0.push((**subquery).clone());
        }
        ControlFlow::Continue(())
    }
}
