//! A subquery that `WITH` names has the same rows wherever it is used.
//!
//! DataFusion runs it once for each use. That is left so if it must give the same rows each time,
//! since each use can then skip files. Any other that is used twice is run once, and kept in memory.
//! So is one that reads many tables: if each of a run uses the one before twice, the plan doubles.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{
    LogicalPlan, MaterializedCte, MaterializedCtePlan, MaterializedCteScan, Volatility,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::materialized_cte::MaterializedCteExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::sql::sqlparser::ast::{
    self, Cte, CteAsMaterialized, Ident, ObjectName, Query, TableFactor, Visit, Visitor, VisitorMut,
};
use ledgerline_expr::language::{may_vary, session};
use ledgerline_expr::walk;

use crate::correlated::reads_outside;
use crate::engine::template;

/// The most tables that a named subquery may come to read, and still be planned for each use.
const MOST_REPEATED: usize = 8;
const MARK: &str = "@kept ";

pub fn prepare(statement: &mut ast::Statement) -> ledgerline::Result<Uses> {
    let (unsteady, reads, uses) = Default::default();
    let mut prepare = Prepare { unsteady, reads, depth: 0, uses, unread: template("SELECT 1")? };
    let _ = walk::visit_mut(statement, &mut prepare);
    Ok(prepare.uses)
}

#[derive(Default)]
pub struct Uses {
    /// The named subqueries of a subquery that are used in a deeper one, whose outer row is another.
    nested: BTreeSet<String>,
    /// The aliases of derived tables that may vary. In a plan they look like the uses of a name.
    derived: BTreeSet<String>,
    /// The names that more than one `WITH` gives. A plan does not tell their uses apart either.
    ambiguous: BTreeSet<String>,
}

impl Uses {
    /// Sees to the named subqueries that it is wrong to write out at each use.
    pub fn finish(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let finished = plan.transform_up_with_subqueries(|step| match step {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(mark))
                if mark.name.starts_with(MARK) =>
            {
                keep(mark, self).map(Transformed::yes)
            }
            LogicalPlan::SubqueryAlias(ref named)
                if self.nested.contains(named.alias.table()) && reads_outside(&step) =>
            {
                let name = named.alias.table();
                plan_err!("a subquery can read only the query just around it, unlike {name}")
            }
            other => Ok(Transformed::no(other)),
        });
        Ok(finished?.data)
    }
}

/// DataFusion will not keep a named subquery that has any reference to an outer row, even of a
/// lateral join within it. So it is kept here, in the place of the mark that follows it.
fn keep(mark: MaterializedCte, uses: &Uses) -> Result<LogicalPlan> {
    let (name, mut kept) = (&mark.name[MARK.len()..], None);
    let is_kept = mark.continuation.apply_with_subqueries(|step| match step {
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(it)) if it.name == name => Ok(Stop),
        _ => Ok(Continue),
    });
    if is_kept? == Stop && !uses.ambiguous.contains(name) {
        return Ok(Arc::unwrap_or_clone(mark.continuation));
    }
    let rest = Arc::unwrap_or_clone(mark.continuation).transform_up_with_subqueries(|step| {
        let is_named = matches!(&step, LogicalPlan::SubqueryAlias(it) if it.alias.table() == name);
        if !(is_named && !step.all_out_ref_exprs().is_empty() && may_vary(&step)?) {
            return Ok(Transformed::no(step));
        }
        if uses.ambiguous.contains(name) {
            return plan_err!("{name} names two WITH queries: rename one");
        }
        if uses.derived.contains(name) {
            return plan_err!("{name} names both a WITH query and a derived table: rename one");
        }
        if reads_outside(&step) || *kept.get_or_insert_with(|| step.clone()) != step {
            return plan_err!("{name} would draw or choose its rows twice: make a table of them");
        }
        let scan = MaterializedCteScan::new(mark.id, name, step.schema().clone());
        Ok(Transformed::yes(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan))))
    })?;
    let Some(rows) = kept else { return Ok(rest.data) };
    let kept = MaterializedCte::try_new(mark.id, name, rows.into(), rest.data.into())?;
    Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(kept)))
}

