//! `* REPLACE (value AS name)`, which DataFusion passes over if no column has that name.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::BinaryOperator::{And, Or};
use datafusion::sql::sqlparser::ast::SelectItemQualifiedWildcardKind::ObjectName;
use datafusion::sql::sqlparser::ast::{
    self, ExcludeSelectItem, Expr, SelectItem, Value, VisitorMut,
};
use ledgerline::{Error, Result};
use ledgerline_expr::walk;

use crate::invalid;

/// Has the planner look for each such column, in a condition that always holds.
pub fn prepare(statement: &mut ast::Statement) -> Result<()> {
    walk::visit_mut(statement, &mut Prepare).break_value().map_or(Ok(()), Err)
}

struct Prepare;

impl VisitorMut for Prepare {
    type Break = Error;

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        for item in &select.projection {
            let (table, options) = match item {
                SelectItem::Wildcard(options) => (&[][..], options),
                SelectItem::QualifiedWildcard(ObjectName(table), options) => {
                    (&table.0[..], options)
                }
                _ => continue,
            };
            let mut taken = left_out(options);
            for replaced in options.opt_replace.iter().flat_map(|it| &it.items) {
                let name = &replaced.column_name;
                if !taken.insert(name.value.clone()) {
                    return ControlFlow::Break(invalid(format!("`{item}` names {name} twice")));
                }
                let path = table.iter().filter_map(|part| part.as_ident()).chain([name]);
                let column = match table {
                    [] => Expr::Identifier(name.clone()),
                    _ => Expr::CompoundIdentifier(path.cloned().collect()),
                };
                let join =
                    |a: Expr, op, b: Expr| Expr::BinaryOp { left: a.into(), op, right: b.into() };
                let holds =
                    join(Expr::IsNull(column.into()), Or, Expr::value(Value::Boolean(true)));
                select.selection = Some(match select.selection.take() {
                    Some(condition) => join(condition, And, holds),
                    None => holds,
                });
            }
        }
        ControlFlow::Continue(())
    }
}

fn left_out(options: &ast::WildcardAdditionalOptions) -> BTreeSet<String> {
    let excluded = match &options.opt_exclude {
        Some(ExcludeSelectItem::Single(one)) => std::slice::from_ref(one),
        Some(ExcludeSelectItem::Multiple(all)) => all,
        None => &[],
    };
    let excluded = excluded.iter().filter_map(|name| name.0.last()?.as_ident());
    let excepted = options.opt_except.iter();
    let excepted = excepted.flat_map(|it| it.additional_elements.iter().chain([&it.first_element]));
    excluded.chain(excepted).map(|name| name.value.clone()).collect()
}
