//! `*` beside a subquery that has `USING` or `NATURAL`.
//!
//! The planner's `*` gives only one of the columns that a join shares, wherever below it that join
//! is, and knows them by their tables' names. So it may not see two of those tables by those names.

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{self, SelectItem, TableFactor, TableWithJoins, VisitorMut};
use ledgerline::{Error, Result};
use ledgerline_expr::walk;

use crate::invalid;
use crate::using::{Sharing, joins, name_subqueries, plain, table_names};

/// The statement's joins must have been [put in brackets](crate::using::prepare).
pub fn prepare(statement: &mut ast::Statement, unnamed: usize) -> Result<()> {
    walk::visit_mut(statement, &mut Wildcards { unnamed, ..Default::default() })
        .break_value()
        .map_or(Ok(()), Err)
}

#[derive(Default)]
struct Wildcards {
    /// How many subqueries have been given a name.
    unnamed: usize,
    /// For each query around the visit, the joins of the subqueries that its `WITH` names.
    named: Vec<Vec<(String, Vec<Sharing>)>>,
}

impl Wildcards {
    /// The joins that share columns in a part of the statement, or in a named subquery that it reads.
    fn sharings(&self, part: &impl ast::Visit) -> Vec<Sharing> {
        struct Search<'a>(&'a Wildcards, Vec<Sharing>);
        impl ast::Visitor for Search<'_> {
            type Break = ();

            fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
                let found = match factor {
                    TableFactor::NestedJoin { table_with_joins, .. } => {
                        Vec::from_iter(Sharing::at_end(table_with_joins))
                    }
                    TableFactor::Table { name, .. } => {
                        let name = plain(name);
                        let named = self.0.named.iter().flatten().filter(|it| it.0 == name);
                        named.flat_map(|it| it.1.clone()).collect()
                    }
                    _ => Vec::new(),
                };
                for sharing in found {
                    if !self.1.contains(&sharing) {
                        self.1.push(sharing);
                    }
                }
                Continue(())
            }
        }
        let mut search = Search(self, Vec::new());
        let _ = walk::visit(part, &mut search);
        search.1
    }

    /// For a `*` over these tables, which has these joins `below` it.
    fn check(&mut self, from: &mut [TableWithJoins], below: &[Sharing]) -> ControlFlow<Error> {
        if below.is_empty() {
            return Continue(());
        }
        // The columns of a subquery with no alias keep the names of its tables.
        from.iter_mut().for_each(|from| name_subqueries(from, &mut self.unnamed));
        let shown = Vec::from_iter(from.iter().flat_map(table_names));
        let own = Vec::from_iter(joins(from).into_iter().filter_map(Sharing::at_end));
        for other in below {
            let both = Vec::from_iter(other.tables.iter().filter(|it| shown.contains(it)));
            let shares_as_much = |own: &Sharing| match (&own.names, &other.names) {
                (Some(names), Some(others)) => {
                    others.iter().all(|it| names.contains(it))
                        && both.iter().all(|it| own.tables.contains(it))
                }
                _ => own.names == other.names && own.tables == other.tables,
            };
            if let [first, second, ..] = both[..]
                && !own.iter().any(shares_as_much)
            {
                return Break(invalid(format!(
                    "`*` cannot tell {first} and {second} from those that a subquery joins with USING \
                     or NATURAL: give them aliases in the subquery, or write {first}.*, {second}.*"
                )));
            }
        }
        Continue(())
    }
}

impl VisitorMut for Wildcards {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let depth = self.named.len();
        self.named.push(Vec::new());
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            let sharings = self.sharings(&cte.query);
            self.named[depth].push((cte.alias.name.value.clone(), sharings));
        }
        Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.named.pop();
        Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        let items = &select.projection;
        if !items.is_empty() && !items.iter().any(|it| matches!(it, SelectItem::Wildcard(_))) {
            return Continue(());
        }
        let below = self.sharings(select);
        self.check(&mut select.from, &below)
    }

    /// Under one name, a join has the columns that `*` gives.
    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        let TableFactor::NestedJoin { table_with_joins, alias: Some(_) } = factor else {
            return Continue(());
        };
        let below = self.sharings(table_with_joins);
        self.check(std::slice::from_mut(table_with_joins), &below)
    }
}