/// A named subquery that nothing reads. It shows in the plan where this one may be used.
fn mark_after(named: &Cte, query: &Query) -> Cte {
    let mut mark = Cte { query: query.clone().into(), ..named.clone() };
    mark.alias.name = Ident::with_quote('"', format!("{MARK}{}", named.alias.name.value));
    mark.alias.columns.clear();
    mark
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

/// A scalar subquery may read a kept one that has scalar subqueries of its own. DataFusion would run
/// them all at once, so here each waits for those before it.
pub fn subqueries_in_turn(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    if !plan.exists(|node| Ok(node.is::<MaterializedCteExec>()))? {
        return Ok(plan);
    }
    let in_turn = plan.transform_up(|node| {
        let Some(all) = node.downcast_ref::<ScalarSubqueryExec>() else {
            return Ok(Transformed::no(node));
        };
        let plan = all.subqueries().iter().rfold(all.input().clone(), |rest, first| {
            Arc::new(ScalarSubqueryExec::new(rest, vec![first.clone()], all.results().clone()))
        });
        Ok(Transformed::yes(plan))
    });
    Ok(in_turn?.data)
}

struct Prepare {
    /// The named subqueries so far whose rows may differ from run to run.
    unsteady: BTreeSet<String>,
    /// How many tables each use of one adds to the plan.
    reads: BTreeMap<String, usize>,
    /// How many expressions and lateral joins are around the place that is visited.
    depth: usize,
    uses: Uses,
    /// The query of each mark.
    unread: Box<Query>,
}

impl VisitorMut for Prepare {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        self.depth += usize::from(is_lateral(table));
        if let TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } = &*table
            && Survey::of(&*table).may_vary
        {
            self.uses.derived.insert(alias.name.value.clone());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        self.depth -= usize::from(is_lateral(table));
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let Some(with) = &query.with else { return ControlFlow::Continue(()) };
        let (all, mut kept, mut large) = (Survey::of(query), Vec::new(), Vec::new());
        for (at, named) in with.cte_tables.iter().enumerate() {
            let (name, own) = (&named.alias.name.value, Survey::of(&named.query));
            let is_repeated = all.uses(name) > own.uses(name) + 1;
            let reads = own.tables.iter().map(|table| self.reads.get(table).unwrap_or(&1));
            let mut reads = reads.sum::<usize>().max(1);
            if is_repeated && reads > MOST_REPEATED {
                large.push(at);
                reads = 1;
            }
            self.uses.nested.extend(all.nested.get(name).filter(|_| self.depth > 0).cloned());
            if self.reads.insert(name.clone(), reads).is_some() {
                self.uses.ambiguous.insert(name.clone());
            }
            if own.may_vary || own.tables.iter().any(|table| self.unsteady.contains(table)) {
                self.unsteady.insert(name.clone());
                kept.extend(is_repeated.then_some(at));
            }
        }
        let Some(with) = &mut query.with else { return ControlFlow::Continue(()) };
        for (at, mut named) in std::mem::take(&mut with.cte_tables).into_iter().enumerate() {
            if large.contains(&at) {
                named.materialized = Some(CteAsMaterialized::Materialized);
            } else if kept.contains(&at) {
                named.materialized.get_or_insert(CteAsMaterialized::Materialized);
            }
            let mark = kept.contains(&at).then(|| mark_after(&named, &self.unread));
            with.cte_tables.extend([named].into_iter().chain(mark));
        }
        ControlFlow::Continue(())
    }
}

fn is_lateral(table: &TableFactor) -> bool {
    matches!(table, TableFactor::Derived { lateral: true, .. })
}

#[derive(Default)]
struct Survey {
    tables: Vec<String>,
    /// Those that are read within an expression or a lateral join.
    nested: BTreeSet<String>,
    depth: usize,
    /// Whether it draws, chooses among rows, or adds up in an order that is not fixed.
    may_vary: bool,
}

impl Survey {
    fn of(part: &impl Visit) -> Self {
        let mut survey = Self::default();
        let _ = walk::visit(part, &mut survey);
        survey
    }

    fn uses(&self, name: &str) -> usize {
        self.tables.iter().filter(|table| *table == name).count()
    }
}

impl Visitor for Survey {
    type Break = ();

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        let names = name.0.iter().filter_map(|part| Some(part.as_ident()?.value.clone()));
        self.nested.extend(names.clone().filter(|_| self.depth > 0));
        self.tables.extend(names);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        self.depth += usize::from(is_lateral(table));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        self.depth -= usize::from(is_lateral(table));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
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
        self.depth += 1;
        if let ast::Expr::Function(call) = expr {
            let scalar = session().scalar_functions().get(&call.name.to_string().to_lowercase());
            self.may_vary |=
                scalar.is_none_or(|it| it.signature().volatility == Volatility::Volatile);
        }
        ControlFlow::Continue(())
    }
}
