//! A subquery that `WITH` names has the same rows wherever it is used.
//!
//! DataFusion runs it once for each use. That is left so if it must give the same rows each time,
//! since each use can then skip files. Any other that is used twice is run once, and kept in memory.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{
    LogicalPlan, MaterializedCte, MaterializedCtePlan, MaterializedCteScan, Volatility,
};
use datafusion::sql::sqlparser::ast::{
    self, CteAsMaterialized, ObjectName, Query, Visit, VisitMut, Visitor, VisitorMut,
};
use ledgerline_data::language::session;

pub fn prepare(statement: &mut ast::Statement) {
    let _ = VisitMut::visit(statement, &mut Prepare::default());
}

/// Tells the uses of a kept subquery its types, once `settle` has made them final.
pub fn retyped(named: &MaterializedCte) -> Result<LogicalPlan> {
    let retyped = (*named.continuation).clone().transform_up_with_subqueries(|plan| match plan {
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id == named.id => {
            let scan = MaterializedCteScan { schema: named.cte.schema().clone(), ..scan };
            Ok(Transformed::yes(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan))))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(retyped?.data)
}

#[derive(Default)]
struct Prepare {
    /// The named subqueries so far whose rows may differ from run to run.
    unsteady: BTreeSet<String>,
}

impl VisitorMut for Prepare {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let Some(with) = &query.with else { return ControlFlow::Continue(()) };
        let (all, mut kept) = (Survey::of(query), Vec::new());
        for (at, named) in with.cte_tables.iter().enumerate() {
            let (name, own) = (&named.alias.name.value, Survey::of(&named.query));
            if own.may_vary || own.tables.iter().any(|table| self.unsteady.contains(table)) {
                self.unsteady.insert(name.clone());
                kept.extend((all.uses(name) > own.uses(name) + 1).then_some(at));
            }
        }
        for (at, named) in query.with.iter_mut().flat_map(|it| &mut it.cte_tables).enumerate() {
            if kept.contains(&at) {
                named.materialized.get_or_insert(CteAsMaterialized::Materialized);
            }
        }
        ControlFlow::Continue(())
    }
}

#[derive(Default)]
struct Survey {
    tables: Vec<String>,
    /// Whether it draws, chooses among rows, or adds up in an order that is not fixed.
    may_vary: bool,
}

impl Survey {
    fn of(query: &Query) -> Self {
        let mut survey = Self::default();
        let _ = query.visit(&mut survey);
        survey
    }

    fn uses(&self, name: &str) -> usize {
        self.tables.iter().filter(|table| *table == name).count()
    }
}

impl Visitor for Survey {
    type Break = ();

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        self.tables.extend(name.0.iter().filter_map(|part| Some(part.as_ident()?.value.clone())));
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.may_vary |= query.limit_clause.is_some();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.may_vary |= matches!(select.distinct, Some(ast::Distinct::On(_)));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Function(call) = expr {
            let scalar = session().scalar_functions().get(&call.name.to_string().to_lowercase());
            self.may_vary |=
                scalar.is_none_or(|it| it.signature().volatility == Volatility::Volatile);
        }
        ControlFlow::Continue(())
    }
}
