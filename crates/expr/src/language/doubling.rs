//! Forms that take DataFusion twice as long to plan with each level that they nest.

use std::ops::ControlFlow;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, VisitMut, VisitorMut};
use ledgerline_format::Error;

use super::kernel::Kernel;
use super::session;
use crate::{invalid, walk};

/// So many calls, casts or `CASE`s, one within the other, are left as they are.
const MOST_NESTED: usize = 4;
/// The subquery of `ANY` or `ALL` is planned up to three times.
const MOST_QUANTIFIERS: usize = 5;
/// A subquery within an expression is checked twice.
const MOST_SUBQUERIES: usize = 16;
/// A `CUBE` has a grouping set for every choice of its keys.
const MOST_CUBE_KEYS: usize = 12;

/// Respells what can be planned faster in another form, and refuses what would have no end.
pub fn prepare(sql: &mut impl VisitMut) -> Result<(), Error> {
    walk::visit_mut(sql, &mut Prepare::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Prepare {
    cases: Open,
    renamed: Open,
    quantifiers: usize,
    queries: usize,
}

/// For each open expression of one kind, how deep others nest within it. Going by what is within,
/// and not around, respells an expression alike in `SELECT` and in `GROUP BY`.
#[derive(Default)]
struct Open(Vec<usize>);

impl Open {
    fn close(&mut self) -> usize {
        let within = self.0.pop().unwrap_or_default();
        if let Some(outer) = self.0.last_mut() {
            *outer = (within + 1).max(*outer);
        }
        within
    }
}

impl VisitorMut for Prepare {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Error> {
        self.quantifiers += usize::from(is_quantifier(expr));
        self.queries += usize::from(is_subquery(expr));
        self.renamed.0.extend(own_name(expr).map(|_| 0));
        let problem = match expr {
            _ if self.queries > MOST_SUBQUERIES => {
                format!("subqueries in expressions nest more than {MOST_SUBQUERIES} deep")
            }
            _ if self.quantifiers > MOST_QUANTIFIERS => {
                format!("subqueries of ANY and ALL nest more than {MOST_QUANTIFIERS} deep")
            }
            ast::Expr::Cube(keys) if keys.len() > MOST_CUBE_KEYS => {
                format!("a CUBE has more than {MOST_CUBE_KEYS} keys")
            }
            _ => {
                self.cases.0.extend(matches!(expr, ast::Expr::Case { .. }).then_some(0));
                return ControlFlow::Continue(());
            }
        };
        ControlFlow::Break(invalid(problem))
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Error> {
        self.quantifiers -= usize::from(is_quantifier(expr));
        self.queries -= usize::from(is_subquery(expr));
        // A call by another name, such as `ifnull`, is labelled with all its text once more.
        if let Some(name) = own_name(expr).filter(|_| self.renamed.close() >= MOST_NESTED)
            && let ast::Expr::Function(call) = expr
        {
            call.name = ast::Ident::new(name).into();
        }
        let ast::Expr::Case { operand, conditions, .. } = expr else {
            return ControlFlow::Continue(());
        };
        // Without an operand, each condition is searched twice for whether the result may be null.
        if self.cases.close() >= MOST_NESTED && operand.is_none() {
            let truth = || ast::Expr::value(ast::Value::Boolean(true));
            *operand = Some(truth().into());
            for ast::CaseWhen { condition, .. } in conditions {
                *condition = ast::Expr::Cast {
                    kind: ast::CastKind::Cast,
                    expr: std::mem::replace(condition, truth()).into(),
                    data_type: ast::DataType::Boolean,
                    format: None,
                };
            }
        }
        ControlFlow::Continue(())
    }
}

/// That of a function which is called by another.
fn own_name(expr: &ast::Expr) -> Option<&'static str> {
    let ast::Expr::Function(call) = expr else { return None };
    let given = call.name.to_string().to_lowercase();
    Some(session().scalar_functions().get(&given)?.name()).filter(|name| *name != given)
}

fn is_subquery(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. })
}

fn is_quantifier(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::AnyOp { .. } | ast::Expr::AllOp { .. })
}

/// Breaks up long runs of casts and `CASE`s. To find its type, each asks the one within it twice,
/// whereas a function knows its own.
pub fn typed_in_steps(expr: Expr) -> Result<Transformed<Expr>> {
    expr.transform_up(|expr| {
        Ok(match is_long_run(&expr)? {
            true => Transformed::yes(expr.map_children(step)?.data),
            false => Transformed::no(expr),
        })
    })
}

pub fn is_long_run(expr: &Expr) -> Result<bool> {
    Ok(asks_twice(expr) && nested(expr)? > MOST_NESTED)
}

fn step(operand: Expr) -> Result<Transformed<Expr>> {
    Ok(match nested(&operand)? {
        0 => Transformed::no(operand),
        _ => Transformed::yes(Same.of([operand])),
    })
}

fn asks_twice(expr: &Expr) -> bool {
    matches!(expr, Expr::Cast(_) | Expr::TryCast(_) | Expr::Case(_))
}

fn nested(expr: &Expr) -> Result<usize> {
    let mut deepest = 0;
    if !matches!(expr, Expr::ScalarFunction(_)) {
        expr.apply_children(|operand| {
            deepest = deepest.max(nested(operand)?);
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(deepest + usize::from(asks_twice(expr)))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Same;

impl Kernel for Same {
    const NAME: &str = "same";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        Ok(arguments[0].clone())
    }
}
