//! Visits parsed SQL. Call these functions in place of sqlparser's `visit` and `visit_expressions`.
//!
//! Those are compiled again for each type of visitor, and each copy is about 2,000 functions.
//! These hand every visitor to sqlparser as a trait object, so one copy serves them all.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Visit, VisitMut, Visitor, VisitorMut};

/// Shows every part of `sql` to `visitor`, until it breaks.
pub fn visit<V: Visitor>(sql: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut typed = Forward::to(visitor);
    let _ = sql.visit(&mut Forward::to(&mut typed as &mut dyn Visitor<Break = ()>));
    typed.outcome
}

/// As [`visit`], for a visitor that edits.
pub fn visit_mut<V: VisitorMut>(sql: &mut impl VisitMut, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut typed = Forward::to(visitor);
    let _ = sql.visit(&mut Forward::to(&mut typed as &mut dyn VisitorMut<Break = ()>));
    typed.outcome
}

/// Calls `look` with each expression, before those within it.
pub fn expressions<B>(
    sql: &impl Visit,
    look: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit(sql, &mut Expressions(look))
}

/// Calls `edit` with each expression, after those within it.
pub fn expressions_mut<B>(
    sql: &mut impl VisitMut,
    edit: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit_mut(sql, &mut Expressions(edit))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

/// Passes each call on to a visitor, and keeps the value that it breaks with.
///
/// One of these hides the type of that value. A second makes a trait object a sized visitor.
struct Forward<'a, V: ?Sized, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

impl<'a, V: ?Sized, B> Forward<'a, V, B> {
    fn to(visitor: &'a mut V) -> Self {
        Self { visitor, outcome: ControlFlow::Continue(()) }
    }
}

macro_rules! forward {
    ($($part:ident: $($method:ident),*;)*) => {
        // A method that a later sqlparser adds must be listed too, or no visitor would get its calls.
        #[deny(clippy::missing_trait_methods)]
        impl<V: Visitor + ?Sized> Visitor for Forward<'_, V, V::Break> {
            type Break = ();

            $($(fn $method(&mut self, part: &ast::$part) -> ControlFlow<()> {
                self.visitor.$method(part).map_break(|it| self.outcome = ControlFlow::Break(it))
            })*)*
        }

        #[deny(clippy::missing_trait_methods)]
        impl<V: VisitorMut + ?Sized> VisitorMut for Forward<'_, V, V::Break> {
            type Break = ();

            $($(fn $method(&mut self, part: &mut ast::$part) -> ControlFlow<()> {
                self.visitor.$method(part).map_break(|it| self.outcome = ControlFlow::Break(it))
            })*)*
        }
    };
}

forward! {
    Expr: pre_visit_expr, post_visit_expr;
    GroupByExpr: pre_visit_group_by, post_visit_group_by;
    Ident: pre_visit_ident, post_visit_ident;
    ObjectName: pre_visit_relation, post_visit_relation;
    OrderBy: pre_visit_order_by, post_visit_order_by;
    OrderByExpr: pre_visit_order_by_expr, post_visit_order_by_expr;
    Query: pre_visit_query, post_visit_query;
    Select: pre_visit_select, post_visit_select;
    Statement: pre_visit_statement, post_visit_statement;
    TableFactor: pre_visit_table_factor, post_visit_table_factor;
    ValueWithSpan: pre_visit_value, post_visit_value;
}
